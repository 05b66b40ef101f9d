package logstore

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// scanWindowCount windows fit in the scan's memory, or more if half a segment is smaller.
const scanWindowCount = 8

// maxPageWindowCount is the most windows in which one page of a snapshot counts its overhead.
const maxPageWindowCount = 32

// scanWindow is a part of the WAL that several logs read.
type scanWindow struct {
	wal.Location
	data []byte // Nil until it is loaded, and immutable afterwards.

	// overheadBytes is what scattered reads in it have cost beyond their payload, or would have cost since its load.
	overheadBytes int
	lastLog       *openLog // It is only compared, because it can belong to another store.
	isShared      bool     // By several logs.
	// isEntered is set once a read has started in it. Until then no read continues into it, so that the first readers
	// advance by one window at a time, and the others catch up with them.
	isEntered bool
	isLoading bool
	hasFailed bool     // Each read then meets the error, or avoids it, by itself.
	waiters   []func() // Any loop may call them.
	lastUse   time.Duration
}

func (w *scanWindow) hasMemory() bool { return w.isLoading || w.data != nil }

// sharedScan serves all readers of appends that stay in the WAL, in all Siblings. Once the overhead of their scattered
// reads in a window has the cost of the window, it is read sequentially for all of them. Their reads then end with each
// window, so that they advance together. See journal/shared-scan.md.
type sharedScan struct {
	mutex    sync.Mutex    // Protects all fields, and those of each scanWindow and scanMember.
	windows  []*scanWindow // The least recently used first.
	hasTimer bool
	members  []*scanMember
	// copyCosts has the bytes that copies have spent on each window beyond their payload, by its position.
	copyCosts map[uint64]int
}

// scanReader describes the read or compaction that uses a sharedScan.
type scanReader struct {
	priority         ioscheduler.Priority
	log              *openLog
	member           *scanMember // Nil if it takes no part in a pass.
	isCopy, isUrgent bool
}

// scanView is the state of a sharedScan for a job.
type scanView struct {
	loaded      []*scanWindow
	savedBytes  []int // The overhead that each has saved.
	areEntered  []bool
	windowBytes uint64
	isShared    bool   // A read of one log ends with its window.
	previousEnd uint64 // Of the last piece that takeBytes has returned.
}

func (s *Store) getScanLimitBytes() int { return s.options.CacheBytes * s.options.Siblings.count / 4 }

func (s *Store) getScanWindowBytes() uint64 {
	windowBytes := s.options.WAL.GetSegmentBytes() / 2 // No window may span two segments.
	for windowBytes%2 == 0 && windowBytes > uint64(s.getScanLimitBytes()/scanWindowCount) {
		windowBytes /= 2
	}
	return windowBytes
}

func (s *Store) getWindowStart(position uint64) uint64 {
	return position - position%s.getScanWindowBytes()
}

func (s *Store) makeScanView() (view scanView) {
	s.scan.mutex.Lock()
	defer s.scan.mutex.Unlock()
	for _, window := range s.scan.windows {
		if window.data != nil {
			view.loaded, view.savedBytes = append(view.loaded, window), append(view.savedBytes, 0)
			view.areEntered = append(view.areEntered, window.isEntered)
		}
		view.isShared = view.isShared || window.data != nil || window.isShared
	}
	view.windowBytes = s.getScanWindowBytes()
	return view
}

// findWindow returns the index of the loaded window that holds piece, or -1.
func (v *scanView) findWindow(piece wal.Location) int {
	return slices.IndexFunc(v.loaded, func(w *scanWindow) bool { return w.Position <= piece.Position && piece.End() <= w.End() })
}

// findPosition returns the index of the loaded window that holds position, or -1.
func (v *scanView) findPosition(position uint64) int {
	return v.findWindow(wal.Location{Position: position, Length: 1})
}

// takeBytes returns the bytes of piece if a loaded window holds them. It counts the saved overhead, for which the pieces
// should be in ascending order.
func (v *scanView) takeBytes(piece wal.Location) ([]byte, bool) {
	index := v.findWindow(piece)
	if index < 0 {
		return nil, false
	}
	if gapBytes := piece.Position - v.previousEnd; gapBytes <= maxGapBytes {
		v.savedBytes[index] += int(gapBytes)
	} else {
		v.savedBytes[index] += ioscheduler.OperationCostBytes
	}
	v.previousEnd = piece.End()
	return v.loaded[index].data[piece.Position-v.loaded[index].Position:][:piece.Length], true
}

// takeBatches copies the leading fragments of batches to buffer, as far as loaded windows hold them, and returns the rest.
func (v *scanView) takeBatches(batches []batch, buffer []byte) []batch {
	for len(batches) > 0 {
		next := &batches[0].fragments[0]
		index := v.findPosition(next.position)
		if index < 0 {
			break
		}
		length := uint32(min(next.getEnd(), v.loaded[index].End()) - next.position)
		data, _ := v.takeBytes(wal.Location{Position: next.position, Length: length})
		copy(next.getDestination(buffer), data)
		if *next = (fragment{next.position + uint64(length), next.length - length, next.bufferOffset + length}); next.length > 0 {
			continue
		}
		if batches[0].fragments = batches[0].fragments[1:]; len(batches[0].fragments) == 0 {
			batches = batches[1:]
		}
	}
	return batches
}

// endsBefore reports whether a read whose last piece is at previous should not continue with next.
func (v *scanView) endsBefore(previous uint64, next wal.Location) bool {
	if !v.isShared || isCompacted(next.Position) || next.Position/v.windowBytes == previous/v.windowBytes {
		return false
	}
	index := v.findWindow(next)
	return index < 0 || !v.areEntered[index]
}

// releaseScanView records the hits that a job has had in view.
func (s *Store) releaseScanView(view *scanView, reader scanReader) {
	s.scan.mutex.Lock()
	defer s.scan.mutex.Unlock()
	for index, window := range view.loaded {
		if savedBytes := view.savedBytes[index]; savedBytes > 0 {
			s.useScanWindow(window.Position, reader.log).overheadBytes += savedBytes
			window.isEntered = true
			s.scanAhead(window, reader)
			s.recordScanHits(savedBytes / ioscheduler.OperationCostBytes)
		}
	}
	*view = scanView{}
}

// windowOverhead is what the reads that start in the window at position cost beyond their payload.
type windowOverhead struct {
	position  uint64
	sizeBytes int
}

// listOverheads returns the overhead of batches in each of their first windowCount windows.
func (s *Store) listOverheads(batches []batch, windowCount int) (overheads []windowOverhead) {
	for _, next := range batches {
		for rest := next.fragments; len(rest) > 0 && !isCompacted(rest[0].position); {
			if start := s.getWindowStart(rest[0].position); len(overheads) == 0 || overheads[len(overheads)-1].position != start {
				if len(overheads) == windowCount {
					return overheads
				}
				overheads = append(overheads, windowOverhead{position: start})
			}
			count, spanBytes := takeSpan(rest)
			last := &overheads[len(overheads)-1]
			last.sizeBytes += ioscheduler.OperationCostBytes + spanBytes
			for _, copied := range rest[:count] {
				last.sizeBytes -= int(copied.length)
			}
			rest = rest[count:]
		}
	}
	return overheads
}

// joinScan adds overheads to their windows. It reports whether the reader should wait for the window at position, or
// for the other members of its pass, and then calls resume in a later event.
func (s *Store) joinScan(reader scanReader, position uint64, overheads []windowOverhead, resume func()) bool {
	if isCompacted(position) || s.getWindowStart(position)+s.getScanWindowBytes() > s.options.WAL.GetDurablePosition() {
		return false
	}
	s.scan.mutex.Lock()
	defer s.scan.mutex.Unlock()
	window := s.useScanWindow(position, reader.log)
	if window.hasFailed {
		return false
	}
	if window.data != nil { // Since the reader's view.
		s.loop.Post(resume)
		return true
	}
	if s.awaitPass(reader, window, resume) {
		return true
	}
	for _, overhead := range overheads {
		s.useScanWindow(overhead.position, reader.log).overheadBytes += overhead.sizeBytes
	}
	if !window.isLoading && s.isWorthLoading(window, reader) {
		s.loadScanWindow(window, reader)
	}
	if window.isLoading {
		window.waiters = append(window.waiters, func() { s.loop.Post(resume) })
		return true
	}
	if reader.isCopy {
		for _, overhead := range overheads {
			s.scan.copyCosts[overhead.position] += overhead.sizeBytes
		}
	}
	return false
}

// isWorthLoading reports whether the overhead in window, or what its predecessor has saved, costs as much as a load.
// It requires the scan's mutex, as do the following methods of Store.
func (s *Store) isWorthLoading(window *scanWindow, reader scanReader) bool {
	return slices.ContainsFunc(s.scan.windows, func(other *scanWindow) bool {
		isPredecessor := other.data != nil && other.End() == window.Position
		return (other == window || isPredecessor) && other.isOverheadCostly(reader)
	})
}

// isOverheadCostly reports whether overheadBytes has the cost of loading the window. A load shortens the later reads of
// single logs, which is not worth it for a few operations.
func (w *scanWindow) isOverheadCostly(reader scanReader) bool {
	loadBytes := int(w.Length) + ioscheduler.OperationCostBytes
	if reader.member != nil { // A pass gets what flushes leave, which is often most of the bytes and few of the operations.
		return 2*w.overheadBytes >= loadBytes
	}
	return w.overheadBytes >= max(loadBytes, 4*stepBytes)
}

// scanAhead loads the window after used, so that the disk works while the readers are served. A pass is as fast as the
// disk, and would leave it idle between two windows, so it loads two.
func (s *Store) scanAhead(used *scanWindow, reader scanReader) {
	windowCount := uint64(1)
	if reader.member != nil {
		windowCount = 2
	}
	for position := used.End(); position < used.End()+windowCount*uint64(used.Length); position += uint64(used.Length) {
		isOnlyOnDisk := position+uint64(used.Length) <= s.options.WAL.GetCacheStart() && s.HasUnsortedAppendsAt(position)
		if !used.isOverheadCostly(reader) || !isOnlyOnDisk || s.isAheadOfPass(reader.member, position) {
			return
		}
		if next := s.useScanWindow(position, used.lastLog); !next.hasMemory() && !next.hasFailed {
			s.loadScanWindow(next, reader)
		}
	}
}

// useScanWindow returns the window that contains position, as the most recently used.
func (s *Store) useScanWindow(position uint64, log *openLog) *scanWindow {
	const maxWindowCount = 64
	scan := s.scan
	window := &scanWindow{Location: wal.Location{Position: s.getWindowStart(position), Length: uint32(s.getScanWindowBytes())}, lastLog: log}
	if index := slices.IndexFunc(scan.windows, func(w *scanWindow) bool { return w.Position == window.Position }); index >= 0 {
		window = scan.windows[index]
		scan.windows = slices.Delete(scan.windows, index, index+1)
	} else if len(scan.windows) >= maxWindowCount {
		s.evictScanWindow(func(w *scanWindow) bool { return !w.isLoading })
	}
	window.isShared = window.isShared || window.lastLog != log
	window.lastLog, window.lastUse = log, s.loop.Now()
	scan.windows = append(scan.windows, window)
	s.scheduleScanExpiry()
	return window
}

// evictScanWindow removes the least recently used window that is eligible, if possible one that no pass needs. It
// reports whether there was one.
func (s *Store) evictScanWindow(isEligible func(*scanWindow) bool) bool {
	index := slices.IndexFunc(s.scan.windows, func(w *scanWindow) bool { return isEligible(w) && !s.isNeededByPass(w) })
	if index < 0 {
		index = slices.IndexFunc(s.scan.windows, isEligible)
	}
	if index >= 0 {
		s.scan.windows = slices.Delete(s.scan.windows, index, index+1)
	}
	return index >= 0
}

func (s *Store) scheduleScanExpiry() {
	scan := s.scan
	if scan.hasTimer || len(scan.windows) == 0 {
		return
	}
	scan.hasTimer = true
	s.loop.After(streamIdleTimeout, func() {
		firstPosition := s.options.WAL.GetFirstPosition()
		scan.mutex.Lock()
		defer scan.mutex.Unlock()
		scan.hasTimer = false
		scan.windows = slices.DeleteFunc(scan.windows, func(w *scanWindow) bool {
			return !w.isLoading && s.loop.Now()-w.lastUse >= streamIdleTimeout && !s.isNeededByPass(w)
		})
		maps.DeleteFunc(scan.copyCosts, func(position uint64, _ int) bool { return position < firstPosition })
		s.scheduleScanExpiry()
	})
}

// loadScanWindow starts to load window, unless windows that are loading take all of the scan's memory.
func (s *Store) loadScanWindow(window *scanWindow, reader scanReader) {
	usedBytes := 0
	for _, other := range s.scan.windows {
		if other.hasMemory() {
			usedBytes += int(other.Length)
		}
	}
	if usedBytes >= s.getScanLimitBytes() && !s.evictScanWindow(func(w *scanWindow) bool { return w.data != nil }) {
		return
	}
	if window.isLoading = true; reader.isCopy { // The scattered reads that have led to the load are a part of its pass.
		s.scan.copyCosts[window.Position] += int(window.Length) - s.scan.copyCosts[window.Position]%int(window.Length)
	}
	s.loop.Post(func() { s.readScanWindow(window, reader) }) // The I/O scheduler can run a Job.Prepare, which takes the mutex.
}

// readScanWindow ends the load of window. It takes the scan's mutex itself.
func (s *Store) readScanWindow(window *scanWindow, reader scanReader) {
	walReader := s.options.WAL.NewReader()
	var data []byte
	var err error
	var readFrom func(offset int)
	readFrom = func(offset int) {
		step := window.Slice(offset, min(int(window.Length)-offset, 4*stepBytes))
		if step.Length > 0 && err == nil && !s.isClosed {
			s.ioScheduler.Submit(reader.priority, ioscheduler.Job{Cost: ioscheduler.GetSequentialCost(int(step.Length)), IsUrgent: reader.isUrgent, Work: func() {
				data = resizeBuffer(data, int(window.Length))
				err = walReader.Read(step, data[offset:])
			}, Done: func() { readFrom(offset + int(step.Length)) }})
			return
		}
		walReader.Release()
		s.scan.mutex.Lock()
		defer s.scan.mutex.Unlock()
		if window.hasFailed = err != nil || step.Length > 0; !window.hasFailed {
			window.data = data
		}
		for _, wake := range window.waiters {
			wake()
		}
		window.isLoading, window.waiters, window.overheadBytes, window.lastUse = false, nil, 0, s.loop.Now()
	}
	readFrom(0)
}

// HasUnsortedAppendsAt reports whether the index points into the WAL segment that contains position.
func (s *Store) HasUnsortedAppendsAt(position uint64) bool {
	return slices.ContainsFunc(s.tables.current, func(t *table) bool {
		return slices.ContainsFunc(t.walRanges, func(r positionRange) bool { return r.start <= position && position < r.end })
	})
}
