package leader

import (
	"slices"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/wire/importkey"
)

// filterSnapshotTable has the FilterSnapshots of recently routed tenants, by the low bits of the tenant ID. The key index ignores
// the verdict of another log's FilterSnapshot.
type filterSnapshotTable [1 << 14]atomic.Pointer[keyindex.FilterSnapshot]

func (t *filterSnapshotTable) getSlot(tenantID uint64) *atomic.Pointer[keyindex.FilterSnapshot] {
	return &t[tenantID%uint64(len(t))]
}

// PrepareAppends implements nodeapi.Shard.
func (s *Set) PrepareAppends(requests ...*nodeapi.Append) {
	var snapshots [keyindex.MaxMarkedKeyCount]*keyindex.FilterSnapshot
	var keys [keyindex.MaxMarkedKeyCount]*keyindex.Key
	for batch := range slices.Chunk(requests, len(keys)) {
		for index, request := range batch {
			snapshots[index], keys[index] = s.filterSnapshots.getSlot(request.TenantID).Load(), &request.PreparedKey
			cpucache.PrefetchValue(snapshots[index])
		}
		for _, request := range batch {
			s.hashKeys(request)
		}
		keyindex.MarkAbsentKeys(snapshots[:len(batch)], keys[:len(batch)])
	}
}

func (s *Set) hashKeys(request *nodeapi.Append) {
	request.PreparedKey = s.hasher.MakeKey(request.TenantID, request.Key)
	if request.Streams != nil {
		for index := range request.Streams.Streams {
			stream := &request.Streams.Streams[index]
			stream.Key = keyindex.StreamKey(s.hasher.MakeKey(request.TenantID, stream.Name).Hash)
		}
	}
}

// SubmitAppends implements nodeapi.Shard.
func (s *Set) SubmitAppends(requests ...*nodeapi.Append) {
	s.loop.AssertOwner()
	now := s.loop.Now()
	for batch := range slices.Chunk(requests, cpucache.BatchSize) {
		s.prefetchSubmissions(batch)
		for _, request := range batch {
			s.submitAppend(request, now)
		}
	}
}

func (s *Set) submitAppend(request *nodeapi.Append, now time.Duration) {
	if request.PreparedKey.Hash == (keyindex.Hash{}) {
		s.PrepareAppends(request)
	}
	arrivedAt := now - request.InboxTime
	op := s.allocateOperation()
	op.request, op.key = request, request.PreparedKey
	op.arrivedAt, op.deadline = arrivedAt, arrivedAt+maxQueueTime
	op.item.Owner, op.item.Cost = op, groupstate.ComputeAppendCost(request.BodyBytes, request.RecordCount, request.Headers)+request.Streams.GetCostBytes()
	if request.Records == nil {
		if request.Streams != nil { // The cost of a bulk append cannot change later.
			op.item.Cost += len(request.Streams.Streams) * fairlogv1.StreamLookupCost
		}
		op.upload, op.deadline = &upload{slot: admission.Upload{Cost: op.item.Cost, Owner: op}}, now+maxUploadQueueTime
		s.uploads.byRequest[request] = op
	}
	if request.Trace != nil {
		op.trace = &trace{submittedAt: now}
	}
	op.deadline = op.limitDeadline(op.deadline)
	if t := s.findRoutedTenant(request.TenantID); t != nil {
		op.start(t, nil)
	} else {
		s.routeRequest(request.TenantID, op.start)
	}
}

// limitDeadline returns the earlier of deadline and the end of the request's own timeout.
func (op *operation) limitDeadline(deadline time.Duration) time.Duration {
	if timeout := op.request.Timeout; timeout > 0 {
		return min(deadline, op.arrivedAt+timeout)
	}
	return deadline
}

func (op *operation) reportResult(result nodeapi.AppendResult) {
	op.answered = true
	request := op.request
	if op.upload != nil {
		delete(op.set.uploads.byRequest, request)
	}
	if result.Failure != nil || result.Duplicate {
		op.markIneffective()
	}
	if result.Failure == nil {
		result.LogEpoch = op.tenant.clientLogEpoch
	}
	result.QueueTime = max(op.queueTime-op.set.rounds.maxWait, 0)
	if op.upload == nil {
		op.request = &answeredRequest
	}
	request.Sink.CompleteAppend(request, result)
}

// answeredRequest replaces the request of an answered point append, which its sink reuses. It is never modified.
var answeredRequest nodeapi.Append

func refuseAsFenced() *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_KEY_FENCED, "ResolveKey has fenced the key; a new attempt needs the newest fence_token")
}

// checkKey decides from the key's applied state whether the append may proceed. It comes before all
// throttling, so the retry of a stored append gets the original's result.
func (op *operation) checkKey(value keyindex.Value, found bool) {
	request := op.request
	if failure := op.tenant.checkPosition(request.AfterLogEpoch, request.AfterOffset); failure != nil {
		op.refuseConfirmed(failure)
		return
	}
	switch isStored := found && value.RecordCount > 0; {
	case isStored && op.isRetryOf(value):
		op.endIfLeading(func() {
			op.reportResult(nodeapi.AppendResult{FirstOffset: value.FirstOffset, RecordCount: value.RecordCount, Duplicate: true})
		})
	case isStored:
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_KEY_CONFLICT, "the key is stored at offset %d with different records or streams", value.FirstOffset)
		failure.FirstOffset, failure.RecordCount = value.FirstOffset, value.RecordCount
		op.refuseIfLeading(failure)
	case request.Refusal != nil:
		op.refuse(request.Refusal)
	case op.tenant.isKeyExpired(request.FirstSentTime):
		op.refuseConfirmed(fairlogv1.NewRefusal(fairlogv1.Reason_KEY_EXPIRED,
			"first_sent_time is older than the keys that are still held, so an earlier attempt may have been stored"))
	case found && value.IsFence() && request.FenceToken != uint64(value.CommitTime):
		op.refuseConfirmed(refuseAsFenced())
	default:
		op.replacesFence = found && value.IsFence()
		op.acceptWithinLimits()
	}
}

// isRetryOf reports whether the stored append that value describes has op's records and streams.
func (op *operation) isRetryOf(value keyindex.Value) bool {
	request := op.request
	switch {
	case value.RecordCount != request.RecordCount:
		return false
	case !request.Streams.HasRecords():
		return value.Digest == request.Digest
	case value.Digest == request.Digest:
		return op.tenant.getApplied().MayHaveUndigestedStreams(value.FirstOffset)
	}
	return value.Digest == record.DigestStreams(request.Digest, op.listStreamRanges(nil), request.Streams.Indexes)
}

func (op *operation) acceptWithinLimits() {
	if failure := op.tenant.leadership.CheckWritable(); failure != nil {
		op.refuse(failure)
		return
	}
	if op.refuseWithoutSpace() {
		return
	}
	if failure := op.checkLimits(); failure != nil {
		op.refuse(failure)
		return
	}
	if op.markAccepted(); op.request.Streams != nil {
		op.pinStreams()
	} else {
		op.checkPredecessor()
	}
}

// addToBatch implements admittable for a point append.
func (op *operation) addToBatch() bool {
	if !op.checkConditions() {
		return false
	}
	t, leadership := op.tenant, op.tenant.leadership
	envelope := op.assignOffsets()
	op.storedStart, op.storedEnd = leadership.next.draft.AppendRecords(t.logID, op.request.TenantID, op.key, &envelope, op.request.Records)
	op.finishProposal()
	return true
}

// checkConditions makes the checks that must be atomic with the proposal, and refuses op if one fails.
func (op *operation) checkConditions() bool {
	t, request := op.tenant, op.request
	now := t.set.rounds.startedAt
	if now >= op.deadline {
		op.refuseAsExpired(now)
		return false
	}
	if failure := t.checkPosition(request.LogEpoch, request.ExpectedOffset); failure != nil {
		op.refuseConfirmed(failure)
		return false
	}
	op.queueTime = now - op.arrivedAt
	if request.HasExpectedOffset && request.ExpectedOffset != t.endOffset {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_MISMATCH, "expected_offset is %d, but the end offset is %d", request.ExpectedOffset, t.endOffset)
		failure.EndOffset, failure.LogEpoch = t.endOffset, metadata.GetClientLogEpoch(t.record)
		op.refuseConfirmed(failure)
		return false
	}
	if t.isExpectedOffsetAmbiguous(request) {
		op.refuseConfirmed(metadata.RefuseAmbiguousOffset(t.record, request.ExpectedOffset))
		return false
	}
	if failure := op.checkVersions(); failure != nil {
		op.refuseConfirmed(failure)
		return false
	}
	if importkey.IsAppendMarker(request.Key) { // After expected_offset, with which an import probes the key for a fence.
		op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "idempotency_key %q is reserved for the marker of an import", request.Key))
		return false
	}
	return !op.refuseWithoutSpace()
}

// refuseWithoutSpace confirms the leadership first, because clients do not retry that refusal.
func (op *operation) refuseWithoutSpace() bool {
	failure := op.tenant.checkSpace(op)
	if failure != nil {
		op.refuseIfLeading(failure)
	}
	return failure != nil
}

// makeEnvelope returns the envelope that the append would get at the end of its log, without a commit time.
func (op *operation) makeEnvelope() record.Append {
	request := op.request
	return record.Append{
		Digest: request.Digest, FirstOffset: op.tenant.endOffset, FirstByte: op.tenant.endByte,
		RecordCount: request.RecordCount, BodyBytes: request.BodyBytes, Key: request.Key, Headers: op.encodeHeaders(),
	}
}

// assignOffsets returns the envelope of the append at the end of its log.
func (op *operation) assignOffsets() record.Append {
	t, request := op.tenant, op.request
	t.ensureLog()
	envelope := op.makeEnvelope()
	envelope.CommitTime = t.assignAppendTime()
	if op.firstOffset = t.endOffset; op.replacesFence {
		op.recordReplacedFence()
	}
	t.advanceEnd(&envelope)
	op.advanceVersions()
	if request.Pipeline != nil {
		request.Pipeline.EndOffset = t.endOffset
	}
	return envelope
}

// finishProposal records that the batch holds the append. From here on it cannot be refused.
func (op *operation) finishProposal() {
	op.renewAppendMarker()
	op.markProposed()
	for _, successor := range op.takeSuccessors() {
		successor.checkPredecessor()
	}
}

// renewAppendMarker follows op's append in its entry. No append can store the marker, so it needs no lock or lookup.
func (op *operation) renewAppendMarker() {
	t, marker := op.tenant, importkey.DeriveAppendMarker(op.request.Key)
	if marker != nil {
		draft := t.leadership.next.draft
		draft.Commands = draft.Commands.Fence(t.logID, marker, t.assignCommitTime())
	}
}
