package importer

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestImportDoesNotContinueAfterDiscardedRecords(t *testing.T) {
	for _, lines := range [][]string{{"a"}, {"a", "b"}} {
		node := mocknode.Start(t, mocknode.Options{})
		pipe, result := startPipeImport(t, node)
		for index, line := range lines {
			writeLineAndWait(t, pipe, line, node, index+1)
		}
		node.DiscardRecords(uint64(len(lines) - 1))
		fmt.Fprintln(pipe, "last")
		_ = pipe.Close()
		if _, ok := errors.AsType[*client.PositionDiscardedError](<-result); !ok {
			t.Errorf("import of %q succeeded or failed otherwise, expected a PositionDiscardedError", lines)
		}
		lines = append(lines, "last")
		requireImportError(t, node, strings.Join(lines, "\n")+"\n", nil)
		checkRecords(t, node, lines...)
	}
}

func TestIdleImportIsSupersededEvenAfterItsFenceHasExpired(t *testing.T) {
	for _, isResumed := range []bool{true, false} {
		t.Run(fmt.Sprint("isResumed=", isResumed), func(t *testing.T) {
			t.Parallel()
			node := mocknode.Start(t, mocknode.Options{})
			pipe, result := startPipeImport(t, node)
			writeLineAndWait(t, pipe, "a", node, 1)
			waitForMarker(t, node)
			expected := ErrSuperseded
			if isResumed {
				requireImportError(t, node, "a\nb\n", nil)
			} else {
				expected = nil
				node.ExpireKey(markerKey, time.Now())
			}
			node.ExpireKey("import/test/0/0", time.Now())
			node.ExpireKey("import/test/0/1", time.Now())
			time.Sleep(maxUncheckedIdleTime)
			_, _ = io.WriteString(pipe, "b\n")
			_ = pipe.Close()
			if err := <-result; !errors.Is(err, expected) {
				t.Errorf("idle import = %v, expected %v", err, expected)
			}
			checkRecords(t, node, "a", "b")
		})
	}
}

func requireDiscardedPosition(t *testing.T, err error) {
	t.Helper()
	if _, ok := errors.AsType[*client.PositionDiscardedError](err); !ok {
		t.Errorf("import = %v, expected a PositionDiscardedError", err)
	}
}

// ErrProgressExpired would advise a new import, which repeats the records that the recovery has kept.
func TestRecoveryDuringAResumptionIsNotReportedAsExpiry(t *testing.T) {
	// The recovery precedes the verification of the third append, or the check of the last verified key.
	for _, isDuringVerification := range []bool{true, false} {
		var node *mocknode.Node
		var isResuming atomic.Bool
		node = mocknode.Start(t, mocknode.Options{HandleAppend: func(request *fairlogv1.AppendRequest, store storeFunc) *fairlogv1.AppendResult {
			if request.IdempotencyKey == "import/test/0/2" && isResuming.Swap(false) {
				if isDuringVerification {
					node.DiscardRecords(1)
				} else {
					defer node.DiscardRecords(1)
				}
			}
			return store()
		}})
		importEachLine(t, node, "a", "b", "c")
		isResuming.Store(true)
		_, err := runImport(t.Context(), node, strings.NewReader("a\nb\nc\nd\n"), false)
		requireDiscardedPosition(t, err)
		requireImportError(t, node, "a\nb\nc\nd\n", nil)
		checkRecords(t, node, "a", "b", "c", "d")
	}
}

func TestRecoveryDuringAnIdleImportIsNotReportedAsATakeover(t *testing.T) {
	t.Parallel()
	node := mocknode.Start(t, mocknode.Options{})
	node.ExpireKey("another key", time.Now())
	pipe, result := startPipeImport(t, node)
	writeLineAndWait(t, pipe, "a", node, 1)
	waitForMarker(t, node)
	node.ExpireKey(markerKey, time.Now())
	writeLineAndWait(t, pipe, "b", node, 2)
	waitForMarker(t, node) // The import has received the second result.
	node.DiscardRecords(1)
	time.Sleep(maxUncheckedIdleTime)
	fmt.Fprintln(pipe, "c")
	_ = pipe.Close()
	requireDiscardedPosition(t, <-result)
	checkRecords(t, node, "a")
}

func TestOwnershipCheckBeforeABulkAppendUsesTheBulkPolicy(t *testing.T) {
	t.Parallel()
	var refusalCount atomic.Int32
	node := mocknode.Start(t, mocknode.Options{CheckLookup: func(*fairlogv1.KeyRequest) *fairlogv1.Failure {
		if refusalCount.Add(-1) >= 0 {
			return fairlogv1.NewRefusal(fairlogv1.Reason_INTERNAL, "transient failure")
		}
		return nil
	}})
	config := client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token, Retry: client.RetryPolicy{Attempts: 1, Timeout: time.Minute}}
	connection, err := client.New(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	job := New(connection, Options{Tenant: mocknode.TenantName, ID: "test", Stream: true, BulkRetry: &client.RetryPolicy{Attempts: 2, Timeout: time.Minute}})
	reader, pipe := io.Pipe()
	result := make(chan error, 1)
	go func() { result <- job.ImportLines(t.Context(), reader) }()
	writeLineAndWait(t, pipe, "a", node, 1)
	waitForMarker(t, node)
	time.Sleep(maxUncheckedIdleTime)
	refusalCount.Store(1)
	largeLine := strings.Repeat("x", fairlogv1.MaxPointCost)
	fmt.Fprintln(pipe, largeLine)
	if err := errors.Join(pipe.Close(), <-result); err != nil || refusalCount.Load() >= 0 {
		t.Fatalf("import = %v with refusalCount = %d, expected success after a repeated lookup", err, refusalCount.Load())
	}
	checkRecords(t, node, "a", largeLine)
}

func TestImportFailsIfItsInputEndsAfterDiscardedRecords(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	pipe, result := startPipeImport(t, node)
	writeLineAndWait(t, pipe, "a", node, 1)
	writeLineAndWait(t, pipe, "b", node, 2)
	node.DiscardRecords(1)
	_ = pipe.Close()
	requireDiscardedPosition(t, <-result)
	requireImportError(t, node, "a\nb\n", nil)
	checkRecords(t, node, "a", "b")
}

func TestCompleteImportSucceedsWithoutItsMarker(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{CheckResolve: func() *fairlogv1.Failure {
		return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "no fence can be stored")
	}})
	requireImportError(t, node, "a\nb\n", nil)
	checkRecords(t, node, "a", "b")
}

func TestCompleteImportSendsNoAppendThatIsRefused(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{HandleAppend: func(request *fairlogv1.AppendRequest, store storeFunc) *fairlogv1.AppendResult {
		result := store()
		if result.Failure != nil {
			t.Errorf("append %s = %v, expected no refusal", request.IdempotencyKey, result.Failure)
		}
		return result
	}})
	requireImportError(t, node, "a\nb\n", nil)
}

func TestIdleImportIsNotSupersededByItsOwnMarker(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	connection, err := client.New(t.Context(), client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	job := New(connection, Options{Tenant: mocknode.TenantName, ID: "test"})
	job.progress.AppendedRecordCount, job.last = 1, storedAppend{key: "import/test/0/0", resultTime: time.Now().Add(-25 * time.Hour)}
	node.ExpireKey(job.last.key, time.Now())
	for index := range 2 { // The first append has no result when the second one is read.
		if err := job.resumeAfterPause(t.Context(), [][]byte{[]byte("x")}); err != nil {
			t.Fatalf("resumeAfterPause before append %d = %v, expected no error", index, err)
		}
	}
}
