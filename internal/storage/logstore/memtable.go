package logstore

import (
	"fmt"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	chunkSlotCount = 512
	// maxSlotCount bounds a memtable, and so the walk that finds an entry in it.
	maxSlotCount = 256 << 10
	slotBytes    = int(unsafe.Sizeof(slot{}))
)

// slot is one piece of an append. The first slot of an append also has start and previous. The append's
// end is the start of its successor, and its pieces fill consecutive slots.
type slot struct {
	start    Boundary
	position uint64
	length   uint32
	previous uint32 // Number of the first slot of the log's previous append, or 0.
}

// memtable holds the entries of all logs in the order of their arrival, so that adding one is a sequential
// write. Each log's entries are linked backward. A slot never changes, so jobs can read it meanwhile.
type memtable struct {
	chunks    [maxSlotCount / chunkSlotCount]*[chunkSlotCount]slot
	number    uint64 // Counts the memtables of the store.
	slotCount uint32
	positions positionRange             // Spans all pieces. Its start is noPosition while there is none.
	order     atomic.Pointer[slotOrder] // Nil until a job has called orderSlots.
}

func newMemtable() *memtable {
	return &memtable{number: 1, positions: positionRange{start: noPosition}}
}

func (m *memtable) getSizeBytes() int { return int(m.slotCount) * slotBytes }

// getSlot returns the slot with number, which counts from 1.
func (m *memtable) getSlot(number uint32) *slot {
	return &m.chunks[(number-1)/chunkSlotCount][(number-1)%chunkSlotCount]
}

func (m *memtable) addSlot(start *Boundary, piece wal.Location, previous uint32) {
	if m.slotCount%chunkSlotCount == 0 {
		m.chunks[m.slotCount/chunkSlotCount] = new([chunkSlotCount]slot)
	}
	m.slotCount++
	added := m.getSlot(m.slotCount)
	added.start, added.previous = *start, previous
	added.position, added.length = piece.Position, piece.Length
	m.positions.start, m.positions.end = min(m.positions.start, piece.Position), max(m.positions.end, piece.End())
}

// loadEntry sets loaded to the append whose first slot has number, and that ends at end.
func (m *memtable) loadEntry(loaded *entry, number uint32, end Boundary) {
	loaded.start, loaded.end, loaded.pieces = m.getSlot(number).start, end, loaded.pieces[:0]
	for restBytes := loaded.getSizeBytes(); restBytes > 0; number++ {
		next := m.getSlot(number)
		loaded.pieces = append(loaded.pieces, wal.Location{Position: next.position, Length: next.length})
		restBytes -= int(next.length)
	}
}

// PrefetchAdd prefetches what Add and PrefetchLog read first.
func (s *Store) PrefetchAdd(logID uint64) { cpucache.PrefetchValue(s.logsByID.GetHomeSlot(logID)) }

// PrefetchLog prefetches the state of a log.
func (s *Store) PrefetchLog(logID uint64) { cpucache.PrefetchValue(s.logsByID.Get(logID)) }

// Add indexes a committed append, whose stored form is the concatenation of pieces. It retains
// neither argument. It ignores an append below the end offset, and panics on a gap: Trim sets the
// first offset of a log that does not start at 0.
func (s *Store) Add(logID uint64, a *record.Append, pieces []wal.Location) {
	log := s.getOrCreateLog(logID)
	if a.FirstOffset < log.end.Offset {
		return
	}
	s.logs.PrepareChange(log.incarnation)
	if log.startOffset == log.end.Offset {
		log.end.Byte, log.lastSlot = a.FirstByte, 0 // Trim does not know the byte of an offset.
	}
	if a.FirstOffset != log.end.Offset || a.FirstByte != log.end.Byte || a.RecordCount == 0 || len(pieces) == 0 {
		panic(fmt.Sprintf("log %d: append with firstOffset=%d firstByte=%d recordCount=%d pieceCount=%d does not continue %+v",
			logID, a.FirstOffset, a.FirstByte, a.RecordCount, len(pieces), log.end))
	}
	if pieces[0].Position >= s.sorting.duePosition || int(s.memtable.slotCount)+len(pieces) > s.sorting.dueSlotCount {
		s.startNextRun(pieces[0].Position)
		s.logs.PrepareChange(log.incarnation) // The sealed memtable has a snapshot.
	}
	if !log.isInMemtable(s.memtable) {
		if log.memtableNumber != s.memtable.number && !s.expiresBeforeSort(log) {
			s.mayLastLogs = append(s.mayLastLogs, log)
		}
		log.memtableNumber, log.memtableStart, log.lastSlot = s.memtable.number, log.end, 0
	}
	previous := log.lastSlot
	log.lastSlot = s.memtable.slotCount + 1
	for _, piece := range pieces {
		s.memtable.addSlot(&log.end, piece, previous)
		log.end.Byte += uint64(piece.Length)
	}
	log.end.Offset, log.end.PreviousCommitTime = a.GetEndOffset(), max(a.CommitTime, log.end.PreviousCommitTime)
	s.changeCount++
}

// findSection describes the log's entries in m, which is the open memtable or has been since l was copied.
func (l *logState) findSection(m *memtable) (_ section, exists bool) {
	return section{incarnation: l.incarnation, start: l.memtableStart, end: l.end, lastSlot: l.lastSlot}, l.isInMemtable(m)
}

func (l *logState) isInMemtable(m *memtable) bool {
	return l.lastSlot != 0 && l.memtableNumber == m.number
}

func (s *Store) isInOpenMemtable(log *openLog, offset uint64) bool {
	return log.isInMemtable(s.memtable) && offset >= log.memtableStart.Offset
}

// logView is what a job needs to read a log, besides the tables of the same time.
type logView struct {
	logState
	memtable *memtable // The open one, or nil if it has no entry of the log.
}

func (s *Store) viewLog(log *openLog) logView {
	if !log.isInMemtable(s.memtable) {
		return logView{logState: log.logState}
	}
	return logView{log.logState, s.memtable}
}

// sealMemtable turns the open memtable, unless it is empty, into the last table.
func (s *Store) sealMemtable() {
	if s.memtable.slotCount == 0 {
		return
	}
	rules, positions := s.makePolicy(), s.memtable.positions
	firstSegment, lastSegment := positions.start/rules.segmentBytes, positions.end/rules.segmentBytes
	sealed := &table{
		memtable: s.memtable, flushTime: rules.now,
		walRanges: []positionRange{{firstSegment * rules.segmentBytes, (lastSegment + 1) * rules.segmentBytes}},
	}
	sealed.sealedLogs.Store(new(s.snapshotLogs()))
	hasLastingAppends := slices.ContainsFunc(s.mayLastLogs, func(log *openLog) bool {
		added, exists := log.findSection(s.memtable)
		return exists && !log.isDropped && !rules.isExpiring(&log.logState, &added, rules.getSortHorizon())
	})
	clear(s.mayLastLogs)
	s.sealedBytes += s.memtable.getSizeBytes()
	s.memtable, s.mayLastLogs = newMemtable(), s.mayLastLogs[:0]
	s.memtable.number = sealed.memtable.number + 1
	s.recentTables = append(slices.Clone(s.recentTables[max(len(s.recentTables)-1, 0):]), sealed)
	s.addToRun(sealed, hasLastingAppends)
	s.replaceTables(&s.tables.current, append(slices.Clip(s.tables.current), sealed))
}
