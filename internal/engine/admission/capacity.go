package admission

import (
	"math"
	"time"
)

// capacityMeter measures the point cost per second that the shares of all leaders on a disk divide.
//
// Until the disks have been saturated, the capacity is only a lower bound, no tenant exceeds its share, and the in-share
// band grows for as long as commits keep up. Lasting congestion makes it a part of the throughput. A measurement is
// dropped if the lower load has not cured the delay, so a long or noisy path lowers no share for long.
type capacityMeter struct {
	sampler
	rate           float64
	isMeasured     bool
	changedAt      time.Duration // Of the last measurement, or its end.
	announcedUntil time.Duration // Until when the neighbors are told of it.
	// lifetime is how long the last measurement holds at least. It grows while each one that is dropped is repeated at once.
	lifetime time.Duration
	// provenRate is the throughput up to which late commits count as noise.
	provenRate  float64
	earlierRate float64 // provenRate before the last measurement.

	// pathDelay is the delay without a queue. Any faster commit lowers it, and it rises only if less load has not cured a delay.
	pathDelay time.Duration
	// measuredDelay is the lowest delay at the last measurement, until a commit is on time. Otherwise it is 0.
	measuredDelay time.Duration

	// noiseSeconds is the late time of the last seconds. A path counts as noisy until it has been observed.
	noiseSeconds float64
	// congestedTime rises during congestion and falls otherwise. It must outlast the samples and noiseTime, which
	// follows noiseSeconds while there is no congestion.
	congestedTime, noiseTime time.Duration
}

// isQuiet reports whether the path had hardly been late before the congestion.
func (m *capacityMeter) isQuiet(period time.Duration) bool { return m.noiseTime < period }

// getLateDelay returns the age from which an uncommitted append is late.
func (s *Scheduler) getLateDelay() time.Duration {
	return max(s.getTime(lateTime), s.capacity.pathDelay+max(s.getTime(queueTime), s.capacity.pathDelay/2))
}

func (s *Scheduler) sampleCommit(delay time.Duration, pointBytes, totalBytes int) {
	m := &s.capacity
	m.current.pointBytes, m.current.totalBytes = m.current.pointBytes+pointBytes, m.current.totalBytes+totalBytes
	m.current.lowestDelay = min(m.current.lowestDelay, delay)
	if m.pathDelay == 0 || delay < m.pathDelay {
		m.pathDelay = delay
	}
	if delay <= s.getLateDelay() {
		m.measuredDelay = 0
	}
}

// measureCapacity evaluates the samples after each new one.
func (s *Scheduler) measureCapacity(now time.Duration) {
	m := &s.capacity
	later, earlier := m.getHalves()
	if later.totalBytes == 0 { // A stall says nothing about the capacity.
		return
	}
	period, throughput := later.duration+earlier.duration, s.total.PointRate
	isStanding := later.getStandingDelay(s.own.SustainedRate) > s.getLateDelay()
	isUnproven := !m.isMeasured && throughput > m.provenRate
	m.noiseSeconds *= math.Exp(-divideDurations(m.finished[0].duration, recoveryTime))
	if isStanding || !m.isMeasured && s.own.PointWeight > 0 || isUnproven && (later.lateTime > later.duration/2 || later.lateTime > 0 && m.isQuiet(period)) {
		m.congestedTime += m.finished[0].duration
	} else if m.congestedTime = max(m.congestedTime-m.finished[0].duration, 0); m.congestedTime == 0 {
		m.noiseTime = min(convertToDuration(2*m.noiseSeconds), MaxQueueTime)
	}
	isIncurable := later.lateTime > 0 && !isStanding && s.isAtElasticFloor() && m.noiseSeconds > later.duration.Seconds()
	switch {
	case m.isMeasured && now-m.changedAt < period+2*m.measuredDelay: // The commits precede the measurement.
	case m.measuredDelay > 0 && (later.lowestDelay-m.measuredDelay).Abs() < m.measuredDelay/4:
		m.pathDelay, s.elastic.lateFraction, m.provenRate = later.lowestDelay, 0, m.earlierRate
		m.dropMeasurement(now)
	case isUnproven && later.lateTime > 0 && s.hasDeepBacklog(later), m.congestedTime > period-m.finished[0].duration/2+m.noiseTime && isSaturated(later, earlier):
		s.recordSaturation(now, later, s.estimateCapacity())
		m.announcedUntil = now + period
	case !m.isMeasured && s.total.NewCapacity > 0:
		s.recordSaturation(now, later, s.total.NewCapacity)
	case m.isMeasured && isIncurable && now-m.changedAt > m.lifetime && throughput < m.rate*(1+floorFraction):
		m.dropMeasurement(now)
	case m.isMeasured && throughput > m.rate && now-s.waitedAt > retryPeriod: // More than the capacity is served without a wait.
		m.dropMeasurement(now)
	}
	s.raiseCapacity(later)
}

// raiseCapacity counts the throughput of samples without a queue as capacity.
func (s *Scheduler) raiseCapacity(later sample) {
	m, standingDelay := &s.capacity, later.getStandingDelay(s.own.SustainedRate)
	hasQueue := standingDelay > m.pathDelay+s.getTime(pacingTime)
	switch {
	case hasQueue || later.lateTime > 0:
	case m.isMeasured:
		m.rate = max(m.rate, utilization*s.total.SustainedRate)
		m.provenRate = m.rate
	default:
		m.provenRate = max(m.provenRate, s.total.SustainedRate/utilization)
	}
	if !m.isMeasured && standingDelay > s.getLateDelay() {
		m.rate = min(max(m.rate, m.provenRate), max(s.total.PointRate, s.total.SustainedRate, minCapacity)/utilization)
	} else if !m.isMeasured && !hasQueue {
		m.rate = max(m.provenRate, s.total.PointRate/utilization, utilization*s.total.TotalRate)
	}
}

// hasDeepBacklog reports whether more is unanswered than one stall explains. On a quiet path, a stall is not expected.
func (s *Scheduler) hasDeepBacklog(later sample) bool {
	rate, backlogBytes := later.getRate(later.pointBytes), min(later.lowestBacklog, s.backlogBytes)
	if s.capacity.isQuiet(later.duration) {
		backlogBytes = s.backlogBytes
	}
	return rate > s.own.SustainedRate && float64(backlogBytes) > rate*(s.getLateDelay()+s.getTime(sampleTime)).Seconds()
}

// isSaturated reports whether the backlog does not drain, and the throughput has stopped growing.
func isSaturated(later, earlier sample) bool {
	return float64(later.lowestBacklog) > utilization*float64(earlier.lowestBacklog) &&
		utilization*later.getRate(later.totalBytes) < earlier.getRate(earlier.totalBytes)
}

// estimateCapacity returns a rate below the throughput, so that the queue drains.
func (s *Scheduler) estimateCapacity() float64 {
	m, rate := &s.capacity, utilization*s.total.PointRate
	if m.isMeasured {
		return min(rate, utilization*m.rate)
	}
	// Throughput above the proven rate includes the burst of a throttled volume. The elastic rate finds what is left out.
	return max(min(rate, m.provenRate), utilization*rate)
}

func (s *Scheduler) recordSaturation(now time.Duration, later sample, rate float64) {
	m, e := &s.capacity, &s.elastic
	if m.isMeasured {
		e.rate = min(e.rate, rate)
	} else {
		if m.lifetime = min(4*m.lifetime, retryPeriod); now-m.changedAt > recoveryTime || m.lifetime == 0 {
			m.lifetime = 2 * later.duration
		}
		e.rate, e.lateFraction = rate, min(e.lateFraction, maxLateFraction/4)
	}
	m.earlierRate, m.rate, m.noiseSeconds = m.provenRate, max(rate, floorFraction*m.rate, minCapacity), 0
	m.congestedTime, s.waitedAt = 0, now
	m.provenRate, m.isMeasured, m.changedAt, m.measuredDelay = m.rate, true, now, later.lowestDelay
}

func (m *capacityMeter) dropMeasurement(now time.Duration) {
	m.rate, m.isMeasured, m.changedAt, m.measuredDelay = max(m.rate/(utilization*utilization), m.provenRate), false, now, 0
	m.congestedTime, m.noiseTime = 0, rateTimeConstant
}

// hasGrowthCredit reports whether the in-share band may exceed its rate. While the capacity is not measured, it may
// have as much outstanding as was committed in the last getGrowthTime, so it grows until its delay reaches that time.
func (g *Group) hasGrowthCredit() bool {
	s, m := g.scheduler, &g.scheduler.capacity
	hasMetLimit := m.current.lateTime+m.finished[0].lateTime > 0 && m.isQuiet(s.getTime(stallTime))
	return !m.isMeasured && !hasMetLimit && !g.hasLateMember && float64(s.outstandingBytes[InShare]) < s.recentCommitBytes
}

func (s *Scheduler) getGrowthTime() time.Duration {
	return max(s.getTime(queueTime), s.capacity.pathDelay*3/2)
}
