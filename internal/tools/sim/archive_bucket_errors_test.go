package sim

import (
	"fmt"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// The leader of group 1 reads all of its packs before it deletes one, and the metadata leader reads all of group 2.
func TestErasureEndsWhileSomeRequestsToTheBucketFail(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.moveTenantAndWait(s.tenant, 2)
		for range 70 {
			s.store(s.newWrite(deleted, 1, 1))
			s.submitTo(s.findLeader(2), s.newWrite(s.tenant, 1, 1)).expectSuccess()
			s.advance(2 * archiveInterval)
		}
		packCount := min(len(s.listObjects("packs/1/")), len(s.listObjects("packs/2/")))
		s.assertTrue(packCount >= 60, "packCount = %d, expected at least 60 in each group", packCount)
		s.bucket.lossChance = 0.1
		s.deleteTenant(deleted, nil)
		s.advance(60 * archiveInterval)
		s.bucket.lossChance = 0
		s.assertTrue(len(s.metadata.ListUnerased(metadata.ArchiveNodeID)) == 0 && s.openBucketView().packed[deleted.id] == nil,
			"tenant %d is not erased 60 intervals after its deletion", deleted.id)
	})
}

func TestSlowUploadDoesNotArriveAfterTheErasure(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.advance(4 * archiveInterval)
		s.bucket.putDelay = 50 * archiveInterval
		s.store(s.newWrite(deleted, 1, objectBytes))
		s.advance(4 * archiveInterval)
		s.bucket.putDelay = 0
		s.deleteTenant(deleted, nil)
		s.advance(60 * archiveInterval)
		s.assertTrue(s.isErased(deleted) && len(s.listSegments(deleted)) == 0 && s.openBucketView().packed[deleted.id] == nil,
			"isErased = %v with the segments %q, expected true and no object", s.isErased(deleted), s.listSegments(deleted))
	})
}

func TestUploadOfAnIsolatedNodeDoesNotArriveAfterTheErasure(t *testing.T) {
	t.Parallel()
	for _, sizeBytes := range []int{1, objectBytes} {
		t.Run(fmt.Sprint("sizeBytes=", sizeBytes), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				deleted, uploader := s.addTenant(&fairlogv1.CreateTenantRequest{}), s.a
				isStored := func() bool { return len(s.listSegments(deleted)) > 0 || s.openBucketView().packed[deleted.id] != nil }
				s.moveLeader(uploader)
				s.moveMetadataLeader(s.b)
				s.advance(4 * archiveInterval)
				s.bucket.putDelay = 50 * archiveInterval
				s.store(s.newWrite(deleted, 1, sizeBytes))
				s.advance(2 * archiveInterval)
				s.bucket.putDelay = 0
				s.bucket.ignoresCancellation = true
				uploader.setIsolated(true)
				s.waitForLeader(uploader)
				deleted.isDeleted = true
				s.deleteTenantAt(s.b, deleted).expectSuccess()
				s.waitFor("the late upload", isStored)
				s.assertTrue(!s.isErased(deleted), "tenant %d counts as erased before its late upload has arrived", deleted.id)
				uploader.setIsolated(false)
				s.waitFor("the erasure", func() bool { return s.isErased(deleted) })
				s.assertTrue(!isStored(), "tenant %d counts as erased, but the bucket has its late upload", deleted.id)
			})
		})
	}
}
