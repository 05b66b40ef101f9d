package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestMoveContinuesAtTheSuccessorOfAStalledSource(t *testing.T) {
	runLastRound(t, func(s *script) {
		source, logID := s.findLeader(moveSourceID), s.getRecord(s.tenant).LogId
		s.waitFor("the seal", func() bool { return source.findLog(moveSourceID, logID).Phase == groupstate.Sealed })
		source.disk.isSyncStalled = true
		stalledAt := s.now
		s.appendRecords(1)
		s.assertTrue(s.now-stalledAt < 4*time.Second, "the outage lasted %v, expected less than 4s", s.now-stalledAt)
	})
}

func TestSnapshotContinuesAtTheSuccessorOfAStalledSource(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		for range 20 {
			s.store(s.newWrite(s.tenant, 16, 60000))
		}
		s.advance(10 * time.Second)
		s.restartUntilReady(s.a) // Neither node has the entries after its restart.
		s.restartUntilReady(s.b)
		s.advance(5 * time.Second)
		source := s.waitForLeader()
		s.c.restartNode()
		s.waitFor("the copy", func() bool { return s.c.process.isServing() && s.c.process.engine.Audit().CopyCount > 0 })
		s.advance(10 * time.Millisecond)
		source.disk.isStalled = true
		stalledAt := s.now
		s.appendRecords(1)
		s.assertTrue(s.now-stalledAt < 6*time.Second, "the outage lasted %v, expected less than 6s", s.now-stalledAt)
	})
}

// The move's reads make the source's leader slow once. They must not follow the leadership to its successors.
func TestMoveOnEquallySlowDisksCausesOneHandoff(t *testing.T) {
	runScriptWith(t, makeSlowMoveSettings(), func(s *script) {
		handoffCount := s.countHandoffsOfMove()
		s.assertTrue(handoffCount <= 1, "handoffCount = %d, expected at most 1", handoffCount)
	})
}

func TestMoveOnEquallySlowDisksCausesOneHandoffAtAnotherSeed(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a long move")
	}
	runScriptWith(t, makeSlowMoveSettings(), func(s *script) {
		s.random = newRandom(13)
		handoffCount := s.countHandoffsOfMove()
		knownissue.ExpectFailure(t, "move-on-slow-disks-moves-leaders", handoffCount > 1, "handoffCount = %d, expected at most 1", handoffCount)
	})
}

func makeSlowMoveSettings() settings {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.diskBandwidth = 2, 5e6
	return sizes
}

// countHandoffsOfMove moves a tenant of 38 MB beside its payments, and counts the new terms of the source group.
func (s *script) countHandoffsOfMove() uint64 {
	const targetGroupID = 2
	for range 40 {
		s.store(s.newWrite(s.tenant, 16, 60000))
	}
	s.advance(stepTimeout) // Only the move's handoffs count.
	s.startPayments(50 * time.Millisecond)
	firstTerm := s.a.getReplicaReport().Term
	s.moveTenant(s.tenant, targetGroupID)
	s.advance(stepTimeout)
	s.waitFor("the move", func() bool { return s.metadata.GetTenant(s.tenant.id).GroupId == targetGroupID })
	return s.a.getReplicaReport().Term - firstTerm
}

func TestEarlyRoundAtAStalledSourceBlocksNeitherTheTenantNorTheMove(t *testing.T) {
	const targetGroupID = 2
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, func(s *script) {
		for range 20 {
			s.store(s.newWrite(s.tenant, 16, 60000))
		}
		s.advance(5 * time.Second)
		source, targetLeader := s.waitForLeader(), s.findLeader(targetGroupID)
		s.assertTrue(source != targetLeader, "node %d leads both groups", source.id)
		s.moveTenant(s.tenant, targetGroupID)
		s.waitFor("the first records", func() bool {
			log := targetLeader.findLog(targetGroupID, s.getRecord(s.tenant).TargetLogId)
			return log != nil && log.EndOffset > 0
		})
		source.disk.isStalled = true
		stalledAt := s.now
		s.waitForLeader(source)
		s.appendRecords(1)
		s.assertTrue(s.now-stalledAt < 4*time.Second, "the outage lasted %v, expected less than 4s", s.now-stalledAt)
		s.waitFor("the move", func() bool { return s.metadata.GetTenant(s.tenant.id).GroupId == targetGroupID })
	})
}
