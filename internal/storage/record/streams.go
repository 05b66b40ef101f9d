package record

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// streamsName is the name of the last entry of Append.Headers if the records have streams. It is not UTF-8, so no header
// has it. The entry's value is:
//
//	stream count  uvarint
//	streams       for each: uvarint size, name, uvarint version of its first record in the append
//	indexes       for each record: 1 byte, the index of its stream
//
// With digestedStreamsName instead, as from format version 5, the append's key digest covers its streams.
const streamsName, digestedStreamsName = "\xff\x01", "\xff\x02"

// StreamRange is the records that one append adds to one stream.
type StreamRange struct {
	Name         []byte
	FirstVersion uint64
	RecordCount  uint64 // Set by DecodeStreams.
}

// StreamPosition identifies a record in its stream.
type StreamPosition struct {
	Name    string
	Version uint64
}

// AppendStreams appends the streams of an append to headers, a result of EncodeHeaders. indexes has each record's index in ranges.
func AppendStreams(headers []byte, ranges []StreamRange, indexes []byte, isDigested bool) []byte {
	name := streamsName
	if isDigested {
		name = digestedStreamsName
	}
	var buffer [256]byte
	value := binary.AppendUvarint(buffer[:0], uint64(len(ranges)))
	for _, r := range ranges {
		value = binary.AppendUvarint(codec.AppendBytes(value, r.Name), r.FirstVersion)
	}
	headers = slices.Grow(headers, 1+len(name)+binary.MaxVarintLen32+len(value)+len(indexes))
	headers = binary.AppendUvarint(codec.AppendBytes(headers, []byte(name)), uint64(len(value)+len(indexes)))
	return append(append(headers, value...), indexes...)
}

// SplitHeaders divides Append.Headers into the result of EncodeHeaders and the encoded streams, which are nil if there are none.
func SplitHeaders(encoded []byte) (headers, streams []byte) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		start := len(encoded) - reader.Len()
		if name, value := reader.ReadBytes(), reader.ReadBytes(); string(name) == streamsName || string(name) == digestedStreamsName {
			return encoded[:start], value
		}
	}
	return encoded, nil
}

// HasStreams reports whether the records of a have streams.
func (a *Append) HasStreams() bool {
	_, streams := SplitHeaders(a.Headers)
	return streams != nil
}

// HasDigestedStreams reports whether the key digest of a covers streams.
func (a *Append) HasDigestedStreams() bool {
	headers, streams := SplitHeaders(a.Headers)
	return streams != nil && string(a.Headers[len(headers)+1:][:len(digestedStreamsName)]) == digestedStreamsName
}

// ComputeKeyDigest returns the digest that is stored with the key of a, whose streams must be valid.
func (a *Append) ComputeKeyDigest() uint64 {
	if len(a.Headers) == 0 || !a.HasDigestedStreams() {
		return a.Digest
	}
	var buffer [4]StreamRange
	ranges, indexes, _ := a.DecodeStreams(buffer[:0])
	return DigestStreams(a.Digest, ranges, indexes)
}

// DigestStreams combines bodyDigest with the stream name of each record. ranges must be in the order of their first records.
func DigestStreams(bodyDigest uint64, ranges []StreamRange, indexes []byte) uint64 {
	var buffer [256]byte
	encoded := binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer[:0], bodyDigest), uint64(len(ranges)))
	for _, r := range ranges {
		encoded = codec.AppendBytes(encoded, r.Name)
	}
	return xxhash.Sum64(append(encoded, indexes...))
}

// DecodeStreams appends the streams of a to the empty buffer, and returns the index of each record's stream. Both alias a.Headers.
// It returns none if a has none.
func (a *Append) DecodeStreams(buffer []StreamRange) (ranges []StreamRange, indexes []byte, err error) {
	_, encoded := SplitHeaders(a.Headers)
	if encoded == nil {
		return nil, nil, nil
	}
	reader := codec.NewReader(encoded)
	ranges = buffer
	for range min(reader.ReadCount(), math.MaxUint8+1) {
		ranges = append(ranges, StreamRange{Name: reader.ReadBytes(), FirstVersion: reader.ReadUvarint()})
	}
	indexes = reader.PeekRest()
	isValid := reader.Err() == nil && len(indexes) == int(a.RecordCount)
	for _, index := range indexes {
		if isValid = isValid && int(index) < len(ranges); isValid {
			ranges[index].RecordCount++
		}
	}
	for _, r := range ranges {
		isValid = isValid && len(r.Name) > 0 && r.RecordCount > 0 && r.FirstVersion > 0 && r.FirstVersion <= math.MaxInt64
	}
	if !isValid {
		return nil, nil, fmt.Errorf("%w: the streams at offset %d are malformed", ErrCorrupt, a.FirstOffset)
	}
	return ranges, indexes, nil
}

// ListStreamPositions returns the position of each record of a, whose streams must be valid, or nil if it has none.
func (a *Append) ListStreamPositions() []StreamPosition {
	var buffer [4]StreamRange
	ranges, indexes, _ := a.DecodeStreams(buffer[:0])
	if len(ranges) == 0 {
		return nil
	}
	positions := make([]StreamPosition, len(indexes)+len(ranges))
	next := positions[len(indexes):]
	for index, r := range ranges {
		next[index] = StreamPosition{string(r.Name), r.FirstVersion}
	}
	for recordIndex, index := range indexes {
		positions[recordIndex] = next[index]
		next[index].Version++
	}
	return positions[:len(indexes)]
}
