package metadata

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// MayContinueInLog reports whether a lost move can have made the log logID the current log of
// tenant, which may be nil. Logs and epochs get their IDs from the same counter.
func MayContinueInLog(tenant *metadatapb.Tenant, logID uint64) bool {
	search := tenant.GetLogSearch()
	return search != nil && logID > tenant.LogId && (logID > GetLogEpoch(tenant) || search.HasLostEpochs)
}

// precedesRecoveries reports whether id is below endID, apart from lost skips.
func precedesRecoveries(id, endID uint64) bool {
	return id < endID || (endID-1-id)%idSkipAlignment < searchedIDCount
}

// AwaitsLogReport reports whether the LogSearch of tenant, which may be nil, is waiting for groupID.
func AwaitsLogReport(tenant *metadatapb.Tenant, groupID uint32) bool {
	return slices.Contains(tenant.GetLogSearch().GetPendingGroupIds(), groupID)
}

func isSearching(tenant *metadatapb.Tenant) bool {
	return len(tenant.LogSearch.GetPendingGroupIds()) > 0
}

// ListSearchingTenants returns the tenants whose LogSearch is waiting for a group, in ID order.
func (s *State) ListSearchingTenants() []*metadatapb.Tenant {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listSearchingTenants()
}

func (s *State) listSearchingTenants() (tenants []*metadatapb.Tenant) {
	for _, tenantID := range slices.Sorted(maps.Keys(s.searchingTenants)) {
		tenants = append(tenants, s.searchingTenants[tenantID])
	}
	return tenants
}

// resetLogSearch discards the reports in the LogSearch of updated, if it has one. The next VerifyLogs starts it again.
func resetLogSearch(updated *metadatapb.Tenant) {
	if search := updated.LogSearch; search != nil {
		search.PendingGroupIds, search.StartVersion, search.NewestLog = nil, 0, nil
	}
}

// excludeFromLogSearches resets every LogSearch, because lostGroups can have lost a log that they have reported.
func (s *State) excludeFromLogSearches(lostGroups []*metadatapb.RecoverGroups_LostGroup) {
	var lostIDs []uint32
	for _, lost := range lostGroups {
		lostIDs = append(lostIDs, lost.Id)
	}
	for _, group := range s.groups {
		isLost := slices.Contains(lostIDs, group.Id)
		for _, tenant := range s.listGroupTenants(group.Id) {
			if tenant.LogSearch == nil {
				continue
			}
			updated := proto.CloneOf(tenant)
			resetLogSearch(updated)
			// Without a move, a tenant stays in a lost group until finishRecovery ends its search.
			if search := updated.LogSearch; !isLost || tenant.TargetLogId != 0 {
				search.ExcludedGroupIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(search.ExcludedGroupIds, lostIDs))))
			}
			s.replaceTenant(tenant, updated)
		}
	}
}

func (s *State) startLogSearch(tenant *metadatapb.Tenant, listed *metadatapb.FoundLog) {
	search := proto.CloneOf(tenant.LogSearch)
	search.StartVersion, search.NewestLog = s.version.Load(), listed
	for _, group := range s.groups[1:] {
		search.PendingGroupIds = append(search.PendingGroupIds, group.Id)
	}
	s.topologyVersion.Add(1) // Every leader must report its unlisted logs now.
	s.updateLogSearch(tenant, search)
}

func (s *State) updateLogSearch(tenant *metadatapb.Tenant, search *metadatapb.LogSearch) {
	switch {
	case len(search.PendingGroupIds) > 0:
		updated := proto.CloneOf(tenant)
		updated.LogSearch = search
		s.replaceTenant(tenant, updated)
	case search.NewestLog.Active:
		s.endVerification(tenant)
	default:
		s.continueInLog(tenant, search.NewestLog)
	}
}

// reportUnlistedLogs accepts a repeated or outdated request without any change, and any request while groups can be unlisted.
func (s *State) reportUnlistedLogs(request *metadatapb.ReportUnlistedLogs) {
	if len(ListUnreportedNodes(s.nodes)) > 0 {
		return
	}
	logsByTenant := map[uint64][]*metadatapb.FoundLog{}
	for _, log := range request.Logs {
		logsByTenant[log.GetTenantId()] = append(logsByTenant[log.GetTenantId()], log)
	}
	for _, tenant := range s.listSearchingTenants() {
		if !AwaitsLogReport(tenant, request.GroupId) || request.MetadataVersion <= tenant.LogSearch.StartVersion {
			continue
		}
		search := proto.CloneOf(tenant.LogSearch)
		search.PendingGroupIds = slices.DeleteFunc(search.PendingGroupIds, func(groupID uint32) bool { return groupID == request.GroupId })
		for _, log := range logsByTenant[tenant.Id] {
			// A target that a recovery has rebuilt from the archive can end before its source.
			isIncomplete := search.NewestLog.Sealed && log.EndOffset < search.NewestLog.EndOffset && slices.Contains(search.ExcludedGroupIds, log.GroupId)
			if log.GroupId == request.GroupId && log.LogId > search.NewestLog.LogId && !isIncomplete {
				search.NewestLog = proto.CloneOf(log)
			}
		}
		s.updateLogSearch(tenant, search)
	}
}
