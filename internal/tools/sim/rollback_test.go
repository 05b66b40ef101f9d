package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

func runWithAndWithoutReboot(t *testing.T, body func(s *script, isReboot bool)) {
	t.Parallel()
	for _, isReboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot=", isReboot), func(t *testing.T) { runScript(t, func(s *script) { body(s, isReboot) }) })
	}
}

// loseCommitsOnB leaves 20 acknowledged appends on a only, which is down. c has witnessed none of them.
func (s *script) loseCommitsOnB(isReboot bool) {
	s.c.setIsolated(true)
	b := s.b.takeBackup()
	s.appendRecords(20)
	s.a.stopNode(false)
	s.b.rollBackDisk(b, isReboot)
	s.c.setIsolated(false)
	s.b.restartNode()
}

// loseLastCommitOnLeader leaves an acknowledged append on b only. The leader's own fsync counts toward a commit
// before any peer has seen the mark that covers it.
func (s *script) loseLastCommitOnLeader(isReboot bool) {
	s.c.setIsolated(true)
	s.advance(time.Second)
	b, w := s.a.takeBackup(), s.newPayment()
	s.submitTo(s.a, w)
	for w.key.stored == nil {
		s.advance(10 * time.Microsecond)
	}
	s.a.rollBackDisk(b, isReboot)
	s.c.setIsolated(false)
	s.a.restartNode()
}

func (s *script) expectNoLeader(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.advance(20 * time.Millisecond) {
		s.assertTrue(s.findLeader(scriptGroupID) == nil, "the group has a leader, expected none")
	}
}

func (s *script) expectProblem(m *machine, kind, text string) {
	problems := m.process.engine.GetReport().Problems
	isExpected := func(problem *fairlogv1.Problem) bool {
		return problem.Kind == kind && strings.Contains(problem.Message, text)
	}
	s.assertTrue(slices.ContainsFunc(problems, isExpected), "problems of node %d = %v, expected kind %s with %q", m.id, problems, kind, text)
}

func (s *script) requestConfirmation(m *machine, acceptsDataLoss bool) *answer {
	result, p := &answer{script: s}, m.process
	p.Post(func() {
		_, failure := p.engine.ConfirmDisk(acceptsDataLoss)
		result.setResult(failure)
	})
	return result
}

func TestOldDiskWaitsForTheOnlyCompleteReplica(t *testing.T) {
	runWithAndWithoutReboot(t, func(s *script, isReboot bool) {
		s.loseCommitsOnB(isReboot)
		for range 3 { // A restart of a node that waits clears nothing.
			s.expectNoLeader(5 * time.Second)
			s.b.process.crash(false)
		}
		s.expectNoLeader(5 * time.Second)
		kind := map[bool]string{true: rollback.KindUnconfirmed, false: rollback.KindRolledBack}[isReboot]
		s.expectProblem(s.b, kind, fmt.Sprintf("an answer from node %d.", s.a.id))
		s.expectProblem(s.b, kind, fmt.Sprintf("fairlog node confirm-disk %d", s.b.id))
		s.assertTrue(s.counts["log: replicas do not vote"] > 0, "no node has logged its wait")
		s.a.restartNode()
		s.readFrom(s.waitForLeader(), nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
	})
}

func TestOldDiskSupportsNoLogBelowItsFloor(t *testing.T) {
	runWithAndWithoutReboot(t, func(s *script, isReboot bool) {
		s.loseLastCommitOnLeader(isReboot)
		s.dropMessages(s.b, raftpb.MsgPreVote)
		s.expectNoLeader(5 * time.Second)
		s.a.process.crash(false) // The floor is not persisted, so the mark must not cover the replica yet.
		s.expectNoLeader(5 * time.Second)
		s.healNetwork()
		s.assertTrue(s.waitForLeader() == s.b, "a replica without the commit leads")
	})
}

func TestKnownOldDiskIsNotConfirmed(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.assumesNoRollback = true
	runScriptWith(t, sizes, func(s *script) {
		s.loseCommitsOnB(false)
		s.requestConfirmation(s.b, false).expectReason(fairlogv1.Reason_FAILED_PRECONDITION)
		s.expectNoLeader(5 * time.Second)
	})
}

func TestWitnessOverridesARestoredContinuityMark(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		s.getLink(s.b.id, s.c.id).isCut = false
		b, runtimeMemory := s.b.takeBackup(), s.b.runtimeMemory
		s.appendRecords(20)
		s.advance(200 * time.Millisecond)
		s.a.stopNode(false)
		s.b.rollBackDisk(b, false)
		s.b.runtimeMemory = runtimeMemory
		s.c.setIsolated(false)
		s.b.restartNode()
		s.expectNoLeader(5 * time.Second)
	})
}

func TestCrashedNodesResumeWithoutTheThirdZone(t *testing.T) {
	runScript(t, func(s *script) {
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.b.restartNode()
		s.c.restartNode()
		s.appendRecords(1)
	})
}

func TestTwoZonesResumeAfterPowerLossOnceTheirDisksAreConfirmed(t *testing.T) {
	t.Parallel()
	for _, assumesNoRollback := range []bool{false, true} {
		t.Run(fmt.Sprint("assumesNoRollback=", assumesNoRollback), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.assumesNoRollback = assumesNoRollback
			runScriptWith(t, sizes, func(s *script) {
				s.startPayments(2 * time.Millisecond)
				s.advance(500 * time.Millisecond)
				for _, m := range s.machines {
					m.stopNode(true)
				}
				s.b.restartNode()
				s.c.restartNode()
				for _, m := range []*machine{s.b, s.c} {
					if !assumesNoRollback {
						s.expectNoLeader(1500 * time.Millisecond)
						s.requestConfirmation(m, false).expectSuccess()
					}
				}
				s.appendRecords(1)
				s.readFrom(s.waitForLeader(), nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
			})
		})
	}
}

func TestRebootOfAFollowerCausesNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.startPayments(2 * time.Millisecond)
		expected := s.a.getReplicaReport().Term
		s.b.process.crash(true)
		s.waitFor("the clearance", s.b.isReadyInAllGroups)
		s.assertTrue(s.b.getReplicaReport().Term == expected, "term = %d, expected %d", s.b.getReplicaReport().Term, expected)
	})
}

func TestGroupAddedAfterARebootStartsWithoutTheThirdZone(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.process.crash(true)
		s.advance(3 * time.Second)
		s.c.stopNode(false)
		s.advance(2 * time.Second)
		s.addGroup()
		s.waitFor("a leader of the new group", func() bool { return s.findLeader(2) != nil })
	})
}

func TestReplicaThatAnOldDiskCreatesAgainWaitsToo(t *testing.T) {
	runWithAndWithoutReboot(t, func(s *script, isReboot bool) {
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		s.addGroup()
		s.waitFor("the metadata of the new group", func() bool { return s.b.process.metadata.GetGroup(2) != nil })
		var b *backup
		for ; s.b.process.engine.GetGroupState(2) == nil; s.advance(time.Millisecond) {
			b = s.b.takeBackup()
		}
		s.store(s.newWrite(s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2}), 1, 100))
		s.a.stopNode(false)
		s.b.rollBackDisk(b, isReboot)
		s.c.setIsolated(false)
		s.b.restartNode()
		s.advance(5 * time.Second)
		s.assertTrue(s.c.process.engine.GetGroupState(2) != nil && s.findLeader(2) == nil, "group 2 is missing or has a leader")
	})
}

// The old disk has forgotten the election that replaced a, and no Raft message of the new leader reminds it.
func TestOldDiskDoesNotFollowAReplacedLeader(t *testing.T) {
	runWithAndWithoutReboot(t, func(s *script, isReboot bool) {
		b := s.b.takeBackup()
		s.a.setIsolated(true)
		s.a.process.isPaused = true
		s.dropMessages(s.b, raftpb.MsgPreVote)
		s.submitTo(s.waitForLeader(s.a), s.newPayment()).expectSuccess()
		s.b.rollBackDisk(b, isReboot)
		s.healNetwork()
		for _, m := range s.machines {
			s.getLink(s.c.id, m.id).dropsFrame = func(_ transport.Class, frame []byte) bool { return frame[0] == raftFrameKind }
		}
		s.advance(10 * time.Millisecond)
		s.b.restartNode()
		s.a.process.resumeLoop()
		s.submitTo(s.a, s.newPayment()).expectReason(fairlogv1.Reason_LEADERSHIP_LOST)
	})
}

func TestOldDiskCatchesUpWithAnIdleLeaderThatHoldsItsLostAcknowledgment(t *testing.T) {
	runWithAndWithoutReboot(t, func(s *script, isReboot bool) {
		b := s.b.takeBackup()
		s.appendRecords(20)
		s.advance(100 * time.Millisecond)
		s.b.rollBackDisk(b, isReboot)
		s.b.restartNode()
		s.waitFor("the catch-up", s.b.isReadyInAllGroups)
	})
}

// Leader a commits an append with the acknowledgment that b has lost, after c has answered b. Only c stores it.
func TestOldDiskDoesNotCombineAnswersFromBeforeAndAfterACommit(t *testing.T) {
	runWithAndWithoutReboot(t, func(s *script, isReboot bool) {
		b, w := s.b.takeBackup(), s.newPayment()
		s.a.disk.isStalled, s.getLink(s.a.id, s.c.id).extraDelay = true, 200*time.Millisecond
		result := s.submitTo(s.a, w)
		s.advance(20 * time.Millisecond)
		s.b.rollBackDisk(b, isReboot)
		s.b.restartNode()
		s.advance(150 * time.Millisecond)
		s.getLink(s.c.id, s.b.id).isCut = true
		result.expectSuccess()
		s.c.stopNode(false)
		s.a.stopNode(false)
		s.a.disk.repairDisk()
		s.healNetwork()
		s.a.restartNode()
		s.expectNoLeader(5 * time.Second)
		s.expectProblem(s.b, rollback.KindRolledBack, fmt.Sprintf("an answer from node %d.", s.c.id))
		s.c.restartNode()
		s.readFrom(s.waitForLeader(), nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
	})
}

func TestNodeThatMissedTheAdditionOfAGroupVotesBesideAMajority(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		s.advance(2 * time.Second)
		s.addGroup()
		s.waitFor("a leader of the new group", func() bool { return s.findLeader(2) != nil })
		added := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.store(s.newWrite(added, 1, 100))
		s.a.stopNode(false)
		s.c.restartNode()
		s.store(s.newWrite(added, 1, 100))
	})
}

// backUpBothBeforeCommits returns backups of a and b that only c can refute. c lacks the last 20 appends.
func (s *script) backUpBothBeforeCommits() (restore func(*machine)) {
	s.advance(time.Second)
	backups := map[*machine]*backup{s.a: s.a.takeBackup(), s.b: s.b.takeBackup()}
	s.appendRecords(10)
	s.advance(time.Second)
	s.c.setIsolated(true)
	s.appendRecords(20)
	s.c.setIsolated(false)
	return func(m *machine) {
		m.rollBackDisk(backups[m], true)
		m.restartNode()
	}
}

func (s *script) expectRecoveryOfTwoOldDisks() {
	s.healNetwork()
	s.expectNoLeader(3 * time.Second)
	s.expectProblem(s.a, rollback.KindRolledBack, "has lost writes too")
	s.recoverLostGroups()
}

func TestOldDiskWaitsUntilASecondOneHasMetItsWitnesses(t *testing.T) {
	runScript(t, func(s *script) {
		restore := s.backUpBothBeforeCommits()
		s.getLink(s.b.id, s.c.id).isCut, s.getLink(s.c.id, s.b.id).isCut = true, true
		restore(s.a)
		restore(s.b)
		s.expectNoLeader(3 * time.Second)
		s.expectRecoveryOfTwoOldDisks()
	})
}

func TestSecondOldDiskDoesNotLowerTheFloorOfTheFirst(t *testing.T) {
	runScript(t, func(s *script) {
		restore := s.backUpBothBeforeCommits()
		s.dropMessages(s.b, raftpb.MsgPreVote)
		restore(s.a)
		s.expectNoLeader(3 * time.Second)
		s.expectProblem(s.a, rollback.KindRolledBack, "a leader with the entries that it lacks")
		restore(s.b)
		s.expectRecoveryOfTwoOldDisks()
	})
}
