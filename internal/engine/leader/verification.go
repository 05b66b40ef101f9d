package leader

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// mayHaveEnded reports whether metadata that a recovery has lost may have sealed or dropped the current log of record.
// The tenant can then have had later records elsewhere, so it must get a new epoch before the log is used.
func (leadership *Leadership) mayHaveEnded(record *metadatapb.Tenant) bool {
	if record.SurvivingVersion == 0 || metadata.IsRestoring(record) {
		return false
	}
	if leadership.groupID != record.GroupId { // The target of a move waits for the verification of its source.
		return true
	}
	if log := leadership.state.Logs[record.LogId]; log != nil {
		return log.Phase == groupstate.Sealed || record.LogSearch.GetHasSalvagedLog()
	}
	return leadership.state.MayHaveDroppedLog(record.Id, record.SurvivingVersion)
}

// awaitsTarget reports whether the ended log of record may continue in the target of a move that the metadata lists.
// The target's leader then completes that move, or shows by PrepareExport that the target is not active.
func (leadership *Leadership) awaitsTarget(record *metadatapb.Tenant) bool {
	isCommitted := record.Move != nil && !record.Move.Cancelable
	return isCommitted && leadership.inactiveTargets[record.TargetLogId] != record.SurvivingVersion
}

// VerifyLogs compares the group's logs with recovered metadata. isNeeded is false if no tenant needs that, and request is
// also nil while the result depends on another group.
func (leadership *Leadership) VerifyLogs(groupID uint32) (request *metadatapb.VerifyLogs, isNeeded bool) {
	state := leadership.set.metadata
	request = &metadatapb.VerifyLogs{GroupId: groupID, MetadataVersion: state.GetVersion()}
	for _, record := range state.ListGroupTenants(groupID) {
		// A tenant with a running search stays in request, because a recovery can reset the search before request is applied.
		isUnreported := record.SurvivingVersion != 0 && len(record.LogSearch.GetPendingGroupIds()) == 0
		if isNeeded = isNeeded || isUnreported; !leadership.mayHaveEnded(record) {
			continue
		}
		if leadership.awaitsTarget(record) {
			return nil, true
		}
		ended := &metadatapb.VerifyLogs_EndedLog{Id: record.LogId}
		if log := leadership.state.Logs[record.LogId]; log != nil {
			ended.EndOffset, ended.Sealed, ended.Active = log.EndOffset, log.Phase == groupstate.Sealed, log.Phase != groupstate.Sealed
		}
		request.EndedLogs = append(request.EndedLogs, ended)
	}
	if !isNeeded {
		return nil, false
	}
	return request, true
}

// mayBeCurrentLog reports whether the group has the complete log logID, and a LogSearch can still choose it.
func (leadership *Leadership) mayBeCurrentLog(logID uint64) bool {
	log, state := leadership.state.Logs[logID], leadership.set.metadata
	return log != nil && log.Phase != groupstate.Importing && metadata.MayContinueInLog(state.GetTenant(log.TenantID), logID)
}

// isLogOfLostTenant reports whether the group has the complete log logID of a tenant whose creation is lost.
func (leadership *Leadership) isLogOfLostTenant(logID uint64) bool {
	log := leadership.state.Logs[logID]
	return log.Phase != groupstate.Importing && leadership.set.metadata.IsLogOfLostTenant(log.TenantID, logID)
}

// DescribeFoundLog describes log, which has the ID logID in the group groupID.
func DescribeFoundLog(groupID uint32, logID uint64, log *groupstate.Log) *metadatapb.FoundLog {
	found := &metadatapb.FoundLog{
		TenantId: log.TenantID, GroupId: groupID, LogId: logID, EndOffset: log.EndOffset, Sealed: log.Phase == groupstate.Sealed,
		ArchivedEpoch: log.GetArchive().Head.LogEpoch, FirstEpochAlias: log.FirstEpochAlias,
	}
	if log.KeyHasher != nil {
		found.HashSecret, found.HashTenantId = log.KeyHasher.Hasher.GetSecret(), log.KeyHasher.TenantID
	}
	return found
}

// ReportUnlistedLogs calls done with the logs that a LogSearch can choose, once they cannot change. After a failure it does not call done.
func (leadership *Leadership) ReportUnlistedLogs(done func(*metadatapb.ReportUnlistedLogs)) {
	report := &metadatapb.ReportUnlistedLogs{GroupId: leadership.groupID, MetadataVersion: leadership.set.metadata.GetVersion()}
	leadership.CommitMetadata(func(failure *fairlogv1.Failure) {
		if failure != nil {
			return
		}
		for _, logID := range leadership.state.ListLogIDs() {
			if leadership.mayBeCurrentLog(logID) {
				report.Logs = append(report.Logs, DescribeFoundLog(leadership.groupID, logID, leadership.state.Logs[logID]))
			}
		}
		done(report)
	})
}

func refuseAsUnverified(tenantID uint64) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
		"the log of tenant_id %d gets a new epoch after the recovery of the metadata group", tenantID).WithRetryAfter(electionRetryDelay)
}
