package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// confirmAfter runs commandLine on a pseudoterminal, calls change while the prompt is open, and then enters name.
// It checks that the command fails with expectedText.
func (r *commandRunner) confirmAfter(commandLine, name string, change func(), expectedText string) {
	r.t.Helper()
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	r.requireNoError(err)
	defer func() { _ = controller.Close() }()
	r.requireNoError(unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	r.requireNoError(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	r.requireNoError(err)
	defer func() { _ = terminal.Close() }()

	process := r.newProcess(commandLine)
	process.Stdin = terminal
	pipe, err := process.StderrPipe()
	r.requireNoError(err)
	r.requireNoError(process.Start())
	stderr := bufio.NewReader(pipe)
	if effect, _ := stderr.ReadString('\n'); !strings.Contains(effect, "permanently deletes") {
		r.t.Fatalf("fairlog %s printed %q, expected a count", commandLine, effect)
	}
	change()
	fmt.Fprintln(controller, name)
	output, _ := io.ReadAll(stderr)
	if err := process.Wait(); err == nil || !strings.Contains(string(output), expectedText) {
		r.t.Errorf("fairlog %s: error %v, stderr %q, expected a failure with %q", commandLine, err, output, expectedText)
	}
}

func TestConfirmationCoversOnlyTheRecordsThatWereCounted(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	startDevCluster(runner, "--groups 1")
	createTenant := func() {
		runner.checkCommand("tenant create a", "", 0, "")
		runner.checkCommand("append a", "old\n", 0, "")
	}
	recreateTenant := func() {
		runner.checkCommand("tenant delete a --yes", "", 0, "")
		createTenant()
	}
	createTenant()
	runner.confirmAfter("trim a 1 --log-epoch 1", "a", recreateTenant, "TENANT_NOT_FOUND")
	runner.confirmAfter("tenant update a --retention-age 1ns", "a", recreateTenant, "tenant_id")
	runner.confirmAfter("trim a 2 --log-epoch 1", "a", func() { runner.checkCommand("append a", "new\n", 0, "") }, "above the end offset 1")

	runner.checkCommand("tenant update a --hold --retention-bytes 50", "", 0, "")
	runner.confirmAfter("tenant update a --hold=false", "a", func() {
		runner.checkCommand("tenant update a --retention-bytes 1", "", 0, "")
	}, "has changed")
	runner.checkStdout("read a", "old\nnew\n")
}
