package clientcore

import (
	"cmp"
	"math"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/serving/grpccodec"
)

// batchEncoder encodes point appends through reusable messages.
type batchEncoder struct {
	messages []*appendMessage
	batch    fairlogv1.AppendBatch
}

// appendMessage is an AppendRequest message with storage for its timestamp.
type appendMessage struct {
	request       fairlogv1.AppendRequest
	firstSentTime timestamppb.Timestamp
}

// encodeBatch returns an AppendBatch that does not alias the calls.
func (e *batchEncoder) encodeBatch(calls []*call, now time.Duration) (grpccodec.Encoded, error) {
	for len(e.messages) < len(calls) {
		e.messages = append(e.messages, new(appendMessage))
	}
	e.batch.Appends = e.batch.Appends[:0]
	for index, call := range calls {
		request := e.messages[index].setRequest(&call.request, call.tenantID, call.sendDeadline-now)
		request.RequestId, request.AfterRequestId = call.requestID, call.afterRequestID
		e.batch.Appends = append(e.batch.Appends, request)
	}
	data, err := grpccodec.Codec{}.Marshal(&e.batch)
	for _, request := range e.batch.Appends {
		request.Records = nil // Lets the caller's payload be collected.
	}
	return grpccodec.Encoded(data), err
}

// setRequest fills the message for an attempt that ends after timeout.
func (m *appendMessage) setRequest(source *AppendRequest, tenantID uint64, timeout time.Duration) *fairlogv1.AppendRequest {
	request := &m.request
	request.Tenant, request.TenantId = source.Tenant, tenantID
	request.IdempotencyKey, request.BinaryIdempotencyKey = splitKey(source.Key)
	request.AfterKey, request.BinaryAfterKey = splitKey(source.AfterKey)
	request.Records, request.Headers, request.Bulk = source.Records, source.Headers, source.Bulk
	request.ExpectedOffset, request.LogEpoch = source.ExpectedOffset, source.LogEpoch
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
