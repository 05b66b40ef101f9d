package logstore

import (
	"cmp"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// A copy of small unsorted appends takes a disk operation for each. A compaction reads them for all logs together, so
// such a read can wait for one instead. See journal/bugs/urgent-snapshot-reads-each-record.md.

const (
	// A read is scattered from minScatteredReadCount operations in the WAL, with under maxScatteredBytes for each.
	minScatteredReadCount = 8
	maxScatteredBytes     = ioscheduler.OperationCostBytes / 4
	// A waiting read is planned again after sortPollInterval.
	sortPollInterval = 100 * time.Millisecond
	// sortDemandLifetime is how long a demand, or the finding that it cannot be met, stays valid.
	sortDemandLifetime = time.Second
	// sortTimeout is the longest wait of one read.
	sortTimeout = time.Minute
)

// sortDemand is what the waiting reads ask of maintenance.
type sortDemand struct {
	position     uint64 // The lowest that they need.
	expiresAt    time.Duration
	refusedUntil time.Duration // No read waits until then.
}

// SetCopiesUrgent states whether commits wait for a copy. All reads for copies then wait for the compaction of scattered
// appends, even of those that are about to expire.
func (s *Store) SetCopiesUrgent(isUrgent bool) { s.maintenance.hasUrgentCopies = isUrgent }

// SetFeedsCatchUp states whether a peer's catch-up waits for this disk.
func (s *Store) SetFeedsCatchUp(feedsCatchUp bool) { s.maintenance.feedsCatchUp = feedsCatchUp }

// refuseDemand lets the waiting reads proceed, because no compaction will sort their appends.
func (d *sortDemand) refuseDemand(now time.Duration) {
	*d = sortDemand{refusedUntil: now + sortDemandLifetime}
}

// chooseSortPriority returns the priority of a run's sort. While reads depend on sorted appends, a skipped run would be
// compacted at that priority anyway, after a further read. Only a catch-up is worth that.
func (s *Store) chooseSortPriority() ioscheduler.Priority {
	if s.loop.Now() < s.maintenance.sortsOverdueUntil && !s.maintenance.feedsCatchUp {
		return ioscheduler.OverdueMerge
	}
	return ioscheduler.Sort
}

// findScatteredPosition returns the first WAL position of batches if they are scattered, or noPosition.
func findScatteredPosition(batches []batch) uint64 {
	position, operationCount, sizeBytes := uint64(noPosition), 0, 0
	for _, next := range batches {
		if first := next.fragments[0].position; !isCompacted(first) {
			position, operationCount = min(position, first), operationCount+next.cost.OperationCount
			for _, copied := range next.fragments {
				sizeBytes += int(copied.length)
			}
		}
	}
	if operationCount < minScatteredReadCount || sizeBytes >= operationCount*maxScatteredBytes {
		return noPosition
	}
	return position
}

// awaitSort reports whether the planned read waits for a compaction, in which case it is queued again later.
func (r *readScheduler) awaitSort(request *readRequest) bool {
	s, now := r.store, r.store.loop.Now()
	demand := &s.maintenance.demand
	mayWait := request.isUpload || r == &s.copies && s.maintenance.hasUrgentCopies
	hasTimedOut := request.sortDeadline != 0 && now >= request.sortDeadline
	if !mayWait || hasTimedOut || now < demand.refusedUntil || s.maintenance.isSpaceLow || !s.maintenance.isStarted {
		return false
	}
	position := findScatteredPosition(request.batches)
	if position == noPosition {
		return false
	}
	if now >= demand.expiresAt || position < demand.position {
		demand.position = position
	}
	if demand.expiresAt = now + sortDemandLifetime; s.maintenance.hasOtherTask {
		return false
	}
	request.sortDeadline = cmp.Or(request.sortDeadline, now+sortTimeout)
	if s.maintenance.timerNumber != 0 {
		s.planMaintenance()
	}
	r.deactivateRead(request)
	request.plan, request.data, request.batches, request.scan = readPlan{}, nil, nil, scanView{}
	request.flow.queuedCount++
	s.loop.After(sortPollInterval, func() {
		r.queued = append(r.queued, request)
		r.activateReads()
	})
	r.activateReads()
	return true
}
