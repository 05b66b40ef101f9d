package sim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", 24, "number of seeds of TestRecoveryUnderLoad")

// recoverLostGroups runs 'fairlog node recover --accept-data-loss' for each node, until no group lacks a quorum.
func (s *simulation) recoverLostGroups() {
	s.waitUntil(checkProgress, progressTimeout, func() string {
		for _, m := range s.listMachines() {
			command := s.planRecovery(m)
			if command == nil {
				continue
			}
			s.discardLostHistory(m, command)
			p, isDone := m.process, false
			p.Post(func() {
				p.engine.RecoverGroups(context.Background(), command, func(*fairlogv1.Failure) { isDone = true })
			})
			for s.recordEvent("recovery", m.id); !isDone; {
				s.advance(time.Millisecond)
			}
		}
		if lost := s.surveyCluster().ListLostGroups(); len(lost) > 0 {
			return fmt.Sprintf("group %d has no quorum", lost[0].ID)
		}
		return ""
	})
}

// discardLostHistory removes from the model what the survivor m has not indexed.
func (s *simulation) discardLostHistory(m *machine, command *metadatapb.RecoverGroups) {
	s.model.hasQuorumRecovery = true
	s.model.recordRecovery(command)
	rebuildsMetadata := (&recovery.Plan{Command: command}).RebuildsGroup(metadata.GroupID)
	if rebuildsMetadata {
		s.model.salvagedArchiveID = m.process.engine.SalvageMetadata(command).GetArchiveID()
	}
	s.recordPreservedState(m.process, rebuildsMetadata)
	for _, group := range command.Groups {
		maps.DeleteFunc(s.model.raft.appliedHashes, func(key entryKey, _ uint64) bool { return key.groupID == group.Id })
		for _, record := range s.metadata.ListGroupTenants(group.Id) {
			if s.model.tenantsByID[record.Id] == nil || continuesInOtherGroup(record, command) {
				continue
			}
			t, record := s.model.tenantsByID[record.Id], m.process.findLongestLog(record, command)
			s.deferImportedAppends(m.process, t, command)
			fenceTokens := s.findArchivedFences(t)
			completeTime := s.findCompleteTime(t)
			s.discardAppendsFrom(t, max(s.findRecoveredEnd(m.process, record), s.findSurvivingTargetEnd(record, command)))
			t.completeTime = completeTime
			s.limitLostConsumers(m.process, t, record)
			for k, token := range fenceTokens {
				k.fenceToken, t.expectsFences = token, true
			}
			t.expectsChain = t.endOffset > m.process.getEndOffset(s.metadata.GetTenant(t.id).LogId)
		}
	}
	isRebuilt := (&recovery.Plan{Command: command}).RebuildsGroup
	for _, record := range s.metadata.GetMovingTenants() {
		if metadata.IsRedirected(record) && isRebuilt(record.TargetGroupId) && !isRebuilt(record.GroupId) {
			s.discardRedirectedAppends(m, record)
		}
	}
}

// continuesInOtherGroup reports whether a lost move has taken the tenant of record to a group that command does not rebuild.
func continuesInOtherGroup(record *metadatapb.Tenant, command *metadatapb.RecoverGroups) bool {
	return slices.ContainsFunc(command.MoveTargets, func(target *metadatapb.FoundLog) bool {
		return target.TenantId == record.Id && !(&recovery.Plan{Command: command}).RebuildsGroup(target.GroupId)
	})
}

// discardRedirectedAppends keeps the source of record's move, its archive, and what the survivor m has indexed of its target.
func (s *simulation) discardRedirectedAppends(m *machine, record *metadatapb.Tenant) {
	endOffset := max(m.process.getEndOffset(record.TargetLogId), s.findArchivedEnd(record))
	for _, member := range s.machines {
		if log := member.findLog(record.GroupId, record.LogId); log != nil {
			endOffset = max(endOffset, log.EndOffset)
		}
	}
	t := s.model.tenantsByID[record.Id]
	expectsChain, contradictingGroupID, completeTime := t.expectsChain, t.contradictingGroupID, t.completeTime
	s.discardAppendsFrom(t, endOffset)
	if s.metadata.GetGroup(record.GroupId).Recovery != nil { // That recovery must still replace the appends that contradict a copy.
		t.expectsChain, t.contradictingGroupID, t.completeTime = expectsChain, contradictingGroupID, completeTime
	}
}

// findSurvivingTargetEnd returns how far the move of record has filled its target, unless command rebuilds that too.
func (s *simulation) findSurvivingTargetEnd(record *metadatapb.Tenant, command *metadatapb.RecoverGroups) (endOffset uint64) {
	if slices.ContainsFunc(command.Groups, func(group *metadatapb.RecoverGroups_LostGroup) bool { return group.Id == record.TargetGroupId }) {
		return 0
	}
	if (&recovery.Plan{Command: command}).RebuildsGroup(metadata.GroupID) { // The survivor's unapplied entries can cancel the move.
		salvaged := s.getMachine(command.NodeId).process.engine.SalvageMetadata(command).GetTenant(record.Id)
		if s.model.tenantsByID[record.Id].hasCancelRequest && record.Move.GetCancelable() && salvaged.GetLogId() == record.LogId && salvaged.TargetLogId == 0 {
			return 0
		}
	}
	for _, m := range s.listMachines() {
		if m.process.isServing() {
			if log := cmp.Or(m.process.engine.GetGroupState(record.TargetGroupId), &groupstate.State{}).Logs[record.TargetLogId]; log != nil {
				endOffset = max(endOffset, log.EndOffset)
			}
			for _, retained := range m.process.engine.GetRetainedLogs() {
				if retained.TenantID == record.Id && retained.Phase == groupstate.Importing {
					endOffset = max(endOffset, retained.EndOffset)
				}
			}
		}
	}
	return endOffset
}

// deferImportedAppends covers the target of a move, which p's unapplied entries can still extend or complete.
func (s *simulation) deferImportedAppends(p *process, t *tenant, command *metadatapb.RecoverGroups) {
	record := s.metadata.GetTenant(t.id)
	isTarget := func(group *metadatapb.RecoverGroups_LostGroup) bool { return group.Id == record.TargetGroupId }
	if record.TargetLogId == 0 || !slices.ContainsFunc(command.Groups, isTarget) {
		return
	}
	for _, stored := range t.appends {
		if stored.logID == record.TargetLogId { // No import has it. If p applies it, ObserveAppend is called.
			continue
		}
		envelope := stored.Append
		envelope.Key = stored.attempt.write.key.name
		deferred := deferredAppend{tenantID: t.id, groupID: record.TargetGroupId, targetLogID: record.TargetLogId, envelope: envelope}
		if stored.FirstOffset >= p.getEndOffset(record.TargetLogId) {
			deferred.skippingMachine = p.machine
		}
		s.model.deferredAppends = append(s.model.deferredAppends, deferred)
	}
}

// findLongestLog returns record with the group and ID of the longest log that p has of it in the groups of command.
// An unfinished copy counts only if it is longer than every other.
func (p *process) findLongestLog(record *metadatapb.Tenant, command *metadatapb.RecoverGroups) *metadatapb.Tenant {
	longest := record.CloneVT()
	for _, group := range command.Groups {
		state := cmp.Or(p.engine.GetGroupState(group.Id), &groupstate.State{})
		for _, logID := range state.ListLogIDs() {
			log, order := state.Logs[logID], cmp.Compare(p.getEndOffset(logID), p.getEndOffset(longest.LogId))
			if log.TenantID == record.Id && (order > 0 || order == 0 && log.Phase != groupstate.Importing) {
				longest.GroupId, longest.LogId = group.Id, logID
			}
		}
	}
	return longest
}

// stopForGood stops m, whose directory the recovery gives up. If it returns, it replays entries that the model has discarded.
func (m *machine) stopForGood() {
	m.stopNode(true)
	m.isForeign, m.isDamaged = true, true
}

func TestRecoveryRefusesDiscardedPositionAndFencesOldMembers(t *testing.T) {
	runScript(t, func(s *script) {
		keptOffset := s.tenant.endOffset
		s.c.setIsolated(true)
		s.appendRecords(5)
		for _, m := range []*machine{s.a, s.b} {
			m.stopNode(false) // They keep their continuity marks, so the two of them can elect a leader.
			m.isForeign, m.isDamaged = true, true
		}
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(10)
		discarded := nodeapi.ReadRequest{Offset: keptOffset + 5, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}
		s.readFrom(s.c, discarded).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
		s.readFrom(s.c, nodeapi.ReadRequest{Offset: keptOffset, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}).expectSuccess()
		later := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.assertTrue(later.id > s.tenant.id+1_000_000, "the next tenant ID is %d, which the lost members can have allocated", later.id)

		s.a.restartNode()
		s.b.restartNode()
		s.waitFor("the quarantine of both old directories", func() bool {
			for _, m := range []*machine{s.a, s.b} {
				s.assertTrue(!m.isForeign || !m.process.isServing() || m.getReplicaReport().Role != "leader", "old member %d leads", m.id)
			}
			return s.counts["quarantine"] == 2
		})

		s.waitFor("the refills", func() bool { return !s.a.hasLostData() && !s.b.hasLostData() })
		s.advance(3 * time.Second)
		const quarantinePath = dataDirectory + "/quarantined"
		s.assertTrue(len(s.a.disk.memory.ListFiles(quarantinePath)) > 0, "node A has deleted the appends that the recovery lost")
		s.expectProblem(s.a, "quarantine_retained", "quarantined/")
		mustSucceed(s.a.disk.memory.Remove(quarantinePath))
		s.waitFor("the end of the problem", func() bool { return len(s.a.process.engine.GetReport().Problems) == 0 })
	})
}

func TestRecoveryKeepsEntriesThatTheSurvivorHasNotApplied(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.stopForGood()
		s.appendRecords(1)
		s.a.stopForGood()
		acknowledgedOffset := s.tenant.endOffset
		s.advance(2 * time.Second)
		logID := s.metadata.GetTenant(s.tenant.id).LogId
		s.assertTrue(s.c.process.getEndOffset(logID) < acknowledgedOffset, "node C has applied the last append")
		appliedOffset := s.c.process.getEndOffset(logID)
		s.recoverLostGroups()
		s.appendRecords(1)
		actual := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), metadata.FirstLogEpoch)
		s.assertTrue(actual == appliedOffset, "the first epoch ends at offset %d, expected %d", actual, appliedOffset)
		actual = s.c.process.getEndOffset(logID)
		s.assertTrue(actual == acknowledgedOffset+1, "the log ends at offset %d, expected %d", actual, acknowledgedOffset+1)
	})
}

func TestRecoveryKeepsTheSourceOfAMoveThatTheSurvivorMissed(t *testing.T) {
	t.Parallel()
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	for _, crashDelay := range []time.Duration{0, 20 * time.Millisecond, 210 * time.Millisecond, 2 * time.Second} {
		t.Run(crashDelay.String(), func(t *testing.T) {
			runScriptWith(t, sizes, func(s *script) {
				keptOffset, kept := s.tenant.endOffset, s.tenant.appends[0].attempt.write
				s.c.setIsolated(true)
				s.waitFor("the end of the move", func() bool {
					s.moveTenant(s.tenant, scriptGroupID+1)
					s.advance(time.Second)
					return s.metadata.GetTenant(s.tenant.id).GroupId != scriptGroupID
				})
				s.appendRecords(2)
				s.a.stopForGood()
				s.dropMessages(s.b, raftpb.MsgPreVote) // Without a leader, C fetches the metadata but no entry.
				s.advance(3 * time.Second)
				s.c.setIsolated(false)
				s.waitFor("the metadata at node C", func() bool { return s.c.process.metadata.GetTenant(s.tenant.id).GroupId != scriptGroupID })
				s.b.stopForGood()
				s.advance(2 * time.Second)
				s.recoverLostGroups()
				s.advance(crashDelay)
				s.c.process.crash(false)
				s.advance(3 * time.Second)
				s.recoverLostGroups()
				s.appendRecords(1)
				s.store(kept)
				actual := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), metadata.FirstLogEpoch)
				s.assertTrue(actual == keptOffset, "the first epoch ends at offset %d, expected %d", actual, keptOffset)
			})
		})
	}
}

func TestDeadNodesCanBeRemovedAfterRecovery(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		for _, m := range []*machine{s.a, s.b} {
			s.addNode(m.zone)
			s.removeNode(m)
		}
	})
}

// The sources fail at each stage of the survivor's snapshot copy: before, among and after its records and keys.
func TestRecoveryFromUnfinishedSnapshot(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 4 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.c.eraseDisk()
				s.store(s.newWrite(s.tenant, 12, 60000))
				s.startPayments(time.Millisecond)
				s.c.restartNode()
				logID := s.metadata.GetTenant(s.tenant.id).LogId
				s.waitFor("the first copied record", func() bool { return s.c.process.getEndOffset(logID) > 0 })
				s.advance(delay)
				s.workload.isRunning = false
				for _, m := range []*machine{s.a, s.b} {
					m.eraseDisk()
					m.restartNode()
				}
				s.advance(2 * time.Second)
				s.recoverLostGroups()
			})
		})
	}
}

func TestRecoveryFromAPartialCopyKeepsTheKeysOfTrimmedAppends(t *testing.T) {
	runScript(t, func(s *script) {
		trimmed := s.tenant.appends[0].attempt.write
		s.c.eraseDisk()
		s.trimAt(s.a, s.tenant.endOffset).expectSuccess()
		for range 4 {
			s.store(s.newWrite(s.tenant, 12, 60000))
		}
		for _, source := range []*machine{s.a, s.b} { // Each fetch must outlast waitFor's interval.
			s.getLink(s.c.id, source.id).extraDelay = 5 * time.Millisecond
		}
		s.c.restartNode()
		logID := s.metadata.GetTenant(s.tenant.id).LogId
		s.waitFor("the first copied record", func() bool { return s.c.process.getEndOffset(logID) > 3 })
		for _, m := range []*machine{s.a, s.b} {
			m.eraseDisk()
			m.restartNode()
		}
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.advance(time.Second)
		s.appendRecords(1)
		trimmed.key.firstSentTime = 0
		s.submitTo(s.waitForLeader(), trimmed).expectSuccess() // The idempotency check fails a second copy.
	})
}

// A snapshot's keys come from the source's newest checkpoint, so they can be ahead of its records.
func TestRecoveryDiscardsKeysOfLostAppends(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.storage.CheckpointInterval = 50 * time.Millisecond
	runScriptWith(t, sizes, func(s *script) {
		s.c.eraseDisk()
		s.startPayments(5 * time.Millisecond)
		s.getLink(s.a.id, s.c.id).extraDelay = 150 * time.Millisecond
		s.c.restartNode()
		s.waitFor("the installed snapshot", func() bool { return s.c.getReplicaReport().AppliedIndex > 0 })
		keyCount := s.c.getDiskReport().KeyCount
		recordCount := s.c.process.getEndOffset(s.metadata.GetTenant(s.tenant.id).LogId)
		s.assertTrue(keyCount > recordCount, "node C has %d keys, expected more than its %d records", keyCount, recordCount)
		lost := s.tenant.appends[recordCount].attempt.write
		s.workload.isRunning = false
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(1)
		s.submitTo(s.waitForLeader(), lost).expectSuccess() // Without a fence token.
	})
}

func TestRecoveryUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			s := newSimulation(random, drawSettings(random), getTraceWriter())
			if err := s.runScenario(s.runQuorumLoss); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// runQuorumLoss destroys two or all members of a group while the third lags and tenants move. The third may crash
// during the recovery, and the others return with empty or old disks.
func (s *simulation) runQuorumLoss() {
	for range s.settings.tenantCount {
		s.createTenant(s.drawTenantRequest())
	}
	s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
	s.startWorkload()
	var members []*machine
	for _, replicaID := range s.metadata.GetGroup(s.drawGroupID()).DesiredReplicas {
		members = append(members, s.getMachine(metadata.GetNodeID(replicaID)))
	}
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	survivor, lost := members[0], members[1:]
	if len(s.machines) > len(members) && s.drawChance(0.2) {
		lost = members
	}
	for _, isIsolated := range []bool{false, s.drawChance(0.7), false} {
		survivor.setIsolated(isIsolated)
		s.moveRandomTenant(nil)
		s.advance(s.drawDuration(0, drawElement(s.random, 100*time.Millisecond, 500*time.Millisecond, 4*time.Second)))
	}
	for _, m := range lost {
		if len(lost) == len(members) || s.drawChance(0.5) {
			m.eraseDisk()
			m.restartNode()
		} else {
			m.stopForGood()
		}
	}
	s.advance(3 * time.Second)
	s.metadata = metadata.NewState() // The newest version may be lost.
	for _, m := range s.machines {
		if p := m.process; p.isServing() && p.metadata.GetVersion() > s.metadata.GetVersion() {
			s.metadata = p.metadata
		}
	}
	s.recoverLostGroups()
	if s.advance(s.drawDuration(0, 300*time.Millisecond)); s.drawChance(0.5) {
		survivor.process.crash(s.drawChance(0.5))
		s.advance(3 * time.Second)
		s.recoverLostGroups()
	}
	s.advance(2 * time.Second)
	s.finishRun()
}

func TestSecondRecoveryFromTheSameStateStartsAnotherEpoch(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.eraseDisk()
		s.b.eraseDisk()
		s.advance(3 * time.Second)
		b := s.c.takeBackup()
		s.recoverLostGroups()
		s.appendRecords(5)
		discarded := nodeapi.ReadRequest{
			Offset: s.tenant.endOffset, LogEpoch: metadata.GetLogEpoch(s.metadata.GetTenant(s.tenant.id)), MaxBytes: 1,
		}
		s.c.rollBackDisk(b, true)
		s.c.restartNode()
		s.metadata = s.c.process.metadata
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(10)
		s.readFrom(s.c, discarded).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
	})
}
