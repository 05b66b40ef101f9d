package ioscheduler

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

func TestExplore(t *testing.T) {
	fmt.Sscan(os.Getenv("X"), &lateGain, &xA, &xF, &xAcc)
	seq := GetSequentialCost(OperationBytes)
	for _, c := range []struct {
		name  string
		setup func(m *model)
	}{
		{"flood", func(m *model) { m.hasFloods = true }},
		{"retained", func(m *model) { m.hasFloods, m.isRetained = true, true }},
		{"catchup", func(m *model) { m.keepBusy(CatchUp, seq) }},
		{"catchup+flood", func(m *model) { m.hasFloods = true; m.keepBusy(CatchUp, seq) }},
		{"scatter", func(m *model) { m.keepBusy(Read, Cost{7 * 4096, 7}) }},
		{"degrade", func(m *model) {
			m.hasFloods = true
			m.scheduler.SetLimits(m.getLimits())
			m.After(3*time.Second, func() { m.byteRate *= 0.4 })
		}},
		{"noise+flood", func(m *model) {
			m.hasFloods = true
			m.startStalls(rand.New(rand.NewPCG(1, 1)), 300*time.Millisecond, 10*time.Millisecond)
		}},
		{"heavynoise", func(m *model) {
			m.keepBusy(CatchUp, seq)
			m.startStalls(rand.New(rand.NewPCG(1, 1)), 100*time.Millisecond, 10*time.Millisecond)
		}},
		{"noise", func(m *model) {
			m.keepBusy(CatchUp, seq)
			m.startStalls(rand.New(rand.NewPCG(1, 1)), 300*time.Millisecond, 10*time.Millisecond)
		}},
	} {
		for _, refill := range []time.Duration{0, 100 * time.Millisecond} {
			var p, f, j, o []float64
			for seed := range uint64(11) {
				random := rand.New(rand.NewPCG(seed, 0))
				v := volume{byteRate: 125e6 + 375e6*random.Float64(), refillInterval: refill, syncTime: time.Duration(200+random.IntN(800)) * time.Microsecond, hasNewBlocks: random.IntN(2) == 0}
				v.operationRate, v.paymentRate = v.byteRate/125e6*(3000+3000*random.Float64()), v.byteRate*(0.05+0.15*random.Float64())
				m := newModel(v, Limits{})
				c.setup(m)
				r := m.measure(5*time.Second, 15*time.Second)
				sp := m.byteRate - v.paymentRate
				p = append(p, r.paymentP99.Seconds()*1000)
				f = append(f, r.floodRate/sp)
				j = append(j, (r.jobRates[CatchUp].bytes+r.jobRates[Sort].bytes)/sp)
				o = append(o, r.jobRates[Read].operations/v.operationRate)
			}
			q := func(x []float64) string {
				slices.Sort(x)
				return fmt.Sprintf("%5.2f %5.2f %5.2f", x[0], x[len(x)/2], x[len(x)-1])
			}
			fmt.Printf("%-14s %5v p99 %s | flood %s | job %s | ops %s\n", c.name, refill, q(p), q(f), q(j), q(o))
		}
	}
}
