package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

const (
	// MaxRestoredEntryCount bounds each list of a RestoreClusterState.
	MaxRestoredEntryCount = 1000
	// maxRestoredNextID leaves room for the counter in the upper bits of a replica ID.
	maxRestoredNextID = 1 << (63 - nodeIDBits)
)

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

// selectSettings returns the fields of tenant that Origin.Settings has.
func selectSettings(tenant *metadatapb.Tenant) *metadatapb.Tenant {
	return &metadatapb.Tenant{
		Weight: tenant.Weight, ReservedRate: tenant.ReservedRate, LimitRate: tenant.LimitRate, StorageQuota: tenant.StorageQuota,
		RetentionAgeNs: tenant.RetentionAgeNs, RetentionBytes: tenant.RetentionBytes, KeyRetentionNs: tenant.KeyRetentionNs,
		MaxKeyAgeNs: tenant.MaxKeyAgeNs, Hold: tenant.Hold, Epochs: tenant.Epochs,
	}
}

// GetLastRestoreEpoch returns the ID that the last finished restore has allocated, or 0. It takes no lock.
func (s *State) GetLastRestoreEpoch() uint64 { return s.lastRestoreEpoch.Load() }

// findRestoreEpoch returns the index of the epoch that FinishRestore started, or -1.
func findRestoreEpoch(tenant *metadatapb.Tenant) int {
	return slices.IndexFunc(tenant.Epochs, func(epoch *metadatapb.LogEpoch) bool { return epoch.Id == tenant.Origin.GetLogEpoch() })
}

// GetRestoredLog returns the log with which a restore of tenant finished, or nil. One in format version 2 has recorded
// only the end offset.
func GetRestoredLog(tenant *metadatapb.Tenant) *metadatapb.LogState {
	index := findRestoreEpoch(tenant)
	if index < 0 {
		return nil
	}
	return cmp.Or(tenant.Origin.GetLog(), &metadatapb.LogState{EndOffset: tenant.Epochs[index].StartOffset})
}

func validateStartRestore(request *metadatapb.StartRestore) *fairlogv1.Failure {
	origin := request.GetTenant().GetOrigin()
	return cmp.Or(
		validateCreateTenants([]*fairlogv1.CreateTenantRequest{describeSettings(request.GetTenant())}),
		validateName("archive_id", origin.GetArchiveId()),
		validateRange("length of hash_secret", len(origin.GetHashSecret()), hashSecretBytes, hashSecretBytes),
		validateRange("next_id", request.GetNextId(), GetClientLogEpoch(request.GetTenant())+1, maxRestoredNextID),
		validateRange("tenant_id", origin.GetTenantId(), 1, request.GetNextId()-1))
}

func (s *State) startRestore(request *metadatapb.StartRestore, idSkip uint64) *fairlogv1.Failure {
	archived, origin := request.Tenant, proto.CloneOf(request.Tenant.Origin)
	existing := s.tenantsByName[archived.Name]
	if existing.GetOrigin().GetArchiveId() == origin.ArchiveId && existing.GetOrigin().GetTenantId() == origin.TenantId {
		return s.repeatRestore(existing, archived)
	}
	reservation := cmp.Or(s.idReservation,
		&metadatapb.IDReservation{ArchiveId: origin.ArchiveId, FirstId: s.nextID, EndId: max(s.nextID, request.NextId)})
	if failure := s.createTenantsAfterSkip([]*fairlogv1.CreateTenantRequest{describeSettings(archived)}, request.NextId, idSkip); failure != nil {
		return failure
	}
	s.idReservation = reservation
	created := s.tenantsByName[archived.Name]
	restored := proto.CloneOf(created)
	origin.Restoring, origin.LimitRate = true, created.LimitRate
	restored.Origin, restored.LimitRate, restored.Epochs, restored.Hold = origin, 0, archived.Epochs, archived.Hold
	// mayHaveLostTenants does not apply: the offsets of the archived tenant stay valid.
	deletedEndOffset := s.getDeletedEndOffset(archived.Name)
	if s.hasRule(ruleRestoreOrigins) {
		origin.Settings, origin.Log, restored.FirstEpochAlias = selectSettings(archived), nil, archived.FirstEpochAlias
		restored.AmbiguousEndOffset = max(deletedEndOffset, archived.AmbiguousEndOffset)
		s.suspendRestoredRetention()
	}
	if s.canKeepID(origin) {
		restored.Id = origin.TenantId
	} else if deletedEndOffset > 0 { // No archived position is valid, so a deleted namesake's epochs can be refused.
		restored.FirstEpochAlias = max(restored.FirstEpochAlias, created.FirstEpochAlias)
	}
	s.replaceTenant(created, restored)
	return nil
}

// suspendRestoredRetention starts a suspension that covers no token, unless there is one. The archive can lack a hold or
// a higher limit, which the operator can repeat only once the tenant exists. So no earlier acceptance counts for it.
func (s *State) suspendRestoredRetention() {
	s.tokenSuspension.CompareAndSwap(nil, new(metadatapb.TokenSuspension))
}

// HasSuspendedTokens is HasTokenSuspension, but false for a suspension that covers only the retention of restored tenants.
func (s *State) HasSuspendedTokens() bool { return s.tokenSuspension.Load().GetIssuedBefore() != 0 }

// repeatRestore succeeds if tenant is a copy of archived, or becomes one when its restore is continued.
func (s *State) repeatRestore(tenant, archived *metadatapb.Tenant) *fairlogv1.Failure {
	if !s.hasRule(ruleRestoreOrigins) {
		return nil
	}
	refuse := func(format string, arguments ...any) *fairlogv1.Failure {
		return fairlogv1.NewRefusal(fairlogv1.Reason_ALREADY_EXISTS,
			"tenant %q "+format+"; delete it and repeat the restore, or restore into another cluster", append([]any{tenant.Name}, arguments...)...)
	}
	settings, log, archivedLog := getRestoredSettings(tenant), GetRestoredLog(tenant), archived.Origin.Log
	switch {
	case !slices.EqualFunc(settings.Epochs, archived.Epochs, func(a, b *metadatapb.LogEpoch) bool { return a.Id == b.Id }):
		return refuse("has the history of log epoch %d, and the request that of epoch %d, because of a recovery or --before-recovery",
			GetLogEpoch(settings), GetLogEpoch(archived))
	case tenant.Origin.SkipsObjects && !archived.Origin.SkipsObjects && log.GetStartOffset() <= archivedLog.GetStartOffset():
		return refuse("was restored with --skip-gaps, and lacks objects that the archive has")
	case IsRestoring(tenant):
		return s.updateRestoredSettings(tenant, settings, archived)
	case archivedLog != nil && IsRestoreEndInferred(tenant) && (log.EndOffset != archivedLog.EndOffset || log.LastTime != archivedLog.LastTime):
		return fairlogv1.NewRefusal(fairlogv1.Reason_ALREADY_EXISTS, "tenant %q was restored completely, and a recovery has kept it up to offset %d, "+
			"which can include later appends; the archive ends at offset %d", tenant.Name, log.EndOffset, archivedLog.EndOffset)
	case archivedLog != nil && log.GetEndOffset() != archivedLog.EndOffset:
		return refuse("was restored up to offset %d, and the archive ends at offset %d", log.GetEndOffset(), archivedLog.EndOffset)
	case tenant.Origin.Log != nil && (log.GetStartOffset() < archivedLog.GetStartOffset() || log.GetLastTime() < archivedLog.GetLastTime()):
		return refuse("was restored without the archive's last trim or fences")
	case s.hasRule(ruleRestoredStart) && archivedLog != nil && log.GetStartOffset() > archivedLog.StartOffset:
		return refuse("was restored from offset %d, and the archive starts at offset %d", log.StartOffset, archivedLog.StartOffset)
	case !proto.Equal(settings, selectSettings(archived)):
		return refuse("was restored with other settings or another hold than the archive has")
	}
	return nil
}

// selectIfChanged returns nil if current equals previous.
func selectIfChanged[T comparable](previous, current T) *T {
	if previous == current {
		return nil
	}
	return &current
}

func selectDurationIfChanged(previousNs, currentNs int64) *durationpb.Duration {
	if previousNs == currentNs {
		return nil
	}
	return durationpb.New(time.Duration(currentNs))
}

// updateRestoredSettings applies the changes from previous to archived to an unfinished restore. An operator's update
// of another field stays.
func (s *State) updateRestoredSettings(tenant, previous, archived *metadatapb.Tenant) *fairlogv1.Failure {
	if failure := s.updateTenant(&fairlogv1.UpdateTenantRequest{
		Name: tenant.Name, Hold: selectIfChanged(previous.Hold, archived.Hold),
		Weight:         selectIfChanged(previous.Weight, max(archived.Weight, 1)),
		ReservedRate:   selectIfChanged(previous.ReservedRate, archived.ReservedRate),
		StorageQuota:   selectIfChanged(previous.StorageQuota, archived.StorageQuota),
		RetentionBytes: selectIfChanged(previous.RetentionBytes, archived.RetentionBytes),
		RetentionAge:   selectDurationIfChanged(previous.RetentionAgeNs, archived.RetentionAgeNs),
		KeyRetention:   selectDurationIfChanged(previous.KeyRetentionNs, archived.KeyRetentionNs),
		MaxKeyAge:      selectDurationIfChanged(previous.MaxKeyAgeNs, archived.MaxKeyAgeNs),
	}, tenant.RetentionVersion); failure != nil {
		return failure
	}
	current := s.tenantsByID[tenant.Id]
	updated := proto.CloneOf(current)
	updated.Origin.Settings, updated.Origin.LimitRate = selectSettings(archived), archived.LimitRate
	updated.Origin.SkipsObjects = archived.Origin.SkipsObjects
	updated.AmbiguousEndOffset = max(current.AmbiguousEndOffset, archived.AmbiguousEndOffset)
	s.replaceTenant(current, updated)
	s.suspendRestoredRetention()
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
	return id >= reservation.FirstId && id < reservation.EndId || s.isIDSkipped(id) || slices.ContainsFunc(s.groups, namesReplica)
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
		updated := endRestore(tenant, s.allocateID(), request.EndOffset)
		if s.hasRule(ruleRestoreOrigins) {
			updated.Origin.Log = &metadatapb.LogState{StartOffset: request.StartOffset, EndOffset: request.EndOffset, LastTime: request.LastTime}
		}
		s.replaceTenant(tenant, updated)
	}
	return nil
}

// endRestore returns a copy of tenant that serves in the epoch epochID, which starts at startOffset.
func endRestore(tenant *metadatapb.Tenant, epochID, startOffset uint64) *metadatapb.Tenant {
	updated := proto.CloneOf(tenant)
	updated.LimitRate = cmp.Or(tenant.LimitRate, tenant.Origin.LimitRate)
	updated.Origin.Restoring, updated.Origin.LimitRate, updated.Origin.LogEpoch = false, 0, epochID
	updated.Epochs = append(updated.Epochs, &metadatapb.LogEpoch{Id: epochID, StartOffset: startOffset, LogId: updated.LogId})
	return updated
}

func validateRestoreClusterState(request *metadatapb.RestoreClusterState) *fairlogv1.Failure {
	failure := cmp.Or(validateRange("length of revoked_token_ids", len(request.GetRevokedTokenIds()), 0, MaxRestoredEntryCount),
		validateRange("length of retired_key_ids", len(request.GetRetiredKeyIds()), 0, maxRetiredKeyCount),
		validateRange("length of deleted_names", len(request.GetDeletedNames()), 0, MaxRestoredEntryCount))
	if request.GetTokenSuspension() != nil {
		failure = cmp.Or(failure, validateName("archive_id", request.ArchiveId))
	}
	for _, tokenID := range request.GetRevokedTokenIds() {
		failure = cmp.Or(failure, validateRange("length of token_id", len(tokenID), 1, maxTokenIDBytes))
	}
	for _, deleted := range request.GetDeletedNames() {
		failure = cmp.Or(failure, validateRange("hash_span", deleted.HashSpan, 0, ^deleted.NameHash))
	}
	return failure
}

// restoreClusterState keeps a revoked token, or an offset of a deleted tenant, from becoming valid in a restored cluster.
func (s *State) restoreClusterState(request *metadatapb.RestoreClusterState, version uint64) *fairlogv1.Failure {
	addedIDs := slices.DeleteFunc(slices.Clone(request.RevokedTokenIds), s.revokedTokenIDs.Has)
	if s.revokedTokenIDs.Len()+len(addedIDs) > maxRevokedTokenCount {
		return newPreconditionFailure("with those of the archive, the cluster would exceed its limit of %d revoked tokens", maxRevokedTokenCount)
	}
	for _, tokenID := range addedIDs {
		_ = s.revokeToken(tokenID, version) // The limit has been checked.
	}
	for _, keyID := range request.RetiredKeyIds {
		_ = s.retireKey(keyID, version) // It refuses only the active key, which the proposer's file has then retired.
	}
	s.addDeletedNames(request.DeletedNames)
	// The catalog lacks the tenants and revocations within the archive's lag. A repeated restore does not undo the tokens' acceptance.
	if request.ArchiveId != "" && request.ArchiveId != s.archiveID {
		s.mayHaveLostTenants = true
	}
	catalog := fmt.Sprintf("%s/%d", request.ArchiveId, request.MetadataVersion)
	if request.TokenSuspension != nil && request.ArchiveId != s.archiveID && catalog != s.suspendingCatalog {
		s.suspendingCatalog = catalog
		suspension := proto.CloneOf(request.TokenSuspension)
		suspension.KeyIds = s.tokenSuspension.Load().GetKeyIds()
		s.tokenSuspension.Store(suspension)
	}
	return nil
}
