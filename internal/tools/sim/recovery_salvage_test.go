package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage"
)

func (s *script) moveMetadataLeader(successor *machine) {
	s.waitFor("the transfer of the metadata group", func() bool {
		leader := s.findLeader(metadata.GroupID)
		if leader != nil && leader != successor {
			s.transferLeader(leader, metadata.GroupID, successor.id)
		}
		return leader == successor
	})
}

func (s *script) expectEpochStart(expected uint64) {
	actual := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), metadata.FirstLogEpoch)
	s.assertTrue(actual == expected, "the first epoch ends at offset %d, expected %d", actual, expected)
}

// After its restart, c does not know that the last entry of the metadata group is committed.
func TestRecoveryKeepsATenantFromTheUnappliedMetadataLog(t *testing.T) {
	t.Parallel()
	for _, isLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("isLeader=%t", isLeader), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.storage.CheckpointInterval = time.Minute
			runScriptWith(t, sizes, func(s *script) {
				s.moveMetadataLeader(map[bool]*machine{false: s.a, true: s.c}[isLeader])
				s.advance(3 * time.Second)
				s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
				s.appendRecords(3)
				s.advance(5 * time.Millisecond)
				s.a.stopForGood()
				s.b.stopForGood()
				s.c.stopNode(false)
				s.c.restartNode()
				s.advance(2 * time.Second)
				s.assertTrue(s.c.process.metadata.GetTenant(s.tenant.id) == nil, "node C has applied the creation")
				s.recoverLostGroups()
				s.assertTrue(s.c.process.metadata.GetTenant(s.tenant.id) != nil, "the recovery has dropped the tenant")
				s.appendRecords(1)
				s.expectReadable(0, 4)
			})
		})
	}
}

// With the other tenant's ID, it would get that tenant's archive.
func TestRecoveryGivesAnUncommittedTenantNoIDOfTheLostHistory(t *testing.T) {
	runScript(t, func(s *script) {
		s.moveMetadataLeader(s.c)
		create := func(m *machine, name string) {
			creation := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: name}}}
			command := &metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: creation}}
			m.process.Post(func() { m.process.engine.ProposeMetadata(command, func(*fairlogv1.Failure) {}) })
		}
		s.advance(time.Second)
		s.c.setIsolated(true)
		create(s.c, "uncommitted")
		s.advance(3 * time.Second)
		create(s.a, "committed")
		s.advance(time.Second)
		lostID := s.a.process.metadata.GetTenantByName("committed").GetId()
		actual := s.c.process.engine.SalvageMetadata(&metadatapb.RecoverGroups{MaxLogId: s.c.process.engine.GetReport().MaxLogId}).GetTenantByName("uncommitted").GetId()
		s.assertTrue(lostID != 0 && actual > lostID, "tenant ID = %d, expected more than %d", actual, lostID)
	})
}

// abandonSnapshot makes c start to copy a snapshot from a, and then catch up by the entries of b.
func (s *script) abandonSnapshot() {
	s.c.setIsolated(true)
	s.moveLeader(s.b)
	s.appendRecords(3)
	s.advance(3 * time.Second)
	s.a.stopNode(false) // It replays no entry below its checkpoint.
	s.a.restartNode()
	s.moveLeader(s.a)
	s.getLink(s.c.id, s.a.id).extraDelay = 200 * time.Millisecond
	s.c.setIsolated(false)
	s.waitFor("the copy", func() bool { return s.counts["log: copying a snapshot"] > 0 })
	s.moveLeader(s.b)
	s.waitFor("the catch-up", func() bool { return s.c.getReplicaReport().AppliedIndex == s.b.getReplicaReport().AppliedIndex })
	s.assertTrue(s.counts["log: copied a snapshot"] == 0, "node C has installed a snapshot")
	s.getLink(s.c.id, s.a.id).extraDelay = 0
}

func TestRecoveryAfterAnAbandonedSnapshotKeepsUnappliedEntries(t *testing.T) {
	runScript(t, func(s *script) {
		s.abandonSnapshot()
		s.a.stopForGood()
		s.appendRecords(1)
		s.b.stopForGood()
		acknowledgedOffset := s.tenant.endOffset
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(1)
		s.assertTrue(s.tenant.endOffset == acknowledgedOffset+1, "the log ends at offset %d, expected %d", s.tenant.endOffset, acknowledgedOffset+1)
	})
}

func TestErasureIsConfirmedAfterAnAbandonedSnapshot(t *testing.T) {
	runScript(t, func(s *script) {
		s.abandonSnapshot()
		s.deleteTenant(s.tenant, nil)
		s.waitFor("the deletion", func() bool { return len(s.metadata.ListUnerased(s.c.id)) > 0 })
		s.advance(time.Minute)
		s.assertTrue(len(s.metadata.ListUnerased(s.c.id)) == 0, "node C has not confirmed the erasure")
	})
}

// c leads the source with one append in flight, misses the move, and is offered a snapshot without the log.
func TestRecoveryKeepsOrReportsTheLogThatASnapshotLacks(t *testing.T) {
	t.Parallel()
	for _, level := range []storage.SpaceLevel{storage.SpaceAvailable, storage.SpaceLow, storage.SpaceFull} {
		t.Run(level.String(), func(t *testing.T) {
			runTwoGroupScript(t, func(s *script) {
				other := s.addTenant(&fairlogv1.CreateTenantRequest{})
				s.moveLeader(s.c)
				s.waitForRest()
				keptOffset := s.tenant.endOffset
				s.c.setIsolated(true)
				s.submitTo(s.c, s.newPayment())
				s.waitForLeader(s.c)
				for range 8 {
					s.store(s.newWrite(other, 20, 60000))
				}
				s.advance(3 * time.Second)
				s.waitFor("the end of the move", func() bool {
					s.moveTenant(s.tenant, scriptGroupID+1)
					s.advance(100 * time.Millisecond)
					return s.metadata.GetTenant(s.tenant.id).GroupId != scriptGroupID
				})
				s.advance(45 * time.Second)
				s.compactLogs(s.a, s.b)
				s.reduceFreeSpace(s.c, level)
				s.dropPeerRequests(s.c)
				s.c.setIsolated(false)
				s.waitFor("the offer", func() bool { return s.c.process.engine.Audit().CopyCount > 0 })
				s.advance(2 * time.Second)
				s.a.stopForGood()
				s.b.stopForGood()
				s.c.disk.setFreeBytes(diskBytes)
				if level == storage.SpaceFull {
					s.advance(2 * time.Second) // A full disk takes no checkpoint.
				}
				s.c.stopNode(false)
				s.c.restartNode()
				s.healNetwork()
				s.advance(2 * time.Second)
				s.metadata = s.c.process.metadata
				if level == storage.SpaceFull {
					keptOffset = 0
					s.discardAppendsFrom(s.tenant, 0)
				}
				s.recoverLostGroups()
				s.appendRecords(1)
				s.expectEpochStart(keptOffset)
				s.readFrom(s.c, nodeapi.ReadRequest{MaxBytes: 1}).expectSuccess()
			})
		})
	}
}

func TestRecoveryGivesUpNoNodeThatAnotherCellHears(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		s.healNetwork()
		members := s.listMemberMachines(sourceGroupID)
		for _, m := range members[1:] {
			s.getLink(m.id, members[0].id).isCut, s.getLink(members[0].id, m.id).isCut = true, true
		}
		s.advance(5 * time.Second)
		plan, failure := s.surveyCluster(members[1:]...).PlanRecovery(members[0].id)
		s.assertTrue(strings.Contains(failure.GetMessage(), "still hears it"), "plan = %+v, failure = %v, expected a refusal", plan, failure)
	})
}

// isolateWithUncommittedAppends cuts m off. Unless recordCount is 0, m leads the tenant's group, and has the returned
// writes in its log.
func (s *script) isolateWithUncommittedAppends(m *machine, recordCount int) (uncommitted []*write) {
	if recordCount > 0 {
		s.moveLeader(m)
	}
	s.advance(time.Second)
	m.setIsolated(true)
	if recordCount > 0 {
		uncommitted = []*write{s.newWrite(s.tenant, recordCount, 10)}
		s.submitTo(m, uncommitted[0])
	}
	s.advance(3 * time.Second)
	return uncommitted
}

// repeatAppends sends every kept append again, and then others. The model fails a second copy, and a wrong offset.
func (s *script) repeatAppends(others []*write) {
	for _, stored := range slices.Clone(s.tenant.appends) {
		s.store(stored.attempt.write)
	}
	for _, w := range others {
		s.store(w)
	}
}

// loseSourceDuringMove makes survivor lag, and stops the other members of the script's group once the move to
// targetGroupID has copied a part of the later records. It returns that part's end.
func (s *script) loseSourceDuringMove(survivor *machine, targetGroupID uint32) uint64 {
	laggingOffset := s.tenant.endOffset
	for range 8 {
		s.store(s.newWrite(s.tenant, 12, 60000))
	}
	s.waitFor("the start of the move", func() bool {
		s.moveTenant(s.tenant, targetGroupID)
		return s.metadata.GetTenant(s.tenant.id).TargetLogId != 0
	})
	record, noGroups := s.metadata.GetTenant(s.tenant.id), &metadatapb.RecoverGroups{}
	s.waitFor("a part of the copy", func() bool { return s.findSurvivingTargetEnd(record, noGroups) > laggingOffset+12 })
	for _, m := range s.listMemberMachines(record.GroupId) {
		if m != survivor {
			m.stopForGood()
		}
	}
	s.healNetwork()
	s.advance(4 * time.Second)
	s.metadata = survivor.process.metadata
	s.assertTrue(s.metadata.GetTenant(s.tenant.id).TargetLogId != 0, "the move has ended")
	return s.findSurvivingTargetEnd(record, noGroups)
}

func TestRecoveryExtendsTheSourceOfAMoveFromItsTarget(t *testing.T) {
	t.Parallel()
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	for _, uncommittedCount := range []int{0, 1, 200} {
		for _, crashDelay := range []time.Duration{0, 15 * time.Millisecond, 60 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("uncommittedCount=%d,crashDelay=%v", uncommittedCount, crashDelay), func(t *testing.T) {
				runScriptWith(t, sizes, func(s *script) {
					survivor := s.listMemberMachines(scriptGroupID)[0]
					uncommitted := s.isolateWithUncommittedAppends(survivor, uncommittedCount)
					copiedOffset := s.loseSourceDuringMove(survivor, scriptGroupID+1)
					s.recoverLostGroups()
					s.advance(crashDelay)
					survivor.process.crash(false)
					s.advance(3 * time.Second)
					s.recoverLostGroups()
					s.appendRecords(1)
					s.expectReadable(0, copiedOffset+1)
					s.repeatAppends(uncommitted)
				})
			})
		}
	}
}

func TestRecoveryAdoptsAnUnfinishedTargetThatIsLongerThanItsSource(t *testing.T) {
	runTwoGroupScript(t, func(s *script) {
		for _, m := range []*machine{s.a, s.b} {
			s.getLink(m.id, s.c.id).dropsFrame = func(_ transport.Class, frame []byte) (isDropped bool) {
				visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) {
					isDropped = isDropped || message.GroupID == scriptGroupID && (message.Type == raftpb.MsgApp || message.Type == raftpb.MsgSnap)
				})
				return isDropped
			}
		}
		laggingOffset := s.tenant.endOffset
		copiedOffset := s.loseSourceDuringMove(s.c, scriptGroupID+1)
		s.assertTrue(copiedOffset > laggingOffset, "the target ends at offset %d on node C, expected more than %d", copiedOffset, laggingOffset)
		s.recoverLostGroups()
		s.appendRecords(1)
		s.expectReadable(0, copiedOffset+1)
		s.repeatAppends(nil)
	})
}

// Until its election timeout, the last replica of a group reports a leader.
func TestRecoveryRightAfterTheLossDoesNotReportAQuorum(t *testing.T) {
	runScript(t, func(s *script) {
		reports := map[uint32]*fairlogv1.NodeReport{s.c.id: s.c.process.engine.GetReport()}
		for _, m := range []*machine{s.a, s.b} {
			reports[m.id] = &fairlogv1.NodeReport{NodeId: m.id, DiskId: 100, MaxFormatVersion: metadata.MaxFormatVersion}
		}
		_, failure := recovery.NewSurvey(s.metadata.GetNodes(), s.metadata.GetGroups(), reports).PlanRecovery(s.c.id)
		s.assertTrue(failure.GetReason() == fairlogv1.Reason_UNAVAILABLE, "failure beside two empty directories = %v, expected UNAVAILABLE", failure)
		for _, survey := range []*recovery.Survey{s.surveyCluster(s.a, s.b), s.surveyCluster(s.b, s.c)} {
			_, failure := survey.PlanRecovery(survey.FindFallbackNode())
			s.assertTrue(failure.GetReason() == fairlogv1.Reason_UNAVAILABLE, "failure = %v, expected UNAVAILABLE", failure)
		}
	})
}

// interruptRefillAfterSkip starts the empty node c, and isolates it once its snapshot has skipped the trimmed appends.
func (s *script) interruptRefillAfterSkip() {
	for _, source := range []*machine{s.a, s.b} {
		s.getLink(s.c.id, source.id).extraDelay = 20 * time.Millisecond
	}
	s.c.restartNode()
	logID := s.metadata.GetTenant(s.tenant.id).LogId
	s.waitFor("the skip of the trimmed appends", func() bool { return s.c.process.getStartOffset(logID) > 0 })
	s.c.setIsolated(true)
	s.c.disk.syncDelay = time.Second // It has no leader by the end of the snapshot's checkpoint.
	s.advance(2 * time.Second)
	s.c.disk.syncDelay = 0
	s.advance(5 * time.Second)
	s.assertTrue(s.c.getReplicaReport().AppliedIndex == 0, "node C has installed the snapshot")
}

func TestRecoveryFromAPartialCopyStoresNoExpiredKeyAgain(t *testing.T) {
	runScript(t, func(s *script) {
		expired := s.newPayment()
		s.store(expired)
		s.trimAt(s.a, s.tenant.endOffset).expectSuccess()
		s.skipIdleTime(30 * dayDuration)
		s.advance(3 * time.Second)
		s.c.eraseDisk()
		for range 4 {
			s.store(s.newWrite(s.tenant, 12, 60000))
		}
		s.interruptRefillAfterSkip()
		s.recoverFromC()
		s.submitTo(s.waitForLeader(), expired).expectReason(fairlogv1.Reason_KEY_EXPIRED)
	})
}

func TestRecoveryAppliesNoDeletionThatOnlyADeposedLeaderHas(t *testing.T) {
	runScript(t, func(s *script) {
		s.moveMetadataLeader(s.c)
		s.advance(time.Second)
		s.c.setIsolated(true)
		p := s.c.process
		p.Post(func() { p.engine.ProposeMetadata(makeDeletion(s.tenant), func(*fairlogv1.Failure) {}) })
		s.advance(10 * time.Second)
		s.recoverFromC()
	})
}
