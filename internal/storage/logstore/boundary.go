package logstore

import (
	"fmt"

	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

const (
	maxQueuedBoundaryCount = 1 << 16
	// boundaryBatchSize lookups share one job and its open files.
	boundaryBatchSize = 64
)

// BoundaryLimit selects each append that ends at or below Offset, starts below Byte, or was
// committed before CommitTime. A zero field selects nothing.
type BoundaryLimit struct {
	Offset, Byte uint64
	CommitTime   int64
}

// SelectsAllBelow is a sufficient condition, and monotonic in b.
func (l BoundaryLimit) SelectsAllBelow(b Boundary) bool {
	return b.Offset <= l.Offset || b.Byte <= l.Byte || b.PreviousCommitTime < l.CommitTime
}

// SelectsAppend reports whether l selects the append from start to end.
func (l BoundaryLimit) SelectsAppend(start, end Boundary) bool {
	return start.Byte < l.Byte || l.SelectsAllBelow(end)
}

type boundaryRequest struct {
	log   *openLog
	limit BoundaryLimit
	done  func(Boundary, error)

	start, end Boundary // Of the first append that limit does not select. Both are the log's end if there is none.
	err        error
}

// boundaryQueue serves the logs in round-robin order, so that the lookups of one do not delay those of another.
type boundaryQueue struct {
	requests     []*boundaryRequest              // At most one of each log.
	successors   map[*openLog][]*boundaryRequest // Has a key for each log with a request in requests.
	requestCount int                             // Of both.
	isRunning    bool
}

func (q *boundaryQueue) pushRequest(request *boundaryRequest) {
	q.requestCount++
	if q.successors == nil {
		q.successors = map[*openLog][]*boundaryRequest{}
	}
	if successors, isQueued := q.successors[request.log]; isQueued {
		q.successors[request.log] = append(successors, request)
	} else {
		q.successors[request.log], q.requests = nil, append(q.requests, request)
	}
}

func (q *boundaryQueue) popRequest() *boundaryRequest {
	q.requestCount--
	request := fifo.PopFirst(&q.requests)
	if successors := q.successors[request.log]; len(successors) > 0 {
		q.requests = append(q.requests, fifo.PopFirst(&successors))
		q.successors[request.log] = successors
	} else {
		delete(q.successors, request.log)
	}
	return request
}

// FindBoundary passes done the highest boundary, at or above the log's start, below which limit
// selects every append. An unknown log has the zero Boundary. done never runs inside the call.
// The lookup reads only the index, and needs no job if the result has not changed.
func (s *Store) FindBoundary(logID uint64, limit BoundaryLimit, done func(Boundary, error)) {
	log := s.logsByID.Get(logID)
	if log == nil {
		s.loop.Post(func() { done(Boundary{}, nil) })
		return
	}
	limit.Offset = max(limit.Offset, log.startOffset)
	request := &boundaryRequest{log: log, limit: limit, done: done}
	switch {
	case limit.SelectsAllBelow(log.end):
		request.start, request.end = log.end, log.end
	case log.retainedEnd.Offset > log.retainedStart.Offset && limit.SelectsAllBelow(log.retainedStart) &&
		!limit.SelectsAppend(log.retainedStart, log.retainedEnd):
		request.start, request.end = log.retainedStart, log.retainedEnd
	case s.boundaries.requestCount >= maxQueuedBoundaryCount:
		request.err = ErrBusy
	default:
		s.boundaries.pushRequest(request)
		s.startBoundaryJob()
		return
	}
	s.loop.Post(func() { s.finishBoundary(request) })
}

// startBoundaryJob is not paced: a lookup reads a few index pages, mostly from the page cache, and
// the trims that depend on it free disk space.
func (s *Store) startBoundaryJob() {
	queue := &s.boundaries
	if queue.isRunning || len(queue.requests) == 0 || s.isClosed {
		return
	}
	batch := make([]*boundaryRequest, min(queue.requestCount, boundaryBatchSize))
	views := make([]logView, len(batch))
	queue.isRunning = true
	for index := range batch {
		request := queue.popRequest()
		batch[index] = request
		// The tables may no longer hold what was trimmed while the request was queued.
		request.limit.Offset = max(request.limit.Offset, request.log.startOffset)
		if !request.log.isDropped {
			views[index] = s.viewLog(request.log)
		}
	}
	tables := s.acquireTables(s.tables.current)
	files := fileCache{directory: s.directory}
	s.loop.Go(func() {
		defer files.closeFiles()
		var entries cursor // Its buffers are reused.
		for index, request := range batch {
			entries.files, entries.incarnation, entries.tables, entries.log = &files, views[index].incarnation, tables, &views[index]
			request.findBoundary(&entries)
		}
	}, func() {
		s.ioScheduler.ChargeUrgent(files.indexCost)
		s.releaseTables(tables)
		for _, request := range batch {
			s.finishBoundary(request)
		}
		queue.isRunning = false
		s.startBoundaryJob()
	})
}

func (r *boundaryRequest) findBoundary(entries *cursor) {
	log := entries.log
	found, err := entries.seekBlock(r.limit.SelectsAllBelow)
	for found && err == nil && r.limit.SelectsAppend(entries.entry.start, entries.entry.end) {
		found, err = entries.advance()
	}
	switch {
	case err != nil:
		r.err = fmt.Errorf("find boundary in log %d: %w", log.id, err)
	case found:
		r.start, r.end = entries.entry.start, entries.entry.end
	default:
		r.start, r.end = log.end, log.end
	}
}

func (s *Store) finishBoundary(request *boundaryRequest) {
	request.log.retainedStart, request.log.retainedEnd = request.start, request.end
	s.reportDamage(request.err)
	request.done(request.start, request.err)
}
