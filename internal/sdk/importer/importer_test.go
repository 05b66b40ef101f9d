package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

type storeFunc = func() *fairlogv1.AppendResult

// runImport imports input under the ID "test" with a client of its own, as a new process would.
func runImport(ctx context.Context, node *mocknode.Node, input io.Reader, stream bool) (Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	connection, err := client.New(ctx, client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
	if err != nil {
		return Progress{}, err
	}
	defer func() { _ = connection.Close() }()
	job := New(connection, Options{Tenant: mocknode.TenantName, ID: "test", Stream: stream})
	err = job.ImportLines(ctx, input)
	return job.GetProgress(), err
}

// startPipeImport imports what the test writes to the returned pipe.
func startPipeImport(t *testing.T, node *mocknode.Node) (*io.PipeWriter, <-chan error) {
	reader, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() })
	result := make(chan error, 1)
	go func() {
		_, err := runImport(t.Context(), node, reader, true)
		result <- err
	}()
	return writer, result
}

func writeLineAndWait(t *testing.T, pipe io.Writer, line string, node *mocknode.Node, recordCount int) {
	t.Helper()
	fmt.Fprintln(pipe, line)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := node.WaitForRecords(ctx, recordCount); err != nil {
		t.Fatalf("wait for %d records: %v", recordCount, err)
	}
}

func generateLines(lineCount int) (lines []string, input string) {
	for index := range lineCount {
		lines = append(lines, fmt.Sprint(index))
	}
	return lines, strings.Join(lines, "\n") + "\n"
}

func checkRecords(t *testing.T, node *mocknode.Node, expected ...string) {
	t.Helper()
	if actual := node.GetRecords(); !slices.Equal(actual, expected) {
		t.Fatalf("log has %d records, starting %q, expected %d, starting %q", len(actual), actual[:min(len(actual), 10)], len(expected), expected[:min(len(expected), 10)])
	}
}

// drainedPipe is an input that reports its end before it returns io.EOF.
type drainedPipe struct {
	io.Reader
	isDrained bool
}

func (p drainedPipe) IsDrained() bool { return p.isDrained }

func TestDrainedInputOfOneAppendIsNotLong(t *testing.T) {
	for _, isDrained := range []bool{true, false} {
		node := mocknode.Start(t, mocknode.Options{})
		connection, err := client.New(t.Context(), client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		isLong, result := false, make(chan error, 1)
		job := New(connection, Options{Tenant: mocknode.TenantName, ID: "test", Stream: true, OnLongInput: func() { isLong = true }})
		reader, pipe := io.Pipe()
		go func() { result <- job.ImportLines(t.Context(), drainedPipe{reader, isDrained}) }()
		writeLineAndWait(t, pipe, "a", node, 1)
		if err := errors.Join(pipe.Close(), <-result); err != nil || isLong == isDrained {
			t.Errorf("isDrained = %t: error = %v, OnLongInput was called = %t, expected nil and %t", isDrained, err, isLong, !isDrained)
		}
	}
}

func TestImportResumesAfterRefusalAndIsIdempotent(t *testing.T) {
	var attemptCount atomic.Int32
	node := mocknode.Start(t, mocknode.Options{HandleAppend: func(_ *fairlogv1.AppendRequest, store storeFunc) *fairlogv1.AppendResult {
		if attemptCount.Add(1) == 3 {
			return &fairlogv1.AppendResult{Failure: fairlogv1.NewRefusal(fairlogv1.Reason_QUOTA_EXCEEDED, "over quota")}
		}
		return store()
	}})
	const storedCount, remainingCount = 2 * fairlogv1.MaxRecordCount, fairlogv1.MaxRecordCount + 5
	lines, input := generateLines(storedCount + remainingCount)
	_, err := runImport(t.Context(), node, strings.NewReader(input), false)
	if actual := client.GetFailure(err).GetReason(); actual != fairlogv1.Reason_QUOTA_EXCEEDED {
		t.Fatalf("first import = %v, expected QUOTA_EXCEEDED", err)
	}
	checkRecords(t, node, lines[:storedCount]...)
	for _, appendedCount := range []uint64{remainingCount, 0} {
		actual, err := runImport(t.Context(), node, strings.NewReader(input), false)
		expected := Progress{
			AppendedRecordCount: appendedCount, SkippedRecordCount: uint64(len(lines)) - appendedCount,
			InputBytes: int64(len(input)), LastOffset: uint64(len(lines) - 1),
		}
		if err != nil || actual != expected {
			t.Fatalf("repeated import = %+v, %v, expected %+v", actual, err, expected)
		}
		checkRecords(t, node, lines...)
	}
}

func TestResumeSupersedesRunningImport(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	pipe, result := startPipeImport(t, node)
	writeLineAndWait(t, pipe, "a", node, 1)
	writeLineAndWait(t, pipe, "b", node, 2)
	if _, err := runImport(t.Context(), node, strings.NewReader("a\nb\nc\nd\n"), false); err != nil {
		t.Fatal(err)
	}
	// The pipe stays open, so the failure must also end the wait for input.
	fmt.Fprintln(pipe, "c")
	if err := <-result; !errors.Is(err, ErrSuperseded) {
		t.Fatalf("first import = %v, expected ErrSuperseded", err)
	}
	checkRecords(t, node, "a", "b", "c", "d")
}

func TestImportRefusesDifferentInput(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	pipe, result := startPipeImport(t, node)
	writeLineAndWait(t, pipe, "a", node, 1)
	writeLineAndWait(t, pipe, "b\nc", node, 3)
	if err := errors.Join(pipe.Close(), <-result); err != nil {
		t.Fatal(err)
	}
	for _, input := range []string{"", "x\nb\nc\nd\n", "a\nb\nx\nd\n", "a\nb\n", "a\n"} {
		if _, err := runImport(t.Context(), node, strings.NewReader(input), false); !errors.Is(err, ErrInputDiffers) {
			t.Errorf("import of %q = %v, expected ErrInputDiffers", input, err)
		}
	}
	checkRecords(t, node, "a", "b", "c")
}

func TestImportContinuesAfterDelayedFirstAppendOfEarlierProcess(t *testing.T) {
	var attemptCount atomic.Int32
	node := mocknode.Start(t, mocknode.Options{HandleAppend: func(request *fairlogv1.AppendRequest, store storeFunc) *fairlogv1.AppendResult {
		if records := request.Records; attemptCount.Add(1) == 1 {
			request.Records = records[:1]
			store()
			request.Records = records
		}
		return store()
	}})
	if _, err := runImport(t.Context(), node, strings.NewReader("a\nb\nc\n"), false); err != nil {
		t.Fatal(err)
	}
	checkRecords(t, node, "a", "b", "c")
}

// irregularReader returns its data in pieces of random size, with pauses that end batches.
type irregularReader struct {
	io.Reader
	random *rand.Rand
}

func (r irregularReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Duration(r.random.IntN(3)) * streamLinger / 2)
	return r.Reader.Read(buffer[:1+r.random.IntN(40)])
}

func TestConcurrentAndInterruptedImportsStoreEachLineOnce(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			var attemptCount atomic.Uint64
			node := mocknode.Start(t, mocknode.Options{HandleAppend: func(_ *fairlogv1.AppendRequest, store storeFunc) *fairlogv1.AppendResult {
				result := store()
				if (attemptCount.Add(1)+seed)%7 == 0 {
					return &fairlogv1.AppendResult{Failure: fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "the result was lost")}
				}
				return result
			}})
			lines, input := generateLines(200)
			var group sync.WaitGroup
			for processIndex := range uint64(4) {
				group.Go(func() {
					random := rand.New(rand.NewPCG(seed, processIndex))
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(300))*time.Millisecond)
					defer cancel()
					_, err := runImport(ctx, node, irregularReader{strings.NewReader(input), random}, true)
					// The client can notice the deadline before the timer of ctx fires.
					isTimeout := ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) || client.GetFailure(err).GetReason() == fairlogv1.Reason_TIMEOUT
					if err != nil && !isTimeout && !errors.Is(err, ErrSuperseded) {
						t.Errorf("import = %v, expected success, a timeout or ErrSuperseded", err)
					}
				})
			}
			group.Wait()
			if _, err := runImport(t.Context(), node, strings.NewReader(input), false); err != nil {
				t.Fatal(err)
			}
			checkRecords(t, node, lines...)
		})
	}
}

func TestFileIDDependsOnPathAndContent(t *testing.T) {
	directory := t.TempDir()
	computeID := func(name, content string) string {
		path := filepath.Join(directory, name)
		writeErr := os.WriteFile(path, []byte(content), 0o600)
		id, err := ComputeFileID(t.Context(), path, strings.NewReader(content))
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		return id
	}
	original, repeated, changed, renamed := computeID("a", "1"), computeID("a", "1"), computeID("a", "2"), computeID("b", "1")
	if original != repeated || original == changed || original == renamed {
		t.Errorf("IDs: original %s, repeated %s, changed %s, renamed %s, expected only the first two to be equal", original, repeated, changed, renamed)
	}
}
