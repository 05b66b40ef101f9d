package recovery

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// Any replica can have entries that were never committed, a follower too: a leader sends an entry before its own fsync.
// The tenant can then have lived on, and got a hold. So a recovery omits each unapplied change that deletes records or
// keys, or permits that, and lists it for the operator to repeat.

// tenantProtector reverts such changes of the metadata after all commands. If it skipped them, the later commands
// would allocate other IDs and choose other groups than they have in the lost history.
type tenantProtector struct {
	state *metadata.State
	// Both are by tenant ID. earlier has the record before each update, and deleted that before the deletion.
	earlier map[uint64][]*metadatapb.Tenant
	deleted map[uint64]*metadatapb.Tenant
}

func newTenantProtector(state *metadata.State) *tenantProtector {
	return &tenantProtector{state, map[uint64][]*metadatapb.Tenant{}, map[uint64]*metadatapb.Tenant{}}
}

func (p *tenantProtector) applyCommand(index uint64, command *metadatapb.Command) {
	tenant := p.state.GetTenantByName(cmp.Or(command.GetUpdateTenant().GetName(), command.GetDeleteTenant().GetName()))
	switch failure := p.state.Apply(index, command); {
	case failure != nil:
	case command.GetUpdateTenant() != nil:
		p.earlier[tenant.Id] = append(p.earlier[tenant.Id], tenant)
	case command.GetDeleteTenant() != nil:
		p.deleted[tenant.Id] = tenant
	}
	for _, tenantID := range command.GetCompleteDeletions().GetTenantIds() { // Its proposer had applied the deletion.
		delete(p.deleted, tenantID)
	}
}

// revertChanges adds what it reverts to the state's TokenSuspension.
func (p *tenantProtector) revertChanges() {
	cluster, isDeleted := p.state.Snapshot(), map[uint64]bool{}
	for _, tenantID := range slices.Sorted(maps.Keys(p.deleted)) {
		if tenant := p.deleted[tenantID]; p.state.GetTenantByName(tenant.Name) == nil { // Format version 1 reuses a name at once.
			cluster.Tenants, isDeleted[tenantID] = append(cluster.Tenants, tenant), true
		}
	}
	var omitted []*fairlogv1.OmittedChange
	for index, tenant := range cluster.Tenants {
		protected := protectTenant(tenant, p.earlier[tenant.Id])
		change := &fairlogv1.OmittedChange{Tenant: tenant.Name, Deletion: isDeleted[tenant.Id], HoldRelease: protected.Hold != tenant.Hold}
		change.LowerRetention = listRetentionLimits(protected) != listRetentionLimits(tenant)
		if change.Deletion || change.HoldRelease || change.LowerRetention {
			cluster.Tenants[index], omitted = protected, append(omitted, change)
		}
	}
	if len(omitted) == 0 {
		return
	}
	cluster.Tombstones = slices.DeleteFunc(slices.Clone(cluster.Tombstones), func(t *metadatapb.Tombstone) bool { return isDeleted[t.TenantId] })
	if cluster.Erasures = cluster.Erasures.CloneVT(); cluster.Erasures != nil {
		isReverted := func(deletion *metadatapb.Erasures_Deletion) bool { return isDeleted[deletion.TenantId] }
		cluster.Erasures.Pending = slices.DeleteFunc(cluster.Erasures.Pending, isReverted)
		cluster.Erasures.Completed = slices.DeleteFunc(cluster.Erasures.Completed, isReverted)
	}
	cluster.TokenSuspension = cmp.Or(cluster.TokenSuspension.CloneVT(), &metadatapb.TokenSuspension{})
	cluster.TokenSuspension.OmittedChanges = append(cluster.TokenSuspension.OmittedChanges, omitted...)
	p.state.Restore(cluster)
}

// protectTenant returns tenant with the hold and the highest limits of its earlier records.
func protectTenant(tenant *metadatapb.Tenant, earlier []*metadatapb.Tenant) *metadatapb.Tenant {
	for _, other := range earlier {
		tenant = proto.CloneOf(tenant)
		tenant.Hold = tenant.Hold || other.Hold
		tenant.RetentionAgeNs = selectHigherLimit(tenant.RetentionAgeNs, other.RetentionAgeNs)
		tenant.RetentionBytes = selectHigherLimit(tenant.RetentionBytes, other.RetentionBytes)
		tenant.KeyRetentionNs = max(tenant.KeyRetentionNs, other.KeyRetentionNs)
		tenant.MaxKeyAgeNs = selectHigherLimit(tenant.MaxKeyAgeNs, other.MaxKeyAgeNs)
	}
	return tenant
}

func listRetentionLimits(tenant *metadatapb.Tenant) [4]uint64 {
	return [4]uint64{uint64(tenant.RetentionAgeNs), tenant.RetentionBytes, uint64(tenant.KeyRetentionNs), uint64(tenant.MaxKeyAgeNs)}
}

// selectHigherLimit takes 0 for no limit.
func selectHigherLimit[Limit int64 | uint64](a, b Limit) Limit {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}
