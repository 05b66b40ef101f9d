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
	isArrival   bool          // It is in Scheduler.arrivals.
	activeSince time.Duration // When establishedRate was last 0.
	waitedAt    time.Duration // When an append last left a tenantQueue.
	shareBucket Bucket
	shareRate   float64 // As of the last refillBuckets.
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
	if s := t.group.scheduler; t.points.isEmpty() && !t.isArrival {
		s.arrivals, t.isArrival = append(s.arrivals, t), true
	}
	t.points.push(item)
}

// refillBuckets brings the share and the buckets up to date.
func (t *Tenant) refillBuckets() {
	now := t.group.scheduler.now
	if t.establishedRate.Add(now, 0); t.establishedRate.perSecond == 0 {
		t.activeSince = now
	}
	t.shareRate = t.GetShareRate(now)
	if t.shareEntry.queue != nil { // The share of a waiting tenant goes to its promotions.
		t.shareBucket.updatedAt = now
	}
	t.shareBucket.refill(now, t.shareRate)
	if t.limitRate > 0 {
		t.pointLimit.refill(now, t.limitRate)
	}
}

// getBurstBytes returns the size of a token bucket with rate.
func (t *Tenant) getBurstBytes(rate float64) float64 {
	return rate * t.group.scheduler.getSeconds(burstTime)
}

// getLeadBytes returns how far the tenant is ahead of its share, without its last queued append, which may go into debt.
func (t *Tenant) getLeadBytes() float64 {
	return t.shareBucket.spent + float64(t.points.queuedBytes-t.points.last.Cost)
}

// IsBacklogged reports whether the tenant's queued point appends exceed its share or its limit_rate.
func (t *Tenant) IsBacklogged() bool {
	return !t.points.isEmpty() && (t.getLeadBytes() >= t.getBurstBytes(t.shareRate) || t.isOverLimit())
}

func (t *Tenant) isOverLimit() bool {
	return t.limitRate > 0 && t.pointLimit.spent > t.getBurstBytes(t.limitRate)
}

// isNew reports whether the tenant has just begun to send. The first bursts of floods that start together add up to
// any size, so they get no precedence over other appends.
func (t *Tenant) isNew() bool {
	s := t.group.scheduler
	return s.now-t.activeSince < s.getTime(burstTime)
}

// canPassOnArrival reports whether the oldest point append need not wait in any queue.
func (t *Tenant) canPassOnArrival() bool {
	s := t.group.scheduler
	if s.policy == None {
		return !t.isOverLimit() && !t.group.isBlocked
	}
	return !t.IsBacklogged() && (t.group.hasInShareRoom(1) || t.isSteady() && t.group.hasInShareRoom(steadyWindowFactor))
}

// isSteady reports whether the tenant may exceed the in-share window: it is not bursting, and is not one of the busiest
// tenants while those keep that window full.
func (t *Tenant) isSteady() bool {
	s := t.group.scheduler
	isBursting := t.isNew() || t.getLeadBytes() > t.shareRate*s.getSeconds(1)
	fillsWindow := s.now-t.waitedAt < s.getTime(burstTime) && t.getRatePerWeight() > s.fairRate.highestRate/2
	return !isBursting && !fillsWindow
}

func (t *Tenant) getRatePerWeight() float64 { return t.establishedRate.perSecond / t.weight }

// dequeuePoint removes and charges the oldest point append. The buckets must have been refilled in this round.
func (t *Tenant) dequeuePoint(band Band) *Item {
	isOverShare := t.IsBacklogged()
	s, item := t.group.scheduler, t.points.pop()
	item.band, item.isOverShare = band, isOverShare
	t.shareBucket.spent = min(t.shareBucket.spent, t.getBurstBytes(t.shareRate)) + float64(item.Cost)
	if t.limitRate > 0 {
		t.pointLimit.spent += float64(item.Cost)
	}
	if s.now-item.ArrivedAt <= s.getTime(promptTime) {
		t.establishedRate.Add(s.now, item.Cost)
		s.fairRate.highestRate = max(s.fairRate.highestRate, t.getRatePerWeight())
	}
	return item
}

// dequeuePromotion is dequeuePoint for the first tenant of the promotion queue.
func (t *Tenant) dequeuePromotion() *Item {
	item := t.dequeueWaitingPoint(InShare)
	if t.pointEntry.queue != nil {
		t.schedulePromotion(t.shareEntry.tag)
	}
	return item
}

// dequeueWaitingPoint is dequeuePoint for a tenant in the queues. A promotion counts as fair service too, so a backlog
// gets the larger of the two rates. The lead that a large share gains over the virtual time is bounded.
func (t *Tenant) dequeueWaitingPoint(band Band) *Item {
	s := t.group.scheduler
	t.refillBuckets()
	item := t.dequeuePoint(band)
	t.waitedAt = s.now
	startTag := min(max(t.pointEntry.tag, s.pointTime), s.pointTime+maxPointBytes)
	t.group.schedule(pointQueue, &t.pointEntry, startTag+float64(item.Cost)/t.weight)
	t.schedulePoints()
	return item
}

// schedulePoints puts the tenant in the queues that its point appends wait in.
func (t *Tenant) schedulePoints() {
	g, s := t.group, t.group.scheduler
	switch {
	case t.points.isEmpty():
		t.unscheduleEmptyFlows()
	case t.isOverLimit():
		t.pointEntry.leaveQueue()
		t.shareEntry.moveTo(&g.limitedTenants, float64(s.now+t.estimateLimitDelay(0)+time.Microsecond))
	case t.pointEntry.queue == nil:
		g.schedule(pointQueue, &t.pointEntry, max(t.pointEntry.tag, s.pointTime))
		creditSeconds := max(0, s.getSeconds(burstTime)-t.shareBucket.spent/t.shareRate)
		if t.isNew() {
			creditSeconds = 0
		}
		t.schedulePromotion(s.promotionTime - creditSeconds)
	}
}

// schedulePromotion makes the oldest append due once the share has covered it, counted from startTime.
func (t *Tenant) schedulePromotion(startTime float64) {
	t.group.schedule(promotionQueue, &t.shareEntry, startTime+float64(t.points.first.Cost)/t.shareRate)
}

func (t *Tenant) unscheduleEmptyFlows() {
	if t.points.isEmpty() {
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
