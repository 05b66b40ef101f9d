package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"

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

// PinOwnProcess restricts this process to the cores that nodeCount nodes with coreCount each leave, and returns their number.
// The nodes' threads, which cannot move, would otherwise wait behind its own. If no core is left, it changes nothing.
func PinOwnProcess(nodeCount, coreCount int) (ownCoreCount int, err error) {
	available, err := ListAvailableCores()
	if ownCoreCount = len(available) - nodeCount*coreCount; err != nil || ownCoreCount <= 0 {
		return 0, err
	}
	command := MakeTasksetCommand(available[:ownCoreCount])
	arguments := slices.Concat([]string{"--all-tasks", "--pid"}, command[1:], []string{strconv.Itoa(os.Getpid())})
	if output, err := exec.Command(command[0], arguments...).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("pin this process to %d cores: %w: %s", ownCoreCount, err, output)
	}
	return ownCoreCount, nil
}

// ListAvailableCores returns the cores that this process could use at the first call. Pinned nodes get the last ones.
func ListAvailableCores() ([]uint64, error) { return listAvailableCoresOnce() }

var listAvailableCoresOnce = sync.OnceValues(readAvailableCores)

func readAvailableCores() ([]uint64, error) {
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
