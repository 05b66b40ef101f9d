package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A block cannot grow, because cached manifests have its position and size. If its remaining appends do not fit, a redaction
// relocates their frame to the end of the object's blocks. Both stay in one object, so they are replaced atomically.

const (
	// A relocated block is one skippable frame with the highest magic number of those. A relocation follows its commit time.
	relocationMagic        = 0x184d2a5f
	headerChecksumPosition = redactionHeaderBytes + 12
	// relocationHeaderBytes is below the size of any block of appends.
	relocationHeaderBytes = headerChecksumPosition + 4
)

// relocation identifies the frame with the remaining appends of a block.
type relocation struct {
	position, sizeBytes uint32
	checksum            uint32 // Distinguishes the frame from one at the same position in another version of the object.
	isIntact            bool   // The header matches its own checksum.
}

// decodeRelocation takes an unknown kind of skippable frame for a damaged relocation, because a decoder would ignore it.
func decodeRelocation(block []byte) (r relocation, isRelocated bool) {
	decodeField := func(position int) uint32 { return binary.LittleEndian.Uint32(block[position:]) }
	if len(block) < relocationHeaderBytes || decodeField(0) <= skippableFrameMagic || decodeField(0) > relocationMagic {
		return relocation{}, false
	}
	return relocation{
		position: decodeField(redactionHeaderBytes), sizeBytes: decodeField(redactionHeaderBytes + 4), checksum: decodeField(redactionHeaderBytes + 8),
		isIntact: decodeField(headerChecksumPosition) == crc32.ChecksumIEEE(block[:headerChecksumPosition]),
	}, true
}

// appendRelocatedFrame appends frame to object, and overwrites block with a reference to it. lastTime is Redaction.LastTime.
func appendRelocatedFrame(object []byte, block Block, frame []byte, lastTime int64) ([]byte, error) {
	if block.SizeBytes < relocationHeaderBytes {
		return nil, fmt.Errorf("redact object %s at position %d: %w", block.ObjectName, block.Position, errBlockOverflow)
	}
	header := object[block.Position:][:block.SizeBytes]
	writeSkippableFrame(header, lastTime)
	binary.LittleEndian.PutUint32(header, relocationMagic)
	for index, field := range []uint32{uint32(len(object)), uint32(len(frame)), crc32.ChecksumIEEE(frame)} {
		binary.LittleEndian.PutUint32(header[redactionHeaderBytes+4*index:], field)
	}
	binary.LittleEndian.PutUint32(header[headerChecksumPosition:], crc32.ChecksumIEEE(header[:headerChecksumPosition]))
	return append(object, frame...), nil
}

// removeUnreferencedFrames removes the relocated frames that a redaction has superseded, which have expired appends.
func removeUnreferencedFrames(s segment, object []byte) (compacted []byte, err error) {
	blockBytes := s.sumBlockSizes()
	compacted, frames := object[:blockBytes], bytes.Clone(object[blockBytes:])
	for _, block := range s.ListAppendBlocks() {
		header := compacted[block.Position:][:block.SizeBytes]
		if r, isRelocated := decodeRelocation(header); isRelocated {
			frame := frames[int(r.position)-blockBytes:][:r.sizeBytes]
			if compacted, err = appendRelocatedFrame(compacted, block, frame, decodeRedactedTime(header)); err != nil {
				return nil, err
			}
		}
	}
	return compacted, nil
}

// downloadBlock fills destination with the block at position. It returns the frames with the block's content: destination,
// or the relocated frame. That takes a second request, before which a redaction can replace the object.
func (a *Archive) downloadBlock(name string, position uint64, destination []byte) ([]byte, error) {
	var failed relocation
	var frameErr error
	for range replacementAttemptCount {
		if err := a.bucket.Get(a.root+name, int64(position), destination); err != nil {
			return nil, err
		}
		r, isRelocated := decodeRelocation(destination)
		if !isRelocated {
			return destination, nil
		} else if frameErr != nil && r == failed {
			break
		}
		frame, err := a.downloadRelocatedFrame(name, r)
		if err == nil {
			return frame, nil
		}
		failed, frameErr = r, err
	}
	return nil, frameErr
}

func (a *Archive) downloadRelocatedFrame(name string, r relocation) ([]byte, error) {
	if !r.isIntact {
		return nil, newCorruptError(name, "has a redacted block with an invalid header")
	}
	frame := make([]byte, min(r.sizeBytes, maxFrameBytes))
	if err := a.bucket.Get(a.root+name, int64(r.position), frame); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(frame) != r.checksum {
		return nil, newCorruptError(name, "has an invalid relocated frame at position %d", r.position)
	}
	return frame, nil
}
