package server

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestTailThatCatchesUpLeavesItsTenantsBurstFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A page then costs more than the tenant's burst.
	const pageCount, recordBytes = 5, 4 << 20
	refillTimes, lastOffset := make(chan time.Duration, pageCount+1), uint64(0)
	f := startFixtureWithReadHook(t, func(f *fixture, request nodeapi.ReadRequest, _ func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		if request.TenantID == f.leader.metadata.GetTenantByName("alpha").Id && request.Offset > lastOffset {
			lastOffset = request.Offset
			refillTimes <- f.getLeaderAccount("alpha").GetRefillTime(time.Hour)
		}
		return false
	})
	for index := range pageCount + 1 {
		must(f.leader.log.Append(f.admin, newAppend("alpha", fmt.Sprint(index), strings.Repeat("x", recordBytes))))
	}
	f.waitUntil("the appends are paid for", func() bool { return f.getLeaderAccount("alpha").GetRefillTime(time.Hour) == 0 })
	tail := must(f.leader.log.Tail(f.admin, &fairlogv1.TailRequest{MaxBytes: 1, Positions: []*fairlogv1.TailPosition{{Tenant: "alpha"}, {Tenant: "beta"}}}))
	for range pageCount {
		must(tail.Recv())
		if actual := <-refillTimes; actual != 0 {
			t.Errorf("refill time at the start of a page = %v, expected 0", actual)
		}
	}
}

func TestTailReportsHowLongEachPositionWasQueued(t *testing.T) {
	const firstReadTime = 20 * time.Millisecond
	queueTimes, openedAt := make(chan time.Duration, 2), time.Now()
	f := startFixtureWithReadHook(t, func(_ *fixture, request nodeapi.ReadRequest, _ func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		select {
		case queueTimes <- request.QueueTime:
			time.Sleep(firstReadTime)
		default:
		}
		return false
	})
	ctx := grpcmetadata.AppendToOutgoingContext(f.admin, "fairlog-no-forward", "1")
	must(f.leader.log.Tail(ctx, &fairlogv1.TailRequest{HeartbeatIntervalMs: 10_000, Positions: []*fairlogv1.TailPosition{{Tenant: "alpha"}, {Tenant: "beta"}}}))
	<-queueTimes
	if actual := <-queueTimes; actual < firstReadTime || actual > time.Since(openedAt) {
		t.Errorf("QueueTime behind one read = %v, expected from %v to the test's age of %v", actual, firstReadTime, time.Since(openedAt))
	}
}

func TestWatchesOfOtherNodesLeaveHalfOfTheCalls(t *testing.T) {
	f := startFixture(t)
	if failure := f.getLeaderAccount("beta").TryAcquire(tenantlimit.Calls, f.leader.getCapacity(tenantlimit.Calls)/2+1); failure != nil {
		t.Fatal(failure)
	}
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x")))
	ctx := grpcmetadata.AppendToOutgoingContext(f.withToken(must(auth.MintNodeToken(f.key, 2))), watchOnlyHeader, "1")
	f.expectRefusal("watch", getError(openTail(ctx, f.leader.log, "alpha").Recv()), fairlogv1.Reason_THROTTLED)
}

func TestRefusedWatchIsNotRepeatedAtEachPoll(t *testing.T) {
	var readCount atomic.Int32
	f := startFixtureWithReadHook(t, func(*fixture, nodeapi.ReadRequest, func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		readCount.Add(1)
		return false
	})
	if failure := f.getLeaderAccount("beta").TryAcquire(tenantlimit.Calls, f.leader.getCapacity(tenantlimit.Calls)/2+1); failure != nil {
		t.Fatal(failure)
	}
	f.refuseRelays()
	startTime := time.Now()
	openTail(f.admin, f.follower.log, "alpha")
	const pollCount = 6
	f.waitUntil("the tail has polled", func() bool { return readCount.Load() > 2*pollCount }) // Each node reads once in a poll.
	if actual, expected := time.Since(startTime), (pollCount-1)*tailPollInterval; actual < expected {
		t.Errorf("%d polls took %v, expected at least %v", pollCount, actual, expected)
	}
}

// openTailWithoutLeader opens a forwarded Tail of alpha and beta, and returns during its first attempt to read alpha,
// which has no leader. The result appends to beta and receives that record.
func openTailWithoutLeader(t *testing.T) (passRecord func(key string)) {
	var readCount atomic.Int32
	f := startFixtureWithReadHook(t, func(f *fixture, request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		isAlpha := request.TenantID == f.leader.metadata.GetTenantByName("alpha").Id
		if isAlpha {
			readCount.Add(1)
		}
		if isAlpha && readCount.Load()%2 == 1 { // The follower's own read. The leader never answers.
			done(nodeapi.ReadResult{}, f.follower.mock.checkLeader())
		}
		return isAlpha
	})
	tail := openTail(f.admin, f.follower.log, "alpha", "beta")
	f.waitUntil("alpha has been read", func() bool { return readCount.Load() > 0 })
	return func(key string) {
		must(f.leader.log.Append(f.admin, newAppend("beta", key, "x")))
		if response, err := tail.Recv(); response.GetTenant() != "beta" {
			t.Fatalf("response after key %s = %v, error = %v, expected a page of beta", key, response, err)
		}
	}
}

func TestForwardedTailServesOtherTenantsBesideOneWithoutALeader(t *testing.T) {
	t.Parallel()
	passRecord := openTailWithoutLeader(t)
	for index := range 100 { // An attempt of 5 s before each would exceed testTimeout.
		passRecord(fmt.Sprint(index))
	}
}

func TestFirstAttemptOfAForwardedTailDelaysNoOtherTenant(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	openTailWithoutLeader(t)("key")
	if actual := time.Since(startTime); actual > 4*time.Second {
		t.Errorf("delay = %v, expected less than an attempt", actual)
	}
}

func TestRetriesOfOneGroupDelayNoOtherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outageEnd, servedCount := make(chan struct{}), 0
		queues := groupQueues{
			calls: &fairpool.Holder{Pool: fairpool.New(1000)}, queues: map[groupQueueKey]*groupQueue{},
			startWorker: func(serve func() error) { go func() { _ = serve() }() },
			servePosition: func(position *tailPosition) error {
				if position.name == "available" {
					servedCount++
				} else {
					<-outageEnd
				}
				return nil
			},
		}
		for range 100 {
			queues.tryAddPosition(groupQueueKey{1, true}, new(tailPosition))
		}
		queues.tryAddPosition(groupQueueKey{2, true}, &tailPosition{name: "available"})
		if synctest.Wait(); servedCount != 1 || queues.calls.GetUsed() != 1 {
			t.Errorf("servedCount = %d and reserved calls = %d, expected 1 and 1", servedCount, queues.calls.GetUsed())
		}
		for groupID := uint32(2); groupID <= maxGroupWorkerCount+1; groupID++ {
			if !queues.tryAddPosition(groupQueueKey{groupID, true}, new(tailPosition)) {
				t.Errorf("tryAddPosition of group %d = false, expected true", groupID)
			}
		}
		if synctest.Wait(); queues.calls.GetUsed() != maxGroupWorkerCount {
			t.Errorf("reserved calls = %d, expected %d", queues.calls.GetUsed(), maxGroupWorkerCount)
		}
		close(outageEnd)
		if synctest.Wait(); queues.calls.GetUsed() != 0 || len(queues.queues) != 0 {
			t.Errorf("reserved calls = %d and queues = %v after the outage, expected none", queues.calls.GetUsed(), queues.queues)
		}
	})
}

// newGroupQueues returns queues whose read of a position ends when the channel of its name is closed.
func newGroupQueues(readEnds map[string]chan struct{}) (queues *groupQueues, servedCount *atomic.Int32) {
	servedCount = new(atomic.Int32)
	return &groupQueues{
		calls: &fairpool.Holder{Pool: fairpool.New(1000)}, queues: map[groupQueueKey]*groupQueue{},
		startWorker: func(serve func() error) { go func() { _ = serve() }() },
		servePosition: func(position *tailPosition) error {
			<-readEnds[position.name]
			servedCount.Add(1)
			return nil
		},
	}, servedCount
}

func TestOneGroupWithoutALeaderDelaysNoneOfMoreGroupsThanWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readEnds := map[string]chan struct{}{"available": make(chan struct{}), "unavailable": make(chan struct{})}
		queues, servedCount := newGroupQueues(readEnds)
		const groupCount, positionsPerGroup = 2 * maxGroupWorkerCount, 3
		for index := range uint32(groupCount * positionsPerGroup) {
			groupID, position := index%groupCount, &tailPosition{name: "available"}
			if groupID == maxGroupWorkerCount {
				position.name = "unavailable"
			}
			if !queues.tryAddPosition(groupQueueKey{groupID: groupID}, position) {
				t.Errorf("tryAddPosition of group %d = false, expected true", groupID)
			}
		}
		close(readEnds["available"])
		synctest.Wait()
		if actual, expected := servedCount.Load(), int32((groupCount-1)*positionsPerGroup); actual != expected {
			t.Errorf("servedCount during the outage = %d, expected %d", actual, expected)
		}
		close(readEnds["unavailable"])
		if synctest.Wait(); servedCount.Load() != groupCount*positionsPerGroup || queues.calls.GetUsed() != 0 {
			t.Errorf("servedCount = %d and reserved calls = %d, expected %d and 0", servedCount.Load(), queues.calls.GetUsed(), groupCount*positionsPerGroup)
		}
	})
}

func TestGroupsOfASilentNodeDelayNoOtherNodesGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readEnds := map[string]chan struct{}{"available": make(chan struct{}), "unavailable": make(chan struct{})}
		close(readEnds["available"])
		defer close(readEnds["unavailable"])
		var servedCount *atomic.Int32 // Of the newest queues.
		leaders := leaderQueues{byNodeID: map[uint32]*groupQueues{}, newQueues: func() (queues *groupQueues) {
			queues, servedCount = newGroupQueues(readEnds)
			return queues
		}}
		const groupCount = 2 * maxGroupWorkerCount
		for index := range uint32(groupCount * minWorkersPerGroup) {
			leaders.getQueues(1).tryAddPosition(groupQueueKey{groupID: index % groupCount}, &tailPosition{name: "unavailable"})
		}
		synctest.Wait()
		leaders.getQueues(2).tryAddPosition(groupQueueKey{groupID: groupCount}, &tailPosition{name: "available"})
		if synctest.Wait(); servedCount.Load() != 1 {
			t.Errorf("servedCount = %d, expected 1", servedCount.Load())
		}
	})
}

func TestSilentGroupsDelayNoOtherGroupOfTheirNode(t *testing.T) {
	isServed := false
	synctest.Test(t, func(*testing.T) {
		readEnds := map[string]chan struct{}{"available": make(chan struct{}), "unavailable": make(chan struct{})}
		close(readEnds["available"])
		defer close(readEnds["unavailable"])
		queues, servedCount := newGroupQueues(readEnds)
		for index := range uint32(8 * minWorkersPerGroup) {
			queues.tryAddPosition(groupQueueKey{groupID: index % 8}, &tailPosition{name: "unavailable"})
		}
		synctest.Wait()
		queues.tryAddPosition(groupQueueKey{groupID: 8}, &tailPosition{name: "available"})
		synctest.Wait()
		isServed = servedCount.Load() == 1
	})
	knownissue.ExpectFailure(t, "tail-with-deadline-stalls-on-one-group", !isServed, "the available group is served = %t, expected true", isServed)
}

func TestUnansweredTailReadsAtOneLeaderLeaveForwardedReadsFree(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	positions := []*fairlogv1.TailPosition{{Tenant: "alpha"}, {Tenant: "beta"}}
	for _, position := range positions { // The follower caches their leader.
		must(f.follower.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: position.Tenant}))
	}
	answers, streamCount := make(chan func(), 10_000), f.follower.getCapacity(tenantlimit.ForwardedReads)
	f.runOnLoop(func() { f.leader.mock.readAnswers = answers })
	for range streamCount {
		must(must(f.follower.log.Tail(f.admin, &fairlogv1.TailRequest{HeartbeatIntervalMs: 10_000, Positions: positions})).Header())
	}
	f.waitUntil("the leader has received reads", func() bool { return len(answers) >= maxTailReadsPerLeader })
	// A position whose attempt has timed out can lack a cached leader, and then has slots of its own.
	if actual := f.follower.getUsed(tenantlimit.ForwardedReads); actual > 2*maxTailReadsPerLeader {
		t.Errorf("forwarded reads = %d, expected at most %d", actual, 2*maxTailReadsPerLeader)
	}
}

func TestGroupGetsAWorkerWhileHalfOfTheCallsAreInUse(t *testing.T) {
	readEnd := make(chan struct{})
	close(readEnd)
	queues, _ := newGroupQueues(map[string]chan struct{}{"": readEnd})
	for queues.calls.Pool.GetUsed() <= queues.calls.Pool.GetCapacity()/2 {
		if other := (&fairpool.Holder{Pool: queues.calls.Pool}); !other.TryAcquire(1) {
			t.Fatal("TryAcquire of another holder = false, expected true")
		}
	}
	isQueued := queues.tryAddPosition(groupQueueKey{groupID: 1}, new(tailPosition))
	if !isQueued {
		t.Error("the read avoids the stream's own worker = false, expected true")
	}
}

func TestRetryOfAForwardedTailHoldsNoForwardedReadWithoutALeader(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int32
	f := startFixtureWithReadHook(t, func(*fixture, nodeapi.ReadRequest, func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		readCount.Add(1)
		return false
	})
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x")))
	f.runOnLoop(func() { f.cluster.leaderNodeID = 0 })
	tail := openTail(f.admin, f.follower.log, "alpha")
	f.waitUntil("the retry after a search holds no remote watch and no forwarded read", func() bool {
		// A second read that searches while it holds a forwarded read ends in a remote watch.
		if watchCount := f.follower.getUsed(tenantlimit.RemoteWatches); watchCount != 0 {
			t.Fatalf("remote watches = %d, expected 0", watchCount)
		}
		return readCount.Load() >= 3 && f.follower.getUsed(tenantlimit.ForwardedReads) == 0
	})
	f.runOnLoop(func() { f.cluster.leaderNodeID = 1 })
	if response, err := tail.Recv(); len(response.GetRecords()) != 1 {
		t.Errorf("response after the election = %v, error = %v, expected 1 record", response, err)
	}
}

// An attempt of 5 s for each position would exceed testTimeout, in a worker and in one of tenantlimit.ForwardedReads.
func TestPositionsWithoutALeaderHoldNoWorkerAndNoForwardedRead(t *testing.T) {
	for _, hasScarceCalls := range []bool{false, true} {
		t.Run(fmt.Sprint("hasScarceCalls=", hasScarceCalls), func(t *testing.T) {
			t.Parallel()
			var readCount atomic.Int32
			f := startFixtureWithReadHook(t, func(*fixture, nodeapi.ReadRequest, func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
				readCount.Add(1)
				return false
			})
			names := make([]string, 32)
			for index := range names {
				names[index] = f.createTenant(f.leader, fmt.Sprint("tenant-", index)).Name
				must(f.leader.log.Append(f.admin, newAppend(names[index], "key", "x")))
			}
			f.runOnLoop(func() { f.cluster.leaderNodeID = 0 })
			streamCount, otherCallCount := f.follower.getCapacity(tenantlimit.ForwardedReads), 0
			if hasScarceCalls {
				otherCallCount = f.follower.getCapacity(tenantlimit.Calls)/2 + 1
				if failure := f.follower.limiter.GetAccount(f.leader.metadata.GetTenantByName("beta").Id).TryAcquire(tenantlimit.Calls, otherCallCount); failure != nil {
					t.Fatal(failure)
				}
			}
			var tails []fairlogv1.LogService_TailClient
			for range streamCount {
				tails = append(tails, openTail(f.admin, f.follower.log, names...))
			}
			f.waitUntil("each position has been read, and holds no worker and no forwarded read", func() bool {
				return int(readCount.Load()) >= streamCount*len(names) &&
					f.follower.getUsed(tenantlimit.ForwardedReads) == 0 && f.follower.getUsed(tenantlimit.Calls) <= streamCount+otherCallCount
			})
			f.runOnLoop(func() { f.cluster.leaderNodeID = 1 })
			for _, tail := range tails {
				for range names {
					if response, err := tail.Recv(); len(response.GetRecords()) != 1 {
						t.Fatalf("response after the election = %v, error = %v, expected 1 record", response, err)
					}
				}
			}
		})
	}
}
