package logstore

import (
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// maxReadBytes caps the maxBytes of a Read.
	maxReadBytes = 8 << 20
	// maxReadFragmentCount ends a read of scattered appends early. Each can cost a disk read, and
	// maxActiveReadCount reads must end within a client's timeout even at the pacer's floor.
	maxReadFragmentCount = 1024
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
	weight            uint32
	done              func([]byte, error)
	onPlanned         func() // If set, it is called once plan is final and the read is active.

	reservedBytes  int
	tables         []*table
	memory         *blockList // The log's entries in memory when the read became active.
	pinnedPosition uint64     // The first unflushed position when the read became active.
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
	batches    []batch // Set only for a read that needs jobs.
}

func (p *readPlan) getSizeBytes() int { return int(p.end.Byte - p.start.Byte) }

// Read passes done the whole stored appends from the one that contains offset to the last one that
// starts below endOffset, verified with record.Decode. It stops before maxBytes (at most 8 MiB), but
// returns at least one append unless the range is empty. done owns data, and never runs inside the
// call. Reads that need the disk share it between logs in proportion to weight. A read also
// ends after maxReadFragmentCount scattered pieces, stops before a damaged append, and fails with ErrDamaged if it starts at one.
func (s *Store) Read(logID, offset, endOffset uint64, maxBytes int, weight uint32, done func(data []byte, err error)) {
	log := s.logsByID[logID]
	if log == nil {
		s.loop.Post(func() { done(nil, nil) })
		return
	}
	s.startRead(log, offset, endOffset, maxBytes, weight, done)
}

func (s *Store) startRead(log *openLog, offset, endOffset uint64, maxBytes int, weight uint32, done func([]byte, error)) *readRequest {
	request := &readRequest{
		log: log, offset: offset, endOffset: min(endOffset, log.end.Offset),
		maxBytes: min(max(maxBytes, 1), maxReadBytes), weight: max(weight, 1), done: done,
	}
	switch {
	case offset < log.startOffset:
		request.err = ErrTrimmed
	case offset >= request.endOffset, s.readCached(request):
	case s.enqueueRead(request):
		return request
	default:
		request.err = ErrBusy
	}
	s.loop.Post(func() { s.answerRead(request) })
	return request
}

// readCached completes a small read whose entries and data are all in memory.
func (s *Store) readCached(request *readRequest) bool {
	memory := &request.log.memory
	if memory.getBlockCount() == 0 || request.offset < memory.getBlock(0).start.Offset {
		return false
	}
	plan, isComplete, err := request.makePlan(&cursor{memory: memory}, maxCachedReadBytes, maxCachedFragmentCount)
	if err != nil || !isComplete || plan.getSizeBytes() > maxCachedReadBytes || len(plan.fragments) > maxCachedFragmentCount {
		return false
	}
	data := make([]byte, plan.getSizeBytes())
	if len(s.copyCached(plan.fragments, data)) > 0 || verifyAppends(data, plan.start, plan.end) != nil {
		return false
	}
	request.data, request.plan = data, plan
	return true
}

// copyCached copies fragments from the WAL's cache, last first, and returns those from the first miss down.
func (s *Store) copyCached(fragments []fragment, buffer []byte) []fragment {
	for len(fragments) > 0 {
		last := fragments[len(fragments)-1]
		if isCompacted(last.position) ||
			!s.options.WAL.ReadCached(last.getLocation(), last.getDestination(buffer)) {
			break
		}
		fragments = fragments[:len(fragments)-1]
	}
	return fragments
}

// makePlan selects the appends of the read. isComplete is false if limitBytes or fragmentLimit, and
// not the request, ended the selection.
func (r *readRequest) makePlan(entries *cursor, limitBytes, fragmentLimit int) (plan readPlan, isComplete bool, err error) {
	found, err := entries.seekOffset(r.offset)
	plan.start, plan.end = entries.entry.start, entries.entry.start
	for ; found && err == nil && plan.start.Offset <= r.offset; found, err = entries.advance() {
		sizeBytes := plan.getSizeBytes()
		if sizeBytes > 0 && sizeBytes+entries.entry.getSizeBytes() > r.maxBytes {
			return plan, true, nil
		}
		if sizeBytes >= limitBytes || len(plan.fragments) >= fragmentLimit {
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

func (s *Store) answerRead(request *readRequest) {
	s.recordDamages(request.damages, request.hasUnreadable)
	if request.err != nil {
		request.data, request.err = nil, fmt.Errorf("read log %d at offset %d: %w", request.log.id, request.offset, request.err)
		s.reportDamage(request.err)
	}
	request.done(request.data, request.err)
}
