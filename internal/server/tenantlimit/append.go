package tenantlimit

import (
	"cmp"
	"context"
	"math"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

const (
	// appendOverheadBytes is the memory of an unanswered append beyond its cost, in the server and the engine.
	appendOverheadBytes = 512
	// shareBurstTime is what a tenant may hold of a scarce pool, and its least window within its share, in time at its share.
	shareBurstTime = 250 * time.Millisecond
	// firstAppendWindowBytes is the amount of appends over which Limiter.firstAppendBytes is averaged.
	firstAppendWindowBytes = 1 << 20
	// overShareTime is how long a tenant counts as over its share after a result that says so.
	overShareTime   = time.Second
	maxKeyCheckWait = time.Second
	// maxThrottleTime is the default of Limiter.MaxThrottleTime.
	maxThrottleTime = 250 * time.Millisecond
	// maxStreamWaitTime is the default of Limiter.MaxStreamWaitTime.
	maxStreamWaitTime = 250 * time.Millisecond

	// The windows of a backlogged tenant keep what it is served in targetQueueTime queued in the node, and
	// at most maxQueuedBytes. That outlasts a round trip to the client, so the tenant never loses its turn.
	targetQueueTime = 50 * time.Millisecond
	maxQueuedBytes  = 4 << 20
	// maxLimitedWindowTime bounds the windows of a tenant with a limit_rate. The engine queues 750 ms of that rate.
	maxLimitedWindowTime = 500 * time.Millisecond
	// minBacklogTime is the queue time from which a window can be smaller than the initial one.
	minBacklogTime = 20 * time.Millisecond
)

// Append is a point append and its reservation.
type Append struct {
	nodeapi.Append
	account         *Account
	inbox           *Inbox // Set by SubmitAppends.
	arrivalTime     time.Duration
	metadataVersion uint64 // On arrival.
	chargedBytes    int    // Of AppendBytes. An append with a Refusal holds one of KeyChecks instead.
	accountBytes    int    // What the account held of AppendBytes on arrival, with this append.
}

// throttle refuses a tenant's point appends off the event loop until a retry hint has passed, or until the metadata
// changes, which may have raised the tenant's limit or share.
type throttle struct {
	endTime         time.Duration
	metadataVersion uint64
	failure         *fairlogv1.Failure
}

func (t *throttle) isActive(now time.Duration, metadataVersion uint64) bool {
	return t != nil && now < t.endTime && metadataVersion <= t.metadataVersion
}

// AdmitAppend reserves the memory of a point append of about costBytes, which need not be decoded yet.
// Unless it returns a refusal, the caller must call Finish.
//
// The append of a throttled tenant may be the retry of a stored one. So while the tenant has key checks
// left, the append is admitted with its Refusal set, and the engine only looks its key up.
func (a *Account) AdmitAppend(request *Append, costBytes int, now time.Duration) *fairlogv1.Failure {
	return a.AdmitAppendOrWait(request, costBytes, now, func() bool { return false })
}

// AdmitAppendOrWait is AdmitAppend, but calls acquireKeyCheck before a refusal. That reports whether it has acquired one of KeyChecks.
func (a *Account) AdmitAppendOrWait(request *Append, costBytes int, now time.Duration, acquireKeyCheck func() bool) *fairlogv1.Failure {
	if a.tryReserve(request, costBytes, now) || acquireKeyCheck() {
		return nil
	}
	return a.countRefusal(request)
}

// AwaitAdmission is AdmitAppend for an append with a call of its own, which can wait for a key check without
// delaying another tenant. It waits until ctx ends, and for at most maxKeyCheckWait.
func (a *Account) AwaitAdmission(ctx context.Context, request *Append, costBytes int) *fairlogv1.Failure {
	if a.tryReserve(request, costBytes, ReadClock()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxKeyCheckWait)
	defer cancel()
	if a.holders[KeyChecks].Acquire(ctx, 1) == nil {
		return nil
	}
	return a.countRefusal(request)
}

// tryReserve reports whether request has got its memory, or else its Refusal and a key check.
func (a *Account) tryReserve(request *Append, costBytes int, now time.Duration) bool {
	request.account, request.arrivalTime, request.metadataVersion = a, now, a.limiter.options.Metadata.GetVersion()
	if current := a.throttle.Load(); current.isActive(now, request.metadataVersion) {
		request.Refusal = current.failure
	} else if request.Refusal = a.reserveAppend(costBytes+appendOverheadBytes, now); request.Refusal == nil {
		request.chargedBytes, request.accountBytes = costBytes+appendOverheadBytes, a.holders[AppendBytes].GetUsed()
		return true
	}
	return a.holders[KeyChecks].TryAcquire(1)
}

// countRefusal counts an append that is refused without a key check, and returns its refusal.
func (a *Account) countRefusal(request *Append) *fairlogv1.Failure {
	a.limiter.pools[KeyChecks].countRefusal()
	a.CountThrottled()
	return request.Refusal
}

// CountThrottled adds an append that has not reached the engine to its tenant's usage.
func (a *Account) CountThrottled() {
	if !a.IsShared() && a.uncountedRefusals.Add(1) == 1 {
		inbox := a.FindInbox()
		inbox.Post(a, func() { inbox.Shard.CountThrottled(a.tenantID, a.uncountedRefusals.Swap(0)) })
	}
}

func (a *Account) reserveAppend(sizeBytes int, now time.Duration) *fairlogv1.Failure {
	if pool := &a.limiter.pools[AppendBytes]; pool.IsScarce() && !a.mayUseScarcePool(sizeBytes, now) {
		return pool.countRefusal()
	}
	return a.TryAcquire(AppendBytes, sizeBytes)
}

// mayUseScarcePool divides the last quarter of AppendBytes. The pool's own reserve is 3/(n+3), which hundreds of
// floods reduce to a few appends.
//
// A tenant may hold one append, half as much as the mean holder, or a burst of its share. It may also hold in several
// appends what other tenants get in one. That bound does not rise with its use, and is small beside floods of small appends.
// The last eighth is not for tenants over their shares.
// New floods are not yet known as such, so in the last sixteenth both bounds shrink with what is free. Any number of
// floods then leaves room for an append that is smaller than theirs.
func (a *Account) mayUseScarcePool(sizeBytes int, now time.Duration) bool {
	pool, heldBytes := &a.limiter.pools[AppendBytes], a.holders[AppendBytes].GetUsed()
	freeSixteenths := 16 * (1 - float64(pool.GetUsed())/float64(pool.GetCapacity()))
	if freeSixteenths < 2 && a.isOverShare(heldBytes+sizeBytes, now) {
		return false
	}
	scale := min(freeSixteenths, 1)
	maxFirstBytes, meanFirstBytes := scale*fairlogv1.MaxPointCost, a.limiter.firstAppendBytes.Load()
	if heldBytes == 0 && float64(min(sizeBytes, fairlogv1.MaxPointCost)) <= maxFirstBytes {
		// A concurrent update only drops one sample.
		a.limiter.firstAppendBytes.Store(meanFirstBytes + (int64(sizeBytes)-meanFirstBytes)*int64(sizeBytes)/firstAppendWindowBytes)
		return true
	}
	if float64(heldBytes+sizeBytes) <= min(maxFirstBytes, float64(meanFirstBytes)) {
		return true
	}
	meanBytes := float64(min(pool.GetMeanUsed(), fairlogv1.MaxPointCost))
	return float64(heldBytes+sizeBytes) <= scale*max(meanBytes/2, a.getShareBytes(shareBurstTime))
}

// isOverShare reports whether a tenant that would hold totalBytes counts as over its share. The engine also reports
// that of one short burst, so a tenant that uses under half of its share keeps a burst of it.
func (a *Account) isOverShare(totalBytes int, now time.Duration) bool {
	return int64(now) < a.overShareDeadline.Load() &&
		(a.halfSharePaidTime.Load() > int64(now+shareBurstTime) || float64(totalBytes) > a.getShareBytes(shareBurstTime))
}

// getShareBytes returns the cost that the tenant's share covers in duration. A new leader has had no result of
// the tenant, so only the previous leader's announcement has its share.
func (a *Account) getShareBytes(duration time.Duration) float64 {
	announcedRate := a.FindInbox().Shard.GetAnnouncedShareRate(a.tenantID)
	return float64(max(a.weight.Load(), a.shareRate.Load(), announcedRate)) * duration.Seconds()
}

// EstimateEngineWork returns the work of admitted appends, as far as it is known before their results.
func EstimateEngineWork(requests []*Append) (work time.Duration) {
	for _, request := range requests {
		work += EngineWork + time.Duration(request.chargedBytes)*ByteWork
	}
	return work
}

// Finish releases the reservation of an append that has ended with failure, which may be nil.
func (r *Append) Finish(failure *fairlogv1.Failure, now time.Duration) {
	if r.Refusal != nil {
		r.account.Release(KeyChecks, 1)
		return
	}
	r.account.Release(AppendBytes, r.chargedBytes)
	if r.ShareRate > 0 {
		r.account.shareRate.Store(r.ShareRate)
		paymentTime := 2 * int64(r.chargedBytes-appendOverheadBytes) * int64(time.Second) / int64(min(r.ShareRate, math.MaxInt64))
		paidTime := &r.account.halfSharePaidTime
		for previous, maxTime := paidTime.Load(), int64(now+shareBurstTime+overShareTime); ; previous = paidTime.Load() {
			if paidTime.CompareAndSwap(previous, min(max(previous, int64(now))+paymentTime, maxTime)) {
				break
			}
		}
	}
	if r.IsOverShare {
		r.account.overShareDeadline.Store(int64(now + overShareTime))
	}
	if failure.GetReason() == fairlogv1.Reason_THROTTLED {
		r.startThrottle(failure, now)
	}
}

// startThrottle does not extend a running throttle, so the engine sees the tenant again after each hint.
func (r *Append) startThrottle(failure *fairlogv1.Failure, now time.Duration) {
	if !r.account.throttle.Load().isActive(now, r.metadataVersion) {
		r.account.throttle.Store(&throttle{now + min(failure.RetryAfter.AsDuration(), r.account.limiter.MaxThrottleTime), r.metadataVersion, failure})
	}
}

// ComputeWindow returns the window_bytes of a stored append. streamBytes is the cost of the tenant's
// unanswered appends on its stream when it arrived, including its own.
//
// Those appends were all served within its latency, which by Little's law gives the stream's rate.
// The window is what that rate keeps in replication, plus the stream's part of the tenant's queue.
// The node does not see the appends that are in transit, so a tenant within its share gets at least a burst of that.
func (r *Append) ComputeWindow(streamBytes int, queueTime, now time.Duration) uint32 {
	isBacklogged, isScarce := queueTime >= minBacklogTime, r.account.limiter.pools[AppendBytes].IsScarce()
	limitedBytes := float64(cmp.Or(r.account.limitRate.Load(), math.MaxUint64)) * maxLimitedWindowTime.Seconds()
	isLimitLow := limitedBytes < fairlogv1.InitialWindowBytes
	if isLimitLow && isBacklogged {
		r.account.backlogDeadline.Store(int64(now + overShareTime))
	}
	isAtLimit := isLimitLow && int64(now) < r.account.backlogDeadline.Load()
	shareBytes := 0.0
	if !r.IsOverShare {
		shareBytes = float64(r.ShareRate) * shareBurstTime.Seconds()
	}
	isInitialEnough := r.accountBytes < fairlogv1.InitialWindowBytes/4 && shareBytes <= fairlogv1.InitialWindowBytes
	if !isBacklogged && !isScarce && isInitialEnough && !isAtLimit {
		return 0
	}
	latency := max(now-r.arrivalTime, queueTime, 1)
	rate, streamPart := float64(streamBytes)/float64(latency), min(float64(streamBytes)/float64(r.accountBytes), 1)
	window := rate*float64(latency-queueTime) + min(rate*float64(targetQueueTime), streamPart*maxQueuedBytes)
	if window = max(window, streamPart*shareBytes); !isBacklogged {
		window = max(window, fairlogv1.InitialWindowBytes)
	}
	limitBytes := float64(r.account.holders[AppendBytes].GetLimit())
	if isScarce { // A larger window would be refused.
		limitBytes = min(limitBytes, r.account.getShareBytes(shareBurstTime))
	}
	return uint32(max(min(window, streamPart*limitBytes/2, streamPart*limitedBytes), 1))
}
