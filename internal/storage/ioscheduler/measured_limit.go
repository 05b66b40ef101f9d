package ioscheduler

import (
	"cmp"
	"math"
	"time"
)

var lateGain, xA, xF, xAcc = 20.0, 32e6, 0.85, 1.0

// measuredLimit is a limit below the rate that the disk delivered while the WAL's flushes kept being late, in bytes
// and OperationCostBytes per operation. It corrects a declared limit too. It has no I/O and no clock.
type measuredLimit struct {
	rate float64 // 0 until lateness has lasted.
	// growthTime is the time for which rate has grown since it was measured. The growth accelerates with it.
	growthTime time.Duration
	// unloadedTime is that of the fastest flush. It rises only after rate has left no spare I/O, so no load raises it.
	unloadedTime time.Duration

	// A series of late flushes: the ends of its first and last one, and the I/O since the first.
	seriesStart, seriesEnd time.Duration
	seriesCost             float64
	// timelyEnd is the end of the last flush that was not late, and fastestTime is the least time of a flush since.
	timelyEnd, fastestTime time.Duration
}

// recordFlush adjusts the limit to a flush that ends at now, elapsed after the previous one. usage is the recent rate.
func (l *measuredLimit) recordFlush(now, elapsed, delayTarget time.Duration, flush Flush, usage float64, areJobsWaiting bool) {
	const seriesTime = averagingTime / 2
	l.unloadedTime = min(flush.DeviceTime, cmp.Or(l.unloadedTime, delayTarget))
	// A flush may wait for the sync of the previous one. A lack of processor time delays system calls as it does handoffs.
	if flush.DeviceTime <= l.unloadedTime+max(delayTarget, l.unloadedTime)+flush.HandoffTime {
		l.timelyEnd, l.fastestTime = now, 0
		if maxRate := 2 * (usage + minReferenceRate); l.rate > 0 && l.rate < maxRate {
			if areJobsWaiting {
				elapsed = time.Duration(float64(elapsed) * xAcc)
			}
			l.growthTime += elapsed
			l.rate = min(l.rate*math.Exp((lateGain+xA*l.growthTime.Seconds())*elapsed.Seconds()), maxRate)
		}
		return
	}
	if l.fastestTime == 0 {
		l.timelyEnd = now
	}
	l.fastestTime = min(flush.DeviceTime, cmp.Or(l.fastestTime, flush.DeviceTime))
	if now-l.timelyEnd >= 4*averagingTime { // The disk has become slower, and less load has not helped.
		*l = measuredLimit{unloadedTime: l.fastestTime}
		return
	}
	isNewSeries := now-l.seriesEnd > seriesTime+flush.DeviceTime
	if l.seriesEnd = now; !isNewSeries && now-l.seriesStart >= seriesTime {
		l.rate, l.growthTime, isNewSeries = xF*l.seriesCost/(now-l.seriesStart).Seconds(), 0, true
	}
	if isNewSeries {
		l.seriesStart, l.seriesCost = now, 0
	}
}
