package server

import (
	"maps"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// Field numbers of ReadResponse.records, TailResponse.records, Record.offset, Record.data, Record.headers and a map entry.
	readRecordsField   = 1
	tailRecordsField   = 2
	recordOffsetField  = 1
	recordDataField    = 2
	recordHeadersField = 7
	entryKeyField      = 1
	entryValueField    = 2

	// minAliasedBytes is the size from which a record's data is sent without a copy. The runtime cannot
	// preempt a copy, so one of 16 MiB would prolong a stop of all goroutines for garbage collection.
	minAliasedBytes = 4 << 10
	// pageBufferBytes bounds one allocation for the same reason. A page can have hundreds.
	pageBufferBytes = 256 << 10
	// maxRecordMemoryBytes bounds the memory of an encoded record without its data. Records whose key and headers
	// would exceed it refer to one encoding of those.
	maxRecordMemoryBytes = 128
	maxRecordHeaderBytes = 24 // The encoding that precedes a record's data.
	// minTrackedBytes is above the capacity up to which gRPC does not report that it has written a buffer.
	minTrackedBytes = 2 << 10
)

type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// appendMessage appends the encoding of message, which has sizeBytes.
func appendMessage(buffer []byte, message sizedMessage, sizeBytes int) []byte {
	buffer = slices.Grow(buffer, sizeBytes)[:len(buffer)+sizeBytes]
	_, _ = message.MarshalToSizedBufferVT(buffer) // It fills the end of the buffer, and no field of the API can fail.
	return buffer
}

func appendFieldHeader(buffer []byte, field protowire.Number, sizeBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(sizeBytes))
}

// appendRecordFields appends the encoding of record, with sorted headers, so that it is deterministic.
func appendRecordFields(buffer []byte, record *fairlogv1.Record) []byte {
	headers := record.Headers
	if len(headers) <= 1 {
		return appendMessage(buffer, record, record.SizeVT())
	}
	record.Headers = nil
	buffer, record.Headers = appendMessage(buffer, record, record.SizeVT()), headers
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		value := headers[name]
		entryBytes := protowire.SizeTag(entryKeyField) + protowire.SizeBytes(len(name)) + protowire.SizeTag(entryValueField) + protowire.SizeBytes(len(value))
		buffer = append(appendFieldHeader(appendFieldHeader(buffer, recordHeadersField, entryBytes), entryKeyField, len(name)), name...)
		buffer = append(appendFieldHeader(buffer, entryValueField, len(value)), value...)
	}
	return buffer
}

// repeatsAppendFields reports whether record differs from previous, which may be nil, only in its offset and data.
// A record has all of its append's headers or none.
func repeatsAppendFields(record, previous *fairlogv1.Record) bool {
	isSameAppend := previous != nil && record.AppendFirstOffset == previous.AppendFirstOffset
	return isSameAppend && record.Stream == "" && len(record.Headers) == len(previous.Headers)
}

// pageEncoder builds a message from copied and aliased parts.
type pageEncoder struct {
	parts       mem.BufferSlice
	buffer      []byte // The copies since the last part.
	bufferBytes int    // The size of each new buffer.
}

func (e *pageEncoder) copyBytes(data []byte) {
	if len(e.buffer)+len(data) > cap(e.buffer) {
		e.parts, e.buffer = append(e.parts, mem.SliceBuffer(e.buffer)), make([]byte, 0, e.bufferBytes)
	}
	e.buffer = append(e.buffer, data...)
}

func (e *pageEncoder) aliasBuffer(data mem.Buffer) {
	e.parts, e.buffer = append(e.parts, mem.SliceBuffer(e.buffer), data), e.buffer[len(e.buffer):]
}

// encodePage returns the encoding of envelope with records in recordsField. It clears fields of the records.
// With omitsRepeats, a record for which repeatsAppendFields is true has only its offset and data.
func encodePage(records []*fairlogv1.Record, recordsField protowire.Number, envelope sizedMessage, omitsRepeats bool) *trackedMessage {
	copiedBytes := minTrackedBytes
	for _, record := range records {
		copiedBytes += min(recordOverheadBytes+len(record.IdempotencyKey), maxRecordMemoryBytes)
		if len(record.Data) < minAliasedBytes {
			copiedBytes += len(record.Data)
		}
	}
	bufferBytes := min(copiedBytes, pageBufferBytes)
	encoder := pageEncoder{buffer: make([]byte, 0, bufferBytes), bufferBytes: bufferBytes}
	var (
		previous      *fairlogv1.Record
		appendFields  []byte
		aliasedFields mem.Buffer // A copy of appendFields, or nil if each record gets its own.
		headerBuffer  [maxRecordHeaderBytes]byte
	)
	for _, record := range records {
		offset, data := record.Offset, record.Data
		if !repeatsAppendFields(record, previous) {
			record.Offset, record.Data, previous = 0, nil, record
			appendFields, aliasedFields = appendRecordFields(appendFields[:0], record), nil
			if maxRecordHeaderBytes+len(appendFields) > maxRecordMemoryBytes {
				aliasedFields = mem.SliceBuffer(slices.Clone(appendFields))
			}
		} else if omitsRepeats {
			appendFields, aliasedFields = appendFields[:0], nil
		}
		sizeBytes := protowire.SizeTag(recordOffsetField) + protowire.SizeVarint(offset) +
			protowire.SizeTag(recordDataField) + protowire.SizeBytes(len(data)) + len(appendFields)
		header := appendFieldHeader(headerBuffer[:0], recordsField, sizeBytes)
		header = protowire.AppendVarint(protowire.AppendTag(header, recordOffsetField, protowire.VarintType), offset)
		encoder.copyBytes(appendFieldHeader(header, recordDataField, len(data)))
		if len(data) < minAliasedBytes {
			encoder.copyBytes(data)
		} else {
			encoder.aliasBuffer(mem.SliceBuffer(data))
		}
		if aliasedFields == nil {
			encoder.copyBytes(appendFields)
		} else {
			encoder.aliasBuffer(aliasedFields)
		}
	}
	end := appendMessage(slices.Grow(encoder.buffer, minTrackedBytes), envelope, envelope.SizeVT())
	return &trackedMessage{prefix: encoder.parts, data: end, written: make(chan struct{}, 1)}
}
