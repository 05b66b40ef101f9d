package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// tenant is a leader's state of one log, including its unapplied entries.
type tenant struct {
	set        *Set
	leadership *Leadership
	logID      uint64
	record     *metadatapb.Tenant
	share      *admission.Tenant
	closed     *fairlogv1.Failure // The answer to every request, once the tenant has left this leader.

	applied        *groupstate.Log        // Cache of getApplied.
	storageQuota   uint64                 // A copy from record, which is seldom in the CPU cache.
	clientLogEpoch uint64                 // Likewise.
	keyHasher      *keyindex.TenantHasher // Set for a restored tenant.

	// The log as it will be once all proposals are applied.
	exists    bool
	phase     groupstate.Phase
	endOffset uint64
	endByte   uint64
	clock     logClock

	pendingBytes int // The cost of the operations that are not yet proposed.
	// acceptedBytes is the part of pendingBytes that has passed checkLimits. Only that part is ahead of the next
	// append: those that wait for a key or its lookup would otherwise refuse each other.
	acceptedBytes int

	fenceLimit    admission.Bucket
	unpaidLookups lookupDebt
	queryCount    int            // Unanswered reads, lookups and trims.
	subscriptions []subscription // Each has received the applied log up to its end.
	isLargest     bool           // Among the first to be refused when space is low.
	usage         tenantUsage

	answerRestoreStep func(*fairlogv1.Failure) // Nil unless a step of a restore is in progress.
	retention         retentionState
	deferred          deferredRetention
	trimmedKeys       trimmedKeyState
	streams           *tenantStreams        // Nil before their first use.
	proposedConsumers *groupstate.Consumers // Once all proposals are applied. Nil before this leader's first change.
}

// getTenant returns the state of record's log logID, which is its current log or the target of its move.
func (leadership *Leadership) getTenant(record *metadatapb.Tenant, logID uint64) *tenant {
	t := leadership.tenantsByLog[logID]
	share := admission.Share{
		TenantID: record.Id, Weight: record.Weight, GuaranteedRate: leadership.set.metadata.GetGuaranteedRate(record),
		LimitRate: metadata.GetLimitRate(record), PointCapacity: leadership.set.metadata.GetPointCapacity(),
	}
	if t == nil {
		t = &tenant{set: leadership.set, leadership: leadership, logID: logID, share: leadership.credits.AddTenant(share), keyHasher: metadata.NewKeyHasher(record)}
		t.usage.meter = leadership.set.statistics.recorder.NewMeter(record.Id)
		if log := leadership.state.Logs[logID]; log != nil {
			t.exists, t.phase, t.endOffset, t.endByte = true, log.Phase, log.EndOffset, log.EndByte
			t.resumeClock(log)
		} else if logID == record.TargetLogId {
			t.phase = groupstate.Importing
		}
		leadership.tenants, leadership.tenantsByLog[logID] = append(leadership.tenants, t), t
	} else {
		t.share.SetShare(share)
	}
	t.record, t.storageQuota, t.clientLogEpoch = record, record.StorageQuota, metadata.GetClientLogEpoch(record)
	t.usage.meter.GuaranteedRate, t.usage.meter.GroupID = share.GuaranteedRate, t.set.selectCoveredGroup(leadership.groupID)
	return t
}

// isServing reports whether the log of metadata.GetServingLogID can take requests.
func (t *tenant) isServing() bool {
	if metadata.IsRedirected(t.record) { // Reads need the applied activation.
		log := t.leadership.state.Logs[t.logID]
		return t.phase == groupstate.Active && log != nil && log.Phase == groupstate.Active
	}
	return t.phase == groupstate.Active
}

// getApplied returns the log's applied state, which the caller must not modify.
func (t *tenant) getApplied() *groupstate.Log {
	if t.applied == nil {
		t.applied = t.leadership.state.Logs[t.logID]
	}
	if t.applied != nil {
		return t.applied
	}
	return &groupstate.Log{TenantID: t.record.Id}
}

// ensureLog adds the creation of the log to the batch, if the log does not exist.
func (t *tenant) ensureLog() {
	if !t.exists {
		t.exists = true
		if term := t.set.metadata.GetTerm(); term != t.leadership.state.CreationTerm && t.set.metadata.HasFormatVersion(metadata.FormatVersion5) {
			t.leadership.next.draft.Commands = t.leadership.next.draft.Commands.SetCreationTerm(term)
		}
		t.leadership.next.draft.Commands = t.leadership.next.draft.Commands.CreateLog(t.logID, t.record.Id, t.phase)
		if alias := t.record.FirstEpochAlias; alias != 0 {
			t.leadership.next.draft.Commands = t.leadership.next.draft.Commands.SetEpochAlias(t.logID, alias)
		}
		if t.keyHasher != nil {
			t.leadership.next.draft.Commands = t.leadership.next.draft.Commands.SetKeyHasher(t.logID, t.keyHasher)
		}
		if t.phase == groupstate.Active && t.set.metadata.GetArchiveID() != "" { // The log then tracks its fences.
			t.leadership.next.draft.Commands = t.leadership.next.draft.Commands.AddPack(t.logID, groupstate.Progress{})
		}
	}
}

// advanceEnd moves the log's proposed end past envelope.
func (t *tenant) advanceEnd(envelope *record.Append) {
	t.endOffset, t.endByte = envelope.GetEndOffset(), envelope.FirstByte+uint64(envelope.GetStoredSize())
}

// close refuses all that waits for the tenant, and all later requests, with failure.
func (t *tenant) close(failure *fairlogv1.Failure) {
	t.markClosed(failure)
	if t.pendingBytes == 0 {
		return
	}
	for _, op := range t.leadership.pending.list() {
		if op.tenant == t {
			op.refuse(failure)
		}
	}
}

// markClosed is close, but leaves the pending operations to the caller.
func (t *tenant) markClosed(failure *fairlogv1.Failure) {
	t.usage.meter.Close()
	t.closed = failure
	t.set.filterSnapshots.getSlot(t.record.Id).Store(nil)
	if routed := &t.set.routes.tenants; routed.Get(t.record.Id) == t {
		routed.Delete(t.record.Id)
	}
	t.endSubscriptions()
	if t.answerRestoreStep != nil { // An Import does not report the end of its Leadership.
		t.answerRestoreStep(failure)
	}
}

func (leadership *Leadership) removeTenant(t *tenant, failure *fairlogv1.Failure) {
	t.close(failure)
	delete(leadership.tenantsByLog, t.logID)
	leadership.tenants = slices.DeleteFunc(leadership.tenants, func(other *tenant) bool { return other == t })
}

func (t *tenant) refuseAsMoving() *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_MOVING, "tenant %q is moving to another group", t.record.Name).
		WithRetryAfter(t.set.addJitter(50 * time.Millisecond))
}

// refuseAsUnavailable returns a refusal that the tenant's own requests can cause. Unless the group is blocked, it names
// this node as the leader, so that a client which other tenants share does not look for another.
func (t *tenant) refuseAsUnavailable(delay time.Duration, format string, arguments ...any) *fairlogv1.Failure {
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, format, arguments...)
	if !t.leadership.IsBlocked() {
		failure.LeaderNodeId = t.set.nodeID
	}
	return failure.WithRetryAfter(delay)
}

// refuseAsThrottled returns a refusal whose hint is about delay.
func (t *tenant) refuseAsThrottled(delay time.Duration, message string) *fairlogv1.Failure {
	failure := &fairlogv1.Failure{Outcome: fairlogv1.Outcome_NOT_STORED, Reason: fairlogv1.Reason_THROTTLED, Message: message}
	return failure.WithRetryAfter(t.set.addJitter(max(delay, 2*time.Millisecond)))
}

// checkSpace refuses op if it does not fit the tenant's quota or the group's disks.
func (t *tenant) checkSpace(op *operation) *fairlogv1.Failure {
	leadership := t.leadership
	if leadership.hasMemberWithLittleSpace && t.withholdsExpiredRecords() {
		return fairlogv1.NewRefusal(fairlogv1.Reason_DISK_FULL, "a disk of group %d has little free space, and the retention of restored tenant %q is suspended: "+
			"an operator must repeat the last holds and retention changes, and then run 'fairlog token accept-earlier'", leadership.groupID, t.record.Name).
			WithRetryAfter(t.set.addJitter(time.Second))
	}
	if leadership.spaceLevel == storage.SpaceFull || leadership.spaceLevel == storage.SpaceLow && (op.upload != nil || t.isLargest) {
		return fairlogv1.NewRefusal(fairlogv1.Reason_DISK_FULL, "the disks of group %d are full or nearly full; trim records or add space", leadership.groupID).
			WithRetryAfter(t.set.addJitter(time.Second))
	}
	if quota := t.storageQuota; quota > 0 {
		envelope := op.makeEnvelope()
		if storedBytes := t.endByte - t.getQuotaStartByte(); storedBytes+uint64(envelope.GetStoredSize()) > quota {
			if t.awaitsExpirySearch() {
				return t.refuseAsThrottled(time.Second/2, "the leader has not yet found the expired records, which do not count toward storage_quota")
			}
			return fairlogv1.NewRefusal(fairlogv1.Reason_QUOTA_EXCEEDED, "tenant %q stores %d bytes, and %d more would exceed its storage_quota of %d",
				t.record.Name, storedBytes, envelope.GetStoredSize(), quota)
		}
		if !op.request.Streams.HasRecords() {
			return nil
		}
		// The index has a limit of its own, because a trim does not shrink it before the keys expire.
		if indexBytes := t.getApplied().EstimateStreamIndexBytes(t.set.keys, t.logID); indexBytes >= quota {
			return fairlogv1.NewRefusal(fairlogv1.Reason_QUOTA_EXCEEDED, "the stream index of tenant %q has %d bytes, and its storage_quota is %d: "+
				"raise the quota. A trim frees the entries of records after key_retention, but not those of streams", t.record.Name, indexBytes, quota)
		}
	}
	return nil
}
