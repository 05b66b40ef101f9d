package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// getMinTargetLogID returns the lowest ID of the moves' targets that are copies of the tenant's log in its current epoch.
func getMinTargetLogID(tenant *metadatapb.Tenant) uint64 {
	return max(tenant.LogId, metadata.GetLogEpoch(tenant)) + 1
}

// MayNeedTarget reports whether a recovery of the group of tenant can need logID, the target of a move that has
// started again.
func MayNeedTarget(tenant *metadatapb.Tenant, getEndOffset func(logID uint64) uint64, logID uint64) bool {
	return tenant.TargetLogId > logID && logID >= getMinTargetLogID(tenant) && getEndOffset(logID) > getEndOffset(tenant.TargetLogId)
}

// StoresWholeLog reports whether logs has every record that log names.
func StoresWholeLog(logs *logstore.Store, logID uint64, log *groupstate.Log) bool {
	return logs.GetStartOffset(logID) <= log.GetLocalStart().Offset && logs.GetEndOffset(logID) >= log.EndOffset
}

// TargetCopy extends the logs of a dissolved replica by the records that their unfinished moves have committed in
// other groups. It can be repeated after an error or a crash, and precedes the Salvage.
type TargetCopy struct {
	Metadata *metadata.State
	Indexes  *groupstate.Indexes
	GroupID  uint32
	State    *groupstate.State
	Copies   *logcopy.Group
	// CommittedOffsets is the result of MapCommittedOffsets. Run raises its values.
	CommittedOffsets map[uint64]uint64
}

// Run calls done on the event loop.
func (c *TargetCopy) Run(done func(error)) {
	c.FinishTruncations(func(err error) {
		if err != nil {
			done(err)
		} else {
			c.extendLogs(c.Metadata.GetMovingTenants(), done)
		}
	})
}

func (c *TargetCopy) extendLogs(tenants []*metadatapb.Tenant, done func(error)) {
	for len(tenants) > 0 && tenants[0].GroupId != c.GroupID {
		tenants = tenants[1:]
	}
	if len(tenants) == 0 {
		done(nil)
		return
	}
	tenant := tenants[0]
	finish := func(err error) {
		if err != nil {
			done(fmt.Errorf("copy tenant %q from group %d, the target of its move: %w", tenant.Name, tenant.TargetGroupId, err))
		} else {
			c.extendLogs(tenants[1:], done)
		}
	}
	query := logcopy.LogQuery{GroupID: tenant.TargetGroupId, TenantID: tenant.Id, LogID: tenant.TargetLogId, MinLogID: getMinTargetLogID(tenant)}
	findLongestLog(c.Metadata, c.Copies, query, func(source logcopy.Copy, err error) {
		if err != nil || source.Target.EndOffset <= c.CommittedOffsets[tenant.LogId] && !c.lacksCommittedRecords(tenant.LogId) {
			finish(err)
		} else {
			c.extendLog(tenant.LogId, source, finish)
		}
	})
}

func (c *TargetCopy) lacksCommittedRecords(logID uint64) bool {
	return c.Indexes.Logs.GetEndOffset(logID) < c.CommittedOffsets[logID]
}

// findLongestLog asks the members of the group of query, which needs no leader. It fails unless one has such a log, or
// knows that there is none. Of equally long logs it prefers a sealed one.
func findLongestLog(state *metadata.State, copies *logcopy.Group, query logcopy.LogQuery, done func(logcopy.Copy, error)) {
	group := state.GetGroup(query.GroupID)
	members := slices.DeleteFunc(slices.Clone(group.MemberReplicas), func(replicaID uint64) bool {
		return metadata.IsReplicaLost(state.GetNode(metadata.GetNodeID(replicaID)), replicaID)
	})
	if group.Recovery != nil {
		members = []uint64{group.Recovery.ReplicaId}
	}
	longest, pendingCount := logcopy.Copy{Target: &groupstate.Log{}}, len(members)
	failure := errors.New("no replica that has the log or is current answers: start one, or recover that group")
	if len(members) == 0 {
		done(longest, failure)
	}
	for _, replicaID := range members {
		copies.DescribeTarget(query, replicaID, func(source logcopy.Copy, err error) {
			if log := source.Target; log != nil &&
				(log.EndOffset > longest.Target.EndOffset || log.EndOffset == longest.Target.EndOffset && log.Phase == groupstate.Sealed) {
				longest = source
			}
			if err == nil {
				failure = nil
			}
			if pendingCount--; pendingCount == 0 {
				done(longest, failure)
			}
		})
	}
}

func (c *TargetCopy) extendLog(logID uint64, source logcopy.Copy, done func(error)) {
	logs, log, endOffset := c.Indexes.Logs, c.State.Logs[logID], source.Target.EndOffset
	finish := func(err error) {
		if err == nil {
			c.CommittedOffsets[logID] = max(c.CommittedOffsets[logID], endOffset)
		}
		done(err)
	}
	continueCopy := func(err error) {
		if err == nil && logs.GetEndOffset(logID) < endOffset {
			c.Copies.ExtendLog(logID, source, finish)
		} else {
			finish(err)
		}
	}
	if log == nil || min(log.EndOffset, endOffset) <= c.getCommittedOffset(logID) || logs.GetEndOffset(logID) > log.EndOffset {
		continueCopy(nil)
		return
	}
	c.Copies.FetchAppend(source, min(log.EndOffset, endOffset)-1, func(target *groupstate.Log, committed *record.Append, err error) {
		if err != nil || target == nil {
			done(errors.Join(err, errors.New("the replica no longer serves the log")))
			return
		}
		verifyPrefix(logs, logID, committed, target.GetLocalStart(), func(isPrefix bool, err error) {
			if err != nil || isPrefix {
				continueCopy(err)
			} else {
				c.truncateLog(logID, continueCopy)
			}
		})
	})
}
