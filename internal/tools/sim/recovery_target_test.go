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
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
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

// The target contradicts the survivor's last append, so the survivor frees its log, and copies the target whole.
// If the target's disks are lost meanwhile, no node has those records.
func TestRecoveryKeepsItsCommittedRecordsUntilItHasCopiedTheTarget(t *testing.T) {
	runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
		committedOffset, logID := s.tenant.endOffset, s.getRecord(s.tenant).LogId
		s.isolateWithUncommittedAppends(survivor, 1)
		s.loseSourceDuringMove(survivor, targetGroupID)
		for _, m := range targets {
			s.getLink(m.id, survivor.id).extraDelay = 50 * time.Millisecond
		}
		command, p := s.planRecovery(survivor), survivor.process
		s.discardLostHistory(survivor, command)
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, func(*fairlogv1.Failure) {}) })
		s.waitFor("the end of the comparison", func() bool {
			return p.getEndOffset(logID) < committedOffset || p.getEndOffset(logID) > committedOffset+1
		})
		actual := p.getEndOffset(logID)
		knownissue.ExpectFailure(t, "recovery-discards-move-target", actual < committedOffset,
			"end offset on the survivor during the copy = %d, expected at least %d", actual, committedOffset)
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
