package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// One retained record or key keeps a whole segment, for as long as it is retained. A redaction replaces such a segment
// by one without its expired appends. Its manifest and the position of each block stay the same, so a reader with
// either version gets the same result for every append that is retained or has a key.

const (
	// A redacted block starts with a skippable Zstandard frame: its magic number, its size, the commit time of the last
	// removed append, and zeros.
	skippableFrameMagic       = 0x184d2a50
	skippableFrameHeaderBytes = 8
	redactionHeaderBytes      = skippableFrameHeaderBytes + 8
)

// errBlockOverflow reports an intact block whose unexpired appends no encoding fits into its size.
var errBlockOverflow = errors.New("the unexpired appends do not fit into their block")

// Redaction describes the last append that a block lacks. It is the zero value for a complete block.
type Redaction struct {
	EndOffset uint64
	LastTime  int64
}

// IsPermittedBy reports whether log has neither a record nor a key of the removed appends.
func (r Redaction) IsPermittedBy(log *groupstate.Log) bool {
	return r == Redaction{} || isExpired(r.EndOffset, r.LastTime, groupstate.Progress{StartOffset: log.Start.Offset, KeyHorizon: log.GetExpiryHorizon()})
}

// decodeRedactedTime returns Redaction.LastTime.
func decodeRedactedTime(frame []byte) int64 {
	if len(frame) < redactionHeaderBytes {
		return 0
	}
	if frameMagic := binary.LittleEndian.Uint32(frame); frameMagic != skippableFrameMagic && frameMagic != relocationMagic {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(frame[skippableFrameHeaderBytes:]))
}

// isExpired reports whether, at progress, the appends that end at endOffset and lastTime are trimmed and have no keys.
func isExpired(endOffset uint64, lastTime int64, progress groupstate.Progress) bool {
	return endOffset <= progress.StartOffset && lastTime < progress.KeyHorizon
}

// RedactExpired follows DeleteExpired, and removes the expired appends from the remaining segments, also from those of
// failed uploads. previous is the argument of the last successful call, or zero. It starts with the oldest segment,
// because InspectChain expects the removed appends to be a prefix of the log, also after an interruption.
func (c Chain) RedactExpired(chained, previous groupstate.Progress) error {
	last, err := c.findSegment(func(link *archivepb.Link) bool {
		return !isExpired(link.End.GetOffset(), link.End.GetPreviousCommitTime(), chained)
	})
	if err != nil {
		return err
	}
	directory := getTenantDirectory(c.TenantID)
	after := getSegmentBaseName(getSegmentID(last.getLink()))[:sequencePrefixBytes]
	var names []string
	for page, err := range objectstore.IteratePages(c.Archive.bucket, c.Archive.root+directory, after) {
		if err != nil {
			return err
		}
		names = append(names, page...)
	}
	for _, name := range slices.Backward(names) {
		if err := c.Archive.redactSegment(directory+name, chained, previous); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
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
		return !mayHaveExpiredAppends(b, chained) || isExpired(b.End.GetOffset(), b.End.GetPreviousCommitTime(), previous)
	})
	var object []byte
	for _, block := range blocks {
		data, appends, err := a.ReadAppends(block)
		if err != nil {
			return err
		}
		expiredBytes, lastTime := countExpiredBytes(appends, chained)
		if expiredBytes == 0 {
			continue
		}
		if object == nil {
			if object, err = a.readVerifiedBlocks(s); err != nil {
				return err
			}
		}
		err = redactBlock(object[block.Position:][:block.SizeBytes], data[expiredBytes:], lastTime)
		if errors.Is(err, errBlockOverflow) {
			object, err = appendRelocatedFrame(object, block, getEncoder().EncodeAll(data[expiredBytes:], nil), lastTime)
		}
		if err != nil {
			return err
		}
	}
	if object == nil {
		return nil
	}
	if object, err = removeUnreferencedFrames(s, object); err != nil {
		return err
	}
	return a.replaceBlocks(s, object)
}

func countExpiredBytes(appends []record.Append, chained groupstate.Progress) (sizeBytes int, lastTime int64) {
	for index := range appends {
		if !isExpired(appends[index].GetEndOffset(), appends[index].CommitTime, chained) {
			break
		}
		sizeBytes, lastTime = sizeBytes+appends[index].GetStoredSize(), max(lastTime, appends[index].CommitTime)
	}
	return sizeBytes, lastTime
}

// fallbackEncodings are tried in order if a block compresses worse without its first appends. Neither a higher level nor
// a larger window is always better: both find more of the short matches in digits, which cost more than they save.
var fallbackEncodings = []struct {
	level       zstd.EncoderLevel
	windowBytes int
}{
	{zstd.SpeedFastest, 128 << 10}, {zstd.SpeedFastest, 32 << 10}, {zstd.SpeedDefault, BlockBytes}, {zstd.SpeedBetterCompression, BlockBytes},
}

// redactBlock overwrites frame with a skippable frame and the appends in remaining. After an error, frame is unchanged.
func redactBlock(frame, remaining []byte, lastTime int64) error {
	var encoded []byte
	if len(remaining) > 0 {
		encoded = getEncoder().EncodeAll(remaining, nil)
	}
	for _, encoding := range fallbackEncodings {
		if len(encoded)+redactionHeaderBytes <= len(frame) {
			break
		}
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(encoding.level), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(encoding.windowBytes), zstd.WithLowerEncoderMem(true))
		if err != nil {
			return err
		}
		encoded = encoder.EncodeAll(remaining, nil)
	}
	if len(encoded)+redactionHeaderBytes > len(frame) {
		return fmt.Errorf("%w: they need %d bytes, and the block has %d", errBlockOverflow, len(encoded)+redactionHeaderBytes, len(frame))
	}
	writeSkippableFrame(frame[:len(frame)-len(encoded)], lastTime)
	copy(frame[len(frame)-len(encoded):], encoded)
	return nil
}

// writeSkippableFrame fills frame, which has at least redactionHeaderBytes.
func writeSkippableFrame(frame []byte, lastTime int64) {
	clear(frame)
	binary.LittleEndian.PutUint32(frame, skippableFrameMagic)
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-skippableFrameHeaderBytes))
	binary.LittleEndian.PutUint64(frame[skippableFrameHeaderBytes:], uint64(lastTime))
}

// addRedactedBlock adds a block with the appends in remaining. lastTime is Redaction.LastTime, or 0 if it lacks none.
func (b *Builder) addRedactedBlock(remaining []byte, lastTime int64) *archivepb.Block {
	position := len(b.data)
	if lastTime != 0 {
		b.data = append(b.data, make([]byte, redactionHeaderBytes)...)
		writeSkippableFrame(b.data[position:], lastTime)
	}
	if len(remaining) > 0 {
		b.addBlock(remaining)
	}
	return &archivepb.Block{Position: uint64(position), SizeBytes: uint32(len(b.data) - position)}
}

// HasExpiredAppends reports whether part still has an append that has expired at chained.
func (a *Archive) HasExpiredAppends(part Part, chained groupstate.Progress) (bool, error) {
	for _, block := range part.ListAppendBlocks() {
		if !mayHaveExpiredAppends(block, chained) {
			break
		}
		_, appends, err := a.ReadAppends(block)
		if expiredBytes, _ := countExpiredBytes(appends, chained); expiredBytes > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

func mayHaveExpiredAppends(block Block, chained groupstate.Progress) bool {
	return isExpired(block.Start.GetOffset()+1, block.Start.GetPreviousCommitTime(), chained)
}

// hasOffset reports whether no redaction has removed the append at offset, if s has ever had it.
func (a *Archive) hasOffset(s segment, offset uint64) (bool, error) {
	for _, block := range s.ListAppendBlocks() {
		if block.Start.GetOffset() <= offset && offset < block.End.GetOffset() {
			_, _, redaction, err := a.ReadAppendsAndRedaction(block)
			return redaction.EndOffset <= offset, err
		}
	}
	return true, nil
}
