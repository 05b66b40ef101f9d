package metadata

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

const (
	// hashSecretBytes is the size of Origin.HashSecret.
	hashSecretBytes = 16
	// maxRestoredNextID leaves room for the counter in the upper bits of a replica ID.
	maxRestoredNextID = 1 << (63 - nodeIDBits)
)

// archiveState is the part of State that archiving, restores and erasure use. Its messages are immutable.
type archiveState struct {
	archiveID      string
	idReservation  *metadatapb.IDReservation
	erasures       *metadatapb.Erasures
	archiveNodeIDs []uint32 // Copied on write.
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

// applyArchiveCommand applies the operations of this file and of erasure.go.
func (s *State) applyArchiveCommand(command *metadatapb.Command) *fairlogv1.Failure {
	if failure := s.CheckFormatVersion(FormatVersion2, "an archive or a restore"); failure != nil {
		return failure
	}
	switch operation := command.Operation.(type) {
	case *metadatapb.Command_StartArchive:
		request := operation.StartArchive
		s.archiveID = cmp.Or(s.archiveID, request.ArchiveId)
		if s.archiveID == request.ArchiveId && !slices.Contains(s.archiveNodeIDs, request.NodeId) {
			s.archiveNodeIDs = append(slices.Clip(s.archiveNodeIDs), request.NodeId)
		}
	case *metadatapb.Command_StartRestore:
		return s.startRestore(operation.StartRestore)
	case *metadatapb.Command_FinishRestore:
		return s.finishRestore(operation.FinishRestore)
	case *metadatapb.Command_ConfirmErasure:
		s.confirmErasure(operation.ConfirmErasure, command.Time)
	}
	return nil
}

// describeSettings returns the request that creates a tenant with the settings of tenant.
func describeSettings(tenant *metadatapb.Tenant) *fairlogv1.CreateTenantRequest {
	return &fairlogv1.CreateTenantRequest{
		Name: tenant.GetName(), Weight: tenant.GetWeight(), ReservedRate: tenant.GetReservedRate(), LimitRate: tenant.GetLimitRate(),
		StorageQuota: tenant.GetStorageQuota(), RetentionBytes: tenant.GetRetentionBytes(),
		RetentionAge: durationpb.New(time.Duration(tenant.GetRetentionAgeNs())),
		KeyRetention: durationpb.New(time.Duration(tenant.GetKeyRetentionNs())),
		MaxKeyAge:    durationpb.New(time.Duration(tenant.GetMaxKeyAgeNs())),
	}
}

func validateStartRestore(request *metadatapb.StartRestore) *fairlogv1.Failure {
	origin := request.GetTenant().GetOrigin()
	return cmp.Or(
		validateCreateTenants([]*fairlogv1.CreateTenantRequest{describeSettings(request.GetTenant())}),
		validateName("archive_id", origin.GetArchiveId()),
		validateRange("length of hash_secret", len(origin.GetHashSecret()), hashSecretBytes, hashSecretBytes),
		validateRange("next_id", request.GetNextId(), GetLogEpoch(request.GetTenant())+1, maxRestoredNextID),
		validateRange("tenant_id", origin.GetTenantId(), 1, request.GetNextId()-1))
}

// startRestore accepts a repeated request without any change.
func (s *State) startRestore(request *metadatapb.StartRestore) *fairlogv1.Failure {
	archived, origin := request.Tenant, proto.CloneOf(request.Tenant.Origin)
	existing := s.tenantsByName[archived.Name].GetOrigin()
	if existing.GetArchiveId() == origin.ArchiveId && existing.GetTenantId() == origin.TenantId {
		return nil
	}
	firstID := s.nextID
	s.nextID = max(s.nextID, request.NextId) // No later tenant ID or epoch equals one in a reader's saved position.
	reservation := cmp.Or(s.idReservation,
		&metadatapb.IDReservation{ArchiveId: origin.ArchiveId, FirstId: firstID, EndId: s.nextID})
	if failure := s.createTenants([]*fairlogv1.CreateTenantRequest{describeSettings(archived)}); failure != nil {
		s.nextID = firstID
		return failure
	}
	s.idReservation = reservation
	created := s.tenantsByName[archived.Name]
	restored := proto.CloneOf(created)
	origin.Restoring, origin.LimitRate = true, created.LimitRate
	restored.Origin, restored.LimitRate, restored.Epochs, restored.Hold = origin, 0, archived.Epochs, archived.Hold
	if s.canKeepID(origin) {
		restored.Id = origin.TenantId
	}
	s.replaceTenant(created, restored)
	return nil
}

// canKeepID reports whether no tenant of this cluster has ever had the ID of an archived tenant.
func (s *State) canKeepID(origin *metadatapb.Origin) bool {
	id, reservation := origin.TenantId, s.idReservation
	if reservation.ArchiveId != origin.ArchiveId || s.tenantsByID[id] != nil || slices.Contains(reservation.DeletedIds, id) {
		return false
	}
	namesReplica := func(group *metadatapb.Group) bool {
		return slices.ContainsFunc(group.InitialReplicas, func(replicaID uint64) bool { return replicaID>>nodeIDBits == id })
	}
	return id >= reservation.FirstId && id < reservation.EndId || slices.ContainsFunc(s.groups, namesReplica)
}

// retireKeptID keeps a second restore of the deleted tenant from getting its ID again.
func (s *State) retireKeptID(tenant *metadatapb.Tenant) {
	if reservation := s.idReservation; tenant.GetOrigin().GetTenantId() == tenant.Id {
		s.idReservation = &metadatapb.IDReservation{
			ArchiveId: reservation.ArchiveId, FirstId: reservation.FirstId, EndId: reservation.EndId,
			DeletedIds: append(slices.Clip(reservation.DeletedIds), tenant.Id),
		}
	}
}

func (s *State) finishRestore(request *metadatapb.FinishRestore) *fairlogv1.Failure {
	tenant := s.tenantsByID[request.TenantId]
	if tenant == nil {
		return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant_id %d does not exist", request.TenantId)
	}
	if IsRestoring(tenant) {
		updated := proto.CloneOf(tenant)
		updated.LimitRate = cmp.Or(tenant.LimitRate, tenant.Origin.LimitRate)
		updated.Origin.Restoring, updated.Origin.LimitRate, updated.Origin.LogEpoch = false, 0, s.allocateID()
		updated.Epochs = append(updated.Epochs,
			&metadatapb.LogEpoch{Id: updated.Origin.LogEpoch, StartOffset: request.EndOffset, LogId: updated.LogId})
		s.replaceTenant(tenant, updated)
	}
	return nil
}
