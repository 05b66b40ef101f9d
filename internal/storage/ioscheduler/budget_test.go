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
		m.keepBusy(CatchUp, largeCost)
		r := m.measure(2*time.Second, 5*time.Second)
		r.checkP99(t, v.getDeclaredP99())
		checkAtLeast(t, "rate of the catch-up", r.jobRates[CatchUp].bytes, 0.75*v.getSpareRate())
		checkAtLeast(t, "rate of floods", r.floodRate, 0.04*v.byteRate)
	})
}

func TestReadersAndFloodsDivideTheSpareBudget(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.hasFloods = true
		m.keepBusy(Read, largeCost)
		r := m.measure(2*time.Second, 5*time.Second)
		r.checkP99(t, v.getDeclaredP99())
		checkAtLeast(t, "rate of reads", r.jobRates[Read].bytes, 0.4*v.getSpareRate())
		checkAtLeast(t, "rate of floods", r.floodRate, 0.4*v.getSpareRate())
	})
}

func TestScatteredReadsAndFlushesDivideTheDeclaredOperations(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.keepBusy(Read, scatteredCost)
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
			m.keepBusy(priority, largeCost)
		}
		for _, rate := range m.measure(2*time.Second, 5*time.Second).jobRates {
			checkAtLeast(t, "rate of a priority", rate.bytes, 0.005*v.byteRate)
		}
	})
}
