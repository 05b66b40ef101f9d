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
	PointCapacity  uint64 // Of a node.
}

// Tenant is the admission state of one tenant in a Group.
type Tenant struct {
	id                                               uint64
	group                                            *Group
	weight, guaranteedRate, limitRate, pointCapacity float64

	promptRate      Rate    // Of the point appends that have not waited for the elastic rate.
	establishedRate peak    // Of promptRate.
	shareRate       float64 // As of the last refillBuckets; 0 before the first.
	listedAt        int     // Scheduler.announcementCount when it last joined Scheduler.establishedTenants.
	isAnnounced     bool    // Its last EstablishedShare exceeded the guaranteed rate.
	shareBucket     Bucket

	elasticity

	wasBacklogged bool // At its last dequeued point append.
	// promotionStart is the promotion time up to which the share has been used. It outlasts an empty queue within the
	// round at promotionStartedAt, because an append with after_key is queued only when its predecessor has left.
	promotionStart     float64
	promotionStartedAt time.Duration

	points    flow
	isArrival bool // It is in Scheduler.arrivals.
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
	t.chunks.TotalBytes = &g.queuedChunkBytes
	t.SetShare(share)
	return t
}

// SetShare changes the tenant's share, also for its queued items.
func (t *Tenant) SetShare(share Share) {
	t.group.guaranteedRate += float64(max(share.GuaranteedRate, 1)) - t.guaranteedRate
	t.weight, t.guaranteedRate = float64(max(share.Weight, 1)), float64(max(share.GuaranteedRate, 1))
	if limitRate := float64(share.LimitRate); limitRate > 0 && limitRate < t.limitRate { // The old limit's burst is no debt.
		t.pointLimit.spent *= limitRate / t.limitRate
		t.bulkLimit.spent *= limitRate / t.limitRate
	}
	t.limitRate, t.pointCapacity = float64(share.LimitRate), float64(share.PointCapacity)
	if limited := &t.group.limitedTenants; t.shareEntry.queue == limited {
		t.shareEntry.moveTo(limited, 0) // The next round applies the new limit.
	}
}

// Remove takes a tenant without queued items out of its group.
func (t *Tenant) Remove() { t.group.guaranteedRate -= t.guaranteedRate }

// GetLastShare returns the share as of the tenant's last round, or 0 before its first, and whether its last append exceeded it.
func (t *Tenant) GetLastShare() (rate uint64, isExceeded bool) {
	return uint64(t.shareRate), t.wasBacklogged
}

// EnqueuePoint queues a point append behind the tenant's earlier ones.
func (t *Tenant) EnqueuePoint(item *Item) {
	if s := t.group.scheduler; t.points.IsEmpty() && !t.isArrival {
		s.arrivals, t.isArrival = append(s.arrivals, t), true
	}
	t.observeArrival(item)
	t.points.push(item)
}

// refillBuckets brings the share and the buckets up to date.
func (t *Tenant) refillBuckets() {
	now := t.group.scheduler.now
	if t.shareRate == 0 {
		t.inheritShare()
	}
	t.shareRate = t.GetShareRate(now)
	if t.shareEntry.queue != nil { // A tenant that waits earns no tokens, so a lasting queue becomes a backlog.
		t.shareBucket.updatedAt = now
	}
	t.shareBucket.refill(now, t.shareRate)
	if t.limitRate > 0 {
		t.pointLimit.refill(now, t.limitRate)
	}
	t.listEstablished()
}

// getBurstBytes returns the size of shareBucket.
func (t *Tenant) getBurstBytes() float64 {
	return t.shareRate * t.group.scheduler.getSeconds(burstTime)
}

// getLeadBytes returns how far the tenant is ahead of its share, without its last queued append, which may go into debt.
func (t *Tenant) getLeadBytes() float64 {
	return t.shareBucket.spent + float64(t.points.SizeBytes-t.points.GetLast().Cost)
}

// IsBacklogged reports whether the tenant's queued point appends exceed its share or its limit_rate.
func (t *Tenant) IsBacklogged() bool {
	return !t.points.IsEmpty() && (t.getLeadBytes() >= t.getBurstBytes() || t.isOverLimit())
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
	g := t.group
	return !g.isBlocked && !g.isStalled && g.scheduler.inShare.tokens >= float64(t.points.GetFirst().Cost)
}

// dequeuePoint removes and charges the oldest point append. The buckets must have been refilled in this round.
func (t *Tenant) dequeuePoint(band Band) *Item {
	isOverShare := t.IsBacklogged()
	s, item := t.group.scheduler, t.points.pop()
	item.band, item.isOverShare, t.wasBacklogged = band, isOverShare, isOverShare
	t.shareBucket.spent = min(t.shareBucket.spent, t.getBurstBytes()) + float64(item.Cost)
	t.backlog.servedBytes += item.Cost
	if t.limitRate > 0 {
		t.pointLimit.spent += float64(item.Cost)
	}
	if s.now-item.ArrivedAt <= s.getTime(shortDelay) || band == InShare && t.shareRate > t.guaranteedRate {
		s.inShare.promptRate.Add(s.now, item.Cost)
	}
	if !isOverShare || t.group.fairLevel == unlimitedRate || s.now-item.ArrivedAt <= s.getTime(shortDelay) {
		t.establishRate(item.Cost)
	}
	return item
}
