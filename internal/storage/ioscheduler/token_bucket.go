package ioscheduler

import (
	"math"
	"time"
)

const (
	// operationsPerFlush counts the write and the cache flush.
	operationsPerFlush = 2
	// maxFlushInterval bounds the latency that spacing flushes adds.
	maxFlushInterval = 2 * time.Millisecond
	// A bucket is recognized by minPeriodCount consecutive periods between stalls that differ by at most tolerance.
	// One that refills within minPeriod acts like a queue, and is left to the window.
	minPeriodCount = 5
	tolerance      = 0.1
	minPeriod      = 40 * time.Millisecond
	// limitFactor is a new limit over the rate that emptied the bucket.
	limitFactor = 0.85
	// limitGrowthRate is the relative growth of a limit per second. A limit that is 1% too high stalls for 1% of a period.
	limitGrowthRate = 0.005
)

// resourceLimit is the limit of bytes or of operations, for the WAL and the background jobs together.
type resourceLimit struct {
	rate  float64 // Per second; infinite until a bucket is recognized.
	usage int     // Since stallSeries.start.
}

// stallSeries is the latest stalls that have ended at equal intervals.
type stallSeries struct {
	start, end  time.Duration // The ends of the first and of the last stall.
	periodCount int
	stalledTime time.Duration
	lastLength  time.Duration
}

// tokenBucket learns the limits of a volume that serves everything quickly until its tokens are used up, and then
// nothing until the next refill. Such stalls end at equal intervals, which tells them from those of a noisy host
// and of a queue. The usage between them is the bucket's rate.
type tokenBucket struct {
	bytes, operations resourceLimit
	// areBytesSuspected says which bucket is taken for the empty one. A stall does not show that.
	areBytesSuspected bool
	replacedRate      float64 // The suspect's limit before it was last lowered.
	// previousEnd and previousShare are the end and the stalled share of the last complete series.
	previousEnd    time.Duration
	previousShare  float64
	unchangedCount int // Of the consecutive series with that share.
	series         stallSeries
	paidUntil      time.Duration // When operations.rate has paid for the operations so far.
}

func newTokenBucket() tokenBucket {
	unlimited := resourceLimit{rate: math.Inf(1)}
	return tokenBucket{bytes: unlimited, operations: unlimited}
}

func (b *tokenBucket) recordUsage(now time.Duration, cost Cost) {
	b.bytes.usage += cost.Bytes
	b.operations.usage += cost.OperationCount
	paidUntil := max(b.paidUntil, now-maxFlushInterval) + divideByRate(cost.OperationCount, b.operations.rate)
	b.paidUntil = min(paidUntil, now+idleTimeout)
}

func (b *tokenBucket) recordFlush(now, elapsed time.Duration, sizeBytes int) {
	b.recordUsage(now, Cost{sizeBytes, operationsPerFlush + sizeBytes/OperationBytes})
	growth := 1 + limitGrowthRate*elapsed.Seconds()
	b.bytes.rate *= growth
	b.operations.rate *= growth
}

// recordStall accounts for a delayed flush that follows a fast one.
func (b *tokenBucket) recordStall(end, length time.Duration) {
	series := &b.series
	interval := end - series.end
	period := (series.end - series.start) / time.Duration(max(series.periodCount, 1))
	isEarly := interval < minPeriod || float64(interval) < (1-tolerance)*float64(period)
	isLate := series.periodCount > 0 && float64(interval) > (1+tolerance)*float64(period)
	switch {
	case isEarly && length < series.lastLength/2: // A stall of another cause between two of the bucket.
		return
	case isEarly || isLate:
		b.startSeries(end)
	default:
		series.end, series.stalledTime = end, series.stalledTime+length
		if series.periodCount++; series.periodCount == minPeriodCount {
			b.lowerLimit()
			b.startSeries(end)
		}
	}
	series.lastLength = length
}

func (b *tokenBucket) areStallsPeriodic() bool { return b.series.periodCount > 1 }

func (b *tokenBucket) startSeries(now time.Duration) {
	b.series, b.bytes.usage, b.operations.usage = stallSeries{start: now, end: now}, 0, 0
}

func (b *tokenBucket) getSuspect() *resourceLimit {
	if b.areBytesSuspected {
		return &b.bytes
	}
	return &b.operations
}

// lowerLimit ends a series. It limits the suspected resource, or the other one if the evidence clears the suspect.
// A limit that has not shortened the stalls is undone. If neither has, they have another cause, and both are lifted.
func (b *tokenBucket) lowerLimit() {
	series := &b.series
	seconds, stalledShare := (series.end - series.start).Seconds(), float64(series.stalledTime)/float64(series.end-series.start)
	isRepeated := series.start == b.previousEnd && b.previousEnd > 0
	if b.unchangedCount++; !isRepeated || math.Abs(stalledShare-b.previousShare) > tolerance {
		b.unchangedCount = 0
	}
	b.previousEnd, b.previousShare = series.end, stalledShare
	if b.unchangedCount >= 2 {
		b.bytes.rate, b.operations.rate = math.Inf(1), math.Inf(1)
		return
	}
	if b.unchangedCount == 1 {
		b.getSuspect().rate = b.replacedRate
	}
	if isRepeated {
		b.areBytesSuspected = !b.areBytesSuspected
	} else if suspect := b.getSuspect(); float64(suspect.usage)/seconds < suspect.rate {
		b.areBytesSuspected = b.bytes.usage > b.operations.usage*OperationCostBytes
	}
	b.replacedRate = b.getSuspect().rate
	b.getSuspect().rate = limitFactor * float64(max(b.getSuspect().usage, 1)) / seconds
}

// getCostTime returns the time in which what the WAL leaves of the limits pays for cost. The WAL needs all of
// writeRate, but at most the operations of one flush in maxFlushInterval.
func (b *tokenBucket) getCostTime(cost Cost, writeRate float64) time.Duration {
	byteRate := max(b.bytes.rate-writeRate, OperationBytes)
	operationRate := max(b.operations.rate-operationsPerFlush/maxFlushInterval.Seconds(), b.operations.rate/4)
	return max(divideByRate(cost.Bytes, byteRate), divideByRate(cost.OperationCount, operationRate))
}

// getFlushInterval gives the WAL the operations that the background jobs leave.
func (b *tokenBucket) getFlushInterval(now time.Duration) time.Duration {
	return min(max(b.paidUntil-now+divideByRate(operationsPerFlush, b.operations.rate), 0), maxFlushInterval)
}
