package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// putMissingObjects stores those of objects that target lacks, and returns their count.
func putMissingObjects(target *objectstore.Memory, objects map[string][]byte) (objectCount int) {
	for name, object := range objects {
		if _, err := target.GetSuffix(name, 1); err != nil {
			mustSucceed(target.Put(name, object))
			objectCount++
		}
	}
	return objectCount
}

func TestExpiredSegmentsThatTheSecondCopyRestoresLeaveTheBucket(t *testing.T) {
	t.Parallel()
	for description, copyDelay := range map[string]time.Duration{"first day": 0, "second day": 25 * 240 * archiveInterval} {
		t.Run(description, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(3)
				s.appendRecords(1)
				s.waitForArchive()
				objects := map[string][]byte{}
				s.readAllObjects("", objects)
				logEpoch := s.openBucketView().packed[s.tenant.id][0].LogEpoch
				s.restartWithURL("copy", s.listMachines()...)
				s.trimAndExpireKeys(s.tenant.endOffset)
				s.advance(copyDelay)
				expected := len(s.listSegments(s.tenant))
				putMissingObjects(&s.bucket.Memory, objects)
				s.assertTrue(len(s.listSegments(s.tenant)) > expected, "the copy has restored no segment")
				s.advance(260 * archiveInterval)
				actual, packedOffsets := len(s.listSegments(s.tenant)), s.listPackedOffsets(logEpoch)
				s.assertTrue(actual == expected && packedOffsets == nil, "%d segments and the packed offsets %v, expected %d and none", actual, packedOffsets, expected)
			})
		})
	}
}

// uploadAfterReverseCopy changes the URL without c, copies the new bucket into the old one, and then appends at c.
// It reports whether the replicas have evicted a segment that the bucket of the cluster's location lacks.
func (s *script) uploadAfterReverseCopy(copiesAll, deletesOthers bool) bool {
	s.archiveSegments(1)
	s.waitForArchive()
	newBucket, objects := new(bucket), map[string][]byte{}
	s.readAllObjects("", objects)
	putMissingObjects(&newBucket.Memory, objects)
	s.bucket.copiesByURL = map[string]*bucket{"copy": newBucket}
	s.tenant.hasDamagedArchive = true // The audit reads only the old bucket.
	s.c.setIsolated(true)
	s.restartWithURL("copy", s.a, s.b)
	root, nonce := s.metadata.GetArchiveID(), s.metadata.GetArchiveLocation().Nonce
	tenantDirectory := fmt.Sprintf("%s/tenants/%d/", root, s.tenant.id)
	newObjects := map[string][]byte{}
	readBucketObjects(newBucket, "", newObjects)
	s.readAllObjects("", objects)
	for name := range objects {
		if _, exists := newObjects[name]; deletesOthers && !exists {
			mustSucceed(s.bucket.Delete(name))
		}
	}
	for name, object := range newObjects {
		if copiesAll || strings.HasPrefix(name, root+"/locations/") || strings.HasPrefix(name, tenantDirectory) {
			mustSucceed(s.bucket.Memory.Put(name, object))
		}
	}
	s.c.setIsolated(false)
	s.advance(5 * time.Second)
	s.moveLeader(s.c)
	s.submitTo(s.c, s.newWrite(s.tenant, 1, objectBytes)).expectSuccess()
	s.advance(5 * time.Second)
	clear(objects)
	s.readAllObjects(tenantDirectory, objects)
	missingCount := putMissingObjects(&newBucket.Memory, objects)
	return missingCount > 0 && s.metadata.GetArchiveLocation().Nonce == nonce && s.getLocalStartOffset() == s.tenant.endOffset
}

func TestNodeLeavesABucketThatReceivedTheNewLocationBeforeItsProbe(t *testing.T) {
	t.Parallel()
	for _, copiesAll := range []bool{false, true} {
		t.Run(fmt.Sprintf("copiesAll=%t", copiesAll), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.assertTrue(!s.uploadAfterReverseCopy(copiesAll, false), "the location's bucket lacks an evicted segment")
				s.expectProblem(s.a, "archive_failing", "has continued in another copy")
				s.settings.archive.URL = ""
				s.restartAllNodes()
				s.expectCompleteRestore()
			})
		})
	}
}

func TestNodeDetectsAReverseCopyWithDeletionsBeforeItsProbe(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.assertTrue(!s.uploadAfterReverseCopy(true, true), "the location's bucket lacks an evicted segment")
		s.expectProblem(s.a, "archive_failing", "has continued in another copy")
		s.settings.archive.URL = ""
		s.restartAllNodes()
		s.expectCompleteRestore()
		s.assertTrue(len(s.listObjects("challenges/")) == 0, "objects in challenges/ = %q, expected none", s.listObjects("challenges/"))
	})
}

func TestNodeAnnouncesItsURLIfNoNodeAnswersItsChallenge(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		own, other := s.metadata.GetArchiveLocation(), &metadatapb.ArchiveLocation{UrlHash: 5, Nonce: 7}
		mustSucceed(s.openBucketView().archive.PutLocation(other.Nonce))
		start := &metadatapb.StartArchive{ArchiveId: s.metadata.GetArchiveID(), NodeId: s.a.id, Location: other, ReplacedLocationNonce: own.Nonce}
		hasChanged := func() bool { return s.metadata.GetArchiveLocation().Nonce != own.Nonce }
		s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_StartArchive{StartArchive: start}}, hasChanged, func() {})
		s.waitFor("a new location with the nodes' URL", func() bool { return hasChanged() && s.metadata.GetArchiveLocation().UrlHash == own.UrlHash })
		s.appendRecords(1)
		s.expectCompleteRestore()
	})
}

func TestChangeOfTheURLSupersedesALostChangeWithAHigherCounter(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		a, lost := s.openBucketView().archive, &metadatapb.ArchiveLocation{NextId: s.metadata.GetNextID() + 1<<36, Nonce: 7}
		mustSucceed(a.PutLocation(lost.Nonce))
		mustSucceed(a.PutURLChange(lost))
		s.restartWithURL("copy", s.listMachines()...)
		s.waitForArchive()
		evidence, err := a.ReadCopyEvidence(s.metadata.GetArchiveLocation())
		s.assertTrue(err == nil && !evidence.HasOutdatedCatalog, "HasOutdatedCatalog = %t, error = %v, expected false and nil", evidence.HasOutdatedCatalog, err)
	})
}

func TestNewLocationSupersedesALostChangeThatALaterCopyBrings(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		a, lost := s.openBucketView().archive, &metadatapb.ArchiveLocation{NextId: s.metadata.GetNextID(), Nonce: 7}
		mustSucceed(a.PutLocation(lost.Nonce))
		mustSucceed(a.PutURLChange(lost))
		s.waitFor("a later location", func() bool { return s.metadata.GetArchiveLocation().GetNextId() > lost.NextId })
		location := s.metadata.GetArchiveLocation()
		s.advance(10 * s.settings.archive.Interval)
		s.waitForArchive()
		evidence, err := a.ReadCopyEvidence(location)
		s.assertTrue(err == nil && !evidence.HasOutdatedCatalog, "HasOutdatedCatalog = %t, error = %v, expected false and nil", evidence.HasOutdatedCatalog, err)
	})
}

func TestNodeReportsAChangeOfTheURLThatItCannotRecord(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.c.setIsolated(true)
		s.restartWithURL("copy", s.a, s.b)
		restoreLocation := s.damageObject(fmt.Sprintf("%s/locations/%016x", s.metadata.GetArchiveID(), s.metadata.GetArchiveLocation().GetNonce()), true)
		s.bucket.refusesPuts = true
		s.c.setIsolated(false)
		s.advance(3 * time.Second)
		actual := s.c.process.engine.GetReport().Archive.Error
		for _, expected := range []string{"give this node the new --archive-url", "cannot record the change", "permission denied"} {
			s.assertTrue(strings.Contains(actual, expected), "archive error = %s, expected one that contains %q", actual, expected)
		}
		restoreLocation()
		s.bucket.refusesPuts = false
	})
}
