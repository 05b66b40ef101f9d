package recovery

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func (p *Plan) rebuildsGroup(groupID uint32) bool {
	return slices.ContainsFunc(p.Command.Groups, func(group *metadatapb.RecoverGroups_LostGroup) bool { return group.Id == groupID })
}

// IsFinished reports whether every tenant has its new epoch, if any, except in the remaining groups.
func (p *Plan) IsFinished(state *metadata.State) bool {
	isUnverified := func(tenant *metadatapb.Tenant) bool { return tenant.SurvivingVersion != 0 }
	return !slices.ContainsFunc(state.GetGroups(), func(group *metadatapb.Group) bool {
		isRemaining := slices.ContainsFunc(p.Remaining, func(lost *LostGroup) bool { return lost.ID == group.Id })
		return !isRemaining && (group.Recovery != nil || slices.ContainsFunc(state.ListGroupTenants(group.Id), isUnverified))
	})
}

// ListAffectedTenants returns the tenants that may lose or have lost writes, with the end offset of each one that has
// its new epoch. firstEpochID is the metadata's next ID before the recovery.
func (p *Plan) ListAffectedTenants(state *metadata.State, firstEpochID uint64) (tenants []*fairlogv1.RecoverNodeResponse_Tenant) {
	for _, group := range state.GetGroups() {
		for _, tenant := range state.ListGroupTenants(group.Id) {
			described := &fairlogv1.RecoverNodeResponse_Tenant{Name: tenant.Name, GroupId: group.Id}
			if metadata.GetLogEpoch(tenant) >= firstEpochID {
				described.EndOffset = new(tenant.Epochs[len(tenant.Epochs)-1].StartOffset)
			}
			mayHaveMoved := p.rebuildsGroup(metadata.GroupID) && (tenant.TargetGroupId != 0 || tenant.SurvivingVersion != 0)
			if described.EndOffset != nil || mayHaveMoved || p.rebuildsGroup(group.Id) {
				tenants = append(tenants, described)
			}
		}
	}
	return tenants
}
