package admission

import "time"

// An interruption is a time in which a tenant could not use its share: its group took no proposals, committed slowly or
// had no leader, its appends waited within the share, or its clients were cut off or told to wait. The established rate
// decays meanwhile, and the clients then deliver a backlog, which establishes no rate. A steady tenant above its fair
// rate would never drain that backlog, so it is served at the share from before the interruption.
//
// Slow commits and waits can also come from shares that exceed the capacity, so their backlog passes the over-share
// window. An outage, in which nothing of the tenant committed, cannot. The in-share band serves its backlog,
// and any backlog within a share while the processors are busy.

// retainedShare is a tenant's share from before an interruption, in cost per second. It applies until endTime.
type retainedShare struct {
	rate    float64
	endTime time.Duration
}

func (r retainedShare) getRate(now time.Duration) float64 {
	if now >= r.endTime {
		return 0
	}
	return r.rate
}

// detectInterruption looks at the time since the last refillBuckets. The leader cannot tell idle clients from
// unreachable ones, so the time in which the token bucket was full counts too.
func (t *Tenant) detectInterruption() {
	g, s, startTime := t.group, t.group.scheduler, t.shareBucket.updatedAt
	duration, outageTime := g.interruptedTime-t.groupInterruptedTime, g.outageTime-t.groupOutageTime
	t.groupInterruptedTime, t.groupOutageTime = g.interruptedTime, g.outageTime
	if g.path.inShare.hasOverloadedDisk {
		return // Otherwise a share that the disk cannot carry would be retained for the stalls that it causes.
	}
	if !t.wasBacklogged && !t.points.IsEmpty() && !t.IsBacklogged() { // An append that has waited establishes no rate.
		if waitTime := s.now - t.points.GetFirst().ArrivedAt; waitTime > s.getShortWait() {
			duration = max(duration, min(waitTime, s.now-startTime))
		}
	}
	isContinued := t.retained.getRate(startTime) > 0 && (duration > 0 || t.wasBacklogged)
	if minTime := s.getTime(minInterruptionTime); t.shareEntry.queue == nil && s.now-startTime > minTime {
		unusedTime := s.now - startTime - convertToDuration(t.shareBucket.spent/t.shareRate)
		if unusedTime > minTime && unusedTime < maxInterruptionTime {
			outageTime = max(outageTime, unusedTime)
			duration, t.resumingUntil = max(duration, unusedTime), s.now+min(unusedTime, MaxQueueTime)
		}
	}
	t.recoveringUntil = max(t.recoveringUntil, s.now+backlogDrainFactor*min(outageTime, maxInterruptionTime))
	switch {
	case duration == 0:
	case isContinued: // Otherwise a share is not extended, or a tenant that writes rarely would keep it for ever.
		t.retainShare(max(t.shareRate, t.retained.rate), duration+max(t.retained.endTime-s.now, 0)/backlogDrainFactor)
	case t.shareRate >= t.retained.getRate(s.now+duration):
		t.retainShare(t.shareRate, duration)
	}
}

// isRecovering reports whether the tenant has an established share, and may have a backlog that no disk has caused.
func (t *Tenant) isRecovering() bool {
	s := t.group.scheduler
	return (s.now < t.recoveringUntil || s.hasBusyProcessors) && t.shareRate > t.guaranteedRate && !t.group.path.inShare.hasOverloadedDisk
}

// getRetainedRate returns the part of the retained share that applies. While the shares exceed the capacity, the largest
// ones must decay.
func (t *Tenant) getRetainedRate(now time.Duration) float64 {
	rate := t.retained.getRate(now)
	if t.group.scheduler.hasOverduePromotion && now >= t.recoveringUntil || t.group.path.inShare.hasOverloadedDisk {
		return min(rate, fairRateFactor*t.guaranteedRate)
	}
	return rate
}

// retainShare keeps rate for the backlog of an interruption of duration.
func (t *Tenant) retainShare(rate float64, duration time.Duration) {
	if rate > t.guaranteedRate {
		t.retained = retainedShare{rate, t.group.scheduler.now + backlogDrainFactor*min(duration, maxInterruptionTime)}
	}
}

// restoreShare gives a backlogged tenant its retained share. Its token bucket stays empty, so it gets no larger burst.
func (t *Tenant) restoreShare() {
	now := t.group.scheduler.now
	rate := t.getRetainedRate(now)
	if rate > t.shareRate && t.IsBacklogged() {
		t.establishedRate.perSecond = max(t.establishedRate.perSecond, rate/establishedRateFactor)
		t.keptShareRate = max(t.keptShareRate, rate)
		t.shareRate = t.GetShareRate(now)
		t.shareBucket.spent = max(t.shareBucket.spent, t.getBurstBytes())
	}
}
