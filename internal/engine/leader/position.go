package leader

import (
	"fmt"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// checkPosition refuses an offset that follows records which were read in logEpoch and then discarded.
// A logEpoch of 0 is unknown, so it counts as the first, which has the lowest end offset.
func (t *tenant) checkPosition(logEpoch, offset uint64) *fairlogv1.Failure {
	if offset == 0 { // As in most appends, which then do not read the tenant's record.
		return nil
	}
	storedEpoch := logEpoch
	switch alias := t.record.GetFirstEpochAlias(); {
	case logEpoch == 0 || logEpoch == alias:
		storedEpoch = metadata.FirstLogEpoch
	case logEpoch < alias:
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_POSITION_DISCARDED,
			"offset %d of log_epoch %d is not in the log: tenant %q was deleted and created again after that epoch; start again at offset 0",
			offset, logEpoch, t.record.Name)
		failure.LogEpoch = metadata.GetClientLogEpoch(t.record)
		return failure
	}
	endOffset := metadata.GetEpochEndOffset(t.record, storedEpoch)
	if offset <= endOffset {
		return nil
	}
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_POSITION_DISCARDED,
		"offset %d of log_epoch %d is not in the log: a recovery or a restore discarded the records from offset %d on",
		offset, logEpoch, endOffset)
	failure.EndOffset, failure.LogEpoch = endOffset, metadata.GetClientLogEpoch(t.record)
	if logEpoch == 0 {
		failure.Message = fmt.Sprintf("offset %d is ambiguous without a log_epoch: a recovery or a restore discarded "+
			"any records from offset %d on. If the offset was obtained after that, send log_epoch %d (--log-epoch); "+
			"otherwise resume at offset %[2]d", offset, endOffset, failure.LogEpoch)
	}
	return failure
}

// isExpectedOffsetAmbiguous reports whether request's expected offset may come from a deleted tenant of the same name.
// An append that follows its predecessor, or the last one of its own stream, is known to be about the present log.
func (t *tenant) isExpectedOffsetAmbiguous(request *nodeapi.Append) bool {
	if request.ExpectedOffset == 0 || request.LogEpoch != 0 || len(request.AfterKey) > 0 {
		return false
	}
	pipeline := request.Pipeline
	continuesStream := pipeline != nil && pipeline.HasOneClient && pipeline.EndOffset == request.ExpectedOffset
	return !continuesStream && request.ExpectedOffset <= t.record.AmbiguousEndOffset
}
