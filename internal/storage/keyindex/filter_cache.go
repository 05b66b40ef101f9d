package keyindex

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const (
	// planInterval is the least time between plans, while the filters match the last one.
	planInterval = time.Second
	// buildReserveDivisor sets the part of the filters' memory that plans leave to flushes and merges.
	buildReserveDivisor = 8
	// maxConcurrentFilterSteps hides the latency of the reads, each of which has at most 80 KiB.
	maxConcurrentFilterSteps = 8
)

// filterState is the part of Index that decides which filters are in memory, and with how many columns.
// It alternates between a plan and its changes.
type filterState struct {
	flushCount     uint64 // The demands decay with each.
	recordingCount int    // Calls of recordDemand that have not ended.
	isMemoryShort  bool   // As of the last plan.

	isPlanning         bool // A plan, its changes or planInterval is in progress.
	isPlanOutdated     bool
	isPlanUrgent       bool
	isAwaitingInterval bool
	planTimerCount     uint64 // Only the last timer ends planInterval.
	isWarmingUp        bool
	hasIdleTimer       bool
}

// IsWarmingUp reports whether the filters are still being loaded after Open, so that most lookups would read the disk.
func (x *Index) IsWarmingUp() bool { return x.isWarmingUp }

// getFilterBudgetBytes returns what the memtables, the runs' metadata and the StreamCache leave of the memory budget.
func (x *Index) getFilterBudgetBytes() int {
	return max(0, int(x.options.MemoryBudgetBytes)-x.options.MemtableKeys*memtableBytesPerKey-x.getMetadataBytes()-x.streamCache.sizeBytes)
}

func (x *Index) getMetadataBytes() (sizeBytes int) {
	for _, r := range x.openRuns {
		sizeBytes += r.getMetadataMemoryBytes()
	}
	return sizeBytes
}

func (x *Index) getFilterBytes() (sizeBytes int) {
	for _, r := range x.runs {
		sizeBytes += r.filterBytes
	}
	for _, b := range x.builds {
		sizeBytes += b.writer.run.filterBytes
	}
	return sizeBytes
}

// keepBuiltFilters puts the filters of a build's last step into its run, as far as they are needed and fit.
func (x *Index) keepBuiltFilters(b *build) {
	w, r, isMerge := &b.writer, b.writer.run, b.priority != ioscheduler.Checkpoint
	for index, built := range w.builtFilters {
		partitionIndex := len(r.partitions) - len(w.builtFilters) + index
		if isMerge && weighPartition(r, partitionIndex, nil, x.findDemand, x.loop.Now()) == 0 {
			continue
		}
		// A large merge leaves half of the free memory to the builds that start meanwhile.
		remainingGroupCount := (r.getPartitionCount() - partitionIndex) * int(built.groupCount)
		freeBytes := (x.getFilterBudgetBytes()-x.getFilterBytes()+r.filterBytes)/2 - r.filterBytes
		if columnCount := max(freeBytes, 0) / remainingGroupCount; columnCount < int(built.columnCount) {
			built, b.hasNarrowedFilters = built.narrowTo(columnCount), true
		}
		r.setFilter(partitionIndex, built)
	}
	w.builtFilters = nil
}

// requestFilterPlan makes the filters in memory follow a change of the runs or the demands.
func (x *Index) requestFilterPlan() {
	if x.isPlanOutdated = true; !x.isPlanning {
		x.isPlanning = true
		x.loop.Post(x.startFilterPlan)
	}
}

// expediteFilterPlan makes the requested plan skip planInterval. While memory is short, a merge's output has
// narrow filters or none until that plan, and most lookups read the disk.
func (x *Index) expediteFilterPlan() {
	x.isPlanUrgent = true
	x.endPlanInterval()
}

func (x *Index) endPlanInterval() {
	if x.isAwaitingInterval {
		x.isAwaitingInterval = false
		x.startFilterPlan()
	}
}

func (x *Index) startFilterPlan() {
	if x.recordingCount > 0 { // It would evict the new filters of the logs without a demand.
		x.loop.Post(x.startFilterPlan)
		return
	}
	if x.isPlanning = x.isPlanOutdated && !x.closed; !x.isPlanning {
		x.scheduleIdlePlan()
		return
	}
	x.isPlanOutdated, x.isPlanUrgent = false, false
	planner := &filterPlanner{policies: x.policies.TakeSnapshot(), flushCount: x.flushCount, now: x.loop.Now()}
	buildBytes := x.getFilterBytes()
	for _, r := range slices.Backward(x.runs) {
		planner.runs = append(planner.runs, runSnapshot{r, r.filters, slices.Clone(r.deadSections)})
		buildBytes -= r.filterBytes
	}
	budgetBytes := x.getFilterBudgetBytes()
	reservedBytes := budgetBytes / buildReserveDivisor
	planner.budgetBytes = max(0, budgetBytes-max(reservedBytes, buildBytes+reservedBytes/2))
	var changes []filterChange
	x.loop.Go(func() { changes = planner.planChanges() }, func() {
		x.isMemoryShort = planner.isMemoryShort
		x.changeFilters(changes, len(changes) >= maxPlannedChanges)
	})
}

// scheduleIdlePlan frees the filters of time-ordered keys once their logs have been idle for lateKeyAge.
func (x *Index) scheduleIdlePlan() {
	if x.hasIdleTimer || x.closed || x.getFilterBytes() == 0 {
		return
	}
	x.hasIdleTimer = true
	x.loop.After(lateKeyAge, func() {
		x.hasIdleTimer = false
		x.requestFilterPlan()
	})
}

// changeFilters applies changes in steps. If isPartial, the next plan follows at once.
func (x *Index) changeFilters(changes []filterChange, isPartial bool) {
	if len(changes) == 0 || x.closed {
		x.releaseGroups()
		delay := planInterval
		x.isWarmingUp = x.isWarmingUp && isPartial
		if isPartial || x.isPlanUrgent {
			x.isPlanOutdated, delay = true, 0
		}
		x.planTimerCount++
		number := x.planTimerCount
		x.isAwaitingInterval = true
		x.loop.After(delay, func() {
			if x.planTimerCount == number {
				x.endPlanInterval()
			}
		})
		return
	}
	runningCount := 0
	for ; len(changes) > 0 && runningCount < maxConcurrentFilterSteps; runningCount++ {
		step := new(filterStep)
		for ; len(changes) > 0 && step.workBytes < stepBytes; changes = changes[1:] {
			step.addChange(changes[0])
		}
		x.runFilterStep(step, func() {
			if runningCount--; runningCount == 0 {
				x.changeFilters(changes, isPartial)
			}
		})
	}
}

// runFilterStep calls done unless the step finds damage. After a failed read, the next plan repeats the changes.
func (x *Index) runFilterStep(step *filterStep, done func()) {
	var err error
	startJob := func(work, done func()) { x.ioScheduler.Go(ioscheduler.Read, step.readBytes, work, done) }
	if x.loadQueues[Urgent].queuedCount > 0 {
		startJob = x.loop.Go // Lookups saturate the disk, which slows the I/O scheduler, and only the filters end that.
	}
	startJob(func() { err = step.makeFilters() }, func() {
		for index, c := range step.changes {
			if err == nil && !c.run.isReplaced {
				c.run.setFilter(int(c.partitionIndex), step.filters[index])
				x.withdrawSummaries()
			}
			x.releaseRun(c.run)
		}
		switch {
		case err == nil || x.closed:
			done()
		case errors.Is(err, errReadFailed):
			x.isPlanOutdated = true
			x.loop.After(mergeRetryDelay, done)
		default:
			x.options.OnFatal(err)
		}
	})
}

// filterStep is the changes that one job makes.
type filterStep struct {
	changes              []filterChange
	filters              []filter // Of each change: the old one, and after makeFilters the new one.
	readBytes, workBytes int
}

// addChange keeps the run readable until the caller releases it.
func (s *filterStep) addChange(c filterChange) {
	r, partitionIndex := c.run, int(c.partitionIndex)
	if r.isReplaced {
		return
	}
	r.referenceCount++
	s.changes, s.filters = append(s.changes, c), append(s.filters, *r.getFilter(uint32(partitionIndex * partitionSlots)))
	sizeBytes := int(c.columnCount) * int(c.groupCount)
	if c.columnCount > c.oldColumnCount {
		sizeBytes = r.getFilterReadBlockCount(partitionIndex, int(c.columnCount)) * blockBytes
		s.readBytes += sizeBytes
	}
	s.workBytes += sizeBytes
}

func (s *filterStep) makeFilters() (err error) {
	reader := newRunReader(nil, mergeBufferBlocks)
	for index, c := range s.changes {
		if c.columnCount < c.oldColumnCount {
			s.filters[index] = s.filters[index].narrowTo(int(c.columnCount))
		} else if s.filters[index], err = reader.readFilter(c.run, int(c.partitionIndex), int(c.columnCount)); err != nil {
			return err
		}
	}
	return nil
}
