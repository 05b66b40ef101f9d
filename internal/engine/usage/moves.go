package usage

import (
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/clock"
)

// moveEvent is the seal of a move's source, or the activation of its target.
type moveEvent struct {
	sourceGroupID, targetGroupID uint32
	timeMs                       int64
}

// moveEvents reveals a group of a tenant that no record names, because a crash has lost them all. It is keyed by tenant ID.
type moveEvents map[uint64][]moveEvent

func (e *moveEvents) addEvent(tenantID uint64, event moveEvent) {
	if *e == nil {
		*e = moveEvents{}
	}
	if !slices.Contains((*e)[tenantID], event) {
		(*e)[tenantID] = append((*e)[tenantID], event)
	}
}

func (e *moveEvents) addRecord(record *fairlogv1.UsageCoverage) {
	for _, move := range record.GetMoves() {
		e.addEvent(move.TenantId, moveEvent{move.SourceGroupId, move.TargetGroupId, move.TimeMs})
	}
}

func (e *moveEvents) buildRecords() (records []*fairlogv1.UsageCoverage_MoveEvent) {
	for _, tenantID := range slices.Sorted(maps.Keys(*e)) {
		for _, event := range (*e)[tenantID] {
			records = append(records, &fairlogv1.UsageCoverage_MoveEvent{
				TenantId: tenantID, SourceGroupId: event.sourceGroupID, TargetGroupId: event.targetGroupID, TimeMs: event.timeMs,
			})
		}
	}
	return records
}

// listGroups returns the groups between which a tenant has moved within bounds, on the clock of either leader.
func (e *moveEvents) listGroups(tenantID uint64, bounds interval) (groupIDs []uint32) {
	toleranceMs := clock.Tolerance.Milliseconds()
	for _, event := range (*e)[tenantID] {
		if bounds.start-toleranceMs <= event.timeMs && event.timeMs < bounds.end+toleranceMs {
			groupIDs = append(groupIDs, event.sourceGroupID, event.targetGroupID)
		}
	}
	return groupIDs
}

// RecordMove records that this node's leader has sealed the source of a tenant's move, or activated its target.
func (r *Recorder) RecordMove(tenantID uint64, sourceGroupID, targetGroupID uint32, unixNano int64) {
	r.coverage.moves.addEvent(tenantID, moveEvent{sourceGroupID, targetGroupID, convertToUnixMs(unixNano)})
}
