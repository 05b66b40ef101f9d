package recovery

import (
	"cmp"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// RebuildsGroup reports whether the command has groupID.
func (p *Plan) RebuildsGroup(groupID uint32) bool {
	return slices.ContainsFunc(p.Command.Groups, func(group *metadatapb.RecoverGroups_LostGroup) bool { return group.Id == groupID })
}

// IsFinished reports whether every tenant has its new epoch, if any, unless it is in a remaining group or waits for one.
func (p *Plan) IsFinished(state *metadata.State) bool {
	isUnverified := func(tenant *metadatapb.Tenant) bool {
		isAwaited := func(lost *LostGroup) bool { return metadata.AwaitsLogReport(tenant, lost.ID) }
		return tenant.SurvivingVersion != 0 && !slices.ContainsFunc(p.Remaining, isAwaited)
	}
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
			epochs := listRecoveryEpochs(tenant)
			if metadata.IsRestoring(tenant) { // The recovery drops its log, which can have served if the restore's end is lost.
				epochs = slices.DeleteFunc(slices.Clone(tenant.Epochs), func(epoch *metadatapb.LogEpoch) bool { return epoch.LogId != tenant.LogId })
			}
			for _, epoch := range epochs {
				if epoch.Id >= firstEpochID && (described.EndOffset == nil || epoch.StartOffset <= *described.EndOffset) {
					described.EndOffset, described.LogEpoch = new(epoch.StartOffset), epoch.Id
				}
			}
			mayHaveMoved := p.RebuildsGroup(metadata.GroupID) && (tenant.TargetGroupId != 0 || tenant.SurvivingVersion != 0)
			isRebuilt := p.RebuildsGroup(group.Id) || p.RebuildsGroup(metadata.GetServingGroupID(tenant))
			if described.EndOffset != nil || mayHaveMoved || isRebuilt || tenant.Renumbered {
				tenants = append(tenants, described)
			}
		}
	}
	return tenants
}

// ListEarlierLosses returns the epochs that recoveries have started in the present tenants, oldest first.
func ListEarlierLosses(state *metadata.State) (losses []*fairlogv1.RecoverNodeResponse_Tenant) {
	for _, tenant := range state.Snapshot().Tenants {
		for _, epoch := range listRecoveryEpochs(tenant) {
			losses = append(losses, &fairlogv1.RecoverNodeResponse_Tenant{
				Name: tenant.Name, GroupId: tenant.GroupId, EndOffset: new(epoch.StartOffset), LogEpoch: epoch.Id,
			})
		}
	}
	slices.SortStableFunc(losses, func(a, b *fairlogv1.RecoverNodeResponse_Tenant) int { return cmp.Compare(a.LogEpoch, b.LogEpoch) })
	return losses
}

// FindLastKnownTenant reports whether p or an earlier recovery can have lost the creations of tenants, and returns the
// name of the newest tenant that precedes all of those, if any. The ID of a restored tenant does not show its age.
func (p *Plan) FindLastKnownTenant(state *metadata.State) (name string, mayLackTenants bool) {
	firstLostID := state.GetFirstLostID()
	if firstLostID == 0 && !p.RebuildsGroup(metadata.GroupID) {
		return "", false
	}
	var newest *metadatapb.Tenant
	cluster := state.Snapshot()
	for _, tenant := range cluster.Tenants {
		if tenant.Origin == nil && tenant.Id < cmp.Or(firstLostID, cluster.FirstLostId, cluster.NextId) && tenant.Id > newest.GetId() {
			newest = tenant
		}
	}
	return newest.GetName(), true
}

// listRecoveryEpochs omits the epoch of a restore, unless a recovery has started it, and those that the restore has copied from another cluster.
func listRecoveryEpochs(tenant *metadatapb.Tenant) []*metadatapb.LogEpoch {
	if metadata.IsRestoring(tenant) {
		return nil
	}
	index := slices.IndexFunc(tenant.Epochs, func(epoch *metadatapb.LogEpoch) bool { return epoch.Id == tenant.Origin.GetLogEpoch() })
	if metadata.IsRestoreEndInferred(tenant) {
		return tenant.Epochs[index:]
	}
	return tenant.Epochs[index+1:]
}
