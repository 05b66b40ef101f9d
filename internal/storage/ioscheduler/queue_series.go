package ioscheduler

import "time"

// minQueueFraction is the least part of its known limit that a growing queue delivers. Stalls in a row deliver less.
const minQueueFraction = 1.0 / 8

// minQueueSlope is the least rise of the flush time per second of a growing queue: a fifth of what arrives is not stored.
// A slower rise can be a rising latency, at which the disk still stores all that arrives.
const minQueueSlope = 0.2

// queueSeries recognizes a volume that gets more bytes than it can store. Its longest flush time then keeps rising in
// steps, none of which is a stall. A longer latency raises that time only once, and a stall at once.
type queueSeries struct {
	start, firstTime time.Duration // The end and the duration of the first long flush.
	startTotal       load          // capacity.total at start.
	stepEnd          time.Duration // The end of the longest flush.
	longestTime      time.Duration
	stepCount        int
}

// recordFlush adds a flush that has ended, and returns the bytes per second that the disk has delivered while its queue
// grew, or 0. A flush is long from minTime on.
func (q *queueSeries) recordFlush(now, flushTime, minTime time.Duration, total load) (byteRate float64) {
	switch {
	case flushTime < minTime:
		*q = queueSeries{}
	case flushTime >= stallFactor*q.longestTime || now-flushTime > q.stepEnd+q.longestTime+idleTimeout:
		*q = queueSeries{start: now, firstTime: flushTime, startTotal: total, stepEnd: now, longestTime: flushTime}
	case float64(flushTime) > (1+tolerance)*float64(q.longestTime): // Overlapping flushes end together, and the later ones are shorter.
		q.stepEnd, q.longestTime, q.stepCount = now, flushTime, q.stepCount+1
		isSteep := float64(flushTime-q.firstTime) >= minQueueSlope*float64(now-q.start)
		if isSteep && q.stepCount >= suspectPeriodCount && now-q.start >= averagingTime && flushTime >= max(2*q.firstTime, maxBurstTime) {
			byteRate = (total.bytes - q.startTotal.bytes) / (now - q.start).Seconds()
			*q = queueSeries{}
		}
	}
	return byteRate
}
