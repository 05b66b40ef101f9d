package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// smallFreeBytes is too little to keep 35 MB of the WAL for the queue of a reassignment.
	smallFreeBytes        = 256 << 20
	reassignedGroupCount  = 6
	startedReassignments  = "log: moving a group to another shard"
	finishedReassignments = "log: moved a group to another shard"
	failedReassignments   = "log: a group stays in its shard for now"
)

func makeReassignmentSettings() settings {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.hasStreams, sizes.requestInterval = reassignedGroupCount, true, 4*time.Millisecond
	sizes.storage.Logs.CompactionAge, sizes.storage.CheckpointInterval = 5*time.Second, 300*time.Millisecond
	return sizes
}

// runReassignmentScript starts the nodes with shardCount shards, and gives each group a tenant with records and keys.
func runReassignmentScript(t *testing.T, sizes settings, shardCount int, body func(s *script)) {
	runBareScript(t, sizes, func(s *script) {
		s.settings.shardCounts = []int{shardCount}
		for groupID := range uint32(sizes.groupCount) {
			s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1})
			s.appendRecords(3)
			s.store(s.newWrite(s.tenant, 10, 50_000))
		}
		s.waitForRest()
		s.waitFor("a checkpoint with the shard of each group", func() bool { // Without one, a restart assigns the groups again.
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process.store.GetCheckpointCount() == 0 })
		})
		s.c = s.machines[len(s.machines)-1]
		body(s)
	})
}

func (s *script) restartWithShards(m *machine, shardCount int) {
	s.settings.shardCounts = []int{shardCount}
	m.stopNode(false)
	m.restartNode()
}

// countShardLogs returns the number of logs in the offset index of each shard.
func (m *machine) countShardLogs() (counts []int) {
	for _, store := range m.process.store.Shards {
		counts = append(counts, store.Logs.GetStats().LogCount)
	}
	return counts
}

func (s *script) waitForShardLogs(m *machine, expected ...int) {
	s.waitFor(fmt.Sprintf("%v logs in the shards of node %d", expected, m.id), func() bool {
		return m.process.isServing() && m.process.engine.Audit().UnbalancedGroupCount == 0 && slices.Equal(m.countShardLogs(), expected)
	})
}

func TestUpgradedNodesSpreadTheirGroupsUnderLoad(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("nodes=%d/seed=%d", nodeCount, seed), func(t *testing.T) {
				sizes := makeReassignmentSettings()
				sizes.nodeCount = nodeCount
				runReassignmentScript(t, sizes, 1, func(s *script) {
					s.random = newRandom(seed)
					s.startWorkload()
					s.advance(time.Second)
					for _, m := range s.machines {
						s.restartWithShards(m, 3)
					}
					for _, m := range s.machines {
						s.waitForShardLogs(m, 2, 2, 2)
						for groupID, expected := range []int{0, 1, 2, 0, 2, 0, 1} {
							actual := m.process.engine.GetShardIndex(uint32(groupID))
							s.assertTrue(actual == expected, "node %d has group %d in shard %d", m.id, groupID, actual)
						}
					}
					s.assertTrue(s.counts[failedReassignments] == 0, "%d reassignments have failed", s.counts[failedReassignments])
					s.advance(time.Second)
				})
			})
		}
	}
}

func TestFirstOfFiveShardsGivesUpItsDataGroupsUnderLoad(t *testing.T) {
	sizes := makeReassignmentSettings()
	sizes.groupCount = 4
	runReassignmentScript(t, sizes, 1, func(s *script) {
		s.startWorkload()
		for _, expected := range [][]int{{0, 1, 1, 1, 1}, {2, 2}} {
			for _, m := range s.machines {
				s.restartWithShards(m, len(expected))
			}
			for _, m := range s.machines {
				s.waitFor(fmt.Sprintf("%v logs in the shards of node %d", expected, m.id), func() bool {
					return m.process.isServing() && slices.Equal(m.countShardLogs()[:len(expected)], expected)
				})
			}
			s.advance(time.Second)
		}
	})
}

func TestReassignmentSurvivesAPowerLossAtEachDiskOperation(t *testing.T) {
	t.Parallel()
	const scriptCount, maxOperationCount = 8, 96
	for firstCount := range scriptCount {
		t.Run(fmt.Sprint(firstCount), func(t *testing.T) {
			sizes := makeReassignmentSettings()
			sizes.groupCount, sizes.requestInterval = 2, 20*time.Millisecond
			runReassignmentScript(t, sizes, 1, func(s *script) {
				s.startWorkload()
				expectedCounts := [][]int{{1, 1}, {2}}
				for count := 1 + firstCount; count <= maxOperationCount; count += scriptCount {
					expected, startCount := expectedCounts[(count-1)/scriptCount%2], s.counts[startedReassignments]
					s.restartWithShards(s.c, len(expected))
					s.waitFor("a reassignment", func() bool { return s.counts[startedReassignments] > startCount })
					p := s.c.process
					s.c.disk.crashCountdown = count
					s.waitFor("the restart", func() bool { return s.c.process != p && s.c.process.isServing() })
					s.waitFor("the end of the reassignment", func() bool {
						return s.c.process.engine.Audit().UnbalancedGroupCount == 0 && slices.Equal(s.c.countShardLogs()[:len(expected)], expected)
					})
					s.advance(2 * sizes.storage.CheckpointInterval)
				}
			})
		})
	}
}

func TestRestartDropsTheCopyOfAnUnfinishedReassignment(t *testing.T) {
	runReassignmentScript(t, makeReassignmentSettings(), 1, func(s *script) {
		s.restartWithShards(s.c, 2)
		s.waitFor("a reassignment", func() bool { return s.counts[startedReassignments] > 0 })
		for _, m := range s.machines[:2] { // A group without a leader does not switch.
			m.stopNode(false)
		}
		s.advance(2 * time.Second)
		s.assertTrue(slices.Equal(s.c.countShardLogs(), []int{reassignedGroupCount, 1}), "logs by shard = %v, expected one copy", s.c.countShardLogs())
		s.restartWithShards(s.c, 1)
		s.assertTrue(slices.Equal(s.c.countShardLogs(), []int{reassignedGroupCount, 0}), "logs by shard = %v, expected all in the first", s.c.countShardLogs())
	})
}

// startStalledReassignment restarts node C with two shards, and returns once the copy has its keys and waits for a write.
func (s *script) startStalledReassignment() (resume func()) {
	d, isStalled, isWaiting := &s.c.disk, true, false
	d.memory.SetHook(func(operation vfs.Operation, path string) error {
		for isStalled && operation == vfs.OperationWrite && strings.Contains(path, "offset-index-1/") && d.sleep(stallPollingTime) {
			isWaiting = true
		}
		return d.delayOperation(operation, path)
	})
	s.restartWithShards(s.c, 2)
	s.waitFor("the copy's first write", func() bool { return isWaiting })
	return func() { isStalled = false }
}

func TestNodeWithFewerShardsMovesItsGroupsAndRemovesTheOthers(t *testing.T) {
	runReassignmentScript(t, makeReassignmentSettings(), 4, func(s *script) {
		s.startWorkload()
		s.restartWithShards(s.c, 2)
		s.waitForShardLogs(s.c, 3, 3, 0, 0)
		s.waitFor("a checkpoint of two shards", func() bool {
			s.advance(100 * time.Millisecond)
			return storage.CountShards(s.c.disk.memory.Clone(), dataDirectory) == 2
		})
		s.restartWithShards(s.c, 2)
		s.waitForShardLogs(s.c, 3, 3)
		names, err := s.c.disk.memory.List(dataDirectory)
		s.assertTrue(err == nil && !strings.Contains(strings.Join(names, " "), "index-2"), "names = %v, expected no third shard", names)
	})
}

func TestTenantThatIsDeletedDuringAReassignmentIsErasedFromBothShards(t *testing.T) {
	sizes := makeReassignmentSettings()
	sizes.groupCount = 2
	runReassignmentScript(t, sizes, 1, func(s *script) {
		deleted := s.model.tenants[0]
		w := s.newWrite(deleted, 1, 100)
		w.records[0] = []byte("the record of the deleted tenant")
		w.digest, w.bodyBytes = record.DigestRecords(w.records)
		s.store(w)
		kept := s.addTenant(&fairlogv1.CreateTenantRequest{})
		resumeCopy := s.startStalledReassignment()
		s.c.disk.setFreeBytes(smallFreeBytes)
		for range 70 { // The queue overflows, and so keeps no WAL segment that would delay the erasure.
			s.store(s.newWrite(kept, 10, 50_000))
		}
		s.deleteTenant(deleted, nil)
		s.advance(30 * time.Second)
		s.assertTrue(len(s.metadata.ListUnerased(s.c.id)) > 0, "node C has confirmed the erasure, and has %v", s.c.findFilesWith([]*write{w}))
		resumeCopy()
		s.advance(2 * time.Minute) // The pause after the erasure of the source's log.
		s.waitFor("the confirmation", func() bool { return len(s.metadata.ListUnerased(s.c.id)) == 0 })
		paths := s.c.findFilesWith([]*write{w})
		s.assertTrue(len(paths) == 0, "files of node C with the tenant = %v, expected none", paths)
	})
}

func TestGroupsSpreadOnADiskWithoutRoomForTwoCopies(t *testing.T) {
	const groupBytes = 8 << 20
	sizes := makeReassignmentSettings()
	sizes.storage.SegmentBytes = 512 << 10
	runReassignmentScript(t, sizes, 1, func(s *script) {
		for range groupBytes / 500_000 {
			for _, filled := range s.model.tenants {
				s.store(s.newWrite(filled, 10, 50_000))
			}
		}
		s.advance(10 * time.Second)
		// The spare space suffices to start one copy. The data files stay more than half live, so none is compacted.
		const freeBytes = 48 << 20
		s.c.disk.setFreeBytes(freeBytes)
		s.advance(time.Second)
		s.c.disk.setFreeBytes(freeBytes - int64(s.c.process.store.GetSpace().SpareBytes) + groupBytes*2)
		s.restartWithShards(s.c, 2)
		for deadline := s.now + time.Minute; s.c.process.engine.Audit().UnbalancedGroupCount > 0 || s.counts[startedReassignments] == 0; s.advance(10 * time.Millisecond) {
			space := s.c.process.store.GetSpace()
			s.assertTrue(s.now < deadline && space.Level == storage.SpaceAvailable, "logs by shard = %v with %+v", s.c.countShardLogs(), space)
		}
		s.waitForShardLogs(s.c, 3, 3)
	})
}

// The source sorts the entries out of the WAL while they wait in the queue. The queue overflows on the small disk.
func TestReassignmentKeepsTheEntriesThatArriveDuringItsCopy(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ writeCount, freeBytes, expectedSnapshots int }{
		{5, diskBytes, 1}, {20, diskBytes, 1}, {70, diskBytes, 1}, {70, smallFreeBytes, 2},
	} {
		writeCount, expectedSnapshots := test.writeCount, test.expectedSnapshots
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			sizes := makeReassignmentSettings()
			sizes.groupCount, sizes.storage.Logs.CacheBytes = 2, 4<<20
			runReassignmentScript(t, sizes, 1, func(s *script) {
				s.advance(3 * time.Second)
				resumeCopy := s.startStalledReassignment()
				s.c.disk.setFreeBytes(int64(test.freeBytes))
				for range writeCount {
					s.store(s.newWrite(s.model.tenants[0], 10, 50_000))
				}
				s.advance(time.Second)
				s.assertTrue(s.counts[finishedReassignments] == 0, "the reassignment has ended without its data file")
				resumeCopy()
				s.waitForShardLogs(s.c, 1, 1)
				actual := s.counts["log: copied a snapshot"]
				s.assertTrue(actual == expectedSnapshots && s.counts[failedReassignments] == 0, "snapshots = %d, expected %d and no failure", actual, expectedSnapshots)
				s.advance(time.Second)
				s.restartWithShards(s.c, 2)
			})
		})
	}
}

// A follower that is still copying a snapshot of this replica would not get the keys of the last entries.
func TestReassignedGroupServesNoCopyBeforeItsKeysAreCheckpointed(t *testing.T) {
	sizes := makeReassignmentSettings()
	sizes.groupCount = 2
	runReassignmentScript(t, sizes, 1, func(s *script) {
		s.c.disk.syncDelay = 20 * time.Millisecond
		s.restartWithShards(s.c, 2)
		s.waitFor("the switch", func() bool { return s.counts[finishedReassignments] > 0 })
		fetchKeys := func() *answer {
			result, target := &answer{script: s}, s.c.process.engine.FindShard(scriptGroupID)
			request := &peerpb.Request{
				Method: peerpb.Request_FETCH_KEYS, GroupId: scriptGroupID, ReplicaId: s.c.getReplicaReport().ReplicaId,
				LogId: s.metadata.GetTenant(s.model.tenants[0].id).LogId,
			}
			target.GetLoop().Post(func() {
				target.HandleRequest(1, request, func(_ *peerpb.Response, failure *fairlogv1.Failure) { result.setResult(failure) })
			})
			return result
		}
		fetchKeys().expectReason(fairlogv1.Reason_UNAVAILABLE)
		s.advance(time.Second)
		fetchKeys().expectSuccess()
	})
}

func TestReassignmentWaitsForSlowReadsOfItsSource(t *testing.T) {
	sizes := makeReassignmentSettings()
	sizes.groupCount = 2
	runReassignmentScript(t, sizes, 1, func(s *script) {
		s.advance(3 * time.Second)
		s.restartWithShards(s.c, 2)
		s.waitFor("a reassignment", func() bool { return s.counts[startedReassignments] > 0 })
		s.c.disk.isReadStalled = true
		s.advance(3 * time.Second)
		s.c.disk.isReadStalled = false
		s.waitForShardLogs(s.c, 1, 1)
		s.assertTrue(s.counts["log: copying a snapshot"] == 1, "copies = %d, expected 1", s.counts["log: copying a snapshot"])
	})
}

// A node that is leaving the group, or that reassigns it too, hands the leadership back within one tick.
func TestReassignmentEndsAlthoughTheLeadershipReturnsAtOnce(t *testing.T) {
	sizes := makeReassignmentSettings()
	sizes.groupCount = 2
	runReassignmentScript(t, sizes, 1, func(s *script) {
		resumeCopy := s.startStalledReassignment()
		s.moveLeader(s.c)
		resumeCopy()
		s.waitFor("the switch", func() bool {
			if leader := s.findLeader(scriptGroupID); leader != nil && leader != s.c {
				s.transferLeader(leader, scriptGroupID, s.c.id)
			}
			return s.counts[finishedReassignments] > 0
		})
	})
}
