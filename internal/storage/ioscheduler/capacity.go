package ioscheduler

import (
	"cmp"
	"math"
	"time"
)

const (
	// suspectPeriodCount is the number of equal periods between stalled flushes that starts a calibration.
	// One less ends the growth of a budget.
	suspectPeriodCount = 3
	// probeTime is the time in full use after which a budget has grown to the measured limit. It grows ever faster.
	probeTime = 15 * time.Second
	// A disk that has just become slower often recovers soon, so its first growth is 2^loweredSpeedExponent times as fast.
	// Its earlier limit returns when the lower one has grown by recoveryFactor without stalls.
	loweredSpeedExponent = 2
	recoveryFactor       = 1.4
)

// rates has an amount per second for each resource. 0 is unknown.
type rates [resourceCount]float64

// capacity is what is known of a disk's limits. Only what a saturated disk delivers lowers a measured one: in a calibration,
// or while its queue grows.
type capacity struct {
	declared, measured rates
	earlier            rates // The limits that calibrations have lowered.
	// speedExponents are the binary logarithms of the speeds of growth. Each growth that ends in stalls lowers one, down to 0.
	speedExponents [resourceCount]int
	// usedTimes are the times for which the budgets have been in full use since the last stalls at their limits.
	usedTimes     [resourceCount]time.Duration
	flushes       stallSeries
	stallingUntil time.Duration // Shortly after the last evenly spaced stalls.
	queue         queueSeries
	queuedUntil   time.Duration // Shortly after queue has last grown.
	longFlushEnd  time.Duration // Of the last flush that missed the latency target.
	// hasConfirmedOperations is set once flushes have stalled at the measured limit of operations, so that it is not too low.
	hasConfirmedOperations bool
	// total is all I/O so far but the urgent reads, which may have a limit of their own. A running flush counts half,
	// because a stalled one can hold much of a refill.
	total load
}

func (c *capacity) recordCost(cost Cost) { c.total = c.total.add(cost.getLoad()) }

// getProbedLimit returns the measured limit of a resource, raised in order to find a disk that has become faster.
func (c *capacity) getProbedLimit(index int) float64 {
	progress := float64(c.usedTimes[index]) / float64(probeTime)
	return c.measured[index] * math.Pow(utilization, -progress*progress*progress)
}

// growBudget accounts for elapsed time in which the budget of a resource was in full use.
func (c *capacity) growBudget(index int, elapsed time.Duration) {
	c.usedTimes[index] += elapsed << c.speedExponents[index]
	if probed := c.getProbedLimit(index); probed > recoveryFactor*c.measured[index] && c.earlier[index] > 0 {
		c.measured[index], c.usedTimes[index] = max(probed, c.earlier[index]), 0
		c.earlier[index], c.speedExponents[index] = 0, 0
	}
}

// isMeasured reports whether the measured limit of a resource applies, and not the declared one.
func (c *capacity) isMeasured(index int) bool {
	return c.measured[index] > 0 && (c.declared[index] == 0 || c.getProbedLimit(index) < (1-tolerance/2)*c.declared[index])
}

func (c *capacity) getLimits() rates {
	limits := c.declared
	for index := range limits {
		if c.isMeasured(index) {
			limits[index] = c.getProbedLimit(index)
		}
	}
	return limits
}

// getKnownLimit returns the lower of the declared and the measured limit of a resource, without its growth, or 0.
func (c *capacity) getKnownLimit(index int) float64 {
	return min(cmp.Or(c.measured[index], c.declared[index]), cmp.Or(c.declared[index], c.measured[index]))
}

// isAtLimit reports whether the known limit of a resource explains stalls at the delivered rates.
func (c *capacity) isAtLimit(index int, delivered rates) bool {
	limit := c.getKnownLimit(index)
	return limit > 0 && delivered[index] >= (1-tolerance)*limit
}

// confirmsOperations reports whether only the measured limit of operations explains stalls at the delivered rates.
// A filesystem can need no more operations for a flush on new blocks than for any other, so those rates can exceed the limit.
func (c *capacity) confirmsOperations(delivered rates) bool {
	return c.isAtLimit(operationResource, delivered) && !c.isAtLimit(byteResource, delivered) &&
		delivered[operationResource] <= c.getProbedLimit(operationResource)*newBlockFlushOperationCount/flushOperationCount
}

// setMeasuredLimit reports whether limit, which is 0 without a token bucket, is below the known one.
func (c *capacity) setMeasuredLimit(index int, limit float64) (isLowered bool) {
	var limits rates
	limits[index] = limit
	if isLowered = limit > 0 && !c.isAtLimit(index, limits); isLowered && c.getLimits()[index] > 0 {
		c.earlier[index], c.speedExponents[index] = max(c.earlier[index], cmp.Or(c.measured[index], c.declared[index])), loweredSpeedExponent
	}
	c.measured[index], c.usedTimes[index] = limit, 0
	return isLowered
}

// updateCapacity accounts for a flush that ended elapsed after the previous one. Periodic stalls at a known limit end
// the growth of the budget. Below every known limit, they start a calibration.
func (s *Scheduler) updateCapacity(now, elapsed, flushTime time.Duration) {
	c, latencyTarget := &s.capacity, delayTargetDivisor*s.window.delayTarget
	if flushTime >= latencyTarget {
		c.longFlushEnd = now
	}
	if s.calibration.measurement != nil { // It causes the stalls.
		return
	}
	for index := range c.usedTimes {
		if c.isMeasured(index) && s.budget.resources[index].weigh(s.budget.getUsage()) > 1-tolerance {
			c.growBudget(index, min(elapsed, idleTimeout))
		}
	}
	// A disk without a known limit may be shared, and has no grant.
	byteRate, limit := c.queue.recordFlush(now, flushTime, latencyTarget, c.total), c.getKnownLimit(byteResource)
	if limit > 0 && byteRate > minQueueFraction*limit {
		c.queuedUntil = now + averagingTime
		c.setMeasuredLimit(byteResource, min(byteRate, limit))
	}
	if c.flushes.recordOperation(now-flushTime, now, s.getMinStallTime(), c.total) && c.flushes.periodCount >= suspectPeriodCount-1 {
		c.stallingUntil = now + averagingTime
		// Large flushes make the rates of a short series vary. Beyond the budget, a lower limit would slow nothing more.
		delivered, isExplained := c.flushes.getRates(), s.budget.weigh(s.budget.getUsage()) > 1
		c.hasConfirmedOperations = c.hasConfirmedOperations || c.confirmsOperations(delivered)
		for index, measured := range c.measured {
			if !c.isAtLimit(index, delivered) {
				continue
			}
			if c.usedTimes[index] > probeTime/2 {
				c.speedExponents[index] = max(c.speedExponents[index]-1, 0)
			}
			if isExplained = true; measured > 0 {
				c.measured[index], c.usedTimes[index] = max(measured, min(delivered[index], utilization*c.getProbedLimit(index))), 0
			}
		}
		if isExplained {
			c.flushes = stallSeries{}
		} else if s.needsCalibration() {
			c.flushes = stallSeries{}
			s.startCalibration(false)
		}
	}
	s.budget.setLimits(c.getLimits())
}

// needsCalibration judges stalls below the known limits. Short ones do less harm than a calibration, and busy processors
// cause many. A disk without a known limit needs a longer series: other nodes may share it, and the writes delay them all.
func (s *Scheduler) needsCalibration() bool {
	stalls, minPeriodCount := &s.capacity.flushes, suspectPeriodCount
	if s.capacity.getLimits() == (rates{}) {
		minPeriodCount = calibrationPeriodCount
	}
	return stalls.periodCount >= minPeriodCount && !stalls.isSparse() && stalls.stalledTime > 2*s.getMinStallTime()*time.Duration(stalls.periodCount)
}

func (s *Scheduler) getMinStallTime() time.Duration { return s.window.delayTarget * 3 / 2 }
