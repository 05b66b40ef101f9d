package wal

import (
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
	// firstSegmentNumber is 1, so that position 0 precedes every record.
	firstSegmentNumber = 1
)

// layout maps positions to files. It is immutable.
type layout struct {
	fs           vfs.FS
	directory    string
	segmentBytes uint64
}

func (l layout) getNumber(position uint64) uint64    { return position / l.segmentBytes }
func (l layout) getOffset(position uint64) int64     { return int64(position % l.segmentBytes) }
func (l layout) getStart(number uint64) uint64       { return number * l.segmentBytes }
func (l layout) getNextStart(position uint64) uint64 { return l.getStart(l.getNumber(position) + 1) }

func (l layout) getPath(number uint64, suffix string) string {
	return filepath.Join(l.directory, fmt.Sprintf("%016x%s", number, suffix))
}

func parseSegmentName(name string) (number uint64, isSegment bool) {
	digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
	number, err := strconv.ParseUint(digits, 16, 64)
	return number, hasSuffix && len(digits) == 16 && err == nil
}

func (l layout) openSegment(number uint64) (*segmentFile, error) {
	file, err := l.fs.Open(l.getPath(number, segmentSuffix), vfs.Direct)
	if err != nil {
		return nil, err
	}
	return &segmentFile{number: number, file: file}, nil
}

type segmentFile struct {
	number     uint64
	file       vfs.File
	isDirty    bool // Has writes that no started flush covers.
	isRecycled bool // Its blocks have been written before, so a sync writes no metadata.
}

func closeSegments(segments []*segmentFile) (err error) {
	for _, segment := range segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}

// readerGeneration counts the readers created between two reclamations.
type readerGeneration struct {
	readerCount  int
	freedNumbers []uint64 // Freed at its end; reusable when it and all older ones have no readers.
}

type segmentSet struct {
	// numbers lists the segments in use, ascending, up to that of the end position. Readers share
	// it, so its elements are never overwritten.
	numbers []uint64
	// writable holds consecutive segments, from that of the durable position to the last prepared.
	writable    []*segmentFile
	generations []*readerGeneration // Oldest first, never empty.
}

func (s *segmentSet) findWritable(number uint64) *segmentFile {
	if index := number - s.writable[0].number; index < uint64(len(s.writable)) {
		return s.writable[index]
	}
	return nil
}

func (w *sharedLog) closeSyncedSegments() {
	count := w.layout.getNumber(w.durablePosition.Load()) - w.segments.writable[0].number
	if count == 0 {
		return
	}
	synced := w.segments.writable[:count]
	w.segments.writable = w.segments.writable[count:]
	w.loop.Go(func() { _ = closeSegments(synced) }, func() {}) // Their content is durable.
}

// GetFirstPosition returns a position from which no segment has been reclaimed.
func (w *WAL) GetFirstPosition() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	numbers := w.segments.numbers
	low, high := 0, len(numbers)-1
	for last := high; low < high; {
		if middle := (low + high) / 2; numbers[last]-numbers[middle] == uint64(last-middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return w.layout.getStart(numbers[low])
}

func (w *WAL) listSegmentNumbers() []uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.segments.numbers
}

// IterateMissingRanges yields the start and end of each range of positions below
// GetFirstPosition that has no segment.
func (w *WAL) IterateMissingRanges() iter.Seq2[uint64, uint64] {
	return func(yield func(start, end uint64) bool) {
		expected := uint64(firstSegmentNumber)
		for _, number := range w.listSegmentNumbers() {
			if number > expected && !yield(w.layout.getStart(expected), w.layout.getStart(number)) {
				return
			}
			expected = number + 1
		}
	}
}

// GetDiskBytes returns the size of all segments, including prepared and spare ones.
func (w *WAL) GetDiskBytes() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := uint64(len(w.segments.numbers) + len(w.spares.paths))
	if writable := w.segments.writable; len(writable) > 0 {
		current := w.layout.getNumber(w.endPosition.Load())
		count += max(writable[len(writable)-1].number, current) - current
	}
	return count * w.layout.segmentBytes
}

// Reclaim frees each durable segment that ends by retainPosition and for whose positions
// [start, end) isLive returns false. Existing readers can still read the freed segments.
func (w *WAL) Reclaim(retainPosition uint64, isLive func(start, end uint64) bool) {
	limit := w.layout.getNumber(min(retainPosition, w.durablePosition.Load()))
	freed := slices.DeleteFunc(slices.Clone(w.listSegmentNumbers()), func(number uint64) bool {
		return number >= limit || isLive(w.layout.getStart(number), w.layout.getStart(number+1))
	})
	if len(freed) == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	segments := &w.segments
	segments.numbers = slices.DeleteFunc(slices.Clone(segments.numbers), func(number uint64) bool {
		_, isFreed := slices.BinarySearch(freed, number)
		return isFreed
	})
	segments.generations[len(segments.generations)-1].freedNumbers = freed
	segments.generations = append(segments.generations, &readerGeneration{})
	w.recycleFreedSegments()
}

func (w *sharedLog) recycleFreedSegments() {
	segments := &w.segments
	for len(segments.generations) > 1 && segments.generations[0].readerCount == 0 {
		for _, number := range segments.generations[0].freedNumbers {
			w.spares.paths = append(w.spares.paths, w.layout.getPath(number, segmentSuffix))
		}
		segments.generations = segments.generations[1:]
		w.removeRetiredSpares()
		w.prepareSegments()
		w.removeExcessSpares()
	}
}
