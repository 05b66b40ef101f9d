package metadata

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// requireLogVerification follows the loss of the last metadata commands. They can have ended a move or deleted a
// tenant, so even a group with a quorum may hold no more than the beginning of a tenant's log.
func (s *State) requireLogVerification(endLogID uint64) {
	for _, group := range s.groups {
		for _, tenant := range s.listGroupTenants(group.Id) {
			updated := proto.CloneOf(tenant)
			updated.SurvivingVersion = cmp.Or(tenant.SurvivingVersion, s.version.Load())
			updated.LogSearch = cmp.Or(updated.LogSearch, &metadatapb.LogSearch{EndLogId: endLogID})
			s.replaceTenant(tenant, updated)
		}
	}
}

// startRenumberedEpochs reports each renumbered tenant from offset 0, because its new ID has an empty log.
func (s *State) startRenumberedEpochs() {
	for _, group := range s.groups {
		for _, tenant := range s.listGroupTenants(group.Id) {
			if tenant.Renumbered {
				updated := proto.CloneOf(tenant)
				updated.Renumbered = false
				updated.Epochs = append(updated.Epochs, &metadatapb.LogEpoch{Id: s.allocateID(), LogId: tenant.LogId})
				s.replaceTenant(tenant, updated)
			}
		}
	}
}

// verifyLogs accepts a repeated request without any change of a tenant.
func (s *State) verifyLogs(request *metadatapb.VerifyLogs) {
	endedLogs := map[uint64]*metadatapb.VerifyLogs_EndedLog{}
	for _, ended := range request.EndedLogs {
		endedLogs[ended.Id] = ended
	}
	for _, tenant := range s.listGroupTenants(request.GroupId) {
		if tenant.SurvivingVersion == 0 || tenant.SurvivingVersion >= request.MetadataVersion || isSearching(tenant) {
			continue
		}
		ended := endedLogs[tenant.LogId]
		listed := &metadatapb.FoundLog{
			TenantId: tenant.Id, GroupId: tenant.GroupId, LogId: tenant.LogId, EndOffset: ended.GetEndOffset(), Sealed: ended.GetSealed(),
			Active: ended.GetActive(),
		}
		switch {
		case ended == nil:
			s.endVerification(tenant)
		case tenant.LogSearch != nil && s.hasRule(ruleLogSearches):
			s.startLogSearch(tenant, listed)
		default:
			s.continueInLog(tenant, listed)
		}
	}
}

// endVerification keeps the log and the epoch of tenant.
func (s *State) endVerification(tenant *metadatapb.Tenant) {
	updated := proto.CloneOf(tenant)
	updated.SurvivingVersion, updated.LogSearch = 0, nil
	s.replaceTenant(tenant, updated)
}

// continueInLog ends the verification of a tenant whose listed log has ended, with an epoch at the end of log.
// If log follows a lost recovery, or its group was recovered, any offset can be discarded, so the epoch starts at offset 0.
func (s *State) continueInLog(tenant *metadatapb.Tenant, log *metadatapb.FoundLog) {
	isDropped := log.LogId == tenant.LogId && !log.Sealed
	startOffset := log.EndOffset
	if log.LogId != tenant.LogId {
		if !precedesRecoveries(log.LogId, tenant.LogSearch.EndLogId) || slices.Contains(tenant.LogSearch.ExcludedGroupIds, log.GroupId) {
			startOffset = 0
		}
		s.skipThroughID(max(log.LogId, log.ArchivedEpoch))
		s.endMove(tenant, log.GroupId, log.LogId)
		tenant = s.tenantsByID[tenant.Id]
	}
	updated := proto.CloneOf(tenant)
	// A replica that has missed the drop of a log has the discarded records under its ID.
	needsNewIDs := s.hasRule(ruleLogSearches)
	if needsNewIDs && isDropped {
		updated.LogId = s.allocateID()
	}
	updated.SurvivingVersion, updated.LogSearch = 0, nil
	updated.Epochs = append(updated.Epochs, &metadatapb.LogEpoch{
		Id: s.allocateID(), StartOffset: startOffset, LogId: updated.LogId, NeedsSegment: startOffset < log.EndOffset,
	})
	s.replaceTenant(tenant, updated)
	if needsNewIDs && updated.TargetLogId != 0 {
		s.restartMove(updated)
	}
	if log.Sealed {
		s.moveSealedTenant(s.tenantsByID[tenant.Id])
	}
}

// moveSealedTenant replaces a move that the metadata has lost, because only a move continues a sealed log.
func (s *State) moveSealedTenant(tenant *metadatapb.Tenant) {
	for _, group := range s.groups[1:] {
		request := &fairlogv1.MoveTenantRequest{Name: tenant.Name, GroupId: group.Id}
		if group.Id != tenant.GroupId && s.moveTenant(request, "") == nil {
			s.commitMove(s.tenantsByID[tenant.Id])
			return
		}
	}
}

// commitMove makes a move final without redirecting its tenant, because the copy can be far from its end.
func (s *State) commitMove(tenant *metadatapb.Tenant) {
	if tenant.Move != nil {
		updated := proto.CloneOf(tenant)
		updated.Move.Cancelable = false
		s.replaceTenant(tenant, updated)
	}
}
