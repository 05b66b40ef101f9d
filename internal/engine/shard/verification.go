package shard

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

const verificationRetryDelay = 200 * time.Millisecond

// verifyLogs reports the logs that recovered metadata may be wrong about. Every recovery changes the topology.
func (l *Leadership) verifyLogs() {
	s := l.shard
	if l.verifiedTopologyVersion == s.metadata.GetTopologyVersion() || s.loop.Now() < l.nextVerificationAt {
		return
	}
	_, isNeeded := l.VerifyLogs(l.group.ID)
	needsReport := slices.ContainsFunc(s.metadata.ListSearchingTenants(), func(tenant *metadatapb.Tenant) bool {
		return metadata.AwaitsLogReport(tenant, l.group.ID)
	}) && len(metadata.ListUnreportedNodes(s.metadata.GetNodes())) == 0
	lostTenants := &metadatapb.RegisterLostTenants{}
	if logs := l.group.ListLostTenantLogs(); s.metadata.GetGroup(l.group.ID) != nil {
		lostTenants.Logs = logs[:min(len(logs), metadata.MaxRegisteredLogCount)]
	}
	if !isNeeded && !needsReport && len(lostTenants.Logs) == 0 {
		l.verifiedTopologyVersion = s.metadata.GetTopologyVersion()
		return
	}
	// An attempt can go to the lost metadata leader, so the next one does not wait for its timeout.
	l.nextVerificationAt = s.loop.Now() + verificationRetryDelay
	if len(lostTenants.Logs) > 0 {
		command := &metadatapb.Command{Operation: &metadatapb.Command_RegisterLostTenants{RegisterLostTenants: lostTenants}}
		s.ProposeMetadata(command, func(*fairlogv1.Failure) {})
	}
	if needsReport {
		l.ReportUnlistedLogs(func(report *metadatapb.ReportUnlistedLogs) {
			command := &metadatapb.Command{Operation: &metadatapb.Command_ReportUnlistedLogs{ReportUnlistedLogs: report}}
			s.ProposeMetadata(command, func(*fairlogv1.Failure) {})
		})
	}
	l.ConfirmReads(func(failure *fairlogv1.Failure) {
		request, _ := l.VerifyLogs(l.group.ID)
		if failure != nil || request == nil {
			return
		}
		s.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_VerifyLogs{VerifyLogs: request}}, func(*fairlogv1.Failure) {})
	})
}

// ListLostTenantLogs returns the group's complete logs of the tenants whose creation a recovery has lost, in ID order.
func (g *Group) ListLostTenantLogs() (logs []*metadatapb.FoundLog) {
	state := g.Shard.metadata
	for _, logID := range g.State.ListLogIDs() {
		if log := g.State.Logs[logID]; log.Phase != groupstate.Importing && state.IsLogOfLostTenant(log.TenantID, logID) {
			logs = append(logs, leader.DescribeFoundLog(g.ID, logID, log))
		}
	}
	return logs
}
