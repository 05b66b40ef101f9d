package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// findLostTenants passes done, by ID, the tenants whose creation is lost and which the group's recovery must salvage.
func (g *group) findLostTenants(done func(map[uint64]*metadatapb.Tenant, error)) {
	n := g.node
	if g.ID == metadata.GroupID || n.metadata.GetArchiveID() == "" || n.metadata.GetFirstLostID() == 0 {
		done(g.selectLostTenants(nil), nil)
		return
	}
	n.getCatalogArchiver().FindLostTenants(func(archived map[uint64]*metadatapb.Tenant, err error) { done(g.selectLostTenants(archived), err) })
}

// selectLostTenants takes the entries of the archive's catalogs, by tenant ID. A tenant continues in its newest complete
// log among the rebuilt replicas. If they have none, it continues in the log that its entry names.
func (g *group) selectLostTenants(archived map[uint64]*metadatapb.Tenant) map[uint64]*metadatapb.Tenant {
	n, selected := g.node, map[uint64]*metadatapb.Tenant{}
	for tenantID, entry := range archived {
		if entry.GroupId == g.ID && n.metadata.IsLogOfLostTenant(tenantID, entry.LogId) {
			selected[tenantID] = entry
		}
	}
	for _, log := range g.ListLostTenantLogs() {
		tenant := &metadatapb.Tenant{Id: log.TenantId}
		if entry := archived[log.TenantId]; entry != nil {
			tenant = proto.CloneOf(entry)
		}
		if log.ArchivedEpoch > metadata.GetLogEpoch(tenant) { // Its start is unknown, so no object of an earlier epoch is adopted.
			tenant.Epochs = append(tenant.Epochs, &metadatapb.LogEpoch{Id: log.ArchivedEpoch})
		}
		tenant.GroupId, tenant.LogId, selected[tenant.Id] = g.ID, log.LogId, tenant
	}
	for _, other := range n.groups {
		if len(selected) == 0 || other == g || !n.rebuildsGroup(other.ID) {
			continue
		}
		for _, log := range other.ListLostTenantLogs() {
			if logID := selected[log.TenantId].GetLogId(); g.State.Logs[logID] == nil || g.State.Logs[logID].Phase == groupstate.Importing || log.LogId > logID {
				delete(selected, log.TenantId)
			}
		}
	}
	return selected
}
