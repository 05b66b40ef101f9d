package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// recoverReadOnly destroys the disks of lostMachines, and recovers without --allow-single-voter.
func (s *script) recoverReadOnly(lostMachines ...*machine) {
	s.omitsAllowSingleVoter = true
	s.advance(time.Second)
	for _, m := range lostMachines {
		m.eraseDisk()
	}
	s.advance(3 * time.Second)
	s.recoverLostGroups()
	s.advance(3 * time.Second)
}

func (a *answer) expectReadOnlyRefusal() {
	a.expectReason(fairlogv1.Reason_FAILED_PRECONDITION)
	isExpected := a.failure.Outcome == fairlogv1.Outcome_NOT_STORED && strings.Contains(a.failure.Message, "--allow-single-voter")
	a.script.assertTrue(isExpected, "failure = %v, expected NOT_STORED and the name of the flag", a.failure)
}

func (s *script) restartSoleVoter(m *machine) {
	m.stopNode(false)
	m.restartNode()
	s.advance(10 * time.Second)
}

func TestRecoveredGroupServesOnlyReadsUntilItHasASecondVoter(t *testing.T) {
	runScript(t, func(s *script) {
		stored, refused := s.tenant.appends[0].attempt.write, s.newPayment()
		s.recoverReadOnly(s.a, s.b)
		for range 2 {
			s.submitTo(s.c, refused).expectReadOnlyRefusal()
			s.submitTo(s.c, s.newWrite(s.tenant, 16, 64<<10)).expectReadOnlyRefusal()
			s.trimAt(s.c, s.tenant.endOffset).expectReadOnlyRefusal()
			fence := &answer{script: s}
			s.sendKeyQuery(routeTo(s.c), s.tenant, refused.key, true, func(_ *fairlogv1.KeyResponse, failure *fairlogv1.Failure) { fence.setResult(failure) })
			fence.expectReadOnlyRefusal()
			s.submitTo(s.c, stored).expectSuccess()
			s.readFrom(s.c, nodeapi.ReadRequest{MaxBytes: 1}).expectSuccess()
			s.restartSoleVoter(s.c)
		}
		s.dropGroupMessages(s.a, scriptGroupID)
		s.a.restartNode()
		s.advance(3 * time.Second)
		s.submitTo(s.c, refused).expectReason(fairlogv1.Reason_UNAVAILABLE)
		s.healNetwork()
		s.store(refused)

		expected := s.tenant.endOffset
		s.recoverReadOnly(s.c)
		s.assertTrue(s.tenant.endOffset == expected, "end offset after the loss of the first survivor = %d, expected %d", s.tenant.endOffset, expected)
		s.submitTo(s.a, s.newPayment()).expectReadOnlyRefusal()
	})
}

func TestAllowedSingleVoterSurvivesARestartButNoFurtherRecovery(t *testing.T) {
	runScript(t, func(s *script) {
		s.recoverReadOnly(s.a, s.b)
		p, result := s.c.process, &answer{script: s}
		s.model.soleVoters[scriptGroupID].attemptIDLimit = math.MaxUint64
		p.Post(func() { p.engine.AllowSingleVoter(result.setResult) })
		result.expectSuccess()
		s.restartSoleVoter(s.c)
		s.submitTo(s.c, s.newPayment()).expectSuccess()
		s.a.restartNode()
		s.advance(10 * time.Second)
		s.recoverReadOnly(s.a)
		s.submitTo(s.c, s.newPayment()).expectReadOnlyRefusal()
	})
}

func TestMoveIntoARecoveredGroupWaitsForItsSecondVoter(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		s.healNetwork()
		s.advance(3 * time.Second)
		s.recoverReadOnly(s.a, s.b)
		s.startMoveToScriptGroup()
		s.advance(10 * time.Second)
		s.appendRecords(2)
		record := s.metadata.GetTenant(s.tenant.id)
		s.assertTrue(metadata.GetServingGroupID(record) == sourceGroupID, "tenant = %v, expected it in group %d", record, sourceGroupID)
		s.a.restartNode()
		s.waitFor("the end of the move", func() bool { return s.metadata.GetTenant(s.tenant.id).GroupId == scriptGroupID })
		s.appendRecords(2)
	})
}

func TestRecoveredGroupOfOneReplicaAcceptsWrites(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount = 1
	runBareScript(t, sizes, func(s *script) {
		s.omitsAllowSingleVoter, s.tenant = true, s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(1)
		m := s.machines[0]
		s.advance(3 * time.Second)
		m.rollBackDisk(m.takeBackup(), true)
		m.restartNode()
		s.advance(3 * time.Second)
		s.requestConfirmation(m, true).expectSuccess()
		s.advance(time.Second)
		s.recoverLostGroups()
		s.appendRecords(1)
		s.assertTrue(len(s.metadata.GetTenant(s.tenant.id).Epochs) == 1, "no recovery has started an epoch")
	})
}

func TestRecoveryUnderLoadWithoutSingleVoters(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			s := newSimulation(random, drawSettings(random), getTraceWriter())
			s.omitsAllowSingleVoter = true
			if err := s.runScenario(s.runQuorumLoss); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestSealedTenantMovesIntoARecoveredGroupAndServesOnlyReads(t *testing.T) {
	runLastRound(t, func(s *script) {
		s.waitForSeal()
		members := s.listMemberMachines(moveTargetID)
		expected := s.tenant.endOffset
		for _, m := range members {
			m.stopNode(false)
		}
		s.assertTrue(s.getRecord(s.tenant).GroupId == moveSourceID, "the move has ended before the loss of its target")
		members[2].restartNode()
		s.recoverReadOnly(members[0], members[1])
		s.waitForCompletion()
		s.advance(time.Second)
		s.assertTrue(s.tenant.endOffset == expected, "end offset after the move = %d, expected %d", s.tenant.endOffset, expected)
		s.expectReadable(0, expected)
		s.submitTo(members[2], s.newPayment()).expectReadOnlyRefusal()
		members[0].restartNode()
		s.appendRecords(1)
	})
}

// Without a metadata quorum, the members cannot register their empty directories before the recovery. Two fail again afterwards.
func TestGroupThatIsRebuiltOutsideItsPlacementAcceptsWritesWithOneRefilledReplica(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		s.healNetwork()
		s.advance(3 * time.Second)
		members := s.listMemberMachines(sourceGroupID)
		for _, m := range append(members, s.b, s.c) {
			m.eraseDisk()
			m.restartNode()
		}
		for _, m := range members {
			s.dropGroupMessages(m, sourceGroupID)
		}
		s.recoverReadOnly()
		members[0].stopNode(false)
		members[2].stopNode(false)
		members[1].eraseDisk()
		members[1].restartNode()
		s.healNetwork()
		s.appendRecords(1)
	})
}
