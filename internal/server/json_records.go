package server

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// protojson examines base64 text one rune at a time and copies it twice, which was most of the time of
// a large HTTP request. This file converts the records directly. See journal/request-paths.md.

const (
	jsonWhitespace = " \t\r\n"
	// recordJSONBytes is the usual size of a Record in JSON without its data, key and headers.
	recordJSONBytes = 224
	// jsonPieceBytes is the size from which a response is written.
	jsonPieceBytes = 48 << 10
	// base64ChunkBytes of a record are encoded at a time. base64 does not pad a multiple of 3.
	base64ChunkBytes = 6 << 10
)

// unmarshalAppendJSON has the same results as unmarshal, which is protojson.Unmarshal, and passes it no plain records.
func unmarshalAppendJSON(body []byte, message *fairlogv1.AppendRequest, unmarshal func([]byte, proto.Message) error) error {
	if elements := findRecordsArray(body); elements != nil {
		records, rest, ok := decodeBase64Elements(elements)
		if ok && unmarshal(slices.Concat(body[:len(body)-len(elements)], rest), message) == nil {
			message.Records = records
			return nil
		}
	}
	return unmarshal(body, message)
}

// findRecordsArray returns what follows the opening bracket of the top-level member "records", or nil.
// It does not validate body.
func findRecordsArray(body []byte) []byte {
	depth := 0
	for index := 0; index < len(body); index++ {
		switch body[index] {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case '"':
			if rest, ok := bytes.CutPrefix(body[index:], []byte(`"records"`)); ok && depth == 1 {
				if rest, ok = cutToken(rest, ':'); ok {
					if rest, ok = cutToken(rest, '['); ok {
						return rest
					}
				}
			}
			for index++; index < len(body) && body[index] != '"'; index++ {
				if body[index] == '\\' {
					index++
				}
			}
		}
	}
	return nil
}

// decodeBase64Elements decodes the elements of an array, and returns the text from its closing bracket
// on. ok is false unless there are some, and all are strings of padded standard base64 without escapes.
func decodeBase64Elements(text []byte) (records [][]byte, rest []byte, ok bool) {
	buffer := make([]byte, 0, base64.StdEncoding.DecodedLen(len(text)))
	for hasNext := true; hasNext; text, hasNext = cutToken(text, ',') {
		if text, ok = cutToken(text, '"'); !ok {
			return nil, nil, false
		}
		var encoded []byte
		if encoded, text, ok = bytes.Cut(text, []byte{'"'}); !ok {
			return nil, nil, false
		}
		start := len(buffer)
		var err error
		buffer, err = base64.StdEncoding.AppendDecode(buffer, encoded)
		// The decoder skips line breaks, which JSON does not permit in a string.
		if err != nil || base64.StdEncoding.EncodedLen(len(buffer)-start) != len(encoded) {
			return nil, nil, false
		}
		records = append(records, slices.Clip(buffer[start:]))
	}
	_, ok = cutToken(text, ']')
	return records, text, ok
}

// cutToken skips whitespace, and then token if it is next.
func cutToken(text []byte, token byte) (rest []byte, ok bool) {
	if len(text) > 0 && text[0] == token {
		return text[1:], true
	}
	return bytes.CutPrefix(bytes.TrimLeft(text, jsonWhitespace), []byte{token})
}

// formatReadMembers returns the JSON members of response without its records.
func formatReadMembers(response *fairlogv1.ReadResponse) string {
	return fmt.Sprintf(`"nextOffset":"%d","endOffset":"%d","startOffset":"%d","tenantId":"%d","logEpoch":"%d"`,
		response.NextOffset, response.EndOffset, response.StartOffset, response.TenantId, response.LogEpoch)
}

// recordsJSONPrefix and the result of formatJSONSuffix enclose the records of a response.
const recordsJSONPrefix = `{"records":[`

func formatJSONSuffix(members string) []byte { return []byte("]," + members + "}\n") }

// They are separate, so that an encoder that waits for its client holds no buffer of a whole piece.
var jsonPiecePool, jsonTextPool = sync.Pool{New: newJSONBuffer}, sync.Pool{New: newJSONBuffer}

func newJSONBuffer() any { return new([]byte) }

// writeRecordsJSON writes an object with records, as encodeJSON would but without empty streams, and members,
// in pieces of at least jsonPieceBytes but for the last.
func writeRecordsJSON(writer io.Writer, records []*fairlogv1.Record, members string) error {
	pooled := jsonPiecePool.Get().(*[]byte)
	piece := append((*pooled)[:0], recordsJSONPrefix...)
	defer func() {
		*pooled = piece
		jsonPiecePool.Put(pooled)
	}()
	for encoded := range encodeRecordsJSON(records, true) {
		if piece = append(piece, encoded...); len(piece) >= jsonPieceBytes {
			if _, err := writer.Write(piece); err != nil {
				return err
			}
			piece = piece[:0]
		}
	}
	piece = append(piece, formatJSONSuffix(members)...)
	_, err := writer.Write(piece)
	return err
}

// encodeRecordsJSON is a recordEncoder. Escapes in the key and headers that each record repeats can make its result
// 3,000 times as large as the append.
func encodeRecordsJSON(records []*fairlogv1.Record, isFirst bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var previous *fairlogv1.Record
		pooled, appendFields := jsonTextPool.Get().(*[]byte), make([]byte, 0, recordJSONBytes)
		text := *pooled
		defer func() {
			*pooled = text
			jsonTextPool.Put(pooled)
		}()
		for _, record := range records {
			if text = text[:0]; previous != nil || !isFirst {
				text = append(text, ',')
			}
			if !repeatsAppendFields(record, previous) {
				appendFields = encodeAppendFields(appendFields[:0], record)
			}
			text = append(strconv.AppendUint(append(text, `{"offset":"`...), record.Offset, 10), `","data":"`...)
			for data := range slices.Chunk(record.Data, base64ChunkBytes) {
				if !yield(text) {
					return
				}
				text = base64.StdEncoding.AppendEncode(text[:0], data)
			}
			if text, previous = append(text, `",`...), record; !yield(text) || !yield(appendFields) {
				return
			}
		}
	}
}

// encodeAppendFields appends the members of record without its offset and data, and the closing brace.
func encodeAppendFields(buffer []byte, record *fairlogv1.Record) []byte {
	key, _ := json.Marshal(record.IdempotencyKey) // Strings and maps of them always have an encoding.
	headers := []byte("{}")
	if len(record.Headers) > 0 {
		headers, _ = json.Marshal(record.Headers)
	}
	if record.Stream != "" {
		stream, _ := json.Marshal(record.Stream)
		buffer = fmt.Appendf(buffer, `"stream":%s,"streamVersion":"%d",`, stream, record.StreamVersion)
	}
	buffer = append(append(buffer, `"idempotencyKey":`...), key...)
	buffer = appendTimestamp(append(buffer, `,"commitTime":"`...), record.CommitTime.AsTime())
	buffer = strconv.AppendUint(append(buffer, `","appendFirstOffset":"`...), record.AppendFirstOffset, 10)
	buffer = strconv.AppendUint(append(buffer, `","appendRecordCount":`...), uint64(record.AppendRecordCount), 10)
	buffer = append(append(buffer, `,"headers":`...), headers...)
	return append(base64.StdEncoding.AppendEncode(append(buffer, `,"binaryIdempotencyKey":"`...), record.BinaryIdempotencyKey), `"}`...)
}

// appendTimestamp appends a time in UTC with 0, 3, 6 or 9 decimals, as protojson does.
func appendTimestamp(buffer []byte, instant time.Time) []byte {
	buffer = instant.AppendFormat(buffer, "2006-01-02T15:04:05.000000000")
	for _, suffix := range [...]string{"000", "000", ".000"} {
		buffer = bytes.TrimSuffix(buffer, []byte(suffix))
	}
	return append(buffer, 'Z')
}
