package logstore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// maintenanceState is the state of the one background merge or compaction that can run at a time.
type maintenanceState struct {
	isStarted           bool
	isSpaceLow          bool
	isArchived          bool
	feedsCatchUp        bool
	hasUrgentCopies     bool
	isPunchingRequested bool
	writtenBytes        uint64
	unsortedBytes       uint64 // As of the last plan.
	// unplannedBytes is the sum of the arguments of AddUnsortedBytes that no plan has seen. The last was at unplannedChangeCount.
	unplannedBytes, unplannedChangeCount uint64
	// unsortedReadCount counts the disk operations of reads in the WAL since the last plan. The last one began at readPosition.
	unsortedReadCount        int
	readPosition             uint64
	uploadDemand, copyDemand sortDemand
	refusedUntil             time.Duration // No read waits for a compaction until then.
	member                   scanMember    // Of the compactions.
	// hasOtherTask is set from a plan without a compaction until the next plan or timer. Such a task can be slow.
	hasOtherTask bool
	// sortsRequiredUntil is a minute, by default, after the last plan of a compaction that reads have waited for.
	sortsRequiredUntil time.Duration
	timerNumber        uint64 // Of the timer that starts the next plan. It is 0 while a plan or a task runs.
	timerCount         uint64
	outputChangeCount  uint64 // Store.changeCount after the last merge or compaction.
	// backlogAt is 0 unless the last plan has found sparse WAL segments to compact. It is set by the first of a series of such plans.
	backlogAt time.Duration
	// pinnedWALBytes is the length of the WAL ranges that had unsorted records at the last plan.
	pinnedWALBytes uint64
}

// GetPinnedWALBytes returns the part of the WAL that only a compaction or an expiry can free.
func (s *Store) GetPinnedWALBytes() uint64 { return s.maintenance.pinnedWALBytes }

// HasBacklog reports whether a required sort is late, or sparse WAL segments have waited for their compaction without a
// break for 30 s, by default.
func (s *Store) HasBacklog() bool {
	return s.sorting.isLate || s.maintenance.backlogAt != 0 && s.loop.Now() >= s.maintenance.backlogAt
}

func sumWALBytes(densities []walDensity) (sum uint64) {
	var ranges []positionRange
	for _, density := range densities {
		if density.utilization > 0 {
			ranges = append(ranges, density.ranges...)
		}
	}
	for _, merged := range mergeRanges(ranges) {
		sum += merged.end - merged.start
	}
	return sum
}

// GetUnsortedBytes returns Stats.UnsortedBytes, and what AddUnsortedBytes has reported since.
func (s *Store) GetUnsortedBytes() uint64 {
	return s.maintenance.unsortedBytes + s.maintenance.unplannedBytes
}

// AddUnsortedBytes follows the Adds of sizeBytes at old WAL positions. The next plan can be a whole compaction away.
func (s *Store) AddUnsortedBytes(sizeBytes int) {
	s.maintenance.unplannedBytes += uint64(sizeBytes)
	s.maintenance.unplannedChangeCount = s.changeCount
}

// isDiskBusy reports whether WAL flushes are delayed or sorts are behind, so that the disk has no room for optional work.
// While sorts are required, so is the compaction of the runs that they have skipped.
func (s *Store) isDiskBusy() bool {
	isDelayed := s.ioScheduler.IsCongested() || s.options.WAL.IsSlow()
	return isDelayed && !s.areSortsRequired() || s.loop.Now() < s.sorting.behindUntil
}

// isOverdue reports whether overdueTime has passed, and the lowest priority would not keep up with the WAL.
func (s *Store) isOverdue(overdueTime int64) bool {
	return overdueTime != 0 && s.loop.UnixNano() >= overdueTime && s.ioScheduler.IsCongested()
}

func (s *Store) makePolicy() policy {
	return policy{
		now: s.loop.UnixNano(), compactionAge: s.options.CompactionAge, segmentBytes: s.options.WAL.GetSegmentBytes(),
		walEnd: s.options.WAL.GetEndPosition(), isDiskBusy: s.isDiskBusy(), isSpaceLow: s.maintenance.isSpaceLow,
		loopTime: s.loop.Now(), isAwaitingFlush: s.maintenance.isSpaceLow && s.hasUncommittedOutput(),
	}
}

func (s *Store) hasUncommittedOutput() bool {
	return s.maintenance.outputChangeCount > s.committedChangeCount
}

// Start begins background merges and compaction. Call it after replay.
func (s *Store) Start() {
	if !s.maintenance.isStarted {
		s.maintenance.isStarted = true
		s.closeRun() // Replayed appends are not in the cache.
		s.scheduleMaintenance()
	}
}

// SetSpaceLow tells compaction that the disk is nearly full. It then punches holes in dead ranges, and
// runs only where it frees space, without waiting for data to age, and in small tasks with a checkpoint after each.
func (s *Store) SetSpaceLow(isLow bool) { s.maintenance.isSpaceLow = isLow }

// scheduleMaintenance looks for work again after a random delay, of 3 s on average by default.
func (s *Store) scheduleMaintenance() {
	interval := float64(s.options.CompactionAge / 100)
	state := &s.maintenance
	state.timerCount++
	number := state.timerCount
	state.timerNumber, state.hasOtherTask = number, false
	s.moveMember(scanReader{member: &state.member}, noPosition)
	s.loop.After(max(time.Millisecond, time.Duration(interval*(0.5+s.options.Random.Float64()))), func() {
		if state.timerNumber == number {
			s.planMaintenance()
		}
	})
}

// recordUnsortedRead asks for the compaction of appends whose readers pay for each with a disk operation.
func (s *Store) recordUnsortedRead(batches []batch) {
	state := &s.maintenance
	for _, next := range slices.Backward(batches) {
		if position := next.fragments[0].position; !isCompacted(position) {
			state.unsortedReadCount, state.readPosition = state.unsortedReadCount+next.cost.OperationCount, position
		}
	}
	if state.unsortedReadCount >= roundOperationCount && state.timerNumber != 0 {
		s.planMaintenance()
	}
}

// recordScanHits withdraws that request while the shared scan saves more disk operations than readers pay for.
func (s *Store) recordScanHits(hitCount int) {
	s.maintenance.unsortedReadCount = max(s.maintenance.unsortedReadCount-hitCount, 0)
}

func (s *Store) planMaintenance() {
	if s.isClosed {
		return
	}
	rules, state := s.makePolicy(), &s.maintenance
	if state.unsortedReadCount >= roundOperationCount {
		rules.readPosition = state.readPosition
	}
	if rules.loopTime < state.copyDemand.expiresAt {
		rules.awaitedPosition, rules.isAwaitedByCopy = state.copyDemand.position, true
	} else if rules.loopTime < state.uploadDemand.expiresAt {
		rules.awaitedPosition = state.uploadDemand.position
	}
	if s.erasure != nil && s.erasure.isOverdue {
		rules.retiredPosition = s.erasure.walPosition
	}
	rules.siblingDensities = s.options.Siblings.listOtherDensities(s)
	state.timerNumber, state.unsortedReadCount, state.hasOtherTask = 0, 0, false
	s.closeOldRun(&rules)
	if s.flushedChangeCount >= state.unplannedChangeCount { // This plan replaces the sum.
		state.unsortedBytes, state.unplannedBytes = s.GetUnsortedBytes(), 0
	}
	tables := s.tables.current
	if len(tables) == 0 {
		state.unsortedBytes, state.backlogAt, state.pinnedWALBytes = 0, 0, 0
		s.refuseDemands()
		s.options.Siblings.publishDensities(s, nil)
		s.eraseOrWait()
		return
	}
	logs := s.snapshotLogs()
	s.acquireTables(tables)
	durable := s.captureDurableView()
	var punching *zeroing
	mayPunch := rules.isSpaceLow || state.isPunchingRequested
	var plan maintenancePlan
	var inputs []tableInput
	var unsortedBytes uint64
	var densities []walDensity
	backlogAt := cmp.Or(state.backlogAt, rules.loopTime+2*rules.getSettleAge())
	s.loop.Go(func() {
		chooser := newPlanner(rules, tables, logs)
		unsortedBytes, densities = chooser.sumUnsortedBytes(), chooser.listDensities()
		if sparse, _ := chooser.chooseSparseCompaction(); sparse.overdueTime == 0 {
			backlogAt = 0
		}
		if mayPunch {
			if punching = chooser.chooseHolePunching(durable); punching != nil {
				return
			}
		}
		var found bool
		if plan, found = chooser.choosePlan(); found {
			inputs = makeInputs(plan, tables, logs)
		}
	}, func() {
		state.unsortedBytes, state.backlogAt, state.hasOtherTask = unsortedBytes, backlogAt, !plan.isCompaction
		state.pinnedWALBytes = sumWALBytes(densities)
		s.options.Siblings.publishDensities(s, densities)
		if rules.awaitedPosition != 0 && plan.isForReaders {
			state.sortsRequiredUntil = s.loop.Now() + rules.getMergeAge()
		} else if rules.awaitedPosition != 0 {
			s.refuseDemands()
		}
		state.isPunchingRequested = state.isPunchingRequested && (!mayPunch || punching != nil)
		switch {
		case s.isClosed:
		case punching != nil:
			s.startHolePunching(punching)
		case len(inputs) == 0:
			s.eraseOrWait()
		case plan.isCompaction:
			s.startCompaction(s.acquireTables(tables[plan.first:plan.end]), inputs, plan)
		default:
			s.startMerge(s.acquireTables(tables[plan.first:plan.end]), inputs)
		}
		s.releaseTables(tables)
	})
}

func (s *Store) eraseOrWait() {
	if !s.startZeroing() {
		s.scheduleMaintenance()
	}
}

func (s *Store) startMerge(sources []*table, inputs []tableInput) {
	writer := s.newTableWriter(sources, inputs)
	s.runSteps(ioscheduler.Maintenance, writer, func(err error) {
		s.installOutput(sources, sources, writer.output, err, writer.file)
		s.finishRewrite(sources, err)
	})
}

func (s *Store) startCompaction(sources []*table, inputs []tableInput, plan maintenancePlan) {
	task, priority := s.newCompaction(sources, inputs), ioscheduler.Maintenance
	if task.isOptional, task.yieldsToSorts = plan.isOptional, plan.yieldsToSorts; plan.isForReaders || s.isOverdue(plan.overdueTime) {
		priority = ioscheduler.OverdueMerge
	} else {
		task.overdueTime = plan.overdueTime
	}
	s.runCompaction(priority, task, func(err error) {
		if vfs.IsNoSpace(err) && s.maintenance.isSpaceLow && s.options.OnNoSpace != nil {
			s.options.OnNoSpace()
		}
		s.finishRewrite(sources, err)
	})
}

// finishRewrite follows a merge or a compaction. One that keeps failing must not hold up an erasure.
func (s *Store) finishRewrite(sources []*table, err error) {
	if err == nil {
		s.maintenance.outputChangeCount = s.changeCount
	}
	if s.postponeTables(sources, err); err == nil || s.isClosed || !s.startZeroing() {
		s.continueMaintenance(err)
	}
}

// postponeTables leaves the next tasks to other tables, if err can be specific to sources.
func (s *Store) postponeTables(sources []*table, err error) {
	if err == nil || vfs.IsNoSpace(err) {
		return
	}
	rules := s.makePolicy()
	for _, source := range sources {
		source.retryTime = s.loop.Now() + rules.getSettleAge()
	}
}

func (s *Store) continueMaintenance(lastError error) {
	if lastError != nil {
		s.refuseDemands()
		s.scheduleMaintenance()
	} else {
		s.loop.Post(s.planMaintenance)
	}
}

// installOutput ends a sort, merge or compaction that wrote files. Unless it failed with err, it inserts
// output before sources and removes the replaced ones among them. It releases sources.
func (s *Store) installOutput(sources, replaced []*table, output *table, err error, files ...*fileWriter) {
	defer s.releaseTables(sources)
	tables, isInserted := insertOutput(s.tables.current, sources, replaced, output)
	for _, file := range files {
		s.maintenance.writtenBytes += file.writtenBytes
		if err != nil || !isInserted {
			s.discardFile(file)
		}
	}
	if s.reportTaskError(err); err == nil && isInserted {
		s.replaceTables(&s.tables.current, tables)
		s.recordFreeingChange()
	}
}

func (s *Store) reportTaskError(err error) {
	if errors.Is(err, errClosed) || isFatal(err) {
		s.reportDamage(err)
	} else if err != nil {
		s.options.Logger.Warn("compaction failed and will be retried", "error", err)
	}
}
