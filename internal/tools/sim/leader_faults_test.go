package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestCandidateWithAStalledDiskCannotWinATermTwice(t *testing.T) {
	runScript(t, func(s *script) {
		s.dropMessages(s.a, raftpb.MsgPreVote)
		s.dropMessages(s.c, raftpb.MsgPreVote)
		s.b.disk.isSyncStalled = true
		s.transferLeader(s.a, scriptGroupID, s.b.id)
		s.waitFor("the campaign", func() bool { return s.b.getReplicaReport().Role == "candidate" })
		s.submitTo(s.b, s.newPayment())
		s.advance(100 * time.Millisecond)
		s.assertTrue(!s.b.process.isServing() || s.b.process.engine.GetLeader(scriptGroupID) != s.b.id, "the candidate won a term that is not durable")
		runtimeMemory := s.b.runtimeMemory
		s.b.stopNode(true)
		s.b.runtimeMemory = runtimeMemory // So that it campaigns in the same term. A confirmed disk would skip that term.
		s.a.stopNode(false)
		s.b.disk.isSyncStalled = false
		s.b.restartNode()
		s.assertTrue(s.waitForLeader() == s.b, "the only possible candidate was not elected")
		s.appendRecords(3)
	})
}

func TestReplacedLeaderGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"paused", "stuck in fsync"} {
		t.Run(fault, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.a.setIsolated(true)
				s.a.disk.isSyncStalled = fault != "paused"
				uncommitted := s.submitTo(s.a, s.newPayment())
				s.advance(5 * time.Millisecond)
				s.a.process.isPaused = true // Its timers stop too, so it does not notice the lost quorum.
				newer := s.newPayment()
				s.submitTo(s.waitForLeader(s.a), newer).expectSuccess()
				conditional := s.newPayment()
				conditional.hasExpectedOffset, conditional.expectedOffset = true, s.tenant.endOffset+1
				lookup := &answer{script: s}
				s.sendKeyQuery(routeTo(s.a), s.tenant, newer.key, false, func(_ *fairlogv1.KeyResponse, failure *fairlogv1.Failure) { lookup.setResult(failure) })
				queuedRead := s.readFrom(s.a, nodeapi.ReadRequest{MaxBytes: 1 << 20, QueueTime: 50 * time.Millisecond})
				answers := []*answer{lookup, s.readFrom(s.a, nodeapi.ReadRequest{MaxBytes: 1 << 20}), queuedRead, s.submitTo(s.a, conditional)}
				s.advance(5 * time.Millisecond)
				s.a.process.resumeLoop()
				s.advance(100 * time.Millisecond)
				s.a.disk.isSyncStalled = false
				for _, result := range answers {
					result.expectReason(fairlogv1.Reason_NOT_LEADER)
				}
				uncommitted.expectReason(fairlogv1.Reason_LEADERSHIP_LOST)
			})
		})
	}
}

func TestRetryOfADiscardedWriteAtTheSameLeaderIsStoredOnce(t *testing.T) {
	runScript(t, func(s *script) {
		w := s.newPayment()
		s.a.setIsolated(true)
		s.submitTo(s.a, w).expectReason(fairlogv1.Reason_LEADERSHIP_LOST)
		s.waitForLeader(s.a)
		s.healNetwork()
		s.moveLeader(s.a)
		s.assertTrue(w.key.stored == nil, "the uncommitted write was not discarded")
		s.submitTo(s.a, w).expectSuccess()
		s.moveLeader(s.b)
		s.submitTo(s.b, w).expectSuccess() // The idempotency check expects a duplicate.
	})
}

func TestDelayedAttemptsHaveNoEffect(t *testing.T) {
	t.Parallel()
	const delay = 500 * time.Millisecond
	lateRoute := func(s *script) route { return route{machine: s.a, delay: delay, timeout: stepTimeout} }
	for name, submitLate := range map[string]func(s *script, w *write) *answer{
		"attempt": func(s *script, w *write) *answer { return s.submit(lateRoute(s), w, attemptOptions{}) },
		"chunks and publish": func(s *script, w *write) *answer {
			w.isBulk = true
			return s.submit(routeTo(s.a), w, attemptOptions{chunkBytes: 40000, chunkInterval: delay})
		},
	} {
		t.Run(name+" after a retry", func(t *testing.T) {
			runScript(t, func(s *script) {
				w, appendCount := s.newWrite(s.tenant, 1, 60000), len(s.tenant.appends)
				late := submitLate(s, w)
				s.advance(delay / 5)
				s.submitTo(s.a, w).expectSuccess()
				late.expectSuccess()
				s.assertTrue(len(s.tenant.appends) == appendCount+1, "append count = %d, expected %d", len(s.tenant.appends), appendCount+1)
			})
		})
		t.Run(name+" after NOT_STORED", func(t *testing.T) {
			runScript(t, func(s *script) {
				w := s.newWrite(s.tenant, 1, 60000)
				late := submitLate(s, w)
				s.advance(delay / 5)
				s.sendKeyQuery(routeTo(s.a), s.tenant, w.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
				late.expectReason(fairlogv1.Reason_KEY_FENCED, fairlogv1.Reason_UNAVAILABLE)
				s.advance(2 * delay)
				s.moveLeader(s.b)
				s.submitTo(s.b, w).expectReason(fairlogv1.Reason_KEY_FENCED)
				s.assertTrue(w.key.stored == nil && w.key.fenceToken > 0, "stored = %v and fenceToken = %d, expected only a fence", w.key.stored, w.key.fenceToken)
			})
		})
	}
}

func TestPipelineStopsAtARefusedOrLostWrite(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"refused", "lost"} {
		t.Run(fate, func(t *testing.T) {
			runScript(t, func(s *script) {
				first, middle, last := s.newPayment(), s.newPayment(), s.newPayment()
				middle.predecessor, last.predecessor = first, middle
				s.submitTo(s.a, first).expectSuccess()
				if fate == "refused" {
					middle.isBulk = true
					s.submit(routeTo(s.a), middle, attemptOptions{stallAtBytes: 1, cancelAfter: 50 * time.Millisecond})
					s.advance(10 * time.Millisecond)
				}
				s.submitTo(s.a, last).expectReason(fairlogv1.Reason_PREDECESSOR_MISSING)
				s.store(middle)
				s.store(last)
			})
		})
	}
}

func TestMembershipChangesAndMovesSurviveKillsAndPartitions(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, func(s *script) {
		s.startWorkload()
		added := s.addNode(s.a.zone)
		hasMoveStarted := func() bool {
			record := s.metadata.GetTenant(s.tenant.id)
			return record.TargetGroupId != 0 || record.LogId > s.tenant.id+1
		}
		for step := 0; step < 24 || step < 96 && !hasMoveStarted(); step++ { // The faults can fail every request for a move.
			if m := s.machines[step%len(s.machines)]; step%3 == 0 {
				s.isolateNode(m)
			} else if m.process != nil {
				m.process.crash(false)
			}
			s.drainNode(s.a)
			s.moveTenant(s.tenant, uint32(1+step/2%2))
			s.advance(700 * time.Millisecond)
		}
		s.finishRun()
		s.assertTrue(!s.a.hasAnyMember() && added.hasAnyMember(), "the replicas have not left the drained node")
		s.assertTrue(s.metadata.GetTenant(s.tenant.id).LogId > s.tenant.id+1, "the tenant has never moved")
	})
}

// waitForRest requires that outstanding credit and queue memory are exactly zero.
func TestCancellationAtEveryStageLeavesNoCreditOrQueueMemory(t *testing.T) {
	runScript(t, func(s *script) {
		for delay := time.Microsecond; delay < 12*time.Millisecond; delay += 300 * time.Microsecond {
			for _, options := range []attemptOptions{{cancelAfter: delay}, {serverTimeout: delay}} {
				s.submit(routeTo(s.a), s.newPayment(), options)
				s.submit(routeTo(s.a), s.newWrite(s.tenant, 4, 50000), options).expectReason(
					fairlogv1.Reason_REASON_UNSPECIFIED, fairlogv1.Reason_TIMEOUT, fairlogv1.Reason_THROTTLED)
			}
		}
		for stallAtBytes := 1; stallAtBytes < 200000; stallAtBytes += 30000 {
			s.submit(routeTo(s.a), s.newWrite(s.tenant, 4, 50000), attemptOptions{stallAtBytes: stallAtBytes})
		}
		s.advance(time.Second)
		s.waitForRest()
		for _, outcome := range []string{"upload: OK", "upload: TIMEOUT", "upload: THROTTLED"} {
			s.assertTrue(s.counts[outcome] > 0, "the outcome %q never occurred", outcome)
		}
	})
}

func TestThousandLeaderChangesLeaveNoCreditAndFullCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	sizes := makeScriptSettings()
	sizes.diskBandwidth = 40e6
	runScriptWith(t, sizes, func(s *script) {
		measureCapacity := func() int {
			imports := s.startImports(4)
			s.advance(time.Second)
			imports.storedBytes = 0
			s.advance(20 * time.Second) // The four imports end together, and one such step must be far below the 5% limit.
			storedBytes := imports.storedBytes
			imports.isStopped = true
			s.waitForRest()
			return storedBytes
		}
		before := measureCapacity()
		payments, uploads := s.startPayments(2*time.Millisecond), s.startWriters(1, 2, 35000)
		for change := range 1000 {
			leader := s.waitForLeader()
			term := leader.getReplicaReport().Term
			isReplaced := func() bool {
				successor := s.findLeader(scriptGroupID)
				return successor != nil && successor.getReplicaReport().Term > term
			}
			switch change % 50 {
			case 0:
				leader.setIsolated(true)
			case 25:
				leader.process.crash(false)
			default:
				s.waitFor("the transfer", func() bool {
					s.transferLeader(leader, scriptGroupID, 0)
					return s.findLeader(scriptGroupID) != leader
				})
			}
			s.waitFor("the next term", isReplaced)
			leader.setIsolated(false)
			s.advance(5 * time.Millisecond)
		}
		payments.isStopped, uploads.isStopped = true, true
		s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
		s.waitForRest()
		after := measureCapacity()
		s.t.Logf("bytes imported in 20 s: %d before, %d after", before, after)
		s.assertTrue(after*100 >= before*95, "bytes imported in 20 s = %d, expected at least 95%% of %d", after, before)
	})
}

func TestTransferToALateSuccessorLeavesNoUnknownOutcome(t *testing.T) {
	runScript(t, func(s *script) {
		s.advance(time.Second)
		s.b.process.isPaused = true
		s.transferLeader(s.a, scriptGroupID, s.b.id)
		s.advance(320 * time.Millisecond)
		s.b.process.resumeLoop()
		s.submitTo(s.a, s.newPayment()).expectReason(fairlogv1.Reason_NOT_LEADER)
	})
}

func TestFollowerWithAStalledDiskIsReportedAsLagging(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.disk.syncDelay, s.c.disk.isSyncStalled = 150*time.Millisecond, true
		s.appendRecords(10)
		for _, progress := range s.a.getReplicaReport().Progress {
			s.assertTrue(progress.Lagging == (progress.NodeId == s.c.id), "progress = %v, expected only node %d to lag", progress, s.c.id)
		}
	})
}
