package recovery

import (
	"errors"
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Survivor is what one node has of the groups that it rebuilds.
type Survivor struct {
	Metadata *metadata.State
	States   map[uint32]*groupstate.State // By group ID.
	// GetLogs returns the offset index that has the logs of a group.
	GetLogs func(groupID uint32) *logstore.Store
	// CopyingGroupIDs are the groups whose logs a SourceCopy or a TargetCopy can still extend.
	CopyingGroupIDs []uint32
	// SalvagingGroupIDs are the groups whose Salvage runs. It empties a log before it replaces it by the archive's.
	SalvagingGroupIDs []uint32
	// ContradictedLogIDs has the results of FindContradictedSource, which are not adopted.
	ContradictedLogIDs []uint64
}

// AwaitsCopy reports whether a group has a log that cannot yet be compared with its tenant's current one.
func (s *Survivor) AwaitsCopy(groupID uint32) bool {
	state := s.States[groupID]
	return state != nil && slices.ContainsFunc(state.ListLogIDs(), func(logID uint64) bool {
		tenant := s.Metadata.GetTenant(state.Logs[logID].TenantID)
		return tenant != nil && slices.Contains(s.CopyingGroupIDs, tenant.GroupId)
	})
}

// ListGroupsAwaitingSalvage returns the groups with a log that is better than its tenant's current one, unless a running
// Salvage extends that.
func (s *Survivor) ListGroupsAwaitingSalvage() (groupIDs []uint32) {
	for _, adoption := range s.listBetterLogs() {
		if s.isCurrentLogInSalvage(adoption) {
			groupIDs = append(groupIDs, adoption.GroupId)
		}
	}
	return groupIDs
}

// ListAdoptions returns the tenants of which a move has left a better log on the survivor than the current one.
func (s *Survivor) ListAdoptions() []*metadatapb.AdoptLogs_Adoption {
	return slices.DeleteFunc(s.listBetterLogs(), s.isCurrentLogInSalvage)
}

// FindContradictedSource passes done the first of the logs of adoptions that is the source of a move, and lacks the last append of
// its target, or else 0. Such a source is longer only by appends that were never committed.
func (s *Survivor) FindContradictedSource(adoptions []*metadatapb.AdoptLogs_Adoption, done func(logID uint64, err error)) {
	for index, adoption := range adoptions {
		tenant := s.Metadata.GetTenantByLog(adoption.CurrentLogId)
		sources, targets := s.GetLogs(adoption.GroupId), s.GetLogs(tenant.GetGroupId())
		endOffset := targets.GetEndOffset(adoption.CurrentLogId)
		if adoption.LogId > adoption.CurrentLogId || endOffset <= sources.GetStartOffset(adoption.LogId) {
			continue
		}
		finish := func(isPrefix bool, err error) {
			switch {
			case err == nil && !isPrefix:
				done(adoption.LogId, nil)
			case err == nil || errors.Is(err, logstore.ErrDamaged): // No replica is left to repair it.
				s.FindContradictedSource(adoptions[index+1:], done)
			default:
				done(0, err)
			}
		}
		if endOffset <= targets.GetStartOffset(adoption.CurrentLogId) { // Its appends are trimmed or evicted.
			if !s.isComplete(tenant.GroupId, tenant.LogId) { // The boundary of a skip can have the time of a fence.
				continue
			}
			verifyPrefix(sources, adoption.LogId, nil, s.States[tenant.GroupId].Logs[tenant.LogId].GetLocalStart(), finish)
			return
		}
		readAppend(targets, adoption.CurrentLogId, endOffset-1, func(last *record.Append, err error) {
			if last == nil {
				finish(true, err)
			} else {
				verifyPrefix(sources, adoption.LogId, last, logstore.Boundary{}, finish)
			}
		})
		return
	}
	done(0, nil)
}

func (s *Survivor) isCurrentLogInSalvage(adoption *metadatapb.AdoptLogs_Adoption) bool {
	return slices.Contains(s.SalvagingGroupIDs, s.Metadata.GetTenantByLog(adoption.CurrentLogId).GroupId)
}

func (s *Survivor) listBetterLogs() (adoptions []*metadatapb.AdoptLogs_Adoption) {
	byTenantID := map[uint64]*metadatapb.AdoptLogs_Adoption{}
	for _, groupID := range slices.Sorted(maps.Keys(s.States)) {
		for _, logID := range s.States[groupID].ListLogIDs() {
			tenant := s.Metadata.GetTenant(s.States[groupID].Logs[logID].TenantID)
			isRebuilt := tenant != nil && s.States[tenant.GroupId] != nil && !metadata.IsRestoring(tenant)
			if !isRebuilt || slices.Contains(s.CopyingGroupIDs, tenant.GroupId) || !isInCurrentEpoch(tenant, logID) || !s.hasRecords(groupID, logID) ||
				slices.Contains(s.ContradictedLogIDs, logID) {
				continue
			}
			best, isListed := byTenantID[tenant.Id]
			if !isListed {
				best = &metadatapb.AdoptLogs_Adoption{CurrentLogId: tenant.LogId, GroupId: tenant.GroupId, LogId: tenant.LogId}
			}
			endOffset, bestOffset := s.GetLogs(groupID).GetEndOffset(logID), s.GetLogs(best.GroupId).GetEndOffset(best.LogId)
			if endOffset < bestOffset || endOffset == bestOffset && (s.isComplete(best.GroupId, best.LogId) || !s.isComplete(groupID, logID)) {
				continue
			}
			best.GroupId, best.LogId = groupID, logID
			if !isListed {
				byTenantID[tenant.Id], adoptions = best, append(adoptions, best)
			}
		}
	}
	return adoptions
}

// isComplete excludes the unfinished target of a move, which can lack the last trim and fences.
func (s *Survivor) isComplete(groupID uint32, logID uint64) bool {
	return s.hasRecords(groupID, logID) && s.States[groupID].Logs[logID].Phase != groupstate.Importing
}

// hasRecords reports whether the survivor has a log's records and keys up to its end offset.
func (s *Survivor) hasRecords(groupID uint32, logID uint64) bool {
	log := s.States[groupID].Logs[logID]
	if log == nil {
		return false
	}
	// In format version 2, the offer of a snapshot without the log freed all its records, and left no other trace.
	startOffset, endOffset := s.GetLogs(groupID).GetStartOffset(logID), s.GetLogs(groupID).GetEndOffset(logID)
	isFreed := startOffset == endOffset && startOffset > log.GetLocalStart().Offset
	return !isFreed && endOffset >= log.EndOffset
}

// isInCurrentEpoch reports whether a log of tenant cannot have records that an earlier recovery discarded.
// Logs and epochs get their IDs from the same counter.
func isInCurrentEpoch(tenant *metadatapb.Tenant, logID uint64) bool {
	if len(tenant.Epochs) == 0 {
		return true
	}
	epoch := tenant.Epochs[len(tenant.Epochs)-1]
	return logID == epoch.LogId || logID > epoch.Id
}
