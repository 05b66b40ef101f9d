package logstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// A read of small unsorted appends takes a disk operation for each, or a pass over the WAL. A compaction takes one pass for
// all logs of all Siblings, so such a read can wait for one instead. See journal/shared-scan.md.

const (
	// A read is scattered from minScatteredReadCount operations in the WAL, with under maxScatteredBytes for each.
	minScatteredReadCount = 8
	maxScatteredBytes     = ioscheduler.OperationCostBytes / 4
	// Copies wait for a compaction once they have spent maxCopyPassCount passes on a window. It adds as much: a write and a read.
	maxCopyPassCount = 2
	// A waiting read is planned again after sortPollInterval.
	sortPollInterval = 100 * time.Millisecond
	// sortDemandLifetime is how long a demand, or the finding that it cannot be met, stays valid.
	sortDemandLifetime = time.Second
	// A read starts no wait after its timeout. That of a copy leaves time to answer the peer's request.
	uploadWaitTimeout = time.Minute
	copyWaitTimeout   = 4 * time.Second
)

// sortDemand is what the waiting reads of one kind, in all Siblings, ask of maintenance.
type sortDemand struct {
	position  uint64 // The lowest that they need.
	expiresAt time.Duration
}

// SetCopiesUrgent states whether commits wait for a copy. The reads of copies then precede all other jobs.
func (s *Store) SetCopiesUrgent(isUrgent bool) { s.maintenance.hasUrgentCopies = isUrgent }

// AreCopiesUrgent returns the argument of the last SetCopiesUrgent.
func (s *Store) AreCopiesUrgent() bool { return s.maintenance.hasUrgentCopies }

// refuseDemands lets the waiting reads proceed, because no compaction will sort their appends.
func (s *Store) refuseDemands() {
	state := &s.maintenance
	state.uploadDemand, state.copyDemand, state.refusedUntil = sortDemand{}, sortDemand{}, s.loop.Now()+sortDemandLifetime
}

func (s *Store) acceptsDemands() bool {
	return s.loop.Now() >= s.maintenance.refusedUntil && !s.maintenance.isSpaceLow && s.maintenance.isStarted
}

// recordDemand asks for the compaction of the appends from position on.
func (s *Store) recordDemand(position uint64, isUpload bool) {
	demand, now := &s.maintenance.copyDemand, s.loop.Now()
	if isUpload {
		demand = &s.maintenance.uploadDemand
	}
	if !s.acceptsDemands() {
		return
	}
	if now >= demand.expiresAt || position < demand.position {
		demand.position = position
	}
	if demand.expiresAt = now + sortDemandLifetime; s.maintenance.timerNumber != 0 {
		s.planMaintenance()
	}
}

func (s *Store) hasDemand() bool {
	return s.loop.Now() < max(s.maintenance.copyDemand.expiresAt, s.maintenance.uploadDemand.expiresAt)
}

// isScattered reports whether batches take many disk operations in the WAL for few bytes.
func isScattered(batches []batch) bool {
	operationCount, sizeBytes := 0, 0
	for _, next := range batches {
		if !isCompacted(next.fragments[0].position) {
			operationCount += next.cost.OperationCount
			for _, copied := range next.fragments {
				sizeBytes += int(copied.length)
			}
		}
	}
	return operationCount >= minScatteredReadCount && sizeBytes < operationCount*maxScatteredBytes
}

// hasCopiesExceededPasses reports whether a copy that starts at position should rather wait for a compaction than read the WAL.
// It should not while a pass of other copies waits for it, because it then repeats only a part.
func (s *Store) hasCopiesExceededPasses(position uint64) bool {
	s.scan.mutex.Lock()
	defer s.scan.mutex.Unlock()
	start := s.getWindowStart(position)
	canJoinPass := slices.ContainsFunc(s.scan.members, func(other *scanMember) bool {
		isAhead := func(w *scanWindow) bool { return w.hasMemory() && start < w.Position && w.Position <= other.position }
		return other.rank <= int(ioscheduler.CatchUp) && s.isMemberActive(other) && slices.ContainsFunc(s.scan.windows, isAhead)
	})
	return !canJoinPass && s.scan.copyCosts[start] >= maxCopyPassCount*int(s.getScanWindowBytes())
}

// demandSort reports whether a planned read of s.copies should wait for a compaction, which it then requests.
func (s *Store) demandSort(request *readRequest) bool {
	position := request.batches[0].fragments[0].position
	if !s.acceptsDemands() || !isScattered(request.batches) || !request.isUpload && !s.hasCopiesExceededPasses(position) {
		return false
	}
	isUpload := request.isUpload
	for _, sibling := range s.options.Siblings.stores {
		sibling.loop.Post(func() { sibling.recordDemand(position, isUpload) })
	}
	return !s.maintenance.hasOtherTask
}

// awaitSharedRead reports whether the planned read waits for a compaction or for the shared scan. It is then planned again.
func (r *readScheduler) awaitSharedRead(request *readRequest) bool {
	s, now, reader := r.store, r.store.loop.Now(), r.describeReader(request)
	position := request.nextPosition
	if len(request.batches) > 0 {
		position = min(position, request.batches[0].fragments[0].position)
	}
	startsInScan := request.scan.findPosition(position) >= 0 // Its first batch has a piece that spans two windows.
	s.moveMember(reader, position)
	s.releaseScanView(&request.scan, reader)
	windowCount := 1
	if reader.member != nil {
		windowCount = maxPageWindowCount
	}
	timeout := copyWaitTimeout
	if request.isUpload {
		timeout = uploadWaitTimeout
	}
	request.waitDeadline = cmp.Or(request.waitDeadline, now+timeout)
	resume := func() { r.planRead(request) }
	if r == &s.copies { // It gives its memory to the other copies meanwhile.
		resume = func() {
			r.queued = append(r.queued, request)
			r.activateReads()
		}
	}
	switch {
	case len(request.batches) == 0 || request.isScrub || request.isSmall() || startsInScan || now >= request.waitDeadline:
		return false
	case r == &s.copies && s.demandSort(request):
		s.moveMember(reader, noPosition)
		s.loop.After(sortPollInterval, resume)
	case !request.hasJoinedScan && s.joinScan(reader, position, s.listOverheads(request.batches, windowCount), resume):
		request.hasJoinedScan = reader.member == nil
	default:
		return false
	}
	if request.plan, request.data, request.batches = (readPlan{}), nil, nil; r == &s.copies {
		r.deactivateRead(request)
		request.flow.queuedCount++
		r.activateReads()
	}
	return true
}

func (r *readScheduler) describeReader(request *readRequest) scanReader {
	isCopy := r == &r.store.copies && !request.isUpload
	return scanReader{priority: r.priority, log: request.log, member: request.member, isCopy: isCopy, isUrgent: r.isUrgent(request)}
}
