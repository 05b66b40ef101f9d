package sim

import (
	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// logBounds is a tenant's state at the moment when a request reaches a node. A linearizable answer is at least as new.
type logBounds struct{ startOffset, endOffset uint64 }

func (t *tenant) getBounds() logBounds { return logBounds{t.observedStart, t.endOffset} }

func (b logBounds) includesKey(k *key) bool {
	return k.stored != nil && k.stored.FirstOffset < b.endOffset
}

func (s *simulation) checkAppendResult(a *attempt, floor logBounds, result nodeapi.AppendResult) {
	w, stored := a.write, a.write.key.stored
	switch {
	case result.Failure.GetOutcome() == fairlogv1.Outcome_UNKNOWN:
	case result.Failure != nil:
		s.checkAppendRefusal(a, floor, result.Failure)
	case stored == nil:
		s.fail(checkDurability, "key %s was acknowledged at offset %d, but is not committed", w.key.name, result.FirstOffset)
	case stored.FirstOffset != result.FirstOffset || stored.RecordCount != result.RecordCount:
		s.fail(checkOrder, "key %s was acknowledged as %+v, but is at offset %d", w.key.name, result, stored.FirstOffset)
	case !stored.attempt.write.hasSameContent(w) || result.Duplicate != (stored.attempt != a):
		s.fail(checkIdempotency, "attempt %d of key %s was acknowledged as %+v, but the log holds attempt %d", a.id, w.key.name, result, stored.attempt.id)
	}
}

func (s *simulation) checkAppendRefusal(a *attempt, floor logBounds, failure *fairlogv1.Failure) {
	w, t, stored := a.write, a.write.tenant, a.write.key.stored
	a.refusal = failure
	if failure.Outcome != fairlogv1.Outcome_NOT_STORED || stored != nil && stored.attempt == a {
		s.fail(checkRefusal, "an attempt of key %s is stored, or has no outcome, but was answered with: %v", w.key.name, failure)
	}
	// The key is checked first, so the retry of a stored append fails no other condition.
	isNewKey := !floor.includesKey(w.key)
	check, isTrue := checkRefusal, true
	switch failure.Reason {
	case fairlogv1.Reason_THROTTLED:
		isTrue = failure.RetryAfter.AsDuration() > 0
	case fairlogv1.Reason_KEY_CONFLICT:
		check, isTrue = checkIdempotency, stored != nil && !stored.attempt.write.hasSameContent(w) && stored.FirstOffset == failure.FirstOffset
	case fairlogv1.Reason_KEY_EXPIRED:
		check, isTrue = checkIdempotency, s.mayBeExpired(t, w.key)
	case fairlogv1.Reason_KEY_FENCED:
		check, isTrue = checkResolution, w.key.isResolving && (isNewKey || s.mayBeExpired(t, w.key))
	case fairlogv1.Reason_OFFSET_MISMATCH:
		check = checkOrder
		isTrue = isNewKey && w.hasExpectedOffset && failure.EndOffset != w.expectedOffset && floor.endOffset <= failure.EndOffset && failure.EndOffset <= t.endOffset
	case fairlogv1.Reason_VERSION_MISMATCH:
		check, isTrue = checkStreams, isNewKey && t.isTrueMismatch(w, floor, failure)
	case fairlogv1.Reason_PREDECESSOR_MISSING:
		check, isTrue = checkIssueOrder, w.predecessor != nil && (!floor.includesKey(w.predecessor.key) || s.mayBeExpired(t, w.predecessor.key))
	case fairlogv1.Reason_QUOTA_EXCEEDED:
		isTrue = t.request.StorageQuota > 0
	case fairlogv1.Reason_INVALID_ARGUMENT, fairlogv1.Reason_INTERNAL:
		isTrue = false
	}
	if !isTrue {
		s.fail(check, "key %s of tenant %d, whose log ended at %d, has stored=%+v and was refused with: %v", w.key.name, t.id, floor.endOffset, stored, failure)
	}
}

func (s *simulation) checkKeyResponse(t *tenant, k *key, floor logBounds, response *fairlogv1.KeyResponse) {
	check, isTrue := checkResolution, false
	switch response.State {
	case fairlogv1.KeyResponse_STORED:
		isTrue = k.stored != nil && k.stored.FirstOffset == response.FirstOffset && k.stored.RecordCount == response.RecordCount
	case fairlogv1.KeyResponse_NOT_STORED:
		isTrue = response.FenceToken > 0 && (k.stored == nil || k.stored.attempt.fenceToken > response.FenceToken)
		k.fenceToken = max(k.fenceToken, response.FenceToken)
	case fairlogv1.KeyResponse_EXPIRED:
		isTrue = s.mayBeExpired(t, k)
	case fairlogv1.KeyResponse_NOT_FOUND:
		check, isTrue = checkRead, !floor.includesKey(k)
	}
	if !isTrue {
		s.fail(check, "key %s of tenant %d, whose log ended at %d, has stored=%+v, but the answer is: %v", k.name, t.id, floor.endOffset, k.stored, response)
	}
}

func (s *simulation) checkReadResult(t *tenant, request nodeapi.ReadRequest, floor logBounds, result nodeapi.ReadResult, failure *fairlogv1.Failure) {
	bounds := logBounds{result.StartOffset, result.EndOffset}
	if request.SinceTime != 0 && failure == nil {
		s.checkSinceOffset(t, request.SinceTime, result)
		request.Offset = result.Offset
	}
	var isConsistent bool
	switch failure.GetReason() {
	case fairlogv1.Reason_OFFSET_TRIMMED:
		bounds, isConsistent = logBounds{failure.StartOffset, failure.EndOffset}, request.Offset < failure.StartOffset
	case fairlogv1.Reason_OFFSET_OUT_OF_RANGE:
		bounds, isConsistent = logBounds{failure.StartOffset, failure.EndOffset}, request.Offset > failure.EndOffset
	default:
		if failure.GetReason() == fairlogv1.Reason_FAILED_PRECONDITION && s.settings.losesObjects {
			s.checkGapFailure(t, failure)
		}
		if failure != nil {
			return
		}
		isConsistent = bounds.startOffset <= request.Offset && request.Offset <= bounds.endOffset && (len(result.Appends) > 0) == (request.Offset < bounds.endOffset)
		s.checkAppends(checkRead, t, request.Offset, result.Appends)
	}
	mayBeOld := request.Tailing && request.Offset < bounds.endOffset
	if !isConsistent || bounds.endOffset > t.endOffset || !mayBeOld && (bounds.endOffset < floor.endOffset || bounds.startOffset < floor.startOffset) {
		s.fail(checkRead, "%+v returned %+v, %d appends and failure %v; the log was %+v before and ends at %d", request, bounds, len(result.Appends), failure, floor, t.endOffset)
	}
	sizeBytes := 0
	for index := range result.Appends {
		if sizeBytes += result.Appends[index].GetStoredSize(); index > 0 && sizeBytes > request.MaxBytes {
			s.fail(checkRead, "%+v returned at least %d bytes in %d appends", request, sizeBytes, len(result.Appends))
		}
	}
	s.checkStartOffset(t, bounds.startOffset)
}

// checkSinceOffset verifies that a read starts at the first retained append with at least sinceTime.
func (s *simulation) checkSinceOffset(t *tenant, sinceTime int64, result nodeapi.ReadResult) {
	index := t.findAppendIndex(result.Offset)
	isTooLate := result.Offset > result.StartOffset && result.TimeCuts.FindDate(t.appends[index-1].CommitTime) >= sinceTime
	isTooEarly := result.Offset < result.EndOffset && result.TimeCuts.FindDate(t.appends[index].CommitTime) < sinceTime
	if isTooLate || isTooEarly {
		s.fail(checkRead, "a read of tenant %d since %d starts at offset %d", t.id, sinceTime, result.Offset)
	}
}

// checkAppends verifies that appends are the committed ones from the one that contains offset.
func (s *simulation) checkAppends(check Check, t *tenant, offset uint64, appends []record.Append) {
	expected := t.appends[t.findAppendIndex(offset):]
	for index := range appends {
		actual := &appends[index]
		if index >= len(expected) || !expected[index].isEqual(&s.model, actual) || xxhash.Sum64(actual.Body) != actual.Digest {
			s.fail(check, "append %d of a read from offset %d of tenant %d, with key %s at offset %d, is not the committed one", index, offset, t.id, actual.Key, actual.FirstOffset)
		}
	}
}

// checkStartOffset verifies that a log starts between appends, and has dropped only what it may.
func (s *simulation) checkStartOffset(t *tenant, startOffset uint64) {
	if startOffset == 0 {
		return
	}
	index := t.findAppendIndex(startOffset - 1)
	if index == len(t.appends) || t.appends[index].GetEndOffset() != startOffset || !s.mayBeTrimmed(t, t.appends[index]) {
		s.fail(checkRetention, "tenant %d starts at offset %d, which neither a trim to %d nor its retention explains", t.id, startOffset, t.requestedStart)
	}
	t.observedStart = max(t.observedStart, startOffset)
}

func (s *simulation) checkTrimResult(t *tenant, offset, startOffset uint64, failure *fairlogv1.Failure) {
	isOutOfRange := failure.GetReason() == fairlogv1.Reason_OFFSET_OUT_OF_RANGE && !t.hasLostAppends
	if isOutOfRange || failure == nil && t.findAppendIndex(startOffset) < t.findAppendIndex(offset) {
		s.fail(checkRetention, "a trim of tenant %d to the committed offset %d returned start offset %d and failure %v", t.id, offset, startOffset, failure)
	}
	if failure == nil {
		s.checkStartOffset(t, startOffset)
	}
}
