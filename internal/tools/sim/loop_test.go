package sim

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// runWithFirstProcess runs body in a new cluster, whose first node has two more loops.
func runWithFirstProcess(seed uint64, body func(s *simulation, p *process)) error {
	s := newSimulation(newRandom(seed), makeScriptSettings(), nil)
	return s.runScenario(func() {
		s.advance(time.Second) // For the boot.
		p := s.machines[0].process
		p.addLoop()
		p.addLoop()
		body(s, p)
	})
}

func TestSeedDeterminesTheInterleavingOfLoops(t *testing.T) {
	const eventCount = 50
	listLoopIndexes := func(seed uint64) (indexes []int) {
		if err := runWithFirstProcess(seed, func(s *simulation, p *process) {
			for index, l := range p.loops {
				var runEvent func(remainingCount int)
				runEvent = func(remainingCount int) {
					l.AssertOwner()
					if indexes = append(indexes, index); remainingCount > 1 {
						l.Go(func() {}, func() { runEvent(remainingCount - 1) })
					}
				}
				l.Post(func() { runEvent(eventCount) })
			}
			s.advance(time.Second)
		}); err != nil {
			t.Fatal(err)
		}
		return indexes
	}
	expected := listLoopIndexes(1)
	if actual := listLoopIndexes(1); len(actual) != 3*eventCount || !slices.Equal(actual, expected) {
		t.Errorf("second order of seed 1 = %v, expected the %d events of %v", actual, 3*eventCount, expected)
	}
	if slices.Equal(listLoopIndexes(2), expected) {
		t.Errorf("seeds 1 and 2 have the same order %v", expected)
	}
}

func TestEveryLoopPausesAndResumesWithItsProcess(t *testing.T) {
	var eventCount, pausedEventCount int
	err := runWithFirstProcess(1, func(s *simulation, p *process) {
		p.isPaused = true
		for _, l := range p.loops {
			l.Post(func() { eventCount++ })
		}
		s.advance(time.Second)
		pausedEventCount = eventCount
		p.resumeLoop()
		s.advance(time.Millisecond)
	})
	if err != nil || pausedEventCount != 0 || eventCount != 3 {
		t.Errorf("%d events ran during the pause and %d in all, with error %v; expected 0 and 3", pausedEventCount, eventCount, err)
	}
}

func TestUseOfAnotherLoopsStateIsAViolation(t *testing.T) {
	for name, start := range map[string]func(p *process){
		"timer": func(p *process) { p.loops[1].Post(func() { p.loops[2].After(0, func() {}) }) },
		"shard": func(p *process) { p.loops[1].Post(func() { p.engine.FindShard(0).SubmitAppends() }) },
		"pause": func(p *process) { p.loops[1].Post(p.PauseSiblings) },
		"after a pause": func(p *process) {
			p.Post(p.PauseSiblings)
			p.Post(p.loops[1].AssertOwner)
		},
		"job": func(p *process) { p.Go(func() { p.engine.FindShard(0).SubmitAppends() }, func() {}) },
	} {
		err := runWithFirstProcess(1, func(s *simulation, p *process) {
			start(p)
			s.advance(time.Millisecond)
		})
		if violation, isViolation := errors.AsType[*Violation](err); !isViolation || violation.Check != checkOwnership {
			t.Errorf("%s: error = %v, expected a violation of %s", name, err, checkOwnership)
		}
	}
}
