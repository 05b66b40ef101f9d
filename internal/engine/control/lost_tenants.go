package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// findLostEntries passes done the result of archiver.Service.FindLostEntries, if the group's recovery can need it.
func (g *group) findLostEntries(done func(map[uint64]*metadatapb.Tenant, error)) {
	if n := g.node; g.ID == metadata.GroupID || n.metadata.GetArchiveID() == "" || n.metadata.GetFirstLostID() == 0 {
		done(nil, nil)
	} else {
		n.getCatalogArchiver().FindLostEntries(done)
	}
}

// selectLostTenants returns, by ID, the tenants whose creation is lost and which the group's recovery must salvage.
// It takes the entries of the archive's catalogs, by tenant ID. A tenant continues in its newest complete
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
