package logstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// maxReadBytes caps the maxBytes of a Read.
	maxReadBytes = 8 << 20
	// A read is answered on the loop only within these limits, which take about 100 microseconds.
	maxCachedReadBytes     = 256 << 10
	maxCachedFragmentCount = 512
)

var (
	// ErrBusy reports a full queue. The call can be repeated later.
	ErrBusy = errors.New("read queue is full")
	// ErrTrimmed reports a read below the log's start offset, or of a log that has been dropped.
	ErrTrimmed = errors.New("offset is trimmed")
)

// readRequest is one Read or ReadInterleaved.
type readRequest struct {
	log               *openLog
	offset, endOffset uint64
	ranges            []rangeRead // Of a ReadInterleaved, whose log is a placeholder.
	maxBytes          int
	destination       []byte // Has data if that fits.
	weight            uint32
	isScrub           bool // The read bypasses the caches.
	isUnverified      bool // Of a ReadUnverified.
	isUpload          bool // Of a ReadForUpload.
	done              func([]byte, error)
	onPlanned         func() // If set, it is called once plan is final and the read is active.

	flow           *logReads
	reservedBytes  int
	grantedBytes   int // Of readScheduler.budget.
	tables         []*table
	snapshot       logView       // Of log when the read became active.
	view           wal.CacheView // While the read is planned.
	changeCount    uint64        // Of the store when the read became active.
	operationLimit int           // The plan ends once it has this many disk operations.
	pinnedPosition uint64        // The first unflushed position when the read became active.
	scan           scanView      // Likewise.
	member         *scanMember   // Of a ReadInterleaved.
	hasJoinedScan  bool
	waitDeadline   time.Duration // For a compaction or the shared scan. 0 until it has been planned.
	nextPosition   uint64        // Of the first piece after the plan of a ReadInterleaved, or noPosition.
	batches        []batch
	jobCount       int
	plan           readPlan
	data           []byte
	damages        []Damage
	hasUnreadable  bool // data has zeros for a block that could not be read.
	err            error
}

// readPlan lists the bytes of the appends from start to end.
type readPlan struct {
	start, end Boundary
	fragments  []fragment
}

func (p *readPlan) getSizeBytes() int { return int(p.end.Byte - p.start.Byte) }

// Read passes done the whole stored appends from the one that contains offset to the last one that
// starts below endOffset, verified with record.Decode. It stops before maxBytes (at most 8 MiB), but
// returns at least one append unless the range is empty. done owns data, and never runs inside the
// call. Reads that need the disk share it between logs in proportion to weight. A read also
// ends after a bounded number of disk operations, stops before a damaged append, and fails with ErrDamaged
// if it starts at one.
func (s *Store) Read(logID, offset, endOffset uint64, maxBytes int, weight uint32, done func(data []byte, err error)) {
	s.reads.startRead(&readRequest{log: s.logsByID.Get(logID), offset: offset, endOffset: endOffset, maxBytes: maxBytes, weight: weight, done: done})
}

// ReadCached returns the appends from the one that contains offset to endOffset, or nil unless they are all in
// memory and have at most maxBytes.
func (s *Store) ReadCached(logID, offset, endOffset uint64, maxBytes int) []byte {
	request := readRequest{log: s.logsByID.Get(logID), offset: offset, endOffset: endOffset, maxBytes: maxBytes}
	isStored := request.log != nil && request.log.startOffset <= offset && offset < endOffset && endOffset <= request.log.end.Offset
	if isStored && s.readCached(&request) && request.plan.end.Offset == endOffset && len(request.data) <= maxBytes {
		return request.data
	}
	return nil
}

// ReadForCopy is Read for another replica or a move. It does not queue behind the reads of tenants.
func (s *Store) ReadForCopy(logID, offset, endOffset uint64, maxBytes int, done func(data []byte, err error)) {
	s.copies.startRead(&readRequest{log: s.logsByID.Get(logID), offset: offset, endOffset: endOffset, maxBytes: maxBytes, done: done})
}

// ReadUnverified passes done the bytes on disk of the append at offset, with zeros for unreadable blocks. They
// may be damaged, and serve only to reconstruct the append.
func (s *Store) ReadUnverified(logID, offset uint64, done func(data []byte, err error)) {
	s.copies.startRead(&readRequest{log: s.logsByID.Get(logID), offset: offset, endOffset: offset + 1, isUnverified: true, done: done})
}

// ReadForUpload is ReadForCopy with a maxBytes of len(destination). data is in destination unless it is one larger append.
// Above MaxUnreservedUploadBytes, such an append is an *AppendSizeError.
// It waits for the compaction of scattered appends, unless they are about to expire.
func (s *Store) ReadForUpload(logID, offset, endOffset uint64, destination []byte, done func(data []byte, err error)) {
	s.copies.startRead(&readRequest{
		log: s.logsByID.Get(logID), offset: offset, endOffset: endOffset, maxBytes: len(destination), destination: destination,
		isUpload: true, done: done,
	})
}

func (r *readScheduler) startRead(request *readRequest) {
	s, log, offset := r.store, request.log, request.offset
	if log == nil {
		s.loop.Post(func() { request.done(nil, nil) })
		return
	}
	if request.flow = &log.reads; r == &s.copies {
		request.flow = &log.copies
	}
	request.endOffset, request.maxBytes = min(request.endOffset, log.end.Offset), min(max(request.maxBytes, 1), maxReadBytes)
	switch {
	case offset < log.startOffset:
		request.err = ErrTrimmed
	case offset >= request.endOffset, !request.isScrub && s.readCached(request):
	case r.enqueueRead(request):
		return
	default:
		request.err = ErrBusy
	}
	s.loop.Post(func() { s.answerRead(request) })
}

func (r *readRequest) allocateData(sizeBytes int) []byte {
	if r.destination != nil && sizeBytes <= len(r.destination) {
		return r.destination[:sizeBytes]
	}
	return make([]byte, sizeBytes)
}

// readCached completes a small read whose entries and data are all in memory.
func (s *Store) readCached(request *readRequest) bool {
	log := request.log
	if log.end.Offset-request.offset > maxCachedFragmentCount { // It bounds the walk back from the log's end.
		return false
	}
	tables := s.recentTables
	if s.isInOpenMemtable(log, request.offset) {
		tables = nil
	}
	entries := &cursor{incarnation: log.incarnation, tables: tables, log: new(s.viewLog(log))}
	plan, isComplete, err := request.makePlan(entries, func(plan *readPlan) bool {
		return plan.getSizeBytes() >= maxCachedReadBytes
	})
	if err != nil || !isComplete || plan.getSizeBytes() > maxCachedReadBytes || len(plan.fragments) > maxCachedFragmentCount {
		return false
	}
	data := request.allocateData(plan.getSizeBytes())
	for _, copied := range plan.fragments {
		if !s.options.WAL.ReadCached(copied.getLocation(), copied.getDestination(data)) {
			return false
		}
	}
	if verifyAppends(data, plan.start, plan.end) != nil {
		return false
	}
	request.data, request.plan = data, plan
	return true
}

// makePlan selects the appends of the read. isFull is called before each but the first, with entries at
// that append. isComplete is false if isFull, and not the request, ended the selection.
func (r *readRequest) makePlan(entries *cursor, isFull func(*readPlan) bool) (plan readPlan, isComplete bool, err error) {
	found, err := entries.seekOffset(r.offset)
	plan.start, plan.end = entries.entry.start, entries.entry.start
	for ; found && err == nil && plan.start.Offset <= r.offset; found, err = entries.advance() {
		sizeBytes := plan.getSizeBytes()
		if sizeBytes > 0 && sizeBytes+entries.entry.getSizeBytes() > r.maxBytes {
			return plan, true, nil
		}
		if sizeBytes > 0 && isFull(&plan) {
			return plan, false, nil
		}
		plan.fragments, plan.end = appendFragments(plan.fragments, entries.entry.pieces, sizeBytes), entries.entry.end
		if plan.end.Offset >= r.endOffset {
			return plan, true, nil
		}
	}
	if err == nil {
		err = fmt.Errorf("%w: the index lacks an entry between offsets %d and %d", vfs.ErrCorrupt, r.offset, r.endOffset)
	}
	return plan, false, err
}

// makeLimitedPlan is makePlan within the read's operationLimit. It runs in a job.
func (r *readRequest) makeLimitedPlan(files *fileCache) (readPlan, error) {
	entries := &cursor{files: files, incarnation: r.snapshot.incarnation, tables: r.tables, log: &r.snapshot}
	seekCount := 1
	plan, _, err := r.makePlan(entries, func(plan *readPlan) bool {
		last, next := plan.fragments[len(plan.fragments)-1], entries.entry.pieces[0]
		isAdjacent := next.Position >= last.getEnd() && next.Position <= last.getEnd()+maxGapBytes
		_, isCached := findCached(r.view, next)
		switch {
		case isCached:
			return false
		case r.scan.findWindow(next) >= 0:
			return r.scan.endsBefore(last.position, next)
		case isAdjacent:
			return false
		}
		seekCount++
		return seekCount+files.indexCost.OperationCount > r.operationLimit || r.scan.endsBefore(last.position, next)
	})
	return plan, err
}

// prepareData plans the read, copies what is cached, and leaves the rest in batches. It leaves data nil
// if the plan exceeds reservedBytes. It runs in a job.
func (r *readRequest) prepareData(files *fileCache) (batches []batch) {
	if r.nextPosition = noPosition; r.ranges != nil {
		r.plan, r.err = r.makeInterleavedPlan(files)
	} else {
		r.plan, r.err = r.makeLimitedPlan(files)
	}
	if r.err != nil || r.plan.getSizeBytes() > r.reservedBytes {
		return nil
	}
	r.data = r.allocateData(r.plan.getSizeBytes())
	sortFragments(r.plan.fragments)
	return makeBatches(slices.DeleteFunc(r.plan.fragments, func(copied fragment) bool {
		cached, isCached := findCached(r.view, copied.getLocation())
		if !isCached {
			cached, isCached = r.scan.takeBytes(copied.getLocation())
		}
		copy(copied.getDestination(r.data), cached)
		return isCached
	}))
}

// verifyData checks the complete data of the read, and applies patches. It runs in a job.
func (r *readRequest) verifyData(directory storeDirectory) {
	switch {
	case r.err != nil || r.isUnverified:
	case r.ranges != nil:
		r.err = r.verifyRanges()
	case verifyAppends(r.data, r.plan.start, r.plan.end) != nil:
		r.err = directory.restoreRead(r)
	}
}

func (s *Store) answerRead(request *readRequest) {
	s.recordDamages(request.damages, request.hasUnreadable)
	if errors.Is(request.err, ErrDamaged) && (request.log.isDropped || request.offset < request.log.startOffset) {
		request.err = ErrTrimmed // An erasure may have overwritten it during the read.
	}
	if request.err != nil {
		request.data, request.err = nil, fmt.Errorf("read log %d at offset %d: %w", request.log.id, request.offset, request.err)
		s.reportDamage(request.err)
	}
	request.done(request.data, request.err)
}
