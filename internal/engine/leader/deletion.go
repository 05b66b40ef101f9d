package leader

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// CheckDeletion implements nodeapi.Shard.
func (s *Set) CheckDeletion(
	tenantID uint64, request *fairlogv1.CheckDeletionRequest, done func(*fairlogv1.CheckDeletionResponse, *fairlogv1.Failure),
) {
	runQuery(s, tenantID, done, func(t *tenant, done func(*fairlogv1.CheckDeletionResponse, *fairlogv1.Failure)) {
		t.confirmReads(func(failure *fairlogv1.Failure) {
			if failure != nil {
				done(nil, failure)
				return
			}
			ageNs := int64(request.RetentionAge.AsDuration())
			limit := t.computeRetentionLimit(ageNs, request.RetentionBytes)
			limit.Offset = request.TrimOffset
			t.findBoundary(limit, func(start logstore.Boundary, _ archive.NextBoundaries, failure *fairlogv1.Failure) {
				log := t.getApplied()
				response := &fairlogv1.CheckDeletionResponse{StartOffset: log.Start.Offset, EndOffset: log.EndOffset}
				if start.Offset > log.Start.Offset {
					response.DeletedRecordCount, response.DeletedBytes = start.Offset-log.Start.Offset, start.Byte-log.Start.Byte
				}
				done(response, failure)
			})
		})
	})
}

// FindEndOffset implements metasync.GroupLeader.
func (leadership *Leadership) FindEndOffset(tenantID uint64) (endOffset uint64) {
	for _, log := range leadership.state.Logs {
		if log.TenantID == tenantID {
			endOffset = max(endOffset, log.EndOffset)
		}
	}
	return endOffset
}

// HasOutlastedEarlierTails implements metasync.GroupLeader.
func (leadership *Leadership) HasOutlastedEarlierTails() bool {
	return leadership.set.loop.Now() >= leadership.startedAt+maxUnconfirmedTailTime
}
