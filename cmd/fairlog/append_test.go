package main

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestAppendSkipsOnlyARepeatedFile(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	runner.checkCommand("append payments", "\xef\xbb\xbfa\r\n\r\nb\r\n", 0, "appended 2 records at offsets 0 to 1")
	runner.checkCommand("append payments", "a\nb\n", 0, "appended 2 records at offsets 2 to 3")
	runner.checkCommand("append payments", "a\nb\n", 0, "appended 2 records at offsets 4 to 5")
	runner.writeFile("input", "c\n")
	runner.checkCommand("append payments --file input", "", 0, "appended 1 record at offset 6")
	runner.checkCommand("append payments --file input", "", 0, "already complete")
	runner.checkCommand("append payments --file input --new-import --json", "", 0, `"recordCount":1,"skippedRecordCount":0,"firstOffset":"7"`)
	runner.writeFile("input", "d\n")
	runner.checkCommand("append payments --file input", "", 0, "appended 1 record at offset 8")
	runner.checkCommand("append payments --import-id daily", "e\n", 0, "at offset 9")
	runner.checkCommand("append payments --import-id daily", "f\n", exitFailure, "the input differs")
	runner.checkStdout("read payments", "a\nb\na\nb\na\nb\nc\nc\nd\ne\n")

	runner.checkCommand("append payments", "", 0, "the input is empty")
	runner.checkCommand("append payments --file absent", "", exitFailure, "no such file")
	runner.checkCommand("append payments --file .", "", exitFailure, "is a directory")
	runner.checkCommand("append absent", "a\n", exitFailure, "TENANT_NOT_FOUND")
}

func TestKilledPipeImportResumesWithPrintedID(t *testing.T) {
	t.Parallel()
	node, runner := startMockCluster(t, mocknode.Options{})
	process := runner.newProcess("append payments")
	stdin, err := process.StdinPipe()
	runner.requireNoError(err)
	stderr, err := process.StderrPipe()
	runner.requireNoError(err)
	runner.requireNoError(process.Start())
	for index, line := range []string{"a", "b"} {
		fmt.Fprintln(stdin, line)
		runner.requireNoError(node.WaitForRecords(runner.newContext(), index+1))
	}
	fmt.Fprintln(stdin, "c")
	runner.requireNoError(process.Process.Kill())
	var importID string
	for scanner := bufio.NewScanner(stderr); importID == "" && scanner.Scan(); {
		_, importID, _ = strings.Cut(scanner.Text(), "--import-id ")
	}
	_ = process.Wait()

	runner.checkCommand("append payments --import-id "+importID, "a\nb\nc\nd\n", 0, "at offsets 0 to 3")
	if actual, expected := node.GetRecords(), []string{"a", "b", "c", "d"}; !slices.Equal(actual, expected) {
		t.Errorf("records = %q, expected %q", actual, expected)
	}
}

func TestKeyedAppendAndKeyQueries(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	const payload = "\xef\xbb\xbf\x00\r\n\n\xff"
	runner.checkCommand("append payments --binary --key k --header type=image --json", payload, 0, `{"firstOffset":"0","recordCount":1,"duplicate":false}`)
	runner.checkCommand("append payments --binary --key k", payload, 0, "duplicate")
	runner.checkCommand("append payments --key k", "other\n", exitFailure, "KEY_CONFLICT")
	runner.checkCommand("append payments --expected-offset 0", "a\n", exitFailure, "OFFSET_MISMATCH")
	runner.checkStdout("read payments --binary", payload)
	runner.checkCommand("read payments --json", "", 0, `"headers":{"type":"image"}`)
	runner.checkStdout("resolve payments k", "STORED: 1 record at offset 0\n")
	runner.checkStdout("lookup payments absent", "NOT_FOUND\n")
	runner.checkCommand("resolve payments absent", "", 0, "--fence-token 1")
	runner.checkCommand("append payments --key absent", "a\n", exitFailure, "KEY_FENCED")
	runner.checkCommand("append payments --key absent --fence-token 1", "a\n", 0, "at offset 1")
}

func TestUnknownOutcomeHasItsOwnExitCode(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{HandleAppend: func(*fairlogv1.AppendRequest, func() *fairlogv1.AppendResult) *fairlogv1.AppendResult {
		return &fairlogv1.AppendResult{Failure: fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "the leader changed")}
	}})
	runner.checkCommand("append payments --key k --timeout 1s", "a\n", exitOutcomeUnknown, `--key "k"`)
	runner.checkCommand("append payments --import-id i --timeout 1s", "a\n", exitOutcomeUnknown, "--import-id i")
}

func TestReadThatTimesOutIsAPlainFailure(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{CheckRead: func(*fairlogv1.ReadRequest) *fairlogv1.Failure {
		return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "the disk is stalled")
	}})
	runner.checkCommand("read payments --timeout 1s", "", exitFailure, "TIMEOUT")
}

func TestReadAndTailSelectOffsets(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{HandleCluster: func(string, any) (any, error) {
		return &fairlogv1.Empty{}, nil
	}})
	for _, input := range []string{"a\nb\n", "c\nd\n", "e\n"} {
		runner.checkCommand("append payments", input, 0, "appended")
	}
	runner.checkStdout("read payments --offset 1 --limit 2", "b\nc\n")
	runner.checkStdout("trim payments 3", "the log starts at offset 2\n")
	runner.checkStdout("read payments", "c\nd\ne\n")
	runner.checkCommand("read payments --offset 0", "", exitFailure, "OFFSET_TRIMMED")
	runner.checkStdout("tail payments --from-start --limit 1", "c\n")

	process := runner.newProcess("tail payments --offset 4 --limit 2")
	var stdout strings.Builder
	process.Stdout = &stdout
	runner.requireNoError(process.Start())
	runner.checkCommand("append payments", "f\ng\n", 0, "appended")
	if err := process.Wait(); err != nil || stdout.String() != "e\nf\n" {
		t.Errorf("tail = %q, %v, expected %q", &stdout, err, "e\nf\n")
	}
}

func TestTruncatedPipeStoresNoPartialLineAndResumes(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	runner.checkCommand("append payments --import-id daily", "one\ntw", exitFailure, "line 2 was not appended")
	runner.checkCommand("append payments --import-id daily", "one\ntwo\n", 0, "appended 1 record and skipped 1")
}

func TestZeroPaddedOffsetIsDecimal(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	runner.checkCommand("append payments", strings.Repeat("earlier\n", 10), 0, "at offsets 0 to 9")
	runner.checkCommand("append payments --expected-offset 010", "last\n", 0, "at offset 10")
	runner.checkCommand("read payments --offset 010 --limit 1", "", 0, "last")
}

func TestFirstSentTimeFlagOverridesTheTimeInAUUIDKey(t *testing.T) {
	horizon := time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)
	node, runner := startMockCluster(t, mocknode.Options{HandleAppend: func(request *fairlogv1.AppendRequest, store func() *fairlogv1.AppendResult) *fairlogv1.AppendResult {
		if request.FirstSentTime.AsTime().Before(horizon) {
			return &fairlogv1.AppendResult{Failure: fairlogv1.NewRefusal(fairlogv1.Reason_KEY_EXPIRED, "the key is too old")}
		}
		return store()
	}})
	const commandLine = "append payments --key 018f0000-0000-7000-8000-000000000001" // From April 2024.
	runner.checkCommand(commandLine, "a\n", exitFailure, "If it was never sent before, add --first-sent-time 20")
	runner.checkCommand(commandLine+" --first-sent-time 2025-01-02T00:00:00Z", "a\n", 0, "appended 1 record")
	runner.checkCommand("append payments --key old --first-sent-time 2024-12-31T00:00:00Z", "b\n", exitFailure, "KEY_EXPIRED")
	runner.checkCommand("append payments --first-sent-time 2025-01-02T00:00:00Z", "c\n", exitUsage, "needs --key")
	if actual := node.GetRecords(); !slices.Equal(actual, []string{"a"}) {
		t.Errorf("records = %q, expected only the first", actual)
	}
}
