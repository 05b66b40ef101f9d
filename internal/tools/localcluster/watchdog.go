package localcluster

import (
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
)

// watchdogScript keeps the last line of its input, a list of process group IDs and a directory. At end of
// input it kills those groups, and deletes that directory and the directory $1, if they are set.
const watchdogScript = `trap '' INT TERM HUP
process_groups= runtime_directory=
while read -r line; do process_groups=${line%%:*}; runtime_directory=${line#*:}; done
for group in $process_groups; do kill -s KILL -- "-$group"; done
for path in "$1" "$runtime_directory"; do
if [ -n "$path" ]; then rm -rf -- "$path" || { sleep 1; rm -rf -- "$path"; } || exit; fi
done`

// watchdog is a shell process that cleans up when this process exits, even by SIGKILL. Unlike a
// parent-death signal it works on macOS, through a forking wrapper, and after a node re-executes itself.
type watchdog struct {
	command *exec.Cmd
	input   io.WriteCloser

	runtimeDirectory string // To delete, if it is set.
}

func startWatchdog(temporaryDirectory string) (*watchdog, error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript, "fairlog-watchdog", temporaryDirectory)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the cleanup process: %w", err)
	}
	return &watchdog{command: command, input: input}, nil
}

// setProcessGroups replaces the list of process groups to kill.
func (w *watchdog) setProcessGroups(groupIDs []int) {
	// A write fails only if the watchdog was killed, which does not affect a normal Stop.
	_, _ = fmt.Fprintln(w.input, strings.Trim(fmt.Sprint(groupIDs), "[]")+":"+w.runtimeDirectory)
}

// stop runs the cleanup and waits for it.
func (w *watchdog) stop() error {
	_ = w.input.Close()
	if err := w.command.Wait(); err != nil {
		return fmt.Errorf("cleanup process: %w", err)
	}
	return nil
}
