package ioscheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// growthAcceleration is the gain per second of a limit's relative growth per second. The budget reaches the measured
	// rate again after 3 s, and a wrong limit ends after about 7 s.
	growthAcceleration = 0.025
	// seriesLength is the number of equal intervals that random stalls hardly produce, and the number of measurements after
	// which a trial has failed.
	seriesLength = 6
	// maxSeriesTime admits a token bucket that is refilled once a second.
	maxSeriesTime = (seriesLength + 1) * time.Second
)

// lateFlush is the end of a late flush, and the disk's total I/O until then.
type lateFlush struct {
	end   time.Duration
	total load
}

// measuredLimit is the rate that the disk delivered when it was last saturated. It stands for a typical volume of that
// bandwidth, since a stall does not show which resource was scarce. It has no I/O and no clock.
//
// A saturated disk has late flushes at equal intervals: at each refill of its token bucket, or all the time behind a
// queue. Random stalls of the host are not that regular, and less I/O would not prevent them.
type measuredLimit struct {
	rate       float64       // 0 if there is no limit.
	growthTime time.Duration // For which rate has been in use since it was measured.
	total      load

	lateFlushes []lateFlush // Since measuredAt, oldest first.
	// A trial is consecutive measurements. One ends a saturation, so lateness that outlasts a trial has another cause.
	trialCount               int
	measuredRate             float64
	measuredAt               time.Duration
	fastestTime, slowestTime time.Duration // Of the flushes since measuredAt.
	// unloadedTime is that of the fastest flush, and ignoredDelay that of stalls of another cause, until ignoredUntil.
	// Only a failed trial raises them, so no load does.
	unloadedTime, ignoredDelay, ignoredUntil time.Duration
}

// getTolerance returns the time of a flush beyond unloadedTime from which it is late.
func (l *measuredLimit) getTolerance(now, delayTarget time.Duration) time.Duration {
	tolerance := delayTarget
	if l.rate == 0 { // Jobs keep a queue, which a limit would remove.
		tolerance *= 2
	}
	if now < l.ignoredUntil {
		tolerance += l.ignoredDelay
	}
	return max(tolerance, l.unloadedTime) // A flush may wait for the sync of the previous one.
}

// recordFlush measures the limit if a flush that ends at now completes a series.
func (l *measuredLimit) recordFlush(now, delayTarget time.Duration, flush Flush) {
	l.unloadedTime, l.fastestTime = min(l.unloadedTime, flush.DeviceTime), min(l.fastestTime, flush.DeviceTime)
	l.slowestTime = max(l.slowestTime, flush.DeviceTime)
	// A lack of processor time delays system calls as it does handoffs.
	if flush.DeviceTime <= l.unloadedTime+l.getTolerance(now, delayTarget)+flush.HandoffTime {
		return
	}
	l.lateFlushes = slices.DeleteFunc(l.lateFlushes, func(late lateFlush) bool { return now-late.end > maxSeriesTime })
	if first, found := l.findRegularSeries(now, delayTarget/2, flush.DeviceTime); found {
		l.recordMeasurement(now, max(l.total.add(first.total.scale(-1)).getRequiredBandwidth()/(now-first.end).Seconds(), minReferenceRate))
	}
	l.lateFlushes = append(l.lateFlushes, lateFlush{now, l.total})
}

// recordMeasurement sets the limit, or removes it if the trial has failed.
func (l *measuredLimit) recordMeasurement(now time.Duration, rate float64) {
	// A saturated disk is quiet for a while under its limit, and then delivers the same rate again.
	if l.rate == 0 || now-l.measuredAt > 2*averagingTime && rate > l.measuredRate*(1+utilization)/2 {
		l.trialCount = 0
	}
	l.rate, l.measuredRate, l.measuredAt, l.growthTime, l.lateFlushes = rate, rate, now, 0, l.lateFlushes[:0]
	if l.trialCount++; l.trialCount == seriesLength {
		l.rate, l.unloadedTime = 0, l.fastestTime
		l.ignoredDelay, l.ignoredUntil = l.slowestTime-l.fastestTime, now+2*maxSeriesTime
	}
	l.fastestTime, l.slowestTime = math.MaxInt64, 0
}

// findRegularSeries returns the first of the late flushes that precede now at equal intervals, within tolerance.
// Stalls of flushTime that take a negligible part of an interval are no saturation.
func (l *measuredLimit) findRegularSeries(now, tolerance, flushTime time.Duration) (first lateFlush, found bool) {
	intervalCount := time.Duration(seriesLength)
	if l.rate > 0 { // The disk is known to saturate.
		intervalCount /= 2
	}
	hasLateFlush := func(end time.Duration) bool {
		index, _ := slices.BinarySearchFunc(l.lateFlushes, end-tolerance, func(late lateFlush, end time.Duration) int { return cmp.Compare(late.end, end) })
		return index < len(l.lateFlushes) && l.lateFlushes[index].end <= end+tolerance
	}
	for _, first = range slices.Backward(l.lateFlushes) {
		span := now - first.end
		found = span >= averagingTime/2 && float64(flushTime*intervalCount) >= minShare/2*float64(span)
		for index := time.Duration(1); found && index < intervalCount; index++ {
			found = hasLateFlush(first.end + span*index/intervalCount)
		}
		if found {
			break
		}
	}
	return first, found
}

// growRate raises the limit for elapsed, unless a series may have begun. The further it is above the measured rate, the
// faster it grows. A limit that demand does not approach grows slowly, so that it outlasts a pause of the load.
func (l *measuredLimit) growRate(now, elapsed time.Duration, demand float64) {
	if count := len(l.lateFlushes); l.rate == 0 || count > 0 && now-l.lateFlushes[count-1].end < averagingTime/4 {
		return
	}
	if l.growthTime += elapsed; l.rate > 2*demand {
		l.growthTime = averagingTime / 2
	}
	excess := l.rate / l.measuredRate
	if l.rate *= math.Exp(growthAcceleration * l.growthTime.Seconds() * excess * excess * elapsed.Seconds()); l.rate > demand/minShare {
		l.rate = 0
	}
}
