package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// runTargetScript passes body a member of the script's group, and the members of the target group, which are other nodes.
func runTargetScript(t *testing.T, body func(s *script, survivor *machine, targets []*machine)) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.storage.CheckpointInterval = 6, 2, time.Minute
	runScriptWith(t, sizes, func(s *script) {
		body(s, s.listMemberMachines(scriptGroupID)[0], s.listMemberMachines(targetGroupID))
	})
}

// startMove repeats its request until the tenant moves to groupID, because the request can go to an isolated node.
func (s *script) startMove(groupID uint32) {
	var nextRequestAt time.Duration
	s.waitFor("the start of the move", func() bool {
		if s.now >= nextRequestAt {
			nextRequestAt = s.now + operatorRetryDelay
			s.moveTenant(s.tenant, groupID)
		}
		return s.getRecord(s.tenant).TargetGroupId == groupID
	})
}

// recoverGroupOn rebuilds only groupID on m.
func (s *script) recoverGroupOn(m *machine, groupID uint32) {
	plan, failure := s.planRequest(m, &fairlogv1.RecoverNodeRequest{})
	s.assertTrue(failure == nil, "failure of planRequest = %v", failure)
	plan.Command.Groups = slices.DeleteFunc(plan.Command.Groups, func(g *metadatapb.RecoverGroups_LostGroup) bool { return g.Id != groupID })
	s.discardLostHistory(m, plan.Command)
	p, result := m.process, &answer{script: s}
	p.Post(func() { p.engine.RecoverGroups(context.Background(), plan.Command, result.setResult) })
	result.expectSuccess()
	s.advance(3 * time.Second)
}

// The groups are rebuilt on different nodes.
func TestRecoveryOfBothGroupsOfAMoveKeepsTheLongerTarget(t *testing.T) {
	t.Parallel()
	for _, isTargetFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("isTargetFirst=%t", isTargetFirst), func(t *testing.T) {
			runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
				s.recoversBesideDownNodes = true
				s.isolateWithUncommittedAppends(survivor, 0)
				s.loseSourceDuringMove(survivor, targetGroupID)
				targets[1].stopForGood()
				targets[2].stopForGood()
				s.advance(3 * time.Second)
				expected := targets[0].process.getEndOffset(s.metadata.GetTenant(s.tenant.id).TargetLogId)
				if isTargetFirst {
					s.recoverGroupOn(survivor, metadata.GroupID)
					s.recoverGroupOn(targets[0], targetGroupID)
					targets[0].stopNode(false)
					targets[0].restartNode()
					s.advance(3 * time.Second)
				}
				s.recoverLostGroups()
				s.advance(15 * time.Second)
				s.appendRecords(1)
				s.expectEpochStart(expected)
				s.expectReadable(0, expected+1)
				s.repeatAppends(nil)
			})
		})
	}
}

// c is a deposed leader of the source group, and a current member of the target group.
func TestRecoveryPrefersAShorterTargetToUncommittedAppends(t *testing.T) {
	runTwoGroupScript(t, func(s *script) {
		uncommitted := s.isolateWithUncommittedAppends(s.c, 200)
		s.c.setIsolated(false)
		s.dropGroupMessages(s.c, scriptGroupID)
		copiedOffset := s.loseSourceDuringMove(s.c, targetGroupID)
		s.recoverLostGroups()
		s.appendRecords(1)
		actual := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), metadata.FirstLogEpoch)
		s.assertTrue(actual >= copiedOffset, "the first epoch ends at offset %d, expected at least %d", actual, copiedOffset)
		s.expectReadable(0, copiedOffset+1)
		s.repeatAppends(uncommitted)
	})
}

// runContradictedSource recovers a source whose last append the target of its move contradicts, and calls interrupt at
// once. The target then loses every disk as soon as the survivor's log has changed.
func runContradictedSource(t *testing.T, prepare, interrupt func(s *script, survivor *machine)) {
	runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
		s.recoversBesideDownNodes = true
		s.storeVersions(2)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		startOffset := s.tenant.endOffset
		prepare(s, survivor)
		committedOffset, logID := s.tenant.endOffset, s.getRecord(s.tenant).LogId
		uncommitted := s.isolateWithUncommittedAppends(survivor, 1)
		s.loseSourceDuringMove(survivor, targetGroupID)
		for _, m := range targets {
			s.getLink(m.id, survivor.id).extraDelay = 50 * time.Millisecond
		}
		command, p := s.planRecovery(survivor), survivor.process
		s.discardLostHistory(survivor, command)
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, func(*fairlogv1.Failure) {}) })
		s.waitFor("the uncommitted append", func() bool { return p.getEndOffset(logID) > committedOffset })
		interrupt(s, survivor)
		s.waitFor("the end of the comparison", func() bool {
			p := survivor.process
			return p.isServing() && p.engine != nil && p.getEndOffset(logID) != committedOffset+1
		})
		for _, m := range targets {
			m.eraseDisk()
			m.restartNode()
		}
		s.advance(30 * time.Second)
		actual := survivor.process.getEndOffset(logID)
		s.assertTrue(actual >= committedOffset, "end offset on the survivor = %d, expected at least %d", actual, committedOffset)
		s.discardAppendsFrom(s.tenant, actual)
		s.metadata = survivor.process.metadata
		s.recoverLostGroups()
		s.advance(15 * time.Second)
		s.appendRecords(1)
		s.expectEpochStart(actual)
		s.expectReadable(startOffset, actual+1)
		s.repeatAppends(uncommitted)
		s.appendToStreams(streamNameCount, 10)
	})
}

func TestRecoveryKeepsItsCommittedRecordsUntilItHasCopiedTheTarget(t *testing.T) {
	t.Parallel()
	storeRecords := func(s *script, _ *machine) { s.store(s.newWrite(s.tenant, 12, 60000)) }
	t.Run("without a crash", func(t *testing.T) { runContradictedSource(t, storeRecords, func(*script, *machine) {}) })
	t.Run("with only trimmed records", func(t *testing.T) { runContradictedSource(t, func(*script, *machine) {}, func(*script, *machine) {}) })
	for delay := 700 * time.Millisecond; delay < 2200*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(fmt.Sprintf("crash after %v", delay), func(t *testing.T) {
			runContradictedSource(t, storeRecords, func(s *script, survivor *machine) {
				p := survivor.process
				survivor.disk.syncDelay = 20 * time.Millisecond
				s.advance(delay)
				p.Post(func() { p.store.RequestCheckpoint(func() { s.after(0, func() { p.crash(false) }) }) })
				s.waitFor("the crash", func() bool { return survivor.process != p })
			})
		})
	}
}

func TestRecoveryTruncatesALogThatExceedsTheFreeSpace(t *testing.T) {
	runContradictedSource(t, func(s *script, _ *machine) {
		for range 40 {
			s.store(s.newWrite(s.tenant, 12, 60000))
		}
		s.advance(time.Minute) // The WAL frees its spare segments.
	}, func(s *script, survivor *machine) {
		logID, previous := s.getRecord(s.tenant).LogId, s.tenant.requestedStart
		survivor.disk.setFreeBytes(12 << 20)
		s.waitFor("the trim of the copied records", func() bool { return survivor.process.getStartOffset(logID) > previous })
		s.waitFor("the end of the backup", func() bool { return survivor.process.getStartOffset(logID) == previous })
		s.after(25*time.Second, survivor.disk.repairDisk)
	})
}

// The only member of the target group that answers is an empty learner.
func TestRecoveryWaitsForAReplicaThatHasTheTargetOfAMove(t *testing.T) {
	runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
		s.recoversBesideDownNodes = true
		s.isolateWithUncommittedAppends(survivor, 0)
		copiedOffset := s.loseSourceDuringMove(survivor, targetGroupID)
		s.dropGroupMessages(targets[0], targetGroupID)
		targets[0].eraseDisk()
		targets[0].restartNode()
		s.recoverGroupOn(survivor, metadata.GroupID)
		s.waitFor("the learner", func() bool { return targets[0].process.engine.GetGroupState(targetGroupID) != nil })
		targets[1].setIsolated(true)
		targets[2].setIsolated(true)
		s.advance(3 * time.Second)
		s.recoverGroupOn(survivor, scriptGroupID)
		s.advance(30 * time.Second)
		s.healNetwork()
		s.advance(15 * time.Second)
		s.expectEpochStart(copiedOffset)
	})
}

// The keys of the trimmed appends are in no record, and in no checkpoint of the target.
func TestRecoveryCopiesTheUnflushedKeysOfTheTargetOfAMove(t *testing.T) {
	runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
		s.isolateWithUncommittedAppends(survivor, 0)
		s.appendRecords(2)
		s.trimAt(s.waitForLeader(survivor), s.tenant.endOffset).expectSuccess()
		trimmed := s.tenant.appends[len(s.tenant.appends)-1].attempt.write
		s.dropRequests(targets, peerpb.Request_PREPARE_MOVE)
		s.startMove(targetGroupID)
		s.advance(5 * time.Second) // Each change of the metadata causes a checkpoint.
		s.dropRequests(targets, peerpb.Request_CHANGE_METADATA, peerpb.Request_GET_METADATA)
		record := s.metadata.GetTenant(s.tenant.id)
		s.waitFor("the copy", func() bool {
			return s.findSurvivingTargetEnd(record, &metadatapb.RecoverGroups{}) == s.tenant.endOffset
		})
		for _, m := range s.listMemberMachines(scriptGroupID)[1:] {
			m.stopForGood()
		}
		survivor.setIsolated(false)
		s.advance(4 * time.Second)
		s.metadata = survivor.process.metadata
		s.recoverLostGroups()
		s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(scriptGroupID).Recovery == nil })
		s.healNetwork()
		s.appendRecords(1)
		s.submitTo(s.getTenantLeader(), trimmed).expectSuccess() // The idempotency check fails a second copy.
	})
}

func TestSoleVoterHasTheClusterTimeWithoutPeers(t *testing.T) {
	runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
		for _, m := range s.listMemberMachines(scriptGroupID)[1:] {
			m.stopForGood()
		}
		s.advance(3 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(1)
		for _, m := range append(targets, survivor) {
			m.stopNode(false)
		}
		survivor.restartNode()
		s.waitFor("the cluster's time", func() bool { return survivor.process.isServing() && survivor.process.engine.HasClusterTime() })
		s.submitTo(survivor, s.newPayment()).expectSuccess()
	})
}
