package tenantlimit

import (
	"runtime/metrics"
	"time"
)

// The estimates of work omit garbage collection and background jobs, and are low on a slow machine. So a tenant that
// has been at its limit for minYieldTime pays saturatedWorkFactor times as much while the node has no idle processor.
// The backlog that a stall leaves to any other tenant ends sooner. See journal/processor-isolation.md.
const (
	minYieldTime        = 250 * time.Millisecond
	saturatedWorkFactor = 4
	// maxBusyTime separates a standing run queue from a burst, such as the calls that one timer releases. An idle processor
	// proves that the queue was empty and the network was polled, so no other tenant's call has waited for longer.
	maxBusyTime = 5 * time.Millisecond
)

func (m *workMeter) mustYield(now int64) bool {
	isAtLimit := m.waiterCount.Load() > 0 && time.Duration(now-m.fullTime.Load()) > minYieldTime
	return isAtLimit && m.isSaturated.Load()
}

// countBusyGoroutines returns the number of goroutines that run or wait for a processor, with the caller.
// While the garbage collector marks, its workers run on every processor that would be idle.
func countBusyGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

func (l *Limiter) isSaturated() bool { return l.sampleSaturation(ReadClock()) }

// sampleSaturation reports whether neither this sample nor any other within maxBusyTime has found an idle processor.
// The caller alone does not saturate a node of one core.
func (l *Limiter) sampleSaturation(now time.Duration) bool {
	if float64(l.countBusyGoroutines()) < max(l.options.CoreCount, 2) {
		l.idleDeadline.Store(int64(now + maxBusyTime))
	}
	return int64(now) >= l.idleDeadline.Load()
}
