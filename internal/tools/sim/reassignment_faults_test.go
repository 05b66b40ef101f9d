package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// The checkpoint omits a surplus shard as soon as that retains no log, which can be between two ticks.
func TestNodeRestartsAfterTheLastRetainedLogOfASurplusShardIsFreed(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.shardCounts = 6, 2, []int{3}
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.appendRecords(3)
		s.waitForRest()
		members := s.listMemberMachines(scriptGroupID)
		s.a, s.b, s.c = members[0], members[1], members[2]
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		s.startMoveToScriptGroup()
		s.advance(5 * time.Second)
		drained := s.listSourceMembersWithZoneOfCLast()[0]
		s.assertTrue(drained.process.engine.GetShardIndex(sourceGroupID) > 0, "the source group is in the first shard")
		s.drainSourceReplica(drained)
		s.restartWithShards(drained, 1)
		s.advance(time.Second)
		p := drained.process
		s.assertTrue(len(p.engine.GetRetainedLogs()) == 1, "node %d has not retained the source", drained.id)
		s.c.setIsolated(false)
		s.waitFor("the drop of the source", func() bool { return len(p.engine.GetRetainedLogs()) == 0 })
		isSaved := false
		p.Post(func() { p.store.RequestCheckpoint(func() { isSaved = true }) })
		s.waitFor("the checkpoint", func() bool { return isSaved })
		s.restartWithShards(drained, 1)
		s.advance(time.Second)
	})
}

// Each copy lasts until the group has written 40 MB more.
func TestGroupThatIsBusyDuringEveryCopyIsReassigned(t *testing.T) {
	const bytesPerCopy, writeBytes = 40_000_000, 500_000
	sizes := makeReassignmentSettings()
	sizes.groupCount = 2
	runReassignmentScript(t, sizes, 1, func(s *script) {
		s.advance(time.Second) // Without a checkpoint, the replay would assign the groups.
		d, writtenBytes, isWriting := &s.c.disk, 0, true
		d.memory.SetHook(func(operation vfs.Operation, path string) error {
			isCopy := operation == vfs.OperationWrite && strings.Contains(path, "offset-index-1/") && s.counts["log: copying a snapshot"] > s.counts["log: copied a snapshot"]
			for isCopy && isWriting && writtenBytes < s.counts["log: copying a snapshot"]*bytesPerCopy && d.sleep(stallPollingTime) {
			}
			return d.delayOperation(operation, path)
		})
		s.restartWithShards(s.c, 2)
		s.waitFor("the copy", func() bool { return s.counts["log: copying a snapshot"] > 0 })
		for ; s.counts[finishedReassignments] == 0; writtenBytes += writeBytes {
			s.assertTrue(writtenBytes < 6*bytesPerCopy, "the group has not moved after %d copies", s.counts["log: copied a snapshot"])
			s.store(s.newWrite(s.model.tenants[0], 10, writeBytes/10))
		}
		isWriting = false
		s.assertTrue(writtenBytes >= bytesPerCopy && s.counts["log: copied a snapshot"] == 1,
			"%d bytes were written during %d copies, expected at least %d during one", writtenBytes, s.counts["log: copied a snapshot"], bytesPerCopy)
	})
}

// runBacklogScript calls body when node C begins to read the queue of a reassignment from its WAL. The queue starts with
// what prepare has written, and ends with what finish has.
func runBacklogScript(t *testing.T, prepare, finish, body func(s *script)) {
	sizes := makeReassignmentSettings()
	sizes.groupCount, sizes.storage.Logs.CacheBytes = 2, 4<<20
	sizes.storage.CheckpointInterval = time.Second // One erasure then covers the source's drop and the node's request.
	runReassignmentScript(t, sizes, 1, func(s *script) {
		s.advance(3 * time.Second)
		resumeCopy := s.startStalledReassignment()
		prepare(s)
		for range 30 {
			s.store(s.newWrite(s.model.tenants[0], 10, 50_000))
		}
		finish(s)
		resumeCopy()
		s.waitFor("the copy", func() bool { return s.counts["log: copied a snapshot"] > 0 })
		body(s)
	})
}

func waitForSorts(s *script) { s.advance(10 * time.Second) }

// interceptWALReads calls beforeRead ahead of each read of node C's WAL, which fails with its result.
func (s *script) interceptWALReads(beforeRead func() error) {
	d := &s.c.disk
	d.memory.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasPrefix(path, walDirectory) && s.jobs.current != nil {
			if err := beforeRead(); err != nil {
				return err
			}
		}
		return d.delayOperation(operation, path)
	})
}

func TestReassignmentSurvivesAFaultInItsBacklog(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"read error", "kill", "power loss"} {
		t.Run(fault, func(t *testing.T) {
			runBacklogScript(t, func(*script) {}, waitForSorts, func(s *script) {
				readCount := 0
				s.interceptWALReads(func() error {
					if readCount++; readCount == 8 && fault == "read error" {
						return syscall.EIO
					}
					s.c.disk.sleep(100 * time.Millisecond)
					return nil
				})
				s.waitFor("the eighth read", func() bool { return readCount >= 8 })
				s.assertTrue(s.counts[finishedReassignments] == 0, "the reassignment has ended before the fault")
				if fault != "read error" {
					s.c.stopNode(fault == "power loss")
					s.c.restartNode()
				}
				s.waitForShardLogs(s.c, 1, 1)
				s.assertTrue(s.counts["log: copied a snapshot"] == 2, "snapshots = %d, expected 2", s.counts["log: copied a snapshot"])
			})
		})
	}
}

// The target sorts the tenant's record into a data file after the source has dropped it.
func TestErasureWaitsForATenantThatExistsOnlyInTheBacklog(t *testing.T) {
	var deleted *tenant
	var w *write
	prepare := func(s *script) {
		deleted = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: scriptGroupID})
		w = s.newWrite(deleted, 1, 100)
		w.records[0] = []byte("the record of the deleted tenant")
		w.digest, w.bodyBytes = record.DigestRecords(w.records)
		s.store(w)
	}
	finish := func(s *script) {
		s.deleteTenant(deleted, nil)
		s.advance(10 * time.Second)
	}
	runBacklogScript(t, prepare, finish, func(s *script) {
		s.interceptWALReads(func() error {
			if s.counts[finishedReassignments] == 0 {
				s.c.disk.sleep(200 * time.Millisecond)
			}
			return nil
		})
		for deadline := s.now + 20*time.Minute; len(s.metadata.ListUnerased(s.c.id)) > 0; s.advance(100 * time.Millisecond) {
			s.assertTrue(s.now < deadline, "node C has not confirmed the erasure")
		}
		paths := s.c.findFilesWith([]*write{w})
		s.assertTrue(len(paths) == 0, "files of node C with the tenant = %v, expected none", paths)
	})
}
