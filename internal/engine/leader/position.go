package leader

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// checkPosition refuses an offset that follows records which were read in logEpoch and then discarded.
// A logEpoch of 0 is the current one.
func (t *tenant) checkPosition(logEpoch, offset uint64) *fairlogv1.Failure {
	if logEpoch == 0 {
		return nil
	}
	endOffset := metadata.GetEpochEndOffset(t.record, logEpoch)
	if offset <= endOffset {
		return nil
	}
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_POSITION_DISCARDED,
		"offset %d of log_epoch %d is not in the log: a recovery or a restore discarded the records from offset %d on",
		offset, logEpoch, endOffset)
	failure.EndOffset = endOffset
	return failure
}
