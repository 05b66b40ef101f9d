package sim

import (
	"testing"
	"time"
)

// A load balancer that checks /readyz would otherwise lose every node at once.
func TestNodesOfOtherZonesStayReadyWhenANodeIsAdded(t *testing.T) {
	runScript(t, func(s *script) {
		s.waitFor("ready nodes", func() bool { return s.findUnfinishedWork() == "" })
		s.moveLeader(s.b)
		s.addNode(s.a.zone)
		for range 1000 {
			s.advance(time.Millisecond)
			isAnyReady := s.b.process.engine.GetReport().Ready || s.c.process.engine.GetReport().Ready
			s.assertTrue(isAnyReady, "neither node %d nor node %d is ready", s.b.id, s.c.id)
		}
	})
}

func TestNodesStayReadyDuringALeaderTransfer(t *testing.T) {
	runScript(t, func(s *script) {
		s.waitFor("ready nodes", func() bool { return s.findUnfinishedWork() == "" })
		s.moveLeader(s.a)
		s.advance(5 * time.Second)
		s.transferLeader(s.a, scriptGroupID, s.b.id)
		for range 2000 {
			s.advance(100 * time.Microsecond)
			for _, m := range s.machines {
				s.assertTrue(m.process.engine.GetReport().Ready, "node %d is not ready", m.id)
			}
		}
		s.assertTrue(s.findLeader(scriptGroupID) == s.b, "node %d does not lead", s.b.id)
	})
}

func TestIsolatedNodeIsNotReady(t *testing.T) {
	runScript(t, func(s *script) {
		s.waitFor("ready nodes", func() bool { return s.findUnfinishedWork() == "" })
		s.advance(time.Second)
		s.c.setIsolated(true)
		s.advance(5 * time.Second)
		for range 100 {
			s.advance(50 * time.Millisecond)
			s.assertTrue(!s.c.process.engine.GetReport().Ready, "node %d is ready", s.c.id)
		}
	})
}
