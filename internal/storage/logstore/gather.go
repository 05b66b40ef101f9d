package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// maxGapBytes is the largest gap between two fragments that one read spans.
	maxGapBytes = 16 << 10
	// maxFragmentBytes leaves room for alignment in a step.
	maxFragmentBytes = stepBytes - 2*vfs.BlockBytes
)

// fragment is a range of stored bytes and its index in a destination buffer.
type fragment struct {
	position     uint64
	length       uint32
	bufferOffset uint32
}

func (f fragment) getEnd() uint64 { return f.position + uint64(f.length) }

func (f fragment) getLocation() wal.Location {
	return wal.Location{Position: f.position, Length: f.length}
}

func (f fragment) getDestination(buffer []byte) []byte { return buffer[f.bufferOffset:][:f.length] }

// appendFragments appends fragments that copy pieces to a buffer from bufferOffset on. It joins
// adjacent pieces and splits large ones.
func appendFragments(fragments []fragment, pieces []wal.Location, bufferOffset int) []fragment {
	next := uint32(bufferOffset)
	for _, piece := range pieces {
		for piece.Length > 0 {
			last := len(fragments) - 1
			if last < 0 || fragments[last].getEnd() != piece.Position || fragments[last].length == maxFragmentBytes ||
				fragments[last].bufferOffset+fragments[last].length != next {
				fragments, last = append(fragments, fragment{position: piece.Position, bufferOffset: next}), last+1
			}
			length := min(piece.Length, maxFragmentBytes-fragments[last].length)
			fragments[last].length += length
			piece.Position, piece.Length, next = piece.Position+uint64(length), piece.Length-length, next+length
		}
	}
	return fragments
}

// batch is the fragments of one job: sorted by position, and all in the WAL or all in data files.
type batch struct {
	fragments []fragment
	cost      ioscheduler.Cost
}

// weighCost converts cost to bytes, the unit in which reads are compared.
func weighCost(cost ioscheduler.Cost) int {
	return cost.Bytes + cost.OperationCount*ioscheduler.OperationCostBytes
}

// findCached returns the bytes of piece if it is in the WAL and in view.
func findCached(view wal.CacheView, piece wal.Location) ([]byte, bool) {
	if isCompacted(piece.Position) {
		return nil, false
	}
	return view.FindBytes(piece)
}

// takeSpan returns the number of leading fragments that one read covers, and that read's size.
func takeSpan(fragments []fragment) (count, sizeBytes int) {
	first := fragments[0]
	end := first.getEnd()
	for count = 1; count < len(fragments); count++ {
		next := fragments[count]
		if next.position > end+maxGapBytes || next.getEnd()-first.position > maxFragmentBytes {
			break
		}
		end = max(end, next.getEnd())
	}
	return count, int(end - first.position)
}

func sortFragments(fragments []fragment) {
	slices.SortFunc(fragments, func(a, b fragment) int { return cmp.Compare(a.position, b.position) })
}

// makeBatches sorts fragments and divides them into batches that cost about stepBytes at most.
func makeBatches(fragments []fragment) []batch {
	sortFragments(fragments)
	var batches []batch
	for len(fragments) > 0 {
		count, cost := 0, ioscheduler.Cost{}
		for count < len(fragments) && isCompacted(fragments[count].position) == isCompacted(fragments[0].position) {
			spanCount, spanBytes := takeSpan(fragments[count:])
			extended := ioscheduler.Cost{Bytes: cost.Bytes + vfs.AlignUp(spanBytes), OperationCount: cost.OperationCount + 1}
			if count > 0 && weighCost(extended) > stepBytes {
				break
			}
			count, cost = count+spanCount, extended
		}
		batches, fragments = append(batches, batch{fragments[:count], cost}), fragments[count:]
	}
	return batches
}

// spanBuffers holds aligned buffers of stepBytes.
var spanBuffers = sync.Pool{New: func() any { return (*[stepBytes]byte)(vfs.AllocateAligned(stepBytes)) }}

// readFragments copies the fragments of a batch into buffer. It runs in a job.
func readFragments(walReader *wal.Reader, files *fileCache, fragments []fragment, buffer []byte) error {
	if isCompacted(fragments[0].position) {
		return readCompactedFragments(files, fragments, buffer)
	}
	locations, destinations := make([]wal.Location, len(fragments)), make([][]byte, len(fragments))
	for index, copied := range fragments {
		locations[index], destinations[index] = copied.getLocation(), copied.getDestination(buffer)
	}
	_, err := walReader.ReadScattered(locations, destinations)
	if errors.Is(err, wal.ErrReclaimed) {
		return fmt.Errorf("%w: a live segment is missing: %w", vfs.ErrCorrupt, err)
	}
	return err
}

func readCompactedFragments(files *fileCache, fragments []fragment, buffer []byte) error {
	span := spanBuffers.Get().(*[stepBytes]byte)
	defer spanBuffers.Put(span)
	for len(fragments) > 0 {
		count, sizeBytes := takeSpan(fragments)
		start, end := vfs.AlignDown(fragments[0].position), vfs.AlignUp(fragments[0].position+uint64(sizeBytes))
		if err := files.readData(start, span[:end-start]); err != nil {
			return err
		}
		for _, copied := range fragments[:count] {
			copy(copied.getDestination(buffer), span[copied.position-start:])
		}
		fragments = fragments[count:]
	}
	return nil
}

// verifyAppends checks that data is exactly the stored appends from start to end.
func verifyAppends(data []byte, start, end Boundary) error {
	for len(data) > 0 {
		decoded, sizeBytes, err := record.Decode(data)
		if err != nil {
			return fmt.Errorf("%w: append at offset %d: %w", vfs.ErrCorrupt, start.Offset, err)
		}
		start.PreviousCommitTime = max(start.PreviousCommitTime, decoded.CommitTime)
		if decoded.FirstOffset != start.Offset || decoded.FirstByte != start.Byte {
			return fmt.Errorf("%w: append has firstOffset=%d firstByte=%d, expected %d and %d",
				vfs.ErrCorrupt, decoded.FirstOffset, decoded.FirstByte, start.Offset, start.Byte)
		}
		start.Offset, start.Byte, data = decoded.GetEndOffset(), start.Byte+uint64(sizeBytes), data[sizeBytes:]
	}
	if start != end {
		return fmt.Errorf("%w: appends end at %+v, expected %+v", vfs.ErrCorrupt, start, end)
	}
	return nil
}
