package node

import (
	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// listLostTenantLogs returns the group's complete logs of the tenants whose creation a recovery has lost, in ID order.
func (g *group) listLostTenantLogs() (logs []*metadatapb.FoundLog) {
	state := g.node.metadata
	for _, logID := range g.state.ListLogIDs() {
		if log := g.state.Logs[logID]; log.Phase != groupstate.Importing && state.IsLogOfLostTenant(log.TenantID, logID) {
			logs = append(logs, leader.DescribeFoundLog(g.id, logID, log))
		}
	}
	return logs
}

// findLostTenants passes done, by ID, the tenants whose creation is lost and which the group's recovery must salvage.
func (g *group) findLostTenants(done func(map[uint64]*metadatapb.Tenant, error)) {
	n := g.node
	if g.id == metadata.GroupID || n.metadata.GetArchiveID() == "" || n.metadata.GetFirstLostID() == 0 {
		done(g.selectLostTenants(nil), nil)
		return
	}
	n.archiver.FindLostTenants(func(archived map[uint64]*metadatapb.Tenant, err error) { done(g.selectLostTenants(archived), err) })
}

// selectLostTenants takes the entries of the archive's catalogs, by tenant ID. A tenant continues in its newest complete
// log among the rebuilt replicas. If they have none, it continues in the log that its entry names.
func (g *group) selectLostTenants(archived map[uint64]*metadatapb.Tenant) map[uint64]*metadatapb.Tenant {
	n, selected := g.node, map[uint64]*metadatapb.Tenant{}
	for tenantID, entry := range archived {
		if entry.GroupId == g.id && n.metadata.IsLogOfLostTenant(tenantID, entry.LogId) {
			selected[tenantID] = entry
		}
	}
	for _, log := range g.listLostTenantLogs() {
		tenant := &metadatapb.Tenant{Id: log.TenantId}
		if entry := archived[log.TenantId]; entry != nil {
			tenant = proto.CloneOf(entry)
		}
		if log.ArchivedEpoch > metadata.GetLogEpoch(tenant) { // Its start is unknown, so no object of an earlier epoch is adopted.
			tenant.Epochs = append(tenant.Epochs, &metadatapb.LogEpoch{Id: log.ArchivedEpoch})
		}
		tenant.GroupId, tenant.LogId, selected[tenant.Id] = g.id, log.LogId, tenant
	}
	for _, other := range n.groups {
		if len(selected) == 0 || other == g || !n.rebuildsGroup(other.id) {
			continue
		}
		for _, log := range other.listLostTenantLogs() {
			if logID := selected[log.TenantId].GetLogId(); g.state.Logs[logID] == nil || g.state.Logs[logID].Phase == groupstate.Importing || log.LogId > logID {
				delete(selected, log.TenantId)
			}
		}
	}
	return selected
}
