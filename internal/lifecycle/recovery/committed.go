package recovery

import (
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// ListCommittedEnds returns how far logs are stored. Until the recovery applies its whole log, all of that is committed.
func ListCommittedEnds(logs *logstore.Store, logIDs []uint64) (ends []*metadatapb.LogEnd) {
	for _, logID := range logIDs {
		ends = append(ends, &metadatapb.LogEnd{LogId: logID, Offset: logs.GetEndOffset(logID)})
	}
	return ends
}

// MapCommittedOffsets returns the offsets of recovery's committed ends by log ID.
func MapCommittedOffsets(recovery *metadatapb.Recovery) map[uint64]uint64 {
	committedOffsets := map[uint64]uint64{}
	for _, end := range recovery.GetCommittedEnds() {
		committedOffsets[end.LogId] = max(committedOffsets[end.LogId], end.Offset)
	}
	return committedOffsets
}

// ListEpochStarts returns, for each of state.ListLogIDs, the offset below which the salvaged log is known to be what
// readers have seen. Later records are kept, but the lost members can have committed others at their offsets.
func ListEpochStarts(state *groupstate.State, committedOffsets map[uint64]uint64) (offsets []uint64) {
	for _, logID := range state.ListLogIDs() {
		log := state.Logs[logID]
		committedOffset := max(committedOffsets[logID], log.GetLocalStart().Offset, log.GetArchive().Uploaded.End.Offset)
		offsets = append(offsets, min(committedOffset, log.EndOffset))
	}
	return offsets
}

// ListLostFenceTimes returns, for each of state.ListLogIDs, the commit time from which the salvaged log can lack archived
// fences. The lost members can have put those also for the keys of the records that are kept.
// keptFenceTimes is that of the Salvage.
func ListLostFenceTimes(state *groupstate.State, keptFenceTimes map[uint64]int64) (commitTimes []int64) {
	for _, logID := range state.ListLogIDs() {
		commitTimes = append(commitTimes, max(state.Logs[logID].GetArchive().Chained.KeyTime, keptFenceTimes[logID])+1)
	}
	return commitTimes
}
