package logstore

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// scanWindowCount windows fit in the scan's memory, or more if half a segment is smaller.
const scanWindowCount = 8

// scanWindow is a part of the WAL that several logs read.
type scanWindow struct {
	wal.Location
	data []byte // Nil until it is loaded, and immutable afterwards.

	seekCount int // The scattered reads that it has cost or saved.
	lastLog   *openLog
	isShared  bool // By several logs.
	// isEntered is set once a read has started in it. Until then no read continues into it, so that the first readers
	// advance by one window at a time, and the others catch up with them.
	isEntered bool
	isLoading bool
	waiters   []func()
	lastUse   time.Duration
}

// sharedScan serves the readers of appends that stay in the WAL. Once their scattered reads in a window have
// cost as much as the window, it is read sequentially for all of them. Their reads then end with each window,
// so that they advance together.
type sharedScan struct {
	windows  []*scanWindow // The least recently used first.
	hasTimer bool
}

// scanView is the state of a sharedScan for a job.
type scanView struct {
	loaded      []*scanWindow
	hitCounts   []int
	areEntered  []bool
	windowBytes uint64 // If not 0, a read of the WAL ends at a multiple of it.
}

func (s *Store) getScanWindowBytes() uint64 {
	windowBytes := s.options.WAL.GetSegmentBytes() / 2 // No window may span two segments.
	for windowBytes%2 == 0 && windowBytes > uint64(s.getScanLimitBytes()/scanWindowCount) {
		windowBytes /= 2
	}
	return windowBytes
}

func (s *Store) makeScanView() (view scanView) {
	for _, window := range s.scan.windows {
		if window.data != nil {
			view.loaded, view.hitCounts = append(view.loaded, window), append(view.hitCounts, 0)
			view.areEntered = append(view.areEntered, window.isEntered)
		}
		if window.data != nil || window.isShared {
			view.windowBytes = s.getScanWindowBytes()
		}
	}
	return view
}

// findWindow returns the index of the loaded window that holds piece, or -1.
func (v *scanView) findWindow(piece wal.Location) int {
	return slices.IndexFunc(v.loaded, func(w *scanWindow) bool { return w.Position <= piece.Position && piece.End() <= w.End() })
}

// takeBytes returns the bytes of piece, and counts the hit, if a loaded window holds them.
func (v *scanView) takeBytes(piece wal.Location) ([]byte, bool) {
	index := v.findWindow(piece)
	if index < 0 {
		return nil, false
	}
	v.hitCounts[index]++
	return v.loaded[index].data[piece.Position-v.loaded[index].Position:][:piece.Length], true
}

// endsBefore reports whether a read whose last piece is at previous should not continue with next.
func (v *scanView) endsBefore(previous uint64, next wal.Location) bool {
	if v.windowBytes == 0 || isCompacted(next.Position) || next.Position/v.windowBytes == previous/v.windowBytes {
		return false
	}
	index := v.findWindow(next)
	return index < 0 || !v.areEntered[index]
}

// joinScan records the hits and misses of a planned read. It returns true if the read should wait for a
// window, and then calls resume.
func (s *Store) joinScan(request *readRequest, resume func()) bool {
	for index, window := range request.scan.loaded {
		if hitCount := request.scan.hitCounts[index]; hitCount > 0 {
			s.useScanWindow(window.Position, request.log).seekCount += hitCount
			window.isEntered = true
			s.scanAhead(window)
			s.recordScanHits(hitCount)
		}
	}
	request.scan = scanView{}
	if len(request.batches) == 0 || request.isScrub || request.isSmall() || request.hasJoinedScan {
		return false
	}
	position, windowBytes := request.batches[0].fragments[0].position, s.getScanWindowBytes()
	if isCompacted(position) || (position/windowBytes+1)*windowBytes > s.options.WAL.GetDurablePosition() {
		return false
	}
	window := s.useScanWindow(position, request.log)
	for _, next := range request.batches {
		for rest := next.fragments; len(rest) > 0 && rest[0].position < window.End(); window.seekCount++ {
			count, _ := takeSpan(rest)
			rest = rest[count:]
		}
	}
	if window.data == nil && !window.isLoading && s.isWorthLoading(window) {
		s.loadScanWindow(window)
	}
	if window.isLoading {
		window.waiters, request.hasJoinedScan = append(window.waiters, resume), true
		request.batches, request.data = nil, nil
	}
	return window.isLoading
}

// isWorthLoading reports whether the seeks in window, or those that its predecessor has saved, cost as much as a load.
func (s *Store) isWorthLoading(window *scanWindow) bool {
	return slices.ContainsFunc(s.scan.windows, func(other *scanWindow) bool {
		isPredecessor := other.data != nil && other.Position+s.getScanWindowBytes() == window.Position
		return (other == window || isPredecessor) && other.areSeeksCostly()
	})
}

// areSeeksCostly reports whether seekCount reads cost as much as loading the window.
func (w *scanWindow) areSeeksCostly() bool {
	return w.seekCount*ioscheduler.OperationCostBytes >= max(int(w.Length), 4*stepBytes)
}

// scanAhead loads the window after used, so that the disk works while the readers are served.
func (s *Store) scanAhead(used *scanWindow) {
	position := used.End()
	isOnlyOnDisk := position+uint64(used.Length) <= s.options.WAL.GetCacheStart() && s.HasUnsortedAppendsAt(position)
	if !used.areSeeksCostly() || !isOnlyOnDisk {
		return
	}
	if next := s.useScanWindow(position, used.lastLog); next.data == nil && !next.isLoading {
		s.loadScanWindow(next)
	}
}

// HasUnsortedAppendsAt reports whether the index points into the WAL segment that contains position.
func (s *Store) HasUnsortedAppendsAt(position uint64) bool {
	return slices.ContainsFunc(s.tables.current, func(t *table) bool {
		return slices.ContainsFunc(t.walRanges, func(r positionRange) bool { return r.start <= position && position < r.end })
	})
}

func (s *Store) getScanLimitBytes() int { return s.options.CacheBytes / 4 }

// findScanWindow returns the window that starts at position, or nil.
func (s *Store) findScanWindow(position uint64) *scanWindow {
	if index := slices.IndexFunc(s.scan.windows, func(w *scanWindow) bool { return w.Position == position }); index >= 0 {
		return s.scan.windows[index]
	}
	return nil
}

// useScanWindow returns the window that contains position, as the most recently used.
func (s *Store) useScanWindow(position uint64, log *openLog) *scanWindow {
	const maxWindowCount = 64
	scan, windowBytes := &s.scan, s.getScanWindowBytes()
	window := &scanWindow{Location: wal.Location{Position: position - position%windowBytes, Length: uint32(windowBytes)}, lastLog: log}
	if existing := s.findScanWindow(window.Position); existing != nil {
		window = existing
		scan.windows = slices.DeleteFunc(scan.windows, func(w *scanWindow) bool { return w == existing })
	} else if len(scan.windows) >= maxWindowCount {
		s.evictScanWindow(func(w *scanWindow) bool { return !w.isLoading })
	}
	window.isShared = window.isShared || window.lastLog != log
	window.lastLog, window.lastUse = log, s.loop.Now()
	scan.windows = append(scan.windows, window)
	s.scheduleScanExpiry()
	return window
}

// evictScanWindow removes the least recently used window that is eligible, and reports whether there was one.
func (s *Store) evictScanWindow(isEligible func(*scanWindow) bool) bool {
	index := slices.IndexFunc(s.scan.windows, isEligible)
	if index >= 0 {
		s.scan.windows = slices.Delete(s.scan.windows, index, index+1)
	}
	return index >= 0
}

func (s *Store) scheduleScanExpiry() {
	scan := &s.scan
	if scan.hasTimer || len(scan.windows) == 0 {
		return
	}
	scan.hasTimer = true
	s.loop.After(streamIdleTimeout, func() {
		scan.hasTimer = false
		scan.windows = slices.DeleteFunc(scan.windows, func(w *scanWindow) bool {
			return !w.isLoading && s.loop.Now()-w.lastUse >= streamIdleTimeout
		})
		s.scheduleScanExpiry()
	})
}

// loadScanWindow starts to load window, unless windows that are loading take all of the scan's memory.
func (s *Store) loadScanWindow(window *scanWindow) {
	usedBytes := 0
	for _, other := range s.scan.windows {
		if other.isLoading || other.data != nil {
			usedBytes += int(other.Length)
		}
	}
	if usedBytes >= s.getScanLimitBytes() && !s.evictScanWindow(func(w *scanWindow) bool { return w.data != nil }) {
		return
	}
	window.isLoading = true
	reader := s.options.WAL.NewReader()
	var data []byte
	var err error
	var readFrom func(offset int)
	readFrom = func(offset int) {
		step := window.Slice(offset, min(int(window.Length)-offset, 4*stepBytes))
		if step.Length > 0 && err == nil && !s.isClosed {
			s.ioScheduler.Go(ioscheduler.Read, int(step.Length), func() {
				data = resizeBuffer(data, int(window.Length))
				err = reader.Read(step, data[offset:])
			}, func() { readFrom(offset + int(step.Length)) })
			return
		}
		reader.Release()
		if err == nil { // Otherwise each read meets the error, or avoids it, by itself.
			window.data = data
		}
		waiters := window.waiters
		window.isLoading, window.waiters, window.seekCount, window.lastUse = false, nil, 0, s.loop.Now()
		for _, resume := range waiters {
			resume()
		}
	}
	readFrom(0)
}
