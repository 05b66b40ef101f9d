package metadata

import (
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// MaxRegisteredLogCount bounds the logs of one RegisterLostTenants.
const MaxRegisteredLogCount = 1000

// IsLogOfLostTenant reports whether a recovery has lost the creation of tenantID, and logID precedes every lost recovery.
func (s *State) IsLogOfLostTenant(tenantID, logID uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findLostHistoryStart(tenantID, logID) != 0
}

// findLostHistoryStart returns 0 unless IsLogOfLostTenant.
func (s *State) findLostHistoryStart(tenantID, logID uint64) uint64 {
	isDeletion := func(deletion *metadatapb.Erasures_Deletion) bool { return deletion.TenantId == tenantID }
	for _, startID := range s.lostHistoryStartIDs {
		isLost := func(id uint64) bool { return id >= startID && precedesRecoveries(id, startID+searchedIDCount) }
		if isLost(tenantID) && isLost(logID) && s.tenantsByID[tenantID] == nil && s.tenantsByLog[logID] == nil &&
			!slices.ContainsFunc(s.erasures.GetPending(), isDeletion) && !slices.ContainsFunc(s.erasures.GetCompleted(), isDeletion) {
			return startID
		}
	}
	return 0
}

// registerLostTenants gives each tenant a generated name and the default settings. Its log is verified like any
// other, because a lost move can have sealed it. A repeated request changes nothing.
func (s *State) registerLostTenants(request *metadatapb.RegisterLostTenants) {
	for _, log := range request.Logs {
		startID := s.findLostHistoryStart(log.TenantId, log.LogId)
		if startID == 0 || s.checkGroupExists(log.GroupId) != nil || s.groups[log.GroupId].Recovery != nil {
			continue
		}
		name := fmt.Sprintf("recovered-%d", log.TenantId)
		for index := 2; s.tenantsByName[name] != nil || s.findTombstone(name) != nil; index++ {
			name = fmt.Sprintf("recovered-%d-%d", log.TenantId, index)
		}
		s.skipThroughID(log.LogId)
		s.insertTenant(&metadatapb.Tenant{
			Id: log.TenantId, LogId: log.LogId, Name: name, GroupId: log.GroupId, Weight: 1, KeyRetentionNs: int64(MinKeyRetention),
			SurvivingVersion: s.version.Load(), LogSearch: &metadatapb.LogSearch{EndLogId: startID + searchedIDCount},
		})
		s.topologyVersion.Add(1) // The group's leader must verify the log now.
	}
}
