package admission

import "time"

// A tenant whose point appends wait within its share is in the in-share queue. A backlogged one is in two queues: the
// promotion queue serves it at its share, and the point queue at the fair rate. Service by either counts in both, so it
// gets the larger of the two rates.

// schedulePoints puts the tenant in the queues that its point appends wait in.
func (t *Tenant) schedulePoints() {
	g, s := t.group, t.group.scheduler
	if t.points.IsEmpty() {
		t.unscheduleEmptyFlows()
		return
	}
	switch t.scheduleSteady(); {
	case t.isOverLimit():
		t.pointEntry.leaveQueue()
		t.steadyEntry.leaveQueue()
		t.points.limitedUntil = s.now + t.estimateLimitDelay(0) + time.Microsecond
		t.shareEntry.moveTo(&g.limitedTenants, float64(t.points.limitedUntil))
	case !t.IsBacklogged():
		t.pointEntry.leaveQueue()
		g.schedule(inShareQueue, &t.shareEntry, t.getInShareTag())
	case t.pointEntry.queue == nil:
		g.schedule(pointQueue, &t.pointEntry, max(t.pointEntry.tag, s.pointTime))
		if t.promotionStartedAt != s.now {
			t.promotionStart = s.promotionTime
		}
		t.schedulePromotion()
	}
}

// getInShareTag returns the time in seconds at which the share will have covered all that the tenant has sent, so a
// burst waits behind steady writers. While the shares exceed the capacity, the tenants that are furthest above their
// guaranteed rates wait behind all others.
func (t *Tenant) getInShareTag() float64 {
	s := t.group.scheduler
	leadSeconds := (t.shareBucket.spent + float64(t.points.SizeBytes)) / t.shareRate
	if s.now < t.group.path.inShare.saturatedUntil {
		leadSeconds += s.getSeconds(shortDelay * t.shareRate / t.guaranteedRate)
	}
	return s.now.Seconds() + leadSeconds
}

// schedulePromotion makes the oldest append due once the share has covered it, counted from promotionStart.
func (t *Tenant) schedulePromotion() {
	rate := t.shareRate
	// While the shares exceed the capacity, an equal fraction of each would drain no backlog, however small.
	if t.group.scheduler.hasOverduePromotion && !t.group.path.isNoisy {
		rate = min(rate, fairRateFactor*t.guaranteedRate)
	}
	t.group.schedule(promotionQueue, &t.shareEntry, t.promotionStart+float64(t.points.GetFirst().Cost)/rate)
}

// dequeueWaitingPoint is dequeuePoint for a tenant in a queue. The lead that it gains in each is bounded.
func (t *Tenant) dequeueWaitingPoint(band Band) *Item {
	s := t.group.scheduler
	if item := t.points.GetFirst(); item.Deadline != 0 && s.now >= item.Deadline {
		item.Cancel() // If it took the tenant's turn, a queue at its time limit would store nothing.
		return item
	}
	t.refillBuckets()
	item := t.dequeuePoint(band)
	if t.pointEntry.queue != nil {
		startTag := min(max(t.pointEntry.tag, s.pointTime), s.pointTime+maxPointBytes)
		t.group.schedule(pointQueue, &t.pointEntry, startTag+float64(item.Cost)/t.getQueueWeight())
		t.promotionStart = min(max(t.shareEntry.tag, s.promotionTime-s.getSeconds(maxLagTime)), s.promotionTime)
		if t.promotionStartedAt = s.now; !t.points.IsEmpty() {
			t.schedulePromotion()
		}
	}
	t.schedulePoints()
	return item
}

// getQueueWeight returns the tenant's weight in the point queue. While background work is starved, the floods' rate is no
// measure of what the disks can store, so a tenant whose queue keeps draining gets more of it. Their total stays the same.
func (t *Tenant) getQueueWeight() float64 {
	if g := t.group; g.starvesBackground && g.scheduler.now-t.emptyAt < MaxQueueTime {
		return fairRateFactor * t.weight
	}
	return t.weight
}

func (t *Tenant) unscheduleEmptyFlows() {
	if t.points.IsEmpty() {
		t.shareEntry.leaveQueue()
		t.steadyEntry.leaveQueue()
		t.pointEntry.leaveQueue()
	}
	if t.chunks.IsEmpty() {
		t.chunkEntry.leaveQueue()
	}
	if t.uploads.IsEmpty() {
		t.uploadEntry.leaveQueue()
	}
}
