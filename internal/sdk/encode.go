package sdk

import (
	"cmp"
	"math"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

// appendsField is the number of AppendBatch.appends.
const appendsField = 1

// batchEncoder encodes point appends through reusable messages.
type batchEncoder struct {
	messages []*appendMessage
}

// encoderPool keeps an encoder in the cache of each processor. That of one of many streams would be in none.
var encoderPool = sync.Pool{New: func() any { return new(batchEncoder) }}

// appendMessage is an AppendRequest message with storage for its timestamp.
type appendMessage struct {
	request       fairlogv1.AppendRequest
	firstSentTime timestamppb.Timestamp
	sizeBytes     int
}

// encodeBatch returns an AppendBatch that does not alias the calls.
func (e *batchEncoder) encodeBatch(calls []*call, now time.Duration) framed.Buffer {
	for len(e.messages) < len(calls) {
		e.messages = append(e.messages, new(appendMessage))
	}
	prefetchPayloads(calls)
	batchBytes := 0
	for index, call := range calls {
		message := e.messages[index]
		request := message.setRequest(&call.request, call.tenantID, call.sendDeadline-now)
		request.RequestId, request.AfterRequestId = call.requestID, call.afterRequestID
		request.ForwardedTokenId, request.LogEpoch = call.forwardedTokenID, call.omitAmbiguousEpoch(request.LogEpoch)
		request.Trace = call.request.Trace != nil
		message.sizeBytes = request.SizeVT()
		batchBytes += message.getFieldBytes()
	}
	buffer := framed.NewBuffer(batchBytes)
	for _, message := range e.messages[:len(calls)] {
		field := protowire.AppendTag(buffer.Extend(message.getFieldBytes())[:0], appendsField, protowire.BytesType)
		field = protowire.AppendVarint(field, uint64(message.sizeBytes))
		_, _ = message.request.MarshalToSizedBufferVT(field[:len(field)+message.sizeBytes]) // No field can fail.
		message.request.Records = nil                                                       // Lets the caller's payload be collected.
	}
	return buffer
}

func (m *appendMessage) getFieldBytes() int {
	return protowire.SizeTag(appendsField) + protowire.SizeBytes(m.sizeBytes)
}

// setRequest fills the message for an attempt that ends after timeout.
func (m *appendMessage) setRequest(source *AppendRequest, tenantID uint64, timeout time.Duration) *fairlogv1.AppendRequest {
	request := &m.request
	request.Tenant, request.TenantId = source.Tenant, tenantID
	request.Streams, request.ExpectedVersions, request.StreamIdempotencyKey = source.Streams, source.ExpectedVersions, request.StreamIdempotencyKey[:0]
	if hasStreams(source) {
		request.IdempotencyKey, request.BinaryIdempotencyKey, request.StreamIdempotencyKey = "", nil, append(request.StreamIdempotencyKey, source.Key...)
	} else {
		request.IdempotencyKey, request.BinaryIdempotencyKey = splitKey(source.Key)
	}
	request.AfterKey, request.BinaryAfterKey = splitKey(source.AfterKey)
	request.Records, request.Headers, request.Bulk = source.Records, source.Headers, source.Bulk
	request.ExpectedOffset, request.LogEpoch = source.ExpectedOffset, source.LogEpoch
	request.AfterLogEpoch, request.AfterOffset = source.After.LogEpoch, source.After.Offset
	request.FenceToken = source.FenceToken
	// The server stops earlier than the client, so that an append that is still queued ends as a refusal, not as unknown.
	request.TimeoutMs = uint32(min(max((timeout-timeout/8).Milliseconds(), 1), math.MaxUint32))
	request.FirstSentTime = nil
	if !source.FirstSentTime.IsZero() {
		m.firstSentTime.Seconds, m.firstSentTime.Nanos = source.FirstSentTime.Unix(), int32(source.FirstSentTime.Nanosecond())
		request.FirstSentTime = &m.firstSentTime
	}
	return request
}

// splitKey returns the values of a key's string field and of its binary field.
func splitKey(key string) (string, []byte) {
	if utf8.ValidString(key) {
		return key, nil
	}
	return "", []byte(key)
}

// joinKey is the inverse of splitKey.
func joinKey(text string, binary []byte) string { return cmp.Or(text, string(binary)) }
