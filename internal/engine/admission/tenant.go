package admission

import "time"

// maxPointBytes is the highest cost of a point append or a chunk.
const maxPointBytes = 64 << 10

// Share is a tenant's configuration, with rates in cost per second.
type Share struct {
	TenantID       uint64
	Weight         uint32
	GuaranteedRate uint64
	LimitRate      uint64 // Of each class; 0 for none.
}

// Tenant is the admission state of one tenant in a Group.
type Tenant struct {
	id                                uint64
	group                             *Group
	weight, guaranteedRate, limitRate float64

	pointRate     Rate // Of its dequeued point appends.
	isNoted       bool // It is in Scheduler.notedTenants.
	shareBucket   Bucket
	wasBacklogged bool // At its last dequeued point append.

	// Of its current or last demotion: its start, its last dequeued append, and the time from which the guaranteed rate covers the next.
	demotedAt, servedAt, guaranteeTime time.Duration

	points    flow
	isArrival bool // It is in Scheduler.arrivals.
	// shareEntry is in the in-share queue or Group.sleepingTenants. pointEntry is in the point queue while the tenant is demoted.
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
	t.points.TotalBytes, t.chunks.TotalBytes = &g.queuedPointBytes, &g.queuedChunkBytes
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
	t.limitRate = float64(share.LimitRate)
	if sleeping := &t.group.sleepingTenants; t.shareEntry.queue == sleeping {
		t.shareEntry.moveTo(sleeping, 0) // The next round applies the new rates.
	}
}

// getShareRate returns the cost per second up to which the tenant's point appends are in-share.
func (t *Tenant) getShareRate() float64 {
	return max(t.guaranteedRate, t.weight*t.group.scheduler.shareLevel)
}

// GetShareRate returns the tenant's share in cost per second, within its limit_rate and the capacity that is known.
func (t *Tenant) GetShareRate() float64 {
	rate := max(t.guaranteedRate, min(t.getShareRate(), t.group.scheduler.capacity.rate))
	if t.limitRate > 0 {
		return min(rate, t.limitRate)
	}
	return rate
}

// GetLastShare returns the part of its share for which the tenant may hold memory, and whether its last append exceeded the share.
// Until tenants compete, each has all the capacity as its share, so that part is at most twice its rate.
func (t *Tenant) GetLastShare() (rate uint64, isExceeded bool) {
	level := t.group.scheduler.GetContendedLevel()
	if level == 0 {
		return uint64(max(t.guaranteedRate, min(t.getShareRate(), 2*t.pointRate.perSecond))), t.wasBacklogged
	}
	return uint64(max(t.guaranteedRate, t.weight*level)), t.wasBacklogged
}

// EnqueuePoint queues a point append behind the tenant's earlier ones.
func (t *Tenant) EnqueuePoint(item *Item) {
	if s := t.group.scheduler; t.points.IsEmpty() && !t.isArrival {
		s.arrivals, t.isArrival = append(s.arrivals, t), true
	}
	t.points.push(item)
}

// refillBuckets brings the buckets up to date.
func (t *Tenant) refillBuckets() {
	now := t.group.scheduler.now
	t.shareBucket.refill(now, t.getShareRate())
	if t.limitRate > 0 {
		t.pointLimit.refill(now, t.limitRate)
	}
}

// getBurstBytes returns the size of shareBucket.
func (t *Tenant) getBurstBytes() float64 {
	s := t.group.scheduler
	return max(t.guaranteedRate*limitBurstTime.Seconds(), t.weight*s.shareLevel*s.getSeconds(burstTime))
}

// isDemoted reports whether the tenant's point appends are elastic. They are until its queue is empty.
func (t *Tenant) isDemoted() bool {
	return t.pointEntry.queue != nil && t.group.scheduler.capacity.isMeasured
}

// exceedsShare reports whether the queued point appends but the last, which may go into debt, exceed the token bucket.
func (t *Tenant) exceedsShare() bool {
	return t.shareBucket.spent+float64(t.points.SizeBytes-t.points.GetLast().Cost) >= t.getBurstBytes()
}

// IsBacklogged reports whether the tenant's queued point appends exceed its share or its limit_rate.
func (t *Tenant) IsBacklogged() bool {
	return !t.points.IsEmpty() && (t.isDemoted() || t.exceedsShare() || t.isOverLimit())
}

func (t *Tenant) isOverLimit() bool {
	return t.limitRate > 0 && t.pointLimit.spent > t.getLimitBurstBytes()
}

// canPassOnArrival reports whether the oldest point append need not wait in any queue.
func (t *Tenant) canPassOnArrival() bool {
	if t.group.scheduler.policy == None {
		return !t.isOverLimit() && !t.group.isBlocked
	}
	return len(t.group.scheduler.candidates[inShareQueue]) == 0 && !t.IsBacklogged() && t.hasInShareRoom()
}

// hasInShareRoom reports whether the in-share band may take the oldest point append. The band takes on no debt, for
// which the next tenant would wait.
func (t *Tenant) hasInShareRoom() bool {
	s := t.group.scheduler
	return t.group.isOpen() && (s.pacers[InShare].tokens >= float64(t.points.GetFirst().Cost) || t.group.hasGrowthCredit())
}

// dequeuePoint removes and charges the oldest point append. The buckets must have been refilled in this round.
func (t *Tenant) dequeuePoint(band Band) *Item {
	t.wasBacklogged = t.IsBacklogged()
	s, item := t.group.scheduler, t.points.pop()
	item.band, item.isOverShare, item.isUndelayed = band, t.wasBacklogged, false
	t.shareBucket.spent = min(t.shareBucket.spent, t.getBurstBytes()) + float64(item.Cost)
	if t.limitRate > 0 {
		t.pointLimit.spent += float64(item.Cost)
	}
	t.pointRate.Add(s.now, item.Cost)
	s.pointRate.Add(s.now, item.Cost)
	if s.capacity.isMeasured {
		t.noteDemand()
	}
	return item
}
