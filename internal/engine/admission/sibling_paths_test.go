package admission

import (
	"testing"
	"time"
)

func TestOnlyPathsToTheSameNodesDivideAWindowAndTheProbes(t *testing.T) {
	t.Run("over-share", func(t *testing.T) { checkDivisionAmongPaths(t, OverShare) })
	t.Run("bulk", func(t *testing.T) { checkDivisionAmongPaths(t, Bulk) })
}

// checkDivisionAmongPaths uses only the window of band. The bulk window's fraction follows the weights instead.
func checkDivisionAmongPaths(t *testing.T, band Band) {
	var schedulers []*Scheduler
	for _, nodeIDs := range [][]uint32{{1, 2, 3}, {1, 2, 4}, {1, 3, 2}, {1, 2, 3}} {
		s := NewScheduler(Fair, 20*time.Millisecond)
		var members []Member
		for _, nodeID := range nodeIDs {
			members = append(members, Member{Window: &Window{NodeID: nodeID}})
		}
		s.getPath(members).windows[band].pacedUntil = time.Second
		schedulers = append(schedulers, s)
	}
	schedulers[3].paths[0].windows[band].pacedUntil = time.Millisecond // It has been idle for over probePeriod.
	ExchangeWindowUse(time.Second, schedulers)
	for index, expected := range []struct {
		fraction float64
		turns    [2]bool
	}{{0.5, [2]bool{true, false}}, {1, [2]bool{true, true}}, {0.5, [2]bool{false, true}}} {
		s, p := schedulers[index], schedulers[index].paths[0]
		var turns [2]bool
		for probeIndex := range turns {
			p.probeStart = time.Duration(probeIndex) * s.getTime(probePeriod)
			turns[probeIndex] = p.hasProbeTurn(s)
		}
		if fraction := p.siblings.getFraction(OverShare); band == OverShare && fraction != expected.fraction || turns != expected.turns {
			t.Errorf("shard %d has the fraction %v and the turns %v, expected %+v", index, fraction, turns, expected)
		}
	}
}

func TestShardsDivideTheBulkWindowByTheWeightsOfTheirImports(t *testing.T) {
	var schedulers []*Scheduler
	for _, weights := range [][]float64{{1}, {1, 2}, {}} {
		s := NewScheduler(Fair, 20*time.Millisecond)
		g := s.AddGroup(nil, 0)
		g.path = s.getPath([]Member{{Window: &Window{NodeID: 1}}})
		g.path.windows[Bulk].sizeBytes, g.path.windows[Bulk].maxBytes = 100, 200
		for _, weight := range weights {
			g.queues[chunkQueue] = append(g.queues[chunkQueue], &queueEntry{tenant: &Tenant{weight: weight}})
		}
		schedulers = append(schedulers, s)
	}
	ExchangeWindowUse(time.Second, schedulers)
	type part struct{ fraction, sizeBytes, maxBytes float64 }
	for index, expected := range []part{{0.25, 50, 100}, {0.75, 150, 300}, {1.0 / 3, 100, 200}} {
		p := schedulers[index].paths[0]
		if actual := (part{p.siblings.getFraction(Bulk), p.windows[Bulk].sizeBytes, p.windows[Bulk].maxBytes}); actual != expected {
			t.Errorf("bulk window of shard %d = %+v, expected %+v", index, actual, expected)
		}
	}
}
