package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// runWithRolledBackSource stores a key whose record is trimmed, and calls startCopy. After the copy has fetched its
// records, and before it asks for the keys, its source restarts on a disk from before that key.
func runWithRolledBackSource(t *testing.T, startCopy func(s *script)) {
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, func(s *script) {
		b, w := s.a.takeBackup(), s.newPayment()
		s.store(w)
		s.trimAt(s.a, s.tenant.endOffset).expectSuccess()
		s.appendRecords(1)
		startCopy(s)
		isRolledBack := false
		for _, m := range s.machines {
			s.getLink(s.a.id, m.id).dropsFrame = func(class transport.Class, frame []byte) bool {
				if !isRolledBack && class == transport.Bulk && hasResponseData(frame) {
					isRolledBack = true
					s.delayWritesOf(m, 300*time.Millisecond)
					s.after(time.Millisecond, func() {
						s.a.rollBackDisk(b, true)
						s.a.restartNode()
					})
				}
				return false
			}
		}
		s.waitFor("the copied records", func() bool { return isRolledBack })
		s.waitForRest()
		s.submitTo(s.getTenantLeader(), w).expectSuccess() // The idempotency check fails a second copy.
	})
}

// delayWritesOf stalls the disk of m, and its replication.
func (s *script) delayWritesOf(m *machine, delay time.Duration) {
	m.disk.isStalled = true
	s.after(delay, func() { m.disk.isStalled = false })
	for _, other := range s.machines {
		s.getLink(m.id, other.id).busyUntil[transport.Live] = s.now + 2*delay
	}
}

func hasResponseData(frame []byte) bool {
	envelope := &peerpb.Envelope{}
	return frame[0] != raftFrameKind && envelope.UnmarshalVT(frame[1:]) == nil && len(envelope.Response.GetData()) > 0
}

func TestMoveCopiesNoKeysFromARolledBackSource(t *testing.T) {
	runWithRolledBackSource(t, func(s *script) { s.moveTenant(s.tenant, 2) })
}

func TestSnapshotCopiesNoKeysFromARolledBackSource(t *testing.T) {
	runWithRolledBackSource(t, func(s *script) {
		s.addNode(s.c.zone)
		s.after(3*time.Second, func() { s.drainNode(s.c) })
	})
}

// restoreCopyOfTwoTimes copies the WAL of the running node c after it has installed a snapshot with the effect of
// changeState, and its other files before.
func (s *script) restoreCopyOfTwoTimes(changeState func(s *script)) {
	s.c.setIsolated(true)
	changeState(s)
	s.advance(3 * time.Second)
	for _, m := range []*machine{s.a, s.b} {
		m.process.crash(false) // Its next boot has no entry from before its checkpoint.
		s.waitFor("the restart", m.isReadyInAllGroups)
	}
	b := s.c.takeBackup()
	s.c.setIsolated(false)
	s.waitFor("the snapshot", func() bool { return s.counts["log: copied a snapshot"] > 0 && s.c.isReadyInAllGroups() })
	s.advance(20 * time.Millisecond)
	later := s.c.takeBackup().memory
	for _, path := range later.ListFiles(dataDirectory) {
		if strings.HasPrefix(path, walDirectory) {
			content, err := vfs.ReadFile(later, path)
			mustSucceed(errors.Join(err, vfs.WriteFileAtomically(b.memory, path, content)))
		}
	}
	s.c.rollBackDisk(b, true)
	s.c.isDamaged = true
	s.c.restartNode()
}

func runWithCopyOfTwoTimes(t *testing.T, changeState func(s *script)) {
	runScript(t, func(s *script) {
		s.restoreCopyOfTwoTimes(changeState)
		s.waitFor("the quarantine", func() bool { return s.counts["quarantine"] == 1 })
	})
}

func TestCopyWithASnapshotButWithoutItsRecordsIsQuarantined(t *testing.T) {
	runWithCopyOfTwoTimes(t, func(s *script) { s.appendRecords(5) })
}

func TestCopyWithASnapshotButWithoutItsMetadataIsQuarantined(t *testing.T) {
	runWithCopyOfTwoTimes(t, func(s *script) { s.addTenant(&fairlogv1.CreateTenantRequest{}) })
}

// A consistent copy stands in for one of two times: without RecordSnapshotCopied, a replay cannot distinguish them.
func TestSnapshotFromBeforeFormatVersion3QuarantinesOnlyAnOldDisk(t *testing.T) {
	for name, expectedCount := range map[string]int{"crash": 0, "old copy": 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.c.setIsolated(true)
				s.appendRecords(5)
				s.advance(3 * time.Second)
				for _, m := range []*machine{s.a, s.b} {
					m.process.crash(false) // Its next boot has no entry from before its checkpoint.
					s.waitFor("the restart", m.isReadyInAllGroups)
				}
				s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: scriptGroupID}) // The next checkpoint of c saves the metadata.
				s.c.setIsolated(false)
				s.waitFor("the snapshot", func() bool {
					if s.counts["log: copying a snapshot"] > 0 {
						s.c.setFormatVersion(metadata.FormatVersion2)
					}
					return s.counts["log: copied a snapshot"] > 0
				})
				s.advance(20 * time.Millisecond)
				if expectedCount > 0 {
					b := s.c.takeBackup()
					s.appendRecords(1)
					s.advance(time.Second)
					s.c.rollBackDisk(b, false)
					s.c.isDamaged = true
				}
				s.c.setIsolated(true)
				for range 2 { // The second boot starts from a checkpoint after the snapshot.
					s.c.stopNode(false)
					s.c.restartNode()
					s.advance(3 * time.Second)
				}
				s.c.setFormatVersion(metadata.MaxFormatVersion)
				s.c.setIsolated(false)
				s.waitFor("the catch-up", s.c.isReadyInAllGroups)
				s.advance(time.Second)
				s.assertTrue(s.counts["quarantine"] == expectedCount, "quarantine count = %d, expected %d", s.counts["quarantine"], expectedCount)
			})
		})
	}
}
