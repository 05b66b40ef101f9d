package ioscheduler

import (
	"testing"
	"time"
)

// keepRequiredSortBusy keeps one required job of a sort outstanding, of the size that GetJobBytes returns.
func (m *model) keepRequiredSortBusy() {
	cost := GetSequentialCost(m.scheduler.GetJobBytes())
	m.scheduler.Submit(Sort, Job{Cost: cost, IsRequired: true, Work: func() { m.jobCost = cost }, Done: func() {
		m.completed[Sort].Bytes += cost.Bytes
		m.keepRequiredSortBusy()
	}})
}

func TestRequiredSortKeepsUpWithTheWALWhileFlushesAreDelayed(t *testing.T) {
	m := newModel(volume{byteRate: 500e6, operationRate: 20_000, syncTime: time.Millisecond, paymentRate: 40e6}, Limits{})
	m.addStalls(func() (interval, length time.Duration) { return 100 * time.Millisecond, 12 * time.Millisecond })
	m.keepRequiredSortBusy()
	r := m.measure(5*time.Second, 5*time.Second)
	if checkAtLeast(t, "rate of the sort", r.jobRates[Sort].bytes, m.paymentRate); !m.scheduler.IsCongested() {
		t.Error("IsCongested = false, expected true")
	}
}

func TestRequiredSortGetsTheBudgetBeforeUploads(t *testing.T) {
	v := volume{byteRate: 300e6, operationRate: 20_000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 100e6}
	m := newModel(v, v.getLimits())
	m.keepBusy(CatchUp, GetSequentialCost(OperationBytes))
	m.keepRequiredSortBusy()
	checkAtLeast(t, "rate of the sort", m.measure(5*time.Second, 5*time.Second).jobRates[Sort].bytes, v.paymentRate)
}

func TestCatchUpExceedsADeclaredBudgetThatPaymentsNearlyFill(t *testing.T) {
	v := volume{byteRate: 125e6, operationRate: 10_000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 100e6}
	m := newModel(v, v.getLimits())
	m.keepBusy(CatchUp, GetSequentialCost(OperationBytes))
	r := m.measure(5*time.Second, 5*time.Second)
	r.checkP99(t, v.getDeclaredP99())
	checkAtLeast(t, "rate of the catch-up", r.jobRates[CatchUp].bytes, 0.6*(v.byteRate-v.paymentRate))
}

func TestUrgentJobPassesTheQueueAndTheBudget(t *testing.T) {
	v := volume{byteRate: 125e6, operationRate: 3000, syncTime: time.Millisecond, paymentRate: 100e6}
	m := newModel(v, v.getLimits())
	m.keepBusy(CatchUp, GetSequentialCost(OperationBytes))
	m.Advance(2 * time.Second)
	isStarted, cost := false, GetSequentialCost(OperationBytes)
	m.scheduler.Submit(CatchUp, Job{Cost: cost, IsUrgent: true, Work: func() { m.jobCost, isStarted = cost, true }, Done: func() {}})
	if !isStarted {
		t.Error("the urgent job was queued, expected it to start")
	}
}
