package ioscheduler

import (
	"testing"
	"time"
)

// getDeclaredP99 returns the limit of the payments' p99 on a disk whose limits are declared. A FIFO disk adds its transfer times.
func (v volume) getDeclaredP99() time.Duration {
	if v.refillInterval == 0 {
		return 12 * time.Millisecond
	}
	return 5 * time.Millisecond
}

// getSpareRate returns the bytes per second that the payments leave of a declared budget.
func (v volume) getSpareRate() float64 { return utilization*v.byteRate - v.paymentRate }

func TestFloodsGetWhatPaymentsLeaveOfTheDeclaredLimits(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.Advance(2 * time.Second)
		m.hasFloods = true
		r := m.measure(0, 10*time.Second)
		r.checkP99(t, v.getDeclaredP99())
		checkAtLeast(t, "rate of floods", r.floodRate, 0.9*v.getSpareRate())
	})
}

func TestRetainedBytePaysForBothWrites(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.hasFloods, m.isRetained = true, true
		r := m.measure(10*time.Second, 30*time.Second)
		r.checkP99(t, v.getDeclaredP99())
		checkAtLeast(t, "rate of sorts", r.jobRates[Sort].bytes, 0.88*(r.floodRate+v.paymentRate))
		checkAtLeast(t, "rate of floods", r.floodRate, 0.5*(utilization*v.byteRate/2-v.paymentRate))
	})
}

func TestCatchUpPrecedesFloodsWhichKeepTheirMinimum(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.hasFloods = true
		m.Advance(2 * time.Second)
		m.keepBusy(CatchUp, GetSequentialCost(OperationBytes))
		r := m.measure(2*time.Second, 5*time.Second)
		r.checkP99(t, v.getDeclaredP99())
		checkAtLeast(t, "rate of the catch-up", r.jobRates[CatchUp].bytes, 0.5*v.getSpareRate())
		checkAtLeast(t, "rate of floods", r.floodRate, 0.04*v.byteRate)
	})
}

func TestReadersAndFloodsDivideTheSpareBudget(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.hasFloods = true
		m.keepBusy(Read, GetSequentialCost(OperationBytes))
		r := m.measure(2*time.Second, 5*time.Second)
		r.checkP99(t, v.getDeclaredP99())
		checkAtLeast(t, "rate of reads", r.jobRates[Read].bytes, 0.4*v.getSpareRate())
		checkAtLeast(t, "rate of floods", r.floodRate, 0.4*v.getSpareRate())
	})
}

func TestScatteredReadsAndFlushesDivideTheDeclaredOperations(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.keepBusy(Read, Cost{7 * 4096, 7})
		r := m.measure(2*time.Second, 5*time.Second)
		r.checkP99(t, v.getDeclaredP99())
		checkAtLeast(t, "operations of reads", r.jobRates[Read].operations, 0.2*v.operationRate)
	})
}

func TestEveryPriorityProgressesWhenPaymentsExceedTheBudget(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		v.paymentRate = 0.87 * v.byteRate
		m := newModel(v, v.getLimits())
		for priority := range priorityCount {
			m.keepBusy(priority, GetSequentialCost(OperationBytes))
		}
		rates := m.measure(2*time.Second, 5*time.Second).jobRates
		checkAtLeast(t, "rate of checkpoints", rates[Checkpoint].bytes, 0.04*v.byteRate)
		for _, rate := range rates {
			checkAtLeast(t, "rate of a priority", rate.bytes, 0.005*v.byteRate)
		}
	})
}

func TestReadsDoNotWaitForMaintenanceUnderABudget(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, Limits{uint64(v.byteRate / 2), uint64(v.operationRate)})
		m.keepBusy(Read, GetSequentialCost(OperationBytes))
		m.keepBusy(Maintenance, GetSequentialCost(OperationBytes))
		r := m.measure(2*time.Second, 2*time.Second)
		checkAtLeast(t, "rate of reads", r.jobRates[Read].bytes, 4*r.jobRates[Maintenance].bytes)
	})
}

func TestSmallReadsStartAtOnceWhileLargeOnesWaitForTheBudget(t *testing.T) {
	v := volume{byteRate: 125e6, operationRate: 3000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 10e6}
	m := newModel(v, v.getLimits())
	m.keepBusy(Read, GetSequentialCost(OperationBytes))
	for range 1000 {
		m.Advance(2 * time.Millisecond)
		isStarted, cost := false, GetSequentialCost(4096)
		m.scheduler.Submit(SmallRead, Job{Cost: cost, Work: func() { m.jobCost, isStarted = cost, true }, Done: func() {}})
		if !isStarted {
			t.Fatalf("a small read was queued at %v, expected it to start", m.Now())
		}
	}
}
