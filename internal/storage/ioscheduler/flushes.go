package ioscheduler

import (
	"math"
	"slices"
	"time"
)

// idleTimeout is the time without a flush after which the WAL is idle, beyond twice the time of its last one.
const idleTimeout = 100 * time.Millisecond

// SetLatencyTarget sets the commit latency of which background jobs may take a part.
func (s *Scheduler) SetLatencyTarget(latencyTarget time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setLatencyTarget(latencyTarget)
}

func (s *Scheduler) setLatencyTarget(latencyTarget time.Duration) {
	s.window.delayTarget = latencyTarget / delayTargetDivisor
	s.budget.burstTime = s.window.delayTarget
}

// GetJobBytes returns the size for a job of a long sequential transfer: what the WAL writes in the delay target, and
// while a job waits for a thread and for its loop. A flush waits for a whole operation.
func (s *Scheduler) GetJobBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIdle() {
		return maxJobCount * OperationBytes
	}
	sizeBytes := int(s.writeRate * min(s.window.delayTarget+2*s.window.handoffTime, idleTimeout).Seconds())
	if sizeBytes >= OperationBytes {
		return sizeBytes - sizeBytes%OperationBytes
	}
	return max(sizeBytes-sizeBytes%minOperationBytes, minOperationBytes)
}

// IsIdle reports whether the WAL has not flushed recently, so that jobs delay nothing.
func (s *Scheduler) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isIdle()
}

func (s *Scheduler) isIdle() bool { return s.loop.Now() >= s.busyUntil }

// IsCongested reports whether the disk has so little room that postponable work does not keep up with the WAL.
func (s *Scheduler) IsCongested() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isCongested()
}

// IsBusy reports whether further I/O would displace appends: the disk is congested, or the WAL takes over half of its budget.
func (s *Scheduler) IsBusy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.advance(s.loop.Now())
	return s.isCongested() || s.budget.weigh(getTransferLoad(s.budget.walBytes)) > 0.5
}

func (s *Scheduler) isCongested() bool {
	writeTime := divideByRate(OperationBytes, s.getReferenceRate())
	return !s.isIdle() && s.getCostTime(Maintenance, GetSequentialCost(OperationBytes)) > writeTime
}

// HasJobs reports whether a job of priority is queued or running.
func (s *Scheduler) HasJobs(priority Priority) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.classes[priority].runningCount+len(s.classes[priority].queue) > 0
}

// IsContended reports whether jobs wait for a disk that has no room for more, so that fewer WAL flushes would help them.
func (s *Scheduler) IsContended() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.window.size < 1 && s.isWindowFull()
}

func (s *Scheduler) isWindowFull() bool {
	return slices.ContainsFunc(s.classes[:], func(class class) bool { return s.isBlockedByWindow(&class) })
}

// Flush is a flush of the WAL that has ended.
type Flush struct {
	SizeBytes int
	// DeviceTime was spent in system calls, and HandoffTime in waiting for a thread and for the event loop.
	DeviceTime, HandoffTime time.Duration
	Baseline                time.Duration // The time of a flush on the unloaded disk.
}

// RecordFlush adjusts the limits to flush.
func (s *Scheduler) RecordFlush(flush Flush) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, sizeBytes, flushTime := s.loop.Now(), flush.SizeBytes, flush.DeviceTime
	elapsed := now - s.lastFlush
	s.lastFlush, s.busyUntil = now, now+idleTimeout+2*flushTime
	decay := math.Exp(-elapsed.Seconds())
	s.writeRate, s.transferRate = decay*s.writeRate+float64(sizeBytes), decay*s.transferRate+float64(sizeBytes)
	isWindowFull := s.isWindowFull()
	s.window.recordBaseline(elapsed, flush.Baseline)
	s.window.recordHandoff(elapsed, flush.HandoffTime)
	s.window.adjustSize(elapsed, flushTime, isWindowFull)
	s.capacity.recordCost(Cost{Bytes: sizeBytes / 2})
	s.updateCapacity(now, elapsed, flushTime)
	hadFlushQueue := s.hasFlushQueue
	s.hasFlushQueue = s.window.isQueued(flushTime) && s.writeRate > s.transferRate/2
	if isWindowFull || hadFlushQueue && !s.hasFlushQueue && len(s.classes[CatchUp].queue) > 0 {
		s.startJobs()
	}
}

// SetElasticRate states the bytes per second that floods and imports write to the WAL. Sorts get at least that rate.
func (s *Scheduler) SetElasticRate(elasticRate float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.elasticRate = elasticRate
}

// GetWriteRate returns the bytes that the WAL has synced in about the second before its last flush.
func (s *Scheduler) GetWriteRate() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeRate
}
