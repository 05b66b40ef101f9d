package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

func runFromFirstBoot(t *testing.T, nodeCount int, body func(s *script, isReboot bool)) {
	t.Parallel()
	sizes := makeScriptSettings()
	sizes.nodeCount = nodeCount
	for _, isReboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot=", isReboot), func(t *testing.T) {
			runBareScript(t, sizes, func(s *script) { body(s, isReboot) })
		})
	}
}

// restartUntilReady also leaves time for the witnessed marks to become durable.
func (s *script) restartUntilReady(m *machine) {
	m.stopNode(false)
	m.restartNode()
	s.waitFor("the clearance", m.isReadyInAllGroups)
	s.advance(time.Second)
}

// Only nodes 1 and 2 found the cluster without the third, and neither founds it again with node 3.
func TestCopyFromBeforeTheFirstStartFoundsNoSecondHistory(t *testing.T) {
	t.Parallel()
	for _, order := range [][3]uint32{{1, 2, 3}, {2, 1, 3}, {1, 3, 2}, {2, 3, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			runFromFirstBoot(t, 3, func(s *script, isReboot bool) {
				s.a, s.b, s.c = s.getMachine(order[0]), s.getMachine(order[1]), s.getMachine(order[2])
				s.c.stopNode(false)
				absent := s.c
				if s.c.id == 3 {
					b := s.b.takeBackup()
					s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
					s.appendRecords(20)
					s.a.stopNode(false)
					s.b.rollBackDisk(b, isReboot)
					s.b.restartNode()
					s.c.restartNode()
					absent = s.a
				}
				s.expectNoLeader(5 * time.Second)
				s.expectProblem(s.b, rollback.KindUnconfirmed, fmt.Sprintf("an answer from node %d.", absent.id))
			})
		})
	}
}

func TestCopyOfARecoveredSoleVoterWaitsForTheOtherNodes(t *testing.T) {
	runWithAndWithoutReboot(t, func(s *script, isReboot bool) {
		s.a.eraseDisk()
		s.b.eraseDisk()
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(1)
		b := s.c.takeBackup()
		s.a.restartNode()
		s.b.restartNode()
		s.waitForRest()
		s.appendRecords(20)
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.c.rollBackDisk(b, isReboot)
		s.c.restartNode()
		s.expectNoLeader(5 * time.Second)
	})
}

func TestCopyOfAOneNodeClusterDoesNotLeadAfterTheClusterHasGrown(t *testing.T) {
	runFromFirstBoot(t, 1, func(s *script, isReboot bool) {
		s.a, s.tenant = s.machines[0], s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(3)
		b := s.a.takeBackup()
		s.addNode("b")
		s.addNode("c")
		s.advance(2 * time.Second)
		s.assertTrue(len(s.metadata.GetNodes()) == 1, "a node without seeds has added another")
		s.a.seeds = []string{s.machines[1].getAddress()}
		s.restartUntilReady(s.a)
		s.waitFor("the new nodes", func() bool { return len(s.machines) == 3 && s.machines[2].hasAnyMember() })
		s.waitForRest()
		s.appendRecords(20)
		s.a.rollBackDisk(b, isReboot)
		s.a.setIsolated(true)
		s.a.restartNode()
		s.advance(5 * time.Second)
		s.assertTrue(s.a.getReplicaReport().Role == "unconfirmed", "the old disk has started alone")

		s.a.seeds = nil // A machine image restores the configuration too.
		s.a.rollBackDisk(b, true)
		s.a.restartNode()
		s.advance(5 * time.Second)
		s.assertTrue(s.a.getReplicaReport().Role == "unconfirmed", "the old machine image has started alone")
		s.a.setIsolated(false)
		for end := s.now + 3*time.Second; s.now < end; s.advance(time.Millisecond) {
			report := s.a.getReplicaReport()
			s.assertTrue(report.Role != "leader" || len(report.Voters) > 1, "the old disk leads alone")
		}
	})
}

func TestOneNodeClusterResumesAfterARebootOnceItsDiskIsConfirmed(t *testing.T) {
	runFromFirstBoot(t, 1, func(s *script, isReboot bool) {
		s.a, s.tenant = s.machines[0], s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(3)
		s.a.seeds = []string{s.a.getAddress()}
		if s.a.process.crash(isReboot); isReboot {
			s.expectNoLeader(5 * time.Second)
			s.expectProblem(s.a, rollback.KindUnconfirmed, "fairlog node confirm-disk 1")
			s.requestConfirmation(s.a, false).expectSuccess()
		}
		s.appendRecords(3)
	})
}

func TestFirstTwoZonesFoundEveryGroup(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 8
	runBareScript(t, sizes, func(s *script) {
		s.getMachine(3).stopNode(false)
		s.getMachine(6).stopNode(false)
		for groupID := range uint32(sizes.groupCount + 1) {
			s.waitFor(fmt.Sprint("a leader of group ", groupID), func() bool { return s.findLeader(groupID) != nil })
		}
	})
}

// Otherwise node 2 and an unused copy of node 1 would found the cluster again.
func TestConfirmedDisksFoundNoClusterWithoutItsSecondNode(t *testing.T) {
	runBareScript(t, makeScriptSettings(), func(s *script) {
		s.getMachine(2).stopNode(false)
		s.advance(time.Second)
		for _, nodeID := range []uint32{1, 3} {
			s.requestConfirmation(s.getMachine(nodeID), false).expectSuccess()
		}
		s.expectNoLeader(5 * time.Second)
		s.expectProblem(s.getMachine(1), rollback.KindUnconfirmed, "needs its first two zones")
	})
}

// Otherwise the original, with its continuity mark, would later start beside c, which has never met the copy.
func TestMovedDirectoryIsNotConfirmed(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.assumesNoRollback = true
	runScriptWith(t, sizes, func(s *script) {
		s.c.stopNode(false)
		s.b.stopNode(true)
		s.b.isMoved = true
		s.b.restartNode()
		s.advance(2 * time.Second)
		s.expectNoLeader(5 * time.Second)
		s.requestConfirmation(s.b, false).expectReason(fairlogv1.Reason_FAILED_PRECONDITION)
		s.expectProblem(s.b, rollback.KindUnconfirmed, "has moved from another machine")
		s.assertTrue(bytes.Equal(s.b.process.store.GetMarkLocation(), rollback.MarkLocation{IsMoved: true}.Encode()), "the move is not stored")
		s.c.restartNode()
		s.waitFor("the end of the move", func() bool { return bytes.Equal(s.b.process.store.GetMarkLocation(), rollback.MarkLocation{}.Encode()) })
	})
}

// moveDirectoryToClone stops c, and starts a copy of b's directory on another machine with the same ID.
// startOriginal stops that copy and a, and starts the original beside c.
func (s *script) moveDirectoryToClone(originalAddress, cloneAddress string) (startOriginal func()) {
	originalHost := rollback.Machine{ID: "cloned", KernelBootID: 1, HardwareAddresses: []string{originalAddress}}
	s.b.host = originalHost
	s.restartUntilReady(s.b)
	s.advance(2 * time.Second)
	s.c.stopNode(false)
	s.b.stopNode(false)
	original, runtimeMemory := s.b.takeBackup(), s.b.runtimeMemory
	s.b.stopNode(true)
	s.b.host = rollback.Machine{ID: "cloned", KernelBootID: 2, HardwareAddresses: []string{cloneAddress}}
	s.b.restartNode()
	return func() {
		s.restoreDiskAndMark(original, func() { s.b.runtimeMemory, s.b.host = runtimeMemory, originalHost })
	}
}

func TestDirectoryThatMovesBetweenMachinesOfOneIDLosesNoAppend(t *testing.T) {
	runScript(t, func(s *script) {
		startOriginal := s.moveDirectoryToClone("address-1", "address-2")
		s.advance(2 * time.Second)
		s.requestConfirmation(s.b, false).expectReason(fairlogv1.Reason_FAILED_PRECONDITION)
		s.expectNoLeader(5 * time.Second)
		s.c.restartNode()
		s.appendRecords(20)
		startOriginal()
		s.expectNoLeader(5 * time.Second)
		s.a.restartNode()
		s.appendRecords(1)
	})
}

// A machine with the same ID and hardware addresses hides the move. The moved directory is confirmed while c is down, so only a has witnessed it.
func TestLateWitnessStopsTheOriginalOfAMovedDirectory(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		s.b.stopNode(false)
		original, runtimeMemory := s.b.takeBackup(), s.b.runtimeMemory
		s.b.stopNode(true)
		s.b.restartNode()
		s.requestConfirmation(s.b, false).expectSuccess()
		s.appendRecords(20)
		s.advance(time.Second)
		s.a.stopNode(false)
		s.b.rollBackDisk(original, false)
		s.b.runtimeMemory = runtimeMemory
		for _, m := range []*machine{s.b, s.c, s.a} {
			s.dropMessages(m, raftpb.MsgPreVote)
			m.restartNode()
			s.advance(time.Second)
		}
		s.healNetwork()
		s.dropMessages(s.a, raftpb.MsgPreVote)
		s.expectNoLeader(5 * time.Second)
	})
}

// The directory is copied to another machine and used there. The first machine keeps the original and its mark.
func TestOriginalOfAMovedDirectoryWaitsEvenAfterAnEarlierRollback(t *testing.T) {
	runScript(t, func(s *script) {
		first := s.b.takeBackup()
		for range 6 {
			s.restartUntilReady(s.b)
		}
		s.b.rollBackDisk(first, true) // The boot numbers of the next starts are below that of the lost boot.
		s.restartUntilReady(s.b)
		s.b.stopNode(false)
		original, runtimeMemory := s.b.takeBackup(), s.b.runtimeMemory
		s.b.stopNode(true)
		s.restartUntilReady(s.b)
		s.c.setIsolated(true)
		s.appendRecords(20)
		s.a.stopNode(false)
		s.b.rollBackDisk(original, false)
		s.b.runtimeMemory = runtimeMemory
		s.c.setIsolated(false)
		s.b.restartNode()
		s.expectNoLeader(5 * time.Second)
	})
}

// c's copy holds the mark of a boot that b lost two rollbacks ago, and that had a higher number on b's disk.
func TestOldWitnessDoesNotStopANodeThatHasCaughtUp(t *testing.T) {
	runScript(t, func(s *script) {
		first := s.b.takeBackup()
		for range 4 {
			s.restartUntilReady(s.b)
		}
		oldWitness := s.c.takeBackup()
		for range 2 {
			s.b.rollBackDisk(first, true)
			s.restartUntilReady(s.b)
		}
		s.expectBToOutliveRollbackOfC(oldWitness)
	})
}

// b crashes after its peers have admitted it, and before it has persisted the mark that it has lost.
func TestOldWitnessDoesNotStopANodeThatForgotItsRollback(t *testing.T) {
	runScript(t, func(s *script) {
		first := s.b.takeBackup()
		s.restartUntilReady(s.b)
		oldWitness := s.c.takeBackup()
		s.b.rollBackDisk(first, true)
		s.b.restartNode()
		s.b.disk.isStalled = true
		s.advance(200 * time.Millisecond)
		s.b.stopNode(true)
		s.b.disk.isStalled = false
		s.restartUntilReady(s.b)
		s.expectBToOutliveRollbackOfC(oldWitness)
	})
}

func (s *script) expectBToOutliveRollbackOfC(b *backup) {
	healthy := s.b.process
	s.c.rollBackDisk(b, true)
	s.restartUntilReady(s.c)
	s.assertTrue(healthy.isServing(), "node %d has exited", s.b.id)

	// The old mark does not dispute a later boot either.
	s.a.stopNode(false)
	s.b.stopNode(true)
	s.c.rollBackDisk(b, true)
	s.c.restartNode()
	s.b.restartNode()
	s.advance(time.Second)
	s.requestConfirmation(s.b, false).expectSuccess()
}
