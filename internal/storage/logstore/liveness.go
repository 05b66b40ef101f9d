package logstore

import (
	"slices"
	"sort"
)

// tableSet counts the references to tables. A table keeps its index file, its data files and its
// WAL segments for as long as a manifest, a read or a background task references it.
type tableSet struct {
	// Each list is immutable and ordered oldest first.
	current    []*table // What new reads use.
	flushed    []*table // Listed by the manifest of the last Flush, until CommitManifest.
	committed  []*table // Listed by the durable manifest.
	uncertain  []*table // Listed by earlier manifests that were not committed, and may be durable.
	hasFlushed bool     // A Flush has succeeded since the last CommitManifest.
	// The logs in the manifests of flushed and committed. They are immutable too.
	flushedLogs, committedLogs logSnapshot

	referenced         []*table // Every table whose referenceCount is above 0.
	dataFileReferences map[dataFile]int
	dataFileBytes      uint64            // Without holeBytesByFile.
	holeBytesByFile    map[uint64]uint64 // Of the holes that were punched since Open, by the number of the data file.
	liveRanges         []positionRange   // The union of the walRanges of referenced, or nil if it is stale.

	obsoleteFiles      []string
	isRemoving         bool
	failedRemovalCount int // Of the files that wait for a retry.
}

// acquireTables adds a reference to each table, and returns tables.
func (s *Store) acquireTables(tables []*table) []*table {
	set := &s.tables
	for _, acquired := range tables {
		if acquired.referenceCount++; acquired.referenceCount > 1 {
			continue
		}
		set.referenced, set.liveRanges = append(set.referenced, acquired), nil
		for _, file := range acquired.dataFiles {
			if set.dataFileReferences[file]++; set.dataFileReferences[file] == 1 {
				set.dataFileBytes += file.sizeBytes
			}
		}
	}
	return tables
}

// releaseTables removes a reference from each table, and deletes the files that no table needs.
func (s *Store) releaseTables(tables []*table) {
	set := &s.tables
	for _, released := range tables {
		if released.referenceCount--; released.referenceCount > 0 {
			continue
		}
		index := slices.Index(set.referenced, released)
		set.referenced, set.liveRanges = slices.Delete(set.referenced, index, index+1), nil
		s.hasReleasedSegments = s.hasReleasedSegments || released.isInWAL()
		if released.memtable == nil {
			s.removeFile(getIndexFileName(released.number))
		}
		for _, file := range released.dataFiles {
			if set.dataFileReferences[file]--; set.dataFileReferences[file] == 0 {
				delete(set.dataFileReferences, file)
				set.setHoleBytes(file.number, 0)
				set.dataFileBytes -= file.sizeBytes
				s.removeFile(getDataFileName(file.number))
			}
		}
	}
}

func (s *Store) replaceTables(list *[]*table, tables []*table) {
	previous := *list
	*list = s.acquireTables(tables)
	s.releaseTables(previous)
}

// excludeTables returns a copy of tables without those in excluded.
func excludeTables(tables, excluded []*table) []*table {
	return slices.DeleteFunc(slices.Clone(tables), func(t *table) bool { return slices.Contains(excluded, t) })
}

// insertOutput returns a copy of tables with output, unless it is empty, before the first of sources, and
// without replaced. If tables has none of sources, they are dead and so is output, and isInserted is false.
func insertOutput(tables, sources, replaced []*table, output *table) (result []*table, isInserted bool) {
	index := slices.IndexFunc(tables, func(t *table) bool { return slices.Contains(sources, t) })
	result = excludeTables(tables, replaced)
	if index < 0 || len(output.sections) == 0 {
		return result, false
	}
	return slices.Insert(result, index, output), true
}

// IsRangeLive reports whether the WAL positions [start, end) may hold data that the durable manifest,
// an unflushed entry, a read or a compaction needs. Trimmed data stops being live at the
// CommitManifest of a later Flush.
func (s *Store) IsRangeLive(start, end uint64) bool {
	if end > min(s.memtable.positions.start, s.reads.getPinnedPosition(), s.copies.getPinnedPosition()) {
		return true
	}
	set := &s.tables
	if set.liveRanges == nil {
		ranges := []positionRange{}
		for _, referenced := range set.referenced {
			ranges = append(ranges, referenced.walRanges...)
		}
		set.liveRanges = mergeRanges(ranges)
	}
	index := sort.Search(len(set.liveRanges), func(index int) bool { return set.liveRanges[index].end > start })
	return index < len(set.liveRanges) && set.liveRanges[index].start < end
}

// removeFile deletes a file in the background. If that fails, it tries again after the other files.
func (s *Store) removeFile(name string) {
	s.tables.obsoleteFiles = append(s.tables.obsoleteFiles, name)
	s.startRemoval()
}

func (s *Store) startRemoval() {
	set := &s.tables
	if set.isRemoving || len(set.obsoleteFiles) == 0 || s.isClosed {
		return
	}
	name := set.obsoleteFiles[0]
	set.obsoleteFiles, set.isRemoving = set.obsoleteFiles[1:], true
	s.ioScheduler.RemoveFile(s.directory.fs, s.directory.getPath(name), func(err error) {
		set.isRemoving = false
		if err != nil {
			s.options.Logger.Warn("cannot remove an obsolete file; the removal will be retried", "path", s.directory.getPath(name), "error", err)
			set.failedRemovalCount++
			rules := s.makePolicy()
			s.loop.After(rules.getSettleAge(), func() {
				set.failedRemovalCount--
				s.removeFile(name)
			})
		}
		s.startRemoval()
	})
}

func (s *Store) removeUnlistedFiles() error {
	isListed := map[string]bool{}
	for _, listed := range s.tables.committed {
		isListed[getIndexFileName(listed.number)] = true
		for _, file := range listed.dataFiles {
			isListed[getDataFileName(file.number)] = true
		}
	}
	names, err := s.directory.fs.List(s.directory.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if id, isPatch := parsePatchName(name); isPatch {
			s.repairs.patches = append(s.repairs.patches, id)
		} else if !isListed[name] {
			if err := s.directory.fs.Remove(s.directory.getPath(name)); err != nil {
				return err
			}
		}
	}
	return s.directory.fs.SyncDirectory(s.directory.path) // The numbers of the removed files will be reused.
}

// liveOffsets tracks, during a pass over the tables in order, the first offset of each log that is
// neither trimmed nor held by an earlier table.
type liveOffsets struct {
	logs    []*logState // Sorted by incarnation.
	offsets []uint64
	known   []Boundary // The boundary at each offset, if it has that offset.
}

func newLiveOffsets(logs logSnapshot) liveOffsets {
	count := logs.GetCount()
	l := liveOffsets{make([]*logState, 0, count), make([]uint64, 0, count), make([]Boundary, 0, count)}
	for _, log := range logs.IterateValues {
		l.logs, l.offsets, l.known = append(l.logs, log), append(l.offsets, log.startOffset), append(l.known, log.knownStart)
	}
	return l
}

// visitTable calls visit for each section of t that has live appends, with their size. It returns their record count.
func (l liveOffsets) visitTable(t *table, visit func(log *logState, live *section, liveBytes uint64)) (recordCount uint64) {
	logIndex, sections := 0, t.getSections()
	for sectionIndex := range sections {
		current := &sections[sectionIndex]
		for logIndex < len(l.logs) && l.logs[logIndex].incarnation < current.incarnation {
			logIndex++
		}
		if logIndex < len(l.logs) && l.logs[logIndex].incarnation == current.incarnation && current.end.Offset > l.offsets[logIndex] {
			visit(l.logs[logIndex], current, current.estimateBytesFrom(l.offsets[logIndex], l.known[logIndex]))
			recordCount += current.end.Offset - max(current.start.Offset, l.offsets[logIndex])
			l.offsets[logIndex], l.known[logIndex] = current.end.Offset, current.end
		}
	}
	return recordCount
}

// findDeadTables returns the tables that have no live append.
func findDeadTables(tables []*table, logs logSnapshot) []*table {
	var dead []*table
	offsets := newLiveOffsets(logs)
	for _, candidate := range tables {
		isLive := false
		offsets.visitTable(candidate, func(*logState, *section, uint64) { isLive = true })
		if !isLive {
			dead = append(dead, candidate)
		}
	}
	return dead
}
