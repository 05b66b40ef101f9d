package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage"
)

// keepFreeBytes lets another program hold the free space of m at freeBytes for a second.
func (s *script) keepFreeBytes(m *machine, freeBytes int64) {
	for range 100 {
		m.disk.setFreeBytes(freeBytes)
		s.advance(10 * time.Millisecond)
	}
}

func TestFullFollowerRejoinsTheQuorumWhenAnotherNodeDies(t *testing.T) {
	t.Parallel()
	// Without free space only a replay is possible, and after the leader has reclaimed the entries only a snapshot.
	for name, freeBytes := range map[string]int64{"replay": 0, "snapshot": 900 << 10} {
		t.Run(name, func(t *testing.T) {
			runTwoGroupScript(t, func(s *script) {
				other := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
				s.keepFreeBytes(s.c, freeBytes)
				s.assertTrue(s.c.process.store.GetSpace().Level == storage.SpaceFull, "space = %+v, expected a full disk", s.c.process.store.GetSpace())
				for range 6 {
					s.appendRecords(2)
					if name == "snapshot" {
						s.store(s.newWrite(other, 20, 60000))
					}
					s.keepFreeBytes(s.c, freeBytes)
				}
				s.moveLeader(s.a)
				s.b.stopNode(false)
				s.keepFreeBytes(s.c, freeBytes)
				s.trimAt(s.a, s.tenant.endOffset/2).expectSuccess()
			})
		})
	}
}

func TestLowSpaceDoesNotCountArchivedBytes(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		importer := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.archiveSegments(3)
		s.bucket.isDown = true
		s.store(s.newWrite(importer, 1, 5000))
		s.lowerSpace()
		s.submitTo(s.getTenantLeader(), s.newWrite(importer, 1, 10)).expectReason(fairlogv1.Reason_DISK_FULL)
		s.submitTo(s.getTenantLeader(), s.newPayment()).expectSuccess()
		s.bucket.isDown = false
	})
}

func TestRecentStagedChunksAreNotCopiedInAFastWAL(t *testing.T) {
	runTwoGroupScript(t, func(s *script) {
		s.startSteadyWrites(2, 2<<20)
		s.advance(500 * time.Millisecond)
		upload := s.submit(route{machine: s.a, timeout: time.Hour}, s.newWrite(s.tenant, 3, 64<<10), attemptOptions{chunkInterval: time.Second})
		state, log := s.c.process.engine.GetGroupState(scriptGroupID), s.c.process.store.WAL
		s.waitFor("a staged chunk", state.HasStagedChunks)
		expected := state.LimitToStaged(log.GetEndPosition())
		s.advance(time.Second)
		actual := state.LimitToStaged(log.GetEndPosition())
		s.assertTrue(actual == expected, "the oldest staged chunk is at position %d, expected %d", actual, expected)
		s.workload.isRunning = false
		s.advance(3 * time.Second)
		upload.expectSuccess()
	})
}

func TestStagedChunksDoNotPinTheWAL(t *testing.T) {
	runTwoGroupScript(t, func(s *script) {
		other := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		upload := s.submit(route{machine: s.a, timeout: time.Hour}, s.newWrite(s.tenant, 8, 64<<10), attemptOptions{chunkInterval: 5 * time.Second})
		s.waitFor("a staged chunk", s.c.process.engine.GetGroupState(scriptGroupID).HasStagedChunks)
		for range 16 {
			s.store(s.newWrite(other, 20, 60000))
			s.advance(500 * time.Millisecond)
		}
		s.advance(3 * time.Second)
		log := s.c.process.store.WAL
		actual, limit := log.GetEndPosition()-s.c.process.engine.GetGroupState(scriptGroupID).LimitToStaged(log.GetEndPosition()), 5*log.GetSegmentBytes()
		s.assertTrue(actual > 0 && actual <= limit, "staged chunks pin %d bytes of the WAL, expected 1 to %d", actual, limit)
		s.c.process.crash(false)
		s.advance(40 * time.Second)
		upload.expectSuccess()
	})
}
