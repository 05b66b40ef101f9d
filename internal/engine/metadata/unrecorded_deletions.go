package metadata

import (
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// coverUnrecordedDeletions counts every name as used before if a tenant may have been deleted at format version 1,
// which kept neither its name nor its end offset. Only a cluster that was created at that version has no founding groups.
func (s *State) coverUnrecordedDeletions() {
	if s.foundingGroupCount == 0 && s.hasUnexplainedIDPair() {
		s.deletedNames = []*metadatapb.DeletedName{{HashSpan: math.MaxUint64, EndOffset: unknownEndOffset}}
	}
}

// hasUnexplainedIDPair reports whether two consecutive allocated IDs, as of a tenant and its first log, have no known owner.
func (s *State) hasUnexplainedIDPair() bool {
	ownedIDs := []uint64{0, s.nextID}
	for _, tenant := range s.tenantsByID {
		ownedIDs = append(ownedIDs, tenant.Id, tenant.Id+1, tenant.LogId, tenant.TargetLogId)
	}
	for _, deletion := range slices.Concat(s.erasures.GetCompleted(), s.erasures.GetPending()) {
		ownedIDs = append(ownedIDs, deletion.TenantId, deletion.TenantId+1)
	}
	for _, node := range s.nodes {
		ownedIDs = append(ownedIDs, node.FirstReplicaId>>nodeIDBits)
	}
	for _, group := range s.groups {
		for _, replicaID := range slices.Concat(group.InitialReplicas, group.MemberReplicas) {
			ownedIDs = append(ownedIDs, replicaID>>nodeIDBits)
		}
	}
	slices.Sort(ownedIDs)
	for index, id := range ownedIDs[1:] {
		if id-ownedIDs[index] > 2 {
			return true
		}
	}
	return false
}
