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
	"github.com/hollowmere/fairlog/client"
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
	node := startNodeThatRefusesReads(t)
	node.ExpireKey("unrelated", time.Now())
	requireImportError(t, node, "a\n", nil)
	checkRecords(t, node, "a")
}

func refuseRead(*fairlogv1.ReadRequest) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "the token lacks the scope read")
}

func startNodeThatRefusesReads(t *testing.T) *mocknode.Node {
	return mocknode.Start(t, mocknode.Options{CheckRead: refuseRead})
}

func TestKilledImportOfARewrittenFileIsNotStoredAgainWithATokenThatCannotRead(t *testing.T) {
	node := startNodeThatRefusesReads(t)
	connection, err := client.New(t.Context(), client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	for _, key := range []string{"import/test/0/0", "import/test/0/1"} {
		if _, err := connection.Append(t.Context(), client.AppendRequest{Tenant: mocknode.TenantName, Key: key, Records: [][]byte{[]byte("x")}}); err != nil {
			t.Fatal(err)
		}
	}
	expireFirstAppend(t, node)
	options := Options{Tenant: mocknode.TenantName, ID: "test", EarliestStartTime: time.Now().Add(time.Hour)}
	if err := New(connection, options).ImportLines(t.Context(), strings.NewReader("x\nx\n")); !errors.Is(err, ErrProgressExpired) {
		t.Errorf("error = %v, expected ErrProgressExpired", err)
	}
	checkRecords(t, node, "x", "x")
}

// expireFirstAppend also expires the marker, because that of a killed process precedes its last append.
func expireFirstAppend(t *testing.T, node *mocknode.Node) {
	t.Helper()
	if _, err := node.Trim(t.Context(), &fairlogv1.TrimRequest{Offset: 1}); err != nil {
		t.Fatal(err)
	}
	node.ExpireKey("import/test/0/0", time.Now())
	node.ExpireKey(markerKey, time.Now())
}

func importWithOptions(t *testing.T, node *mocknode.Node, input string, options Options) {
	t.Helper()
	connection, err := client.New(t.Context(), client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
	if err != nil {
		t.Fatal(err)
	}
	options.Tenant = mocknode.TenantName
	if err := errors.Join(New(connection, options).ImportLines(t.Context(), strings.NewReader(input)), connection.Close()); err != nil {
		t.Fatalf("import with %+v = %v, expected no error", options, err)
	}
}

func TestProvablyNewImportIsAcceptedWithATokenThatCannotRead(t *testing.T) {
	node := startNodeThatRefusesReads(t)
	importWithOptions(t, node, "a\n", Options{ID: "before-any-expiry"})
	node.ExpireKey("unrelated", time.Now().Add(-24*time.Hour))
	importWithOptions(t, node, "b\n", Options{ID: NewID(), IsNewID: true})
	importWithOptions(t, node, "c\n", Options{ID: "file", EarliestStartTime: time.Now()})
	checkRecords(t, node, "a", "b", "c")
}

func TestKilledImportIsNotStoredAgainWithATokenThatCannotRead(t *testing.T) {
	node := startNodeThatRefusesReads(t)
	importEachLine(t, node, "a", "b")
	expireFirstAppend(t, node)
	// A renewal that was in flight at the import's end can restore the marker.
	_, err := runImport(t.Context(), node, strings.NewReader("a\nb\n"), false)
	if !errors.Is(err, ErrProgressExpired) {
		t.Errorf("error of the second run = %v, expected a refusal", err)
	}
	checkRecords(t, node, "a", "b")
}

func TestKilledImportIsFoundBeyondTheFirstPage(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	requireImportError(t, node, "a\n", nil)
	importWithOptions(t, node, "other\n", Options{ID: "other"})
	requireImportError(t, node, "a\nb\n", nil)
	expireFirstAppend(t, node)
	requireImportError(t, node, "a\nb\n", ErrProgressExpired)
	checkRecords(t, node, "a", "other", "b")
}

func TestMarkerPrecedesTheAppendAfterAPauseAndIsRenewedWhileItIsPending(t *testing.T) {
	t.Parallel()
	arrival, release := make(chan struct{}, 10), make(chan struct{})
	defer close(release)
	node := mocknode.Start(t, mocknode.Options{HandleAppend: func(request *fairlogv1.AppendRequest, store storeFunc) *fairlogv1.AppendResult {
		if request.IdempotencyKey == "import/test/0/1" {
			arrival <- struct{}{}
			<-release
		}
		return store()
	}})
	pipe, _ := startPipeImport(t, node)
	writeLineAndWait(t, pipe, "a", node, 1)
	waitForMarker(t, node)
	time.Sleep(maxUncheckedIdleTime)
	node.ExpireKey(markerKey, time.Time{})
	if _, err := io.WriteString(pipe, "b\n"); err != nil {
		t.Fatal(err)
	}
	if <-arrival; !node.IsFenced(markerKey) {
		t.Error("the marker has no fence at the arrival of the append, expected one")
	}
	node.ExpireKey(markerKey, time.Time{})
	waitForMarker(t, node)
}

// A trim up to the import's last record expires its keys, but not the marker that follows them.
func TestIdleImportWhoseOwnMarkerOutlastsItsKeys(t *testing.T) {
	for hasLaterRun, expected := range map[bool]error{false: nil, true: ErrSuperseded} {
		t.Run(fmt.Sprint("hasLaterRun=", hasLaterRun), func(t *testing.T) {
			node := mocknode.Start(t, mocknode.Options{})
			connection, err := client.New(t.Context(), client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = connection.Close() }()
			job := New(connection, Options{Tenant: mocknode.TenantName, ID: "test"})
			result, err := connection.Append(t.Context(), job.newAppend(job.formatNextKey(), [][]byte{[]byte("a")}))
			if err != nil {
				t.Fatal(err)
			}
			if hasLaterRun { // The process is paused between its append and the renewal.
				requireImportError(t, node, "a\nb\n", nil)
			}
			job.recordProgress(result, false, 0)
			if err := job.renewMarker(t.Context()); err != nil {
				t.Fatal(err)
			}
			if hasLaterRun {
				job.verifyOwnMarker(t.Context())
			} else {
				go job.renewMarkerAfterAppends(t.Context())
				for deadline := time.Now().Add(20 * time.Second); job.getLastAppend().verifiedToken == 0 && time.Now().Before(deadline); {
					time.Sleep(time.Millisecond)
				}
			}
			node.ExpireKey("import/test/0/0", time.Now())
			node.ExpireKey("import/test/1/1", time.Now())
			if err := job.checkOwnership(t.Context(), result.Key, [][]byte{[]byte("b")}); !errors.Is(err, expected) {
				t.Errorf("checkOwnership = %v, expected %v", err, expected)
			}
		})
	}
}
