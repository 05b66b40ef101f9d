package admission

import (
	"math"
	"time"
)

// usage is the cost per second that all leaders write to a disk, and the recent peak of the sum.
type usage struct {
	inShareRate, elasticRate, peakRate float64
	// isOnlyOthers is set while this leader has no elastic work. Those that have see the same flushes, and know their rates sooner.
	isOnlyOthers bool
}

func (u usage) getFloorRate() float64 { return max(minElasticRate, floorFraction*u.inShareRate) }

// isAtFloor reports whether elastic work is too little to cause a delay.
func (u usage) isAtFloor() bool {
	return u.elasticRate < max(headroomFactor*u.getFloorRate(), minorFraction*minorFraction*u.peakRate)
}

// capacityMeter finds the cost per second that a disk, its node and the link to it flush on time.
//
// A late flush has one of two effects. Beside elastic work it lowers the capacity, which slows only that work. Without
// elastic work it raises the delay that counts as late, so noise holds no work at the floor for long.
type capacityMeter struct {
	delayLimits
	rate float64
	// safeRate is rate after the last decreases that followed growth, or 0. The rate grows slowly near it.
	safeRate float64
	// severity is how late recent flushes have been, from 0 to 1. The higher it is, the more a probe of the limit costs.
	severity float64
	calmRate float64 // The in-share rate while no delay has stood.
	episode  episode

	tickLowestDelay time.Duration // 0 without a flush since the last tick.
	idleAt          time.Duration // The last tick at which no elastic work waited.
	queuedUntil     time.Duration // Until this time, a standing queue of elastic work counts as evidence of a real limit.
	lateAtFloorAt   time.Duration // The last flush that was late without elastic work, whatever the baseline and the noise.
	sampledAt       time.Duration // The last tick with a flush.
}

// episode is the late flushes of the entries that were proposed before startedAt. Only the latest of them counts.
type episode struct {
	startedAt time.Duration
	// The state at its start.
	elasticRate, usedRate, safeRate float64
	lateDelay                       time.Duration
	isFirst                         bool // Of a series.

	delayRatio float64 // The lowest that decreaseRate has applied.
}

func (m *capacityMeter) getElasticRate(u usage) float64 {
	return max(m.rate-u.inShareRate, u.getFloorRate())
}

// recordFlush adds the delay of one entry.
func (m *capacityMeter) recordFlush(t timing, now, delay time.Duration, u usage) {
	if m.tickLowestDelay == 0 || delay < m.tickLowestDelay {
		m.tickLowestDelay = delay
	}
	if delay > t.getTime(confirmationCount*shortDelay) && u.isAtFloor() {
		m.lateAtFloorAt = now
	}
	lateDelay := m.getLateDelay(t)
	if delay <= lateDelay {
		return
	}
	if now-delay >= m.episode.startedAt {
		m.startEpisode(t, now, u)
	}
	// A limit of the disk would have been cured by now. Busy processors are late at any rate, and mostly within the target.
	if now-m.idleAt > settlingTime && m.standingDelay == 0 && headroomFactor*u.elasticRate < u.peakRate-u.inShareRate && delay <= t.latencyTarget {
		m.toleratedDelay = max(m.toleratedDelay, min(delay, t.getTime(maxLateTime-shortDelay)))
	}
	if !u.isAtFloor() {
		m.decreaseRate(divideDurations(lateDelay, delay), u)
	} else if m.standingDelay == 0 && now >= m.overloadedUntil { // The bound keeps one stall from excusing all later ones.
		excess := delay - m.getQueueDelay(t) - t.getTime(shortDelay)
		m.noiseDelay = max(m.noiseDelay, min(delay+excess, scaleDuration(m.episode.lateDelay, 1+minorFraction)))
		m.excuseDecreases()
	}
}

// recordOtherNoise adopts the other leaders' noise. All use the lowest rate, so one that has not seen it would hold all.
func (m *capacityMeter) recordOtherNoise(t timing, noiseDelay time.Duration) {
	lateDelay := m.getLateDelay(t)
	if m.otherNoiseDelay = noiseDelay; m.getLateDelay(t) > lateDelay {
		m.excuseDecreases()
	}
}

// excuseDecreases follows a delay that elastic work has not caused, and has probably not caused before.
func (m *capacityMeter) excuseDecreases() {
	if m.queuedUntil = 0; m.rate < m.safeRate/headroomFactor {
		m.rate, m.severity = m.safeRate/headroomFactor, 0
	}
}

func (m *capacityMeter) startEpisode(t timing, now time.Duration, u usage) {
	m.episode = episode{
		startedAt: now, elasticRate: m.getElasticRate(u), usedRate: u.elasticRate, safeRate: m.safeRate, lateDelay: m.getLateDelay(t),
		// Floods that start keep the processors busy for a moment, which says nothing about the limit.
		isFirst: (m.safeRate == 0 || now-m.episode.startedAt > settlingTime) && now-m.idleAt > settlingTime, delayRatio: 1,
	}
}

// decreaseRate applies the ratio of a tolerated delay to an observed one.
func (m *capacityMeter) decreaseRate(delayRatio float64, u usage) {
	e := &m.episode
	if delayRatio >= e.delayRatio || u.isOnlyOthers {
		return
	}
	factor := max(math.Pow(delayRatio, decreaseExponent), 1.0/headroomFactor)
	// The rate may be above the usage, which a mild delay tolerates.
	rate := u.inShareRate + factor*min(e.elasticRate, (1+minorFraction)*factor*e.usedRate)
	m.rate, m.severity, e.delayRatio = min(m.rate, rate), max(m.severity, 1-delayRatio), delayRatio
	// A series lowers safeRate once, and the further the later its flushes are. Noise then leaves it near the limit.
	if e.isFirst {
		m.safeRate = rate + max(e.safeRate-rate, 0)*delayRatio*delayRatio
	}
}

// tick ends a period of samples. The rate grows by growthRate per second, unless a queue stands.
// It reports whether in-share work alone keeps a growing queue.
func (m *capacityMeter) tick(t timing, now, period time.Duration, u usage, growthRate float64) (isOverloaded bool) {
	if m.decayNoise(period); growthRate > 0 {
		m.severity *= math.Exp(-divideDurations(period, noiseTimeConstant))
	}
	lowestDelay := m.tickLowestDelay
	if m.tickLowestDelay = 0; lowestDelay > 0 {
		if m.sampledAt = now; m.baseline == 0 || lowestDelay < m.baseline {
			m.baseline = lowestDelay
		}
		if lowestDelay > m.getQueueDelay(t) {
			return m.recordStandingDelay(t, now, lowestDelay) && m.handleStandingDelay(t, now, u)
		}
	}
	if lowestDelay > 0 || now-m.sampledAt > rateTimeConstant {
		m.standingDelay, m.previousDelay = 0, 0
		m.calmRate += (u.inShareRate - m.calmRate) * min(divideDurations(period, rateTimeConstant), 1)
	}
	if m.safeRate < u.inShareRate { // The disk takes at least what it is taking on time.
		m.rate, m.safeRate = max(m.rate, (1+minorFraction)*u.inShareRate), 0
	}
	if growthRate > 0 && m.standingDelay == 0 {
		rate := (u.inShareRate + m.getElasticRate(u)) * math.Exp(growthRate*min(period, settlingTime).Seconds())
		lagFactor := math.Exp(growthRate * headroomFactor * usageTimeConstant.Seconds()) // Of the usage behind the rate.
		m.rate = max(m.rate, min(rate, u.inShareRate+max(u.elasticRate, u.getFloorRate())*(1+minorFraction)*lagFactor))
	}
	return false
}

func (m *capacityMeter) handleStandingDelay(t timing, now time.Duration, u usage) (isOverloaded bool) {
	if !u.isAtFloor() {
		m.startEpisode(t, now, u)
		m.decreaseRate(divideDurations(m.getQueueDelay(t)-t.getTime(shortDelay)/2, m.lastDelay), u)
		m.standingSince, m.standingDelay, m.queuedUntil = now, m.lastDelay, now+settlingTime
		return false
	}
	if now-m.standingSince < settlingTime {
		return false
	}
	isLonger, isOverloaded := m.endStandingPeriod(t, now, u.inShareRate > m.calmRate+floorFraction*u.peakRate)
	if isLonger {
		m.excuseDecreases()
	} else if isOverloaded {
		m.rate, m.safeRate = u.inShareRate/headroomFactor, u.inShareRate
	}
	return isOverloaded
}

// getGrowthRate returns the relative growth per second. A throttled volume shows its limit only by a stall in proportion
// to the excess, so the growth is slow near a known limit, and moderate unless a growing backlog would be refused.
func (m *capacityMeter) getGrowthRate(isUrgent bool) float64 {
	distance := 1.0
	if m.safeRate > 0 {
		distance = min(math.Abs(math.Log(m.rate/m.safeRate)), 1)
	}
	probeRate := probeGrowthRate * math.Pow(1-m.severity, 4)
	switch {
	case isUrgent:
		return probeRate + urgentGrowthRate*distance*distance
	case m.rate > m.safeRate:
		return probeRate + maxGrowthRate*distance*distance/headroomFactor
	default:
		return probeRate + maxGrowthRate*distance
	}
}

// recordIdleTime makes the next floods, which start with a burst, start below the limit.
func (m *capacityMeter) recordIdleTime(now time.Duration, peakRate float64) {
	m.idleAt, m.rate = now, min(m.rate, max((1+minorFraction)*peakRate, initialCapacity))
	if m.safeRate > 0 {
		m.rate = min(m.rate, m.safeRate)
	}
}
