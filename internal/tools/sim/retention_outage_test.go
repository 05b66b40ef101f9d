package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// runWithExpiringRecord runs body 2 s after an append whose retention_age is 110 s.
func runWithExpiringRecord(t *testing.T, body func(s *script)) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(110 * time.Second)})
		s.appendRecords(1)
		s.advance(2 * time.Second)
		body(s)
	})
}

func TestAgesIncludeAnOutageThatOneReplicaOutlasts(t *testing.T) {
	runWithExpiringRecord(t, func(s *script) {
		s.b.stopNode(false)
		s.c.stopNode(false)
		s.advance(90 * time.Second)
		s.a.setIsolated(true) // A restarted replica wins the election.
		s.b.restartNode()
		s.c.restartNode()
		s.advance(3 * time.Second)
		s.submitTo(s.waitForLeader(s.a), s.newPayment()).expectSuccess()
		s.a.setIsolated(false)
		s.expectStartOffset(0)
		s.advance(25 * time.Second)
		s.expectStartOffset(1)

		s.moveLeader(s.a) // The second record, which is 32 s old, has not aged by the outage.
		s.advance(70 * time.Second)
		s.expectStartOffset(1)
		s.advance(5 * time.Second)
		s.expectStartOffset(2)
	})
}

func (s *script) keepDisksFull(duration time.Duration) {
	for deadline := s.now + duration; s.now < deadline; s.advance(100 * time.Millisecond) {
		for _, m := range s.machines {
			if m.process.store.GetSpace().Level != storage.SpaceFull {
				m.disk.setFreeBytes(0)
			}
		}
	}
}

func TestAgesIncludeAPeriodOfFullDisksWhoseReplicasRestart(t *testing.T) {
	runWithExpiringRecord(t, func(s *script) {
		s.keepDisksFull(90 * time.Second)
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.healFaults()
		s.advance(30 * time.Second)
		startOffset := s.getAppliedLog().Start.Offset
		knownissue.ExpectFailure(t, "uncommitted-clock-delays-retention", startOffset == 0, "start offset = %d, expected 1", startOffset)
	})
}

// A large disk that a node's own appends have filled has up to 512 MiB free.
func TestAgesIncludeAPeriodOfFullDisksWithSomeRoomWhoseReplicasRestart(t *testing.T) {
	runWithExpiringRecord(t, func(s *script) {
		for _, m := range s.machines {
			mustSucceed(vfs.AllocateFile(m.disk.memory, "/other-program", 1<<30))
			m.disk.setFreeBytes(8 << 20)
		}
		s.advance(90 * time.Second)
		for _, m := range s.machines {
			s.assertTrue(m.process.store.GetSpace().Level == storage.SpaceFull, "the disk of node %d is not full", m.id)
			m.stopNode(false)
		}
		s.healFaults()
		s.advance(15 * time.Second)
		s.expectStartOffset(0)
		s.advance(15 * time.Second)
		s.expectStartOffset(1)
	})
}

func TestAgesIncludeAPeriodOfFullDisks(t *testing.T) {
	runWithExpiringRecord(t, func(s *script) {
		s.keepDisksFull(90 * time.Second)
		s.restartUntilReady(s.b)
		for _, m := range s.machines {
			s.assertTrue(m.process.store.GetSpace().Level == storage.SpaceFull, "the disk of node %d is not full", m.id)
		}
		s.b.disk.repairDisk()
		s.waitFor("the restarted node to lead", func() bool { return s.findLeader(scriptGroupID) == s.b })
		s.expectStartOffset(0)
		s.advance(20 * time.Second)
		s.expectStartOffset(1)
	})
}

func TestAgesIncludeAnOutageWhoseLastReplicaRestarts(t *testing.T) {
	runWithExpiringRecord(t, func(s *script) {
		s.b.stopNode(false)
		s.c.stopNode(false)
		s.advance(90 * time.Second)
		s.a.stopNode(false)
		for _, m := range s.machines {
			m.restartNode()
		}
		s.advance(10 * time.Second)
		s.expectStartOffset(0)
		s.advance(20 * time.Second)
		s.expectStartOffset(1)
	})
}

func TestAgesIncludeAnOutageOnceWhoseLastReplicaRestartsAsAFollower(t *testing.T) {
	runWithExpiringRecord(t, func(s *script) {
		s.b.stopNode(false)
		s.c.stopNode(false)
		s.advance(80 * time.Second)
		s.a.stopNode(false)
		s.b.restartNode()
		s.c.restartNode()
		s.a.setIsolated(true)
		s.a.restartNode()
		s.advance(2 * time.Second)
		for range 2 { // The second restart reports the same count again.
			s.a.setIsolated(false)
			s.advance(4 * time.Second)
			s.restartUntilReady(s.a)
		}
		s.expectStartOffset(0)
		s.advance(30 * time.Second)
		s.expectStartOffset(1)
	})
}
