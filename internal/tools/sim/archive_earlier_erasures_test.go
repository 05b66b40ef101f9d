package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// eraseUnusedTenants creates and deletes count tenants that the model does not know, and waits for all erasures.
func (s *script) eraseUnusedTenants(count int) {
	creation, resultCount := new(fairlogv1.CreateTenantsRequest), 0
	for index := range count {
		creation.Tenants = append(creation.Tenants, &fairlogv1.CreateTenantRequest{Name: fmt.Sprint("unused-", index), GroupId: scriptGroupID})
	}
	countResult := func(failure *fairlogv1.Failure) {
		resultCount++
		s.assertTrue(failure == nil, "change %d has failed: %v", resultCount, failure)
	}
	s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: creation}}, countResult)
	s.waitFor("the creation", func() bool { return resultCount == 1 })
	for index, request := range creation.Tenants {
		deletion := &fairlogv1.DeleteTenantRequest{Name: request.Name}
		s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_DeleteTenant{DeleteTenant: deletion}}, countResult)
		s.waitFor("the deletion", func() bool { return resultCount == index+2 })
	}
	s.advance(15 * time.Minute) // Each erasure is followed by a pause.
	s.waitFor("the erasures", func() bool { return s.metadata.GetPendingDeletionVersion() == 0 })
}

func TestTenantThatWasErasedBeforeAThousandOthersIsErasedAgainAfterARollbackOfTheBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.waitForArchive()
		outdated := s.snapshotBucket()
		s.deleteTenant(s.tenant, nil)
		s.waitFor("the erasure", func() bool { return len(s.listSegments(s.tenant)) == 0 && !s.metadata.IsErasurePending(s.tenant.id) })
		s.eraseUnusedTenants(1000)
		s.replaceBucket(outdated)
		s.advance(260 * archiveInterval) // The bucket is swept once in 240 intervals.
		names := s.listSegments(s.tenant)
		lostCatalogs, err := s.openBucketView().archive.ReadLostCatalogs()
		s.assertTrue(len(names) == 0 && len(lostCatalogs) == 0 && err == nil,
			"the bucket has the segments %v and the lost catalogs %v with error %v, expected nothing of an erased tenant", names, lostCatalogs, err)
	})
}
