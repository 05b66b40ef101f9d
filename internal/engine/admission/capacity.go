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
	rate       float64
	isMeasured bool
	changedAt  time.Duration // Of the last measurement, or its end.
	// lifetime is how long the last measurement holds at least. It grows while each one that is dropped is repeated at once.
	lifetime time.Duration
	// provenRate is the throughput up to which late commits count as noise.
	provenRate float64
	// loadedAt is when the load last exceeded the capacity, or the elastic rate its floor.
	loadedAt time.Duration

	// pathDelay is the delay without a queue. Any faster commit lowers it, and it rises only if less load has not cured a delay.
	pathDelay time.Duration
	// measuredDelay is the lowest delay at the last measurement, until a commit is on time. Otherwise it is 0.
	measuredDelay time.Duration

	// noiseSeconds is the late time of the last seconds. A path counts as noisy until it has been observed.
	noiseSeconds float64
	// congestionDeadline is when congestion counts as lasting. On a path that has often been late, that takes longer.
	congestionDeadline time.Duration
}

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
	if delay > s.getLateDelay() {
		m.current.hasLateCommit = true
	} else {
		m.measuredDelay = 0
	}
}

// measureCapacity evaluates the samples after each new one.
func (s *Scheduler) measureCapacity(now time.Duration) {
	m := &s.capacity
	later, earlier := m.getHalves()
	period := later.duration + earlier.duration
	standingDelay, wasMeasured := later.getStandingDelay(), m.isMeasured
	if later.totalBytes == 0 { // A stall says nothing about the capacity.
		return
	}
	m.noiseSeconds *= math.Exp(-divideDurations(m.finished[0].duration, retryPeriod/2))
	isAboveBound := !wasMeasured && s.total.PointRate > m.provenRate && (later.hasLateCommit || s.own.PointWeight > 0)
	if standingDelay <= s.getLateDelay() && !isAboveBound {
		m.congestionDeadline = now + period - m.finished[0].duration/2 + min(convertToDuration(m.noiseSeconds), MaxQueueTime)
	}
	if !s.isAtElasticFloor() || wasMeasured && s.total.PointRate > m.rate*(1+floorFraction) {
		m.loadedAt = now
	}
	switch {
	case wasMeasured && now-m.changedAt < period+2*m.measuredDelay: // The commits precede the measurement.
	case m.measuredDelay > 0 && (later.lowestDelay-m.measuredDelay).Abs() < m.measuredDelay/4:
		m.pathDelay, s.elastic.lateFraction = later.lowestDelay, 0
		m.dropMeasurement(now)
	case now >= m.congestionDeadline && isSaturated(later, earlier):
		s.recordSaturation(now, later, earlier)
	case later.hasLateCommit && now-m.loadedAt > period && standingDelay <= s.getLateDelay():
		m.pathDelay = max(m.pathDelay, min(later.lowestDelay, earlier.lowestDelay, s.getTime(lateTime)))
		if wasMeasured && now-m.changedAt > m.lifetime {
			m.dropMeasurement(now)
		}
	}
	hasQueue := standingDelay > m.pathDelay+s.getTime(pacingTime)
	if !hasQueue && !later.hasLateCommit {
		m.provenRate = max(m.provenRate, s.total.SustainedRate/utilization)
		m.rate = max(m.rate, utilization*s.total.SustainedRate)
	}
	if !m.isMeasured && standingDelay > s.getLateDelay() {
		m.rate = min(max(m.rate, m.provenRate), max(s.total.PointRate, s.total.SustainedRate, minCapacity)/utilization)
	} else if !m.isMeasured && !hasQueue {
		m.rate = max(m.provenRate, s.total.PointRate/utilization)
	}
}

// isSaturated reports whether the backlog does not drain, and the throughput has stopped growing.
func isSaturated(later, earlier sample) bool {
	return float64(later.lowestBacklog) > utilization*float64(earlier.lowestBacklog) &&
		utilization*later.getRate(later.totalBytes) < earlier.getRate(earlier.totalBytes)
}

// recordSaturation sets the capacity to a part of the throughput, so that the queue drains.
func (s *Scheduler) recordSaturation(now time.Duration, later, earlier sample) {
	m, e, both := &s.capacity, &s.elastic, later.merge(earlier)
	rate := utilization * (s.total.PointRate - s.own.PointRate + both.getRate(both.pointBytes))
	if m.isMeasured {
		rate = min(rate, utilization*m.rate)
		e.rate = min(e.rate, rate)
	} else {
		if m.lifetime = min(4*m.lifetime, retryPeriod); now-m.changedAt > recoveryTime || m.lifetime == 0 {
			m.lifetime = 2 * both.duration
		}
		e.rate, e.lateFraction = rate, min(e.lateFraction, maxLateFraction/2)
	}
	m.rate = max(rate, floorFraction*m.rate, minCapacity)
	m.provenRate = m.rate
	m.isMeasured, m.changedAt, m.measuredDelay = true, now, later.lowestDelay
}

func (m *capacityMeter) dropMeasurement(now time.Duration) {
	m.rate, m.isMeasured, m.changedAt, m.measuredDelay = m.rate/(utilization*utilization), false, now, 0
	m.congestionDeadline = now + rateTimeConstant
}

// hasGrowthCredit reports whether the in-share band may exceed its rate. While the capacity is not measured, it may
// have as much outstanding as was committed in the last getGrowthTime, so it grows until its delay reaches that time.
func (g *Group) hasGrowthCredit() bool {
	s := g.scheduler
	return !s.capacity.isMeasured && !g.hasLateMember && float64(s.outstandingBytes[InShare]) < s.recentCommitBytes
}

func (s *Scheduler) getGrowthTime() time.Duration {
	return max(s.getTime(queueTime), s.capacity.pathDelay*3/2)
}
