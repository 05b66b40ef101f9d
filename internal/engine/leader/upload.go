package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

const (
	maxUploadQueueTime = 30 * time.Second
	// An upload is aborted if its client sends nothing for this long.
	uploadIdleTimeout = 5 * time.Second
	minChunkBytes     = fairlogv1.MaxChunkBytes / 2
	// maxUploadIdleTime limits the sum of those pauses, because staged chunks keep the WAL from being reused.
	// It is the SDK's default timeout of a bulk attempt.
	maxUploadIdleTime = 2 * time.Minute
)

// uploadSet holds a node's bulk appends.
type uploadSet struct {
	byRequest map[*nodeapi.Append]*operation
	active    []*operation // Have a grant.

	deferred    []*operation   // Have a slot and no grant. Sorted by finishTag.
	virtualTime float64        // The finishTag of the last one that has left deferred for active.
	stagingRate admission.Rate // In bytes of the bodies.
}

// upload is the progress of a bulk append. Its chunks are entries of their own, between which point
// writes pass. The entry of the last chunk publishes the append and assigns its offsets.
type upload struct {
	id                                       uint64 // 0 until it has a grant.
	slot                                     admission.Upload
	finishTag                                float64
	grantedBytes, receivedBytes, stagedBytes uint32
	partial                                  []byte // Received, and less than a whole chunk.
	chunks                                   []*chunk
	advancedAt                               time.Duration
	pastIdleTime                             time.Duration // The sum of getIdleTime at the arrival of each chunk.
}

// getIdleTime returns how long the upload has been waiting for its client, with every received chunk staged.
func (u *upload) getIdleTime(now time.Duration) time.Duration {
	if len(u.chunks) > 0 {
		return 0
	}
	return now - u.advancedAt
}

type chunk struct {
	item   admission.Item
	op     *operation
	data   []byte
	buffer *bufferpool.Buffer // A reference to the memory of data.
}

// startUploads grants credit to the next bulk appends, in weighted fair order.
func (s *Set) startUploads(now time.Duration) {
	for slot := s.scheduler.StartUpload(); slot != nil; slot = s.scheduler.StartUpload() {
		if op := slot.Owner.(*operation); int(op.request.BodyBytes) > s.scheduler.GetGrantBytes() {
			s.uploads.deferUpload(op)
		} else {
			op.activateUpload(now)
		}
	}
	s.activateDeferredUploads(now)
}

func (s *Set) activateDeferredUploads(now time.Duration) {
	for op := s.uploads.takeDeferred(now); op != nil; op = s.uploads.takeDeferred(now) {
		op.activateUpload(now)
	}
}

func (op *operation) activateUpload(now time.Duration) {
	op.upload.id = op.tenant.leadership.next.allocateUploadID()
	op.set.uploads.active = append(op.set.uploads.active, op)
	op.recordUploadProgress(now)
}

// recordUploadProgress extends the upload's deadline and its grant.
func (op *operation) recordUploadProgress(now time.Duration) {
	u := op.upload
	u.advancedAt = now
	op.tenant.leadership.pending.setDeadline(op, op.limitDeadline(now+maxUploadQueueTime))
	// A grant is a whole number of chunks, and rises by a quarter of its lead at a time.
	leadBytes := uint32(op.set.scheduler.GetGrantBytes())
	grant := min((u.stagedBytes+leadBytes)/fairlogv1.MaxChunkBytes*fairlogv1.MaxChunkBytes, op.request.BodyBytes)
	if grant > u.grantedBytes && grant >= min(u.grantedBytes+leadBytes/4, op.request.BodyBytes) {
		u.grantedBytes = grant
		op.request.Sink.GrantBytes(op.request, grant)
	}
}

// AddChunk implements nodeapi.Shard.
func (s *Set) AddChunk(request *nodeapi.Append, buffer *bufferpool.Buffer) {
	op, data := s.uploads.byRequest[request], buffer.Data
	if op == nil || op.stage != stageWaiting {
		return
	}
	u := op.upload
	if uint64(u.receivedBytes)+uint64(len(data)) > uint64(u.grantedBytes) {
		op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "the upload exceeds its grant of %d bytes", u.grantedBytes))
		return
	}
	u.receivedBytes += uint32(len(data))
	// Small chunks are joined, so that they cannot multiply the entries and index pieces of an append.
	if len(u.partial) > 0 || len(data) < minChunkBytes {
		data, u.partial = append(u.partial, data...), nil
	}
	if len(data) < minChunkBytes && u.receivedBytes < request.BodyBytes {
		u.partial = data
		return
	}
	u.pastIdleTime += u.getIdleTime(s.loop.Now())
	next := &chunk{op: op, data: data, buffer: buffer}
	next.item.Owner, next.item.Cost = next, max(1, op.computeUploadCost(uint32(len(data))))
	u.chunks = append(u.chunks, next)
	u.slot.EnqueueChunk(&next.item)
}

// computeUploadCost returns the part of a bulk append's cost that sizeBytes of its body have.
func (op *operation) computeUploadCost(sizeBytes uint32) int {
	return int(int64(op.item.Cost) * int64(sizeBytes) / int64(max(op.request.BodyBytes, 1)))
}

// CancelAppend implements nodeapi.Shard.
func (s *Set) CancelAppend(request *nodeapi.Append) {
	if op := s.uploads.byRequest[request]; op != nil {
		op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "the bulk append was canceled before it was published"))
	}
}

// addToBatch implements admittable.
func (c *chunk) addToBatch() bool {
	op, u := c.op, c.op.upload
	t, leadership := op.tenant, op.tenant.leadership
	u.chunks[0], u.chunks = nil, u.chunks[1:]
	isLast := u.stagedBytes+uint32(len(c.data)) == op.request.BodyBytes
	if isLast && !op.checkConditions() {
		return false
	}
	u.stagedBytes += uint32(len(c.data))
	op.set.uploads.stagingRate.Add(op.set.loop.Now(), len(c.data))
	leadership.next.draft.StageChunk(u.id, c.data)
	leadership.next.chunkBuffers = append(leadership.next.chunkBuffers, c.buffer)
	if !isLast {
		op.recordUploadProgress(op.set.loop.Now())
		return true
	}
	envelope := op.assignOffsets()
	leadership.next.draft.Commands = leadership.next.draft.Commands.Publish(t.logID, u.id, &envelope)
	op.finishProposal()
	return true
}

// releaseUpload frees what a bulk append holds, once it has been published or refused.
func (op *operation) releaseUpload() {
	u, set := op.upload, &op.set.uploads
	u.slot.Release(op.computeUploadCost(op.request.BodyBytes - u.receivedBytes))
	for _, queued := range u.chunks {
		queued.item.Cancel()
	}
	u.chunks, u.partial = nil, nil
	set.active = slices.DeleteFunc(set.active, func(other *operation) bool { return other == op })
	set.deferred = slices.DeleteFunc(set.deferred, func(other *operation) bool { return other == op })
	if op.stage != stageProposed && u.stagedBytes > 0 {
		leadership := op.tenant.leadership
		leadership.next.draft.Commands = leadership.next.draft.Commands.AbortUpload(u.id)
	}
}

// TickUploads ends the uploads that have stalled or no longer fit. It also continues the deferred ones, which start no round.
func (s *Set) TickUploads(now time.Duration) {
	s.activateDeferredUploads(now)
	for _, op := range slices.Clone(s.uploads.active) {
		// Its first chunk keeps all later WAL segments from being reclaimed.
		if failure := op.tenant.checkSpace(op); failure != nil {
			op.refuse(failure)
		} else if idleTime := op.upload.getIdleTime(now); idleTime > uploadIdleTimeout {
			op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "the upload sent less than %d bytes in %v", minChunkBytes, uploadIdleTimeout))
		} else if op.upload.pastIdleTime+idleTime > maxUploadIdleTime {
			op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT,
				"the leader has waited %v in all for the upload's chunks: send smaller appends", maxUploadIdleTime))
		}
	}
}
