package metadata

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// hashSecretBytes is the size of Origin.HashSecret.
const hashSecretBytes = 16

// archiveState is the part of State that archiving, restores and erasure use. Its messages are immutable.
type archiveState struct {
	archiveID            string
	idReservation        *metadatapb.IDReservation
	erasures             *metadatapb.Erasures
	archiveNodeIDs       []uint32              // Copied on write.
	skippedIDs           []*metadatapb.IDRange // Copied on write.
	isArchiveProvisional bool
	archiveLocation      *metadatapb.ArchiveLocation
	catalogTime          int64
	suspendingCatalog    string
}

func decodeArchiveState(cluster *metadatapb.Cluster) archiveState {
	return archiveState{
		archiveID: cluster.ArchiveId, idReservation: cluster.IdReservation, erasures: cluster.Erasures,
		archiveNodeIDs: cluster.ArchiveNodeIds, skippedIDs: cluster.SkippedIds, isArchiveProvisional: cluster.ArchiveProvisional,
		archiveLocation: cluster.ArchiveLocation, catalogTime: cluster.CatalogTime, suspendingCatalog: cluster.SuspendingCatalog,
	}
}

// GetArchiveLocation returns the last location that a node has announced, or nil.
func (s *State) GetArchiveLocation() *metadatapb.ArchiveLocation {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.archiveLocation
}

// GetCatalogTime returns a time before which every change is in the archive's catalog, or 0 if none is known.
func (s *State) GetCatalogTime() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.catalogTime
}

// IsArchiveProvisional reports whether the cluster's archive can still be replaced. It must then have no part of a log.
func (s *State) IsArchiveProvisional() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isArchiveProvisional
}

// GetArchiveID returns the ID of the cluster's archive, or "".
func (s *State) GetArchiveID() string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.archiveID
}

// HasReachedArchive reports whether a node has ever found the cluster's archive in its bucket.
func (s *State) HasReachedArchive(nodeID uint32) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Contains(s.archiveNodeIDs, nodeID)
}

// NeedsArchiveAnnouncement reports whether a StartArchive from a node that has found the archive would change the state.
func (s *State) NeedsArchiveAnnouncement(nodeID uint32) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return !slices.Contains(s.archiveNodeIDs, nodeID) || s.isArchiveProvisional && s.hasMajorityReachedArchive()
}

// IsRestoring reports whether a restore has created tenant and has not finished.
func IsRestoring(tenant *metadatapb.Tenant) bool { return tenant.GetOrigin().GetRestoring() }

// NewKeyHasher returns the hasher of a restored tenant, and nil for any other.
func NewKeyHasher(tenant *metadatapb.Tenant) *keyindex.TenantHasher {
	origin := tenant.Origin
	if origin == nil {
		return nil
	}
	return &keyindex.TenantHasher{Hasher: keyindex.NewHasher([hashSecretBytes]byte(origin.HashSecret)),
		TenantID: origin.HashTenantId}
}

// applyArchiveCommand applies the operations of this file, of restore.go and of erasure.go.
func (s *State) applyArchiveCommand(command *metadatapb.Command, version uint64) *fairlogv1.Failure {
	switch operation := command.Operation.(type) {
	case *metadatapb.Command_StartArchive:
		s.startArchive(operation.StartArchive)
	case *metadatapb.Command_UpdateArchiveLocation:
		return s.updateArchiveLocation(operation.UpdateArchiveLocation)
	case *metadatapb.Command_StartRestore:
		return s.startRestore(operation.StartRestore, s.getIDSkip(command))
	case *metadatapb.Command_RestoreClusterState:
		return s.restoreClusterState(operation.RestoreClusterState, version)
	case *metadatapb.Command_FinishRestore:
		return s.finishRestore(operation.FinishRestore)
	case *metadatapb.Command_ConfirmErasure:
		s.confirmErasure(operation.ConfirmErasure, command.Time)
	}
	return nil
}

func (s *State) startArchive(request *metadatapb.StartArchive) {
	if s.archiveID == "" || s.isArchiveProvisional && s.archiveID == request.ReplacedArchiveId {
		s.archiveID, s.archiveNodeIDs, s.isArchiveProvisional = request.ArchiveId, nil, s.hasRule(ruleArchiveLocations)
		s.archiveLocation = nil
	}
	isSuccessor := s.archiveID == request.ArchiveId && s.archiveLocation.GetNonce() == request.ReplacedLocationNonce
	if request.Location != nil && isSuccessor && s.hasRule(ruleArchiveLocations) {
		location := &metadatapb.ArchiveLocation{UrlHash: request.Location.UrlHash, Nonce: request.Location.Nonce}
		if s.archiveLocation != nil {
			// NextId also orders the locations, so it must exceed that of one which a recovery has lost.
			if lostNextID := request.Location.NextId; IsReachableNextID(lostNextID) {
				s.skipThroughID(lostNextID)
			}
			location.NextId, location.FollowsUpgrade = max(s.nextID, s.archiveLocation.NextId+1), s.archiveLocation.Nonce == 0
		}
		if s.HasFormatVersion(FormatVersion4) {
			location.Url = request.Location.Url
			s.requireHandover(location)
		}
		s.archiveLocation = location
	}
	if s.archiveID == request.ArchiveId && !slices.Contains(s.archiveNodeIDs, request.NodeId) {
		s.archiveNodeIDs = append(slices.Clip(s.archiveNodeIDs), request.NodeId)
	}
	s.isArchiveProvisional = s.isArchiveProvisional && !s.hasMajorityReachedArchive()
}

func (s *State) hasMajorityReachedArchive() bool {
	registeredCount, reachedCount := 0, 0
	for _, node := range s.nodes {
		if !IsRegistered(node) {
			continue
		}
		if registeredCount++; slices.Contains(s.archiveNodeIDs, node.Id) {
			reachedCount++
		}
	}
	return 2*reachedCount > registeredCount
}
