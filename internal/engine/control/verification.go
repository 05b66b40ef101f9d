package control

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// listSalvagedTenants returns the tenants of a group that is rebuilt. For each other tenant that a lost move can have
// brought here, it adds a copy that names the newest complete log, which the tenant's LogSearch can then choose.
func (g *group) listSalvagedTenants() []*metadatapb.Tenant {
	state := g.node.metadata
	tenants, isAdded := state.ListGroupTenants(g.ID), map[uint64]bool{}
	for _, logID := range slices.Backward(g.State.ListLogIDs()) {
		log := g.State.Logs[logID]
		tenant := state.GetTenant(log.TenantID)
		isCandidate := metadata.MayContinueInLog(tenant, logID) && slices.Contains(tenant.LogSearch.ExcludedGroupIds, g.ID) &&
			logID != tenant.TargetLogId && state.GetGroup(tenant.GroupId).GetRecovery() == nil
		if isCandidate && !isAdded[tenant.Id] && log.Phase != groupstate.Importing && recovery.StoresWholeLog(g.Shard.Indexes.Logs, logID, log) {
			moved := proto.CloneOf(tenant)
			moved.GroupId, moved.LogId = g.ID, logID
			tenants, isAdded[tenant.Id] = append(tenants, moved), true
		}
	}
	return tenants
}

// listUnlistedLogs returns the complete logs that follow this node's metadata, by ascending ID.
func (g *group) listUnlistedLogs() (logs []*fairlogv1.ReplicaReport_UnlistedLog) {
	nextID := g.node.metadata.GetNextID()
	for logID, log := range g.State.Logs {
		if logID >= nextID && log.Phase != groupstate.Importing && recovery.StoresWholeLog(g.Shard.Indexes.Logs, logID, log) {
			logs = append(logs, &fairlogv1.ReplicaReport_UnlistedLog{TenantId: log.TenantID, LogId: logID})
		}
	}
	slices.SortFunc(logs, func(a, b *fairlogv1.ReplicaReport_UnlistedLog) int { return cmp.Compare(a.LogId, b.LogId) })
	return logs
}

// reportUnlistedGroups tells recovered metadata, in which own is this node's record, of the groups that it has lost.
func (n *Node) reportUnlistedGroups(own *metadatapb.Node) {
	report := &metadatapb.ReportUnlistedGroups{NodeId: n.id, FirstLostId: own.FirstLostId}
	for _, g := range n.groups {
		if n.metadata.GetGroup(g.ID) == nil {
			voters := slices.Sorted(slices.Values(g.Replica.GetConfiguration().Voters))
			report.Groups = append(report.Groups, &metadatapb.UnlistedGroup{Id: g.ID, Voters: voters})
		}
	}
	command := &metadatapb.Command{Operation: &metadatapb.Command_ReportUnlistedGroups{ReportUnlistedGroups: report}}
	n.ProposeMetadata(command, func(*fairlogv1.Failure) {})
}

// checkLostMembership returns an error that quarantines the directory if lost metadata has replaced all listed members
// of a group by this node's replica and others. No listed member has its records, so it must not be deleted.
func (n *Node) checkLostMembership(own *metadatapb.Node) error {
	for _, g := range n.groups {
		members := n.metadata.GetGroup(g.ID).GetMemberReplicas()
		isListed := func(replicaID uint64) bool { return slices.Contains(members, replicaID) }
		isDisjoint := len(members) > 0 && !isListed(g.Replica.GetID()) && !slices.ContainsFunc(g.Replica.GetConfiguration().Voters, isListed)
		if isDisjoint && len(g.State.Logs) > 0 && metadata.IsReplicaFromLostHistory(own, g.Replica.GetID()) && !n.rebuildsGroup(g.ID) {
			return fmt.Errorf("%w: a recovery of the metadata group has lost the members of group %d", vfs.ErrCorrupt, g.ID)
		}
	}
	return nil
}

// listLogSearchProblems returns nil unless the node leads the metadata group.
func (n *Node) listLogSearchProblems() []*fairlogv1.Problem {
	g, tenants := n.groupsByID[metadata.GroupID], n.metadata.ListSearchingTenants()
	if g == nil || g.GetLeaderNodeID() != n.id || len(tenants) == 0 {
		return nil
	}
	message := fmt.Sprintf("Tenant %q and %d more are unavailable, because the metadata can have lost a move to one of groups %v: "+
		"start the nodes of those groups or, if their disks are lost, recover them.", tenants[0].Name, len(tenants)-1, tenants[0].LogSearch.PendingGroupIds)
	if nodeIDs := metadata.ListUnreportedNodes(n.metadata.GetNodes()); len(nodeIDs) > 0 {
		message += fmt.Sprintf(" Nodes %v can have further groups: start or remove them.", nodeIDs)
	}
	return []*fairlogv1.Problem{{Kind: "recovery_waiting", Severity: "critical", Message: message}}
}
