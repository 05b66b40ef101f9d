package logstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// A merge takes mergeFanIn to maxInputCount adjacent tables.
	mergeFanIn    = 8
	maxInputCount = 24
	// maxTableCount is the count above which tables are merged whatever their age and size.
	maxTableCount = 512
	// A merged table holds at most 1/tableSizeDivisor of the live bytes, or minTableSegmentCount segments.
	tableSizeDivisor     = 64
	minTableSegmentCount = 64
	// A table is pruned once 1/negligibleDivisor of it is dead, and compacted only while at most
	// that share of its live bytes, or of the space that it keeps, is about to expire.
	negligibleDivisor = 8
	// sparseWALUtilization is the live share of its segments below which a table is compacted early.
	sparseWALUtilization = 1.0 / 3
	// lowSpaceUtilization replaces the other limits of utilization while the disk is nearly full.
	lowSpaceUtilization = 7.0 / 8
	// Then a table is also pruned if its dead appends have pruneGainFactor times the size of its index.
	pruneGainFactor = 4
	// batchSegmentCount segments of live data are compacted without waiting for more.
	batchSegmentCount = 8
)

// policy holds the inputs of maintenance decisions other than the tables and logs.
type policy struct {
	now           int64
	loopTime      time.Duration
	compactionAge time.Duration
	segmentBytes  uint64
	walEnd        uint64
	readPosition  uint64 // If not 0, where readers are in unsorted appends.
	// awaitedPosition, if not 0, is where reads wait for a compaction. See sortDemand.
	awaitedPosition uint64
	isAwaitedByCopy bool
	retiredPosition uint64 // All appends must leave the WAL below it.
	isDiskBusy      bool
	isSpaceLow      bool
	// isAwaitingFlush says that the disk is nearly full, and that the last task frees its space only after a checkpoint.
	isAwaitingFlush  bool
	siblingDensities [][]walDensity
}

// getSettleAge returns the age below which a table is left to retention: 15 s by default.
func (p *policy) getSettleAge() time.Duration { return p.compactionAge / 20 }

// getMergeAge returns the age below which a table is not pruned, nor merged if it is in the WAL: 1 minute by default.
func (p *policy) getMergeAge() time.Duration { return p.compactionAge / 5 }

// getFileCostBytes returns the space that is worth about as much as having one file fewer.
func (p *policy) getFileCostBytes() uint64 {
	if p.isSpaceLow {
		return vfs.BlockBytes
	}
	return p.segmentBytes / 8
}

// getSortHorizon returns the remaining life below which an append stays in the WAL: 1 minute by default.
func (p *policy) getSortHorizon() time.Duration { return p.compactionAge / 5 }

// getExpiryHorizon returns the remaining life below which an append of t is not worth a copy.
func (p *policy) getExpiryHorizon(t *table) time.Duration {
	if t.isInWAL() {
		return p.getSortHorizon()
	}
	return 2 * p.compactionAge
}

// isExpiring reports whether retention will trim all of a section within horizon.
func (p *policy) isExpiring(log *logState, live *section, horizon time.Duration) bool {
	age := time.Duration(p.now - live.end.PreviousCommitTime)
	if log.retentionAge > 0 && log.retentionAge-age <= horizon {
		return true
	}
	// Extrapolate the rate at which the log has grown since the append before the section, or else since its last.
	earlier := live.start
	if earlier.PreviousCommitTime == 0 {
		earlier = live.end
	}
	elapsed := max(time.Duration(p.now-earlier.PreviousCommitTime), time.Millisecond)
	futureBytes := float64(log.end.Byte-earlier.Byte) * horizon.Seconds() / elapsed.Seconds()
	return log.retentionBytes > 0 && float64(log.end.Byte-live.end.Byte)+futureBytes >= float64(log.retentionBytes)
}

// isEvicting reports whether the appends of a section start to leave for the archive within horizon.
func (p *policy) isEvicting(log *logState, live *section, horizon time.Duration) bool {
	return log.isArchived && log.evictionAge-time.Duration(p.now-live.end.PreviousCommitTime) <= horizon
}

// tableUsage is what is left of one table. Its sizes count stored appends.
type tableUsage struct {
	*table
	age                                    time.Duration
	indexedBytes, liveBytes, expiringBytes uint64
	keptBytes                              uint64 // Its share of the WAL segments that it references.
	isEvicting                             bool
	liveRecordCount                        uint64
	isPostponed                            bool // No task may include the table now.
	isSparse                               bool // It keeps much more space than liveBytes.
}

// getDataBytes returns the size of the table's data files, less the most that their headers and padding can take.
func (u *tableUsage) getDataBytes() (sum uint64) {
	for _, file := range u.dataFiles {
		sum += file.sizeBytes - min(file.sizeBytes, dataFileOverheadBytes)
	}
	return sum
}

// isWorthWaiting reports whether compaction should wait for retention to trim more of the table. It
// should not if a part will stay in any case, and the expiring rest is negligible beside the space kept.
func (p *planner) isWorthWaiting(usage *tableUsage) bool {
	comparedBytes := usage.liveBytes
	if usage.age >= p.getMergeAge() && usage.expiringBytes < usage.liveBytes {
		comparedBytes = max(comparedBytes, usage.keptBytes)
	}
	return usage.expiringBytes > comparedBytes/negligibleDivisor
}

// maintenancePlan selects the adjacent tables [first, end) for a merge or a compaction.
type maintenancePlan struct {
	first, end   int
	isCompaction bool
	// isOptional marks a compaction that only clusters data, and so stops when the disk is busy.
	isOptional bool
	// isForReaders marks one that costs a busy disk less than the scattered reads that it ends.
	isForReaders bool
	// yieldsToSorts marks one that uploads wait for. Each run that it kept from being sorted would add to their backlog.
	yieldsToSorts bool
	// overdueTime, if not 0, is the wall clock from which the WAL segments that a compaction frees count as a backlog.
	overdueTime int64
}

// planner chooses the next maintenance task from a snapshot.
type planner struct {
	policy
	usages []tableUsage
}

func newPlanner(rules policy, tables []*table, logs logSnapshot) *planner {
	p := &planner{policy: rules, usages: make([]tableUsage, len(tables))}
	offsets := newLiveOffsets(logs)
	for index, measured := range tables {
		// The absolute value keeps a clock that has jumped back from suspending maintenance.
		usage := tableUsage{table: measured, age: time.Duration(p.now - measured.flushTime).Abs(), isPostponed: p.loopTime < measured.retryTime}
		for _, indexed := range measured.getSections() {
			usage.indexedBytes += indexed.estimateBytesFrom(0, Boundary{})
		}
		usage.liveRecordCount = offsets.visitTable(measured, func(log *logState, live *section, liveBytes uint64) {
			usage.liveBytes += liveBytes
			if p.isExpiring(log, live, p.getExpiryHorizon(measured)) {
				usage.expiringBytes += liveBytes
			}
			usage.isEvicting = usage.isEvicting || p.isEvicting(log, live, p.getExpiryHorizon(measured))
		})
		p.usages[index] = usage
	}
	p.markSparseTables()
	return p
}

// markSparseTables assumes that a table's live bytes are spread evenly over its segments. Its first
// and last segment also count the bytes of the tables that share them, and all count those of the Siblings.
func (p *planner) markSparseTables() {
	getEdges := func(usage *tableUsage) []uint64 {
		return slices.Compact([]uint64{usage.walRanges[0].start, usage.walRanges[len(usage.walRanges)-1].end - p.segmentBytes})
	}
	edgeUtilization := map[uint64]float64{p.walEnd / p.segmentBytes * p.segmentBytes: 1} // The open segment cannot be freed.
	for index := range p.usages {
		if usage := &p.usages[index]; usage.isInWAL() {
			for _, edge := range getEdges(usage) {
				edgeUtilization[edge] += float64(usage.liveBytes) / float64(usage.getWALBytes())
			}
		}
	}
	for index := range p.usages {
		usage := &p.usages[index]
		if !usage.isInWAL() {
			keptBytes, maxKeptBytes := usage.getDataBytes()+uint64(len(usage.dataFiles))*p.getFileCostBytes(), 2*usage.liveBytes
			if p.isSpaceLow {
				keptBytes, maxKeptBytes = keptBytes-min(keptBytes, usage.holeBytes), uint64(float64(usage.liveBytes)/lowSpaceUtilization)
			} else if usage.isEvicting { // Logs leave at different times, and a copy of most would soon be dead.
				maxKeptBytes = negligibleDivisor * usage.liveBytes
			}
			usage.isSparse = keptBytes >= maxKeptBytes+2*p.getFileCostBytes()
			continue
		}
		ownUtilization := float64(usage.liveBytes) / float64(usage.getWALBytes())
		utilization := ownUtilization + float64(p.countSiblingBytes(usage.walRanges))/float64(usage.getWALBytes())
		for _, edge := range getEdges(usage) {
			utilization += (edgeUtilization[edge] - ownUtilization) * float64(p.segmentBytes) / float64(usage.getWALBytes())
		}
		if utilization > 0 {
			usage.keptBytes = uint64(float64(usage.liveBytes) / utilization)
		}
		usage.isSparse = utilization < sparseWALUtilization || p.isSpaceLow && utilization < lowSpaceUtilization
	}
}

// choosePlan returns the most urgent task. Rewrites of the index alone come first: they cost about
// 1% of the data that they cover.
func (p *planner) choosePlan() (maintenancePlan, bool) {
	for _, choose := range []func() (maintenancePlan, bool){
		p.chooseForcedMerge, p.chooseCompactionForReaders, p.choosePrune, p.chooseMerge,
		p.chooseRetiredCompaction, p.chooseSparseCompaction, p.chooseClusteringCompaction,
	} {
		if plan, found := choose(); found && (!plan.isCompaction || !p.isAwaitingFlush) {
			return plan, true
		}
	}
	return maintenancePlan{}, false
}

func (p *planner) sumLiveBytes(first, end int) uint64 {
	sum := uint64(0)
	for index := first; index < end; index++ {
		sum += p.usages[index].liveBytes
	}
	return sum
}

// sumUnsortedBytes returns the lasting appends that only index files locate in the WAL.
func (p *planner) sumUnsortedBytes() (sum uint64) {
	for index := range p.usages {
		if usage := &p.usages[index]; usage.isInWAL() && !isMemtable(*usage) {
			sum += usage.liveBytes - usage.expiringBytes
		}
	}
	return sum
}

// isMemtable reports a table that belongs to sorts and flushes, and that no plan may include.
func isMemtable(usage tableUsage) bool { return usage.memtable != nil }

// isExcluded reports a table that no plan may include now.
func isExcluded(usage tableUsage) bool { return isMemtable(usage) || usage.isPostponed }

// chooseForcedMerge enforces maxTableCount with the cheapest merge.
func (p *planner) chooseForcedMerge() (maintenancePlan, bool) {
	if len(p.usages) <= maxTableCount {
		return maintenancePlan{}, false
	}
	var best maintenancePlan
	for first := range len(p.usages) - mergeFanIn + 1 {
		end := first + mergeFanIn
		isCheaper := best.end == 0 || p.sumLiveBytes(first, end) < p.sumLiveBytes(best.first, best.end)
		if isCheaper && !slices.ContainsFunc(p.usages[first:end], isExcluded) {
			best = maintenancePlan{first: first, end: end}
		}
	}
	return best, best.end > 0
}

// choosePrune rewrites one table without its dead entries, which releases the segments and data
// files that only they referenced.
func (p *planner) choosePrune() (maintenancePlan, bool) {
	for index := range p.usages {
		usage := &p.usages[index]
		deadBytes := usage.indexedBytes - usage.liveBytes
		canRelease := usage.isInWAL() && deadBytes >= p.segmentBytes || len(usage.dataFiles) > 1
		isSettled := !isExcluded(*usage) && (usage.age >= p.getMergeAge() || p.isSpaceLow)
		isUrgent := p.isSpaceLow && deadBytes >= usage.holeBytes+max(p.segmentBytes, pruneGainFactor*usage.getFileBytes())
		if canRelease && isSettled && usage.liveBytes > 0 && (deadBytes > usage.indexedBytes/negligibleDivisor || isUrgent) {
			return maintenancePlan{first: index, end: index + 1}, true
		}
	}
	return maintenancePlan{}, false
}

// chooseMerge merges tables of one kind if each of them at least doubles in size, which bounds how
// often an entry is rewritten.
func (p *planner) chooseMerge() (maintenancePlan, bool) {
	limitBytes := max(minTableSegmentCount*p.segmentBytes, p.sumLiveBytes(0, len(p.usages))/tableSizeDivisor)
	for first := range p.usages {
		plan := maintenancePlan{first: first}
		var sumBytes, largestBytes uint64
		for index := first; index < min(len(p.usages), first+maxInputCount); index++ {
			usage := &p.usages[index]
			sumBytes, largestBytes = sumBytes+usage.liveBytes, max(largestBytes, usage.liveBytes)
			isUnsettled := isMemtable(*usage) || usage.retryTime != 0 || usage.isInWAL() && usage.age < p.getMergeAge()
			if sumBytes > limitBytes || isUnsettled || usage.isInWAL() != p.usages[first].isInWAL() {
				break
			}
			if index+1-first >= mergeFanIn && 2*largestBytes <= sumBytes && sumBytes > 0 {
				plan.end = index + 1
			}
		}
		if plan.end > 0 {
			return plan, true
		}
	}
	return maintenancePlan{}, false
}

// chooseSparseCompaction frees the space that a few live appends keep.
func (p *planner) chooseSparseCompaction() (maintenancePlan, bool) {
	minAge := p.getSettleAge()
	if p.isSpaceLow {
		minAge = 0
	}
	plan, found := p.chooseCompaction(minAge, func(usage *tableUsage) bool { return usage.isSparse })
	isPinningWAL := func(usage tableUsage) bool { return usage.isInWAL() && usage.liveBytes > 0 }
	if index := slices.IndexFunc(p.usages[plan.first:plan.end], isPinningWAL); index >= 0 {
		plan.overdueTime = p.now + int64(p.getMergeAge()-p.usages[plan.first+index].age)
	}
	return plan, found
}

// chooseCompactionForReaders sorts the first table that readers have not passed, unless it is about to expire and
// no copy waits for it. It includes the next tables that share its WAL segments, as those of a catch-up do.
func (p *planner) chooseCompactionForReaders() (maintenancePlan, bool) {
	position := cmp.Or(p.awaitedPosition, p.readPosition)
	isEligible := func(usage tableUsage) bool {
		isAhead := usage.isInWAL() && usage.walRanges[len(usage.walRanges)-1].end > position
		return isAhead && !isExcluded(usage) && usage.liveBytes > 0 && (p.isAwaitedByCopy || !p.isWorthWaiting(&usage))
	}
	index := slices.IndexFunc(p.usages, isEligible)
	if position == 0 || p.isSpaceLow || index < 0 {
		return maintenancePlan{}, false
	}
	end := index + 1
	for end < min(len(p.usages), index+maxInputCount) && isEligible(p.usages[end]) && p.usages[end].retryTime+p.usages[index].retryTime == 0 &&
		countCommonBytes(p.usages[index].walRanges, p.usages[end].walRanges) > p.segmentBytes {
		end++
	}
	yieldsToSorts := p.readPosition == 0 && !p.isAwaitedByCopy
	return maintenancePlan{first: index, end: end, isCompaction: true, isForReaders: true, yieldsToSorts: yieldsToSorts}, true
}

// chooseRetiredCompaction frees the WAL segments that an overdue erasure waits for, and the data files that it cannot overwrite.
func (p *planner) chooseRetiredCompaction() (maintenancePlan, bool) {
	index := slices.IndexFunc(p.usages, func(usage tableUsage) bool {
		isRetired := usage.hasUnreadableGap || usage.isInWAL() && usage.walRanges[0].start < p.retiredPosition
		return isRetired && !isExcluded(usage) && usage.liveBytes > 0
	})
	return maintenancePlan{first: index, end: index + 1, isCompaction: true}, index >= 0
}

// chooseClusteringCompaction sorts the appends that a restart or a busy disk has left in the WAL.
func (p *planner) chooseClusteringCompaction() (maintenancePlan, bool) {
	if p.isDiskBusy || p.isSpaceLow {
		return maintenancePlan{}, false
	}
	plan, found := p.chooseCompaction(0, func(usage *tableUsage) bool { return usage.isInWAL() })
	plan.isOptional = true
	return plan, found
}

// chooseCompaction returns the first run of eligible tables. A small run waits until twice minAge,
// so that later tables can share its data file. A table on which a task has failed is a run of its own.
func (p *planner) chooseCompaction(minAge time.Duration, isEligible func(*tableUsage) bool) (maintenancePlan, bool) {
	for first := 0; first < len(p.usages); first++ {
		end := first
		for ; end < min(len(p.usages), first+maxInputCount); end++ {
			usage := &p.usages[end]
			isSeparate := end > first && (usage.retryTime != 0 || p.usages[first].retryTime != 0)
			if isExcluded(*usage) || isSeparate || usage.liveBytes > 0 && (usage.age < minAge || p.isWorthWaiting(usage) || !isEligible(usage)) {
				break
			}
		}
		liveBytes := p.sumLiveBytes(first, end)
		if liveBytes > 0 && (liveBytes >= batchSegmentCount*p.segmentBytes || p.usages[first].age >= 2*minAge) {
			return maintenancePlan{first: first, end: end, isCompaction: true}, true
		}
	}
	return maintenancePlan{}, false
}

// makeInputs returns the live part of each log in the tables of plan.
func makeInputs(plan maintenancePlan, tables []*table, logs logSnapshot) []tableInput {
	offsets := newLiveOffsets(logs)
	skipSection := func(*logState, *section, uint64) {}
	for _, earlier := range tables[:plan.first] {
		offsets.visitTable(earlier, skipSection)
	}
	startOffsets := slices.Clone(offsets.offsets)
	maxSectionCount := 0
	for _, selected := range tables[plan.first:plan.end] {
		offsets.visitTable(selected, skipSection)
		maxSectionCount = max(maxSectionCount, len(selected.getSections()))
	}
	inputs := make([]tableInput, 0, maxSectionCount)
	for index, startOffset := range startOffsets {
		if log := offsets.logs[index]; offsets.offsets[index] > startOffset {
			inputs = append(inputs, tableInput{logID: log.id, incarnation: log.incarnation, startOffset: startOffset, groupID: log.groupID})
		}
	}
	return inputs
}
