package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// findFilesWith returns the files of m that hold the start of a record of writes, or the digest of its key.
func (m *machine) findFilesWith(writes []*write) []string {
	memory := m.disk.memory.Clone()
	return slices.DeleteFunc(memory.ListFiles(dataDirectory), func(path string) bool {
		content, err := vfs.ReadFile(memory, path)
		mustSucceed(err)
		return !slices.ContainsFunc(writes, func(w *write) bool {
			return bytes.Contains(content, w.records[0][:16]) || bytes.Contains(content, binary.LittleEndian.AppendUint64(nil, w.digest))
		})
	})
}

func TestDeletedTenantIsErasedFromEveryDiskDespiteCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.random = newRandom(seed)
				deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
				s.startPayments(20 * time.Millisecond)
				var writes []*write
				for index := range 12 {
					w := s.newWrite(deleted, 1+index%2*20, 50_000)
					w.records[0] = fmt.Appendf(nil, "record %02d of the deleted tenant", index)
					w.digest, w.bodyBytes = record.DigestRecords(w.records)
					s.store(w)
					writes = append(writes, w)
				}
				s.advance(3 * time.Second)
				s.assertTrue(len(s.c.findFilesWith(writes)) >= 3, "files = %v, expected segments, data and keys", s.c.findFilesWith(writes))
				s.c.stopNode(false) // It learns of the deletion late.
				s.deleteTenant(deleted, nil)
				s.advance(20 * time.Second)
				s.c.restartNode()
				for range 4 {
					s.advance(s.drawDuration(0, 4*time.Second))
					s.c.disk.crashCountdown = 1 + s.random.IntN(100)
				}
				s.advance(10 * time.Second)
				for _, m := range s.machines {
					s.waitFor("the erasure", func() bool { return m.process.isServing() && m.getDiskReport().UnerasedLogCount == 0 })
					paths := m.findFilesWith(writes)
					s.assertTrue(len(paths) == 0, "files of node %d with the tenant = %v, expected none", m.id, paths)
				}
			})
		})
	}
}

func TestFullFollowerErasesTheRecordsOfADeletedTenant(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.storage.SegmentBytes = 512 << 10
	runScriptWith(t, sizes, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		w := s.newWrite(deleted, 1, 100)
		w.records[0] = []byte("the record of the deleted tenant")
		w.digest, w.bodyBytes = record.DigestRecords(w.records)
		s.store(w)
		s.appendRecords(2)
		mustSucceed(vfs.AllocateFile(s.c.disk.memory, "/other-program", 256<<20))
		s.keepFreeBytes(s.c, 6<<20)
		s.appendRecords(2)
		s.deleteTenant(deleted, nil)
		s.advance(time.Minute)
		s.assertTrue(s.c.process.store.GetSpace().Level == storage.SpaceFull, "space = %+v, expected a full disk", s.c.process.store.GetSpace())
		paths := s.c.findFilesWith([]*write{{records: w.records, digest: ^w.digest}}) // The key index keeps w.digest.
		s.assertTrue(len(paths) == 0, "files of node C with the record = %v, expected none", paths)
		s.assertTrue(len(s.metadata.ListUnerased(s.c.id)) == 1, "node C has confirmed the erasure before that of its key index")

		s.c.disk.setFreeBytes(diskBytes)
		s.waitFor("the erasure of the key index", func() bool { return len(s.metadata.ListUnerased(s.c.id)) == 0 })
		paths = s.c.findFilesWith([]*write{w})
		s.assertTrue(len(paths) == 0, "files of node C with the tenant = %v, expected none", paths)
	})
}

// The tenant's only append reaches the WAL of an isolated leader, so no replica ever creates its log.
func TestErasureCoversEntriesThatWereNeverApplied(t *testing.T) {
	runScript(t, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.waitForRest()
		w := s.newWrite(deleted, 1, 100)
		w.records[0] = []byte("the uncommitted record of the deleted tenant")
		w.digest, w.bodyBytes = record.DigestRecords(w.records)
		s.a.setIsolated(true)
		s.submitTo(s.a, w)
		s.waitForLeader(s.a)
		s.a.setIsolated(false)
		s.assertTrue(len(s.a.findFilesWith([]*write{w})) > 0, "no file of node A has the record, expected its WAL")
		s.deleteTenant(deleted, nil)
		s.waitFor("the report of the erasure", func() bool {
			deletions, _ := s.metadata.ListDeletions("", 0, 1)
			return len(deletions) == 1 && deletions[0].EraseTime != nil
		})
		paths := s.a.findFilesWith([]*write{w})
		s.assertTrue(len(paths) == 0, "files of node A with the tenant = %v, expected none", paths)
	})
}

// Each node has the source of some finished move at all times. The erasure of the first sources precedes the deletion,
// so the pause after that erasure takes about half of the steps.
func TestMovesOfOtherTenantsDoNotPreventTheReportOfAnErasure(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, func(s *script) {
		moved := []*tenant{s.tenant}
		for range 4 {
			moved = append(moved, s.addTenant(&fairlogv1.CreateTenantRequest{}))
		}
		deleted := moved[1]
		w := s.newWrite(deleted, 1, 100)
		w.records[0] = []byte("the record of the deleted tenant")
		w.digest, w.bodyBytes = record.DigestRecords(w.records)
		s.store(w)
		var deletions []*fairlogv1.Deletion
		for step := 0; len(deletions) == 0 || deletions[0].EraseTime == nil; step++ {
			s.assertTrue(step < 2000, "deletions = %v, expected an erase time", deletions)
			for _, next := range moved {
				if entry := s.metadata.GetTenant(next.id); entry != nil && entry.TargetGroupId == 0 {
					s.moveTenant(next, 3-entry.GroupId)
				}
			}
			if s.advance(100 * time.Millisecond); step == 30 {
				s.deleteTenant(deleted, nil)
			}
			deletions, _ = s.metadata.ListDeletions("", 0, 1)
		}
		for _, m := range s.machines {
			paths := m.findFilesWith([]*write{w})
			s.assertTrue(len(paths) == 0, "files of node %d with the tenant = %v, expected none", m.id, paths)
		}
	})
}
