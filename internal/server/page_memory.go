package server

import (
	"bytes"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Each record of a response repeats its append's key and headers, but a page holds them once. So a page takes at most
// 24 MiB, and a client that receives one slowly leaves room in tenantlimit.ResponseBytes for any page of another tenant.

// estimateAppendsMemory returns the memory of a page with the records of appends.
func estimateAppendsMemory(appends []record.Append) (memoryBytes int) {
	for index := range appends {
		stored := &appends[index]
		memoryBytes += int(stored.BodyBytes) + int(stored.RecordCount)*maxRecordMemoryBytes + len(stored.Key) + len(stored.Headers)
		if stored.HasStreams() { // Each record then has its own encoding of those.
			memoryBytes += estimateEncodedBytes(stored) - int(stored.BodyBytes)
		}
	}
	return memoryBytes
}

// estimateRecordsMemory returns the memory of a page with records, after compactRecords.
func estimateRecordsMemory(records []*fairlogv1.Record) (memoryBytes int) {
	var previous *fairlogv1.Record
	for _, current := range records {
		if repeatsAppendFields(current, previous) {
			memoryBytes += maxRecordMemoryBytes + len(current.Data)
		} else {
			memoryBytes += maxRecordMemoryBytes + current.SizeVT()
		}
		previous = current
	}
	return memoryBytes
}

// compactRecords copies decoded records out of the message that they alias, with one key and headers for each append.
func compactRecords(records []*fairlogv1.Record) {
	var first *fairlogv1.Record
	for _, current := range records {
		if !repeatsAppendFields(current, first) {
			headers := make(map[string]string, len(current.Headers))
			for name, value := range current.Headers {
				headers[strings.Clone(name)] = strings.Clone(value)
			}
			first = current
			first.Headers, first.IdempotencyKey = headers, strings.Clone(first.IdempotencyKey)
			first.BinaryIdempotencyKey, first.Stream = bytes.Clone(first.BinaryIdempotencyKey), strings.Clone(first.Stream)
		}
		current.Data, current.Headers = bytes.Clone(current.Data), first.Headers
		current.IdempotencyKey, current.BinaryIdempotencyKey = first.IdempotencyKey, first.BinaryIdempotencyKey
	}
}
