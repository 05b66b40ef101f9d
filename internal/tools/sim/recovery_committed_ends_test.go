package sim

import (
	"context"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The first recovery has applied c's uncommitted append, but has started no epoch.
func TestSecondRecoveryDoesNotCountTheFirstOnesAppendsAsCommitted(t *testing.T) {
	runScript(t, func(s *script) {
		committedOffset := s.tenant.endOffset
		s.isolateWithUncommittedAppends(s.c, 5)
		s.appendRecords(5)
		s.a.stopForGood()
		s.b.stopForGood()
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		firstReplicaID := s.metadata.GetGroup(scriptGroupID).Recovery.ReplicaId
		s.waitFor("the new replica", func() bool { return s.c.getReplicaReport().ReplicaId == firstReplicaID })
		s.advance(50 * time.Millisecond)
		s.c.process.crash(true)
		s.advance(10 * time.Second)
		p := s.c.process
		s.metadata = p.metadata
		s.assertTrue(s.metadata.GetGroup(scriptGroupID).Recovery != nil, "the first recovery has ended")
		p.Post(func() { _, _ = p.engine.ConfirmDisk(true) })
		s.advance(time.Second)
		s.recoverLostGroups()
		s.waitFor("the end of the recovery", func() bool { return !s.isRecovering() })
		s.assertTrue(s.c.getReplicaReport().ReplicaId != firstReplicaID, "no second recovery has run")
		s.expectEpochStart(committedOffset)
	})
}

// c's log has copied records in memory, and an uncommitted append at their offsets on disk.
func TestRecoveryDoesNotListAnUnsavedCopyAsCommitted(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.storage.CheckpointInterval = time.Minute
	runScriptWith(t, sizes, func(s *script) {
		committedOffset, logID := s.tenant.endOffset, s.getRecord(s.tenant).LogId
		s.isolateWithUncommittedAppends(s.c, 5)
		s.appendRecords(8)
		for _, m := range []*machine{s.a, s.b, s.a, s.b} {
			m.process.Post(func() { m.process.store.RequestCheckpoint(nil) })
			s.advance(time.Second)
		}
		s.compactLogs(s.a, s.b)
		s.c.setIsolated(false)
		for s.c.process.getEndOffset(logID) == committedOffset {
			s.advance(10 * time.Microsecond)
		}
		s.c.disk.isSyncStalled = true
		for _, m := range []*machine{s.a, s.b} {
			m.eraseDisk()
			m.restartNode()
		}
		s.advance(3 * time.Second)
		p := s.c.process
		s.metadata = p.metadata
		command := s.planRecovery(s.c)
		s.assertTrue(command != nil, "node C has no group to recover")
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, (&answer{script: s}).setResult) })
		s.advance(time.Second)
		for _, end := range s.metadata.GetGroup(scriptGroupID).GetRecovery().GetCommittedEnds() {
			s.assertTrue(end.Offset <= committedOffset, "committed end = %d, but a restart would keep only %d", end.Offset, committedOffset)
		}
		s.discardLostHistory(s.c, command)
		s.c.disk.isSyncStalled = false
		s.advance(3 * time.Second)
		s.expectEpochStart(committedOffset + 8)
	})
}

// The command waits for c's checkpoint, while the nodes that it gives up return and acknowledge appends.
func TestDelayedRecoveryIsRefusedAfterALostNodeHasReturned(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.advance(3 * time.Second)
		s.c.disk.isSyncStalled = true
		p, command, result := s.c.process, s.planRecovery(s.c), &answer{script: s}
		s.assertTrue(command != nil, "node C has no group to recover")
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, result.setResult) })
		s.advance(time.Second)
		s.a.restartNode()
		s.b.restartNode()
		s.waitForLeader(s.c)
		s.appendRecords(5)
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		s.c.disk.isSyncStalled = false
		result.expectReason(fairlogv1.Reason_UNAVAILABLE)
		s.c.setIsolated(false)
	})
}

func TestDelayedRecoveryExpiresAtAnIsolatedSurvivor(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.advance(3 * time.Second)
		s.c.disk.isSyncStalled = true
		p, command, result := s.c.process, s.planRecovery(s.c), &answer{script: s}
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, result.setResult) })
		s.c.setIsolated(true)
		s.advance(time.Minute)
		s.a.restartNode()
		s.b.restartNode()
		s.waitForLeader(s.c)
		s.appendRecords(5)
		s.c.disk.isSyncStalled = false
		result.expectReason(fairlogv1.Reason_UNAVAILABLE)
		s.c.setIsolated(false)
	})
}

// The survivor does not hear that the lost nodes have returned.
func TestDelayedRecoveryEndsWithItsCall(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.advance(3 * time.Second)
		s.c.disk.isSyncStalled = true
		p, command, result := s.c.process, s.planRecovery(s.c), &answer{script: s}
		ctx, cancel := context.WithCancel(context.Background())
		p.Post(func() { p.engine.RecoverGroups(ctx, command, result.setResult) })
		s.c.setIsolated(true)
		s.advance(time.Second)
		cancel()
		s.a.restartNode()
		s.b.restartNode()
		s.waitForLeader(s.c)
		s.appendRecords(5)
		s.c.disk.isSyncStalled = false
		result.expectReason(fairlogv1.Reason_TIMEOUT)
		s.c.setIsolated(false)
	})
}
