package admission

import "time"

// A tenant whose point appends wait is in two queues. The promotion queue serves it at its share, and the point queue
// at the fair rate. Service by either counts in both, so it gets the larger of the two rates.

// schedulePoints puts the tenant in the queues that its point appends wait in.
func (t *Tenant) schedulePoints() {
	g, s := t.group, t.group.scheduler
	switch {
	case t.points.IsEmpty():
		t.unscheduleEmptyFlows()
	case t.isOverLimit():
		t.pointEntry.leaveQueue()
		t.points.limitedUntil = s.now + t.estimateLimitDelay(0) + time.Microsecond
		t.shareEntry.moveTo(&g.limitedTenants, float64(t.points.limitedUntil))
	case t.pointEntry.queue == nil:
		g.schedule(pointQueue, &t.pointEntry, max(t.pointEntry.tag, s.pointTime))
		startTime := s.promotionTime
		if t.isSteady() { // It keeps the tokens of its bucket.
			startTime -= s.getSeconds(burstTime) - t.shareBucket.spent/t.shareRate
		}
		t.schedulePromotion(startTime)
	}
}

// schedulePromotion makes the oldest append due once the share has covered it, counted from startTime.
func (t *Tenant) schedulePromotion(startTime float64) {
	t.group.schedule(promotionQueue, &t.shareEntry, startTime+float64(t.points.GetFirst().Cost)/t.shareRate)
}

func (t *Tenant) dequeuePromotion() *Item {
	band := OverShare
	if t.canUseInShareBand() {
		band = InShare
	}
	return t.dequeueWaitingPoint(band)
}

// dequeueWaitingPoint is dequeuePoint for a tenant in both queues. The lead that it gains in each is bounded.
func (t *Tenant) dequeueWaitingPoint(band Band) *Item {
	s := t.group.scheduler
	if item := t.points.GetFirst(); item.Deadline != 0 && s.now >= item.Deadline {
		item.Cancel() // If it took the tenant's turn, a queue at its time limit would store nothing.
		return item
	}
	t.refillBuckets()
	item := t.dequeuePoint(band)
	t.waitedAt = s.now
	startTag := min(max(t.pointEntry.tag, s.pointTime), s.pointTime+maxPointBytes)
	t.group.schedule(pointQueue, &t.pointEntry, startTag+float64(item.Cost)/t.weight)
	if t.schedulePoints(); t.pointEntry.queue != nil {
		startTime := min(t.shareEntry.tag, s.promotionTime)
		if !t.isSteady() { // It must not stay ahead of the steady tenants.
			startTime = max(startTime, s.promotionTime-s.getSeconds(steadyBurstTime))
		}
		t.schedulePromotion(startTime)
	}
	return item
}

func (t *Tenant) unscheduleEmptyFlows() {
	if t.points.IsEmpty() {
		t.shareEntry.leaveQueue()
		t.pointEntry.leaveQueue()
	}
	if t.chunks.IsEmpty() {
		t.chunkEntry.leaveQueue()
	}
	if t.uploads.IsEmpty() {
		t.uploadEntry.leaveQueue()
	}
}
