package logstore

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// MaxRangeCount is the most ranges of one ReadInterleaved. Each costs a seek in the index, and a snapshot of
	// unsorted appends takes a pass over the WAL for each such batch of its logs.
	MaxRangeCount = 512
	// maxInterleavedFragmentCount bounds the scattered pieces of a ReadInterleaved, and so its disk operations.
	maxInterleavedFragmentCount = 4096
)

// ErrUnverified reports a ReadInterleaved that met a damaged or patched append. Read handles those.
var ErrUnverified = errors.New("a stored append fails verification")

// Range is the appends of a log from Offset, an append boundary, to the last one that starts below EndOffset.
type Range struct {
	LogID, Offset, EndOffset uint64
}

// rangeRead is one Range of a ReadInterleaved.
type rangeRead struct {
	Range
	isRetained bool     // Offset was not trimmed at the call, and follows later trims.
	log        logView  // The snapshot from when the read became active.
	plan       readPlan // Its fragments are relative to the range's own bytes.
}

// SortByFileOrder sorts logs of one group so that consecutive ones are close in index files and in data files.
func (s *Store) SortByFileOrder(logIDs []uint64) {
	getIncarnation := func(logID uint64) uint64 {
		if log := s.logsByID.Get(logID); log != nil {
			return log.incarnation
		}
		return 0
	}
	slices.SortFunc(logIDs, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(getIncarnation(a), getIncarnation(b)), cmp.Compare(a, b))
	})
}

// ReadInterleaved reads a prefix of each range, and passes done their concatenation and the size of each.
// It takes appends in the order of their positions, so that logs which were written together share disk
// reads. The prefix of an unknown log or a trimmed offset is empty. A range that is trimmed while the read waits
// starts later. Otherwise it is like ReadForCopy.
func (s *Store) ReadInterleaved(ranges []Range, maxBytes int, done func(data []byte, sizes []int, err error)) {
	s.readInterleaved(ranges, maxBytes, false, done)
}

// ReadInterleavedForUpload is ReadInterleaved with the rules of ReadForUpload. No range starts later than requested.
func (s *Store) ReadInterleavedForUpload(ranges []Range, maxBytes int, done func(data []byte, sizes []int, err error)) {
	s.readInterleaved(ranges, maxBytes, true, done)
}

func (s *Store) readInterleaved(ranges []Range, maxBytes int, isUpload bool, done func(data []byte, sizes []int, err error)) {
	if len(ranges) == 0 || len(ranges) > MaxRangeCount {
		panic(fmt.Sprintf("ReadInterleaved has %d ranges, expected 1 to %d", len(ranges), MaxRangeCount))
	}
	// The read is a flow of its own in the scheduler.
	request := &readRequest{
		log: &openLog{}, flow: &logReads{}, ranges: make([]rangeRead, len(ranges)), maxBytes: min(max(maxBytes, 1), maxReadBytes),
		isUpload: isUpload,
	}
	for index, requested := range ranges {
		request.ranges[index] = rangeRead{Range: requested, isRetained: !isUpload && requested.Offset >= s.GetStartOffset(requested.LogID)}
	}
	if !isUpload {
		request.member = s.getCopyMember(ranges[0].LogID)
	}
	s.addMemberTasks(request.member, 1)
	request.done = func(data []byte, err error) {
		s.addMemberTasks(request.member, -1)
		var sizes []int
		for index := 0; err == nil && index < len(ranges); index++ {
			sizes = append(sizes, request.ranges[index].plan.getSizeBytes())
		}
		done(data, sizes, err)
	}
	if !s.copies.enqueueRead(request) {
		request.err = ErrBusy
		s.loop.Post(func() { s.answerRead(request) })
	}
}

// snapshotRanges runs on the loop when a read becomes active.
func (s *Store) snapshotRanges(ranges []rangeRead) {
	for index := range ranges {
		r := &ranges[index]
		r.log, r.plan = logView{}, readPlan{}
		if log := s.logsByID.Get(r.LogID); log != nil {
			r.log = s.viewLog(log)
			if r.isRetained {
				r.Offset = max(r.Offset, log.startOffset)
			}
		}
	}
}

// rangeCursor is at the next entry of a range.
type rangeCursor struct {
	cursor
	*rangeRead
}

// getOrder sorts data files before the WAL, whose appends are newer.
func (c *rangeCursor) getOrder() uint64 { return c.entry.pieces[0].Position ^ compactedFlag }

// rangeHeap orders cursors by getOrder.
type rangeHeap []*rangeCursor

func (h rangeHeap) Len() int           { return len(h) }
func (h rangeHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h rangeHeap) Less(i, j int) bool { return h[i].getOrder() < h[j].getOrder() }
func (h *rangeHeap) Push(cursor any)   { *h = append(*h, cursor.(*rangeCursor)) }
func (h *rangeHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (r *readRequest) openRangeCursors(files *fileCache) (rangeHeap, error) {
	var cursors rangeHeap
	for index := range r.ranges {
		next := &r.ranges[index]
		if next.Offset < next.log.startOffset || next.Offset >= min(next.EndOffset, next.log.end.Offset) {
			continue
		}
		opened := &rangeCursor{cursor{files: files, incarnation: next.log.incarnation, tables: r.tables, log: &next.log}, next}
		found, err := opened.seekOffset(next.Offset)
		if err == nil && (!found || opened.entry.start.Offset > next.Offset) {
			err = fmt.Errorf("%w: the index of log %d lacks an entry at offset %d", vfs.ErrCorrupt, next.LogID, next.Offset)
		}
		if err != nil {
			return nil, err
		}
		next.plan.start, next.plan.end = opened.entry.start, opened.entry.start
		cursors = append(cursors, opened)
	}
	return cursors, nil
}

// scanProgress ends a plan where the shared scan can serve the next one.
type scanProgress struct {
	hasHit       bool
	missCount    int
	missedWindow uint64 // The number of the window of the last miss.
}

// addPiece reports whether the plan of r continues with piece. It ends with the loaded windows, or else with the
// window in which it has had enough scattered pieces to be worth a request.
func (p *scanProgress) addPiece(r *readRequest, piece wal.Location) bool {
	const minMissCount = 32
	if _, isCached := findCached(r.view, piece); isCached || isCompacted(piece.Position) {
		return true
	}
	if r.scan.findPosition(piece.Position) >= 0 {
		p.hasHit = true
		return true
	}
	window := piece.Position / r.scan.windowBytes
	if p.hasHit || p.missCount >= minMissCount && window != p.missedWindow {
		return false
	}
	p.missCount, p.missedWindow = p.missCount+1, window
	return true
}

// makeInterleavedPlan plans each range, and returns the plan of their concatenation, which has no offsets.
func (r *readRequest) makeInterleavedPlan(files *fileCache) (plan readPlan, err error) {
	cursors, err := r.openRangeCursors(files)
	heap.Init(&cursors)
	var progress scanProgress
	for sizeBytes, pieceCount := 0, 0; err == nil && len(cursors) > 0; {
		next := cursors[0]
		isFull := sizeBytes > 0 && sizeBytes+next.entry.getSizeBytes() > r.maxBytes || pieceCount >= maxInterleavedFragmentCount
		if isFull || !progress.addPiece(r, next.entry.pieces[0]) {
			r.nextPosition = next.entry.pieces[0].Position
			break
		}
		sizeBytes, pieceCount = sizeBytes+next.entry.getSizeBytes(), pieceCount-len(next.plan.fragments)
		next.plan.fragments, next.plan.end = appendFragments(next.plan.fragments, next.entry.pieces, next.plan.getSizeBytes()), next.entry.end
		pieceCount += len(next.plan.fragments)
		found := false
		if next.plan.end.Offset < next.EndOffset {
			found, err = next.advance()
		}
		if found {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
	for index := range r.ranges {
		part := &r.ranges[index].plan
		for _, moved := range part.fragments {
			moved.bufferOffset += uint32(plan.end.Byte)
			plan.fragments = append(plan.fragments, moved)
		}
		plan.end.Byte += uint64(part.getSizeBytes())
	}
	return plan, err
}

func (r *readRequest) verifyRanges() error {
	rest := r.data
	for index := range r.ranges {
		part := &r.ranges[index].plan
		if verifyAppends(rest[:part.getSizeBytes()], part.start, part.end) != nil {
			return ErrUnverified
		}
		rest = rest[part.getSizeBytes():]
	}
	return nil
}
