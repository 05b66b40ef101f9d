package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

const copiedSnapshotLog = "log: copied a snapshot"
const abandonedReplayLog = "log: a follower lags by more than its group retains, so it gets a snapshot"
const scatteredReplayLog = "log: a follower's entries are scattered on disk, so it gets a snapshot"

// startSteadyWrites sends 20 MB/s to a new tenant, until finishRun.
func (s *script) startSteadyWrites(groupID uint32, retentionBytes uint64) *load {
	l, t := &load{}, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID, RetentionBytes: retentionBytes})
	s.workload.isRunning = true
	s.repeat(2*time.Millisecond, func() {
		if s.workload.isRunning && !l.isStopped {
			s.sendLoadWrite(l, s.newWrite(t, 1, 40_000), func() {})
		}
	})
	return l
}

func TestFollowerGetsASnapshotOnlyIfItLagsByMoreThanIsRetained(t *testing.T) {
	t.Parallel()
	for name, retentionBytes := range map[string]uint64{"short retention": 2 << 20, "no retention": 0} {
		t.Run(name, func(t *testing.T) {
			runLoadScript(t, func(s *script) {
				s.startSteadyWrites(scriptGroupID, retentionBytes)
				s.c.disk.isStalled = true
				s.advance(5 * time.Second)
				s.c.disk.isStalled = false
				s.waitFor("the catch-up", func() bool {
					return s.c.getReplicaReport().AppliedIndex+10 > s.waitForLeader().getReplicaReport().AppliedIndex
				})
				abandonedCount, snapshotCount := s.counts[abandonedReplayLog], s.counts["log: copied a snapshot"]
				s.assertTrue(abandonedCount == min(int(retentionBytes), 1) && snapshotCount >= abandonedCount,
					"abandonedCount = %d and snapshotCount = %d with retentionBytes = %d", abandonedCount, snapshotCount, retentionBytes)
			})
		})
	}
}

func TestAbandonedReplayWaitsForAnotherGroupsCopyOnlyUntilATimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.storage.SegmentBytes = 3, 8<<20
	runScriptWith(t, sizes, func(s *script) {
		var loads []*load
		for groupID := range uint32(3) {
			loads = append(loads, s.startSteadyWrites(groupID+1, 2<<20))
		}
		s.c.disk.isStalled = true
		s.waitFor("three abandoned replays", func() bool { return s.counts[abandonedReplayLog] == 3 })
		for _, l := range loads {
			l.isStopped = true
		}
		// Two nodes lead the three groups, and no copy can end.
		for _, expected := range []int{2, 3} {
			s.advance(20 * time.Second)
			actual := s.counts["log: copying a snapshot"]
			s.assertTrue(actual == expected, "%d copies have begun, expected %d", actual, expected)
		}
	})
}

func TestRebuildCopiesSeveralSnapshotsFromOneSource(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 3
	runScriptWith(t, sizes, func(s *script) {
		for groupID := range uint32(3) {
			s.store(s.newWrite(s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1}), 1, 1000))
		}
		// Two nodes lead the three groups, and no copy can end.
		isFetched := map[uint32]bool{}
		for _, source := range []*machine{s.a, s.b} {
			s.getLink(s.c.id, source.id).dropsFrame = func(class transport.Class, frame []byte) bool {
				envelope := &peerpb.Envelope{}
				if class != transport.Bulk || envelope.UnmarshalVT(frame[1:]) != nil || envelope.GetRequest().GetMethod() != peerpb.Request_FETCH_RECORDS {
					return false
				}
				isFetched[envelope.Request.GroupId] = true
				return true
			}
		}
		s.c.eraseDisk()
		s.c.restartNode()
		s.advance(8 * time.Second)
		s.assertTrue(len(isFetched) == 3, "%d copies have begun, expected 3", len(isFetched))
	})
}

func (s *script) waitForCatchUp(m *machine) {
	s.waitFor("the catch-up", func() bool {
		return m.process.isServing() && m.getReplicaReport().AppliedIndex+10 > s.waitForLeader().getReplicaReport().AppliedIndex
	})
}

// Only the payments of a lag. The entries of another group separate them in its WAL, or else they share disk reads.
func TestFollowerGetsASnapshotOnlyInsteadOfEntriesThatAreScatteredOnDisk(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates 400 MB of writes")
	}
	for name, expected := range map[string]int{"adjacent": 0, "scattered": 1} {
		t.Run(name, func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.groupCount = 2
			runScriptWith(t, sizes, func(s *script) {
				s.startPayments(2 * time.Millisecond)
				if expected > 0 {
					s.waitFor("node b to lead group 2", func() bool {
						leader := s.findLeader(2)
						if leader != nil && leader != s.b {
							s.transferLeader(leader, 2, s.b.id)
						}
						return leader == s.b
					})
					s.startSteadyWrites(2, 0)
				}
				s.advance(time.Second)
				link := s.getLink(s.a.id, s.c.id)
				link.dropsFrame = func(class transport.Class, _ []byte) bool { return class != transport.Control }
				s.advance(20 * time.Second)
				link.dropsFrame = nil
				s.waitForCatchUp(s.c)
				s.assertTrue(s.counts[scatteredReplayLog] == expected, "abandoned replay count = %d, expected %d", s.counts[scatteredReplayLog], expected)
			})
		})
	}
}

func TestFollowerCatchesUpFromTheLog(t *testing.T) {
	t.Parallel()
	runCase := func(name string, interruption func(s *script)) {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.startPayments(10 * time.Millisecond)
				s.advance(time.Second)
				interruption(s)
				s.waitForCatchUp(s.c)
				s.assertTrue(s.counts[copiedSnapshotLog] == 0, "snapshot count = %d, expected 0", s.counts[copiedSnapshotLog])
			})
		})
	}
	// The sorting of these records lets a checkpoint free the segments that no follower pins.
	writeSegments := func(s *script) {
		for range 8 {
			s.store(s.newWrite(s.tenant, 20, 60000))
		}
		s.advance(3 * time.Second)
	}
	runCase("after two minutes", func(s *script) {
		s.c.stopNode(false)
		writeSegments(s)
		s.advance(2 * time.Minute)
		s.c.restartNode()
	})
	runCase("of the next leader", func(s *script) {
		s.c.setIsolated(true)
		writeSegments(s)
		s.moveLeader(s.b)
		writeSegments(s)
		s.c.setIsolated(false)
	})
}

func TestAbsentFollowerPinsOnlyAPartOfTheFreeSpace(t *testing.T) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionBytes: 1 << 20})
		s.c.stopNode(false)
		s.a.disk.setFreeBytes(64 << 20)
		for range 80 {
			s.store(s.newWrite(s.tenant, 20, 60000))
			s.advance(200 * time.Millisecond)
			space := s.a.process.store.GetSpace()
			s.assertTrue(space.FreeBytes > 24<<20, "free space = %d bytes, expected over 24 MiB", space.FreeBytes)
		}
		s.a.disk.setFreeBytes(diskBytes)
	})
}

// The segments fill as often as those of 32 MiB do at 1 GB/s.
func TestFollowerWithSlowSyncsKeepsUpWithQuicklyFilledSegments(t *testing.T) {
	runScript(t, func(s *script) {
		s.startSteadyWrites(scriptGroupID, 2<<20)
		s.repeat(4*time.Millisecond, func() {
			if s.workload.isRunning {
				s.sendLoadWrite(&load{}, s.newWrite(s.tenant, 1, 40_000), func() {})
			}
		})
		s.advance(time.Second)
		s.c.disk.syncDelay = 150 * time.Millisecond
		s.advance(3 * time.Second)
		actual := s.c.process.store.WAL.GetUnsyncedBytes()
		s.assertTrue(actual < 15<<20, "unsyncedBytes = %d, expected under 15 MiB, which is half a second of writes", actual)
	})
}
