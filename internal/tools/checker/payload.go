package checker

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// payloadIDBytes is the size of the payload number that starts each record.
const payloadIDBytes = 8

// formatKey returns the idempotency key with a number. Some keys are not UTF-8, and some have the
// maximum length and differ only in their last bytes.
func formatKey(key uint64) string {
	digits := strconv.FormatUint(key, 10)
	switch {
	case key == 0:
		return ""
	case key%16 == 1:
		return "\xff\x00" + digits
	case key%16 == 2:
		return strings.Repeat("k", 255-len(digits)) + digits
	default:
		return "key-" + digits
	}
}

// parseKey inverts formatKey. It returns 0 for any other text.
func parseKey(text string) uint64 {
	key, err := strconv.ParseUint(text[len(strings.TrimRight(text, "0123456789")):], 10, 64)
	if err != nil || formatKey(key) != text {
		return 0
	}
	return key
}

// encodeKey returns the values of a key's string field and binary field.
func encodeKey(key uint64) (string, []byte) {
	text := formatKey(key)
	if utf8.ValidString(text) {
		return text, nil
	}
	return "", []byte(text)
}

// getPayloadShape derives the size of an append from its number. About 1% are above the bulk threshold.
func getPayloadShape(payload uint64) (recordCount uint32, recordBytes int) {
	variation := int(payload >> 32)
	switch class := payload % 2000; {
	case class == 0:
		return 3, 300_000 + variation%500_000
	case class < 20:
		return uint32(20 + variation%40), 3500
	case class < 600:
		return uint32(2 + variation%6), payloadIDBytes + variation%300
	default:
		return 1, payloadIDBytes + variation%1000
	}
}

func makeRecord(payload uint64, index uint32) []byte {
	_, recordBytes := getPayloadShape(payload)
	source := rand.NewPCG(payload, uint64(index))
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, recordBytes+8), payload)
	for len(data) < recordBytes {
		data = binary.LittleEndian.AppendUint64(data, source.Uint64())
	}
	return data[:recordBytes]
}

func makeHeaders(payload uint64) map[string]string {
	if payload%7 != 0 {
		return nil
	}
	return map[string]string{"payload": strconv.FormatUint(payload, 10)}
}

// makeAppendRequest returns the request that operation describes, and sets operation.RecordCount.
func makeAppendRequest(operation *history.Operation) *fairlogv1.AppendRequest {
	request := &fairlogv1.AppendRequest{
		Tenant: operation.Tenant, Headers: makeHeaders(operation.Payload), Bulk: operation.Payload%53 == 0,
		ExpectedOffset: operation.ExpectedOffset, FenceToken: operation.FenceToken,
	}
	request.IdempotencyKey, request.BinaryIdempotencyKey = encodeKey(operation.Key)
	if !operation.IsPipelined {
		request.AfterKey, request.BinaryAfterKey = encodeKey(operation.AfterKey)
	}
	operation.RecordCount, _ = getPayloadShape(operation.Payload)
	for index := range operation.RecordCount {
		request.Records = append(request.Records, makeRecord(operation.Payload, index))
	}
	addStreams(request, operation)
	return request
}

// identifyPayload returns the number of the payload that has exactly this record at its index, or 0.
func identifyPayload(record *fairlogv1.Record) uint64 {
	if len(record.Data) < payloadIDBytes {
		return 0
	}
	payload := binary.LittleEndian.Uint64(record.Data)
	if !bytes.Equal(record.Data, makeRecord(payload, uint32(record.Offset-record.AppendFirstOffset))) ||
		!maps.Equal(record.Headers, makeHeaders(payload)) {
		return 0
	}
	return payload
}

// summarizeRecords compares every byte of records with the payloads, and returns their runs.
func summarizeRecords(records []*fairlogv1.Record) []history.RecordRun {
	futureTime := time.Now().Add(time.Minute)
	var runs []history.RecordRun
	for _, record := range records {
		run := history.RecordRun{
			Offset: record.Offset, Count: 1, DataBytes: len(record.Data),
			Key: parseKey(record.IdempotencyKey + string(record.BinaryIdempotencyKey)), Payload: identifyPayload(record),
			CommitTime: record.CommitTime.AsTime().UnixNano(), IsFutureDated: record.CommitTime.AsTime().After(futureTime),
			AppendFirstOffset: record.AppendFirstOffset, AppendRecordCount: record.AppendRecordCount,
		}
		if record.Stream != "" || record.StreamVersion != 0 {
			run.Positions = string(history.AppendPosition(nil, parseStream(record.Stream), record.StreamVersion))
		}
		if len(runs) > 0 {
			last, merged := &runs[len(runs)-1], run
			merged.Offset, merged.Count, merged.DataBytes = run.Offset-uint64(last.Count), last.Count, last.DataBytes
			if merged.Positions = last.Positions; merged == *last {
				last.Count, last.DataBytes, last.Positions = last.Count+1, last.DataBytes+run.DataBytes, last.Positions+run.Positions
				continue
			}
		}
		runs = append(runs, run)
	}
	return runs
}
