package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// The survivor is a replaced leader. The lost members have committed other records than its last entries hold.
func TestRecoveryRefusesAPositionAmongTheSurvivorsUncommittedRecords(t *testing.T) {
	t.Parallel()
	for _, crashDelay := range []time.Duration{0, 50 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second} {
		t.Run(crashDelay.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				position := nodeapi.ReadRequest{Offset: s.tenant.endOffset, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}
				s.a.setIsolated(true)
				uncommitted := s.newPayment()
				s.submitTo(s.a, uncommitted)
				s.submitTo(s.waitForLeader(s.a), s.newPayment()).expectSuccess()
				s.b.stopForGood()
				s.c.stopForGood()
				s.advance(2 * time.Second)
				s.recoverLostGroups()
				s.advance(crashDelay)
				s.a.process.crash(false)
				s.appendRecords(1)
				s.assertTrue(uncommitted.key.stored != nil, "the recovery has dropped the survivor's last entry")
				s.readFrom(s.a, position).expectSuccess()
				position.Offset++
				s.readFrom(s.a, position).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
			})
		})
	}
}

// startRecoveryWithFencedAppend returns the survivor's last append. The lost members have archived a fence of its key.
func (s *script) startRecoveryWithFencedAppend() (uncommitted *write) {
	s.moveLeader(s.c)
	s.waitForArchive()
	s.c.setIsolated(true)
	uncommitted = s.newPayment()
	s.submitTo(s.c, uncommitted)
	s.archiveFenceInUnfinishedExport(uncommitted, time.Second)
	s.a.stopForGood()
	s.b.stopForGood()
	s.c.setIsolated(false)
	s.advance(2 * time.Second)
	s.metadata = s.c.process.metadata
	s.recoverLostGroups()
	return uncommitted
}

func TestRestoreAfterARecoveryOnAFullDiskKeepsTheKeyOfAFencedAppend(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		uncommitted, checkCount := s.startRecoveryWithFencedAppend(), 0
		for range 500 {
			s.c.disk.setFreeBytes(500 << 10)
			s.advance(10 * time.Millisecond)
			log, keys := s.openBucketView().restoreTenant(s.tenant)
			if stored := uncommitted.key.stored; stored != nil && log.EndOffset > stored.getKeyValue().FirstOffset {
				actual, expected := keys[s.tenant.hashKey(uncommitted.key)], stored.getKeyValue()
				s.assertTrue(actual == expected, "a restore gives %+v for the key, expected %+v", actual, expected)
				checkCount++
			}
		}
		s.assertTrue(checkCount > 0, "no restore has the append")
	})
}

func TestRestoreAfterARecoveryKeepsTheKeyOfAnAppendThatTheLostMembersFenced(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		uncommitted := s.startRecoveryWithFencedAppend()
		s.advance(5 * time.Second)
		_, keys := s.openBucketView().restoreTenant(s.tenant)
		actual, expected := keys[s.tenant.hashKey(uncommitted.key)], uncommitted.key.stored.getKeyValue()
		s.assertTrue(actual == expected, "a restore gives %+v for the key, expected %+v", actual, expected)
	})
}

// keepsFenceInRestoreAfterRecovery reports whether a restore from the packs that precede the recovery of c has a fence
// that c has applied. beforeUpload runs between the commit of the fence and its upload.
func (s *script) keepsFenceInRestoreAfterRecovery(beforeUpload func()) bool {
	s.appendRecords(1)
	s.waitForArchive()
	s.bucket.isDown = true
	fenced := s.newPayment()
	s.sendKeyQuery(routeTo(s.waitForLeader()), s.tenant, fenced.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
	s.waitFor("the fence", func() bool { return fenced.key.fenceToken != 0 })
	s.advance(time.Second)
	beforeUpload()
	s.bucket.isDown = false
	s.advance(5 * time.Second)
	view := s.openBucketView()
	hasFence := func() bool {
		_, keys := view.restoreTenant(s.tenant)
		return keys[s.tenant.hashKey(fenced.key)].CommitTime != 0
	}
	s.assertTrue(hasFence(), "a restore before the recovery lacks the fence")
	objects := map[string][]byte{}
	for _, part := range view.packed[s.tenant.id] {
		name := s.metadata.GetArchiveID() + "/" + part.ObjectName
		object, err := s.bucket.GetSuffix(name, 1<<20)
		mustSucceed(err)
		objects[name] = object
	}
	s.loseAllButC()
	s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(scriptGroupID).Recovery == nil })
	s.submitTo(s.getTenantLeader(), fenced).expectReason(fairlogv1.Reason_KEY_FENCED)
	s.assertTrue(len(s.listSegments(s.tenant)) == 0, "segments = %q, expected none", s.listSegments(s.tenant))
	for name, object := range objects { // A later pack can have replaced it.
		mustSucceed(s.bucket.Memory.Put(name, object))
	}
	return hasFence()
}

func TestRestoreAfterARecoveryKeepsTheFencesOfEarlierPacks(t *testing.T) {
	t.Parallel()
	for name, beforeUpload := range map[string]func(*script){
		"known upload":  func(*script) {},
		"missed upload": func(s *script) { s.isolateWithUncommittedAppends(s.c, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.assertTrue(s.keepsFenceInRestoreAfterRecovery(func() { beforeUpload(s) }), "a restore lacks the fence")
			})
		})
	}
}

func TestRestoreAfterARecoveryWithUncommittedAppendsKeepsTheFenceOfAMissedPack(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.assertTrue(s.keepsFenceInRestoreAfterRecovery(func() { s.isolateWithUncommittedAppends(s.c, 1) }), "a restore lacks the fence")
	})
}

// startRecoveryWithArchivedFence returns at the start of the recovery of c, which has a fence but has missed its upload.
// hasFence reports whether a restore has that fence.
func (s *script) startRecoveryWithArchivedFence(uncommittedCount int, isInSegment bool) (hasFence func() bool) {
	s.appendRecords(1)
	s.waitForArchive()
	s.bucket.isDown = true
	fenced := s.newPayment()
	s.resolveKey(fenced)
	s.isolateWithUncommittedAppends(s.c, uncommittedCount)
	s.bucket.isDown = false
	if s.advance(2 * time.Second); isInSegment {
		s.waitForChainWithoutC()
	}
	s.a.stopForGood()
	s.b.stopForGood()
	s.c.setIsolated(false)
	s.advance(2 * time.Second)
	s.metadata = s.c.process.metadata
	s.recoverLostGroups()
	return func() bool {
		_, keys := s.openBucketView().restoreTenant(s.tenant)
		return keys[s.tenant.hashKey(fenced.key)].CommitTime != 0
	}
}

func TestRestoreKeepsAnArchivedFenceThroughoutARecovery(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		uncommittedCount      int
		isInSegment, restarts bool
	}{{restarts: true}, {isInSegment: true}, {uncommittedCount: 1}, {uncommittedCount: 1, isInSegment: true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				hasFence := s.startRecoveryWithArchivedFence(test.uncommittedCount, test.isInSegment)
				if test.restarts {
					s.crashAfterSalvage()
				}
				for range 500 {
					s.advance(10 * time.Millisecond)
					s.assertTrue(hasFence(), "a restore lacks the fence")
				}
				s.assertTrue(len(s.metadata.GetTenant(s.tenant.id).Epochs) == 1, "the recovery has not ended")
			})
		})
	}
}

// crashAfterSalvage restarts c between the checkpoint of its salvage and the end of its recovery.
func (s *script) crashAfterSalvage() {
	p, isSaved := s.c.process, false
	version := s.metadata.GetGroup(scriptGroupID).Recovery.MetadataVersion
	for p.engine.GetGroupState(scriptGroupID).MetadataVersion < version {
		s.advance(time.Millisecond)
	}
	p.Post(func() { p.store.RequestCheckpoint(func() { isSaved = true }) })
	for !isSaved {
		s.advance(10 * time.Microsecond)
	}
	p.crash(false)
	s.waitFor("the restart", func() bool { return s.c.process != p && s.c.process.isServing() })
	s.metadata = s.c.process.metadata
}

func TestRestoreKeepsAnArchivedFenceAfterARecoveryOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		uncommittedCount int
		isInSegment      bool
	}{{0, false}, {0, true}, {1, false}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				hasFence := s.startRecoveryWithArchivedFence(test.uncommittedCount, test.isInSegment)
				for step := range 3000 {
					s.c.disk.setFreeBytes(500 << 10)
					s.advance(10 * time.Millisecond)
					s.assertTrue(hasFence(), "a restore at step %d lacks the fence", step)
				}
			})
		})
	}
}
