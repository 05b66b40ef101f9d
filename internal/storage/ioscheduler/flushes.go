package ioscheduler

import (
	"slices"
	"time"
)

// delayTargetDivisor is the latency target over budget.delayTarget.
const delayTargetDivisor = 5

// SetLatencyTarget sets the commit latency of which other work may take a part.
func (s *Scheduler) SetLatencyTarget(latencyTarget time.Duration) {
	s.budget.delayTarget = latencyTarget / delayTargetDivisor
}

// StartFlush counts a WAL flush of sizeBytes, and returns the least time until the start of the next one.
func (s *Scheduler) StartFlush(sizeBytes int, hasNewBlocks bool) time.Duration {
	operationCount := float64(flushOperationCount)
	if hasNewBlocks {
		operationCount = newBlockFlushOperationCount
	}
	s.budget.chargeFlush(s.loop.Now(), sizeBytes, operationCount)
	return s.budget.getFlushInterval(operationCount)
}

// Flush is a flush of the WAL that has ended.
type Flush struct {
	// DeviceTime was spent in system calls, and HandoffTime in waiting for a thread and for the event loop.
	DeviceTime, HandoffTime time.Duration
}

// RecordFlush adjusts the measured limit to flush.
func (s *Scheduler) RecordFlush(flush Flush) {
	now := s.loop.Now()
	elapsed := min(now-s.lastFlush, averagingTime)
	s.lastFlush, s.busyUntil = now, now+averagingTime+2*flush.DeviceTime
	if s.budget.recordFlush(now, flush, elapsed); s.IsContended() {
		s.startJobs()
	}
}

// GetJobBytes returns the size for a job of a long sequential transfer: what the WAL writes in the delay target. A
// flush waits for a whole operation, and each job waits for a turn of the event loop.
func (s *Scheduler) GetJobBytes() int {
	if s.IsIdle() {
		return maxJobCount * OperationBytes
	}
	sizeBytes := int(s.budget.walBytes * min(s.budget.delayTarget, averagingTime).Seconds())
	if sizeBytes >= OperationBytes {
		return sizeBytes - sizeBytes%OperationBytes
	}
	return max(sizeBytes-sizeBytes%minOperationBytes, minOperationBytes)
}

// IsIdle reports whether the WAL has not flushed recently, so that jobs delay nothing.
func (s *Scheduler) IsIdle() bool { return s.loop.Now() >= s.busyUntil }

// IsCongested reports whether flushes are often delayed, or the budget cannot pay for a sort of all that the WAL writes.
func (s *Scheduler) IsCongested() bool {
	return !s.IsIdle() && (s.budget.delayedFraction > 1-utilization || s.budget.weigh(getTransferLoad(2*s.budget.walBytes)) > 1)
}

// IsContended reports whether jobs wait for the budget, so that fewer WAL flushes would help them.
func (s *Scheduler) IsContended() bool {
	return slices.ContainsFunc(s.budget.accounts[:], func(a account) bool { return a.isWaiting }) ||
		slices.ContainsFunc(s.classes[:], func(c class) bool { return s.isQueueFull(&c) })
}
