package server

import (
	"bytes"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// oversizedField is a field of an AppendBatch with more than maxPointRequestBytes. It is skipped as it arrives.
type oversizedField struct {
	isAppend       bool
	summary        appendSummary // Has the tenantName and the requestID of an append.
	remainingBytes int
	skippedBytes   int // The start of remainingBytes that is not parsed.
}

// parseBytesHeader returns the sizes of the header and the value of a length-delimited field that starts data.
// headerBytes is 0 for any other field, and for an incomplete header.
func parseBytesHeader(data []byte) (number protowire.Number, headerBytes, valueBytes int) {
	number, wireType, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 || wireType != protowire.BytesType {
		return 0, 0, 0
	}
	length, lengthBytes := protowire.ConsumeVarint(data[tagBytes:])
	if lengthBytes < 0 {
		return 0, 0, 0
	}
	return number, tagBytes + lengthBytes, int(min(length, math.MaxInt32))
}

// findOversizedField returns the field that starts data and the bytes after its header, or else nil and data.
func findOversizedField(data []byte) (_ *oversizedField, rest []byte) {
	number, headerBytes, valueBytes := parseBytesHeader(data)
	if valueBytes <= maxPointRequestBytes {
		return nil, data
	}
	field := &oversizedField{isAppend: number == appendsField, remainingBytes: valueBytes}
	if !field.isAppend {
		field.skippedBytes = valueBytes
	}
	return field, data[headerBytes:]
}

// skipBytes advances past the start of data, and returns what follows the field or needs more bytes to be parsed.
// ok is false if the append is malformed.
func (f *oversizedField) skipBytes(data []byte, account *tenantlimit.Account) (rest []byte, ok bool) {
	for f.remainingBytes > 0 && len(data) > 0 {
		if f.skippedBytes == 0 {
			prefixBytes := min(f.remainingBytes, tenantPrefixBytes)
			if len(data) < prefixBytes {
				break
			}
			account.ChargeWork(tenantlimit.FieldWork)
			if f.skippedBytes = f.scanField(data[:prefixBytes]); f.skippedBytes <= 0 || f.skippedBytes > f.remainingBytes {
				return nil, false
			}
		}
		byteCount := min(f.skippedBytes, len(data))
		data, f.skippedBytes, f.remainingBytes = data[byteCount:], f.skippedBytes-byteCount, f.remainingBytes-byteCount
	}
	return data, true
}

// scanField adds the field of an AppendRequest that starts with prefix to the summary. It returns the field's size,
// which is not positive if the field is malformed.
func (f *oversizedField) scanField(prefix []byte) (fieldBytes int) {
	if number, headerBytes, valueBytes := parseBytesHeader(prefix); headerBytes > 0 {
		if fieldBytes = headerBytes + valueBytes; number == tenantField && fieldBytes <= len(prefix) {
			f.summary.tenantName = bytes.Clone(prefix[headerBytes:fieldBytes])
		}
		return fieldBytes
	}
	if startsWithGroup(prefix) {
		return 0
	}
	number, wireType, fieldBytes := protowire.ConsumeField(prefix)
	if fieldBytes > 0 && number == requestIDField && wireType == protowire.VarintType {
		summary, _ := scanAppend(prefix[:fieldBytes])
		f.summary.requestID = summary.requestID
	}
	return fieldBytes
}
