// Package record defines the stored form of an append, which is the same in the WAL, in compacted
// files and between nodes.
//
// Format version 1, with little-endian fixed-size fields:
//
//	checksum      4 bytes  CRC-32C of the rest of the envelope
//	commit time   8 bytes  Unix nanoseconds
//	digest        8 bytes  XXH64 of the body
//	first offset  uvarint
//	first byte    uvarint  sum of the stored sizes of the log's earlier appends
//	record count  uvarint
//	body size     uvarint
//	key           uvarint size, bytes
//	headers       uvarint size, then for each header: uvarint size, name, uvarint size, value
//	body          for each record: uvarint size, bytes
//
// The envelope is everything before the body.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// ErrCorrupt matches every decoding error of this package.
var ErrCorrupt = errors.New("corrupt append")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append is one stored append. After decoding, its slices alias the input.
type Append struct {
	CommitTime  int64
	Digest      uint64
	FirstOffset uint64
	FirstByte   uint64
	RecordCount uint32
	BodyBytes   uint32
	Key         []byte
	Headers     []byte // The result of EncodeHeaders, and then of AppendStreams if the records have streams.
	Body        []byte // Nil after DecodeEnvelope.
}

// GetEndOffset returns the offset after the append's last record.
func (a *Append) GetEndOffset() uint64 { return a.FirstOffset + uint64(a.RecordCount) }

// GetStoredSize returns the size of the envelope and body.
func (a *Append) GetStoredSize() int {
	size := 20 + len(a.Key) + len(a.Headers) + int(a.BodyBytes)
	for _, value := range [...]uint64{a.FirstOffset, a.FirstByte, uint64(a.RecordCount), uint64(a.BodyBytes), uint64(len(a.Key)), uint64(len(a.Headers))} {
		size += (bits.Len64(value|1) + 6) / 7
	}
	return size
}

// EncodeEnvelope appends the envelope of a to buffer.
func (a *Append) EncodeEnvelope(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(a.CommitTime))
	buffer = binary.LittleEndian.AppendUint64(buffer, a.Digest)
	buffer = codec.AppendUvarints(buffer, a.FirstOffset, a.FirstByte, uint64(a.RecordCount), uint64(a.BodyBytes))
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, a.Key), a.Headers)
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+4:], castagnoli))
	return buffer
}

// DecodeEnvelope verifies and decodes the envelope at the start of data, and returns its size.
func DecodeEnvelope(data []byte) (Append, int, error) {
	reader := codec.NewReader(data)
	checksum := reader.ReadUint32()
	decoded := Append{
		CommitTime:  int64(reader.ReadUint64()),
		Digest:      reader.ReadUint64(),
		FirstOffset: reader.ReadUvarint(),
		FirstByte:   reader.ReadUvarint(),
		RecordCount: uint32(reader.ReadUvarint()),
		BodyBytes:   uint32(reader.ReadUvarint()),
		Key:         reader.ReadBytes(),
		Headers:     reader.ReadBytes(),
	}
	size := len(data) - reader.Len()
	if reader.Err() != nil || crc32.Checksum(data[4:size], castagnoli) != checksum {
		return Append{}, 0, fmt.Errorf("%w: envelope is truncated or fails its checksum", ErrCorrupt)
	}
	return decoded, size, nil
}

// Decode verifies and decodes the append at the start of data, and returns its stored size.
func Decode(data []byte) (Append, int, error) {
	decoded, size, err := DecodeEnvelope(data)
	if err != nil {
		return Append{}, 0, err
	}
	end := size + int(decoded.BodyBytes)
	if end > len(data) || xxhash.Sum64(data[size:end]) != decoded.Digest {
		return Append{}, 0, fmt.Errorf("%w: body at offset %d is truncated or fails its digest", ErrCorrupt, decoded.FirstOffset)
	}
	decoded.Body = data[size:end:end]
	return decoded, end, nil
}

// SplitVerified decodes consecutive stored appends whose bodies have already been verified.
func SplitVerified(data []byte) ([]Append, error) { return AppendVerified(nil, data) }

// AppendVerified appends the result of SplitVerified to appends.
func AppendVerified(appends []Append, data []byte) ([]Append, error) {
	for len(data) > 0 {
		decoded, size, err := DecodeEnvelope(data)
		if err != nil {
			return nil, err
		}
		end := size + int(decoded.BodyBytes)
		if end > len(data) {
			return nil, fmt.Errorf("%w: body at offset %d is truncated", ErrCorrupt, decoded.FirstOffset)
		}
		decoded.Body = data[size:end:end]
		appends, data = append(appends, decoded), data[end:]
	}
	return appends, nil
}

// EncodeBody appends the body that holds records to buffer.
func EncodeBody(buffer []byte, records [][]byte) []byte {
	for _, data := range records {
		buffer = codec.AppendBytes(buffer, data)
	}
	return buffer
}

// DigestRecords returns the digest and size of the body that holds records, without building it.
func DigestRecords(records [][]byte) (digest uint64, bodyBytes int) {
	var hash xxhash.Digest
	hash.Reset()
	var prefix [binary.MaxVarintLen64]byte
	for _, data := range records {
		prefixBytes := binary.PutUvarint(prefix[:], uint64(len(data)))
		_, _ = hash.Write(prefix[:prefixBytes])
		_, _ = hash.Write(data)
		bodyBytes += prefixBytes + len(data)
	}
	return hash.Sum64(), bodyBytes
}

// IterateRecords yields the offset and data of each record in a.Body.
func (a *Append) IterateRecords() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		reader := codec.NewReader(a.Body)
		for offset := a.FirstOffset; reader.Len() > 0; offset++ {
			if !yield(offset, reader.ReadBytes()) {
				return
			}
		}
	}
}

// EncodeHeaders returns the stored form of headers, sorted by name, or nil if there are none.
func EncodeHeaders(headers map[string]string) []byte {
	if len(headers) == 0 {
		return nil
	}
	var buffer []byte
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, []byte(name)), []byte(headers[name]))
	}
	return buffer
}

// DecodeHeaders is the inverse of EncodeHeaders. It ignores streams.
func DecodeHeaders(encoded []byte) map[string]string {
	if encoded, _ = SplitHeaders(encoded); len(encoded) == 0 {
		return nil
	}
	headers := map[string]string{}
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		name := string(reader.ReadBytes())
		headers[name] = string(reader.ReadBytes())
	}
	return headers
}
