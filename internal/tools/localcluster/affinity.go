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
	available, err := ListAvailableCores()
	if err != nil {
		return nil, err
	}
	if coreCount < 0 || coreCount > len(available)/(nodeIndex+1) {
		return nil, fmt.Errorf("cannot give %d nodes %d cores each: %d cores are available", nodeIndex+1, coreCount, len(available))
	}
	return MakeTasksetCommand(available[len(available)-(nodeIndex+1)*coreCount:][:coreCount]), nil
}

// ListAvailableCores returns the cores that this process may use. Pinned nodes get the last ones.
func ListAvailableCores() ([]uint64, error) {
	process, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("list the available cores: %w", err)
	}
	status, err := process.NewStatus()
	if err != nil {
		return nil, fmt.Errorf("list the available cores: %w", err)
	}
	return status.CpusAllowedList, nil
}

// MakeTasksetCommand returns the command prefix that restricts a process to cores.
func MakeTasksetCommand(cores []uint64) []string {
	var names []string
	for _, core := range cores {
		names = append(names, strconv.FormatUint(core, 10))
	}
	return []string{"taskset", "--cpu-list", strings.Join(names, ",")}
}
