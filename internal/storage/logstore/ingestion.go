package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// ErrDiscarded reports an Ingestion that is no longer needed, or one of whose logs has grown or been dropped.
var ErrDiscarded = errors.New("the copied appends are obsolete")

// Ingestion writes appends from another replica straight to a data file, so that they are written once and
// bypass the WAL. They become part of their logs at Commit, which must be called exactly once, also after an
// error. Only one call may run at a time.
type Ingestion struct {
	dataWriter
	store *Store
	logs  map[uint64]*ingestedLog

	parts []IngestedPart // Of the current Write, until they are indexed.
	err   error
}

// IngestedPart describes consecutive stored appends of one log.
type IngestedPart struct {
	LogID     uint64
	SizeBytes int
}

type ingestedLog struct {
	log         *openLog
	originalEnd Boundary // Of log at its first Write.
	end         Boundary
	entries     blockList
}

// NewIngestion returns an Ingestion without appends.
func (s *Store) NewIngestion() *Ingestion {
	return &Ingestion{dataWriter: s.newDataWriter(), store: s, logs: map[uint64]*ingestedLog{}}
}

// IsFull reports whether the data file has the size of a run, so that the caller should commit it.
func (i *Ingestion) IsFull() bool { return i.data.getSize() >= i.store.sorting.runBytes }

// Write verifies and writes data, the concatenation of parts, and retains it until done is called. A part that
// starts above the end of its log says that the appends below it are trimmed.
func (i *Ingestion) Write(data []byte, parts []IngestedPart, done func(error)) {
	for _, part := range parts {
		if i.logs[part.LogID] == nil {
			log := i.store.getOrCreateLog(part.LogID)
			i.logs[part.LogID] = &ingestedLog{log: log, originalEnd: log.end, end: log.end}
		}
	}
	i.unwritten, i.parts = data, parts
	i.writeNextStep(done)
}

func (i *Ingestion) writeNextStep(done func(error)) {
	const writeCount = 4 // A job's writes follow each other, so they delay a flush no more than one does.
	i.store.ioScheduler.Go(ioscheduler.CatchUp, min(len(i.unwritten), writeCount*stepBytes), func() {
		for skippedBytes := 0; len(i.parts) > 0 && i.err == nil; i.parts = i.parts[1:] {
			i.err = i.indexPart(i.parts[0], skippedBytes)
			skippedBytes += i.parts[0].SizeBytes
		}
		for count := 0; count < writeCount && i.err == nil; count++ {
			_, i.err = i.moveUnwritten(stepBytes)
		}
	}, func() {
		if i.err == nil && i.store.isClosed {
			i.err = errClosed
		}
		if i.err != nil || len(i.unwritten) == 0 {
			done(i.err)
		} else {
			i.writeNextStep(done)
		}
	})
}

// indexPart verifies the appends of part, which follow skippedBytes of unwritten, and adds their entries.
func (i *Ingestion) indexPart(part IngestedPart, skippedBytes int) error {
	target := i.logs[part.LogID]
	for rest := i.unwritten[skippedBytes:][:part.SizeBytes]; len(rest) > 0; {
		decoded, sizeBytes, err := record.Decode(rest)
		if err != nil {
			return fmt.Errorf("verify a copied append of log %d after offset %d: %w", part.LogID, target.end.Offset, err)
		}
		start := Boundary{decoded.FirstOffset, decoded.FirstByte, target.end.PreviousCommitTime}
		if start.Offset > target.end.Offset {
			target.entries = blockList{}
		}
		isContinuous := target.entries.getBlockCount() == 0 || start == target.end
		if start.Offset < target.end.Offset || !isContinuous || decoded.RecordCount == 0 {
			return fmt.Errorf("a copied append of log %d starts at %+v with %d records, expected %+v",
				part.LogID, start, decoded.RecordCount, target.end)
		}
		target.end = Boundary{decoded.GetEndOffset(), start.Byte + uint64(sizeBytes), max(start.PreviousCommitTime, decoded.CommitTime)}
		if err := i.addEntry(&target.entries, start, target.end, skippedBytes); err != nil {
			return err
		}
		rest, skippedBytes = rest[sizeBytes:], skippedBytes+sizeBytes
	}
	return nil
}

func (i *Ingestion) prepareStep(*Store) ioscheduler.Cost {
	return ioscheduler.GetSequentialCost(stepBytes)
}

func (i *Ingestion) runStep() (bool, error) {
	if i.err != nil || len(i.logs) == 0 {
		return true, i.err
	}
	return i.finishStep()
}

// Commit syncs the files and adds the appends to their logs, which the next Flush makes durable. It removes
// the files instead if a call has failed, or if isNeeded returns false before or after the sync.
func (i *Ingestion) Commit(isNeeded func() bool, done func(error)) {
	s := i.store
	if i.err == nil && !isNeeded() {
		i.err = ErrDiscarded
	}
	for logID, target := range i.logs {
		i.index.inputs = append(i.index.inputs, tableInput{logID: logID, incarnation: target.log.incarnation, copied: &target.entries})
	}
	slices.SortFunc(i.index.inputs, func(a, b tableInput) int { return cmp.Compare(a.incarnation, b.incarnation) })
	i.index.output.flushTime = s.loop.UnixNano()
	s.runSteps(ioscheduler.CatchUp, i, func(err error) {
		if err == nil && (!isNeeded() || !i.continuesLogs()) {
			err = ErrDiscarded
		}
		if err == nil && len(i.index.output.sections) > 0 {
			i.installTable()
		} else {
			s.discardFile(i.data)
			s.discardFile(i.index.file)
		}
		if errors.Is(err, errWriteFailed) {
			s.reportDamage(err)
		}
		done(err)
	})
}

func (i *Ingestion) continuesLogs() bool {
	for _, target := range i.logs {
		log := target.log
		if log.isDropped || log.end != target.originalEnd {
			return false
		}
		if target.entries.getBlockCount() > 0 && log.startOffset < log.end.Offset {
			if start := target.entries.getBlock(0).start; start.Offset == log.end.Offset && start != log.end {
				return false
			}
		}
	}
	return true
}

func (i *Ingestion) installTable() {
	s := i.store
	// The table must follow all entries of its logs. If they have none in the open run, it goes before that run.
	index := len(s.tables.current)
	for index > 0 && slices.Contains(s.sorting.tables, s.tables.current[index-1]) {
		index--
	}
	if i.hasEntriesInOpenRun() {
		s.closeRun()
		index = len(s.tables.current)
	}
	for _, target := range i.logs {
		if target.entries.getBlockCount() == 0 {
			continue
		}
		s.logs.PrepareChange(target.log.incarnation)
		if start := target.entries.getBlock(0).start; start.Offset > target.log.end.Offset {
			target.log.startOffset = start.Offset
		}
		target.log.end = target.end
	}
	s.replaceTables(&s.tables.current, slices.Insert(slices.Clone(s.tables.current), index, i.index.output))
	s.changeCount++
}

func (i *Ingestion) hasEntriesInOpenRun() bool {
	for _, target := range i.logs {
		hasSection := func(t *table) bool {
			_, _, exists := t.findSection(target.log.incarnation)
			return exists
		}
		if target.log.isInMemtable(i.store.memtable) || slices.ContainsFunc(i.store.sorting.tables, hasSection) {
			return true
		}
	}
	return false
}
