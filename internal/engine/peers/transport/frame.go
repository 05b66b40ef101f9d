package transport

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

const (
	frameHeaderBytes = 12
	// closeMarker in the size field announces that the sender closes an idle connection.
	closeMarker = math.MaxUint32
	// signalBit in the size field marks a signal.
	signalBit = 1 << 31
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errRetired      = errors.New("the connection was closed because it was idle")
)

func appendFrameHeader(buffer []byte, size uint32, parts [][]byte) []byte {
	return appendHeaderFields(buffer, size, computeChecksum(parts, nil))
}

func appendHeaderFields(buffer []byte, size, checksum uint32) []byte {
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, size), checksum)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[len(buffer)-8:], castagnoliTable))
}

type frameHeader struct {
	size     int
	checksum uint32
	isSignal bool
}

func parseFrameHeader(encoded []byte) (header frameHeader, err error) {
	encodedSize := binary.LittleEndian.Uint32(encoded)
	header = frameHeader{int(encodedSize &^ signalBit), binary.LittleEndian.Uint32(encoded[4:]), encodedSize&signalBit != 0}
	switch {
	case crc32.Checksum(encoded[:8], castagnoliTable) != binary.LittleEndian.Uint32(encoded[8:]):
		err = newProtocolError("a frame header has an invalid checksum")
	case encodedSize == closeMarker:
		err = errRetired
	case header.size > MaxFrameBytes:
		err = newProtocolError("a frame has %d bytes, expected at most %d", header.size, MaxFrameBytes)
	}
	return header, err
}

// frameReader reads many frames with one call. It copies each frame out of its buffer, so that a
// retained frame holds only its own memory. A frame larger than the buffer is read in place.
type frameReader struct {
	stream     io.Reader
	buffer     []byte
	isPooled   bool // The handler seldom keeps a frame, so its memory is worth reusing.
	start, end int  // Bounds of the unparsed bytes in buffer.
	// handleSignal receives the signals, which readFrames does not return.
	handleSignal func(signal []byte) error
}

func (r *frameReader) allocateFrame(sizeBytes int) *bufferpool.Buffer {
	if r.isPooled {
		return bufferpool.Allocate(sizeBytes)
	}
	return bufferpool.Wrap(make([]byte, sizeBytes))
}

// readFrames appends at least one verified frame unless it fails. Frames that precede an error are valid.
func (r *frameReader) readFrames(frames []*bufferpool.Buffer) ([]*bufferpool.Buffer, error) {
	for initialCount := len(frames); ; {
		frame, isSignal, err := r.parseFrame(len(frames) == initialCount)
		switch {
		case err != nil:
			return frames, err
		case isSignal:
			if err := r.handleSignal(frame.Data); err != nil {
				return frames, err
			}
		case frame != nil:
			frames = append(frames, frame)
		case len(frames) > initialCount:
			return frames, nil
		default:
			if r.start > 0 {
				r.start, r.end = 0, copy(r.buffer, r.buffer[r.start:r.end])
			}
			count, err := io.ReadAtLeast(r.stream, r.buffer[r.end:], 1)
			if err != nil {
				return frames, err
			}
			r.end += count
		}
	}
}

// parseFrame returns the next frame, or nil if it needs more input. It reads only if mayBlock is set.
func (r *frameReader) parseFrame(mayBlock bool) (frame *bufferpool.Buffer, isSignal bool, err error) {
	unparsed := r.buffer[r.start:r.end]
	if len(unparsed) < frameHeaderBytes {
		return nil, false, nil
	}
	header, err := parseFrameHeader(unparsed)
	if err != nil {
		return nil, false, err
	}
	switch payload, size := unparsed[frameHeaderBytes:], header.size; {
	case size <= len(payload):
		frame = r.allocateFrame(size)
		copy(frame.Data, payload)
		r.start += frameHeaderBytes + size
	case mayBlock && frameHeaderBytes+size > len(r.buffer):
		frame = r.allocateFrame(size)
		r.start = r.end
		if _, err := io.ReadFull(r.stream, frame.Data[copy(frame.Data, payload):]); err != nil {
			return nil, false, err
		}
	default:
		return nil, false, nil
	}
	if crc32.Checksum(frame.Data, castagnoliTable) != header.checksum {
		return nil, false, newProtocolError("a frame of %d bytes has an invalid checksum", header.size)
	}
	return frame, header.isSignal, nil
}
