package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

const markerKey = "import/test/marker"

func requireImportError(t *testing.T, node *mocknode.Node, input string, expected error) {
	t.Helper()
	if _, err := runImport(t.Context(), node, strings.NewReader(input), false); !errors.Is(err, expected) {
		t.Fatalf("import of %q = %v, expected %v", input, err, expected)
	}
}

// importEachLine stores each line in its own append, and ends the import successfully.
func importEachLine(t *testing.T, node *mocknode.Node, lines ...string) {
	t.Helper()
	pipe, result := startPipeImport(t, node)
	for index, line := range lines {
		writeLineAndWait(t, pipe, line, node, index+1)
	}
	if err := errors.Join(pipe.Close(), <-result); err != nil {
		t.Fatal(err)
	}
}

// A process that is killed cannot fence the marker at its end.
func TestRunningImportRenewsItsMarkerAfterEachAppend(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	pipe, _ := startPipeImport(t, node)
	for index, line := range []string{"a", "b"} {
		node.ExpireKey(markerKey, time.Time{})
		writeLineAndWait(t, pipe, line, node, index+1)
		waitForMarker(t, node)
	}
}

func waitForMarker(t *testing.T, node *mocknode.Node) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !node.IsFenced(markerKey); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the marker has no fence")
		}
	}
}

func TestInterruptedImportDoesNotRestartAfterItsFirstKeyExpires(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, pipe := io.Pipe()
	defer func() { _ = pipe.Close() }()
	result := make(chan error, 1)
	go func() {
		_, err := runImport(ctx, node, reader, true)
		result <- err
	}()
	writeLineAndWait(t, pipe, "a", node, 1)
	writeLineAndWait(t, pipe, "b", node, 2)
	cancel()
	<-result
	if !node.IsFenced(markerKey) {
		t.Error("the interrupted import has no marker")
	}
	node.ExpireKey("import/test/0/0", time.Now())
	requireImportError(t, node, "a\nb\nc\n", ErrProgressExpired)
	checkRecords(t, node, "a", "b")
}

func TestRetainedRecordIdentifiesAnImportWhoseMarkerHasExpired(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	importEachLine(t, node, "a", "b")
	if _, err := node.Trim(t.Context(), &fairlogv1.TrimRequest{Offset: 1}); err != nil {
		t.Fatal(err)
	}
	node.ExpireKey("import/test/0/0", time.Now())
	node.ExpireKey(markerKey, time.Now())
	requireImportError(t, node, "a\nb\nc\n", ErrProgressExpired)
	checkRecords(t, node, "a", "b")

	// With max_key_age, the ID is free again although its records are retained.
	node.ExpireKey("import/test/0/1", time.Now())
	requireImportError(t, node, "c\n", nil)
}

func TestKeysThatExpireDuringAResumptionAreNotStoredAgain(t *testing.T) {
	for _, isBeforeVerification := range []bool{true, false} {
		t.Run(fmt.Sprint("isBeforeVerification=", isBeforeVerification), func(t *testing.T) {
			expirations := make(chan func(), 1)
			node := mocknode.Start(t, mocknode.Options{HandleAppend: func(_ *fairlogv1.AppendRequest, store storeFunc) *fairlogv1.AppendResult {
				select {
				case expireKeys := <-expirations:
					if !isBeforeVerification {
						defer expireKeys()
					} else {
						expireKeys()
					}
				default:
				}
				return store()
			}})
			importEachLine(t, node, "a", "b")
			expirations <- func() {
				node.ExpireKey("import/test/0/0", time.Now())
				node.ExpireKey("import/test/0/1", time.Now())
			}
			requireImportError(t, node, "a\nb\nc\n", ErrProgressExpired)
			checkRecords(t, node, "a", "b")
		})
	}
}

func TestInputThatEndsAtARunBoundaryDiffersFromALongerImport(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	requireImportError(t, node, "a\n", nil)
	requireImportError(t, node, "a\nb\n", nil)
	requireImportError(t, node, "a\n", ErrInputDiffers)
	requireImportError(t, node, "a\nb\n", nil)
	checkRecords(t, node, "a", "b")
}

func TestNewImportIDIsAcceptedWithATokenThatCannotRead(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{CheckRead: func(*fairlogv1.ReadRequest) *fairlogv1.Failure {
		return fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "the token lacks the scope read")
	}})
	node.ExpireKey("unrelated", time.Now())
	requireImportError(t, node, "a\n", nil)
	checkRecords(t, node, "a")
}
