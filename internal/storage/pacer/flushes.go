package pacer

import (
	"math"
	"slices"
	"time"
)

// idleTimeout is the time without a flush after which the WAL is idle, beyond twice the time of its last one.
const idleTimeout = 100 * time.Millisecond

// SetLatencyTarget sets the commit latency of which background jobs may take a part.
func (p *Pacer) SetLatencyTarget(latencyTarget time.Duration) {
	p.window.delayTarget = latencyTarget / delayTargetDivisor
}

// GetJobBytes returns the size for a job of a long sequential transfer: what the WAL writes in the delay target. A
// flush waits for a whole operation, and each job waits for a turn of the event loop.
func (p *Pacer) GetJobBytes() int {
	if p.IsIdle() {
		return maxJobCount * OperationBytes
	}
	sizeBytes := int(p.writeRate * min(p.window.delayTarget, idleTimeout).Seconds())
	if sizeBytes >= OperationBytes {
		return sizeBytes - sizeBytes%OperationBytes
	}
	return max(sizeBytes-sizeBytes%minOperationBytes, minOperationBytes)
}

// GetFlushInterval returns the least time between the starts of two small WAL flushes. It is 0 unless operations are scarce.
func (p *Pacer) GetFlushInterval() time.Duration { return p.bucket.getFlushInterval(p.loop.Now()) }

// IsIdle reports whether the WAL has not flushed recently, so that jobs delay nothing.
func (p *Pacer) IsIdle() bool { return p.loop.Now() >= p.busyUntil }

// IsCongested reports whether the disk has so little room that sorts do not keep up with the WAL.
func (p *Pacer) IsCongested() bool {
	writeTime := divideByRate(OperationBytes, p.getReferenceRate())
	return !p.IsIdle() && p.getCostTime(Sort, GetSequentialCost(OperationBytes)) > writeTime
}

// HasJobs reports whether a job of priority is queued or running.
func (p *Pacer) HasJobs(priority Priority) bool {
	return p.classes[priority].runningCount+len(p.classes[priority].queue) > 0
}

// IsContended reports whether jobs wait for a disk that has no room for more, so that fewer WAL flushes would help them.
func (p *Pacer) IsContended() bool { return p.window.size < 1 && p.isWindowFull() }

func (p *Pacer) isWindowFull() bool {
	return slices.ContainsFunc(p.classes[:], func(class class) bool { return p.isBlockedByWindow(&class) })
}

// Flush is a flush of the WAL that has ended.
type Flush struct {
	SizeBytes int
	// DeviceTime was spent in system calls, and HandoffTime in waiting for a thread and for the event loop.
	DeviceTime, HandoffTime time.Duration
	Baseline                time.Duration // The time of a flush on the unloaded disk.
}

// RecordFlush adjusts the limits to flush.
func (p *Pacer) RecordFlush(flush Flush) {
	now, sizeBytes, flushTime := p.loop.Now(), flush.SizeBytes, flush.DeviceTime
	elapsed := now - p.lastFlush
	p.lastFlush, p.busyUntil = now, now+idleTimeout+2*flushTime
	decay := math.Exp(-elapsed.Seconds())
	p.writeRate, p.transferRate = decay*p.writeRate+float64(sizeBytes), decay*p.transferRate+float64(sizeBytes)
	isWindowFull := p.isWindowFull()
	p.window.recordBaseline(elapsed, flush.Baseline)
	p.window.recordHandoff(elapsed, flush.HandoffTime)
	p.bucket.recordFlush(now, elapsed, sizeBytes)
	isDelayed := p.window.getExcess(flushTime) > 0
	isStall := isDelayed && !p.wasDelayed && p.window.size <= 1 // Under a larger window, the cause can be a queue.
	if p.wasDelayed = isDelayed; isStall {
		p.bucket.recordStall(now, flushTime)
	}
	if !isStall || !p.bucket.areStallsPeriodic() { // A smaller window would end the series, and then cause the next one.
		p.window.adjustSize(elapsed, flushTime, isWindowFull)
	}
	if isWindowFull {
		p.startJobs()
	}
}
