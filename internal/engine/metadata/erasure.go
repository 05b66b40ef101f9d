package metadata

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

const (
	// ArchiveNodeID stands for the archive in a ConfirmErasure.
	ArchiveNodeID = 0
	// maxCompletedDeletionCount is the number of completed erasures whose names and times are remembered.
	maxCompletedDeletionCount = 1000
)

// NewErasureConfirmation returns the command that confirms a node's erasure of the tenants deleted up to version.
func NewErasureConfirmation(nodeID uint32, version uint64, unixNano int64) *metadatapb.Command {
	confirmation := &metadatapb.ConfirmErasure{NodeId: nodeID, Version: version}
	return &metadatapb.Command{Time: unixNano, Operation: &metadatapb.Command_ConfirmErasure{ConfirmErasure: confirmation}}
}

func (s *State) addDeletion(tenant *metadatapb.Tenant, version uint64, unixNano int64) {
	if !s.hasRule(ruleTombstones) {
		return
	}
	s.retireKeptID(tenant)
	added := &metadatapb.Erasures_Deletion{
		TenantId: tenant.Id, Name: tenant.Name, GroupId: tenant.GroupId, Version: version, DeleteTime: unixNano,
	}
	s.erasures = &metadatapb.Erasures{
		Completed: s.erasures.GetCompleted(), Pending: append(slices.Clip(s.erasures.GetPending()), added),
		Confirmations: s.erasures.GetConfirmations(), EarlierTenantIds: s.erasures.GetEarlierTenantIds(),
	}
}

func (s *State) searchConfirmations(nodeID uint32) (index int, found bool) {
	return slices.BinarySearchFunc(s.erasures.GetConfirmations(), nodeID,
		func(confirmation *metadatapb.ConfirmErasure, id uint32) int {
			return cmp.Compare(confirmation.NodeId, id)
		})
}

func (s *State) getErasedVersion(nodeID uint32) uint64 {
	if index, found := s.searchConfirmations(nodeID); found {
		return s.erasures.Confirmations[index].Version
	}
	return 0
}

// describeDeletion returns the public form of deletion. A removed node's disk is the operator's to erase.
func (s *State) describeDeletion(deletion *metadatapb.Erasures_Deletion) *fairlogv1.Deletion {
	described := &fairlogv1.Deletion{
		Name: deletion.Name, TenantId: deletion.TenantId, DeleteTime: timestamppb.New(time.Unix(0, deletion.DeleteTime)),
	}
	if deletion.EraseTime != 0 {
		described.EraseTime = timestamppb.New(time.Unix(0, deletion.EraseTime))
		return described
	}
	for _, node := range s.nodes {
		if IsRegistered(node) && s.getErasedVersion(node.Id) < deletion.Version {
			described.PendingNodeIds = append(described.PendingNodeIds, node.Id)
		}
	}
	described.ArchivePending = s.archiveID != "" && s.getErasedVersion(ArchiveNodeID) < deletion.Version
	return described
}

// countErased returns the number of pending deletions that every node and the archive have confirmed.
func (s *State) countErased() int {
	pending := s.erasures.GetPending()
	return sort.Search(len(pending), func(index int) bool {
		described := s.describeDeletion(pending[index])
		return described.ArchivePending || len(described.PendingNodeIds) > 0
	})
}

// GetPendingDeletionVersion returns the metadata version of the last deletion whose erasure is incomplete, or 0.
func (s *State) GetPendingDeletionVersion() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if pending := s.erasures.GetPending(); len(pending) > 0 {
		return pending[len(pending)-1].Version
	}
	return 0
}

// IsErasurePending reports whether tenantID has been deleted, and its erasure is incomplete.
func (s *State) IsErasurePending(tenantID uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.ContainsFunc(s.erasures.GetPending(), func(deletion *metadatapb.Erasures_Deletion) bool { return deletion.TenantId == tenantID })
}

// HasUnrecordedErasure reports whether a pending deletion waits for nobody, because a node has been removed.
// Any ConfirmErasure then completes it.
func (s *State) HasUnrecordedErasure() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.countErased() > 0
}

func (s *State) confirmErasure(request *metadatapb.ConfirmErasure, unixNano int64) {
	confirmations := slices.Clone(s.erasures.GetConfirmations())
	if index, found := s.searchConfirmations(request.NodeId); !found {
		confirmations = slices.Insert(confirmations, index, request)
	} else if request.Version > confirmations[index].Version {
		confirmations[index] = request
	}
	completed, pending := slices.Clip(s.erasures.GetCompleted()), s.erasures.GetPending()
	s.erasures = &metadatapb.Erasures{Pending: pending, Confirmations: confirmations, EarlierTenantIds: slices.Clip(s.erasures.GetEarlierTenantIds())}
	erasedCount := s.countErased()
	for _, deletion := range pending[:erasedCount] {
		erased := deletion.CloneVT()
		erased.EraseTime = max(unixNano, deletion.DeleteTime, 1)
		completed = append(completed, erased)
	}
	excessCount := max(len(completed)-maxCompletedDeletionCount, 0)
	s.erasures.Completed, s.erasures.Pending = completed[excessCount:], pending[erasedCount:]
	if s.hasRule(ruleErasedIDs) {
		s.erasures.EarlierTenantIds = appendTenantIDs(s.erasures.EarlierTenantIds, completed[:excessCount])
	}
}

func appendTenantIDs(tenantIDs []uint64, deletions []*metadatapb.Erasures_Deletion) []uint64 {
	for _, deletion := range deletions {
		tenantIDs = append(tenantIDs, deletion.TenantId)
	}
	return tenantIDs
}

// ListUnerased returns the deletions that a node, or the archive, has not confirmed, oldest first.
func (s *State) ListUnerased(nodeID uint32) []*metadatapb.Erasures_Deletion {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	pending, version := s.erasures.GetPending(), s.getErasedVersion(nodeID)
	return pending[sort.Search(len(pending), func(index int) bool { return pending[index].Version > version }):]
}

// ListErased returns the remembered deletions that ListUnerased omits, oldest first.
func (s *State) ListErased(nodeID uint32) []*metadatapb.Erasures_Deletion {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	pending, version := s.erasures.GetPending(), s.getErasedVersion(nodeID)
	erasedCount := sort.Search(len(pending), func(index int) bool { return pending[index].Version > version })
	return slices.Concat(s.erasures.GetCompleted(), pending[:erasedCount])
}

// ListErasedTenantIDs returns the sorted IDs of the tenants whose erasure the archive has confirmed. The caller may change it.
func (s *State) ListErasedTenantIDs() []uint64 {
	tenantIDs := appendTenantIDs(nil, s.ListErased(ArchiveNodeID))
	s.mutex.RLock()
	tenantIDs = append(tenantIDs, s.erasures.GetEarlierTenantIds()...)
	s.mutex.RUnlock()
	slices.Sort(tenantIDs)
	return slices.Compact(tenantIDs)
}

// ListDeletions returns at most limit of the deletions after the metadata version afterVersion, and the version of
// the last of them if more follow. name, unless it is empty, selects the tenants.
func (s *State) ListDeletions(name string, afterVersion uint64, limit int) (deletions []*fairlogv1.Deletion, lastVersion uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, deletion := range slices.Concat(s.erasures.GetCompleted(), s.erasures.GetPending()) {
		if deletion.Version <= afterVersion || name != "" && deletion.Name != name {
			continue
		}
		if len(deletions) == limit {
			return deletions, lastVersion
		}
		deletions, lastVersion = append(deletions, s.describeDeletion(deletion)), deletion.Version
	}
	return deletions, 0
}
