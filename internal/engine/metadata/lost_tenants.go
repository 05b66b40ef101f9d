package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// MaxRegisteredLogCount bounds the logs of one RegisterLostTenants.
const MaxRegisteredLogCount = 1000

// PrecedesRecovery reports whether nextID is a value of the ID counter from before the last recovery of the metadata group.
func (s *State) PrecedesRecovery(nextID uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.lostHistoryStartIDs) > 0 && nextID < slices.Max(s.lostHistoryStartIDs)+skippedIDCount
}

// GetFirstLostID returns the lowest ID whose allocation a recovery of the metadata group can have lost, or 0 if there was none.
func (s *State) GetFirstLostID() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.lostHistoryStartIDs) == 0 {
		return 0
	}
	return s.lostHistoryStartIDs[0]
}

// IsLogOfLostTenant reports whether a recovery has lost the creation of tenantID, which has the log logID.
func (s *State) IsLogOfLostTenant(tenantID, logID uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isLogOfLostTenant(tenantID, logID)
}

// isLogOfLostTenant relies on a deletion being listed until every node has dropped the tenant's logs.
func (s *State) isLogOfLostTenant(tenantID, logID uint64) bool {
	isDeletion := func(deletion *metadatapb.Erasures_Deletion) bool { return deletion.TenantId == tenantID }
	return len(s.lostHistoryStartIDs) > 0 && logID >= s.lostHistoryStartIDs[0] && s.tenantsByID[tenantID] == nil && s.tenantsByLog[logID] == nil &&
		!slices.ContainsFunc(s.erasures.GetPending(), isDeletion) && !slices.ContainsFunc(s.erasures.GetCompleted(), isDeletion)
}

// findLostHistoryStart returns 0 unless the IDs show that no recovery lies between the creations of tenantID and logID.
func (s *State) findLostHistoryStart(tenantID, logID uint64) uint64 {
	for _, startID := range s.lostHistoryStartIDs {
		isLost := func(id uint64) bool { return id >= startID && precedesRecoveries(id, startID+searchedIDCount) }
		if isLost(tenantID) && isLost(logID) {
			return startID
		}
	}
	return 0
}

// retireLostID keeps a restore from using tenantID again after the deletion of its tenant.
func (s *State) retireLostID(tenantID uint64) {
	if s.idReservation != nil {
		s.idReservation = proto.CloneOf(s.idReservation)
		s.idReservation.DeletedIds = append(s.idReservation.DeletedIds, tenantID)
		return
	}
	s.skippedIDs = slices.Clone(s.skippedIDs)
	for index, skipped := range s.skippedIDs {
		if tenantID >= skipped.FirstId && tenantID < skipped.EndId {
			s.skippedIDs[index] = &metadatapb.IDRange{FirstId: skipped.FirstId, EndId: tenantID}
		}
	}
}

func validateRegisterLostTenants(request *metadatapb.RegisterLostTenants) *fairlogv1.Failure {
	return cmp.Or(validateRange("log count", len(request.GetLogs()), 1, MaxRegisteredLogCount), validateFoundLogs(request.GetLogs()))
}

func validateFoundLogs(logs []*metadatapb.FoundLog) (failure *fairlogv1.Failure) {
	for _, log := range logs {
		if failure == nil && len(log.GetHashSecret()) > 0 {
			failure = validateRange("length of hash_secret", len(log.HashSecret), hashSecretBytes, hashSecretBytes)
		}
	}
	return failure
}

// registerLostTenants gives each tenant a generated name and the default settings. Its log is verified like any
// other, because a lost move can have sealed it. A repeated request changes nothing.
func (s *State) registerLostTenants(logs []*metadatapb.FoundLog, areSalvaged bool) {
	var recoveredGroupIDs []uint32
	for _, group := range s.groups[1:] { // A recovery of a group replaces all of its replicas.
		if !slices.ContainsFunc(group.DesiredReplicas, s.precedesMetadataRecovery) {
			recoveredGroupIDs = append(recoveredGroupIDs, group.Id)
		}
	}
	for _, log := range logs {
		if !s.isLogOfLostTenant(log.TenantId, log.LogId) || s.checkGroupExists(log.GroupId) != nil || s.groups[log.GroupId].Recovery != nil {
			continue
		}
		name := fmt.Sprintf("recovered-%d", log.TenantId)
		for index := 2; s.tenantsByName[name] != nil || s.findTombstone(name) != nil; index++ {
			name = fmt.Sprintf("recovered-%d-%d", log.TenantId, index)
		}
		s.skipThroughID(max(log.LogId, log.ArchivedEpoch))
		startID := s.findLostHistoryStart(log.TenantId, log.LogId)
		tenant := &metadatapb.Tenant{
			Id: log.TenantId, LogId: log.LogId, Name: name, GroupId: log.GroupId, Weight: 1, KeyRetentionNs: int64(MinKeyRetention),
			SurvivingVersion: s.version.Load(),
			LogSearch:        &metadatapb.LogSearch{EndLogId: startID + searchedIDCount, ExcludedGroupIds: recoveredGroupIDs, HasSalvagedLog: areSalvaged},
		}
		if len(log.HashSecret) > 0 {
			tenant.Origin = &metadatapb.Origin{HashSecret: slices.Clone(log.HashSecret), HashTenantId: log.HashTenantId}
			s.retireLostID(tenant.Id)
		}
		mayBeSalvaged := areSalvaged || slices.Contains(recoveredGroupIDs, log.GroupId)
		if startID == 0 || tenant.Origin != nil || mayBeSalvaged { // That or a lost epoch can have discarded any offset.
			tenant.Epochs, tenant.LogSearch.HasLostEpochs = []*metadatapb.LogEpoch{{Id: s.allocateID(), LogId: log.LogId, NeedsSegment: true}}, true
		} else {
			tenant.FirstEpochAlias = log.FirstEpochAlias
		}
		s.insertTenant(tenant)
		s.topologyVersion.Add(1) // The group's leader must verify the log now.
	}
}

// HasLostHistory reports whether the metadata group has been recovered.
func (s *State) HasLostHistory() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.lostHistoryStartIDs) > 0
}

// HasEpochSinceRecovery reports whether the current epoch of tenant began after the last recovery of the metadata group.
// An unverified tenant can have an adopted epoch of the lost history.
func (s *State) HasEpochSinceRecovery(tenant *metadatapb.Tenant) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.lostHistoryStartIDs) > 0 && tenant.GetSurvivingVersion() == 0 &&
		GetLogEpoch(tenant) >= slices.Max(s.lostHistoryStartIDs)+skippedIDCount
}
