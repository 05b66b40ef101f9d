package metadata

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// DescribeTenant returns a new message with the public form of tenant, without its usage.
func (s *State) DescribeTenant(tenant *metadatapb.Tenant) *fairlogv1.Tenant {
	return &fairlogv1.Tenant{
		Name: tenant.Name, TenantId: tenant.Id, GroupId: tenant.GroupId, TargetGroupId: tenant.TargetGroupId,
		Weight: tenant.Weight, ReservedRate: tenant.ReservedRate, LimitRate: tenant.LimitRate,
		GuaranteedRate: s.GetGuaranteedRate(tenant), StorageQuota: tenant.StorageQuota,
		RetentionAge:   durationpb.New(time.Duration(tenant.RetentionAgeNs)),
		RetentionBytes: tenant.RetentionBytes,
		KeyRetention:   durationpb.New(time.Duration(tenant.KeyRetentionNs)),
		MaxKeyAge:      durationpb.New(time.Duration(tenant.MaxKeyAgeNs)),
		Hold:           tenant.Hold,
		Restoring:      IsRestoring(tenant),
	}
}

// GetRetention returns the retention limits that apply to tenant now. 0 is no limit.
func GetRetention(tenant *metadatapb.Tenant) (ageNs int64, sizeBytes uint64) {
	if tenant.Hold {
		return 0, 0
	}
	return tenant.RetentionAgeNs, tenant.RetentionBytes
}

// CheckHold refuses to delete records of a tenant that has a hold.
func CheckHold(tenant *metadatapb.Tenant) *fairlogv1.Failure {
	if !tenant.GetHold() {
		return nil
	}
	return newPreconditionFailure("tenant %q has a hold, so its records cannot be deleted", tenant.Name)
}

// AffectsRetention reports whether request, which may be nil, can forbid a deletion that the previous settings allowed.
func AffectsRetention(request *fairlogv1.UpdateTenantRequest) bool {
	return request != nil && (request.GetHold() || request.RetentionAge != nil || request.RetentionBytes != nil ||
		request.KeyRetention != nil || request.MaxKeyAge != nil)
}

func (s *State) insertTenant(tenant *metadatapb.Tenant) {
	s.orderedTenants.ReplaceOrInsert(tenant)
	s.tenantsByGroup.ReplaceOrInsert(tenant)
	s.tenantsByID[tenant.Id], s.tenantsByName[tenant.Name], s.tenantsByLog[tenant.LogId] = tenant, tenant, tenant
	if tenant.TargetLogId != 0 {
		s.tenantsByLog[tenant.TargetLogId] = tenant
		index := s.searchMovingTenants(tenant.Id)
		s.movingTenants = slices.Insert(slices.Clip(s.movingTenants), index, tenant)
	}
	if isSearching(tenant) {
		s.searchingTenants[tenant.Id] = tenant
	}
	if epochID := tenant.Origin.GetLogEpoch(); epochID > s.lastRestoreEpoch.Load() && !IsRestoring(tenant) {
		s.lastRestoreEpoch.Store(epochID)
	}
	s.shares.countTenant(tenant, 1)
}

func (s *State) removeTenant(tenant *metadatapb.Tenant) {
	s.orderedTenants.Delete(tenant)
	s.tenantsByGroup.Delete(tenant)
	delete(s.tenantsByID, tenant.Id)
	delete(s.tenantsByName, tenant.Name)
	delete(s.tenantsByLog, tenant.LogId)
	delete(s.searchingTenants, tenant.Id)
	if tenant.TargetLogId != 0 {
		delete(s.tenantsByLog, tenant.TargetLogId)
		index := s.searchMovingTenants(tenant.Id)
		s.movingTenants = slices.Concat(s.movingTenants[:index], s.movingTenants[index+1:])
	}
	s.shares.countTenant(tenant, -1)
}

func (s *State) searchMovingTenants(tenantID uint64) int {
	index, _ := slices.BinarySearchFunc(s.movingTenants, tenantID,
		func(tenant *metadatapb.Tenant, id uint64) int { return cmp.Compare(tenant.Id, id) })
	return index
}

func (s *State) replaceTenant(previous, updated *metadatapb.Tenant) {
	s.removeTenant(previous)
	s.insertTenant(updated)
}

func (s *State) findTenant(name string) (*metadatapb.Tenant, *fairlogv1.Failure) {
	if tenant := s.tenantsByName[name]; tenant != nil {
		return tenant, nil
	}
	return nil, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant %q does not exist", name)
}

// checkReservation refuses to reserve extraRate more for a tenant on nodes that cannot honor it.
func (s *State) checkReservation(name string, nodes []*nodeShare, extraRate uint64) *fairlogv1.Failure {
	reservableRate := s.getReservableRate(s.pointCapacity)
	node := findOverbookedNode(nodes, extraRate, reservableRate)
	if extraRate == 0 || node == nil {
		return nil
	}
	return newPreconditionFailure("reserved_rate of tenant %q needs %d more on node %d, which has reserved %d and may reserve %d of its point_capacity %d",
		name, extraRate, node.nodeID, node.reservedRate, reservableRate, s.pointCapacity)
}

func (s *State) createTenants(requests []*fairlogv1.CreateTenantRequest) *fairlogv1.Failure {
	if len(s.tenantsByID)+len(requests) > MaxTenantCount {
		return newPreconditionFailure("the cluster has %d tenants, and its limit is %d", len(s.tenantsByID), MaxTenantCount)
	}
	firstID := s.nextID
	for index, request := range requests {
		if failure := s.createTenant(request); failure != nil {
			for _, created := range requests[:index] {
				s.removeTenant(s.tenantsByName[created.Name])
			}
			s.nextID = firstID
			return failure
		}
	}
	return nil
}

func (s *State) createTenant(request *fairlogv1.CreateTenantRequest) *fairlogv1.Failure {
	if s.tenantsByName[request.Name] != nil {
		return fairlogv1.NewRefusal(fairlogv1.Reason_ALREADY_EXISTS, "tenant %q already exists", request.Name)
	}
	if failure := s.checkNameUnreserved(request.Name); failure != nil {
		return failure
	}
	groupID := request.GroupId
	if groupID == 0 {
		if groupID = s.shares.chooseGroup(request.ReservedRate, s.getReservableRate(s.pointCapacity)); groupID == 0 {
			return newPreconditionFailure("no group can honor reserved_rate %d of tenant %q: a node may reserve %d of its point_capacity %d",
				request.ReservedRate, request.Name, s.getReservableRate(s.pointCapacity), s.pointCapacity)
		}
	}
	if failure := s.checkGroupExists(groupID); failure != nil {
		return failure
	}
	if failure := s.checkReservation(request.Name, s.shares[groupID].nodes, request.ReservedRate); failure != nil {
		return failure
	}
	tenant := &metadatapb.Tenant{
		Id: s.allocateID(), LogId: s.allocateID(), Name: request.Name, GroupId: groupID,
		Weight: max(request.Weight, 1), ReservedRate: request.ReservedRate, LimitRate: request.LimitRate,
		StorageQuota: request.StorageQuota, RetentionBytes: request.RetentionBytes,
		RetentionAgeNs: int64(request.RetentionAge.AsDuration()),
		KeyRetentionNs: int64(max(request.KeyRetention.AsDuration(), MinKeyRetention)),
		MaxKeyAgeNs:    int64(request.MaxKeyAge.AsDuration()),

		AmbiguousEndOffset: s.getDeletedEndOffset(request.Name),
	}
	if s.mayHaveLostTenants {
		tenant.AmbiguousEndOffset = unknownEndOffset
	}
	if tenant.AmbiguousEndOffset > 0 && s.hasRule(ruleEpochAliases) {
		tenant.FirstEpochAlias = tenant.LogId // Epochs come from the same counter, so it is above all earlier ones.
	}
	s.insertTenant(tenant)
	return nil
}

func assignIfSet[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func (s *State) updateTenant(request *fairlogv1.UpdateTenantRequest, version uint64) *fairlogv1.Failure {
	tenant, failure := s.findTenant(request.Name)
	if failure != nil {
		return failure
	}
	if failure := checkTenantID(tenant, request.TenantId); failure != nil && s.hasRule(ruleUpdateChecksID) {
		return failure
	}
	updated := proto.CloneOf(tenant)
	assignIfSet(&updated.Weight, request.Weight)
	assignIfSet(&updated.ReservedRate, request.ReservedRate)
	assignIfSet(&updated.LimitRate, request.LimitRate)
	assignIfSet(&updated.StorageQuota, request.StorageQuota)
	assignIfSet(&updated.RetentionBytes, request.RetentionBytes)
	assignIfSet(&updated.Hold, request.Hold)
	if request.RetentionAge != nil {
		updated.RetentionAgeNs = int64(request.RetentionAge.AsDuration())
	}
	if request.MaxKeyAge != nil {
		updated.MaxKeyAgeNs = int64(request.MaxKeyAge.AsDuration())
	}
	if request.KeyRetention != nil {
		updated.KeyRetentionNs = int64(max(request.KeyRetention.AsDuration(), MinKeyRetention))
	}
	if AffectsRetention(request) && s.hasRule(ruleRetentionVersions) {
		updated.RetentionVersion = version
	}
	extraRate := updated.ReservedRate - min(tenant.ReservedRate, updated.ReservedRate)
	if failure := cmp.Or(validateRates(updated.ReservedRate, updated.LimitRate),
		s.checkReservation(tenant.Name, s.shares.listNodes(tenant), extraRate)); failure != nil {
		return failure
	}
	s.replaceTenant(tenant, updated)
	return nil
}

// checkTenantID refuses a tenantID that is neither 0 nor that of tenant.
func checkTenantID(tenant *metadatapb.Tenant, tenantID uint64) *fairlogv1.Failure {
	if tenantID == 0 || tenantID == tenant.Id {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant %q has tenant_id %d, not %d", tenant.Name, tenant.Id, tenantID)
}

func (s *State) deleteTenant(request *fairlogv1.DeleteTenantRequest, version uint64, unixNano int64) *fairlogv1.Failure {
	tenant, failure := s.findTenant(request.Name)
	if failure == nil && s.hasRule(ruleTombstones) {
		failure = checkTenantID(tenant, request.TenantId)
	}
	if failure = cmp.Or(failure, CheckHold(tenant), CheckNotRedirected(tenant)); failure == nil {
		s.removeTenant(tenant)
		s.addTombstone(tenant)
		s.addDeletion(tenant, version, unixNano)
	}
	return failure
}
