package admission

import "time"

// maxPointBytes is the highest cost of a point append or a chunk.
const maxPointBytes = 64 << 10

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

	points      flow
	queuedSince time.Duration // When points was last empty.
	isArrival   bool          // It is in Scheduler.arrivals.
	// isBacklogged is set from when points exceeds shareBucket until points is empty. The share then goes to
	// promotions instead of the bucket.
	isBacklogged bool
	shareBucket  Bucket
	shareRate    float64 // As of shareBucket's last refill.
	// establishedRate counts the point appends that were admitted promptly, so it decays during a backlog.
	establishedRate Rate
	// shareEntry is in the conforming queue, the promotion queue or Group.limitedTenants.
	shareEntry, pointEntry queueEntry
	pointLimit, bulkLimit  Bucket

	chunks, uploads                         flow
	chunkEntry, uploadEntry                 queueEntry
	acceptedUploadCount, startedUploadCount int
}

// AddTenant returns the state of a new tenant of g.
func (g *Group) AddTenant(share Share) *Tenant {
	t := &Tenant{group: g}
	t.points.tenant, t.chunks.tenant, t.uploads.tenant = t, t, t
	t.shareEntry.tenant, t.pointEntry.tenant, t.chunkEntry.tenant, t.uploadEntry.tenant = t, t, t, t
	t.chunks.totalBytes = &g.queuedChunkBytes
	t.SetShare(share)
	return t
}

// SetShare changes the tenant's share, also for its queued items.
func (t *Tenant) SetShare(share Share) {
	t.weight, t.guaranteedRate = float64(max(share.Weight, 1)), float64(max(share.GuaranteedRate, 1))
	t.limitRate = float64(share.LimitRate)
}

// IsBacklogged reports whether the tenant's point appends wait because they exceed its share or its limit_rate.
func (t *Tenant) IsBacklogged() bool { return t.isBacklogged }

// GetShareRate returns the cost per second up to which the tenant's point appends are in-share at now.
func (t *Tenant) GetShareRate(now time.Duration) float64 {
	rate := establishedRateFactor * t.establishedRate.Get(now)
	if rate <= t.guaranteedRate {
		return t.guaranteedRate
	}
	if t.limitRate > 0 {
		rate = min(rate, t.limitRate)
	}
	return min(rate, fairRateFactor*max(t.guaranteedRate, t.weight*t.group.scheduler.getLowestFairRate()))
}

// EnqueuePoint queues a point append behind the tenant's earlier ones.
func (t *Tenant) EnqueuePoint(item *Item) {
	if t.points.isEmpty() {
		t.queuedSince = item.ArrivedAt
	}
	if t.points.isEmpty() && !t.isArrival {
		s := t.group.scheduler
		s.arrivals, t.isArrival = append(s.arrivals, t), true
	}
	t.points.push(item)
}

func (t *Tenant) refillBuckets() {
	now := t.group.scheduler.now
	t.establishedRate.Add(now, 0)
	t.shareRate = t.GetShareRate(now)
	if t.isBacklogged {
		t.shareBucket.updatedAt = now
	} else {
		t.shareBucket.refill(now, t.shareRate)
	}
	if t.limitRate > 0 {
		t.pointLimit.refill(now, t.limitRate)
	}
}

// getBurstBytes returns the size of a token bucket with rate.
func (t *Tenant) getBurstBytes(rate float64) float64 {
	return rate * float64(t.group.scheduler.latencyTarget) * (burstTime / float64(time.Second))
}

// isEstablished reports whether the part of the share that the tenant has been using covers every queued point append.
func (t *Tenant) isEstablished() bool {
	rate := min(t.shareRate, establishedRateFactor*t.establishedRate.perSecond)
	if rate > 0 && t.shareBucket.spent == 0 { // The rate of a tenant that seldom writes is mostly underestimated.
		rate = t.shareRate
	}
	s := t.group.scheduler
	hasStandingQueue := s.now-t.queuedSince > s.getTime(standingQueueTime)
	return !t.isBacklogged && !hasStandingQueue && t.shareBucket.spent+float64(t.points.queuedBytes) <= t.getBurstBytes(rate)
}

// isWithinShare reports whether the share covers every queued point append. The last one may go into debt.
func (t *Tenant) isWithinShare() bool {
	return t.shareBucket.spent+float64(t.points.queuedBytes-t.points.last.Cost) < t.getBurstBytes(t.shareRate)
}

// canPassOnArrival reports whether the oldest point append need not wait. The bursts of tenants that start together
// can add up to any size, so they leave a part of the window to the established tenants.
func (t *Tenant) canPassOnArrival() bool {
	switch {
	case t.points.isEmpty() || t.isOverLimit() || t.getRatePerWeight() > t.group.scheduler.maxOvertakingRate:
		return false
	case t.isEstablished() || t.group.scheduler.policy == None:
		return t.group.hasInShareRoom(establishedWindowFactor)
	default:
		return t.isWithinShare() && t.group.hasInShareRoom(burstWindowFactor)
	}
}

func (t *Tenant) getRatePerWeight() float64 { return t.establishedRate.perSecond / t.weight }

func (t *Tenant) isOverLimit() bool {
	return t.limitRate > 0 && t.pointLimit.spent > t.getBurstBytes(t.limitRate)
}

// dequeuePoint removes and charges the oldest point append. The buckets must have been refilled in this round.
func (t *Tenant) dequeuePoint(band Band) *Item {
	s, item := t.group.scheduler, t.points.pop()
	item.band, item.isOverShare = band, t.isBacklogged
	t.shareBucket.spent = min(t.shareBucket.spent, t.getBurstBytes(t.shareRate)) + float64(item.Cost)
	if t.limitRate > 0 {
		t.pointLimit.spent += float64(item.Cost)
	}
	if !t.isBacklogged || s.now-item.ArrivedAt <= s.getTime(promptTime) {
		t.establishedRate.Add(s.now, item.Cost)
		s.fairRate.highestRate = max(s.fairRate.highestRate, t.getRatePerWeight())
	}
	return item
}

// dequeueScheduledPoint is dequeuePoint for the first tenant in the queue of kind.
func (t *Tenant) dequeueScheduledPoint(kind queueKind) *Item {
	g, s := t.group, t.group.scheduler
	t.refillBuckets()
	item := t.dequeuePoint(queueBands[kind])
	if kind == pointQueue {
		s.pointTime = max(s.pointTime, t.pointEntry.tag)
	}
	// A promotion counts as fair service too, so a backlog gets the larger of the two rates. The lead that a large share
	// gains over the virtual time is bounded.
	if kind != establishedQueue {
		startTag := min(max(t.pointEntry.tag, s.pointTime), s.pointTime+maxPointBytes)
		g.schedule(pointQueue, &t.pointEntry, startTag+float64(item.Cost)/t.weight)
	}
	if kind == promotionQueue && !t.points.isEmpty() {
		t.schedulePromotion(t.shareEntry.tag)
	}
	t.schedulePoints()
	return item
}

// schedulePoints puts the tenant in the queues that its point appends wait in.
func (t *Tenant) schedulePoints() {
	g, s := t.group, t.group.scheduler
	if t.points.isEmpty() {
		t.unscheduleEmptyFlows()
		return
	}
	switch t.refillBuckets(); {
	case t.isOverLimit():
		t.isBacklogged = true
		t.pointEntry.leaveQueue()
		t.shareEntry.moveTo(&g.limitedTenants, float64(s.now+t.estimateLimitDelay(0)+time.Microsecond))
		return
	case t.isEstablished():
		g.schedule(establishedQueue, &t.shareEntry, t.getRatePerWeight())
		return
	case t.shareEntry.queue != &g.queues[promotionQueue]:
		t.isBacklogged = true
		t.schedulePromotion(s.promotionTime)
	}
	if t.pointEntry.queue == nil {
		g.schedule(pointQueue, &t.pointEntry, max(t.pointEntry.tag, s.pointTime))
	}
}

// schedulePromotion makes the oldest append due once the share has covered it, counted from startTime.
func (t *Tenant) schedulePromotion(startTime float64) {
	t.group.schedule(promotionQueue, &t.shareEntry, startTime+float64(t.points.first.Cost)/t.shareRate)
}

func (t *Tenant) unscheduleEmptyFlows() {
	if t.points.isEmpty() {
		t.isBacklogged = false
		t.shareEntry.leaveQueue()
		t.pointEntry.leaveQueue()
	}
	if t.chunks.isEmpty() {
		t.chunkEntry.leaveQueue()
	}
	if t.uploads.isEmpty() {
		t.uploadEntry.leaveQueue()
	}
}
