package metadata

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// requireLogVerification follows the loss of the last metadata commands. They can have ended a move or deleted a
// tenant, so even a group with a quorum may hold no more than the beginning of a tenant's log.
func (s *State) requireLogVerification() {
	for _, group := range s.groups {
		for _, tenant := range s.listGroupTenants(group.Id) {
			updated := proto.CloneOf(tenant)
			updated.SurvivingVersion = cmp.Or(tenant.SurvivingVersion, s.version.Load())
			s.replaceTenant(tenant, updated)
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
		if tenant.SurvivingVersion == 0 || tenant.SurvivingVersion >= request.MetadataVersion {
			continue
		}
		updated, ended := proto.CloneOf(tenant), endedLogs[tenant.LogId]
		// A replica that has missed the drop of a log has the discarded records under its ID.
		needsNewIDs := ended != nil && s.HasFormatVersion(FormatVersion3)
		if needsNewIDs && !ended.Sealed {
			updated.LogId = s.allocateID()
		}
		if updated.SurvivingVersion = 0; ended != nil {
			epoch := &metadatapb.LogEpoch{Id: s.allocateID(), StartOffset: ended.EndOffset, LogId: updated.LogId}
			updated.Epochs = append(updated.Epochs, epoch)
		}
		s.replaceTenant(tenant, updated)
		if needsNewIDs && updated.TargetLogId != 0 {
			s.restartMove(updated)
		}
		if ended.GetSealed() {
			s.moveSealedTenant(s.tenantsByID[tenant.Id])
		}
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
