package leader

import (
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A recovery of the metadata group discards a move's target that it does not know, and a restore that it does not know to
// have finished. So neither log takes an append until a majority of its group has saved that metadata. The group's state
// shows whether an earlier leader has made the check, so a failover does not wait again.

// IsMoveSaved reports whether the target log of record's move may be opened.
func (leadership *Leadership) IsMoveSaved(record *metadatapb.Tenant) bool {
	return leadership.state.Logs[record.TargetLogId] != nil || leadership.group.HasMajoritySavedID(record.TargetLogId)
}

// isRestoreUnsaved reports whether record's restore has finished, but its log may not serve yet.
func (leadership *Leadership) isRestoreUnsaved(record *metadatapb.Tenant) bool {
	restored, log := metadata.GetRestoredLog(record), leadership.state.Logs[metadata.GetServingLogID(record)]
	return restored != nil && (log == nil || log.EndOffset <= restored.EndOffset) && !leadership.group.HasMajoritySavedID(record.Origin.LogEpoch)
}
