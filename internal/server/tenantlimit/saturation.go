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

// isSaturated reports whether no processor is idle, and the caller is not the only cause.
func (l *Limiter) isSaturated() bool {
	return float64(l.countBusyGoroutines()) >= max(l.options.CoreCount, 2)
}
