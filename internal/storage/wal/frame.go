package wal

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	formatVersion     = 1
	frameHeaderBytes  = 48
	recordHeaderBytes = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frame is a frame in memory. Append or a deferred copy writes the record lengths and payloads; encodeFrame writes
// the missing bytes, in a job, so the loop can read payloads meanwhile.
type frame struct {
	buffer                     *buffer
	position, previousEnd, end uint64
	openedAt                   time.Duration // When its first record was appended.
}

type frameHeader struct {
	previousEnd, syncedPosition uint64
	sizeBytes, recordsChecksum  uint32
}

func computeRecordChecksum(position uint64, payload []byte) uint32 {
	return crc32.Update(uint32(position)^uint32(position>>32), castagnoli, payload)
}

// encodeFrame completes the frame in its buffer and returns the blocks to write.
func (f frame) encodeFrame(salt, syncedPosition uint64) []byte {
	sizeBytes := f.end - f.position
	data := f.buffer.data[f.position-f.buffer.position:][:vfs.AlignUp(sizeBytes)]
	clear(data[sizeBytes:])
	var recordsChecksum uint32
	for offset := uint64(frameHeaderBytes); offset < sizeBytes; {
		header := data[offset : offset+recordHeaderBytes]
		start := offset + recordHeaderBytes
		offset = start + uint64(binary.LittleEndian.Uint32(header))
		if binary.LittleEndian.Uint32(header[4:]) == 0 { // A deferred copy has written its own.
			binary.LittleEndian.PutUint32(header[4:], computeRecordChecksum(f.position+start, data[start:offset]))
		}
		recordsChecksum = crc32.Update(recordsChecksum, castagnoli, header)
	}
	binary.LittleEndian.PutUint32(data[4:], formatVersion)
	binary.LittleEndian.PutUint64(data[8:], salt)
	binary.LittleEndian.PutUint64(data[16:], f.position)
	binary.LittleEndian.PutUint64(data[24:], f.previousEnd)
	binary.LittleEndian.PutUint64(data[32:], syncedPosition)
	binary.LittleEndian.PutUint32(data[40:], uint32(sizeBytes))
	binary.LittleEndian.PutUint32(data[44:], recordsChecksum)
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:frameHeaderBytes], castagnoli))
	return data
}

// decodeFrameHeader returns the header at the start of data, if it is intact and was written at
// position in the epoch with salt.
func decodeFrameHeader(data []byte, salt, position uint64) (frameHeader, bool) {
	if len(data) < frameHeaderBytes ||
		binary.LittleEndian.Uint64(data[8:]) != salt ||
		binary.LittleEndian.Uint64(data[16:]) != position ||
		binary.LittleEndian.Uint32(data[4:]) != formatVersion ||
		binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:frameHeaderBytes], castagnoli) {
		return frameHeader{}, false
	}
	header := frameHeader{
		previousEnd:     binary.LittleEndian.Uint64(data[24:]),
		syncedPosition:  binary.LittleEndian.Uint64(data[32:]),
		sizeBytes:       binary.LittleEndian.Uint32(data[40:]),
		recordsChecksum: binary.LittleEndian.Uint32(data[44:]),
	}
	return header, header.sizeBytes > frameHeaderBytes
}

// decodeRecord verifies the record whose header starts data and lies at position.
func decodeRecord(data []byte, position uint64) (payload []byte, isValid bool) {
	if len(data) < recordHeaderBytes {
		return nil, false
	}
	end := recordHeaderBytes + uint64(binary.LittleEndian.Uint32(data))
	if end > uint64(len(data)) {
		return nil, false
	}
	payload = data[recordHeaderBytes:end:end]
	return payload, binary.LittleEndian.Uint32(data[4:]) == computeRecordChecksum(position+recordHeaderBytes, payload)
}

// decodeRecords verifies data, a whole frame at position, and appends its records to locations.
func (h frameHeader) decodeRecords(locations []Location, data []byte, position uint64) ([]Location, bool) {
	var recordsChecksum uint32
	for offset := frameHeaderBytes; offset < len(data); {
		payload, isValid := decodeRecord(data[offset:], position+uint64(offset))
		if !isValid {
			return locations, false
		}
		recordsChecksum = crc32.Update(recordsChecksum, castagnoli, data[offset:offset+recordHeaderBytes])
		locations = append(locations, Location{position + uint64(offset) + recordHeaderBytes, uint32(len(payload))})
		offset += recordHeaderBytes + len(payload)
	}
	return locations, recordsChecksum == h.recordsChecksum
}
