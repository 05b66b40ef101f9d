package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestPowerLossOnTheOnlySharedMemberOfTwoQuorumsLosesNothing(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		s.appendRecords(20)
		s.b.stopNode(true)
		s.a.process.isPaused = true
		s.c.setIsolated(false)
		s.b.restartNode()
		s.requestConfirmation(s.b, false).expectSuccess()
		s.assertTrue(s.waitForLeader(s.a) == s.b, "the replica that lacks the writes was elected")
		s.readFrom(s.b, nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
	})
}

// The recovery check fails a node that stops or quarantines itself here.
func TestNodeStartsAfterATornTail(t *testing.T) {
	runScript(t, func(s *script) {
		s.startPayments(4 * time.Millisecond)
		s.startWriters(1, 4, 5000)
		for crashCount := 1; crashCount <= 24; crashCount++ {
			p := s.b.process
			s.b.disk.crashCountdown = crashCount
			s.waitFor("the restart", func() bool { return p.isDead && s.b.process.isServing() })
			s.waitFor("the catch-up", func() bool { return s.b.process.engine.GetReport().Ready })
		}
	})
}

func TestDamageOnAMinorityIsRepaired(t *testing.T) {
	t.Parallel()
	for name, findPath := range map[string]func(m *machine) string{
		"segment":      func(m *machine) string { return m.disk.memory.ListFiles(walDirectory)[0] },
		"offset index": func(m *machine) string { return m.disk.memory.ListFiles(m.getIndexDirectory("offset-index"))[0] },
		"key index":    func(m *machine) string { return m.disk.memory.ListFiles(m.getIndexDirectory("key-index"))[0] },
		"checkpoint":   func(*machine) string { return dataDirectory + "/checkpoint" },
	} {
		for kind, kindName := range []string{flippedBit: "flipped bit", truncatedFile: "truncated", missingFile: "missing"} {
			t.Run(fmt.Sprint(name, " ", kindName), func(t *testing.T) {
				runScript(t, func(s *script) {
					s.store(s.newWrite(s.tenant, 30, 60000))
					s.advance(3 * time.Second)
					s.a.stopNode(false)
					offset := int64(20)
					if name == "segment" {
						offset = 500000 // In the large append.
					}
					s.a.damageFile(findPath(s.a), damageKind(kind), offset)
					s.finishRun()
					expectedCount := 1
					if name == "segment" && damageKind(kind) == flippedBit {
						expectedCount = 0 // Only the append is replaced.
						s.waitForRepairs(s.a, 1)
					}
					s.assertTrue(s.counts["quarantine"] == expectedCount, "quarantine count = %d, expected %d", s.counts["quarantine"], expectedCount)
				})
			})
		}
	}
}

func TestWipedDiskDoesNotHelpAStaleReplicaWin(t *testing.T) {
	runScript(t, func(s *script) {
		oldDiskID := s.b.diskID
		s.c.setIsolated(true)
		s.appendRecords(20)
		s.b.eraseDisk()
		s.a.stopNode(false)
		s.c.setIsolated(false)
		s.b.restartNode()
		s.expectNoLeader(10 * time.Second)
		s.finishRun()
		s.assertTrue(s.b.diskID != oldDiskID && !s.b.hasLostData(), "the node has not been refilled under a new disk ID")
	})
}

func TestFullDisksRefuseWritesByNameAndServeReadsAndTrims(t *testing.T) {
	runScript(t, func(s *script) {
		s.store(s.newWrite(s.tenant, 50, 60000))
		fillDisk := func(m *machine) {
			for range 100 { // The other program also takes the spare segments that the node frees.
				m.disk.setFreeBytes(0)
				s.advance(10 * time.Millisecond)
			}
		}
		fillDisk(s.b)
		s.appendRecords(300)
		fillDisk(s.c)
		s.submitTo(s.a, s.newPayment()).expectReason(fairlogv1.Reason_DISK_FULL)
		s.readFrom(s.a, nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
		s.trimAt(s.a, s.tenant.endOffset/2).expectSuccess()
		s.c.process.crash(false)
		s.c.disk.setFreeBytes(0)
		s.waitFor("a restart on the full disk", func() bool { return s.c.process.isServing() })
	})
}

func TestFailedFsyncIsNeverAcknowledged(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		s.advance(5 * time.Second) // Until the checkpoints have ended, so that the next sync is the WAL's.
		p, w := s.b.process, s.newPayment()
		s.b.disk.failingOperation, s.b.isHeldDown = vfs.OperationSync, true
		s.submitTo(s.a, w).expectReason(fairlogv1.Reason_LEADERSHIP_LOST)
		s.assertTrue(p.isDead && w.key.stored == nil, "isDead = %v and stored = %v, expected a stopped node and no commit", p.isDead, w.key.stored)
	})
}

func TestSnapshotCopyResumesSoonAfterItsSourceRestarts(t *testing.T) {
	runScript(t, func(s *script) {
		s.appendRecords(20)
		isFetching, link := false, s.getLink(s.c.id, s.a.id)
		link.dropsFrame = func(class transport.Class, frame []byte) bool {
			envelope := &peerpb.Envelope{}
			isFetch := class == transport.Bulk && envelope.UnmarshalVT(frame[1:]) == nil &&
				envelope.GetRequest().GetMethod() == peerpb.Request_FETCH_RECORDS
			isFetching = isFetching || isFetch
			return isFetch
		}
		s.c.eraseDisk()
		s.c.restartNode()
		s.waitFor("the first fetch", func() bool { return isFetching })
		s.a.stopNode(false)
		link.dropsFrame = nil
		s.a.restartNode()
		restartTime := s.now
		s.waitFor("the refill", func() bool { return s.c.getReplicaReport().Role == "follower" })
		s.assertTrue(s.now-restartTime < 5*time.Second, "the refill took %v after the restart of its source, expected under 5s", s.now-restartTime)
	})
}

// Two nodes of one group start without their volumes, and then with them.
func TestGroupRecoversWhenTwoNodesStartOnEmptyDirectoriesByMistake(t *testing.T) {
	const groupID = 2 // It has no node of the metadata group.
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runScriptWith(t, sizes, func(s *script) {
		s.createTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID})
		s.waitFor("the tenant", func() bool { return len(s.model.tenants) == 2 })
		s.tenant = s.model.tenants[1]
		s.appendRecords(3)
		var machines []*machine
		var mountVolumes []func()
		for _, replicaID := range s.metadata.GetGroup(groupID).DesiredReplicas[:2] {
			m := s.machines[metadata.GetNodeID(replicaID)-1]
			m.stopNode(false)
			volume := m.takeBackup()
			m.eraseDisk()
			m.restartNode()
			machines = append(machines, m)
			mountVolumes = append(mountVolumes, func() { m.rollBackDisk(volume, true); m.restartNode() })
		}
		for _, mountVolume := range mountVolumes {
			s.advance(5 * time.Second)
			mountVolume()
		}
		s.advance(time.Second)
		if s.metadata.GetNode(machines[0].id).DiskId == metadata.InitialDiskID {
			slices.Reverse(machines)
		}
		s.expectProblem(machines[1], rollback.KindUnconfirmed, fmt.Sprintf("the disk of node %d is lost", machines[0].id))
		s.requestConfirmation(machines[1], false).expectSuccess()
		s.appendRecords(1)
	})
}

func TestSecondEmptyDirectoryIsNotRegisteredWhileAnyGroupRefillsTheFirst(t *testing.T) {
	runScript(t, func(s *script) {
		for _, source := range []*machine{s.a, s.b} {
			s.getLink(s.c.id, source.id).dropsFrame = func(class transport.Class, frame []byte) bool {
				envelope := &peerpb.Envelope{}
				return class == transport.Bulk && envelope.UnmarshalVT(frame[1:]) == nil && envelope.GetRequest().GetGroupId() == scriptGroupID
			}
		}
		s.c.eraseDisk()
		s.c.restartNode()
		s.advance(5 * time.Second)
		s.assertTrue(len(s.metadata.GetGroup(metadata.GroupID).MemberReplicas) == 3 && s.c.hasLostDisk(), "expected only the metadata group to be refilled")
		s.b.stopNode(false)
		volume, runtimeMemory := s.b.takeBackup(), s.b.runtimeMemory
		s.b.eraseDisk()
		s.b.runtimeMemory = runtimeMemory
		s.b.restartNode()
		s.advance(3 * time.Second)
		s.expectProblem(s.b, "node_unregistered", "needs the previous data directory")
		s.b.rollBackDisk(volume, false)
		s.b.isDamaged = false
		s.b.restartNode()
		s.appendRecords(1)
	})
}

func TestRestartThatEndsBeforeItResumesTheMarkKeepsItsContinuity(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		s.b.stopNode(false)
		runtimeMemory := s.b.runtimeMemory
		s.b.restartNode()
		s.b.stopNode(false)
		s.b.runtimeMemory = runtimeMemory
		s.b.restartNode()
		s.appendRecords(1)
	})
}

// The recovery check fails a node that quarantines its copy.
func TestPowerLossAfterAStartOnAnUnsyncedCopyLosesNothing(t *testing.T) {
	runScript(t, func(s *script) {
		s.appendRecords(20)
		for _, m := range s.machines {
			m.stopNode(false)
			m.isCopyPending = true
			m.restartNode()
			s.waitFor("the clearance", m.isReadyInAllGroups)
			s.appendRecords(5)
		}
		for _, m := range s.machines {
			m.stopNode(true)
		}
		for _, m := range s.machines {
			m.restartNode()
		}
		s.readFrom(s.waitForLeader(), nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
	})
}

func TestGroupSurvivesTheNextStopOnceARefilledNodeIsReady(t *testing.T) {
	runScript(t, func(s *script) {
		for _, m := range s.machines {
			s.getLink(m.id, s.b.id).extraDelay = 60 * time.Millisecond // The exit from the joint configuration waits for this node.
		}
		s.c.eraseDisk()
		s.c.restartNode()
		for deadline := s.now + stepTimeout; !s.c.process.engine.GetReport().Ready; s.advance(time.Millisecond) {
			s.assertTrue(s.now < deadline, "node %d is not ready after %v", s.c.id, stepTimeout)
		}
		s.a.stopNode(true)
		s.appendRecords(1)
		s.addTenant(&fairlogv1.CreateTenantRequest{})
	})
}
