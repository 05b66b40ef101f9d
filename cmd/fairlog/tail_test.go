package main

import (
	"bufio"
	"os"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestTailOfNewRecordsReadsNoOldRecord(t *testing.T) {
	t.Parallel()
	hasStarted := make(chan struct{}, 1)
	_, runner := startMockCluster(t, mocknode.Options{CheckRead: func(request *fairlogv1.ReadRequest) *fairlogv1.Failure {
		switch {
		case request.Offset == 0:
			return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "offset 0 is only in the archive")
		case request.Offset > 1 && request.LogEpoch != 7:
			return &fairlogv1.Failure{Outcome: fairlogv1.Outcome_NOT_STORED, Reason: fairlogv1.Reason_POSITION_DISCARDED, LogEpoch: 7}
		case request.Offset > 1:
			return &fairlogv1.Failure{Outcome: fairlogv1.Outcome_NOT_STORED, Reason: fairlogv1.Reason_OFFSET_OUT_OF_RANGE, LogEpoch: 7, EndOffset: 1}
		}
		return nil
	}, OnTail: func() { hasStarted <- struct{}{} }})
	runner.checkCommand("append payments", "old\n", 0, "")
	process := runner.newProcess("tail payments --limit 2")
	stdout, err := process.StdoutPipe()
	runner.requireNoError(err)
	runner.requireNoError(process.Start())
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(stdout).ReadString('\n')
		lines <- line
	}()
	select {
	case <-hasStarted:
	case line := <-lines:
		t.Fatalf("tail printed %q or ended before it opened a stream", line)
	}
	runner.checkCommand("append payments", "new\n", 0, "")
	if actual := <-lines; actual != "new\n" {
		t.Errorf("first line = %q, expected %q", actual, "new\n")
	}

	runner.requireNoError(process.Process.Signal(os.Interrupt))
	_ = process.Wait()
	if actual := process.ProcessState.ExitCode(); actual != exitInterrupted {
		t.Errorf("exit code after a signal before --limit = %d, expected %d", actual, exitInterrupted)
	}
}

func TestReadThatTimesOutHasNoUnknownOutcome(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{CheckRead: func(*fairlogv1.ReadRequest) *fairlogv1.Failure {
		<-t.Context().Done()
		return nil
	}})
	runner.checkCommand("read payments --timeout 2s", "", exitFailure, "TIMEOUT")
}
