package tenantlimit

import (
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// recordingEngine keeps the appends of each round.
type recordingEngine struct {
	nodeapi.Shard
	loop           eventloop.Loop
	rounds         [][]*nodeapi.Append
	announcedRates map[uint64]uint64 // By tenant ID.
}

func (e *recordingEngine) SubmitAppends(requests ...*nodeapi.Append) {
	e.rounds = append(e.rounds, slices.Clone(requests))
}

func (e *recordingEngine) GetLoop() eventloop.Loop { return e.loop }

func (e *recordingEngine) CountThrottled(uint64, uint64) {}

func (e *recordingEngine) GetAnnouncedShareRate(tenantID uint64) uint64 {
	return e.announcedRates[tenantID]
}

func (e *recordingEngine) countAppends(round int, tenantID uint64) (appendCount int) {
	for _, request := range e.rounds[round] {
		if request.TenantID == tenantID {
			appendCount++
		}
	}
	return appendCount
}

func newTestGate() (*Limiter, *eventloop.Manual, *recordingEngine) {
	loop := eventloop.NewManual()
	engine := &recordingEngine{loop: loop}
	return New(Options{
		Shards: []nodeapi.Shard{engine}, Metadata: metadata.NewState(), CoreCount: 4, ConnectionCount: 1, CallCount: 1, RequestBytes: 1 << 30,
	}), loop, engine
}

func submitAppends(l *Limiter, tenantID uint64, appendCount int, arrivalTime time.Duration) (last *Append) {
	for index := range appendCount {
		last = &Append{Append: nodeapi.Append{TenantID: tenantID, RequestID: uint64(index)}}
		if l.GetAccount(tenantID).AdmitAppend(last, 1000, arrivalTime) == nil {
			l.SubmitAppends(last)
		}
	}
	return last
}

func TestInboxBoundsEachRoundAndDividesItByGuaranteedRate(t *testing.T) {
	l, loop, engine := newTestGate()
	l.GetAccount(2).weight.Store(3 * minWeight)
	submitAppends(l, 1, 10000, ReadClock())
	submitAppends(l, 2, 10000, ReadClock())
	submitAppends(l, 3, 5, ReadClock())
	loop.RunUntilIdle()
	if actual := engine.countAppends(1, 3); actual != 5 {
		t.Errorf("the second round has %d appends of the tenant that arrived last, expected all 5", actual)
	}
	if actual, expected := engine.countAppends(5, 2), roundWork*3/4; actual < expected-2 || actual > expected+2 {
		t.Errorf("a round has %d appends of the tenant with 3 times the rate, expected %d", actual, expected)
	}
	nextIDs := map[uint64]uint64{}
	for _, round := range engine.rounds {
		for _, request := range round {
			if len(round) > roundWork || request.RequestID != nextIDs[request.TenantID] {
				t.Fatalf("a round of %d appends has request %d, expected %d", len(round), request.RequestID, nextIDs[request.TenantID])
			}
			nextIDs[request.TenantID]++
		}
	}
	if actual := nextIDs[1] + nextIDs[2]; actual != 20000 {
		t.Errorf("the engine received %d appends of the floods, expected 20000", actual)
	}
}

func TestKeyChecksGetASmallPartOfABusyLoop(t *testing.T) {
	l, loop, engine := newTestGate()
	now := ReadClock()
	(&Append{account: l.GetAccount(1)}).startThrottle(newThrottled(time.Hour, "over its share"), now)
	submitAppends(l, 1, 10000, now)
	submitAppends(l, 2, 10000, ReadClock())
	loop.RunUntilIdle()
	if checks, appends := engine.countAppends(3, 1), engine.countAppends(3, 2); checks != keyCheckWork || appends != roundWork {
		t.Errorf("a round has %d key checks and %d appends, expected %d and %d", checks, appends, keyCheckWork, roundWork)
	}
}

func TestLongWaitInTheInboxThrottlesOnlyATenantAboveItsGuaranteedRate(t *testing.T) {
	l, loop, _ := newTestGate()
	l.GetAccount(2).weight.Store(1 << 20)
	for tenantID, expected := range map[uint64]bool{1: true, 2: false} {
		now := ReadClock()
		submitAppends(l, tenantID, 100, now-2*maxInboxTime)
		loop.RunUntilIdle()
		if actual := submitAppends(l, tenantID, 1, now).Refusal != nil; actual != expected {
			t.Errorf("tenant %d is throttled = %v, expected %v", tenantID, actual, expected)
		}
	}
}

func TestWindowKeepsTheTargetQueueAtAnyRateAndCommitLatency(t *testing.T) {
	for _, rate := range []float64{1e5, 1e7} {
		for _, commitTime := range []time.Duration{time.Millisecond, 200 * time.Millisecond} {
			l, _, _ := newTestGate()
			window := rate * 2 // Two seconds of queue.
			var queueTime time.Duration
			for range 3 {
				latency := time.Duration(window / rate * float64(time.Second))
				queueTime = latency - commitTime
				request := &Append{account: l.GetAccount(1), accountBytes: int(window)}
				window = float64(request.ComputeWindow(int(window), queueTime, latency))
			}
			if (queueTime - targetQueueTime).Abs() > time.Millisecond {
				t.Errorf("queue time at %g B/s and commits of %v = %v, expected %v", rate, commitTime, queueTime, targetQueueTime)
			}
		}
	}
}

func TestSlowCommitsWithoutAQueueDoNotShrinkTheWindow(t *testing.T) {
	l, _, _ := newTestGate()
	request := &Append{account: l.GetAccount(1), accountBytes: 100000}
	if actual := request.ComputeWindow(100000, time.Millisecond, time.Second); actual != fairlogv1.InitialWindowBytes {
		t.Errorf("window = %d, expected the initial window", actual)
	}
}

func TestWorkOfAllCallersOfATenantIsLimitedTogether(t *testing.T) {
	l, _, _ := newTestGate()
	startTime := time.Now()
	var callers sync.WaitGroup
	for range 200 {
		callers.Go(func() { l.GetAccount(1).AwaitWork(nil, time.Millisecond) })
	}
	callers.Wait()
	if actual, expected := time.Since(startTime), 150*time.Millisecond; actual < expected {
		t.Errorf("200 ms of work on a quarter of 4 cores started within %v, expected at least %v", actual, expected)
	}
	l.GetAccount(1).ChargeWork(time.Hour)
	l.GetAccount(0).ChargeWork(time.Hour)
	l.GetAccount(2).AwaitWork(nil, time.Millisecond) // These two would outlast the test's timeout if they waited.
	l.GetAccount(0).AwaitWork(nil, time.Millisecond)
}

func TestDecodingWaitsForTheDebtButNotBehindSockets(t *testing.T) {
	l, _, _ := newTestGate()
	account := l.GetAccount(1)
	account.meter.firstWaiter.getChannel() <- struct{}{} // As by a socket that waits.
	account.ChargeWork(2 * workBurstTime)
	account.AwaitDecoding(nil, 0)
	if actual, limit := account.meter.getDelay(), workBurstTime/4; actual > limit {
		t.Errorf("delay after AwaitDecoding = %v, expected at most %v", actual, limit)
	}
}

func (e *recordingEngine) PrepareAppends(...*nodeapi.Append) {}

func TestManyDelayedTenantsShrinkOnlyThePartsOfTheirEquals(t *testing.T) {
	l, _, _ := newTestGate()
	const delayedCount = 97
	for tenantID := range uint64(delayedCount) {
		account := l.GetAccount(100 + tenantID)
		account.ChargeWork(time.Hour)
		go account.AwaitWork(t.Context().Done(), 0)
	}
	for l.delayedWeight.Load() < delayedCount*minWeight {
		time.Sleep(time.Millisecond)
	}
	l.GetAccount(2).weight.Store(delayedCount * minWeight)
	for tenantID, expected := range map[uint64]time.Duration{1: 25 * time.Hour, 2: time.Hour} {
		account := l.GetAccount(tenantID)
		account.ChargeWork(time.Hour)
		if actual := account.meter.getDelay().Round(time.Hour); actual != expected {
			t.Errorf("delay of tenant %d after an hour of work = %v, expected %v", tenantID, actual, expected)
		}
	}
}

func TestManyFloodsLeaveMemoryForAGuaranteedBurst(t *testing.T) {
	l, _, _ := newTestGate()
	for range 16 {
		for tenantID := range uint64(1000) {
			l.GetAccount(2+tenantID).AdmitAppend(new(Append), 16000, ReadClock())
		}
	}
	l.GetAccount(1).weight.Store(1e6)
	if refusal := submitAppends(l, 1, 60, ReadClock()).Refusal; refusal != nil {
		t.Errorf("a burst of 60 ms at the guaranteed rate was refused: %v", refusal)
	}
}

func TestCachedRefusalEndsAtAMetadataChangeOrAfterMaxThrottleTime(t *testing.T) {
	for name, test := range map[string]struct {
		elapsed              time.Duration
		hasChanged, expected bool
	}{
		"no change":       {200 * time.Millisecond, false, true},
		"metadata change": {0, true, false},
		"after 250 ms":    {250 * time.Millisecond, false, false},
	} {
		l, _, _ := newTestGate()
		refused := submitAppends(l, 1, 1, 0)
		if test.hasChanged { // The refusal under the old settings can reach the limiter after the change.
			l.options.Metadata.Restore(&metadatapb.Cluster{Version: 7})
		}
		refused.Finish(newThrottled(time.Hour, "over its limit_rate"), 0)
		if actual := submitAppends(l, 1, 1, test.elapsed).Refusal != nil; actual != test.expected {
			t.Errorf("%s: throttled = %v, expected %v", name, actual, test.expected)
		}
	}
}

// startScarceGate returns a limiter whose floods hold 3/4 of AppendBytes, and whose tenant 1 has had a result with shareRate.
func startScarceGate(shareRate uint64) *Limiter {
	l, _, _ := newTestGate()
	for range 16 {
		for tenantID := range uint64(1000) {
			l.GetAccount(2+tenantID).AdmitAppend(new(Append), 16000, 0)
		}
	}
	first := submitAppends(l, 1, 1, 0)
	first.ShareRate = shareRate
	first.Finish(nil, 0)
	return l
}

func TestManyFloodsLeaveMemoryForABurstOfAnEstablishedShare(t *testing.T) {
	l := startScarceGate(1e6)
	if refusal := submitAppends(l, 1, 150, 0).Refusal; refusal != nil {
		t.Errorf("a burst of 150 ms at the share was refused: %v", refusal)
	}
	if submitAppends(l, 1, 150, 0).Refusal == nil {
		t.Error("a burst of 300 ms at the share was admitted, expected a refusal")
	}
}

func TestWindowFitsWhatAScarcePoolAdmits(t *testing.T) {
	l := startScarceGate(200e3)
	last := submitAppends(l, 1, 20, 0)
	window := int(last.ComputeWindow(20_000, 0, time.Millisecond))
	if window == 0 || submitAppends(startScarceGate(200e3), 1, window/1000+1, 0).Refusal != nil {
		t.Errorf("window = %d, expected a grant whose appends are admitted", window)
	}
}

func TestLongWaitInTheInboxDoesNotThrottleATenantWithinItsShare(t *testing.T) {
	l, loop, _ := newTestGate()
	now := ReadClock()
	first := submitAppends(l, 1, 1, now)
	loop.RunUntilIdle()
	first.ShareRate = 1 << 20
	first.Finish(nil, now)
	submitAppends(l, 1, 100, now-2*maxInboxTime)
	loop.RunUntilIdle()
	if refusal := submitAppends(l, 1, 1, now).Refusal; refusal != nil {
		t.Errorf("refusal = %v, expected none", refusal)
	}
}

func TestFirstAppendsOfFloodsLeaveMemoryForATenantWithinItsShare(t *testing.T) {
	l := startScarceGate(1e6)
	l.pruneCount = math.MaxInt // The metadata has none of the tenants.
	var floods []*Account
	for tenantID := range uint64(2000) {
		first := submitAppends(l, 2000+tenantID, 1, 0)
		first.ShareRate, first.IsOverShare = 80e3, true
		first.Finish(nil, 0)
		floods = append(floods, first.account)
	}
	for _, flood := range floods {
		flood.AdmitAppend(new(Append), 60_000, 0)
	}
	if refusal := submitAppends(l, 1, 150, 0).Refusal; refusal != nil {
		t.Errorf("a burst of 150 ms at the share was refused: %v", refusal)
	}
	if refusal := submitAppends(l, 3999, 1, 2*time.Second).Refusal; refusal != nil {
		t.Errorf("the first append of a tenant that was over its share 2s ago was refused: %v", refusal)
	}
}

func TestAppendWithItsOwnCallWaitsForAKeyCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _, _ := newTestGate()
		account, now := l.GetAccount(1), ReadClock()
		(&Append{account: account}).startThrottle(newThrottled(time.Hour, "over its share"), now)
		first := submitAppends(l, 1, 1, now)
		submitAppends(l, 1, 10000, now)
		retry, result := new(Append), make(chan *fairlogv1.Failure, 1)
		go func() { result <- account.AwaitAdmission(t.Context(), retry, 1000) }()
		synctest.Wait()
		first.Finish(first.Refusal, now)
		if failure := <-result; failure != nil || retry.Refusal == nil {
			t.Errorf("failure = %v and Refusal = %v, expected a key check", failure, retry.Refusal)
		}
	})
}

func TestStreamAppendOfAThrottledTenantAlwaysGetsAKeyCheck(t *testing.T) {
	l, _, _ := newTestGate()
	account, now := l.GetAccount(1), ReadClock()
	(&Append{account: account}).startThrottle(newThrottled(time.Hour, "over its share"), now)
	submitAppends(l, 1, 10000, now)
	failure := account.AdmitAppend(new(Append), 1000, now)
	knownissue.ExpectFailure(t, "throttled-retry-without-key-check", failure != nil, "refusal before the key check = %v, expected none", failure)
}

func TestFractionOfACoreScalesTheProcessorLimit(t *testing.T) {
	getDelay := func(coreCount float64) time.Duration {
		account := New(Options{Metadata: metadata.NewState(), CoreCount: coreCount, ConnectionCount: 1, CallCount: 1, RequestBytes: 1 << 30}).GetAccount(1)
		account.ChargeWork(time.Hour)
		return account.GetDelay()
	}
	if ratio := float64(getDelay(0.5)) / float64(getDelay(2)); ratio < 3.9 || ratio > 4.1 {
		t.Errorf("delay with 0.5 cores / delay with 2 cores = %.2f, expected 4", ratio)
	}
}
