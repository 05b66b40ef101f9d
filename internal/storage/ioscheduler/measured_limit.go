package ioscheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// growthAcceleration is the gain per second of the relative growth per second of a measured limit. The budget reaches the
// measured rate again after 3 s, and seven times that after 12 s.
const growthAcceleration = 0.03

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

	lateFlushes []lateFlush // Since rate was measured, oldest first.
	// unloadedTime is that of the fastest flush. It rises only if the limit has not ended the lateness, so no load raises it.
	unloadedTime time.Duration
	// While every flush is late: the end of the first one, and the time of the fastest.
	lateSince, fastestLateTime time.Duration
}

// recordFlush reports whether a flush that ends at now is late, and if so adjusts the limit.
func (l *measuredLimit) recordFlush(now, delayTarget time.Duration, flush Flush) (isLate bool) {
	const historyTime = 4 * averagingTime
	l.unloadedTime = min(flush.DeviceTime, cmp.Or(l.unloadedTime, delayTarget))
	// A flush may wait for the queue of jobs, or for the sync of the previous one.
	// A lack of processor time delays system calls as it does handoffs.
	if flush.DeviceTime <= l.unloadedTime+max(2*delayTarget, l.unloadedTime)+flush.HandoffTime {
		l.lateSince, l.fastestLateTime = 0, 0
		return false
	}
	l.lateSince, l.fastestLateTime = cmp.Or(l.lateSince, now), min(flush.DeviceTime, cmp.Or(l.fastestLateTime, flush.DeviceTime))
	if now-l.lateSince >= historyTime { // The disk's latency has risen, not its load.
		*l = measuredLimit{unloadedTime: l.fastestLateTime}
		return true
	}
	l.lateFlushes = slices.DeleteFunc(l.lateFlushes, func(late lateFlush) bool { return now-late.end > historyTime })
	if first, found := l.findRegularSeries(now, delayTarget); found {
		l.rate = max(l.total.add(first.total.scale(-1)).getRequiredBandwidth()/(now-first.end).Seconds(), OperationBytes)
		l.growthTime, l.lateFlushes = 0, l.lateFlushes[:0]
	}
	l.lateFlushes = append(l.lateFlushes, lateFlush{now, l.total})
	return true
}

// findRegularSeries returns the first of three late flushes that precede now at equal intervals.
func (l *measuredLimit) findRegularSeries(now, tolerance time.Duration) (first lateFlush, found bool) {
	findNear := func(end time.Duration) (lateFlush, bool) {
		index, _ := slices.BinarySearchFunc(l.lateFlushes, end-tolerance, func(late lateFlush, end time.Duration) int { return cmp.Compare(late.end, end) })
		if index == len(l.lateFlushes) {
			return lateFlush{}, false
		}
		return l.lateFlushes[index], l.lateFlushes[index].end <= end+tolerance
	}
	for _, first := range slices.Backward(l.lateFlushes) {
		if span := now - first.end; span >= averagingTime/2 {
			_, hasSecond := findNear(first.end + span/3)
			if _, hasThird := findNear(now - span/3); hasSecond && hasThird {
				return first, true
			}
		}
	}
	return lateFlush{}, false
}

// growRate raises the limit after elapsed without a late flush. A limit that demand does not approach grows by only 1% a
// second, so that it outlasts a pause of the load, and ends once it is irrelevant.
func (l *measuredLimit) growRate(elapsed time.Duration, demand float64) {
	if l.growthTime += elapsed; l.rate > 2*demand {
		l.growthTime = averagingTime / 2
	}
	if l.rate *= math.Exp(growthAcceleration * l.growthTime.Seconds() * elapsed.Seconds()); l.rate > demand/minShare {
		l.rate = 0
	}
}
