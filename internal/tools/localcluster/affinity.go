package localcluster

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// makePinningCommand returns the command prefix that restricts the node at nodeIndex, from 0, to coreCount of this
// process's cores, which no other node gets. It is empty if coreCount is 0.
func makePinningCommand(nodeIndex, coreCount int) ([]string, error) {
	if coreCount == 0 {
		return nil, nil
	}
	process, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("list the available cores: %w", err)
	}
	status, err := process.NewStatus()
	if err != nil {
		return nil, fmt.Errorf("list the available cores: %w", err)
	}
	available := status.CpusAllowedList
	if coreCount < 0 || coreCount > len(available)/(nodeIndex+1) {
		return nil, fmt.Errorf("cannot give %d nodes %d cores each: %d cores are available", nodeIndex+1, coreCount, len(available))
	}
	var cores []string
	for _, core := range available[len(available)-(nodeIndex+1)*coreCount:][:coreCount] {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	return []string{"taskset", "--cpu-list", strings.Join(cores, ",")}, nil
}
