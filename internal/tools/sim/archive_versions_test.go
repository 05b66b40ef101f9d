package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

func (s *script) getBucketTime() time.Time { return time.Unix(1, 0).Add(s.now) }

// isErased reports whether the archive has confirmed the erasure of t. The disks have a schedule of their own.
func (s *script) isErased(t *tenant) bool {
	return slices.ContainsFunc(s.metadata.ListErased(metadata.ArchiveNodeID),
		func(deletion *metadatapb.Erasures_Deletion) bool { return deletion.TenantId == t.id })
}

// findVersionWithTenant reads every version in the bucket, and returns the name of one with a part of t, or "".
func (s *script) findVersionWithTenant(t *tenant) string {
	for _, version := range s.bucket.ListVersions() {
		single := new(objectstore.Memory)
		mustSucceed(single.Put(version.Name, version.Data))
		id, name, _ := strings.Cut(version.Name, "/")
		manifest, err := archive.Open(single, id, 1).ReadManifest(name)
		mustSucceed(err)
		for _, part := range manifest.Parts {
			if part.TenantId == t.id {
				return name
			}
		}
	}
	return ""
}

func TestErasureWaitsForEachKindOfOldVersion(t *testing.T) {
	t.Parallel()
	for _, keptDirectory := range []string{"/packs/", "/tenants/"} {
		t.Run(strings.Trim(keptDirectory, "/"), func(t *testing.T) { checkErasureWaitsForVersions(t, keptDirectory) })
	}
}

func checkErasureWaitsForVersions(t *testing.T, keptDirectory string) {
	runArchiveScript(t, func(s *script) {
		s.bucket.GetTime = s.getBucketTime
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		for _, sizeBytes := range []int{1, objectBytes} {
			s.store(s.newWrite(deleted, 1, sizeBytes))
			s.advance(4 * archiveInterval)
		}
		s.deleteTenant(deleted, nil)
		s.advance(30 * archiveInterval)
		s.bucket.ExpireVersions(func(version objectstore.MemoryVersion) bool { return !strings.Contains(version.Name, keptDirectory) })
		s.advance(30 * archiveInterval)
		s.assertTrue(s.findVersionWithTenant(deleted) != "" && len(s.metadata.ListUnerased(metadata.ArchiveNodeID)) == 1,
			"the archive has deleted the old versions in %s, or has confirmed the erasure", keptDirectory)
		s.expectProblem(s.findLeader(metadata.GroupID), "erasure_waiting", keptDirectory)
		s.bucket.ExpireVersions(func(objectstore.MemoryVersion) bool { return true })
		s.waitFor("the erasure", func() bool { return !s.metadata.IsErasurePending(deleted.id) })
	})
}

// The bucket always has old packs of the remaining tenant, and no metadata leader lasts as long as a version.
func TestErasuresFollowALifecycleRuleAcrossLeaderChanges(t *testing.T) {
	const versionLifetime, allowedDelay = 100 * archiveInterval, 60 * archiveInterval
	runArchiveScript(t, func(s *script) {
		s.bucket.GetTime, s.bucket.lossChance = s.getBucketTime, 0.02
		tenants := []*tenant{s.addTenant(&fairlogv1.CreateTenantRequest{}), s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})}
		deletedAt := map[*tenant]time.Duration{}
		for step := 0; len(deletedAt) < len(tenants) || !s.isErased(tenants[1]); step++ {
			s.store(s.newPayment())
			for index, t := range tenants {
				switch deleteStep := 5 + 35*index; {
				case step < deleteStep:
					s.submitTo(s.findLeader(uint32(index+1)), s.newWrite(t, 1, 1)).expectSuccess()
				case step == deleteStep:
					s.deleteTenant(t, nil)
					s.waitFor("the deletion", func() bool { return s.metadata.IsErasurePending(t.id) })
					deletedAt[t] = s.now
				case !s.isErased(t):
					s.assertTrue(s.now < deletedAt[t]+versionLifetime+allowedDelay, "tenant %d is not erased after %v, and the bucket has it in %q",
						t.id, s.now-deletedAt[t], s.findVersionWithTenant(t))
				}
			}
			if step%15 == 0 {
				s.moveMetadataLeader(s.machines[uint32(step/15%3)])
			}
			s.advance(2 * archiveInterval)
			for _, t := range tenants {
				if s.isErased(t) {
					name := s.findVersionWithTenant(t)
					s.assertTrue(name == "", "tenant %d counts as erased, but a version of %s has it", t.id, name)
				}
			}
			s.bucket.ExpireVersions(func(version objectstore.MemoryVersion) bool {
				return s.getBucketTime().Sub(version.DeleteTime) > versionLifetime
			})
		}
		s.bucket.lossChance = 0
		// A disk pauses for ten times the duration of the first tenant's erasure.
		s.waitUntil(checkScript, 2*time.Minute, func() string {
			if s.metadata.IsErasurePending(tenants[1].id) {
				return "the disks have not erased the second tenant"
			}
			return ""
		})
		s.assertTrue(slices.ContainsFunc(s.bucket.ListVersions(), func(version objectstore.MemoryVersion) bool {
			return !version.IsCurrent && strings.Contains(version.Name, "/packs/")
		}), "the bucket has no old pack of the remaining tenant")
	})
}

// The outdated copy has a pack of the tenant, which it loses after the old bucket's sweep time has been copied into it.
func TestErasureThatWaitsDuringAMoveCountsTheVersionsOfTheNewBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.bucket.GetTime = s.getBucketTime
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.store(s.newWrite(deleted, 1, 1))
		s.advance(4 * archiveInterval)
		for _, m := range s.machines {
			m.stopNode(false)
		}
		old := &bucket{Memory: objectstore.Memory{GetTime: s.getBucketTime}}
		copyMissingObjects(&s.bucket, old, "")
		s.bucket.copiesByURL, s.tenant.hasDamagedArchive = map[string]*bucket{originalURL: old}, true
		for _, m := range s.machines {
			m.restartNode()
		}
		s.waitForLeader()
		s.deleteTenant(deleted, nil)
		s.advance(60 * archiveInterval)
		s.expectProblem(s.findLeader(metadata.GroupID), "erasure_waiting", "old versions")

		copyMissingObjects(old, &s.bucket, s.metadata.GetArchiveID()+"/swept/")
		s.restartWithURL("copy", s.machines...)
		s.advance(60 * archiveInterval)
		s.bucket.ExpireVersions(func(version objectstore.MemoryVersion) bool { return !strings.Contains(version.Name, "/packs/") })
		s.advance(30 * archiveInterval)
		name := s.findVersionWithTenant(deleted)
		s.assertTrue(name != "" && !s.isErased(deleted), "isErased = %t and a version of %q has the tenant, expected false and a pack", s.isErased(deleted), name)
		s.bucket.ExpireVersions(func(objectstore.MemoryVersion) bool { return true })
		s.waitFor("the erasure", func() bool { return !s.metadata.IsErasurePending(deleted.id) })
	})
}
