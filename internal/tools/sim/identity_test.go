package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

// The recovery check fails the run if any node quarantines an undamaged directory or stops without a cause.
func TestDirectoryOfEarlierClusterIsRefused(t *testing.T) {
	runScript(t, func(s *script) {
		s.appendRecords(50)
		s.c.stopNode(false)
		for _, m := range []*machine{s.a, s.b} {
			m.eraseDisk()
			m.initializeDirectory()
		}
		s.advance(time.Second)
		s.model, s.metadata = newModel(), metadata.NewState()
		s.a.restartNode()
		s.b.restartNode()
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(5)

		s.c.isForeign = true
		s.c.restartNode()
		earlier := s.c.process
		s.waitFor("the exit of node C", func() bool { return earlier.isExiting })
		s.advance(5 * time.Second)
		s.appendRecords(5)
		s.assertTrue(s.counts["quarantine"] == 0, "%d directories were quarantined, expected none", s.counts["quarantine"])
		s.c.eraseDisk()
	})
}

func TestInitOnWipedDiskDoesNotVoteAndRefills(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		s.appendRecords(20)
		s.a.stopNode(false)
		s.b.eraseDisk()
		s.b.initializeDirectory()
		s.b.isDamaged = true
		s.c.setIsolated(false)
		s.b.restartNode()
		s.advance(10 * time.Second)
		s.assertTrue(s.findLeader(scriptGroupID) == nil, "B and C elected a leader without the acknowledged appends")
	})
}

func TestRemovedNodeStopsWhenItReturns(t *testing.T) {
	runScript(t, func(s *script) {
		s.addNode(s.c.zone)
		s.removeNode(s.c)
		s.waitFor("the replacement of node C", func() bool { return !s.c.hasAnyMember() })
		s.c.isStillRunning = true
		s.c.restartNode()
		returned := s.c.process
		s.waitFor("the exit of node C", func() bool { return returned.isExiting })
	})
}

func TestInitOnWipedDiskRefillsAfterAnotherFounderWasReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		s.addNode(s.c.zone)
		s.removeNode(s.c)
		s.waitFor("the replacement of node C", func() bool { return !s.c.hasAnyMember() })
		s.b.eraseDisk()
		s.b.initializeDirectory()
		s.b.isDamaged = true
		s.b.restartNode()
		s.waitFor("the refill", func() bool { return !s.b.hasLostDisk() })
	})
}

// A supervisor restarts the removed node after each exit, while its replica is still a voter.
func TestRemovedNodeStartsNoReplicaBeforeItStops(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := s.addNode(s.c.zone)
		s.waitFor("the registration", func() bool { return s.metadata.GetNode(replacement.id).GetDiskId() != 0 })
		for _, m := range s.machines {
			s.getLink(replacement.id, m.id).dropsFrame = func(_ transport.Class, frame []byte) bool { return frame[0] == raftFrameKind }
		}
		s.c.stopNode(false)
		runtimeMemory := s.c.runtimeMemory
		s.removeNode(s.c)
		s.waitFor("the removal", func() bool { return s.metadata.GetNode(s.c.id).Lifecycle == metadatapb.Node_REMOVED })
		s.getLink(replacement.id, s.c.id).extraDelay = 5 * time.Millisecond // Its mark arrives after the metadata.
		s.c.isStillRunning, s.c.runtimeMemory = true, runtimeMemory
		s.c.restartNode()
		for end := s.now + 3*time.Second; s.now < end; s.advance(time.Millisecond) {
			s.assertTrue(!s.c.process.isServing() || s.c.getReplicaReport().Role == "unconfirmed", "the removed node has started its replica")
		}
	})
}
