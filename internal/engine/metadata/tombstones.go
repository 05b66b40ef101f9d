package metadata

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A leader serves a tenant until it learns of the deletion, which a partition can delay without limit. So the name
// stays reserved until the tenant's group has committed a metadata version without the tenant.

// tombstoneRetryDelay is about the time that a healthy group takes to confirm a deletion.
const tombstoneRetryDelay = 100 * time.Millisecond

func (s *State) addTombstone(tenant *metadatapb.Tenant) {
	if s.hasRule(ruleTombstones) {
		tombstone := &metadatapb.Tombstone{TenantId: tenant.Id, Name: tenant.Name, GroupId: tenant.GroupId}
		s.tombstones = append(slices.Clip(s.tombstones), tombstone)
		if len(tenant.Epochs) > 0 {
			s.raiseDeletedEndOffset(tenant.Name, unknownEndOffset)
		}
	}
}

func validateCompleteDeletions(request *metadatapb.CompleteDeletions) *fairlogv1.Failure {
	tenantCount := len(request.GetTenantIds())
	return cmp.Or(validateNonzero("tenant count", uint64(tenantCount)),
		validateRange("length of end_offsets", len(request.GetEndOffsets()), tenantCount, tenantCount))
}

func (s *State) completeDeletions(request *metadatapb.CompleteDeletions) {
	var remaining []*metadatapb.Tombstone
	for _, tombstone := range s.tombstones {
		if index := slices.Index(request.TenantIds, tombstone.TenantId); index >= 0 {
			s.raiseDeletedEndOffset(tombstone.Name, request.EndOffsets[index])
		} else {
			remaining = append(remaining, tombstone)
		}
	}
	s.tombstones = remaining
}

func (s *State) findTombstone(name string) *metadatapb.Tombstone {
	for _, tombstone := range s.tombstones {
		if tombstone.Name == name {
			return tombstone
		}
	}
	return nil
}

func (s *State) checkNameUnreserved(name string) *fairlogv1.Failure {
	tombstone := s.findTombstone(name)
	if tombstone == nil {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
		"group %d has not confirmed the deletion of the earlier tenant %q", tombstone.GroupId, name).
		WithRetryAfter(tombstoneRetryDelay)
}

// GetTombstone returns the unconfirmed deletion of the tenant with name, or nil.
func (s *State) GetTombstone(name string) *metadatapb.Tombstone {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findTombstone(name)
}

// ListUnconfirmedDeletions returns the IDs of the deleted tenants that a group has not confirmed.
func (s *State) ListUnconfirmedDeletions(groupID uint32) (tenantIDs []uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, tombstone := range s.tombstones {
		if tombstone.GroupId == groupID {
			tenantIDs = append(tenantIDs, tombstone.TenantId)
		}
	}
	return tenantIDs
}
