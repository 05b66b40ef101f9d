package leader_test

import (
	"bytes"
	"maps"
	"strconv"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// attempt is a submitted append, and its result once it has one.
type attempt struct {
	request nodeapi.Append
	result  *nodeapi.AppendResult
}

func (a *attempt) GrantBytes(*nodeapi.Append, uint32)                            {}
func (a *attempt) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) { a.result = &result }

func (a *attempt) describeOutcome() string {
	switch {
	case a.result == nil:
		return "pending"
	case a.result.Failure != nil:
		return a.result.Failure.Reason.String()
	case a.result.Duplicate:
		return "duplicate"
	default:
		return "stored"
	}
}

func submitAppend(f *leadertest.Fixture, tenant, key string, changes ...func(*nodeapi.Append)) *attempt {
	records := [][]byte{[]byte(key)}
	digest, bodyBytes := record.DigestRecords(records)
	a := &attempt{}
	a.request = nodeapi.Append{
		TenantID: f.Metadata.GetTenantByName(tenant).Id, Key: []byte(key), Records: records,
		RecordCount: 1, BodyBytes: uint32(bodyBytes), Digest: digest, Sink: a,
	}
	for _, change := range changes {
		change(&a.request)
	}
	f.Set.SubmitAppends(&a.request)
	return a
}

// makeBulk leaves the append waiting for chunks that the test never sends, so it holds its key.
func makeBulk(request *nodeapi.Append) { request.Records = nil }

func setAfterKey(key string) func(*nodeapi.Append) {
	return func(request *nodeapi.Append) { request.AfterKey = []byte(key) }
}

func countOutcomes(attempts ...*attempt) map[string]int {
	counts := map[string]int{}
	for _, a := range attempts {
		counts[a.describeOutcome()]++
	}
	return counts
}

func expectOutcome(t *testing.T, expected string, attempts ...*attempt) {
	t.Helper()
	if actual := countOutcomes(attempts...); actual[expected] != len(attempts) {
		t.Fatalf("outcomes = %v, expected only %s", actual, expected)
	}
}

func expectIdle(t *testing.T, f *leadertest.Fixture) {
	t.Helper()
	if actual, expected := f.Set.Audit(), (leader.Audit{TermCount: 1}); actual != expected {
		t.Fatalf("audit = %+v, expected %+v", actual, expected)
	}
}

func TestConcurrentAttemptsOfOneKeyStoreItOnce(t *testing.T) {
	f := leadertest.New(t, "a")
	first, second := submitAppend(f, "a", "key"), submitAppend(f, "a", "key")
	f.Loop.RunUntilIdle()
	expectOutcome(t, "pending", first, second)
	f.Commit()
	expectOutcome(t, "stored", first)
	expectOutcome(t, "duplicate", second)
	expectIdle(t, f)
}

func TestWaitersOfOneKeyAreBounded(t *testing.T) {
	f := leadertest.New(t, "a")
	holder := submitAppend(f, "a", "key", makeBulk)
	var attempts []*attempt
	for range 15000 {
		attempts = append(attempts, submitAppend(f, "a", "key", func(request *nodeapi.Append) {
			request.HasExpectedOffset, request.ExpectedOffset = true, 7
		}))
	}
	f.Set.CancelAppend(&holder.request)
	f.Commit()
	if actual, expected := countOutcomes(attempts...), (map[string]int{"OFFSET_MISMATCH": 16, "THROTTLED": 14984}); !maps.Equal(actual, expected) {
		t.Fatalf("outcomes = %v, expected %v", actual, expected)
	}
	expectIdle(t, f)
}

func TestRefusedPipelineIsUnwoundOverSeveralRounds(t *testing.T) {
	f := leadertest.New(t, "a")
	head := submitAppend(f, "a", "0", makeBulk)
	var successors []*attempt
	for index := range 2000 {
		successors = append(successors, submitAppend(f, "a", strconv.Itoa(index+1), setAfterKey(strconv.Itoa(index))))
	}
	f.Set.CancelAppend(&head.request)
	f.Set.RunRound(f.Loop.Now())
	// The last append still holds its key, so another attempt of that key cannot be proposed in the next round.
	retry := submitAppend(f, "a", "2000")
	f.Set.RunRound(f.Loop.Now())
	if actual := f.GetLastIndex(); actual != 0 {
		t.Fatalf("last index after two rounds = %d, expected 0", actual)
	}
	f.Commit()
	expectOutcome(t, "PREDECESSOR_MISSING", successors...)
	expectOutcome(t, "stored", retry)
	expectIdle(t, f)
}

func TestWaitingAppendsExpireInDeadlineOrder(t *testing.T) {
	f := leadertest.New(t, "a")
	f.Leadership.Hold()
	late := submitAppend(f, "a", "late")
	early := submitAppend(f, "a", "early", func(request *nodeapi.Append) { request.Timeout = 100 * time.Millisecond })
	f.Loop.Advance(100 * time.Millisecond)
	f.Leadership.ExpireRequests(f.Loop.Now())
	expectOutcome(t, "UNAVAILABLE", early)
	expectOutcome(t, "pending", late)
	f.Leadership.Release()
	f.Commit()
	expectOutcome(t, "stored", late)
	expectIdle(t, f)
}

func TestEndOfTermRefusesOnlyUnproposedAppends(t *testing.T) {
	f := leadertest.New(t, "a")
	proposed := submitAppend(f, "a", "proposed")
	f.Loop.RunUntilIdle()
	queued := submitAppend(f, "a", "queued")
	f.Leadership.End(2)
	expectOutcome(t, "LEADERSHIP_LOST", proposed)
	expectOutcome(t, "NOT_LEADER", queued, submitAppend(f, "a", "later"))
	if actual := queued.result.Failure.LeaderNodeId; actual != 2 {
		t.Fatalf("leader hint = %d, expected 2", actual)
	}
}

func TestAppendThatResolveKeyOvertakesNamesTheLeader(t *testing.T) {
	f := leadertest.New(t, "a")
	overtaken := submitAppend(f, "a", "key")
	query := nodeapi.KeyQuery{TenantID: f.Metadata.GetTenantByName("a").Id, Key: []byte("key"), Resolve: true}
	f.Set.QueryKey(query, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
	expectOutcome(t, "UNAVAILABLE", overtaken)
	if actual := overtaken.result.Failure.LeaderNodeId; actual != 1 {
		t.Fatalf("leader_node_id = %d, expected 1", actual)
	}
}

func TestReadWaitsForConfirmedRound(t *testing.T) {
	f := leadertest.New(t, "a")
	var failures []*fairlogv1.Failure
	startRead := func() {
		request := nodeapi.ReadRequest{TenantID: f.Metadata.GetTenantByName("a").Id}
		f.Set.Read(request, func(_ nodeapi.ReadResult, failure *fairlogv1.Failure) { failures = append(failures, failure) })
	}
	startRead()
	f.Loop.Advance(5 * time.Second)
	startRead()
	f.Leadership.ExpireRequests(f.Loop.Now())
	f.Commit()
	if len(failures) != 2 || failures[0].GetReason() != fairlogv1.Reason_UNAVAILABLE || failures[1] != nil {
		t.Fatalf("failures = %v, expected UNAVAILABLE and then none", failures)
	}
	expectIdle(t, f)
}

func TestRoundWaitsForThePreviousCommitOrItsTimeout(t *testing.T) {
	f := leadertest.New(t, "a")
	expectEntryCount := func(expected uint64) {
		t.Helper()
		f.Loop.RunUntilIdle()
		if actual := f.GetLastIndex(); actual != expected {
			t.Fatalf("entry count = %d, expected %d", actual, expected)
		}
	}
	for _, key := range []string{"1", "2", "3"} {
		submitAppend(f, "a", key)
		expectEntryCount(1)
	}
	f.Commit()
	expectEntryCount(2)
	for _, key := range []string{"4", "5"} {
		submitAppend(f, "a", key)
		expectEntryCount(3)
	}
	f.Loop.Advance(time.Millisecond)
	expectEntryCount(4)
}

// The server reuses a request's memory once it has the answer, and the entry can still commit after that.
func TestEntryKeepsThePayloadOfARequestThatTimedOut(t *testing.T) {
	f := leadertest.New(t, "a")
	timedOut := submitAppend(f, "a", "original")
	f.Loop.Advance(6 * time.Second)
	f.Leadership.ExpireRequests(f.Loop.Now())
	expectOutcome(t, "TIMEOUT", timedOut)
	clear(timedOut.request.Key)
	clear(timedOut.request.Records[0])
	if actual := bytes.Count(f.ReadUncommitted(), []byte("original")); actual != 2 {
		t.Fatalf("the entry has %d copies of the key, expected 2 with the record", actual)
	}
}
