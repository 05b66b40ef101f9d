package leader

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// A restored tenant can lack a hold or a higher limit, so its retention waits for the operator. Unless tokens are suspended
// too, nothing forces the operator to act, so expired records do not count toward storage_quota. They must not
// take the space of other tenants either, so the tenant's appends stop before any member's disk is low.

// deferredRetention has the result of the last successful search for what a tenant's retention would delete.
type deferredRetention struct {
	isSearching bool
	result      retentionState
}

func (t *tenant) defersRetention() bool {
	return t.record.Origin != nil && t.set.metadata.HasTokenSuspension() && !t.set.metadata.HasSuspendedTokens()
}

// withholdsExpiredRecords reports whether the end of the suspension can free space of the tenant.
func (t *tenant) withholdsExpiredRecords() bool {
	ageNs, sizeBytes := metadata.GetRetention(t.record)
	return (ageNs > 0 || sizeBytes > 0) && t.defersRetention()
}

// findExpiredRecords is applyRetention without the trim. Only the quota needs its result.
func (t *tenant) findExpiredRecords() {
	d, settings := &t.deferred, t.record
	if t.storageQuota == 0 || d.isSearching {
		return
	}
	limit := t.computeRetentionLimit(metadata.GetRetention(settings))
	if log := t.getApplied(); limit == (logstore.BoundaryLimit{}) || log.Start.Offset == log.EndOffset {
		d.result = retentionState{settings: settings}
	} else if d.result.settings != settings || limit.SelectsAllBelow(t.getAwaitedBoundary(&d.result)) {
		d.isSearching = true
		t.findBoundary(limit, func(start logstore.Boundary, next archive.NextBoundaries, failure *fairlogv1.Failure) {
			if d.isSearching = false; failure == nil {
				d.result = retentionState{settings: settings, start: start, next: next}
			}
		})
	}
}

// getQuotaStartByte returns the position from which the log counts toward storage_quota.
func (t *tenant) getQuotaStartByte() uint64 {
	startByte := t.getApplied().Start.Byte
	if result := &t.deferred.result; result.settings == t.record {
		return max(startByte, result.start.Byte)
	}
	return startByte
}

// awaitsExpirySearch reports whether getQuotaStartByte can be too low, as after a change of the leader or of the settings.
func (t *tenant) awaitsExpirySearch() bool {
	return t.withholdsExpiredRecords() && t.deferred.result.settings != t.record
}
