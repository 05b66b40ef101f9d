package metadata

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

const (
	// LostDiskID is the disk ID of a node whose directory a recovery has given up. No directory has it.
	LostDiskID = 2
	// skippedIDCount exceeds the IDs that a lost history of the metadata group can have allocated.
	skippedIDCount = 1 << 24
	// searchedIDCount is the number of lost IDs in which a LogSearch can choose a log. Every recovery skips at least as many.
	searchedIDCount = 1 << 20
	// maxIssueTimeSkew is how far the clock that signs a token may be ahead during a suspension.
	maxIssueTimeSkew = time.Minute
)

// IsReplicaLost reports whether the cluster has given up the disk of owner that held replicaID.
func IsReplicaLost(owner *metadatapb.Node, replicaID uint64) bool {
	return replicaID < owner.GetFirstReplicaId() || owner.GetLifecycle() == metadatapb.Node_REMOVED
}

// IsTokenSuspended reports whether a recovery may have lost the revocation of a token. An issueTime in the future of getTime
// is from a wrong clock, so it does not show that the token follows the recovery. It takes no lock.
func (s *State) IsTokenSuspended(tokenID string, issueTime time.Time, getTime func() time.Time) bool {
	suspension := s.tokenSuspension.Load()
	return suspension.GetIssuedBefore() != 0 && tokenID != suspension.ExemptTokenId &&
		(issueTime.Unix() < suspension.IssuedBefore || issueTime.Sub(getTime()) > maxIssueTimeSkew)
}

// HasTokenSuspension reports whether tokens or the retention of restored tenants are suspended.
func (s *State) HasTokenSuspension() bool { return s.tokenSuspension.Load() != nil }

// ListOmittedChanges returns what recoveries have reverted since the last acceptance of the earlier tokens. It takes no lock.
func (s *State) ListOmittedChanges() []*fairlogv1.OmittedChange {
	return s.tokenSuspension.Load().GetOmittedChanges()
}

func validateRecoverGroups(request *metadatapb.RecoverGroups) *fairlogv1.Failure {
	return cmp.Or(validateNodeID(request.GetNodeId()), validateRange("group count", len(request.GetGroups()), 1, MaxGroupCount+1))
}

// CheckRecovery refuses a recovery that was planned for other disks or members than the present ones.
func (s *State) CheckRecovery(request *metadatapb.RecoverGroups) *fairlogv1.Failure {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.checkRecovery(request)
}

func (s *State) checkRecovery(request *metadatapb.RecoverGroups) *fairlogv1.Failure {
	hasDiskChanged := func(lost *metadatapb.RecoverGroups_LostNode) bool {
		node := findNode(s.nodes, lost.Id)
		return node == nil || node.DiskId != lost.DiskId
	}
	haveMembersChanged := func(lost *metadatapb.RecoverGroups_LostGroup) bool {
		return int(lost.Id) >= len(s.groups) || !slices.Equal(s.groups[lost.Id].MemberReplicas, lost.MemberReplicas)
	}
	if !IsRegistered(findNode(s.nodes, request.NodeId)) ||
		slices.ContainsFunc(request.LostNodes, hasDiskChanged) || slices.ContainsFunc(request.Groups, haveMembersChanged) {
		return newPreconditionFailure("the cluster has changed since the recovery was planned: run the command again")
	}
	return nil
}

// markOmittedMembers sets may_have_lost_appends for each node whose replica the recovery does not use.
func (s *State) markOmittedMembers(request *metadatapb.RecoverGroups) {
	for _, lost := range request.Groups {
		for _, replicaID := range lost.MemberReplicas {
			if replicaID != lost.SourceReplicaId {
				updated := proto.CloneOf(findNode(s.nodes, GetNodeID(replicaID)))
				updated.MayHaveLostAppends = true
				s.setNode(updated)
			}
		}
	}
}

// recoverGroups gives every replica of the lost groups a new ID. Their old members thus share no group with the new ones.
func (s *State) recoverGroups(request *metadatapb.RecoverGroups, version uint64) *fairlogv1.Failure {
	if failure := s.checkRecovery(request); failure != nil {
		return failure
	}
	s.leaveFormatVersion1()
	if request.Groups[0].Id == GroupID {
		firstLostID := cmp.Or(s.firstLostID, s.nextID)
		s.firstLostID, s.lostHistoryStartIDs = 0, append(slices.Clip(s.lostHistoryStartIDs), firstLostID)
		s.completeLostMoves(request.MoveTargets, firstLostID+searchedIDCount)
		s.requireLogVerification(firstLostID + searchedIDCount)
		s.requireGroupReports(request.DownNodeIds, request.LostNodes, firstLostID)
		// version is random here, so two recoveries from the same state allocate different log epochs and tenant IDs.
		s.nextID += skippedIDCount + version%skippedIDCount
		s.skipLostFirstIDs()
		s.startRenumberedEpochs()
		s.forgetFirstBoots()
		s.mayHaveLostTenants = true
		s.suspendTokens(request.TokenSuspension)
		s.recoverRetirements(request.RetiredKeyIds, version)
	} else if s.hasRule(ruleIDSkips) {
		s.nextID += searchedIDCount // A recovery of the metadata group can lose the epochs of this one.
	}
	for _, lost := range request.LostNodes {
		updated := proto.CloneOf(findNode(s.nodes, lost.Id))
		updated.DiskId, updated.FirstReplicaId = LostDiskID, s.allocateID()<<nodeIDBits
		s.setNode(updated)
	}
	s.markOmittedMembers(request)
	s.excludeFromLogSearches(request.Groups)
	groups := s.buildGroups(s.buildLayout())
	for _, lost := range request.Groups {
		groups[lost.Id] = s.buildRecoveringGroup(groups[lost.Id], request.NodeId, lost.SourceReplicaId)
		groups[lost.Id].Recovery.CommittedEnds = lost.CommittedEnds
		if s.hasRule(ruleRetainedSources) {
			groups[lost.Id].Recovery.MetadataVersion = version
		}
	}
	s.setGroups(groups)
	// The command that made a move final can be lost with the metadata group's quorum.
	for _, tenant := range s.movingTenants {
		if groups[GroupID].Recovery != nil {
			s.commitMove(tenant)
		}
	}
	// A surviving target stays until finishRecovery, because the source is extended from it.
	// A redirected one can have acknowledged appends, so it stays until its survivor completes the move or ends the redirection.
	for _, tenant := range s.movingTenants {
		if groups[tenant.TargetGroupId].Recovery != nil && !IsRedirected(tenant) ||
			groups[tenant.GroupId].Recovery != nil && !s.hasRule(ruleSurvivingTargets) {
			s.restartMove(tenant)
		}
	}
	for _, lost := range request.LostNodes {
		s.abandonGroupReport(lost.Id)
	}
	return nil
}

// suspendTokens keeps the omitted changes of the previous suspension, which the operator may not have repeated.
func (s *State) suspendTokens(suspension *metadatapb.TokenSuspension) {
	if omitted := s.ListOmittedChanges(); len(omitted) > 0 {
		suspension = cmp.Or(suspension.CloneVT(), &metadatapb.TokenSuspension{})
		suspension.OmittedChanges = omitted
	}
	s.tokenSuspension.Store(suspension)
}

// completeLostMoves continues each tenant in the newest of targets, whose activation has made its move final. It omits a
// target that can follow an epoch which the metadata lacks: that of a lost or unfinished recovery, or of a restore.
func (s *State) completeLostMoves(targets []*metadatapb.FoundLog, endLogID uint64) {
	for _, target := range targets {
		tenant := s.tenantsByID[target.TenantId]
		if tenant == nil || target.LogId < s.nextID || target.LogId >= endLogID || !s.hasRule(ruleIDSkips) || s.checkGroupExists(target.GroupId) != nil {
			continue
		}
		isRecovering := s.groups[tenant.GroupId].Recovery != nil || s.groups[target.GroupId].Recovery != nil
		if !isRecovering && tenant.SurvivingVersion == 0 && !IsRestoring(tenant) {
			s.endMove(tenant, target.GroupId, target.LogId)
		}
	}
}

// restartMove drops the target of a move, which can have copied records or keys that its source has lost.
func (s *State) restartMove(tenant *metadatapb.Tenant) {
	updated := proto.CloneOf(tenant)
	if updated.TargetLogId = s.allocateID(); updated.Move != nil {
		updated.Move.Redirected = false
	}
	s.replaceTenant(tenant, updated)
}

func (s *State) buildRecoveringGroup(previous *metadatapb.Group, nodeID uint32, sourceReplicaID uint64) *metadatapb.Group {
	recovery := &metadatapb.Recovery{SourceReplicaId: sourceReplicaID, ReplicaId: s.allocateReplicaID(nodeID)}
	group := &metadatapb.Group{Id: previous.Id, InitialReplicas: previous.InitialReplicas, Recovery: recovery}
	// The lost members stay listed until SettleGroup, as after any other loss of a disk.
	group.MemberReplicas = slices.DeleteFunc(slices.Clone(previous.MemberReplicas), func(replicaID uint64) bool {
		return !IsReplicaLost(findNode(s.nodes, GetNodeID(replicaID)), replicaID)
	})
	group.MemberReplicas = append(group.MemberReplicas, recovery.ReplicaId)
	for _, previousID := range previous.DesiredReplicas {
		replicaID := recovery.ReplicaId
		if GetNodeID(previousID) != nodeID {
			replicaID = s.allocateReplicaID(GetNodeID(previousID))
			group.MemberReplicas = append(group.MemberReplicas, replicaID)
		}
		group.DesiredReplicas = append(group.DesiredReplicas, replicaID)
	}
	return group
}

func (s *State) adoptLogs(request *metadatapb.AdoptLogs) {
	isRecovering := func(groupID uint32) bool { return int(groupID) < len(s.groups) && s.groups[groupID].Recovery != nil }
	for _, adoption := range request.Adoptions {
		tenant := s.tenantsByLog[adoption.CurrentLogId]
		if tenant != nil && isRecovering(tenant.GroupId) && isRecovering(adoption.GroupId) {
			s.endMove(tenant, adoption.GroupId, adoption.LogId)
		}
	}
}

func validateFinishRecovery(request *metadatapb.FinishRecovery) *fairlogv1.Failure {
	logCount := len(request.GetLogIds())
	return cmp.Or(validateNonzero("replica_id", request.GetReplicaId()), validateFoundLogs(request.GetLostTenantLogs()),
		validateRange("length of lost_fence_times", len(request.GetLostFenceTimes()), 0, logCount),
		validateRange("length of end_offsets", len(request.GetEndOffsets()), logCount, logCount))
}

// finishRecovery accepts a repeated request without any change.
func (s *State) finishRecovery(request *metadatapb.FinishRecovery) *fairlogv1.Failure {
	failure := s.checkGroupExists(request.GroupId)
	if failure != nil || s.groups[request.GroupId].Recovery.GetReplicaId() != request.ReplicaId {
		return failure
	}
	endOffsets := map[uint64]uint64{}
	for index, logID := range request.LogIds {
		endOffsets[logID] = request.EndOffsets[index]
	}
	lostFenceTimes := map[uint64]int64{}
	for index, fenceTime := range request.LostFenceTimes {
		lostFenceTimes[request.LogIds[index]] = fenceTime
	}
	s.invalidateDeletedEndOffsets(request.GroupId)
	epochID := s.allocateID()
	for _, tenant := range s.listGroupTenants(request.GroupId) {
		updated := proto.CloneOf(tenant)
		epoch := &metadatapb.LogEpoch{Id: epochID, StartOffset: endOffsets[tenant.LogId], LogId: tenant.LogId}
		epoch.LostFenceTime, epoch.MetadataVersion = lostFenceTimes[tenant.LogId], s.groups[request.GroupId].Recovery.MetadataVersion
		updated.Epochs, updated.SurvivingVersion, updated.LogSearch = append(updated.Epochs, epoch), 0, nil
		s.replaceTenant(tenant, updated)
		if tenant.TargetLogId != 0 && s.hasRule(ruleSurvivingTargets) {
			s.restartMove(updated)
		}
	}
	groups := slices.Clone(s.groups)
	groups[request.GroupId] = proto.CloneOf(groups[request.GroupId])
	groups[request.GroupId].Recovery = nil
	s.setGroups(groups)
	s.registerLostTenants(request.LostTenantLogs, true) // The recovery's report must list them.
	return nil
}

// ListGroupTenants returns the tenants whose current log is in a group, in name order.
func (s *State) ListGroupTenants(groupID uint32) []*metadatapb.Tenant {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listGroupTenants(groupID)
}

func (s *State) listGroupTenants(groupID uint32) (tenants []*metadatapb.Tenant) {
	s.tenantsByGroup.AscendRange(&metadatapb.Tenant{GroupId: groupID}, &metadatapb.Tenant{GroupId: groupID + 1}, func(tenant *metadatapb.Tenant) bool {
		tenants = append(tenants, tenant)
		return true
	})
	return tenants
}
