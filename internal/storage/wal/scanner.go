package wal

import (
	"bytes"
	"fmt"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// scanner follows the chain of valid frames of one epoch.
type scanner struct {
	window *window
	salt   uint64
	// end is the end of the current frame. Before the first frame it is the start of that frame.
	end uint64

	position uint64
	data     []byte
	records  []Location
}

// newScanner starts at the last frame header below position in the segment of position, or else at
// the epoch's first position in that segment. Earlier frames are not verified, so damage to them does
// not fail a restart.
func newScanner(window *window, epoch Epoch, position uint64) (scanner, error) {
	salt, segmentStart := epoch.Salt, window.layout.getStart(window.layout.getNumber(position))
	frames := scanner{window: window, salt: salt, end: max(segmentStart, epoch.StartPosition)}
	for candidate := frames.end; candidate < position; candidate += vfs.BlockBytes {
		data, err := window.readBytes(candidate, frameHeaderBytes)
		if err != nil {
			return scanner{}, err
		}
		if _, isValid := decodeFrameHeader(data, salt, candidate); isValid {
			frames.end = candidate
		}
	}
	return frames, nil
}

// readNextFrame advances to the next frame, or returns false at the end of the chain.
func (s *scanner) readNextFrame() (bool, error) {
	position, nextSegment := vfs.AlignUp(s.end), s.window.layout.getNextStart(s.end)
	isFound, err := s.readFrame(position, s.data != nil)
	if isFound || err != nil || s.window.layout.getOffset(position) == 0 { // Any frame fits at the start of a segment.
		return isFound, err
	}
	return s.readFrame(nextSegment, true)
}

// readFrame advances to the frame at position. If isSuccessor, that frame must name s.end as its previous end.
func (s *scanner) readFrame(position uint64, isSuccessor bool) (bool, error) {
	data, err := s.window.readBytes(position, frameHeaderBytes)
	if err != nil {
		return false, err
	}
	header, isValid := decodeFrameHeader(data, s.salt, position)
	end := position + uint64(header.sizeBytes)
	if !isValid || isSuccessor && header.previousEnd != s.end || end >= s.window.layout.getNextStart(position) {
		return false, nil
	}
	if data, err = s.window.readBytes(position, uint64(header.sizeBytes)); err != nil {
		return false, err
	}
	if s.records, isValid = header.decodeRecords(s.records[:0], data, position); isValid {
		s.position, s.end, s.data = position, end, data
	}
	return isValid, nil
}

// Replay calls visit, in order, for each record of the earlier epochs whose Location.Position is at
// least position. visit owns payload. Replay blocks. Damage gives an error that wraps vfs.ErrCorrupt.
func (w *WAL) Replay(position uint64, visit func(payload []byte, location Location) error) error {
	window := &window{blockReader: blockReader{layout: w.layout}}
	defer window.closeFile()
	for _, epoch := range w.epochs[:len(w.epochs)-1] {
		if epoch.EndPosition <= max(position, epoch.StartPosition) {
			continue
		}
		frames, err := newScanner(window, epoch, max(epoch.StartPosition, position))
		if err != nil {
			return err
		}
		for frames.end < epoch.EndPosition {
			isFound, err := frames.readNextFrame()
			if err != nil {
				return err
			}
			if !isFound {
				return w.layout.newDamageError(frames.end, epoch.EndPosition)
			}
			for _, location := range frames.records {
				if location.Position < position {
					continue
				}
				if err := visit(bytes.Clone(frames.data[location.Position-frames.position:][:location.Length]), location); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (l layout) newDamageError(validPosition, syncedPosition uint64) error {
	return fmt.Errorf("%w: WAL has no valid frame after offset %d of %q (position %d), but was synced up to position %d",
		vfs.ErrCorrupt, l.getOffset(validPosition), l.getPath(l.getNumber(validPosition), segmentSuffix), validPosition, syncedPosition)
}
