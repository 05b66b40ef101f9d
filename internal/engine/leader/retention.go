package leader

import (
	"cmp"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// Trim implements nodeapi.Shard.
func (s *Set) Trim(request nodeapi.TrimRequest, done func(startOffset uint64, failure *fairlogv1.Failure)) {
	offset := request.Offset
	runQuery(s, request.TenantID, done, func(t *tenant, done func(uint64, *fairlogv1.Failure)) {
		t.confirmReads(func(failure *fairlogv1.Failure) {
			failure = cmp.Or(failure, t.checkPosition(request.LogEpoch, offset))
			switch log := t.getApplied(); {
			case failure != nil:
				done(0, failure)
			case offset > log.EndOffset:
				done(0, t.refuseOffset(offset, log))
			case offset <= log.Start.Offset:
				done(log.Start.Offset, nil)
			case t.leadership.group.IsReadOnly():
				done(0, t.leadership.CheckWritable())
			default:
				t.trimTo(logstore.BoundaryLimit{Offset: offset}, nil, func(failure *fairlogv1.Failure) { done(t.getApplied().Start.Offset, failure) })
			}
		})
	})
}

// trimTo drops the whole appends that limit selects. settings, if not nil, is the record whose retention gave limit.
func (t *tenant) trimTo(limit logstore.BoundaryLimit, settings *metadatapb.Tenant, done func(*fairlogv1.Failure)) {
	t.findBoundary(limit, func(start logstore.Boundary, next archive.NextBoundaries, failure *fairlogv1.Failure) {
		if settings != nil {
			t.retention.settings, t.retention.start, t.retention.next = settings, start, next
		}
		proposeTrim := func(failure *fairlogv1.Failure) {
			leadership, record := t.leadership, t.set.metadata.GetTenant(t.record.Id)
			// A hold is confirmed only after CommitMetadata, so every trim either precedes that entry or sees the hold here.
			failure = cmp.Or(failure, leadership.CheckCommitting(), metadata.CheckHold(record), metadata.CheckNotRedirected(record))
			if failure != nil || start.Offset <= t.getApplied().Start.Offset {
				done(failure)
				return
			}
			leadership.AddCommands(groupstate.Batch{}.Trim(t.logID, start), done)
		}
		if failure == nil && settings != nil && start.Offset > t.getApplied().Start.Offset {
			t.confirmSettings(settings, proposeTrim)
		} else {
			proposeTrim(failure)
		}
	})
}

// confirmSettings calls done with nil once settings is known to have been the tenant's record at some time after
// this call. The node's own metadata can be stale, and a limit that has been raised must not delete anything.
func (t *tenant) confirmSettings(settings *metadatapb.Tenant, done func(*fairlogv1.Failure)) {
	t.set.host.SyncMetadataLater(func(failure *fairlogv1.Failure) {
		if failure = cmp.Or(failure, t.closed); failure == nil && t.set.metadata.GetTenant(settings.Id) != settings {
			failure = fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the settings of tenant %q have changed", settings.Name)
		}
		done(failure)
	})
}

// MaintainGroup proposes the periodic entries that belong to no log.
func (leadership *Leadership) MaintainGroup() {
	if leadership.spaceLevel != storage.SpaceFull {
		leadership.recordIdleTime()
		if leadership.state.MetadataVersion < leadership.set.metadata.GetPendingDeletionVersion() { // Erasures wait for this entry.
			leadership.next.draft.Commands = leadership.enableDropRecords(leadership.next.draft.Commands).RequireMetadata(leadership.set.metadata.GetVersion())
		}
	}
}

// ListLogIDs returns the logs of the tenants that have no applied one yet, and then the applied logs.
func (leadership *Leadership) ListLogIDs() (logIDs []uint64) {
	for _, t := range leadership.tenants {
		if leadership.state.Logs[t.logID] == nil {
			logIDs = append(logIDs, t.logID)
		}
	}
	return append(logIDs, leadership.state.ListLogIDs()...)
}

// MaintainLogs drops those of logIDs that the metadata no longer names, and applies the retention of the others.
// A log of at least largeLogBytes is among the first to be refused when space is low.
func (leadership *Leadership) MaintainLogs(logIDs []uint64, largeLogBytes uint64) {
	for _, logID := range logIDs {
		log, record := leadership.state.Logs[logID], leadership.set.metadata.GetTenantByLog(logID)
		if record == nil {
			leadership.dropUnlistedLog(logID)
		}
		if record == nil || log == nil || log.Phase != groupstate.Active {
			continue
		}
		if t := leadership.getTenant(record, logID); t.closed == nil {
			indexBytes := log.EstimateStreamIndexBytes(leadership.set.keys, logID)
			if t.isLargest = log.GetLocalBytes()+indexBytes >= largeLogBytes; record.StorageQuota != 0 && indexBytes > record.StorageQuota/2 {
				leadership.set.keys.SampleStreamEntries(logID) // So that expired entries cause no QUOTA_EXCEEDED.
			}
			t.cutFutureTimes(log)
			// Until a move is complete, a change of the settings waits only for the source's group. While tokens are
			// suspended, the operator may not have repeated a hold or a higher limit that the metadata has lost.
			switch {
			case logID != record.LogId || leadership.set.metadata.HasSuspendedTokens():
			case t.defersRetention():
				t.findExpiredRecords()
			default:
				t.expireKeys(log)
				t.applyRetention(log)
			}
		}
	}
}

// CommitMetadata calls done with nil once no leader of the group can act on metadata older than this node's.
func (leadership *Leadership) CommitMetadata(done func(*fairlogv1.Failure)) {
	if failure := leadership.CheckCommitting(); failure != nil {
		done(failure)
		return
	}
	leadership.dropUnlistedLogs()
	state, batch := leadership.set.metadata, leadership.enableDropRecords(nil)
	for _, tenantID := range state.ListUnconfirmedDeletions(leadership.groupID) { // Their names can be reused after this entry.
		batch = batch.RecordDeletion(tenantID)
	}
	leadership.AddCommands(batch.RequireMetadata(state.GetVersion()), done)
}

// requireFormatVersion precedes the first use of streams or consumers, so that no later leader encodes a log for an earlier version.
func (leadership *Leadership) requireFormatVersion() {
	if version := leadership.set.metadata.GetFormatVersion(); leadership.requiredFormatVersion < version {
		leadership.requiredFormatVersion = version
		leadership.CommitMetadata(func(failure *fairlogv1.Failure) {
			if failure != nil {
				leadership.requiredFormatVersion = 0
			}
		})
	}
}

// enableDropRecords extends batch so that the group records the drops that follow.
func (leadership *Leadership) enableDropRecords(batch groupstate.Batch) groupstate.Batch {
	if leadership.state.RecordsDrops() {
		return batch
	}
	return batch.RecordDeletion(0) // No tenant has this ID.
}

func (leadership *Leadership) dropUnlistedLogs() {
	for _, logID := range leadership.ListLogIDs() {
		if leadership.set.metadata.GetTenantByLog(logID) == nil {
			leadership.dropUnlistedLog(logID)
		}
	}
}

func (leadership *Leadership) dropUnlistedLog(logID uint64) {
	state := leadership.set.metadata
	switch log, t := leadership.state.Logs[logID], leadership.tenantsByLog[logID]; {
	case log == nil && t != nil:
		leadership.dropLog(logID, t.record.Id)
	// Metadata that a recovery has lost can have allocated IDs beyond the counter.
	case log != nil && (logID < state.GetNextID() || state.IsErasurePending(log.TenantID)):
		leadership.dropLog(logID, log.TenantID)
	}
}

// dropLog deletes the log of a tenant that has been deleted or has moved away.
func (leadership *Leadership) dropLog(logID, tenantID uint64) {
	s := leadership.set
	if t := leadership.tenantsByLog[logID]; t != nil {
		failure := refuseAsUnknownTenant(tenantID)
		if record := s.metadata.GetTenant(tenantID); record != nil {
			failure = s.RefuseAsNotLeader(metadata.GetServingGroupID(record))
		}
		leadership.removeTenant(t, failure)
	}
	awaitsEndOffset := slices.Contains(s.metadata.ListUnconfirmedDeletions(leadership.groupID), tenantID)
	mayBeSoleCopy := s.metadata.GetGroup(leadership.groupID) == nil && !s.metadata.IsErasurePending(tenantID) // A recovery has lost the group.
	if leadership.state.Logs[logID] != nil && !awaitsEndOffset && !mayBeSoleCopy && !leadership.mayBeCurrentLog(logID) && !leadership.isLogOfLostTenant(logID) {
		leadership.next.draft.Commands = leadership.enableDropRecords(leadership.next.draft.Commands).DropLog(logID).RequireMetadata(s.metadata.GetVersion())
	}
}

// retentionState has the result of the last search for what a tenant's retention deletes.
type retentionState struct {
	isTrimming bool
	settings   *metadatapb.Tenant
	start      logstore.Boundary
	next       archive.NextBoundaries // Set if start is in the archive.
}

// getAwaitedBoundary returns the boundary up to which the log must have expired before the next search. A search of the
// archive downloads a block, so retention advances by whole blocks if the quota has room for one and the largest append.
func (t *tenant) getAwaitedBoundary(r *retentionState) logstore.Boundary {
	if r.next.BlockEnd.Byte <= r.start.Byte || t.storageQuota == 0 {
		return r.next.BlockEnd
	}
	if storedBytes := t.endByte - r.start.Byte; storedBytes+(r.next.BlockEnd.Byte-r.start.Byte)+fairlogv1.MaxPayloadBytes > t.storageQuota {
		return r.next.AppendEnd
	}
	return r.next.BlockEnd
}

func (t *tenant) applyRetention(log *groupstate.Log) {
	ageNs, sizeBytes := metadata.GetRetention(t.record)
	limit := t.computeRetentionLimit(ageNs, sizeBytes)
	r := &t.retention
	isWithinBlock := r.settings == t.record && log.Start.Offset >= r.start.Offset && !limit.SelectsAllBelow(t.getAwaitedBoundary(r))
	if limit != (logstore.BoundaryLimit{}) && log.Start.Offset < log.EndOffset && !r.isTrimming && !isWithinBlock {
		r.isTrimming = true
		t.trimTo(limit, t.record, func(*fairlogv1.Failure) { r.isTrimming = false })
	}
}

// computeRetentionLimit selects the appends that are older than ageNs or beyond sizeBytes. 0 is no limit.
func (t *tenant) computeRetentionLimit(ageNs int64, sizeBytes uint64) (limit logstore.BoundaryLimit) {
	log := t.getApplied()
	if ageNs > 0 {
		limit.CommitTime = t.findCommitTimeOfAge(ageNs)
	}
	if sizeBytes > 0 && log.EndByte-log.Start.Byte > sizeBytes {
		limit.Byte = log.EndByte - sizeBytes
	}
	return limit
}
