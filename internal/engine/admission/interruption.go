package admission

import "time"

// An interruption is a time in which a tenant could not use its share: its group took no proposals, committed slowly or
// had no leader, its appends waited within the share, or its clients were cut off or told to wait. The established rate
// decays meanwhile, and the clients then deliver a backlog, which establishes no rate. A steady tenant above its fair
// rate would never drain that backlog, so it is served at the share from before the interruption.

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
	duration := g.interruptedTime - t.groupInterruptedTime
	t.groupInterruptedTime = g.interruptedTime
	if !t.wasBacklogged && !t.points.IsEmpty() && !t.IsBacklogged() { // An append that has waited establishes no rate.
		if waitTime := s.now - t.points.GetFirst().ArrivedAt; waitTime > s.getTime(shortDelay) {
			duration = max(duration, min(waitTime, s.now-startTime))
		}
	}
	isContinued := t.retained.getRate(startTime) > 0 && (duration > 0 || t.wasBacklogged)
	if minTime := s.getTime(minInterruptionTime); t.shareEntry.queue == nil && s.now-startTime > minTime {
		unusedTime := s.now - startTime - convertToDuration(t.shareBucket.spent/t.shareRate)
		if unusedTime > minTime && unusedTime < maxInterruptionTime {
			duration, t.resumingUntil = max(duration, unusedTime), s.now+min(unusedTime, MaxQueueTime)
		}
	}
	switch {
	case duration == 0:
	case isContinued: // Otherwise a share is not extended, or a tenant that writes rarely would keep it for ever.
		t.retainShare(max(t.shareRate, t.retained.rate), duration+max(t.retained.endTime-s.now, 0)/backlogDrainFactor)
	case t.shareRate >= t.retained.getRate(s.now+duration):
		t.retainShare(t.shareRate, duration)
	}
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
	rate := t.retained.getRate(now)
	if t.group.scheduler.hasOverduePromotion { // The shares exceed the capacity, so the largest ones must decay.
		rate = min(rate, fairRateFactor*t.guaranteedRate)
	}
	if rate > t.shareRate && t.IsBacklogged() {
		t.establishedRate.perSecond = max(t.establishedRate.perSecond, rate/establishedRateFactor)
		t.keptShareRate = max(t.keptShareRate, rate)
		t.shareRate = t.GetShareRate(now)
		t.shareBucket.spent = max(t.shareBucket.spent, t.getBurstBytes())
	}
}
