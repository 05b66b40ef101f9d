package admission

import (
	"math"
	"time"
)

// A tenant that exceeds its share is demoted until its queue is empty. The point queue serves it at the elastic rate, and
// the in-share band at its guaranteed rate. Service by either counts in both, so it gets the larger of the two.

// schedulePoints puts the tenant in the queues that its point appends wait in.
func (t *Tenant) schedulePoints() {
	g, s := t.group, t.group.scheduler
	switch {
	case t.points.IsEmpty():
		t.unscheduleEmptyFlows()
	case t.isOverLimit():
		t.pointEntry.leaveQueue()
		t.points.limitedUntil = s.now + t.estimateLimitDelay(0) + time.Microsecond
		t.shareEntry.moveTo(&g.sleepingTenants, float64(t.points.limitedUntil))
	case !t.IsBacklogged():
		t.pointEntry.leaveQueue()
		g.schedule(inShareQueue, &t.shareEntry, (t.shareBucket.spent+float64(t.points.SizeBytes))/t.guaranteedRate)
	default:
		t.scheduleDemoted()
	}
}

func (t *Tenant) scheduleDemoted() {
	g, s := t.group, t.group.scheduler
	if t.pointEntry.queue == nil {
		if s.now-t.servedAt > MaxQueueTime {
			t.demotedAt, t.servedAt = s.now, s.now
		}
		g.schedule(pointQueue, &t.pointEntry, max(t.pointEntry.tag, s.pointTime))
		if t.guaranteeTime < s.now-s.getTime(sampleTime) {
			t.guaranteeTime = s.now + convertToDuration(float64(t.points.GetFirst().Cost)/t.guaranteedRate)
		}
	}
	switch {
	case t.guaranteeTime <= s.now: // Behind the tenants within their shares, in the order of these times.
		g.schedule(inShareQueue, &t.shareEntry, time.Hour.Seconds()+t.guaranteeTime.Seconds())
	case t.shareEntry.queue != &g.sleepingTenants || t.shareEntry.tag <= float64(s.now): // An early wakeup is cheaper than a move.
		t.shareEntry.moveTo(&g.sleepingTenants, float64(t.guaranteeTime))
	}
}

// getFairWeight returns the tenant's weight in the point queue. For the first recoveryTime of a demotion, and again about
// every retryPeriod, that is what gets it its share at the expense of the other demoted tenants. So one whose rate is
// within its share drains its queue, however low the elastic level is.
func (t *Tenant) getFairWeight() float64 {
	s := t.group.scheduler
	_, phase := math.Modf(float64(uint32(t.id)) * math.Phi) // Tenants that are demoted together retry at different times.
	if (s.now-t.demotedAt)%scaleDuration(retryPeriod, 0.5+phase) > recoveryTime || !s.capacity.isMeasured {
		return t.weight
	}
	return t.weight * max(s.shareLevel/s.getFairLevel(), 1)
}

// getFairLevel returns the cost per second and unit of weight at which the point queue serves the demoted tenants.
func (s *Scheduler) getFairLevel() float64 {
	return s.getElasticRate() * (1 - bulkFraction*min(s.total.BulkWeight, 1)) / max(s.total.PointWeight, 1)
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
	if t.isDemoted() {
		startTag := min(max(t.pointEntry.tag, s.pointTime), s.pointTime+maxPointBytes)
		t.group.schedule(pointQueue, &t.pointEntry, startTag+float64(item.Cost)/t.getFairWeight())
		startTime := min(max(t.guaranteeTime, s.now-s.getTime(sampleTime)), s.now)
		t.servedAt, t.guaranteeTime = s.now, startTime+convertToDuration(float64(item.Cost)/t.guaranteedRate)
		t.shareBucket.spent = t.getBurstBytes() + float64(item.Cost) // A demoted tenant earns no burst.
	}
	t.schedulePoints()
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
