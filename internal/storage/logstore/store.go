package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/pacer"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	defaultMemtableBytes = 8 << 20
	defaultCompactionAge = 5 * time.Minute
	typicalEntryBytes    = 12
	noPosition           = math.MaxUint64
)

// Options configures a Store. Zero values select the defaults, except where a field is required.
type Options struct {
	WAL    *wal.WAL   // Required.
	Random *rand.Rand // Required.
	Logger *slog.Logger
	// OnFatal receives damage that is found after Open, as an error that wraps vfs.ErrCorrupt. Damage
	// to the bytes of an append goes to TakeDamage instead.
	OnFatal func(error)
	// MemtableBytes is the size of unflushed index entries at which NeedsFlush is true. Default 8 MiB.
	MemtableBytes int
	// CompactionAge is the age below which live data is not clustered. The other delays of
	// maintenance scale with it. Default 5 minutes.
	CompactionAge time.Duration
}

// logState is a log's bounds, retention and recent entries. A copy of it is a snapshot.
type logState struct {
	logBounds
	retentionAge   time.Duration
	retentionBytes uint64
	// memory holds every entry from flushedOffset on, and those of the last flush.
	memory        blockList
	flushedOffset uint64 // Tables hold the entries from startOffset to here.
}

// openLog is a logState and what only the loop uses.
type openLog struct {
	logState
	isDropped bool
	reads     logReads
	// retainedStart and retainedEnd bound the first append that the last FindBoundary did not select.
	retainedStart, retainedEnd Boundary
}

// Store is the offset index of one node.
type Store struct {
	loop      eventloop.Loop
	pacer     *pacer.Pacer
	directory storeDirectory
	options   Options
	isClosed  bool

	counters   counters
	logsByID   map[uint64]*openLog
	logs       []*openLog // Sorted by incarnation.
	tables     tableSet
	memtable   memtableUsage // Entries that no Flush has taken.
	flushing   memtableUsage // Entries of the running Flush.
	isFlushing bool

	// changeCount counts the changes to what a manifest holds. The other two are its values in the
	// manifest of the last Flush and in the durable one.
	changeCount, flushedChangeCount, committedChangeCount uint64
	// hasReleasedSegments is set when a read or task releases segments that the last checkpoint had to keep.
	hasReleasedSegments bool
	// freeingChangeCount is changeCount after the last Trim, Drop, merge or compaction.
	freeingChangeCount uint64

	reads       readScheduler
	boundaries  boundaryQueue
	maintenance maintenanceState
	repairs     repairState
	scrub       scrubCursor
}

// memtableUsage summarizes a set of unflushed entries.
type memtableUsage struct {
	sizeBytes     int
	firstPosition uint64 // The lowest WAL position of their pieces, or noPosition.
}

// Open loads the store that manifest describes, or an empty one if manifest is nil. It deletes the
// files in directory that manifest does not list. It blocks, and reads one directory for each table.
func Open(loop eventloop.Loop, diskPacer *pacer.Pacer, fs vfs.FS, directory string, manifest []byte, options Options) (*Store, error) {
	if options.WAL == nil || options.Random == nil {
		return nil, errors.New("open offset index: the options WAL and Random are required")
	}
	options.MemtableBytes = cmp.Or(options.MemtableBytes, defaultMemtableBytes)
	options.CompactionAge = cmp.Or(options.CompactionAge, defaultCompactionAge)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		loop: loop, pacer: diskPacer, directory: storeDirectory{fs, directory}, options: options,
		logsByID: map[uint64]*openLog{},
		repairs:  repairState{damages: map[appendID]Damage{}},
		tables:   tableSet{dataFileReferences: map[dataFile]int{}},
		memtable: memtableUsage{firstPosition: noPosition},
		flushing: memtableUsage{firstPosition: noPosition},
	}
	if err := fs.MakeDirectory(directory); err != nil {
		return nil, fmt.Errorf("create directory %q: %w", directory, err)
	}
	if manifest != nil {
		if err := s.loadManifest(manifest); err != nil {
			return nil, err
		}
	}
	if err := s.removeUnlistedFiles(); err != nil {
		return nil, fmt.Errorf("remove unlisted files in %q: %w", directory, err)
	}
	return s, nil
}

func (s *Store) loadManifest(manifest []byte) error {
	content, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	s.counters = content.counters
	for _, bounds := range content.logs {
		s.insertLog(bounds)
	}
	tables := make([]*table, len(content.tables))
	for index, handle := range content.tables {
		if tables[index], err = loadTable(s.directory, handle); err != nil {
			return err
		}
	}
	s.replaceTables(&s.tables.current, tables)
	s.replaceTables(&s.tables.committed, tables)
	return nil
}

// Close stops the background work. Callbacks of unfinished calls may never run.
func (s *Store) Close() { s.isClosed = true }

func (s *Store) insertLog(bounds logBounds) *openLog {
	log := &openLog{logState: logState{logBounds: bounds, flushedOffset: bounds.end.Offset}}
	s.logsByID[bounds.id] = log
	s.logs = append(s.logs, log)
	return log
}

func (s *Store) getOrCreateLog(logID uint64) *openLog {
	if log := s.logsByID[logID]; log != nil {
		return log
	}
	s.counters.incarnation++
	return s.insertLog(logBounds{id: logID, incarnation: s.counters.incarnation})
}

func (s *Store) snapshotLogs() []logState {
	snapshot := make([]logState, len(s.logs))
	for index, log := range s.logs {
		snapshot[index] = log.logState
	}
	return snapshot
}

// PrefetchAdds prefetches what Add changes for up to cpucache.BatchSize logs.
func (s *Store) PrefetchAdds(logIDs []uint64) {
	logs := make([]*openLog, 0, cpucache.BatchSize)
	for _, logID := range logIDs {
		if log := s.logsByID[logID]; log != nil {
			cpucache.PrefetchValue(&log.logState)
			logs = append(logs, log)
		}
	}
	for _, log := range logs {
		data := log.memory.open.data
		cpucache.PrefetchSlice(data[len(data):min(len(data)+typicalEntryBytes, cap(data))])
	}
}

// Add indexes a committed append, whose stored form is the concatenation of pieces. It retains
// neither argument. It ignores an append below the end offset, and panics on a gap: Trim sets the
// first offset of a log that does not start at 0.
func (s *Store) Add(logID uint64, a *record.Append, pieces []wal.Location) {
	log := s.getOrCreateLog(logID)
	if a.FirstOffset < log.end.Offset {
		return
	}
	if log.startOffset == log.end.Offset {
		log.end.Byte, log.memory = a.FirstByte, blockList{} // Trim does not know the byte of an offset.
	}
	if a.FirstOffset != log.end.Offset || a.FirstByte != log.end.Byte || a.RecordCount == 0 || len(pieces) == 0 {
		panic(fmt.Sprintf("log %d: append with firstOffset=%d firstByte=%d recordCount=%d pieceCount=%d does not continue endOffset=%d endByte=%d",
			logID, a.FirstOffset, a.FirstByte, a.RecordCount, len(pieces), log.end.Offset, log.end.Byte))
	}
	added := entry{
		start:  log.end,
		end:    Boundary{a.GetEndOffset(), a.FirstByte, max(a.CommitTime, log.end.PreviousCommitTime)},
		pieces: pieces,
	}
	for _, piece := range pieces {
		added.end.Byte += uint64(piece.Length)
		s.memtable.firstPosition = min(s.memtable.firstPosition, piece.Position)
	}
	s.memtable.sizeBytes += log.memory.addEntry(&added)
	log.end = added.end
	s.changeCount++
}

// GetStartOffset returns the log's lowest readable offset, or 0 for an unknown log.
func (s *Store) GetStartOffset(logID uint64) uint64 {
	if log := s.logsByID[logID]; log != nil {
		return log.startOffset
	}
	return 0
}

// GetEndOffset returns the offset after the log's last record, or 0 for an unknown log.
func (s *Store) GetEndOffset(logID uint64) uint64 {
	if log := s.logsByID[logID]; log != nil {
		return log.end.Offset
	}
	return 0
}

// Trim drops the appends below offset, which must be an append boundary. Above the end offset, it
// makes the log empty at offset.
func (s *Store) Trim(logID, offset uint64) {
	if offset <= s.GetStartOffset(logID) {
		return
	}
	log := s.getOrCreateLog(logID)
	log.startOffset = offset
	if offset > log.end.Offset {
		log.end.Offset, log.memory = offset, blockList{}
	}
	s.recordFreeingChange()
}

// Drop forgets the log and its retention. The same ID can be filled again.
func (s *Store) Drop(logID uint64) {
	log := s.logsByID[logID]
	if log == nil {
		return
	}
	log.isDropped = true
	delete(s.logsByID, logID)
	index := slices.Index(s.logs, log)
	s.logs = slices.Delete(s.logs, index, index+1)
	s.recordFreeingChange()
}

// SetRetention tells compaction when the caller will trim the log, so that it does not rewrite data
// that is about to expire. 0 means unlimited. It trims nothing, and is not persistent.
func (s *Store) SetRetention(logID uint64, age time.Duration, bytes uint64) {
	if age == 0 && bytes == 0 && s.logsByID[logID] == nil {
		return
	}
	log := s.getOrCreateLog(logID)
	log.retentionAge, log.retentionBytes = age, bytes
}

// reportDamage passes err to OnFatal if it reports damage.
func (s *Store) reportDamage(err error) {
	if errors.Is(err, vfs.ErrCorrupt) && s.options.OnFatal != nil && !s.isClosed {
		s.options.OnFatal(err)
	}
}

// Stats describes the size of a Store.
type Stats struct {
	LogCount, TableCount, DataFileCount int
	// MemoryBytes estimates the memory of logs, table directories and unflushed entries.
	MemoryBytes uint64
	// IndexBytes and CompactedBytes are the sizes of the index files and data files on disk.
	IndexBytes, CompactedBytes uint64
	// CompactionWrittenBytes counts what merges and compactions have written since Open.
	CompactionWrittenBytes uint64
	// DamagedAppendCount counts the appends that wait for Repair, and RepairedAppendCount the repairs since Open.
	DamagedAppendCount, RepairedAppendCount uint64
}

// GetStats returns the current sizes. Its cost is proportional to the table count.
func (s *Store) GetStats() Stats {
	stats := Stats{
		LogCount:               len(s.logs),
		TableCount:             len(s.tables.current),
		DataFileCount:          len(s.tables.dataFileReferences),
		MemoryBytes:            uint64(len(s.logs)*int(unsafe.Sizeof(openLog{})) + s.memtable.sizeBytes + s.flushing.sizeBytes),
		CompactedBytes:         s.tables.dataFileBytes,
		CompactionWrittenBytes: s.maintenance.writtenBytes,
		DamagedAppendCount:     uint64(len(s.repairs.damages)),
		RepairedAppendCount:    s.repairs.repairedCount,
	}
	for _, referenced := range s.tables.referenced {
		stats.IndexBytes += referenced.getFileBytes()
		stats.MemoryBytes += uint64(len(referenced.sections)) * uint64(unsafe.Sizeof(section{}))
	}
	return stats
}
