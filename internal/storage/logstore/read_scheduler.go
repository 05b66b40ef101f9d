package logstore

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/memorybudget"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const (
	// A read is refused with ErrBusy at either queue limit. A log's first queued read is accepted up to
	// twice maxQueuedReadCount, so that other logs cannot lock it out.
	maxQueuedReadCount    = 2048
	maxLogQueuedReadCount = 256

	maxActiveReadCount    = 32
	maxLogActiveReadCount = 2
	maxReadJobCount       = 8
	maxSmallReadBytes     = 4096
	// A reservation of up to smallReservationBytes does not wait for those of other reads.
	smallReservationBytes = 64 << 10
	// The reads that are queued or active divide roundOperationCount, within these limits for each. A new
	// read therefore waits for a bounded amount of work, however scattered the appends of the others are.
	roundOperationCount   = 1024
	minReadOperationCount = 2
	maxReadOperationCount = 256
)

// logReads is one log's state in the readScheduler.
type logReads struct {
	queuedCount, activeCount int
	virtualTime              float64 // Disk cost divided by weight.
	isPaused                 bool
}

func (r *readRequest) canActivate() bool {
	return r.flow.activeCount < maxLogActiveReadCount && !r.flow.isPaused
}

// readScheduler orders the reads that need a job by start-time fair queuing over logs. A read is
// queued, then active: it is planned from the index, its batches are read, and the result is
// verified. Both activation and each batch go to the log with the lowest virtual time.
type readScheduler struct {
	store            *Store
	priority         ioscheduler.Priority
	maxReservedBytes int // Bounds the result buffers of the active reads.
	// budget has the memory of an append that exceeds both its read's maxBytes and maxReservedBytes.
	budget       *memorybudget.Budget
	grantedBytes int // Of budget, and of no read yet.
	awaitsGrant  bool

	queued, active []*readRequest
	reservedBytes  int
	jobCount       int
	virtualTime    float64 // At least that of the log whose read became active last, at that time.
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
		if isEligible(request) && (selected < 0 || request.flow.virtualTime < requests[selected].flow.virtualTime) {
			selected = index
		}
	}
	return selected
}

func (r *readRequest) chargeFlow(cost ioscheduler.Cost) {
	r.flow.virtualTime += float64(weighCost(cost)) / float64(max(r.weight, 1))
}

// advanceVirtualTime divides cost among all reads. A log that has no read starts at virtualTime, so without this a
// succession of new logs would pass a log that has read before, without end.
func (r *readScheduler) advanceVirtualTime(cost ioscheduler.Cost) {
	totalWeight := 0.0
	for _, requests := range [][]*readRequest{r.queued, r.active} {
		for _, request := range requests {
			totalWeight += float64(max(request.weight, 1))
		}
	}
	r.virtualTime += float64(weighCost(cost)) / totalWeight
}

func (r *readScheduler) enqueueRead(request *readRequest) bool {
	flow := request.flow
	if flow.queuedCount >= maxLogQueuedReadCount || len(r.queued) >= 2*maxQueuedReadCount ||
		flow.queuedCount > 0 && len(r.queued) >= maxQueuedReadCount {
		return false
	}
	if flow.queuedCount+flow.activeCount == 0 {
		flow.virtualTime = max(flow.virtualTime, r.virtualTime)
	}
	flow.queuedCount++
	if request.reservedBytes = request.maxBytes; request.isSmall() {
		request.reservedBytes = max(request.maxBytes, smallReservationBytes)
	}
	r.queued = append(r.queued, request)
	r.activateReads()
	return true
}

// tryReserve permits a reservation above the limit beside small ones, which would otherwise starve it.
func (r *readScheduler) tryReserve(request *readRequest) bool {
	sizeBytes := request.reservedBytes
	if sizeBytes <= smallReservationBytes || r.reservedBytes+sizeBytes <= r.maxReservedBytes {
		return true
	}
	isAlone := !slices.ContainsFunc(r.active, func(active *readRequest) bool { return active.reservedBytes > smallReservationBytes })
	return isAlone && (sizeBytes <= request.getUnreservedBytes() || r.takeGrant(request))
}

// PauseReads keeps a log's reads that need a job queued for delay, unless they are paused already.
func (s *Store) PauseReads(logID uint64, delay time.Duration) {
	log := s.logsByID.Get(logID)
	if delay <= 0 || log == nil || log.reads.isPaused {
		return
	}
	log.reads.isPaused = true
	s.loop.After(delay, func() {
		log.reads.isPaused = false
		s.reads.activateReads()
	})
}

func (r *readScheduler) activateReads() {
	s := r.store
	for len(r.active) < maxActiveReadCount && !s.isClosed {
		index := selectRead(r.queued, (*readRequest).canActivate)
		if index >= 0 && !r.tryReserve(r.queued[index]) { // Only small reservations pass it, so it cannot starve.
			index = selectRead(r.queued, func(queued *readRequest) bool {
				return queued.canActivate() && queued.reservedBytes <= smallReservationBytes
			})
		}
		if index < 0 {
			return
		}
		request := r.queued[index]
		share := roundOperationCount / (len(r.queued) + len(r.active))
		r.queued = slices.Delete(r.queued, index, index+1)
		request.flow.queuedCount--
		if request.log.isDropped || request.offset < request.log.startOffset {
			r.releaseGrant(request)
			request.err = ErrTrimmed
			s.loop.Post(func() { s.answerRead(request) })
			continue
		}
		r.active = append(r.active, request)
		r.reservedBytes += request.reservedBytes
		r.virtualTime = max(r.virtualTime, request.flow.virtualTime)
		request.flow.activeCount++
		request.tables, request.pinnedPosition = s.acquireTables(s.tables.current), s.memtable.positions.start
		request.operationLimit = min(max(share, minReadOperationCount), maxReadOperationCount)
		request.snapshot, request.changeCount = s.viewLog(request.log), s.changeCount
		s.snapshotRanges(request.ranges)
		request.chargeFlow(ioscheduler.Cost{OperationCount: 1})
		r.planRead(request)
	}
}

func (r *readScheduler) deactivateRead(request *readRequest) {
	s, index := r.store, slices.Index(r.active, request)
	r.active = slices.Delete(r.active, index, index+1)
	r.releaseGrant(request)
	r.reservedBytes -= request.reservedBytes
	request.flow.activeCount--
	s.hasReleasedSegments = s.hasReleasedSegments || request.pinnedPosition < s.memtable.positions.start
	s.releaseTables(request.tables)
}

// isSmall reports whether the read is for so few records that it should not wait behind large transfers.
func (r *readRequest) isSmall() bool {
	return r.ranges == nil && !r.isScrub && (r.endOffset-r.offset <= minReadOperationCount || r.maxBytes <= maxSmallReadBytes)
}

func (r *readScheduler) getPriority(request *readRequest) ioscheduler.Priority {
	if request.isSmall() && request.plan.getSizeBytes() <= smallReservationBytes {
		return ioscheduler.SmallRead
	}
	return r.priority
}

func (r *readScheduler) isUrgent(request *readRequest) bool {
	return request.member != nil && r.store.maintenance.hasUrgentCopies
}

// planRead pays for its reads of the index afterwards, because most of them are cached.
func (r *readScheduler) planRead(request *readRequest) {
	s := r.store
	files := fileCache{directory: s.directory}
	var batches []batch
	s.ioScheduler.Submit(r.getPriority(request), ioscheduler.Job{IsUrgent: r.isUrgent(request), Prepare: func() {
		if request.isScrub {
			files.directory.pages = nil
		} else {
			request.view, request.scan = s.options.WAL.AcquireView(0), s.makeScanView()
		}
	}, Work: func() {
		defer files.closeFiles()
		if batches = request.prepareData(&files); len(batches) == 0 && request.data != nil {
			request.verifyData(s.directory)
		}
	}, Done: func() {
		s.options.WAL.ReleaseView(&request.view)
		s.ioScheduler.Charge(r.getPriority(request), files.indexCost)
		request.chargeFlow(files.indexCost)
		request.batches = batches
		if r == &s.reads && !request.isScrub && len(batches) > 0 && !isCompacted(batches[0].fragments[0].position) {
			s.recordLaggingReader()
		}
		if !r.awaitSharedRead(request) {
			s.recordUnsortedRead(batches)
			r.startPlannedRead(request)
			r.activateReads()
		}
	}})
}

func (r *readScheduler) startPlannedRead(request *readRequest) {
	sizeBytes := request.plan.getSizeBytes()
	if request.err == nil && request.isUpload && sizeBytes > max(len(request.destination), MaxUnreservedUploadBytes) {
		request.err = &AppendSizeError{sizeBytes}
	}
	if request.err != nil || sizeBytes == 0 {
		r.finishRead(request)
		return
	}
	if request.data == nil { // The appends exceed the reservation. The read waits for a larger reservation.
		r.deactivateRead(request)
		request.reservedBytes, request.plan = sizeBytes, readPlan{}
		request.flow.queuedCount++
		r.queued = slices.Insert(r.queued, 0, request)
		return
	}
	r.reservedBytes -= request.reservedBytes - sizeBytes
	request.reservedBytes = sizeBytes
	isComplete := len(request.batches) == 0
	r.startReadJobs()
	if request.onPlanned != nil {
		request.onPlanned()
	}
	if isComplete {
		r.finishRead(request)
	}
}

func (r *readScheduler) startReadJobs() {
	for !r.store.isClosed {
		index := selectRead(r.active, func(active *readRequest) bool {
			return len(active.batches) > 0 && (r.jobCount < maxReadJobCount || active.isSmall() && active.jobCount == 0)
		})
		if index < 0 {
			return
		}
		r.readNextBatch(r.active[index])
	}
}

func (r *readScheduler) readNextBatch(request *readRequest) {
	s, next := r.store, request.batches[0]
	request.batches = request.batches[1:]
	request.jobCount++
	r.jobCount++
	request.chargeFlow(next.cost)
	r.advanceVirtualTime(next.cost)
	walReader := s.options.WAL.NewReader()
	var hasUnreadable bool
	var err error
	s.ioScheduler.Submit(r.getPriority(request), ioscheduler.Job{Cost: next.cost, IsUrgent: r.isUrgent(request), Work: func() {
		files := fileCache{directory: s.directory}
		defer files.closeFiles()
		hasUnreadable, err = readAroundBadSectors(walReader, &files, next.fragments, request.data)
	}, Done: func() {
		walReader.Release()
		request.hasUnreadable = request.hasUnreadable || hasUnreadable
		r.finishReadJob(request, err)
	}})
}

func (r *readScheduler) finishReadJob(request *readRequest, err error) {
	r.jobCount--
	request.jobCount--
	if err != nil {
		request.err, request.batches = err, nil
	}
	if request.jobCount == 0 && len(request.batches) == 0 {
		r.store.loop.Go(func() { request.verifyData(r.store.directory) }, func() {
			r.finishRead(request)
			r.activateReads()
		})
	}
	r.startReadJobs()
}

func (r *readScheduler) finishRead(request *readRequest) {
	r.deactivateRead(request)
	r.store.answerRead(request)
}
