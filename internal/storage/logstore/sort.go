package logstore

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const (
	// A run spans 1/runCacheDivisor of Options.CacheBytes in the WAL, and at most maxRunSegmentCount segments.
	runCacheDivisor    = 4
	maxRunSegmentCount = 4
	// maxSortCount lets a sort start while the previous one waits for its syncs.
	maxSortCount = 2
	// maxHeldRunCount bounds the WAL's memory that the sorts of all Siblings hold. Their runs start at different positions.
	maxHeldRunCount = maxSortCount + 1
	// readerCacheTime is how long a tenant's read of the WAL's files extends the cache.
	readerCacheTime = 10 * time.Second
)

// sortState tracks the open run: the newest appends, which are still in the WAL's cache. A full run is sorted,
// that is, compacted from that cache. Nothing waits for a sort. If the disk cannot keep up, a run stays in the
// WAL, and maintenance compacts it later.
type sortState struct {
	runBytes uint64
	tables   []*table // The sealed memtables of the open run, which are the last of Store.tables.current.
	// The run is full at duePosition, or when the open memtable has dueSlotCount. Both are 0 if no run is open.
	duePosition  uint64
	dueSlotCount int
	startTime    time.Duration

	runningCount int
	writingCount int // See addWritingSorts.
	isLate       bool
	// isAllExpiring is set while retention is about to trim every new append, so that the cache is not needed.
	isAllExpiring bool
	// hasLaggingReaders is set until readerDeadline.
	hasLaggingReaders bool
	readerDeadline    time.Duration
	// behindUntil is the end of a period, after a skipped run, in which older runs are not compacted either.
	behindUntil time.Duration
}

// initializeSorting takes the cache of all Siblings, because their runs span the same part of the WAL.
func (s *Store) initializeSorting(totalCacheBytes int) {
	segmentBytes := s.options.WAL.GetSegmentBytes()
	s.sorting.runBytes = min(uint64(totalCacheBytes/runCacheDivisor), maxRunSegmentCount*segmentBytes)
	s.updateCacheRetention()
}

func (s *Store) initializeRetention(log *openLog) {
	if s.getRetention != nil {
		log.retentionAge, log.retentionBytes = s.getRetention(log.id)
	}
	if !s.expiresBeforeSort(log) {
		s.sorting.isAllExpiring = false
		s.updateCacheRetention()
	}
}

// expiresBeforeSort reports whether the log's retention age alone makes each append not worth a sort.
func (s *Store) expiresBeforeSort(log *openLog) bool {
	rules := policy{compactionAge: s.options.CompactionAge}
	return log.retentionAge > 0 && log.retentionAge <= rules.getSortHorizon()
}

// addToRun is called before sealed becomes the last table.
func (s *Store) addToRun(sealed *table, hasLastingAppends bool) {
	state := &s.sorting
	state.dueSlotCount = max(state.dueSlotCount-int(sealed.memtable.slotCount), 0)
	state.isAllExpiring = !hasLastingAppends && len(state.tables) == 0
	if !state.isAllExpiring {
		sealed.isInRun = true
		state.tables = append(state.tables, sealed)
	}
	s.updateCacheRetention()
}

// updateCacheRetention keeps each run in the cache until its sort ends, so that no reader finds it scattered on disk.
func (s *Store) updateCacheRetention() {
	runBytes := int(s.sorting.runBytes)
	s.options.WAL.SetCacheLimit(s.sorting.runningCount*runBytes + runBytes*3/2)
	s.options.WAL.KeepCache(s.sorting.runningCount > 0 || s.sorting.hasLaggingReaders || s.sorting.duePosition != 0 && !s.sorting.isAllExpiring)
}

// recordLaggingReader keeps even expiring appends in the cache for readerCacheTime. A reader that has fallen behind the
// cache then takes a disk operation for each of the appends that it has missed, but not for later ones.
func (s *Store) recordLaggingReader() {
	if s.sorting.readerDeadline = s.loop.Now() + readerCacheTime; !s.sorting.hasLaggingReaders {
		s.checkLaggingReaders()
	}
}

func (s *Store) checkLaggingReaders() {
	if s.isClosed {
		return
	}
	remainingTime := s.sorting.readerDeadline - s.loop.Now()
	if s.sorting.hasLaggingReaders = remainingTime > 0; s.sorting.hasLaggingReaders {
		s.loop.After(remainingTime, s.checkLaggingReaders)
	}
	s.updateCacheRetention()
}

// startNextRun ends the open run, if there is one, and opens one at position.
func (s *Store) startNextRun(position uint64) {
	s.sortRun()
	state := &s.sorting
	state.duePosition, state.dueSlotCount, state.startTime = position+state.runBytes, maxSlotCount, s.loop.Now()
	s.updateCacheRetention()
}

// closeRun ends the open run. The next Add opens one.
func (s *Store) closeRun() {
	s.sortRun()
	s.sorting.duePosition, s.sorting.dueSlotCount = 0, 0
	s.updateCacheRetention()
}

// closeOldRun bounds how long a slowly filled run keeps its WAL segments and its memory.
func (s *Store) closeOldRun(rules *policy) {
	if s.sorting.duePosition != 0 && (s.loop.Now()-s.sorting.startTime >= 2*rules.getSettleAge() || rules.isSpaceLow) {
		s.closeRun()
	}
}

// sortRun starts to sort the open run, or leaves it to the next Flush and to maintenance.
func (s *Store) sortRun() {
	s.sealMemtable()
	state := &s.sorting
	sources := slices.DeleteFunc(state.tables, func(t *table) bool { return !slices.Contains(s.tables.current, t) })
	state.tables = nil
	switch {
	case len(sources) == 0:
	case s.maintenance.isSpaceLow || s.isClosed || !s.isRunCached(sources):
		s.removeFromRun(sources)
	case state.runningCount == maxSortCount || !s.startSort(sources):
		rules := s.makePolicy()
		state.behindUntil = s.loop.Now() + rules.getSettleAge()
		s.removeFromRun(sources)
	}
}

// removeFromRun asks for a Flush, which replaces those of tables that are still in use by an index file.
func (s *Store) removeFromRun(tables []*table) {
	s.changeCount++
	for _, removed := range tables {
		removed.isInRun = false
	}
}

// isRunCached reports whether the WAL's cache has nearly all entries of sources. A sort reads in log order, so it pays
// a disk operation for each other one.
func (s *Store) isRunCached(sources []*table) bool {
	skippedCount := uint32(roundOperationCount)
	for _, source := range sources {
		if entries := source.memtable; skippedCount < entries.slotCount {
			return entries.getSlot(skippedCount+1).position >= s.options.WAL.GetCacheStart()
		}
		skippedCount -= source.memtable.slotCount
	}
	return sources[len(sources)-1].memtable.positions.end > s.options.WAL.GetCacheStart()
}

// countScatteredSlots returns the number of small pieces in sources below cacheStart. isRunCached misses those of a
// catch-up, whose groups apply old and new positions in any order. It runs in a job.
func countScatteredSlots(sources []*table, cacheStart uint64) (count int) {
	for _, source := range sources {
		for number := uint32(1); number <= source.memtable.slotCount && source.memtable.positions.start < cacheStart; number++ {
			if piece := source.memtable.getSlot(number); piece.position < cacheStart && piece.length < maxScatteredBytes {
				count++
			}
		}
	}
	return count
}

// startSort returns false if the sorts of the Siblings hold too much memory.
func (s *Store) startSort(sources []*table) bool {
	position := uint64(noPosition)
	for _, source := range sources {
		position = min(position, source.memtable.positions.start)
	}
	sort := runningSort{s, positionRange{max(position, s.options.WAL.GetCacheStart()), s.options.WAL.GetEndPosition()}}
	if !s.options.Siblings.addSort(sort, maxHeldRunCount*s.sorting.runBytes) {
		return false
	}
	task := s.newCompaction(s.acquireTables(sources), nil)
	task.isRun, task.view = true, s.options.WAL.AcquireView(position)
	s.sorting.runningCount++
	s.updateCacheRetention()
	finishSort := func(error) {
		s.options.Siblings.removeSort(sort)
		s.sorting.runningCount--
		s.updateCacheRetention()
		s.removeFromRun(sources)
	}
	rules, logs := s.makePolicy(), s.snapshotLogs()
	s.loop.Go(func() {
		if countScatteredSlots(sources, sort.held.start) <= roundOperationCount {
			task.inputs, task.isPartial = selectSortInputs(&rules, sources, logs)
		}
	}, func() {
		if len(task.inputs) > 0 && !s.isClosed {
			s.addWritingSorts(1)
			task.onWritten = func() { s.addWritingSorts(-1) }
			s.runCompaction(ioscheduler.Sort, task, finishSort)
			return
		}
		s.options.WAL.ReleaseView(&task.view)
		s.releaseTables(sources)
		finishSort(nil)
	})
	return true
}

// selectSortInputs returns the live part of each log in sources. It leaves out the logs whose part is about to
// expire, which isPartial reports, unless they are negligible beside the WAL segments that they would keep.
func selectSortInputs(rules *policy, sources []*table, logs logSnapshot) (inputs []tableInput, isPartial bool) {
	nextSections := make([]int, len(sources))
	inputs = make([]tableInput, 0, len(sources[0].getSections()))
	var lasting []tableInput
	var liveBytes, expiringBytes uint64
	for _, log := range logs.IterateValues {
		var last *section
		logBytes := uint64(0)
		for index, source := range sources {
			next, sections := &nextSections[index], source.getSections()
			for ; *next < len(sections) && sections[*next].incarnation <= log.incarnation; *next++ {
				if found := &sections[*next]; found.incarnation == log.incarnation {
					last, logBytes = found, logBytes+found.estimateBytesFrom(log.startOffset, log.knownStart)
				}
			}
		}
		if logBytes == 0 {
			continue
		}
		input := tableInput{logID: log.id, incarnation: log.incarnation, startOffset: log.startOffset, groupID: log.groupID}
		inputs, liveBytes = append(inputs, input), liveBytes+logBytes
		if rules.isExpiring(log, last, rules.getSortHorizon()) {
			expiringBytes += logBytes
		} else {
			lasting = append(lasting, input)
		}
	}
	if expiringBytes > liveBytes/negligibleDivisor {
		return lasting, true
	}
	return inputs, false
}
