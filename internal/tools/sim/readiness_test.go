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
