package node

import (
	"fmt"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// verifyLogs reports the logs that recovered metadata may be wrong about. Every recovery changes the topology.
func (l *leadership) verifyLogs() {
	n := l.node
	if l.verifiedTopologyVersion == n.metadata.GetTopologyVersion() || n.loop.Now() < l.nextVerificationAt {
		return
	}
	_, isNeeded := l.VerifyLogs(l.group.id)
	needsReport := slices.ContainsFunc(n.metadata.ListSearchingTenants(), func(tenant *metadatapb.Tenant) bool {
		return metadata.AwaitsLogReport(tenant, l.group.id)
	})
	if !isNeeded && !needsReport {
		l.verifiedTopologyVersion = n.metadata.GetTopologyVersion()
		return
	}
	// An attempt can go to the lost metadata leader, so the next one does not wait for its timeout.
	l.nextVerificationAt = n.loop.Now() + recoveryRetryDelay
	if needsReport {
		l.ReportUnlistedLogs(func(report *metadatapb.ReportUnlistedLogs) {
			command := &metadatapb.Command{Operation: &metadatapb.Command_ReportUnlistedLogs{ReportUnlistedLogs: report}}
			n.ProposeMetadata(command, func(*fairlogv1.Failure) {})
		})
	}
	l.ConfirmReads(func(failure *fairlogv1.Failure) {
		request, _ := l.VerifyLogs(l.group.id)
		if failure != nil || request == nil {
			return
		}
		n.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_VerifyLogs{VerifyLogs: request}}, func(*fairlogv1.Failure) {})
	})
}

// listLogSearchProblems returns nil unless the node leads the metadata group.
func (n *Node) listLogSearchProblems() []*fairlogv1.Problem {
	g, tenants := n.groupsByID[metadata.GroupID], n.metadata.ListSearchingTenants()
	if g == nil || g.getLeaderNodeID() != n.id || len(tenants) == 0 {
		return nil
	}
	message := fmt.Sprintf("Tenant %q and %d more are unavailable, because the metadata can have lost a move to one of groups %v: "+
		"start the nodes of those groups or, if their disks are lost, recover them.", tenants[0].Name, len(tenants)-1, tenants[0].LogSearch.PendingGroupIds)
	return []*fairlogv1.Problem{{Kind: "recovery_waiting", Severity: "critical", Message: message}}
}
