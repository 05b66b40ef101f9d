package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

const (
	// maxPostedAppends limits a stream's appends that wait for the event loop. The loop then serves the streams
	// in turn, and a flood's backlog stays in its own connection. See journal/scheduler.md.
	maxPostedAppends = 256
	// maxPinnedBytes limits the received messages that unfinished appends alias. One queued append
	// keeps its whole message in memory, so above the limit each append is copied instead.
	maxPinnedBytes = 64 << 20
	// maxParkedBytes limits a stream's appends that wait for a metadata update.
	maxParkedBytes = 8 << 20
	// maxCachedTenantCount limits a stream's tenant cache, which is emptied when it is full.
	maxCachedTenantCount = 1 << 16
)

// batchReader reads the messages of an appendStream, and validates, authorizes and submits their appends.
type batchReader struct {
	ctx     context.Context
	server  *Server
	stream  *appendStream
	posted  *semaphore.Weighted // Counts toward maxPostedAppends.
	appends []encodedAppend     // Scratch space of submitMessage.

	// mutex orders the submissions of readMessages and retryParked.
	mutex         sync.Mutex
	tenants       map[string]*streamTenant
	parked        []encodedAppend // Appends of unknown tenants, in arrival order.
	parkedNames   map[string]bool
	parkedBytes   int
	isSyncing     bool
	lastRefusedID uint64 // The highest request ID that was answered without the engine.
	penalty       readPenalty
	request       fairlogv1.AppendRequest // Reused for decoding, as is timestamp.
	timestamp     timestamppb.Timestamp
}

// streamTenant is a tenant that the stream's token covers.
type streamTenant struct {
	id              uint64
	metadataVersion uint64 // At which id was looked up.
	hint            retryHint
	pipeline        nodeapi.Pipeline
}

type encodedAppend struct {
	data []byte
	appendSummary
}

// submission is the appends of one event.
type submission struct {
	appends         []*nodeapi.Append
	message         *pinnedMessage
	slab            []streamAppend // Unused elements for appends that alias message.
	metadataVersion uint64
	now             time.Duration
	isSynced        bool               // A metadata update started after the current append arrived.
	syncFailure     *fairlogv1.Failure // Of that update.
}

func newBatchReader(ctx context.Context, stream *appendStream) *batchReader {
	return &batchReader{
		ctx: ctx, server: stream.server, stream: stream, posted: semaphore.NewWeighted(maxPostedAppends),
		tenants: map[string]*streamTenant{}, parkedNames: map[string]bool{},
		penalty: readPenalty{compliantTime: readClock()},
	}
}

// readMessages returns nil when the client closes its side, or the error that ends the stream.
func (r *batchReader) readMessages() error {
	messages := newMessageReader(r.ctx)
	for {
		data, err := messages.readMessage(maxRequestBytes)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if isOpen, err := r.submitMessage(data); !isOpen {
			return err
		}
	}
}

// submitMessage handles an encoded AppendBatch. If the stream must end, it returns false and the stream's status.
func (r *batchReader) submitMessage(data []byte) (isOpen bool, err error) {
	var message *pinnedMessage
	if r.server.pinnedBytes.Load() < maxPinnedBytes {
		message = new(pinnedMessage)
		message.retain(r.server, 1, len(data))
		defer message.release(r.server)
	}
	for len(data) > 0 {
		var ok bool
		if r.appends, data, ok = splitBatch(r.appends[:0], data); !ok {
			return false, newStatusError(newInvalidArgument("malformed AppendBatch"))
		}
		encodedBytes := 0
		for _, encoded := range r.appends {
			encodedBytes += len(encoded.data)
		}
		if !r.stream.acceptAppends(r.ctx, len(r.appends), encodedBytes) {
			return false, r.ctx.Err()
		}
		delay := r.submitAppends(r.appends, message)
		clear(r.appends)
		if delay > 0 && r.stream.caller.NodeID == 0 {
			r.server.counters.readPenaltySeconds.Add(delay.Seconds())
			time.Sleep(delay)
		}
	}
	return true, nil
}

// splitBatch adds up to maxPostedAppends appends of an encoded AppendBatch to appends, and returns the rest.
func splitBatch(appends []encodedAppend, data []byte) (_ []encodedAppend, rest []byte, ok bool) {
	for len(data) > 0 && len(appends) < maxPostedAppends {
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 || number == appendsField && wireType != protowire.BytesType {
			return nil, nil, false
		}
		if number == appendsField {
			_, _, tagBytes := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagBytes:])
			summary, ok := scanAppend(value)
			if !ok {
				return nil, nil, false
			}
			appends = append(appends, encodedAppend{value, summary})
		}
		data = data[fieldBytes:]
	}
	return appends, data, true
}

// submitAppends passes the valid appends to the engine in one event, and answers the others. It
// returns the delay before the next read.
func (r *batchReader) submitAppends(appends []encodedAppend, message *pinnedMessage) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure := r.server.checkToken(r.stream.caller); failure != nil {
		for _, encoded := range appends {
			r.refuseAppend(encoded, failure)
		}
		return 0
	}
	batch := r.newSubmission(len(appends))
	if message != nil {
		batch.message, batch.slab = message, make([]streamAppend, len(appends))
	}
	for _, encoded := range appends {
		if batch.message == nil {
			encoded.data = bytes.Clone(encoded.data)
		}
		r.addAppend(&batch, encoded)
	}
	r.postSubmission(&batch)
	return r.penalty.takeDelay(batch.now)
}

func (r *batchReader) newSubmission(appendCount int) submission {
	return submission{
		appends: make([]*nodeapi.Append, 0, appendCount), metadataVersion: r.server.metadata.GetVersion(), now: readClock(),
	}
}

func (r *batchReader) postSubmission(batch *submission) {
	r.request.Reset()
	appends, engine := batch.appends, r.server.engine
	if len(appends) == 0 {
		return
	}
	if batch.message != nil {
		batch.message.retain(r.server, len(appends), cap(appends)*resultBytes)
	}
	postedCount := int64(min(len(appends), maxPostedAppends)) // Parked appends can exceed the limit.
	// The appends of an ended stream are posted too, because their completion releases their memory.
	isCounted := r.posted.Acquire(r.ctx, postedCount) == nil
	r.server.loop.Post(func() {
		if isCounted {
			r.posted.Release(postedCount)
		}
		engine.SubmitAppends(appends...)
	})
}

// addAppend adds an append to batch, parks it or refuses it.
func (r *batchReader) addAppend(batch *submission, encoded encodedAppend) {
	var pending *streamAppend
	if batch.message != nil {
		pending, batch.slab = &batch.slab[0], batch.slab[1:]
	} else {
		pending = new(streamAppend)
	}
	r.timestamp = timestamppb.Timestamp{}
	r.request = fairlogv1.AppendRequest{Records: pending.firstRecord[:0], FirstSentTime: &r.timestamp}
	if encoded.recordCount > 1 && encoded.recordCount <= fairlogv1.MaxRecordCount {
		r.request.Records = make([][]byte, 0, encoded.recordCount)
	}
	failure := decodeAppend(encoded.data, encoded.appendSummary, &r.request)
	if failure != nil {
		r.refuseAppend(encoded, failure)
		return
	}
	tenant, failure := r.findTenant(r.request.Tenant, r.request.TenantId, batch.metadataVersion)
	// An append also waits behind its tenant's parked appends, to keep their order.
	if !batch.isSynced && (isTenantMissing(failure) || len(r.parked) > 0 && r.parkedNames[r.request.Tenant]) {
		r.parkAppend(encoded)
		return
	}
	if isTenantMissing(failure) && batch.syncFailure != nil {
		failure = batch.syncFailure
	}
	if failure == nil {
		var isBulk bool
		if isBulk, failure = convertAppend(&r.request, &pending.Append); isBulk {
			failure = newTooLarge("AppendStream takes point appends, which cost at most %d: use Upload or Append", fairlogv1.MaxPointCost)
		}
	}
	if failure == nil {
		failure = r.checkAfterRequestID(pending)
	}
	if failure != nil {
		r.refuseAppend(encoded, failure)
		return
	}
	pending.AfterRequestID, pending.Pipeline = r.request.AfterRequestId, &tenant.pipeline
	r.penalty.recordAppend(&tenant.hint, batch.now)
	pending.TenantID, pending.Sink = tenant.id, pending
	pending.stream, pending.tenant, pending.message, pending.encodedBytes = r.stream, tenant, batch.message, len(encoded.data)
	batch.appends = append(batch.appends, &pending.Append)
}

// checkAfterRequestID refuses an append whose after_request_id is invalid, or may not have reached the engine.
func (r *batchReader) checkAfterRequestID(pending *streamAppend) *fairlogv1.Failure {
	switch afterID := r.request.AfterRequestId; {
	case afterID == 0:
	case afterID >= pending.RequestID || pending.AfterKey == nil:
		return newInvalidArgument("after_request_id is %d: it requires after_key, and must be below request_id %d", afterID, pending.RequestID)
	case afterID <= r.lastRefusedID:
		return fairlogv1.NewRefusal(fairlogv1.Reason_PREDECESSOR_MISSING, "after_request_id or a later request was refused")
	}
	return nil
}

// refuseAppend requires r.mutex.
func (r *batchReader) refuseAppend(encoded encodedAppend, failure *fairlogv1.Failure) {
	r.lastRefusedID = max(r.lastRefusedID, encoded.requestID)
	r.stream.addResult(encoded.requestID, len(encoded.data), nodeapi.AppendResult{Failure: failure})
}

// findTenant is lookUpTenant with a cache that each metadata change invalidates.
func (r *batchReader) findTenant(name string, tenantID, metadataVersion uint64) (*streamTenant, *fairlogv1.Failure) {
	cached := r.tenants[name]
	if cached != nil && cached.metadataVersion == metadataVersion && (tenantID == 0 || tenantID == cached.id) {
		return cached, nil
	}
	tenant, failure := r.server.lookUpTenant(r.stream.caller, name, tenantID)
	if failure != nil {
		return nil, failure
	}
	if cached == nil {
		if len(r.tenants) >= maxCachedTenantCount {
			clear(r.tenants)
		}
		cached = new(streamTenant)
		r.tenants[tenant.Name] = cached
	}
	cached.id, cached.metadataVersion = tenant.Id, metadataVersion
	return cached, nil
}

// parkAppend holds the append in r.request until a metadata update that starts later has ended.
func (r *batchReader) parkAppend(encoded encodedAppend) {
	if r.parkedBytes >= maxParkedBytes {
		r.refuseAppend(encoded, newUnavailable("too many appends are waiting for the lookup of unknown tenants"))
		return
	}
	encoded.data = bytes.Clone(encoded.data)
	r.parked = append(r.parked, encoded)
	r.parkedNames[strings.Clone(r.request.Tenant)] = true
	r.parkedBytes += len(encoded.data) + resultBytes
	if !r.isSyncing {
		r.isSyncing = true
		go r.retryParked()
	}
}

// retryParked updates the metadata and handles the parked appends again, until none is left.
func (r *batchReader) retryParked() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.parked) > 0 {
		syncedCount := len(r.parked)
		r.mutex.Unlock()
		syncFailure := r.server.syncMetadata(r.ctx)
		r.mutex.Lock()

		parked := r.parked
		r.parked, r.parkedBytes = nil, 0
		clear(r.parkedNames)
		batch := r.newSubmission(len(parked))
		batch.syncFailure = syncFailure
		for index, encoded := range parked {
			batch.isSynced = index < syncedCount
			r.addAppend(&batch, encoded)
		}
		r.postSubmission(&batch)
	}
	r.isSyncing = false
}
