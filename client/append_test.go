package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/sdk"
)

var (
	leadershipLost = fault{skipStore: true, failure: fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "injected")}
	throttled      = refuseWith(fairlogv1.Reason_THROTTLED, time.Millisecond)
)

// requireFailure checks that err has reason and matches outcome, and no other outcome.
func requireFailure(t *testing.T, err, outcome error, reason fairlogv1.Reason) {
	t.Helper()
	for _, candidate := range []error{client.ErrNotStored, client.ErrOutcomeUnknown, client.ErrKeyConflict} {
		requireEqual(t, fmt.Sprintf("errors.Is(%q, %q)", err, candidate), errors.Is(err, candidate), errors.Is(outcome, candidate))
	}
	requireEqual(t, fmt.Sprintf("reason of %q", err), client.GetFailure(err).GetReason(), reason)
}

func requireType[T error](t *testing.T, err error) T {
	t.Helper()
	typed, ok := errors.AsType[T](err)
	if !ok {
		t.Fatalf("error = %#v, expected a %T", err, typed)
	}
	return typed
}

// startAppend returns a channel for the error of an asynchronous append.
func startAppend(ctx context.Context, c *client.Client, request client.AppendRequest) chan error {
	finished := make(chan error, 1)
	c.AppendAsync(ctx, request, func(_ client.AppendResult, err error) { finished <- err })
	return finished
}

func TestAppendAndReadBack(t *testing.T) {
	c, ctx := startCluster(t).newClient(client.Config{}), newContext(t)
	first, err := c.AppendRecord(ctx, "a", []byte("first"))
	requireNoError(t, err)
	requireEqual(t, "UUID version of the default key", uuid.MustParse(first.Key).Version(), 7)

	request := client.AppendRequest{Tenant: "a", Key: "\xff\x00binary", Records: [][]byte{[]byte("x"), {}}, Headers: map[string]string{"type": "debit"}, AfterKey: first.Key}
	for _, isDuplicate := range []bool{false, true} {
		result, err := c.Append(ctx, request)
		requireNoError(t, err)
		requireEqual(t, "offset, count and duplicate", []any{result.FirstOffset, result.RecordCount, result.Duplicate}, []any{1, 2, isDuplicate})
	}
	page, err := c.Read(ctx, client.ReadRequest{Tenant: "a", Offset: 1})
	requireNoError(t, err)
	requireEqual(t, "next offset", page.NextOffset, 3)
	requireEqual(t, "record", page.Records[0], client.Record{
		Offset: 1, Data: []byte("x"), CommitTime: time.Unix(1000, 0).UTC(), Key: request.Key, Headers: request.Headers, AppendFirstOffset: 1, AppendRecordCount: 2,
	})

	startOffset, err := c.Trim(ctx, "a", 1)
	requireNoError(t, err)
	_, err = c.Read(ctx, client.ReadRequest{Tenant: "a"})
	requireEqual(t, "start offset", requireType[*client.OffsetTrimmedError](t, err).StartOffset, startOffset)
}

func TestOutcomeOfAttempts(t *testing.T) {
	lostResult, reset := fault{dropResult: true}, fault{resetStream: true}
	redirect := refuseWith(fairlogv1.Reason_NOT_LEADER, 0)
	for _, test := range []struct {
		name         string
		attempts     int
		faults       []fault
		outcome      error // Nil for stored.
		reason       fairlogv1.Reason
		attemptCount int
	}{
		{"refusals only", 2, []fault{throttled, throttled}, client.ErrNotStored, fairlogv1.Reason_THROTTLED, 2},
		{"refusal then stored", 2, []fault{throttled}, nil, 0, 2},
		{"unknown then refusal", 2, []fault{leadershipLost, throttled}, client.ErrOutcomeUnknown, fairlogv1.Reason_THROTTLED, 2},
		{"unknown then final refusal", 5, []fault{reset, refuseWith(fairlogv1.Reason_KEY_FENCED, 0)}, client.ErrOutcomeUnknown, fairlogv1.Reason_KEY_FENCED, 2},
		{"unknown then conflict", 5, []fault{leadershipLost, refuseWith(fairlogv1.Reason_KEY_CONFLICT, 0)}, client.ErrKeyConflict, fairlogv1.Reason_KEY_CONFLICT, 2},
		{"timeout", 1, []fault{lostResult}, client.ErrOutcomeUnknown, fairlogv1.Reason_TIMEOUT, 1},
		{"timeout then duplicate", 2, []fault{lostResult}, nil, 0, 2},
		{"lost connection", 1, []fault{reset}, client.ErrOutcomeUnknown, fairlogv1.Reason_CONNECTION_LOST, 1},
		{"lost connection then duplicate", 2, []fault{reset}, nil, 0, 2},
		{"redirects are not attempts", 1, []fault{redirect, redirect, refuseWith(fairlogv1.Reason_TENANT_MOVING, time.Millisecond), refuseWith(fairlogv1.Reason_UNAVAILABLE, 0)}, nil, 0, 1},
		{"full disk is final", 5, []fault{refuseWith(fairlogv1.Reason_DISK_FULL, time.Second)}, client.ErrNotStored, fairlogv1.Reason_DISK_FULL, 1},
		{"failure without an outcome", 1, []fault{{failure: &fairlogv1.Failure{}}}, client.ErrOutcomeUnknown, 0, 1},
	} {
		for _, isBulk := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/bulk=%v", test.name, isBulk), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					cluster, config := startMemoryCluster(t)
					cluster.injectFaults(test.faults...)
					request := newRequest("a", "key")
					request.Bulk, request.Retry = isBulk, &client.RetryPolicy{Attempts: test.attempts, Timeout: waitTimeout}
					if test.faults[0].dropResult {
						request.Retry.Timeout = time.Second
					}
					result, err := cluster.newClient(config).Append(newContext(t), request)
					if test.outcome == nil {
						requireNoError(t, err)
						requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"key"})
					} else {
						requireFailure(t, err, test.outcome, test.reason)
					}
					_, isThrottled := errors.AsType[*client.ThrottledError](err)
					requireEqual(t, "is a ThrottledError", isThrottled, test.name == "refusals only")
					requireEqual(t, "attempt count", result.AttemptCount, test.attemptCount)
					for _, sent := range cluster.getRequests() {
						requireEqual(t, "first_sent_time", sent.FirstSentTime.AsTime().UnixNano(), result.FirstSentTime.UnixNano())
					}
				})
			})
		}
	}
}

func TestConditionsAndFences(t *testing.T) {
	c, ctx := startCluster(t).newClient(client.Config{}), newContext(t)
	query := client.KeyRequest{Tenant: "a", Key: "\xfe"}
	lookup, err := c.LookupKey(ctx, query)
	requireNoError(t, err)
	requireEqual(t, "lookup", lookup.State, client.KeyNotFound)
	fence, err := c.ResolveKey(ctx, query)
	requireNoError(t, err)
	requireEqual(t, "resolution", fence.State, client.KeyNotStored)

	request := newRequest("a", query.Key)
	_, err = c.Append(ctx, request)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_KEY_FENCED)
	request.FenceToken = fence.FenceToken
	_, err = c.Append(ctx, request)
	requireNoError(t, err)

	request.Records = [][]byte{[]byte("other")}
	_, err = c.Append(ctx, request)
	requireFailure(t, err, client.ErrKeyConflict, fairlogv1.Reason_KEY_CONFLICT)
	requireEqual(t, "original's record count", requireType[*client.KeyConflictError](t, err).RecordCount, 1)

	request = newRequest("a", "conditional")
	request.ExpectedOffset = new(uint64(0))
	_, err = c.Append(ctx, request)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_OFFSET_MISMATCH)
	requireEqual(t, "end offset", requireType[*client.OffsetMismatchError](t, err).EndOffset, 1)
}

func TestInvalidAppendIsRefusedLocally(t *testing.T) {
	cluster := startCluster(t)
	c, oneRecord := cluster.newClient(client.Config{}), [][]byte{{1}}
	for message, request := range map[string]client.AppendRequest{
		"tenant has 0 bytes":      {Records: oneRecord},
		"key has 256 bytes":       {Tenant: "a", Key: strings.Repeat("k", 256), Records: oneRecord},
		"after key has 300 bytes": {Tenant: "a", AfterKey: strings.Repeat("k", 300), Records: oneRecord},
		"has 0 records":           {Tenant: "a"},
		"has 65537 records":       {Tenant: "a", Records: make([][]byte, 65537)},
		"has 16777217 bytes":      {Tenant: "a", Records: [][]byte{make([]byte, 16<<20+1)}},
		"headers of 5001 bytes":   {Tenant: "a", Records: oneRecord, Headers: map[string]string{"h": strings.Repeat("v", 5000)}},
		"not UTF-8":               {Tenant: "a", Records: oneRecord, Headers: map[string]string{"h": "\xff"}},
		"Attempts=-1":             {Tenant: "a", Records: oneRecord, Retry: &client.RetryPolicy{Attempts: -1}},
	} {
		if _, err := c.Append(newContext(t), request); !errors.Is(err, client.ErrNotStored) || !strings.Contains(err.Error(), message) {
			t.Errorf("error = %v, expected a refusal that contains %q", err, message)
		}
	}
	requireEqual(t, "route lookups", cluster.getEventCount("GetRoutes"), 0)
}

func TestConcurrentAppendsShareMessagesAndLookups(t *testing.T) {
	const tenantCount, appendCount = 500, 5000
	cluster := startCluster(t)
	for index := range tenantCount {
		cluster.createTenant(fmt.Sprint("tenant-", index), 1)
	}
	c, ctx := cluster.newClient(client.Config{}), newContext(t)
	cluster.update(func() { cluster.nodes[3].isPaused = true })
	var finished []chan error
	for index := range appendCount {
		request := client.AppendRequest{Tenant: fmt.Sprint("tenant-", index%tenantCount), Records: [][]byte{make([]byte, 1000)}}
		finished = append(finished, startAppend(ctx, c, request))
	}
	cluster.update(func() { cluster.nodes[3].isPaused = false })
	for _, result := range finished {
		requireNoError(t, <-result)
	}
	if lookups, messages := cluster.getEventCount("GetRoutes"), cluster.getEventCount("AppendBatch"); lookups > tenantCount/10 || messages > appendCount/10 {
		t.Fatalf("%d lookups and %d messages, expected at most %d and %d", lookups, messages, tenantCount/10, appendCount/10)
	}
}

func TestThrottledTenantIsHeldBackAlone(t *testing.T) {
	cluster := startCluster(t)
	cluster.createTenant("neighbor", 1)
	c, ctx := cluster.newClient(client.Config{MaxBufferedBytes: 16 << 10, Retry: client.RetryPolicy{Attempts: 1, Timeout: time.Minute}}), newContext(t)
	cluster.injectFaults(refuseWith(fairlogv1.Reason_THROTTLED, time.Minute))
	_, err := c.Append(ctx, newRequest("a", "refused"))
	requireEqual(t, "RetryAfter", requireType[*client.ThrottledError](t, err).RetryAfter, time.Minute)

	// These are several times the buffer. The first ones are held, and the others are refused locally.
	var finished []chan error
	for index := range 200 {
		finished = append(finished, startAppend(ctx, c, newRequest("a", fmt.Sprint(index))))
	}
	requireFailure(t, <-finished[199], client.ErrNotStored, fairlogv1.Reason_THROTTLED)
	requireEqual(t, "results of the first held append", len(finished[0]), 0)
	requireEqual(t, "requests at the server", len(cluster.getRequests()), 1)

	ignoringHint, bulk := newRequest("a", "ignores the hint"), newRequest("a", "bulk")
	ignoringHint.Retry, bulk.Bulk = &client.RetryPolicy{IgnoreRetryAfter: true}, true
	for _, request := range []client.AppendRequest{newRequest("neighbor", "key"), ignoringHint, bulk} {
		_, err = c.Append(ctx, request)
		requireNoError(t, err)
	}
}

func TestFullBufferBlocksUntilContextEnds(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{MaxBufferedBytes: 100})
	cluster.injectFaults(fault{dropResult: true})
	firstContext, cancelFirst := context.WithCancel(newContext(t))
	first := startAppend(firstContext, c, newRequest("a", "fills the buffer"))
	cluster.waitUntil("the first append arrives", func() bool { return len(cluster.requests) == 1 })

	ctx, cancel := context.WithTimeout(context.Background(), 50*time.Millisecond)
	defer cancel()
	_, err := c.Append(ctx, newRequest("a", "blocked"))
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_TIMEOUT)
	requireEqual(t, "matches DeadlineExceeded", errors.Is(err, context.DeadlineExceeded), true)

	cancelFirst()
	err = <-first
	requireFailure(t, err, client.ErrOutcomeUnknown, fairlogv1.Reason_TIMEOUT)
	requireEqual(t, "matches Canceled", errors.Is(err, context.Canceled), true)
	_, err = c.Append(newContext(t), newRequest("a", "fits"))
	requireNoError(t, err)
}

func TestCloseReportsTrueOutcomes(t *testing.T) {
	cluster := startCluster(t)
	c, ctx := cluster.newClient(client.Config{}), newContext(t)
	cluster.injectFaults(fault{dropResult: true})
	cluster.setLeader(2, 0)
	sent, unsent := startAppend(ctx, c, newRequest("a", "sent")), startAppend(ctx, c, newRequest("b", "unsent"))
	cluster.waitUntil("the append arrives", func() bool { return len(cluster.requests) == 1 })
	requireNoError(t, c.Close())
	requireEqual(t, "delivered results", len(sent)+len(unsent), 2)
	for finished, outcome := range map[chan error]error{sent: client.ErrOutcomeUnknown, unsent: client.ErrNotStored, startAppend(ctx, c, newRequest("a", "late")): client.ErrNotStored} {
		err := <-finished
		requireFailure(t, err, outcome, fairlogv1.Reason_UNAVAILABLE)
		requireEqual(t, "matches ErrClosed", errors.Is(err, client.ErrClosed), true)
	}
}

// Under the race detector this also shows that no append is read after its callback.
func TestCanceledAppendsReleaseTheirRecords(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{})
	var group sync.WaitGroup
	var refusedKeys sync.Map
	for worker := range 8 {
		group.Go(func() {
			data := make([]byte, 30000+10000*worker)
			for index := range 50 {
				ctx, cancel := context.WithTimeout(context.Background(), time.Duration(index*index)*time.Microsecond)
				result, err := c.AppendRecord(ctx, "a", data)
				cancel()
				if data[index]++; errors.Is(err, client.ErrNotStored) {
					refusedKeys.Store(result.Key, true)
				}
			}
		})
	}
	group.Wait()
	_, err := c.AppendRecord(newContext(t), "a", nil)
	requireNoError(t, err)
	for _, key := range cluster.getStoredKeys("a") {
		if _, isRefused := refusedKeys.Load(key); isRefused {
			t.Errorf("key %q is stored, expected it to be absent after ErrNotStored", key)
		}
	}
}

func TestUploadSendsRecordsWithinGrants(t *testing.T) {
	cluster := startCluster(t)
	c, random := cluster.newClient(client.Config{}), rand.NewChaCha8([32]byte{1})
	// The second record's length prefix spans the first chunk boundary.
	request := client.AppendRequest{Tenant: "a"}
	for _, size := range []int{fairlogv1.MaxChunkBytes - 4, 200000, 0, 0, 1, 127, 128, 0} {
		data := make([]byte, size)
		_, _ = random.Read(data)
		request.Records = append(request.Records, data)
	}
	var sentBytes, totalBytes int
	request.OnProgress = func(sent, total int) { sentBytes, totalBytes = sent, total }
	_, err := c.Append(newContext(t), request)
	requireNoError(t, err)
	requireEqual(t, "uploads", cluster.getEventCount("Upload"), 1)
	requireEqual(t, "progress", []int{sentBytes, totalBytes}, []int{265801, 265801})
	requireEqual(t, "records are equal", slices.EqualFunc(cluster.getRequests()[0].Records, request.Records, bytes.Equal), true)
}

func TestIncompleteUploadIsNotStored(t *testing.T) {
	cluster := startCluster(t)
	cluster.injectFaults(fault{withholdLast: true})
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	_, err := cluster.newClient(client.Config{}).Append(ctx, client.AppendRequest{
		Tenant: "a", Records: [][]byte{make([]byte, 100000)}, OnProgress: func(int, int) { cancel() },
	})
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_TIMEOUT)
}

func TestForwardAppendAddsNothing(t *testing.T) {
	cluster := startCluster(t)
	ctx := newContext(t)
	c, err := sdk.New(ctx, client.Config{Endpoints: []string{cluster.nodes[3].address}, Token: mockToken})
	requireNoError(t, err)
	defer func() { _ = c.Close() }()
	_, err = c.ForwardAppend(ctx, &fairlogv1.AppendRequest{Tenant: "a", Records: [][]byte{{1}}})
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_INVALID_ARGUMENT)
	response, err := c.ForwardAppend(ctx, &fairlogv1.AppendRequest{Tenant: "a", BinaryIdempotencyKey: []byte{0xff}, Records: [][]byte{{1}}})
	requireNoError(t, err)
	sent := cluster.getRequests()[0]
	requireEqual(t, "count, key and whether first_sent_time is unset", []any{response.RecordCount, sent.BinaryIdempotencyKey, sent.FirstSentTime == nil}, []any{1, []byte{0xff}, true})
}
