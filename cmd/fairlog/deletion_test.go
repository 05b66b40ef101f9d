package main

import (
	"strings"
	"testing"
	"time"
)

// waitForOutput runs commandLine until its stdout has expectedText, and returns that stdout.
func (r *commandRunner) waitForOutput(commandLine, expectedText string) string {
	r.t.Helper()
	for ctx := r.newContext(); ; time.Sleep(200 * time.Millisecond) {
		output, err := r.newProcess(commandLine).Output()
		if strings.Contains(string(output), expectedText) {
			return string(output)
		}
		if ctx.Err() != nil {
			r.t.Fatalf("fairlog %s: error %v, stdout %q, expected %q", commandLine, err, output, expectedText)
		}
	}
}

func TestDeletionNeedsConfirmationAndNoHold(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	startDevCluster(runner, "--groups 1")
	for _, name := range []string{"held", "free"} {
		runner.checkCommand("tenant create "+name, "", 0, "")
		for _, records := range []string{"a\nb\n", "c\nd\n", "e\n"} {
			runner.checkCommand("append "+name+" --key "+records[:1], records, 0, "")
		}
	}
	for commandLine, expectedText := range map[string]string{
		"trim held 3":                            "deletes 2 of the 5 records of tenant held",
		"tenant delete held":                     "deletes 5 of the 5 records",
		"tenant update held --retention-bytes 1": "deletes 5 of the 5 records",
		"tenant update held --retention-age 1ns": "repeat the command with --yes",
	} {
		runner.checkCommand(commandLine, "held\n", exitFailure, expectedText)
	}
	runner.checkCommand("tenant update held --retention-bytes 50GB --retention-age 1d", "", 0, "50 GB")
	runner.checkCommand("trim held 3 --yes", "", 0, "deletes 2 of the 5 records")

	runner.checkCommand("tenant update held --hold --retention-bytes 1", "", 0, "")
	runner.checkCommand("trim held 5 --yes", "", exitFailure, `tenant "held" has a hold`)
	runner.checkCommand("tenant delete held --yes", "", exitFailure, `tenant "held" has a hold`)
	// Retention runs for all tenants of a group at once, so it has had its turn when the other log is empty.
	runner.checkCommand("tenant update free --retention-bytes 1 --yes", "", 0, "")
	runner.waitForOutput("tenant get free --json", `"startOffset":"5"`)
	runner.checkStdout("read held", "c\nd\ne\n")

	runner.checkCommand("tenant update held --hold=false", "", exitFailure, "deletes 3 of the 3 records")
	runner.checkCommand("tenant update held --hold=false --retention-bytes 0", "", 0, "")
	runner.checkCommand("tenant delete held --yes", "", 0, "deleted tenant held")
	runner.checkCommand("tenant delete free", "", 0, "deleted tenant free")
	runner.checkCommand("tenant delete free", "", exitFailure, "TENANT_NOT_FOUND")
}

func TestImplausibleRetentionBytesNeedsConfirmation(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	startDevCluster(runner, "--groups 1")
	runner.checkCommand("tenant create empty --retention-bytes 1MB", "", 0, "")
	commandLines := []string{"tenant create new --retention-bytes 50", "tenant update empty --retention-bytes 50"}
	for _, commandLine := range commandLines {
		runner.checkCommand(commandLine, "", exitFailure, "will keep at most 50 bytes")
	}
	runner.checkCommand("tenant get new", "", exitFailure, "TENANT_NOT_FOUND")
	runner.checkCommand("tenant get empty", "", 0, "1.0 MB")
	for _, commandLine := range commandLines {
		runner.checkCommand(commandLine+" --yes", "", 0, "50 B")
	}
}
