package ioscheduler

import (
	"cmp"
	"math"
	"time"
)

// lateGain is the relative decrease of the spare part of a measured limit per second of late flushes.
var lateGain, xA, xF, xAcc = 20.0, 32e6, 0.85, 1.0

// measuredLimit is the rate of I/O above which the WAL's flushes are late, in bytes and OperationCostBytes per
// operation. It corrects a declared limit too. It has no I/O and no clock.
//
// It increases additively and decreases multiplicatively, so late time tends to minReferenceRate / (lateGain * spare rate).
// Stalls of another cause therefore lower the spare rate in proportion, and do not drive it to a floor.
type measuredLimit struct {
	rate float64 // 0 until a flush has been late.
	// growthTime is the time for which rate has grown since the last late flush. The growth accelerates with it.
	growthTime time.Duration
	// unloadedTime is that of the fastest flush. It rises only after rate has left no spare I/O, so no load raises it.
	unloadedTime time.Duration
	// Of the latest flushes, which have all been late: their total time and the fastest one.
	lateSeriesTime, lateSeriesMinimum time.Duration
}

// recordFlush adjusts the limit to a flush that has ended elapsed after the previous one.
func (l *measuredLimit) recordFlush(flush Flush, elapsed, delayTarget time.Duration, usage float64) {
	l.unloadedTime = min(flush.DeviceTime, cmp.Or(l.unloadedTime, delayTarget))
	// A flush may wait for the sync of the previous one.
	tolerance := max(delayTarget, l.unloadedTime)
	lateTime := min(max(flush.DeviceTime-l.unloadedTime-tolerance, 0), elapsed)
	if l.extendLateSeries(lateTime > 0, flush.DeviceTime, elapsed) >= 2*averagingTime {
		*l = measuredLimit{unloadedTime: l.lateSeriesMinimum} // The disk has become slower, and less load has not helped.
		return
	}
	// A lack of processor time delays system calls as it does handoffs, and less I/O would not help.
	lateTime -= min(max(flush.HandoffTime-tolerance, 0), elapsed)
	if lateTime > 0 && l.rate == 0 {
		l.rate = max(usage, minReferenceRate)
	}
	if l.rate == 0 {
		return
	}
	if lateTime > 0 {
		l.rate = min(l.rate, max(l.rate*math.Exp(-lateGain*lateTime.Seconds()*min(usage/l.rate, 1)), xF*usage))
		l.growthTime = 0
	} else if maxRate := 2 * (usage + minReferenceRate); l.rate < maxRate {
		l.growthTime += elapsed
		l.rate = min(l.rate*math.Exp(xA*(1+xAcc*l.growthTime.Seconds())*elapsed.Seconds()), maxRate)
	}
}

// extendLateSeries returns the time for which every flush has been late.
func (l *measuredLimit) extendLateSeries(isLate bool, flushTime, elapsed time.Duration) time.Duration {
	if !isLate {
		l.lateSeriesTime = 0
		return 0
	}
	if l.lateSeriesTime == 0 || flushTime < l.lateSeriesMinimum {
		l.lateSeriesMinimum = flushTime
	}
	l.lateSeriesTime += elapsed
	return l.lateSeriesTime
}
