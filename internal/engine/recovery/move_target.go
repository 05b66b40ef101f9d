package recovery

import (
	"errors"
	"fmt"
	"math"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/logcopy"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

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
	if c.Metadata.HasFormatVersion(metadata.FormatVersion3) { // Otherwise the targets have been dropped.
		c.extendLogs(c.Metadata.GetMovingTenants(), done)
	} else {
		done(nil)
	}
}

func (c *TargetCopy) extendLogs(tenants []*metadatapb.Tenant, done func(error)) {
	for len(tenants) > 0 && (tenants[0].GroupId != c.GroupID || c.Metadata.GetGroup(tenants[0].TargetGroupId).Recovery != nil) {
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
	c.findLongestTarget(tenant, func(source logcopy.Copy, err error) {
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

// findLongestTarget asks every member of the target group, which needs no leader. It fails if none answers.
func (c *TargetCopy) findLongestTarget(tenant *metadatapb.Tenant, done func(logcopy.Copy, error)) {
	members := c.Metadata.GetGroup(tenant.TargetGroupId).MemberReplicas
	longest, pendingCount := logcopy.Copy{Target: &groupstate.Log{}}, len(members)
	failure := errors.New("no replica answers: start one, or recover that group")
	for _, replicaID := range members {
		source := logcopy.Copy{GroupID: tenant.TargetGroupId, ReplicaID: replicaID, LogID: tenant.TargetLogId}
		c.Copies.FetchAppend(source, math.MaxInt64, func(log *groupstate.Log, _ *record.Append, err error) {
			if source.Target = log; log != nil && log.EndOffset > longest.Target.EndOffset {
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
	copyRest := func() {
		if logs.GetEndOffset(logID) < endOffset {
			c.Copies.ExtendLog(logID, source, finish)
		} else {
			finish(nil)
		}
	}
	if log == nil || log.EndOffset <= c.CommittedOffsets[logID] || logs.GetEndOffset(logID) > log.EndOffset {
		copyRest()
		return
	}
	c.Copies.FetchAppend(source, min(log.EndOffset, endOffset)-1, func(target *groupstate.Log, committed *record.Append, err error) {
		if err != nil || target == nil {
			done(errors.Join(err, errors.New("the replica no longer serves the log")))
			return
		}
		verifyPrefix(logs, logID, committed, func(isPrefix bool, err error) {
			if err != nil {
				done(err)
				return
			}
			if !isPrefix && (committed != nil || endOffset >= log.EndOffset) {
				clearLog(c.Indexes, logID, log)
			}
			copyRest()
		})
	})
}
