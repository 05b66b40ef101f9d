package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
)

const targetGroupID = scriptGroupID + 1

// dropGroupMessages loses the frames to receiver that hold a Raft message of one of groupIDs.
func (s *script) dropGroupMessages(receiver *machine, groupIDs ...uint32) {
	for _, sender := range s.machines {
		s.getLink(sender.id, receiver.id).dropsFrame = func(_ transport.Class, frame []byte) (isDropped bool) {
			visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) {
				isDropped = isDropped || slices.Contains(groupIDs, message.GroupID)
			})
			return isDropped
		}
	}
}

// moveToTargetGroup returns the ID of the source log, once the source group's leader has dropped it.
func (s *script) moveToTargetGroup() uint64 {
	sourceLogID := s.metadata.GetTenant(s.tenant.id).LogId
	s.waitFor("the end of the move", func() bool {
		s.moveTenant(s.tenant, targetGroupID)
		s.advance(time.Second)
		return s.metadata.GetTenant(s.tenant.id).GroupId == targetGroupID
	})
	s.waitFor("the drop", func() bool {
		return s.waitForLeader().process.engine.GetGroupState(scriptGroupID).Logs[sourceLogID] == nil
	})
	return sourceLogID
}

// recoverTargetGroup loses the other members of the target group, and expects survivor to have the tenant's log from
// startOffset to endOffset, with all keys.
func (s *script) recoverTargetGroup(survivor *machine, startOffset, endOffset uint64, crashDelay time.Duration) {
	for _, m := range s.listMemberMachines(targetGroupID) {
		if m != survivor {
			m.stopForGood()
		}
	}
	s.advance(time.Second)
	s.healNetwork()
	s.advance(3 * time.Second)
	s.recoverLostGroups()
	s.advance(crashDelay)
	survivor.process.crash(false)
	s.advance(3 * time.Second)
	s.recoverLostGroups()
	s.appendRecords(1)
	s.expectEpochStart(endOffset)
	s.expectStartOffset(startOffset)
	s.expectReadable(startOffset, endOffset+1)
	s.repeatAppends(nil)
}

// The survivor is current in the source group of a move, and receives no entry of the target group. With five nodes
// it is the only member of both, so the source group keeps its quorum.
func TestRecoveryKeepsTheRecordsThatTheSurvivorHadBeforeAMove(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		for _, crashDelay := range []time.Duration{0, 60 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprintf("nodeCount=%d,crashDelay=%v", nodeCount, crashDelay), func(t *testing.T) {
				sizes := makeScriptSettings()
				sizes.nodeCount, sizes.groupCount = nodeCount, 2
				runScriptWith(t, sizes, func(s *script) {
					const startOffset = 1
					survivor, endOffset := s.machines[2], s.tenant.endOffset
					s.trimAt(s.a, startOffset).expectSuccess()
					s.dropGroupMessages(survivor, targetGroupID)
					s.advance(3 * time.Second)
					s.moveToTargetGroup()
					s.appendRecords(2)
					s.advance(3 * time.Second)
					survivor.stopNode(false)
					survivor.restartNode()
					s.advance(time.Second)
					s.recoverTargetGroup(survivor, startOffset, endOffset, crashDelay)
				})
			})
		}
	}
}

// c lags in both groups, and then copies a snapshot of the source group. That lacks the log, or loses it during the copy.
func TestRecoveryKeepsTheSourceOfAMoveThatASnapshotHasDropped(t *testing.T) {
	t.Parallel()
	for _, isDroppedDuringCopy := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDroppedDuringCopy=%t", isDroppedDuringCopy), func(t *testing.T) {
			runTwoGroupScript(t, func(s *script) {
				endOffset := s.tenant.endOffset
				s.dropGroupMessages(s.c, scriptGroupID, targetGroupID)
				s.appendRecords(2)
				s.compactLogs(s.a, s.b)
				if isDroppedDuringCopy {
					s.startSnapshotWithoutFetches(s.c, targetGroupID)
				}
				sourceLogID := s.moveToTargetGroup()
				s.dropGroupMessages(s.c, targetGroupID)
				for _, source := range []*machine{s.a, s.b} {
					s.getLink(s.c.id, source.id).dropsFrame = nil
				}
				s.waitFor("the snapshot", func() bool { return s.c.process.engine.GetGroupState(scriptGroupID).Logs[sourceLogID] == nil })
				s.assertTrue(s.counts["log: copied a snapshot"] > 0, "node C has caught up without a snapshot")
				s.recoverTargetGroup(s.c, 0, endOffset, time.Second)
			})
		})
	}
}

func TestRetainedSourceOfAMoveIsFreed(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]func(s *script){
		"catch-up": func(s *script) { s.healNetwork() },
		"deletion": func(s *script) { s.deleteTenant(s.tenant, nil) },
		"full disk": func(s *script) {
			s.reduceFreeSpace(s.c, storage.SpaceLow)
			s.assertTrue(len(s.c.process.engine.GetRetainedLogs()) == 1, "node C has freed its zone's only copy before its disk is full")
			s.reduceFreeSpace(s.c, storage.SpaceFull)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoGroupScript(t, func(s *script) {
				s.dropGroupMessages(s.c, targetGroupID)
				s.advance(3 * time.Second)
				sourceLogID := s.moveToTargetGroup()
				isStored := func(m *machine) bool { return m.process.getEndOffset(sourceLogID) > 0 }
				s.advance(time.Second)
				s.assertTrue(isStored(s.c) && !isStored(s.a), "isStored = %t on C and %t on A, expected only C", isStored(s.c), isStored(s.a))
				trigger(s)
				s.waitFor("the end of the source", func() bool { return !isStored(s.c) })
			})
		})
	}
}

// The snapshot's source has dropped the log before c has copied any of it. Its records must not appear as trimmed.
func TestRecoveryReportsALogThatASnapshotHasSkipped(t *testing.T) {
	runTwoGroupScript(t, func(s *script) {
		s.dropGroupMessages(s.c, scriptGroupID, targetGroupID)
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(3)
		s.compactLogs(s.a, s.b)
		s.startSnapshotWithoutFetches(s.c, targetGroupID)
		sourceLogID := s.moveToTargetGroup()
		for _, source := range []*machine{s.a, s.b} {
			s.getLink(s.c.id, source.id).dropsFrame = nil
		}
		s.waitFor("the snapshot", func() bool { return s.counts["log: copied a snapshot"] > 0 })
		s.advance(time.Second)
		s.assertTrue(s.c.process.engine.GetGroupState(scriptGroupID).Logs[sourceLogID] == nil, "node C has not dropped the source")
		s.discardAppendsFrom(s.tenant, 0)
		s.recoverTargetGroup(s.c, 0, 0, time.Second)
		discarded := nodeapi.ReadRequest{Offset: 3, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}
		s.readFrom(s.c, discarded).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
	})
}

// The disk of c is not low on space, but has no room for a second copy of the source.
func TestRecoveryKeepsASourceThatExceedsTheFreeSpace(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestarted=%t", isRestarted), func(t *testing.T) {
			runTwoGroupScript(t, func(s *script) {
				for range 40 {
					s.store(s.newWrite(s.tenant, 12, 60000))
				}
				endOffset := s.tenant.endOffset
				s.dropGroupMessages(s.c, targetGroupID)
				s.advance(3 * time.Second)
				sourceLogID := s.moveToTargetGroup()
				s.advance(time.Minute) // The WAL frees its spare segments.
				s.a.stopForGood()
				s.b.stopForGood()
				s.advance(time.Second)
				s.healNetwork()
				s.c.disk.setFreeBytes(12 << 20)
				s.advance(time.Second)
				s.assertTrue(s.c.process.engine.GetRetainedLogs()[sourceLogID] != nil, "node C has freed the source")
				s.metadata = s.c.process.metadata
				s.recoverLostGroups()
				if isRestarted {
					s.waitFor("the trim of the source", func() bool { return s.c.process.getStartOffset(sourceLogID) > 0 })
					s.c.process.crash(true)
					s.advance(3 * time.Second)
					s.assertTrue(s.confirmDisk(s.c), "node C has not restarted")
				}
				s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(targetGroupID).Recovery == nil })
				s.c.disk.repairDisk()
				s.expectEpochStart(endOffset)
				s.expectReadable(0, endOffset)
				s.repeatAppends(nil)
			})
		})
	}
}
