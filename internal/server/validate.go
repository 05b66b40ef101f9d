package server

import (
	"bytes"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Field numbers of AppendBatch and AppendRequest.
const (
	appendsField          = 1
	tenantField           = 1
	recordsField          = 3
	headersField          = 8
	tenantIDField         = 10
	requestIDField        = 13
	streamsField          = 20
	expectedVersionsField = 21
)

// maxUnixSeconds is the last second that fits in Unix nanoseconds.
const maxUnixSeconds = 9223372035

// appendSummary is what scanAppend learns of an encoded AppendRequest without allocating.
type appendSummary struct {
	tenantName                        []byte
	requestID, tenantID               uint64
	fieldCount                        int
	recordCount, headerCount          int
	streamCount, expectedVersionCount int
	streamRunCount                    int // Of the runs of equal elements in streams.
}

func (s *appendSummary) estimateWork() time.Duration {
	decodedHeaderCount := min(s.headerCount, fairlogv1.MaxHeaderCount)
	decodedStreamCount := min(s.streamCount, fairlogv1.MaxStreamRecordCount) + min(s.expectedVersionCount, fairlogv1.MaxAppendStreamCount)
	maxNameCount := min(s.streamRunCount+s.expectedVersionCount, fairlogv1.MaxAppendStreamCount)
	return time.Duration(s.fieldCount)*tenantlimit.FieldWork + time.Duration(decodedHeaderCount)*tenantlimit.HeaderWork +
		time.Duration(decodedStreamCount)*tenantlimit.StreamWork + time.Duration(maxNameCount)*tenantlimit.StreamNameWork
}

// startsWithGroup reports whether the first field of data, which is not empty, is a group. proto3 has none, and
// protowire skips one by recursion, which turns 10 KB of nested ones into a stack of 1 MiB.
func startsWithGroup(data []byte) bool {
	_, wireType := protowire.DecodeTag(uint64(data[0]))
	return wireType == protowire.StartGroupType
}

// scanAppend returns false if data is not a protobuf message.
func scanAppend(data []byte) (appendSummary, bool) {
	var summary appendSummary
	var previousStream []byte
	for len(data) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 || startsWithGroup(data) {
			return summary, false
		}
		data = data[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, wireType, data)
		if valueBytes < 0 {
			return summary, false
		}
		switch {
		case number == recordsField:
			summary.recordCount++
		case number == headersField:
			summary.headerCount++
		case number == streamsField:
			if summary.streamCount++; !bytes.Equal(data[:valueBytes], previousStream) {
				summary.streamRunCount++
			}
			previousStream = data[:valueBytes]
		case number == expectedVersionsField:
			summary.expectedVersionCount++
		case number == tenantField && wireType == protowire.BytesType:
			summary.tenantName, _ = protowire.ConsumeBytes(data)
		case number == tenantIDField && wireType == protowire.VarintType:
			summary.tenantID, _ = protowire.ConsumeVarint(data)
		case number == requestIDField && wireType == protowire.VarintType:
			summary.requestID, _ = protowire.ConsumeVarint(data)
		}
		summary.fieldCount++
		data = data[valueBytes:]
	}
	return summary, true
}

// decodeAppend decodes data into request, which then aliases it. It checks the counts first,
// because a 2-byte field decodes to 24 bytes or more.
func decodeAppend(data []byte, summary appendSummary, request *fairlogv1.AppendRequest) *fairlogv1.Failure {
	if failure := validateCounts(summary.recordCount, summary.headerCount); failure != nil {
		return failure
	}
	if failure := fairlogv1.ValidateStreamCounts(summary.recordCount, summary.streamCount, summary.expectedVersionCount); failure != nil {
		return failure
	}
	if err := request.UnmarshalVTUnsafe(data); err != nil {
		return newInvalidArgument("malformed AppendRequest: %s", formatError(err))
	}
	return nil
}

func validateCounts(recordCount, headerCount int) *fairlogv1.Failure {
	switch {
	case recordCount == 0:
		return newInvalidArgument("records is empty: an append has 1 to %d records", fairlogv1.MaxRecordCount)
	case recordCount > fairlogv1.MaxRecordCount:
		return newTooLarge("append has %d records, above the limit of %d", recordCount, fairlogv1.MaxRecordCount)
	case headerCount > fairlogv1.MaxHeaderCount:
		return newTooLarge("append has %d headers, above the limit of %d", headerCount, fairlogv1.MaxHeaderCount)
	}
	return nil
}

// selectKey appends the one of a key's two fields that is set to the empty buffer. It returns nil if neither is.
func selectKey(buffer []byte, fieldName, text string, binary []byte) ([]byte, *fairlogv1.Failure) {
	switch keyBytes := len(text) + len(binary); {
	case keyBytes == 0:
		return nil, nil
	case text != "" && len(binary) > 0:
		return nil, newInvalidArgument("%s and binary_%[1]s are both set", fieldName)
	case keyBytes > fairlogv1.MaxKeyBytes:
		return nil, newInvalidArgument("%s has %d bytes, above the limit of %d", fieldName, keyBytes, fairlogv1.MaxKeyBytes)
	}
	return append(append(buffer, text...), binary...), nil
}

func selectIdempotencyKey(buffer []byte, text string, binary []byte) ([]byte, *fairlogv1.Failure) {
	key, failure := selectKey(buffer, "idempotency_key", text, binary)
	if failure == nil && key == nil {
		return nil, newInvalidArgument("idempotency_key is empty: expected 1 to %d bytes", fairlogv1.MaxKeyBytes)
	}
	return key, failure
}

// convertFirstSentTime returns Unix nanoseconds, or 0 if timestamp is unset or zero.
func convertFirstSentTime(timestamp *timestamppb.Timestamp) (int64, *fairlogv1.Failure) {
	seconds, nanoseconds := timestamp.GetSeconds(), int64(timestamp.GetNanos())
	if seconds < 0 || seconds > maxUnixSeconds || nanoseconds < 0 || nanoseconds >= int64(time.Second) {
		return 0, newInvalidArgument("first_sent_time is %d s and %d ns: expected a time from 1970 to 2262", seconds, nanoseconds)
	}
	return seconds*int64(time.Second) + nanoseconds, nil
}

// convertEnvelope validates everything in request but its tenant and records, and copies it to converted, which has its
// RecordCount. headerBytes includes the cost of streams.
func convertEnvelope(request *fairlogv1.AppendRequest, converted *nodeapi.Append) (headerBytes int, failure *fairlogv1.Failure) {
	if len(request.StreamIdempotencyKey) > 0 {
		if request.IdempotencyKey != "" || len(request.BinaryIdempotencyKey) > 0 {
			return 0, newInvalidArgument("stream_idempotency_key and another idempotency key are both set")
		}
		request.BinaryIdempotencyKey, request.StreamIdempotencyKey = request.StreamIdempotencyKey, nil
	}
	if converted.Streams, failure = nodeapi.NewAppendStreams(int(converted.RecordCount), request.Streams, request.ExpectedVersions); failure != nil {
		return 0, failure
	}
	if converted.Key, failure = selectIdempotencyKey(converted.Key[:0], request.IdempotencyKey, request.BinaryIdempotencyKey); failure != nil {
		return 0, failure
	}
	if converted.AfterKey, failure = selectKey(converted.AfterKey[:0], "after_key", request.AfterKey, request.BinaryAfterKey); failure != nil {
		return 0, failure
	}
	if string(converted.AfterKey) == string(converted.Key) {
		return 0, newInvalidArgument("after_key equals idempotency_key")
	}
	if converted.FirstSentTime, failure = convertFirstSentTime(request.FirstSentTime); failure != nil {
		return 0, failure
	}
	if converted.FirstSentTime == 0 {
		converted.FirstSentTime = findCreationTime(converted.Key)
	}
	if len(request.Headers) > 0 {
		for name, value := range request.Headers {
			if !utf8.ValidString(name) || !utf8.ValidString(value) {
				return 0, newInvalidArgument("header %.64q is not UTF-8", name)
			}
			headerBytes += len(name) + len(value)
		}
		if headerBytes > fairlogv1.MaxHeaderBytes {
			return 0, newTooLarge("headers have %d bytes, above the limit of %d", headerBytes, fairlogv1.MaxHeaderBytes)
		}
		converted.Headers = record.EncodeHeaders(request.Headers)
	}
	converted.RequestID = request.RequestId
	converted.HasExpectedOffset, converted.ExpectedOffset = request.ExpectedOffset != nil, request.GetExpectedOffset()
	converted.LogEpoch = request.LogEpoch
	converted.AfterLogEpoch, converted.AfterOffset = request.AfterLogEpoch, request.AfterOffset
	converted.FenceToken = request.FenceToken
	converted.Timeout = time.Duration(request.TimeoutMs) * time.Millisecond
	return headerBytes + converted.Streams.GetCostBytes(), nil
}

// convertAppend validates everything in request but its tenant, fills converted as for a point
// append, and reports whether the append is in the bulk class.
func convertAppend(request *fairlogv1.AppendRequest, converted *nodeapi.Append) (isBulk bool, failure *fairlogv1.Failure) {
	if failure := validateCounts(len(request.Records), len(request.Headers)); failure != nil {
		return false, failure
	}
	converted.Records, converted.RecordCount = request.Records, uint32(len(request.Records))
	headerBytes, failure := convertEnvelope(request, converted)
	if failure != nil {
		return false, failure
	}
	payloadBytes := 0
	for _, data := range request.Records {
		payloadBytes += len(data)
	}
	if payloadBytes > fairlogv1.MaxPayloadBytes {
		return false, newTooLarge("records have %d bytes, above the limit of %d per append", payloadBytes, fairlogv1.MaxPayloadBytes)
	}
	digest, bodyBytes := record.DigestRecords(request.Records)
	converted.Digest, converted.BodyBytes = digest, uint32(bodyBytes)
	return request.Bulk || fairlogv1.ComputeCost(payloadBytes+headerBytes, len(request.Records)) > fairlogv1.MaxPointCost, nil
}
