package admission

import (
	"math"
	"time"
)

const (
	// burstBytes and burstTime size the burst that a tenant may send within its share when the node is congested.
	burstBytes = 32 << 10
	burstTime  = 15 * time.Millisecond
	// surgeBurstBytes replaces burstBytes while the node exceeds its pointLimit, since many tenants may then be bursting at once.
	surgeBurstBytes = 8 << 10
	// rateHeadroom lets a tenant's rate vary around its uncontendedRate.
	rateHeadroom = 1.25
	// leadBytes is how far a tenant may be ahead of the backlogged tenants' service, per unit of its
	// weight and in total, and still count as within its max-min share.
	leadBytes = 32 << 10
	// neighborRateFactor is how far a tenant's rate may exceed the fair rate of another node.
	neighborRateFactor = 2
	// overShareMemory is how long a tenant, or the node, counts as recently backlogged.
	overShareMemory = 100 * time.Millisecond
	// minDrainSampleTime is the time in the over-share band from which a tenant's drain rate is known.
	minDrainSampleTime = 50 * time.Millisecond
	// limitBurstTime sizes the burst of limit_rate.
	limitBurstTime = 250 * time.Millisecond
)

// Share is a tenant's configuration, with rates in cost per second.
type Share struct {
	Weight         uint32
	GuaranteedRate uint64
	LimitRate      uint64 // Of each class; 0 for none.
}

// Tenant is the admission state of one tenant in a Group.
type Tenant struct {
	group                             *Group
	weight, guaranteedRate, limitRate float64

	shareBucket Bucket
	// uncontendedRate is what the tenant has been sending without a standing queue and within its
	// max-min share. It refills shareBucket during a short congestion, and decays during a long one.
	uncontendedRate Rate
	drainRate       Rate          // Of overShare.
	overShareUntil  time.Duration // Shortly after its last write in the over-share band.
	overShareSince  time.Duration // When it entered that band.
	pointLimit      Bucket
	bulkLimit       Bucket

	overShare, chunks, uploads flow
}

// AddTenant returns the state of a new tenant of g.
func (g *Group) AddTenant(share Share) *Tenant {
	t := &Tenant{group: g}
	t.overShare.tenant, t.chunks.tenant, t.uploads.tenant = t, t, t
	t.SetShare(share)
	return t
}

// InheritRate gives the tenant the point rate that it had under the previous leader, unless that was about the rate of a backlogged tenant.
func (t *Tenant) InheritRate(now time.Duration, pointRate float64) {
	if fairRate := t.group.scheduler.NeighborFairRate; fairRate == 0 || pointRate*neighborRateFactor < fairRate*t.weight {
		t.uncontendedRate = Rate{perSecond: pointRate, updatedAt: now}
	}
}

// SetShare changes the tenant's share, also for its queued items.
func (t *Tenant) SetShare(share Share) {
	t.weight, t.guaranteedRate, t.limitRate = float64(max(share.Weight, 1)), float64(share.GuaranteedRate), float64(share.LimitRate)
}

// ChargeLimit charges an append to limit_rate. A positive result refuses it, and is its retry hint.
func (t *Tenant) ChargeLimit(now time.Duration, cost int, isBulk bool) time.Duration {
	if t.limitRate == 0 {
		return 0
	}
	bucket := &t.pointLimit
	if isBulk {
		bucket = &t.bulkLimit
	}
	return bucket.Take(now, cost, t.limitRate, t.limitRate*limitBurstTime.Seconds())
}

// IsBacklogged reports whether the tenant has point writes waiting in the over-share band.
func (t *Tenant) IsBacklogged() bool { return !t.overShare.isEmpty() }

// EstimateDrainTime returns how long backlogBytes of the tenant's point writes will wait, or 0 if it is too early to tell.
func (t *Tenant) EstimateDrainTime(now time.Duration, backlogBytes int) time.Duration {
	sampleTime := now - t.overShareSince
	if sampleTime < minDrainSampleTime {
		return 0
	}
	// drainRate rises from 0, and has reached only this fraction of its value.
	sampledFraction := -math.Expm1(-float64(sampleTime) / float64(rateTimeConstant))
	rate := max(t.drainRate.Get(now)/sampledFraction+t.uncontendedRate.Get(now), t.guaranteedRate, 1)
	return time.Duration(min(float64(backlogBytes)/rate, 3600) * float64(time.Second))
}

// EnqueuePoint queues a point write behind the tenant's earlier ones, in the band that its share decides.
func (t *Tenant) EnqueuePoint(now time.Duration, item *Item) {
	g := t.group
	if g.scheduler.policy == None || t.claimShare(now, item.Cost) {
		g.pushInShare(item)
		return
	}
	if t.IsBacklogged() {
		t.promoteOldestWrite(now)
	} else if now >= t.overShareUntil {
		t.overShareSince = now
	}
	t.overShareUntil = now + overShareMemory
	g.elastic[OverShare].enqueue(&t.overShare, item, OverShare)
}

// promoteOldestWrite keeps a newly backlogged tenant's uncontendedRate in the in-share band. The over-share band
// then only has to drain the backlog, which it may never do if it must carry that rate too.
func (t *Tenant) promoteOldestWrite(now time.Duration) {
	g := t.group
	if g.scheduler.GetFairRate(now) > 0 || g.isCongested(now) || t.isAheadOfNeighbors(now) {
		return
	}
	if cost := t.overShare.peek().Cost; t.claimBurst(now, cost, rateHeadroom*t.uncontendedRate.Get(now), surgeBurstBytes-cost) {
		g.pushInShare(t.overShare.pop())
	}
}

// claimBurst charges cost to shareBucket, unless the tenant is more than extraBytes and burstTime ahead of rate.
func (t *Tenant) claimBurst(now time.Duration, cost int, rate float64, extraBytes int) bool {
	return t.shareBucket.Take(now, cost, rate, float64(extraBytes)+rate*burstTime.Seconds()) == 0
}

// isHeldOverShare reports whether the tenant still competes with the backlogged tenants although its
// queue is empty, as that of a closed loop with few writes in flight often is. One whose recent writes were mostly
// in-share has only drained a burst, and would itself be the backlog that holds it.
func (t *Tenant) isHeldOverShare(now time.Duration) bool {
	s := t.group.scheduler
	return now < t.overShareUntil && now < s.contendedUntil && t.exceedsFairRate(now, 0.7*s.fairRate) &&
		t.drainRate.Get(now) > t.uncontendedRate.Get(now)
}

// isAheadOfNeighbors reports whether the tenant gets far more than the backlogged tenants of another node. Its
// writes would otherwise bypass the windows, and cause the delay that holds that node's windows at their floor.
func (t *Tenant) isAheadOfNeighbors(now time.Duration) bool {
	fairRate := t.group.scheduler.NeighborFairRate
	return fairRate > 0 && t.exceedsFairRate(now, neighborRateFactor*fairRate)
}

func (t *Tenant) exceedsFairRate(now time.Duration, fairRate float64) bool {
	return t.drainRate.Get(now)+t.uncontendedRate.Get(now) > max(t.guaranteedRate, fairRate*t.weight)
}

// claimShare reports whether a write of cost is within the tenant's share, and if so charges it.
func (t *Tenant) claimShare(now time.Duration, cost int) bool {
	g, s := t.group, t.group.scheduler
	if t.IsBacklogged() || t.isHeldOverShare(now) || t.isAheadOfNeighbors(now) || g.countUncommittedPointBytes() > maxInShareBytes {
		return false
	}
	// While others are backlogged, the virtual time is the service that they get per unit of weight.
	virtualTime := s.virtualTimes[OverShare]
	tag := max(t.overShare.startTag, virtualTime)
	if !s.hasBacklog {
		tag = virtualTime
	}
	isAhead := tag-virtualTime > leadBytes
	isOverloaded, extraBytes := isAhead || g.hasStandingQueue(now), burstBytes
	if s.pointBytes > s.pointLimit {
		isOverloaded, extraBytes, s.surgeUntil = true, surgeBurstBytes, now+overShareMemory
		if float64(cost) > t.uncontendedRate.Get(now) { // Only a tenant that sends as much in each second may go into debt.
			extraBytes -= cost
		}
	}
	// After a surge, closed loops would refill the queue as soon as it fell below the limit.
	if isOverloaded || g.isDelayed(now) || now < s.surgeUntil {
		if !t.claimBurst(now, cost, max(t.guaranteedRate, rateHeadroom*t.uncontendedRate.Get(now)), extraBytes) {
			return false
		}
	}
	if !isOverloaded {
		t.uncontendedRate.Add(now, cost)
	}
	t.overShare.startTag = tag + float64(cost)/t.weight
	return true
}

// EnqueueChunk queues bulk work behind the tenant's earlier bulk work.
func (t *Tenant) EnqueueChunk(item *Item) {
	if t.group.scheduler.policy == None {
		t.group.pushInShare(item)
		return
	}
	t.group.elastic[Bulk].enqueue(&t.chunks, item, Bulk)
}

// EnqueueUpload queues a whole bulk append for Scheduler.DequeueUpload.
func (t *Tenant) EnqueueUpload(item *Item) { t.group.uploads.enqueue(&t.uploads, item, Bulk) }
