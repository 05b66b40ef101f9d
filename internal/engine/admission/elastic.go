package admission

import (
	"cmp"
	"math"
	"time"
)

// elasticController limits floods and imports by the late time: the time during which an append that admission has
// not delayed is uncommitted for longer than getLateDelay. For Poisson arrivals, its fraction is that of the late commits.
//
// The elastic rate falls in late time and grows otherwise, the more slowly the more time has recently been late.
// So that fraction settles near 0.5% on any device, or the elastic rate is at its floor.
type elasticController struct {
	// rate is the limit of the cost per second of all leaders on a disk. The elastic rate is what in-share appends leave of it.
	rate         float64
	lateFraction float64
	lateRate     float64       // The throughput at the start of the last late time. The rate grows slowly near it.
	lateUntil    time.Duration // The end of the late time that has been counted.
	// noiseDelay is added to getLateDelay. It rises only by late time that remains after the elastic rate has been at its
	// floor since raisedAt, so elastic work does not raise it, and it decays.
	noiseDelay, raisedAt time.Duration
	// parts has the parts of the elastic rate that this scheduler's OverShare and Bulk bands get.
	parts [bandCount]float64
}

func (s *Scheduler) getFloorRate() float64 { return floorFraction * s.capacity.rate }

// getElasticRate returns the cost per second of floods and imports, for all leaders on a disk.
// All use the lowest limit, so that weights hold across them.
func (s *Scheduler) getElasticRate() float64 {
	return max(min(s.elastic.rate, cmp.Or(s.total.RateLimit, unlimitedRate))-s.total.InShareRate, s.getFloorRate())
}

func (s *Scheduler) isAtElasticFloor() bool {
	return s.hasElasticDemand() && s.getElasticRate() < s.getFloorRate()/utilization
}

func (s *Scheduler) hasElasticDemand() bool { return s.total.PointWeight+s.total.BulkWeight > 0 }

// recordLateTime lowers the elastic rate for the commit at now of an append that arrived at arrivedAt.
func (s *Scheduler) recordLateTime(now, arrivedAt time.Duration) {
	e := &s.elastic
	lateSeconds := (now - max(arrivedAt+s.getLateDelay()+e.noiseDelay, e.lateUntil)).Seconds()
	if lateSeconds <= 0 {
		return
	}
	isNewStall := now-e.lateUntil > s.getTime(stallTime)
	e.lateUntil = now
	s.capacity.current.lateTime += convertToDuration(lateSeconds)
	if s.capacity.isMeasured && arrivedAt < s.capacity.changedAt+s.getTime(stallTime) { // The queue of the measurement is draining.
		return
	}
	if !s.hasElasticDemand() || s.isAtElasticFloor() {
		s.capacity.noiseSeconds += lateSeconds
	}
	if !s.hasElasticDemand() {
		return
	}
	if s.isAtElasticFloor() && now-e.raisedAt > rateTimeConstant {
		e.noiseDelay = min(scaleDuration(now-arrivedAt, 1/utilization)-s.getLateDelay(), e.noiseDelay+s.latencyTarget)
		e.lateFraction, e.lateRate = min(e.lateFraction, maxLateFraction/4), 0
		return
	}
	if isNewStall {
		e.lateRate = min(s.total.InShareRate+s.getElasticRate(), s.total.TotalRate)
	}
	lateSeconds = min(lateSeconds, math.Ln2/responseRate) // One stall at most halves the rate.
	e.rate = s.total.InShareRate + max(s.getElasticRate()*math.Exp(-responseRate*lateSeconds), s.getFloorRate())
	e.lateFraction = min(e.lateFraction+lateSeconds/recoveryTime.Seconds(), maxLateFraction)
}

// updateElasticRate raises the rate while it is used, and divides it by the weights that wait.
func (s *Scheduler) updateElasticRate(elapsed time.Duration) {
	e, seconds := &s.elastic, min(elapsed, s.getTime(stallTime)).Seconds()
	e.noiseDelay = scaleDuration(e.noiseDelay, math.Exp(-divideDurations(elapsed, retryPeriod)))
	if !s.isAtElasticFloor() {
		e.raisedAt = s.tickedAt + elapsed
	}
	if s.hasElasticDemand() {
		e.lateFraction *= math.Exp(-seconds / recoveryTime.Seconds())
		growth := math.Exp(seconds * growthRate * min(math.Exp(-6*e.lateFraction/maxLateFraction), 0.02+math.Abs(1-e.lateRate/e.rate)))
		elasticRate, usedRate := max(e.rate-s.total.InShareRate, s.getFloorRate()), s.total.TotalRate-s.total.InShareRate
		e.rate = s.total.InShareRate + max(elasticRate, min(elasticRate*growth, 1.5*usedRate))
	}
	parts := [bandCount]float64{
		InShare:   max(divideWeight(s.own.GuaranteedRate, s.total.GuaranteedRate, 0), min(s.total.PointWeight, 1)*floorFraction/s.leaderCount, (1-s.total.PointWeight)/s.leaderCount),
		OverShare: divideWeight(s.own.PointWeight, s.total.PointWeight, 1/s.leaderCount),
		Bulk:      divideWeight(s.own.BulkWeight, s.total.BulkWeight, 1/s.leaderCount),
	}
	for band, part := range parts { // The neighbors' weights are older than this scheduler's, and all are samples.
		e.parts[band] = part + (e.parts[band]-part)*math.Exp(-seconds/s.getSeconds(stallTime))
	}
}

// getBandRate returns the cost per second of this scheduler's OverShare or Bulk band.
func (s *Scheduler) getBandRate(band Band) float64 {
	// A burst of in-share appends displaces elastic work before the averages show it.
	rate := s.getElasticRate() - s.leaderCount*max(s.recentInShareBytes/s.getSeconds(sampleTime)-s.own.InShareRate, 0)
	switch {
	case band == OverShare && !s.hasLastingBacklog(): // The backlog of an election must drain while the old leader catches up.
	case s.starvesCatchUp:
		rate = 0
	case s.isCatchingUp:
		rate *= bulkFraction
	}
	rate = max(rate, s.getFloorRate()) * s.elastic.parts[band]
	switch {
	case band == OverShare && s.total.BulkWeight > 0:
		return rate * (1 - bulkFraction)
	case band == Bulk && s.total.PointWeight > 0:
		return rate * bulkFraction
	default:
		return rate
	}
}
