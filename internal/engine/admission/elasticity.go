package admission

import "time"

// elasticity is the evidence of how a tenant responds to delay. A closed loop stops sending while its appends are
// unanswered, so holding it costs it only throughput. An open loop goes on, so holding it ends in refusals.
type elasticity struct {
	// The times of the last arrival, on the scheduler's clock and on Group.lateTime.
	arrivedAt, lateTime time.Duration
	hasSentLate         bool // That append arrived long after the last commit.
	// missedCount is the number of appends that its rate would have brought while commits were late, beyond chance.
	missedCount float64
	// Until these times, it establishes no rate, or a pause does not end the rate that its backlog has established.
	closedUntil, openUntil time.Duration

	// steadyCount is the number of periods of settlingTime in which it has written without a backlog, since its last
	// long one. The last of them began at steadyAt.
	steadyCount int
	steadyAt    time.Duration

	// Until floodUntil, its backlog is no evidence of an open loop. That follows a refusal, or a long backlog that did not grow:
	// the queue of a flood that is refused in turns, or whose window changes, grows again and again.
	floodUntil time.Duration

	backlog backlog
}

// backlog describes a tenant's current wait beyond its share. It is judged once per settlingTime at least.
type backlog struct {
	startedAt, observedAt, judgedAt time.Duration
	establishedAt                   time.Duration // When it last established a rate, or 0.
	// arrivalRate is that of the last period in which the queue grew as an open loop's does. It holds until openUntil.
	arrivalRate  float64
	openUntil    time.Duration
	highestBytes int

	// Of the period since the first judgment, or since the last one that found growth.
	periodStart             time.Duration
	startBytes, servedBytes int
	growthCount             int // The ticks at which highestBytes has risen.
}

func (t *Tenant) isSteady() bool { return t.steadyCount > confirmationCount }

func (t *Tenant) hasLongBacklog() bool {
	b := &t.backlog
	return t.group.scheduler.tickedAt-b.observedAt < settlingTime && b.observedAt-b.startedAt > rateTimeConstant
}

// KeepsWindow reports whether a steady tenant's backlog has yet to show whether it grows. Small client windows would
// make an open loop look closed.
func (t *Tenant) KeepsWindow() bool {
	return t.isSteady() && t.limitRate == 0 && t.group.scheduler.tickedAt >= t.floodUntil && !t.hasLongBacklog()
}

// observeArrival takes the established rate from a tenant whose appends have paused during a late commit.
// A stall also fills a steady tenant's pool of callers, so a pause counts only if in-share work may have caused it.
func (t *Tenant) observeArrival(item *Item) {
	g, s := t.group, t.group.scheduler
	if item.ArrivedAt-t.steadyAt > settlingTime && item.ArrivedAt-t.backlog.observedAt > settlingTime {
		t.steadyCount, t.steadyAt = t.steadyCount+1, item.ArrivedAt
	}
	lateTime, gap, hasSentLate := g.lateTime-t.lateTime, item.ArrivedAt-t.arrivedAt, t.hasSentLate
	t.arrivedAt, t.lateTime, t.hasSentLate = item.ArrivedAt, g.lateTime, g.commitLag > s.latencyTarget
	switch {
	case s.now < t.openUntil || !g.isMostlyInShare:
	case hasSentLate || g.lastDelay > s.getTime(stallTime)/2: // Its client's window may have filled.
		t.missedCount = 0
	case lateTime == 0 && !g.isLate || gap > headroomFactor*(lateTime+s.getTime(shortDelay)) || t.hasLongBacklog(): // A pause has another cause.
	default:
		// A client sends in batches, so a short pause counts little at any rate.
		pause := min(lateTime, gap)
		expectedCount := min(t.promptRate.perSecond*pause.Seconds()/float64(item.Cost), divideDurations(pause, s.getTime(shortDelay)/2))
		if t.missedCount = max(t.missedCount+expectedCount-confirmationCount, 0); t.missedCount > confirmationCount*confirmationCount {
			t.markClosedLoop(s.now)
		}
	}
}

func (t *Tenant) markClosedLoop(now time.Duration) {
	t.establishedRate, t.missedCount, t.closedUntil, t.openUntil = peak{}, 0, now+memoryTimeConstant, 0
}

// observeBacklog is called at each tick at which the tenant waits beyond its share.
func (t *Tenant) observeBacklog(now time.Duration) {
	b, sizeBytes := &t.backlog, t.points.SizeBytes
	if now-b.observedAt > settlingTime {
		*b = backlog{startedAt: now, judgedAt: now, highestBytes: sizeBytes, periodStart: now, startBytes: sizeBytes}
	} else if sizeBytes > b.highestBytes {
		b.highestBytes, b.growthCount = sizeBytes, b.growthCount+1
	}
	if b.observedAt = now; now-b.judgedAt >= settlingTime || t.isSteady() && b.growthCount > 1 && now-b.judgedAt >= usageTimeConstant {
		t.judgeBacklog(now)
	}
	// Shares add up to more than what has fitted, so floods that have one must give it up when nothing else can give way.
	if t.group.isLateAtFloor && t.hasLongBacklog() && b.establishedAt == 0 {
		t.establishedRate.rate *= 1 - floorFraction
	}
	// If noise has taken the elastic rate away, an open loop gets its own rate. Only a growing queue of commits then slows it.
	isDelayNoise := t.group.isSuppressed || t.group.isNoisy && t.isSteady()
	if s := t.group.scheduler; now < b.openUntil && isDelayNoise && now >= s.overloadedUntil && b.arrivalRate > t.establishedRate.rate {
		t.closedUntil, t.openUntil, b.establishedAt = 0, now+memoryTimeConstant, now
		s.inShare.expect(now, b.arrivalRate-max(t.establishedRate.get(now), t.promptRate.Get(now)))
		t.establishedRate.raise(now, b.arrivalRate)
	}
}

func (t *Tenant) judgeBacklog(now time.Duration) {
	b, sizeBytes := &t.backlog, t.points.SizeBytes
	// A flood that starts takes up to settlingTime to send its depth.
	isGrowing := b.growthCount > 1 && float64(sizeBytes-b.startBytes) > minorFraction*float64(min(b.startBytes, b.servedBytes))
	switch {
	case b.establishedAt > 0 && now-b.establishedAt > confirmationCount*MaxQueueTime: // An open loop would have drained its queue.
		t.markClosedLoop(now)
		b.establishedAt = 0
	case isGrowing && now >= t.floodUntil && (t.isSteady() || b.periodStart > b.startedAt):
		b.arrivalRate, b.openUntil = float64(b.servedBytes+sizeBytes-b.startBytes)/(now-b.periodStart).Seconds(), now+MaxQueueTime
	case t.hasLongBacklog() && b.establishedAt == 0:
		if t.steadyCount = 0; now-b.startedAt > headroomFactor*MaxQueueTime {
			t.floodUntil = now + memoryTimeConstant
		}
	}
	if b.judgedAt = now; isGrowing || b.periodStart == b.startedAt { // Otherwise a slow growth adds up.
		b.periodStart, b.startBytes, b.servedBytes, b.growthCount = now, sizeBytes, 0, 0
	}
}
