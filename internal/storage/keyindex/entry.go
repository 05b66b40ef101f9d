package keyindex

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

const (
	minEntryBytes = 16 + 8
	maxEntryBytes = minEntryBytes + 8 + 8 + 4
	// entryPaddingBytes must follow an encoded entry in its buffer: fields are accessed 8 bytes at a time.
	entryPaddingBytes = 8
)

// entry is a key's hash with its value.
type entry struct {
	hash  Hash
	value Value
}

// bounds holds inclusive limits of the fields of a set of entries. They need not be tight.
type bounds struct {
	minTime, maxTime     int64
	minOffset, maxOffset uint64
	prefixes             prefixRange
	minCount, maxCount   uint32
}

var emptyBounds = bounds{
	minTime: math.MaxInt64, maxTime: math.MinInt64,
	minOffset: math.MaxUint64, prefixes: emptyPrefixRange, minCount: math.MaxUint32,
}

func (b *bounds) includeValue(value *Value) {
	b.minTime, b.maxTime = min(b.minTime, value.CommitTime), max(b.maxTime, value.CommitTime)
	b.minOffset, b.maxOffset = min(b.minOffset, value.FirstOffset), max(b.maxOffset, value.FirstOffset)
	b.minCount, b.maxCount = min(b.minCount, value.RecordCount), max(b.maxCount, value.RecordCount)
}

// includeBounds widens b to cover other, which must not be empty.
func (b *bounds) includeBounds(other *bounds) {
	b.includeValue(&Value{CommitTime: other.minTime, FirstOffset: other.minOffset, RecordCount: other.minCount})
	b.includeValue(&Value{CommitTime: other.maxTime, FirstOffset: other.maxOffset, RecordCount: other.maxCount})
	b.prefixes.includeRange(other.prefixes)
}

// appendEncoded omits the low words of the prefixes.
func (b *bounds) appendEncoded(buffer []byte) []byte {
	return codec.AppendUvarints(buffer,
		uint64(b.minTime), uint64(b.maxTime-b.minTime), b.minOffset, b.maxOffset-b.minOffset,
		uint64(b.minCount), uint64(b.maxCount-b.minCount), b.prefixes.first.high, b.prefixes.last.high-b.prefixes.first.high)
}

func readBounds(reader *codec.Reader) (b bounds) {
	b.minTime = int64(reader.ReadUvarint())
	b.maxTime = b.minTime + int64(reader.ReadUvarint())
	b.minOffset = reader.ReadUvarint()
	b.maxOffset = b.minOffset + reader.ReadUvarint()
	b.minCount = uint32(reader.ReadUvarint())
	b.maxCount = b.minCount + uint32(reader.ReadUvarint())
	b.prefixes.first.high = reader.ReadUvarint()
	b.prefixes.last = Prefix{b.prefixes.first.high + reader.ReadUvarint(), math.MaxUint64}
	return b
}

// entryCodec encodes entries at a fixed size. Each field with bounds is stored as the difference
// from its minimum, in the fewest bytes that hold its range.
type entryCodec struct {
	base                               Value
	timeBytes, offsetBytes, countBytes int
	entryBytes                         int
}

func newEntryCodec(b *bounds) entryCodec {
	c := entryCodec{
		base:        Value{CommitTime: b.minTime, FirstOffset: b.minOffset, RecordCount: b.minCount},
		timeBytes:   (bits.Len64(uint64(b.maxTime-b.minTime)) + 7) / 8,
		offsetBytes: (bits.Len64(b.maxOffset-b.minOffset) + 7) / 8,
		countBytes:  (bits.Len32(b.maxCount-b.minCount) + 7) / 8,
	}
	c.entryBytes = minEntryBytes + c.timeBytes + c.offsetBytes + c.countBytes
	return c
}

// encodeEntry writes source at the start of buffer. It may write zeros to the padding.
func (c *entryCodec) encodeEntry(buffer []byte, source *entry) {
	binary.LittleEndian.PutUint64(buffer, source.hash[0])
	binary.LittleEndian.PutUint64(buffer[8:], source.hash[1])
	binary.LittleEndian.PutUint64(buffer[16:], source.value.Digest)
	binary.LittleEndian.PutUint64(buffer[24:], uint64(source.value.CommitTime-c.base.CommitTime))
	binary.LittleEndian.PutUint64(buffer[24+c.timeBytes:], source.value.FirstOffset-c.base.FirstOffset)
	binary.LittleEndian.PutUint32(buffer[24+c.timeBytes+c.offsetBytes:], source.value.RecordCount-c.base.RecordCount)
}

func (c *entryCodec) decodeEntry(buffer []byte, destination *entry) {
	destination.hash = decodeHash(buffer)
	destination.value = Value{
		Digest:      binary.LittleEndian.Uint64(buffer[16:]),
		CommitTime:  c.base.CommitTime + int64(readField(buffer[24:], c.timeBytes)),
		FirstOffset: c.base.FirstOffset + readField(buffer[24+c.timeBytes:], c.offsetBytes),
		RecordCount: c.base.RecordCount + uint32(readField(buffer[24+c.timeBytes+c.offsetBytes:], c.countBytes)),
	}
}

func decodeHash(buffer []byte) Hash {
	return Hash{binary.LittleEndian.Uint64(buffer), binary.LittleEndian.Uint64(buffer[8:])}
}

func readField(buffer []byte, sizeBytes int) uint64 {
	return binary.LittleEndian.Uint64(buffer) & (1<<(8*uint(sizeBytes)) - 1)
}
