package wal

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// ValidateSegmentBytes returns an error if segmentBytes is not a valid segment size.
func ValidateSegmentBytes(segmentBytes uint64) error {
	if segmentBytes < MinSegmentBytes || segmentBytes > MaxSegmentBytes || segmentBytes%vfs.BlockBytes != 0 {
		return fmt.Errorf("SegmentBytes is %d, but must be a multiple of %d from %d to %d", segmentBytes, vfs.BlockBytes, MinSegmentBytes, MaxSegmentBytes)
	}
	return nil
}

// Open finds and syncs the end of the last epoch, and begins a new epoch at the next block. It
// blocks, and starts no job. The caller must store GetEpochs durably before the first Flush.
// Damage gives an error that wraps vfs.ErrCorrupt.
func Open(options Options) (*WAL, error) {
	layout := layout{options.FS, options.Directory, cmp.Or(options.SegmentBytes, DefaultSegmentBytes)}
	if err := ValidateSegmentBytes(layout.segmentBytes); err != nil {
		return nil, err
	}
	numbers, err := layout.listSegments()
	if err != nil {
		return nil, err
	}
	epochs, start := slices.Clone(options.Epochs), layout.getStart(firstSegmentNumber)
	if len(epochs) > 0 {
		last := &epochs[len(epochs)-1]
		if err := layout.recoverEpoch(last, numbers, options.SyncedPosition); err != nil {
			return nil, err
		}
		start = vfs.AlignUp(last.EndPosition)
		// A segment is written only once its successor exists.
		first, successor := max(options.RetainPosition, epochs[0].StartPosition), layout.getNextStart(start-1)
		if err := layout.checkSegmentsExist(numbers, first, successor); err != nil {
			return nil, err
		}
	} else if len(numbers) == 0 {
		numbers = append(numbers, firstSegmentNumber)
		if err := layout.createFirstSegment(); err != nil {
			return nil, err
		}
	}
	index, _ := slices.BinarySearch(numbers, layout.getNumber(start))
	writable, err := layout.openPreparedSegments(numbers[index:], layout.getNumber(start))
	if err != nil {
		return nil, errors.Join(err, closeSegments(writable))
	}
	shared := &sharedLog{
		options:           options,
		layout:            layout,
		epochs:            append(epochs, Epoch{Salt: options.Salt, StartPosition: start, EndPosition: start}),
		submittedPosition: start,
		segments:          segmentSet{numbers: numbers[:index+1], writable: writable, generations: []*readerGeneration{{}}},
	}
	shared.loop = lockingLoop{options.Loop, &shared.mutex}
	shared.cache = newCache(shared.loop, layout.segmentBytes)
	shared.endPosition.Store(start)
	shared.durablePosition.Store(start)
	return shared.addHandle(options.Loop), nil
}

// GetEpochs returns Options.Epochs, with the recovered end of the last one, and the new epoch.
func (w *WAL) GetEpochs() []Epoch { return slices.Clone(w.epochs) }

// listSegments returns the ascending segment numbers and checks each segment's size. It removes
// newly allocated spares, whose size may not be durable.
func (l layout) listSegments() ([]uint64, error) {
	if err := l.fs.MakeDirectory(l.directory); err != nil {
		return nil, err
	}
	names, err := l.fs.List(l.directory)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		path := filepath.Join(l.directory, name)
		if number, isSegment := parseSegmentName(name); isSegment {
			sizeBytes, err := vfs.GetFileSize(l.fs, path)
			if err != nil {
				return nil, err
			}
			if uint64(sizeBytes) != l.segmentBytes {
				return nil, fmt.Errorf("%w: WAL segment %q has %d bytes, expected %d", vfs.ErrCorrupt, path, sizeBytes, l.segmentBytes)
			}
			numbers = append(numbers, number)
		} else if strings.HasSuffix(name, spareSuffix) {
			if err := l.fs.Remove(path); err != nil {
				return nil, err
			}
		}
	}
	return numbers, nil
}

func (l layout) createFirstSegment() error {
	sparePath := l.getPath(0, spareSuffix)
	if err := vfs.AllocateFile(l.fs, sparePath, int64(l.segmentBytes)); err != nil {
		return err
	}
	return l.fs.Rename(sparePath, l.getPath(firstSegmentNumber, segmentSuffix))
}

func (l layout) checkSegmentsExist(numbers []uint64, firstPosition, lastPosition uint64) error {
	for number := l.getNumber(firstPosition); number <= l.getNumber(lastPosition); number++ {
		if _, exists := slices.BinarySearch(numbers, number); !exists {
			return fmt.Errorf("%w: WAL segment %q is missing", vfs.ErrCorrupt, l.getPath(number, segmentSuffix))
		}
	}
	return nil
}

// openPreparedSegments opens the consecutive segments from firstNumber, removes those after a gap,
// which an interrupted preparation leaves, and syncs the directory.
func (l layout) openPreparedSegments(numbers []uint64, firstNumber uint64) (writable []*segmentFile, err error) {
	if len(numbers) == 0 || numbers[0] != firstNumber {
		return nil, fmt.Errorf("%w: WAL segment %q is missing", vfs.ErrCorrupt, l.getPath(firstNumber, segmentSuffix))
	}
	for index, number := range numbers {
		if number != firstNumber+uint64(index) {
			if err := l.fs.Remove(l.getPath(number, segmentSuffix)); err != nil {
				return writable, err
			}
			continue
		}
		segment, err := l.openSegment(number)
		if err != nil {
			return writable, err
		}
		writable = append(writable, segment)
	}
	return writable, l.fs.SyncDirectory(l.directory)
}

// recoverEpoch sets epoch.EndPosition and makes everything before it durable. It reads only the
// segments that may hold unsynced frames; Replay verifies the earlier ones.
func (l layout) recoverEpoch(epoch *Epoch, numbers []uint64, syncedPosition uint64) error {
	window := &window{blockReader: blockReader{layout: l}}
	defer window.closeFile()
	syncedPosition = max(syncedPosition, epoch.StartPosition)
	var lastWrittenNumber uint64
	block := vfs.AllocateAligned(vfs.BlockBytes)
	firstIndex, _ := slices.BinarySearch(numbers, l.getNumber(syncedPosition))
	for _, number := range numbers[firstIndex:] {
		if err := window.readBlocks(l.getStart(number), block); err != nil {
			return err
		}
		if header, isValid := decodeFrameHeader(block, epoch.Salt, l.getStart(number)); isValid {
			syncedPosition, lastWrittenNumber = max(syncedPosition, header.syncedPosition), number
		}
	}
	frames, err := newScanner(window, *epoch, syncedPosition)
	if err != nil {
		return err
	}
	for isFound := true; isFound; {
		if isFound, err = frames.readNextFrame(); err != nil {
			return err
		}
	}
	// The search includes a segment whose first header is the damaged one.
	searchEnd := l.getStart(max(lastWrittenNumber, l.getNumber(frames.end)+1) + 1)
	for position := vfs.AlignUp(frames.end); position < searchEnd; position += vfs.BlockBytes {
		if _, exists := slices.BinarySearch(numbers, l.getNumber(position)); !exists {
			continue
		}
		data, err := window.readBytes(position, frameHeaderBytes)
		if err != nil {
			return err
		}
		if header, isValid := decodeFrameHeader(data, epoch.Salt, position); isValid {
			syncedPosition = max(syncedPosition, header.syncedPosition)
		}
	}
	if frames.end < syncedPosition {
		return l.newDamageError(frames.end, syncedPosition)
	}
	if epoch.EndPosition = frames.end; epoch.EndPosition == epoch.StartPosition {
		return nil
	}
	// A full copy-on-write filesystem refuses the rewrite. The caller then frees space, and opens the WAL again.
	if err := l.rewriteBlocks(window, syncedPosition, epoch.EndPosition); err != nil {
		return err
	}
	return l.syncSegments(l.getNumber(syncedPosition), l.getNumber(epoch.EndPosition))
}

// rewriteBlocks durably repeats the writes of the frames from start to end. After a failed fsync, a cache can
// return blocks that the disk lacks, and that no later fsync writes.
func (l layout) rewriteBlocks(window *window, start, end uint64) error {
	for position := vfs.AlignUp(start); position < end; {
		blocks, err := window.readBytes(position, min(vfs.AlignUp(end), l.getNextStart(position), position+windowBytes)-position)
		if err != nil {
			return err
		}
		segment, err := l.openSegment(l.getNumber(position))
		if err != nil {
			return err
		}
		if _, err = segment.file.WriteAt(blocks, l.getOffset(position)); err == nil {
			err = segment.file.Sync()
		}
		if err = errors.Join(err, segment.file.Close()); err != nil {
			return fmt.Errorf("rewrite recovered WAL segment %d: %w", segment.number, err)
		}
		position += uint64(len(blocks))
	}
	return nil
}

// syncSegments makes durable what a killed process wrote and did not sync.
func (l layout) syncSegments(firstNumber, lastNumber uint64) error {
	for number := firstNumber; number <= lastNumber; number++ {
		segment, err := l.openSegment(number)
		if err != nil {
			return err
		}
		if err := errors.Join(segment.file.Sync(), segment.file.Close()); err != nil {
			return fmt.Errorf("fsync recovered WAL segment %d: %w", number, err)
		}
	}
	return nil
}
