package server

import (
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// Field numbers of ReadResponse.records, TailResponse.records and Record.data.
	readRecordsField = 1
	tailRecordsField = 2
	recordDataField  = 2

	// minAliasedBytes is the size from which a record's data is sent without a copy. The runtime cannot
	// preempt a copy, so one of 16 MiB would prolong a stop of all goroutines for garbage collection.
	minAliasedBytes = 4 << 10
	// pageBufferBytes bounds one allocation for the same reason. A page can have hundreds.
	pageBufferBytes = 256 << 10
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

// encodePage returns the encoding of envelope with records in recordsField. It takes the data out of large records.
func encodePage(records []*fairlogv1.Record, recordsField protowire.Number, envelope sizedMessage) *trackedMessage {
	copiedBytes := minTrackedBytes
	for _, record := range records {
		copiedBytes += recordOverheadBytes + len(record.IdempotencyKey)
		if len(record.Data) < minAliasedBytes {
			copiedBytes += len(record.Data)
		}
	}
	encoded, buffer := &trackedMessage{written: make(chan struct{}, 1)}, make([]byte, 0, min(copiedBytes, pageBufferBytes))
	for _, record := range records {
		var aliased []byte
		if len(record.Data) >= minAliasedBytes {
			aliased, record.Data = record.Data, nil
		}
		sizeBytes := record.SizeVT()
		if len(buffer)+sizeBytes+recordOverheadBytes > cap(buffer) {
			encoded.prefix = append(encoded.prefix, mem.SliceBuffer(buffer))
			buffer = make([]byte, 0, min(2*copiedBytes, pageBufferBytes))
		}
		if aliased == nil {
			buffer = appendMessage(appendFieldHeader(buffer, recordsField, sizeBytes), record, sizeBytes)
			continue
		}
		dataFieldBytes := protowire.SizeTag(recordDataField) + protowire.SizeBytes(len(aliased))
		buffer = appendFieldHeader(buffer, recordsField, sizeBytes+dataFieldBytes)
		buffer = appendFieldHeader(appendMessage(buffer, record, sizeBytes), recordDataField, len(aliased))
		encoded.prefix, buffer = append(encoded.prefix, mem.SliceBuffer(buffer), mem.SliceBuffer(aliased)), buffer[len(buffer):]
	}
	encoded.data = appendMessage(slices.Grow(buffer, minTrackedBytes), envelope, envelope.SizeVT())
	return encoded
}
