package admission

import (
	"cmp"
	"time"
)

// maxPointBytes is the highest cost of a point append or a chunk.
const maxPointBytes = 64 << 10

// defaultPointCapacity applies to a Share without one.
const defaultPointCapacity = 64e6

// Share is a tenant's configuration, with rates in cost per second.
type Share struct {
	TenantID       uint64
	Weight         uint32
	GuaranteedRate uint64
	LimitRate      uint64 // Of each class; 0 for none.
	PointCapacity  uint64 // Of a node.
}

// Tenant is the admission state of one tenant in a Group.
type Tenant struct {
	id                                              uint64
	group                                           *Group
	weight, guaranteedRate, limitRate, maxShareRate float64

	// establishedRate counts the point appends that were within the share or did not wait, so it decays during a backlog.
	establishedRate Rate
	shareRate       float64 // As of the last refillBuckets; 0 before the first.
	keptShareRate   float64 // The highest shareRate since no tenant was backlogged.
	isEstablished   bool    // It is in Scheduler.establishedTenants.
	isAnnounced     bool    // Its last EstablishedShare exceeded the guaranteed rate.
	shareBucket     Bucket

	steadyRate   float64 // See refillSteadyBucket.
	steadyBucket Bucket
	steadyEntry  queueEntry

	retained             retainedShare
	resumingUntil        time.Duration // At most MaxQueueTime after the end of its last idle time.
	recoveringUntil      time.Duration // The time by which the backlog of its last outage has drained.
	groupInterruptedTime time.Duration // Group.interruptedTime at the last refillBuckets.
	groupOutageTime      time.Duration // The same of Group.outageTime.
	wasBacklogged        bool          // At its last dequeued point append.
	// promotionStart is the promotion time up to which the share has been used. It outlasts an empty queue within the
	// round at promotionStartedAt, because an append with after_key is queued only when its predecessor has left.
	promotionStart     float64
	promotionStartedAt time.Duration

	points    flow
	emptyAt   time.Duration // When points was last empty.
	isArrival bool          // It is in Scheduler.arrivals.
	// shareEntry is in the in-share queue, the promotion queue or Group.limitedTenants.
	shareEntry, pointEntry queueEntry
	pointLimit, bulkLimit  Bucket

	chunks, uploads                         flow
	chunkEntry, uploadEntry                 queueEntry
	acceptedUploadCount, startedUploadCount int
}

// AddTenant returns the state of a new tenant of g.
func (g *Group) AddTenant(share Share) *Tenant {
	t := &Tenant{id: share.TenantID, group: g}
	t.points.tenant, t.chunks.tenant, t.uploads.tenant = t, t, t
	t.shareEntry.tenant, t.pointEntry.tenant, t.chunkEntry.tenant, t.uploadEntry.tenant = t, t, t, t
	t.steadyEntry.tenant = t
	t.chunks.TotalBytes = &g.queuedChunkBytes
	t.SetShare(share)
	return t
}

// SetShare changes the tenant's share, also for its queued items.
func (t *Tenant) SetShare(share Share) {
	t.weight, t.guaranteedRate = float64(max(share.Weight, 1)), float64(max(share.GuaranteedRate, 1))
	if limitRate := float64(share.LimitRate); limitRate > 0 && limitRate < t.limitRate { // The old limit's burst is no debt.
		t.pointLimit.spent *= limitRate / t.limitRate
		t.bulkLimit.spent *= limitRate / t.limitRate
	}
	t.limitRate, t.maxShareRate = float64(share.LimitRate), pointCapacityFactor*float64(share.PointCapacity)
	t.group.scheduler.pointCapacity = float64(cmp.Or(share.PointCapacity, defaultPointCapacity))
	if t.limitRate > 0 {
		t.maxShareRate = min(t.maxShareRate, t.limitRate)
	}
	if limited := &t.group.limitedTenants; t.shareEntry.queue == limited {
		t.shareEntry.moveTo(limited, 0) // The next round applies the new limit.
	}
}

// GetShareRate returns the cost per second up to which the tenant's point appends are in-share at now.
func (t *Tenant) GetShareRate(now time.Duration) float64 {
	rate := min(establishedRateFactor*t.establishedRate.Get(now), t.maxShareRate)
	if rate <= t.guaranteedRate {
		return t.guaranteedRate
	}
	s := t.group.scheduler
	fairRate := max(t.guaranteedRate, t.weight*s.lowestFairRate)
	keptRate := min(t.keptShareRate, fairRateFactor*fairRate)
	return min(rate, max(t.guaranteedRate, min(fairRate, t.weight*s.grantedFairRate), keptRate))
}

// GetLastShare returns the share as of the tenant's last round, or 0 before its first, and whether its last append exceeded it.
func (t *Tenant) GetLastShare() (rate uint64, isExceeded bool) {
	return uint64(t.shareRate), t.wasBacklogged
}

// EnqueuePoint queues a point append behind the tenant's earlier ones.
func (t *Tenant) EnqueuePoint(item *Item) {
	if t.points.IsEmpty() {
		t.emptyAt = item.ArrivedAt
	}
	if s := t.group.scheduler; t.points.IsEmpty() && !t.isArrival {
		s.arrivals, t.isArrival = append(s.arrivals, t), true
	}
	t.points.push(item)
}

// refillBuckets brings the share and the buckets up to date.
func (t *Tenant) refillBuckets() {
	now := t.group.scheduler.now
	if t.shareRate == 0 {
		t.inheritShare()
	} else {
		t.detectInterruption()
	}
	t.establishedRate.Add(now, 0)
	t.shareRate = t.GetShareRate(now)
	if s := t.group.scheduler; min(s.lowestFairRate, s.grantedFairRate) == unlimitedRate || t.shareRate > t.keptShareRate {
		t.keptShareRate = t.shareRate
	}
	if t.shareEntry.queue != nil { // A tenant that waits earns no tokens, so a lasting queue becomes a backlog.
		t.shareBucket.updatedAt = now
	}
	t.shareBucket.refill(now, t.shareRate)
	if rate := t.getPointLimitRate(); rate > 0 {
		t.pointLimit.refill(now, rate)
	}
	t.refillSteadyBucket()
	t.restoreShare()
	if s := t.group.scheduler; (t.shareRate > t.guaranteedRate || t.isAnnounced) && !t.isEstablished && t.id != 0 {
		s.establishedTenants, t.isEstablished = append(s.establishedTenants, t), true
	}
}

// getBurstBytes returns the size of shareBucket. While the share grows again after an idle time, and no tenant floods, the
// retained share sets it. The order of the in-share queue follows the current share, so such a burst passes no steady writer.
func (t *Tenant) getBurstBytes() float64 {
	s, rate := t.group.scheduler, t.shareRate
	if s.now < t.resumingUntil && !s.hasLastingBacklog() {
		rate = max(rate, t.retained.getRate(s.now))
	}
	return rate * s.getSeconds(burstTime)
}

// getLeadBytes returns how far the tenant is ahead of its share, without its last queued append, which may go into debt.
func (t *Tenant) getLeadBytes() float64 {
	return t.shareBucket.spent + float64(t.points.SizeBytes-t.points.GetLast().Cost)
}

// IsBacklogged reports whether the tenant's queued point appends exceed its share, its limit_rate or a Throttle.
func (t *Tenant) IsBacklogged() bool {
	return !t.points.IsEmpty() && (t.getLeadBytes() >= t.getBurstBytes() && !t.isSteady() || t.isOverLimit())
}

func (t *Tenant) isOverLimit() bool {
	return t.getPointLimitRate() > 0 && t.pointLimit.spent > t.getPointLimitBurstBytes()
}

// canPassOnArrival reports whether the oldest point append need not wait in any queue.
func (t *Tenant) canPassOnArrival() bool {
	if t.group.scheduler.policy == None || t.isSteady() && !t.group.holdsSteadyTenants {
		return !t.isOverLimit() && !t.group.isBlocked
	}
	return len(t.group.scheduler.candidates[inShareQueue]) == 0 && !t.IsBacklogged() && t.hasInShareRoom()
}

// hasInShareRoom reports whether the in-share band may take the oldest point append. The band takes on no debt, for
// which the next tenant would wait.
func (t *Tenant) hasInShareRoom() bool {
	g := t.group
	return !g.isBlocked && !g.isStalled && g.path.inShare.tokens >= float64(t.points.GetFirst().Cost)
}

// mayUseInShareBand reports whether that band may serve the tenant from the queue of kind.
func (t *Tenant) mayUseInShareBand(kind queueKind) bool {
	return kind == steadyQueue || (kind == inShareQueue || kind == promotionQueue && t.isRecovering()) && t.hasInShareRoom()
}

func (t *Tenant) getRatePerWeight() float64 { return t.establishedRate.perSecond / t.weight }

// dequeuePoint removes and charges the oldest point append. The buckets must have been refilled in this round.
func (t *Tenant) dequeuePoint(band Band) *Item {
	isOverShare, isSteady := t.IsBacklogged(), t.isSteady()
	s, item := t.group.scheduler, t.points.pop()
	item.band, item.isInShare, item.isOverShare, t.wasBacklogged = band, !isOverShare, isOverShare, isOverShare
	if band == Bulk {
		t.group.path.displacedRate.Add(s.now, item.Cost)
	}
	t.shareBucket.spent = min(t.shareBucket.spent, t.getBurstBytes()) + float64(item.Cost)
	item.isSteady, t.steadyBucket.spent = isSteady, min(t.steadyBucket.spent+float64(item.Cost), t.getSteadyBurstBytes())
	if t.getPointLimitRate() > 0 {
		t.pointLimit.spent += float64(item.Cost)
	}
	waitStart := item.ArrivedAt
	if t.isLimitedByThrottle() { // Otherwise its share would decay, and it would get a flood's rate instead of the throttle's.
		waitStart = max(waitStart, t.points.limitedUntil)
	}
	if isSteady || s.now-waitStart <= s.getShortWait() {
		t.establishedRate.Add(s.now, item.Cost)
		s.fairRate.highestRate = max(s.fairRate.highestRate, t.getRatePerWeight())
	}
	return item
}
