package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// One retained record or key keeps a whole segment, for as long as it is retained. A redaction replaces such a segment
// by one without its expired appends. Its manifest and the position of each block stay the same, so a reader with
// either version gets the same result for every append that is retained or has a key.

const (
	// A redacted block starts with a skippable Zstandard frame of zeros: its magic number, its size, and the zeros.
	skippableFrameMagic       = 0x184d2a50
	skippableFrameHeaderBytes = 8
	// redactionAttemptCount bounds the uploads of a redacted segment that the bucket does not return unchanged.
	redactionAttemptCount = 3
)

func isRedacted(frame []byte) bool {
	return len(frame) >= skippableFrameHeaderBytes && binary.LittleEndian.Uint32(frame) == skippableFrameMagic
}

// isExpired reports whether, at progress, the appends that end at endOffset and lastTime are trimmed and have no keys.
func isExpired(endOffset uint64, lastTime int64, progress groupstate.Progress) bool {
	return endOffset <= progress.StartOffset && lastTime < progress.KeyHorizon
}

// RedactExpired follows DeleteExpired, and removes the expired appends from the remaining segments, also from those of
// failed uploads. previous is the argument of the last successful call, or zero.
func (c Chain) RedactExpired(chained, previous groupstate.Progress) error {
	last, err := c.findSegment(func(link *archivepb.Link) bool {
		return !isExpired(link.End.GetOffset(), link.End.GetPreviousCommitTime(), chained)
	})
	if err != nil {
		return err
	}
	directory := getTenantDirectory(c.TenantID)
	after := getSegmentBaseName(getSegmentID(last.getLink()))[:sequencePrefixBytes]
	for names, err := range objectstore.IteratePages(c.Archive.bucket, c.Archive.root+directory, after) {
		if err != nil {
			return err
		}
		for _, name := range names {
			if err := c.Archive.redactSegment(directory+name, chained, previous); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
				return err
			}
		}
	}
	return nil
}

func (a *Archive) redactSegment(name string, chained, previous groupstate.Progress) error {
	s, err := a.loadSegment(name)
	if err != nil {
		return err
	}
	blocks := slices.DeleteFunc(s.ListAppendBlocks(), func(b Block) bool {
		return !isExpired(b.Start.GetOffset()+1, b.Start.GetPreviousCommitTime(), chained) ||
			isExpired(b.End.GetOffset(), b.End.GetPreviousCommitTime(), previous)
	})
	var object []byte
	for _, block := range blocks {
		data, appends, err := a.ReadAppends(block)
		if err != nil {
			return err
		}
		expiredBytes := countExpiredBytes(appends, chained)
		if expiredBytes == 0 {
			continue
		}
		if object == nil {
			if object, err = a.readVerifiedObject(s); err != nil {
				return err
			}
		}
		if err := redactBlock(object[block.Position:][:block.SizeBytes], data[expiredBytes:]); err != nil {
			return fmt.Errorf("redact object %s at position %d: %w", name, block.Position, err)
		}
	}
	for attemptCount := 1; object != nil; attemptCount++ {
		if err = a.putVerified(name, object); !errors.Is(err, ErrCorrupt) || attemptCount == redactionAttemptCount {
			return err
		}
	}
	return nil
}

func countExpiredBytes(appends []record.Append, chained groupstate.Progress) (sizeBytes int) {
	for index := range appends {
		if !isExpired(appends[index].GetEndOffset(), appends[index].CommitTime, chained) {
			break
		}
		sizeBytes += appends[index].GetStoredSize()
	}
	return sizeBytes
}

// readVerifiedObject returns a whole segment. It can be the only copy of its records, so a damaged download must not
// replace it: every block is verified, and the manifest is encoded again.
func (a *Archive) readVerifiedObject(s segment) ([]byte, error) {
	blocks, sizeBytes := slices.Concat(s.KeyBlocks, s.AppendBlocks), 0
	for _, block := range blocks {
		sizeBytes += int(block.SizeBytes)
	}
	b := Builder{data: make([]byte, sizeBytes, sizeBytes+suffixBytes)}
	if err := a.bucket.Get(a.root+s.ObjectName, 0, b.data); err != nil {
		return nil, err
	}
	var content []byte
	for _, block := range blocks {
		if block.Position+uint64(block.SizeBytes) > uint64(sizeBytes) {
			return nil, newCorruptError(s.ObjectName, "has a block at position %d, after a gap", block.Position)
		}
		var err error
		if content, err = getDecoder().DecodeAll(b.data[block.Position:][:block.SizeBytes], content[:0]); err != nil {
			return nil, newCorruptError(s.ObjectName, "has an invalid block at position %d: %v", block.Position, err)
		}
	}
	return b.endObject(&archivepb.Manifest{Name: s.ObjectName, Parts: []*archivepb.Part{s.Part.Part}, Links: s.links})
}

// redactBlock overwrites frame with a skippable frame and the appends in remaining.
func redactBlock(frame, remaining []byte) error {
	var encoded []byte
	if len(remaining) > 0 {
		encoded = getEncoder().EncodeAll(remaining, nil)
	}
	if len(encoded)+skippableFrameHeaderBytes > len(frame) { // A few appends less can compress slightly worse.
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(BlockBytes), zstd.WithLowerEncoderMem(true))
		if err != nil {
			return err
		}
		encoded = encoder.EncodeAll(remaining, nil)
	}
	zeroBytes := len(frame) - len(encoded) - skippableFrameHeaderBytes
	if zeroBytes < 0 {
		return fmt.Errorf("%w: the remaining appends need %d bytes, and the block has %d", ErrCorrupt, len(encoded), len(frame))
	}
	clear(frame)
	binary.LittleEndian.PutUint32(frame, skippableFrameMagic)
	binary.LittleEndian.PutUint32(frame[4:], uint32(zeroBytes))
	copy(frame[len(frame)-len(encoded):], encoded)
	return nil
}

// hasOffset reports whether no redaction has removed the append at offset, if s has ever had it.
func (a *Archive) hasOffset(s segment, offset uint64) (bool, error) {
	for _, block := range s.ListAppendBlocks() {
		if block.Start.GetOffset() <= offset && offset < block.End.GetOffset() {
			_, appends, err := a.ReadAppends(block)
			return len(appends) > 0 && appends[0].FirstOffset <= offset, err
		}
	}
	return true, nil
}
