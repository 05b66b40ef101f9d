package server

import (
	"bytes"
	"slices"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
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

func sumStoredBytes(appends []record.Append) (storedBytes int) {
	for index := range appends {
		storedBytes += len(appends[index].Key) + len(appends[index].Headers) + len(appends[index].Body)
	}
	return storedBytes
}

// detachAppends copies the appends of result if they can keep far more memory reachable than their own. They are
// a prefix of readBytes in one buffer, or lie in blocks of the archive or of a prefetch.
func detachAppends(result *nodeapi.ReadResult, readBytes int) {
	const blockBytes = 1 << 20
	keptBytes := sumStoredBytes(result.Appends)
	if keptBytes >= max(blockBytes/2, readBytes-readBytes/8) {
		return
	}
	buffer := make([]byte, 0, keptBytes)
	result.Appends = slices.Clone(result.Appends) // The engine's are read-only.
	for index := range result.Appends {
		stored := &result.Appends[index]
		for _, field := range [...]*[]byte{&stored.Key, &stored.Headers, &stored.Body} {
			buffer = append(buffer, *field...)
			*field = slices.Clip(buffer[len(buffer)-len(*field):])
		}
	}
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
