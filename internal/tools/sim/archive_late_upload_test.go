package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// lateUpload is an upload of node a, which ends at endAt unless it is canceled.
type lateUpload struct {
	*script
	deleted *tenant
	endAt   time.Duration
}

// runLateUpload runs body for a pack and for a segment, at the start of its upload.
func runLateUpload(t *testing.T, body func(t *testing.T, u lateUpload)) {
	for _, sizeBytes := range []int{1, objectBytes} {
		t.Run(fmt.Sprint("sizeBytes=", sizeBytes), func(t *testing.T) {
			const uploadDuration = time.Minute
			settings := makeScriptSettings()
			settings.groupCount, settings.archive.Interval, settings.archive.MemoryBytes = 2, time.Second, 8*objectBytes
			runScriptWith(t, settings, func(s *script) {
				deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
				s.addNode(s.a.zone)
				s.advance(10 * time.Second)
				s.moveLeader(s.a)
				s.moveMetadataLeader(s.b)
				s.advance(10 * time.Second)
				s.bucket.putDelay = uploadDuration
				s.store(s.newWrite(deleted, 1, sizeBytes))
				s.waitFor("the upload", func() bool { return s.bucket.delayedPutCount > 0 })
				s.bucket.putDelay = 0
				body(t, lateUpload{s, deleted, s.now + uploadDuration})
			})
		})
	}
}

func (u lateUpload) deleteUploadedTenant() {
	u.deleted.isDeleted = true
	u.deleteTenantAt(u.b, u.deleted).expectSuccess()
}

func (u lateUpload) removeUploader() {
	removal := &metadatapb.Command_RemoveNode{RemoveNode: &fairlogv1.NodeRequest{NodeId: u.a.id}}
	isRemoved := func() bool { return u.metadata.GetNode(u.a.id).Lifecycle == metadatapb.Node_REMOVED }
	u.proposeUntil(&metadatapb.Command{Operation: removal}, isRemoved, nil)
	u.waitFor("the removal", isRemoved)
}

func (u lateUpload) hasEraseTime() bool { return !u.metadata.IsErasurePending(u.deleted.id) }

func (u lateUpload) isStored() bool {
	return len(u.listSegments(u.deleted)) > 0 || u.openBucketView().packed[u.deleted.id] != nil
}

func (u lateUpload) waitForUploadEnd() { u.advance(u.endAt + time.Millisecond - u.now) }

func (u lateUpload) expectNoCopyAtEraseTime() {
	u.waitFor("erase_time", u.hasEraseTime)
	u.assertTrue(!u.isStored(), "tenant %d has an erase_time, but the bucket has its late upload", u.deleted.id)
}

func TestErasureWaitsForAnUploaderThatIsPausedAfterLearningOfTheDeletion(t *testing.T) {
	runLateUpload(t, func(_ *testing.T, u lateUpload) {
		u.deleteUploadedTenant()
		u.advance(1500 * time.Millisecond)
		u.a.process.isPaused = true
		u.waitForUploadEnd()
		u.assertTrue(u.isStored(), "the late upload of tenant %d has not arrived", u.deleted.id)
		u.a.process.resumeLoop()
		u.expectNoCopyAtEraseTime()
	})
}

func TestErasureWaitsForAnUploadThatCannotBeCanceled(t *testing.T) {
	runLateUpload(t, func(_ *testing.T, u lateUpload) {
		u.bucket.ignoresCancellation = true
		u.deleteUploadedTenant()
		u.waitForUploadEnd()
		u.expectNoCopyAtEraseTime()
	})
}

func TestUploadOfAnIsolatedAndRemovedNodeDoesNotArriveAfterTheErasure(t *testing.T) {
	runLateUpload(t, func(_ *testing.T, u lateUpload) {
		u.a.setIsolated(true)
		u.waitForLeader(u.a)
		u.deleteUploadedTenant()
		u.removeUploader()
		u.waitForUploadEnd()
		u.expectNoCopyAtEraseTime()
		u.removeNode(u.a)
	})
}

// To the cluster, a paused node that has been removed is the same as a request that the bucket's server completes late.
func TestUploadOfAPausedAndRemovedNodeDoesNotArriveAfterTheErasure(t *testing.T) {
	runLateUpload(t, func(t *testing.T, u lateUpload) {
		u.a.process.isPaused = true
		u.waitForLeader(u.a)
		u.deleteUploadedTenant()
		u.removeUploader()
		u.waitForUploadEnd()
		isReproduced := u.hasEraseTime() && u.isStored()
		u.removeNode(u.a)
		u.advance(250 * time.Second)
		u.assertTrue(!u.isStored(), "the bucket has tenant %d 250 intervals after its late upload", u.deleted.id)
		knownissue.ExpectFailure(t, "upload-arrives-after-erase-time", isReproduced, "an upload of tenant %d has arrived after erase_time", u.deleted.id)
	})
}

func TestErasureWaitsForTheCopyOfAFormerMetadataLeaderThatHasErasedItsDisk(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		const copyDuration = time.Minute
		old := s.separateOldBucket()
		u := lateUpload{script: s, deleted: s.tenant}
		s.tenant, old.isDown = s.addTenant(&fairlogv1.CreateTenantRequest{}), true
		u.deleteUploadedTenant()
		s.waitFor("the erasure of the disks", func() bool {
			deletions, _ := s.metadata.ListDeletions("", 0, 1)
			return len(deletions[0].PendingNodeIds) == 0
		})
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.settings.archive.URL, old.isDown = "copy", false
		s.bucket.putDelay, s.bucket.delayedNamePart, s.bucket.ignoresCancellation = copyDuration, "/tenants/", true
		for _, m := range s.machines {
			m.restartNode()
		}
		s.waitFor("the copy of a segment", func() bool { return s.bucket.delayedPutCount > 0 })
		u.endAt, s.bucket.putDelay = s.now+copyDuration, 0
		former := s.findLeader(metadata.GroupID)
		s.moveMetadataLeader(slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return m == former })[0])
		u.waitForUploadEnd()
		u.expectNoCopyAtEraseTime()
	})
}

func TestErasureWaitsForTheCopyOfAFormerMetadataLeader(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		const copyDuration = time.Minute
		old := s.separateOldBucket()
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.settings.archive.URL = "copy"
		for _, m := range s.machines {
			m.restartNode()
		}
		s.waitFor("the handover", func() bool { return s.isRefusedByRestores(old) })
		s.bucket.putDelay, s.bucket.delayedNamePart, s.bucket.ignoresCancellation = copyDuration, "/tenants/", true // No node cancels a copy.
		s.waitFor("the copy of a segment", func() bool { return s.bucket.delayedPutCount > 0 })
		u := lateUpload{s, s.tenant, s.now + copyDuration}
		s.bucket.putDelay = 0
		former := s.findLeader(metadata.GroupID)
		s.moveMetadataLeader(slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return m == former })[0])
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		u.deleteUploadedTenant()
		u.waitForUploadEnd()
		u.expectNoCopyAtEraseTime()
	})
}

// The uploader answers the coordinator before it has saved the deletion, and while the tenant's leader has not learned of it.
func TestErasureWaitsForAnUploaderThatRestartsOnOlderMetadata(t *testing.T) {
	const uploadDuration = time.Minute
	settings := makeScriptSettings()
	settings.nodeCount, settings.groupCount, settings.archive.Interval, settings.archive.MemoryBytes = 6, 2, time.Second, 8*objectBytes
	runBareScript(t, settings, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: scriptGroupID})
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.advance(10 * time.Second)
		members, leader := s.listMemberMachines(sourceGroupID), s.findLeader(sourceGroupID)
		others := slices.DeleteFunc(slices.Clone(members), func(m *machine) bool { return m == leader })
		uploader := others[0]
		s.bucket.putDelay, s.bucket.delayedNamePart, s.bucket.refusesPuts = uploadDuration, "/tenants/", true
		s.store(s.newWrite(deleted, 1, objectBytes))
		s.withholdMetadata(leader, others[1])
		deleted.isDeleted = true
		s.deleteTenantAt(s.findLeader(metadata.GroupID), deleted)
		s.waitFor("the deletion", func() bool { return uploader.process.metadata.GetTenant(deleted.id) == nil })
		s.advance(300 * time.Millisecond)
		s.withholdMetadata(uploader)
		uploader.process.crash(true)
		uploader.restartNode()
		s.advance(3 * time.Second)
		s.assertTrue(uploader.process.metadata.GetTenant(deleted.id) != nil, "node %d has saved the deletion", uploader.id)
		s.waitFor("the transfer", func() bool {
			if current := s.findLeader(sourceGroupID); current != nil && current != uploader {
				s.transferLeader(current, sourceGroupID, uploader.id)
			}
			return s.findLeader(sourceGroupID) == uploader
		})
		s.bucket.refusesPuts, s.bucket.ignoresCancellation = false, true
		s.waitFor("the upload", func() bool { return s.bucket.delayedPutCount > 0 })
		s.bucket.putDelay = 0
		u := lateUpload{s, deleted, s.now + uploadDuration}
		s.healNetwork()
		u.waitForUploadEnd()
		u.expectNoCopyAtEraseTime()
	})
}
