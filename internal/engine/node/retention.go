package node

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// horizonStep is the least advance of a key horizon that is worth an entry.
const horizonStep = 10 * time.Minute

// Trim implements nodeapi.Engine.
func (n *Node) Trim(tenantID, offset uint64, done func(startOffset uint64, failure *fairlogv1.Failure)) {
	runQuery(n, tenantID, done, func(t *tenant, done func(uint64, *fairlogv1.Failure)) {
		t.confirmReads(func(failure *fairlogv1.Failure) {
			switch log := t.getApplied(); {
			case failure != nil:
				done(0, failure)
			case offset > log.EndOffset:
				done(0, refuseOffset(offset, log))
			case offset <= log.Start.Offset:
				done(log.Start.Offset, nil)
			default:
				t.trimTo(logstore.BoundaryLimit{Offset: offset}, nil, func(failure *fairlogv1.Failure) { done(t.getApplied().Start.Offset, failure) })
			}
		})
	})
}

// trimTo drops the whole appends that limit selects. settings, if not nil, is the record whose retention gave limit.
func (t *tenant) trimTo(limit logstore.BoundaryLimit, settings *metadatapb.Tenant, done func(*fairlogv1.Failure)) {
	t.node.store.Logs.FindBoundary(t.logID, limit, func(start logstore.Boundary, err error) {
		proposeTrim := func(failure *fairlogv1.Failure) {
			l := t.leadership
			if failure = cmp.Or(failure, l.checkCommitting()); failure != nil || start.Offset <= t.getApplied().Start.Offset {
				done(failure)
				return
			}
			l.batch = l.batch.Trim(t.logID, start)
			l.whenBatchApplied(done)
		}
		if failure := t.checkStorageResult(err); failure == nil && settings != nil && start.Offset > t.getApplied().Start.Offset {
			t.confirmSettings(settings, proposeTrim)
		} else {
			proposeTrim(failure)
		}
	})
}

// confirmSettings calls done with nil once settings is known to have been the tenant's record at some time after
// this call. The node's own metadata can be stale, and a limit that has been raised must not delete anything.
func (t *tenant) confirmSettings(settings *metadatapb.Tenant, done func(*fairlogv1.Failure)) {
	t.node.syncMetadataLater(func(failure *fairlogv1.Failure) {
		if failure = cmp.Or(failure, t.closed); failure == nil && t.node.metadata.GetTenant(settings.Id) != settings {
			failure = fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the settings of tenant %q have changed", settings.Name)
		}
		done(failure)
	})
}

// publishRetention tells the log store which records are about to expire, so that it does not rewrite them.
func (g *group) publishRetention() {
	for _, logID := range g.state.ListLogIDs() {
		if record := g.node.metadata.GetTenantByLog(logID); record != nil {
			g.node.store.Logs.SetRetention(logID, time.Duration(record.RetentionAgeNs), record.RetentionBytes)
		}
	}
}

// getAgreedTime returns this node's wall clock, but no later than that of some follower, so that one
// clock that jumps ahead does not expire records and keys.
func (l *leadership) getAgreedTime() int64 {
	n := l.node
	followers := l.group.replica.GetFollowers()
	if len(followers) == 0 {
		return n.loop.UnixNano()
	}
	var latest int64
	for _, follower := range followers {
		latest = max(latest, n.getPeer(metadata.GetNodeID(follower.ID)).status.UnixNano)
	}
	return min(n.loop.UnixNano(), latest)
}

// maintainLogs drops the logs that the metadata no longer names, and applies each tenant's retention.
func (l *leadership) maintainLogs() {
	n, state := l.node, l.group.state
	for _, t := range slices.Clone(l.tenants) {
		if !t.exists && n.metadata.GetTenantByLog(t.logID) == nil {
			l.dropLog(t.logID, t.record.Id)
		}
	}
	largeLogBytes, wallTime := n.findLargeLogBytes(), l.getAgreedTime()
	for _, logID := range state.ListLogIDs() {
		log, record := state.Logs[logID], n.metadata.GetTenantByLog(logID)
		switch {
		case record == nil && logID < n.metadata.GetNextID():
			l.dropLog(logID, log.TenantID)
		case record != nil && log.Phase == groupstate.Active:
			if t := l.getTenant(record, logID); t.closed == nil {
				t.isLargest = log.EndByte-log.Start.Byte >= largeLogBytes
				t.applyRetention(log, wallTime)
			}
		}
	}
}

// findLargeLogBytes returns the size from which a log is among the largest on this node's disk: 1.5 times the mean, or the maximum.
func (n *Node) findLargeLogBytes() uint64 {
	var totalBytes, maxBytes, logCount uint64
	for _, g := range n.groups {
		for _, log := range g.state.Logs {
			sizeBytes := log.EndByte - log.Start.Byte
			totalBytes, maxBytes, logCount = totalBytes+sizeBytes, max(maxBytes, sizeBytes), logCount+1
		}
	}
	return max(min(totalBytes*3/2/max(logCount, 1), maxBytes), 1)
}

// dropLog deletes the log of a tenant that has been deleted or has moved away.
func (l *leadership) dropLog(logID, tenantID uint64) {
	n := l.node
	if t := l.tenantsByLog[logID]; t != nil {
		failure := refuseAsUnknownTenant(tenantID)
		if record := n.metadata.GetTenant(tenantID); record != nil {
			failure = n.refuseAsNotLeader(record.GroupId)
		}
		l.removeTenant(t, failure)
	}
	if l.group.state.Logs[logID] != nil {
		l.batch = l.batch.DropLog(logID).RequireMetadata(n.metadata.GetVersion())
	}
}

func (t *tenant) applyRetention(log *groupstate.Log, wallTime int64) {
	// A key outlives both its records and key_retention.
	maxHorizon := log.Start.PreviousCommitTime
	if log.Start.Offset == log.EndOffset {
		// No higher: an unapplied append, or one from a leader whose clock is behind, can have this commit time.
		maxHorizon = log.LastTime + 1
	}
	horizon := min(wallTime-t.record.KeyRetentionNs-int64(clockSkewMargin), maxHorizon)
	expiresAllKeys := horizon > log.LastTime && horizon > log.KeyHorizon
	if (expiresAllKeys || horizon >= log.KeyHorizon+int64(horizonStep)) && (log.KeyHorizon > 0 || horizon > log.FirstTime) {
		t.confirmSettings(t.record, func(failure *fairlogv1.Failure) {
			if failure == nil {
				t.leadership.batch = t.leadership.batch.SetHorizon(t.logID, horizon)
			}
		})
	}

	var limit logstore.BoundaryLimit
	if age := t.record.RetentionAgeNs; age > 0 {
		limit.CommitTime = max(0, wallTime-age)
	}
	if size := t.record.RetentionBytes; size > 0 && log.EndByte-log.Start.Byte > size {
		limit.Byte = log.EndByte - size
	}
	if limit != (logstore.BoundaryLimit{}) && log.Start.Offset < log.EndOffset && !t.trimming {
		t.trimming = true
		t.trimTo(limit, t.record, func(*fairlogv1.Failure) { t.trimming = false })
	}
}
