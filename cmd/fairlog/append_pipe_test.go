package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/internal/sdk/importer"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestPipeWithAGeneratedIDStoresNoTruncatedLine(t *testing.T) {
	t.Parallel()
	node, runner := startMockCluster(t, mocknode.Options{})
	input := strings.Repeat("payment 10\n", 1000)
	runner.checkCommand("append payments", input[:8192], exitFailure, "line 745 was not appended")
	if actual, expected := strings.Join(node.GetRecords(), "\n")+"\n", input[:744*11]; actual != expected {
		t.Errorf("the log has %d bytes of lines, expected %d", len(actual), len(expected))
	}
}

func TestPipeThatEndsInsideALineStoresNoTruncatedLine(t *testing.T) {
	t.Parallel()
	node, runner := startMockCluster(t, mocknode.Options{})
	runner.checkCommand("append payments", "payme", exitFailure, "--allow-unterminated-line")
	runner.checkCommand("append payments --key atomic", "payment 10\npayme", exitFailure, "--allow-unterminated-line")
	_, importID, _ := strings.Cut(runner.readOutput("append payments", "payment 10\npayme"), "--import-id ")
	if actual, expected := node.GetRecords(), []string{"payment 10"}; !slices.Equal(actual, expected) || importID == "" {
		t.Fatalf("records = %q and import ID = %q, expected %q and an ID", actual, importID, expected)
	}
	runner.checkCommand("append payments --allow-unterminated-line --import-id "+strings.Fields(importID)[0], "payment 10\npayment 11", 0, "skipped 1")
	if actual, expected := node.GetRecords(), []string{"payment 10", "payment 11"}; !slices.Equal(actual, expected) {
		t.Errorf("records after the resumption = %q, expected %q", actual, expected)
	}
}

func TestFileNeedsNoFinalNewline(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	runner.writeFile("input", "a\nb")
	runner.checkCommand("append payments --file input", "", 0, "appended 2 records")
	runner.checkCommand("append payments --file input --key atomic", "", 0, "")
	runner.checkStdout("read payments", "a\nb\na\nb\n")
}

func TestAllowedUnterminatedLineIsStored(t *testing.T) {
	t.Parallel()
	for _, lineEnding := range []string{"\n", "\r\n"} {
		node, runner := startMockCluster(t, mocknode.Options{})
		input := strings.TrimSuffix(strings.Repeat("payment 10"+lineEnding, 1000), "\n") // As the shell's $(cat FILE) does.
		runner.checkCommand("append payments --allow-unterminated-line", input, 0, "appended 1000 records")
		if records := node.GetRecords(); records[len(records)-1] != "payment 10" {
			t.Errorf("last record = %q, expected the last line", records[len(records)-1])
		}
	}
}

func TestEndOfPipeWaitsForTheSignalThatKilledItsProducer(t *testing.T) {
	t.Parallel()
	for _, isInterrupted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			reader, pipe := io.Pipe()
			time.AfterFunc(time.Second, func() { _ = pipe.Close() })
			var expected error
			if isInterrupted {
				expected = context.Canceled
				time.AfterFunc(time.Second+10*time.Millisecond, cancel)
			}
			if _, actual := io.ReadAll(newPipeReader(ctx, reader)); !errors.Is(actual, expected) {
				t.Errorf("error = %v, expected %v", actual, expected)
			}
		})
	}
}

func TestPipeIsDrainedDuringTheWaitForASignalUnlessALineIsIncomplete(t *testing.T) {
	t.Parallel()
	for input, expected := range map[string]bool{"a\n": true, "a\nb": false} {
		synctest.Test(t, func(t *testing.T) {
			reader := newPipeReader(t.Context(), strings.NewReader(input))
			time.Sleep(time.Second)
			go func() { _, _ = io.ReadAll(reader) }()
			synctest.Wait()
			if actual := reader.(importer.DrainReporter).IsDrained(); actual != expected {
				t.Errorf("IsDrained() after %q = %t, expected %t", input, actual, expected)
			}
		})
	}
}

func TestBinaryPipeOfAFailedProducerStoresNoRecord(t *testing.T) {
	t.Parallel()
	node, runner := startMockCluster(t, mocknode.Options{})
	runner.readOutput("append payments --binary", "payme")
	knownissue.ExpectFailure(t, "interrupt-stores-partial-line", len(node.GetRecords()) > 0, "records = %q, expected none", node.GetRecords())
}
