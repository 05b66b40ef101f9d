package logstore

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/pacer"
)

const (
	// A read is refused with ErrBusy at either queue limit. A log's first queued read is accepted up to
	// twice maxQueuedReadCount, so that other logs cannot lock it out.
	maxQueuedReadCount    = 2048
	maxLogQueuedReadCount = 256

	maxActiveReadCount    = 32
	maxLogActiveReadCount = 2
	// maxActiveReadBytes bounds the result buffers of the active reads.
	maxActiveReadBytes = 32 << 20
	maxReadJobCount    = 8
	// No job starts while the running ones have maxDiskQueueBytes ahead of the next WAL flush, unless the WAL is idle.
	maxDiskQueueBytes = 256 << 10
)

// logReads is one log's state in the readScheduler.
type logReads struct {
	queuedCount, activeCount int
	virtualTime              float64 // Disk cost divided by weight.
}

// readScheduler orders the reads that need a job by start-time fair queuing over logs. A read is
// queued, then active: it is planned from the index, its batches are read, and the result is
// verified. Both activation and each batch go to the log with the lowest virtual time.
type readScheduler struct {
	queued, active []*readRequest
	reservedBytes  int
	jobCount       int
	diskQueueBytes int // Sum of the running jobs' largestSpanBytes.
	virtualTime    float64
	streams        []*readStream
}

func (r *readScheduler) getPinnedPosition() uint64 {
	position := uint64(noPosition)
	for _, request := range r.active {
		position = min(position, request.pinnedPosition)
	}
	return position
}

// selectRead returns the index of the first eligible request of the log with the lowest virtual time, or -1.
func selectRead(requests []*readRequest, isEligible func(*readRequest) bool) int {
	selected := -1
	for index, request := range requests {
		if isEligible(request) && (selected < 0 || request.log.reads.virtualTime < requests[selected].log.reads.virtualTime) {
			selected = index
		}
	}
	return selected
}

func (r *readScheduler) chargeRead(request *readRequest, costBytes int) {
	reads := &request.log.reads
	r.virtualTime = max(r.virtualTime, reads.virtualTime)
	reads.virtualTime += float64(costBytes) / float64(request.weight)
}

func (s *Store) enqueueRead(request *readRequest) bool {
	scheduler, reads := &s.reads, &request.log.reads
	if reads.queuedCount >= maxLogQueuedReadCount || len(scheduler.queued) >= 2*maxQueuedReadCount ||
		reads.queuedCount > 0 && len(scheduler.queued) >= maxQueuedReadCount {
		return false
	}
	if reads.queuedCount+reads.activeCount == 0 {
		reads.virtualTime = max(reads.virtualTime, scheduler.virtualTime)
	}
	reads.queuedCount++
	request.reservedBytes = request.maxBytes
	scheduler.queued = append(scheduler.queued, request)
	s.activateReads()
	return true
}

func (s *Store) activateReads() {
	scheduler := &s.reads
	for len(scheduler.active) < maxActiveReadCount && !s.isClosed {
		index := selectRead(scheduler.queued, func(r *readRequest) bool { return r.log.reads.activeCount < maxLogActiveReadCount })
		if index < 0 {
			return
		}
		request := scheduler.queued[index]
		if len(scheduler.active) > 0 && scheduler.reservedBytes+request.reservedBytes > maxActiveReadBytes {
			return
		}
		scheduler.queued = slices.Delete(scheduler.queued, index, index+1)
		request.log.reads.queuedCount--
		if request.log.isDropped || request.offset < request.log.startOffset {
			request.err = ErrTrimmed
			s.loop.Post(func() { s.answerRead(request) })
			continue
		}
		scheduler.active = append(scheduler.active, request)
		scheduler.reservedBytes += request.reservedBytes
		request.log.reads.activeCount++
		request.tables, request.pinnedPosition = s.acquireTables(s.tables.current), s.getFirstUnflushedPosition()
		scheduler.chargeRead(request, seekCostBytes)
		s.planRead(request)
	}
}

func (s *Store) deactivateRead(request *readRequest) {
	scheduler := &s.reads
	index := slices.Index(scheduler.active, request)
	scheduler.active = slices.Delete(scheduler.active, index, index+1)
	scheduler.reservedBytes -= request.reservedBytes
	request.log.reads.activeCount--
	s.hasReleasedSegments = s.hasReleasedSegments || request.pinnedPosition < s.getFirstUnflushedPosition()
	s.releaseTables(request.tables)
}

// planRead is not paced: the index is about 1% of the data, and mostly in the page cache.
func (s *Store) planRead(request *readRequest) {
	snapshot := request.log.logState
	request.memory = &snapshot.memory
	s.snapshotRanges(request.ranges)
	s.loop.Go(func() {
		files := fileCache{directory: s.directory}
		defer files.closeFiles()
		if request.ranges != nil {
			request.plan, request.err = request.makeInterleavedPlan(&files)
		} else {
			entries := cursor{files: &files, incarnation: snapshot.incarnation, tables: request.tables, memory: &snapshot.memory}
			request.plan, _, request.err = request.makePlan(&entries, maxReadBytes, maxReadFragmentCount)
		}
		if request.err == nil && request.plan.getSizeBytes() <= request.reservedBytes {
			request.data = make([]byte, request.plan.getSizeBytes())
			request.plan.batches = makeBatches(request.plan.fragments)
		}
	}, func() {
		scheduler := &s.reads
		switch sizeBytes := request.plan.getSizeBytes(); {
		case request.err != nil || sizeBytes == 0:
			s.finishRead(request)
		case request.data == nil: // One append exceeds maxBytes. It waits for a larger reservation.
			s.deactivateRead(request)
			request.reservedBytes, request.plan = sizeBytes, readPlan{}
			request.log.reads.queuedCount++
			scheduler.queued = slices.Insert(scheduler.queued, 0, request)
		default:
			scheduler.reservedBytes -= request.reservedBytes - sizeBytes
			request.reservedBytes, request.batches = sizeBytes, request.plan.batches
			s.startReadJobs()
			if request.onPlanned != nil {
				request.onPlanned()
			}
		}
		s.activateReads()
	})
}

func (s *Store) startReadJobs() {
	scheduler := &s.reads
	for scheduler.jobCount < maxReadJobCount && (scheduler.diskQueueBytes < maxDiskQueueBytes || s.pacer.IsIdle()) && !s.isClosed {
		index := selectRead(scheduler.active, func(r *readRequest) bool { return len(r.batches) > 0 })
		if index < 0 {
			return
		}
		request := scheduler.active[index]
		next := request.batches[0]
		request.batches = request.batches[1:]
		request.jobCount++
		scheduler.jobCount++
		scheduler.chargeRead(request, next.costBytes)
		if next.fragments = s.copyCached(next.fragments, request.data); len(next.fragments) == 0 {
			s.loop.Post(func() { s.finishReadJob(request, nil) })
		} else {
			s.readBatch(request, next)
		}
	}
}

func (s *Store) readBatch(request *readRequest, uncached batch) {
	walReader := s.options.WAL.NewReader()
	var hasUnreadable bool
	var err error
	s.reads.diskQueueBytes += uncached.largestSpanBytes
	s.pacer.Go(pacer.Read, uncached.costBytes, func() {
		files := fileCache{directory: s.directory}
		defer files.closeFiles()
		hasUnreadable, err = readAroundBadSectors(walReader, &files, uncached.fragments, request.data)
	}, func() {
		walReader.Release()
		s.reads.diskQueueBytes -= uncached.largestSpanBytes
		request.hasUnreadable = request.hasUnreadable || hasUnreadable
		s.finishReadJob(request, err)
	})
}

func (s *Store) finishReadJob(request *readRequest, err error) {
	s.reads.jobCount--
	request.jobCount--
	if err != nil {
		request.err, request.batches = err, nil
	}
	if request.jobCount == 0 && len(request.batches) == 0 {
		s.loop.Go(func() {
			switch {
			case request.err != nil:
			case request.ranges != nil:
				request.err = request.verifyRanges()
			case verifyAppends(request.data, request.plan.start, request.plan.end) != nil:
				request.err = s.directory.restoreRead(request)
			}
		}, func() {
			s.finishRead(request)
			s.activateReads()
		})
	}
	s.startReadJobs()
}

func (s *Store) finishRead(request *readRequest) {
	s.deactivateRead(request)
	s.answerRead(request)
}
