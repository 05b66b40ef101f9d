package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/idmap"
	"github.com/hollowmere/fairlog/internal/platform/snapshotlist"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	defaultCacheBytes    = 256 << 20
	defaultCompactionAge = 5 * time.Minute
	noPosition           = math.MaxUint64
)

// Options configures a Store. Zero values select the defaults, except where a field is required.
type Options struct {
	WAL    *wal.WAL   // Required.
	Random *rand.Rand // Required.
	Logger *slog.Logger
	// Siblings is nil for the only store of its WAL.
	Siblings *Siblings
	// OnFatal receives a failed write or fsync, and damage that is found after Open, as an error that wraps
	// vfs.ErrCorrupt. Damage to the bytes of an append goes to TakeDamage instead.
	OnFatal func(error)
	// OnNoSpace, if it is set, is called when a task that would free space gets ENOSPC.
	OnNoSpace func()
	// CacheBytes is the memory of the WAL's cache, the memtables, the index cache, reads and compaction,
	// for all Siblings together. Default 256 MiB.
	CacheBytes int
	// MemtableBytes is the size of unflushed index entries at which NeedsFlush is true. Default CacheBytes/16.
	MemtableBytes int
	// CompactionAge is the age below which live data is not clustered. The other delays of
	// maintenance scale with it. Default 5 minutes.
	CompactionAge time.Duration
}

// logState is a log's bounds, retention and recent entries. Store.logs.PrepareChange must precede each change of it.
type logState struct {
	logBounds
	// knownStart is the boundary at startOffset, if it has that offset.
	knownStart Boundary
	// lastSlot is the number of the last append's first slot in the memtable with memtableNumber, or 0.
	lastSlot       uint32
	groupID        uint32 // See SetGroup.
	memtableNumber uint64
	memtableStart  Boundary
	retentionAge   time.Duration
	retentionBytes uint64
	isArchived     bool
	evictionAge    time.Duration
}

// logSnapshot has the state of all logs at one time, by incarnation.
type logSnapshot = snapshotlist.Snapshot[openLog, logState]

// openLog is a logState and what only the loop uses.
type openLog struct {
	logState
	isDropped     bool
	reads, copies logReads
	// retainedStart and retainedEnd bound the first append that the last FindBoundary did not select.
	retainedStart, retainedEnd Boundary
}

// Store is the offset index of one shard.
type Store struct {
	loop        eventloop.Loop
	ioScheduler *ioscheduler.Scheduler
	directory   storeDirectory
	options     Options
	isClosed    bool

	getRetention func(logID uint64) (age time.Duration, bytes uint64) // May be nil.

	counters counters
	logsByID idmap.Map[openLog]
	logs     *snapshotlist.List[openLog, logState] // By incarnation.
	tables   tableSet
	memtable *memtable // Takes new entries.
	// mayLastLogs has the logs in memtable whose retention age does not end within the sort horizon.
	mayLastLogs []*openLog
	// recentTables has the last two sealed memtables, for reads from the WAL's cache. It holds no reference.
	recentTables []*table
	isFlushing   bool
	// sealedBytes is the size of the memtables that have been sealed and not flushed. The running Flush has flushingBytes of it.
	sealedBytes, flushingBytes int

	// changeCount counts the changes to what a manifest holds. The other two are its values in the
	// manifest of the last Flush and in the durable one.
	changeCount, flushedChangeCount, committedChangeCount uint64
	// hasReleasedSegments is set when a read or task releases segments that the last checkpoint had to keep.
	hasReleasedSegments bool
	// freeingChangeCount is changeCount after the last Trim, Drop, merge or compaction.
	freeingChangeCount uint64

	sorting     sortState
	reads       readScheduler          // Of tenants.
	copies      readScheduler          // Of other replicas.
	scan        *sharedScan            // Of all Siblings.
	copyMembers map[uint32]*scanMember // By group ID.
	streams     []*readStream
	boundaries  boundaryQueue
	maintenance maintenanceState
	repairs     repairState
	scrub       scrubCursor
	dropped     []DroppedLog // Its elements are immutable.
	erasure     *erasure     // Nil unless one runs.
}

// Open loads the store that manifest describes, or an empty one if manifest is nil. It deletes the
// files in directory that manifest does not list. It blocks, reads one directory for each table, and
// rewrites oversized data files.
func Open(loop eventloop.Loop, ioScheduler *ioscheduler.Scheduler, fs vfs.FS, directory string, manifest []byte, options Options) (*Store, error) {
	if options.WAL == nil || options.Random == nil {
		return nil, errors.New("open offset index: the options WAL and Random are required")
	}
	options.Siblings = cmp.Or(options.Siblings, NewSiblings(1))
	totalCacheBytes := cmp.Or(options.CacheBytes, defaultCacheBytes)
	options.Siblings.budgets = cmp.Or(options.Siblings.budgets, newAppendBudgets(totalCacheBytes))
	options.CacheBytes = totalCacheBytes / options.Siblings.count
	options.MemtableBytes = cmp.Or(options.MemtableBytes, options.CacheBytes/16)
	options.CompactionAge = cmp.Or(options.CompactionAge, defaultCompactionAge)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		loop: loop, ioScheduler: ioScheduler, options: options,
		directory: storeDirectory{fs, directory, newPageCache(options.CacheBytes / 32)},
		repairs:   repairState{damages: map[appendID]Damage{}},
		tables:    tableSet{dataFileReferences: map[dataFile]int{}},
		logs:      snapshotlist.New(func(log *openLog) logState { return log.logState }),
		memtable:  newMemtable(),
		scan:      &options.Siblings.scan, copyMembers: map[uint32]*scanMember{},
	}
	s.reads = readScheduler{store: s, priority: ioscheduler.Read, maxReservedBytes: options.CacheBytes / 16, budget: options.Siblings.budgets.reads}
	s.copies = readScheduler{store: s, priority: ioscheduler.CatchUp, maxReservedBytes: options.CacheBytes / 16, budget: options.Siblings.budgets.copies}
	s.sorting.isAllExpiring = manifest == nil // The retention of recovered logs is not known yet.
	s.initializeSorting(totalCacheBytes)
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
	if err := s.rewriteOversizedFiles(); err != nil {
		return nil, err
	}
	options.Siblings.stores = append(options.Siblings.stores, s)
	return s, nil
}

func (s *Store) loadManifest(manifest []byte) error {
	content, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	s.counters, s.dropped = content.counters, content.dropped
	if content.isVersion1 {
		s.dropped = []DroppedLog{s.newDroppedLog(UnknownLogID)}
	}
	for _, bounds := range content.logs {
		s.insertLog(bounds)
	}
	tables := make([]*table, len(content.tables))
	for index, handle := range content.tables {
		if tables[index], err = loadTable(s.directory, handle); err != nil {
			return err
		}
	}
	if err := s.directory.verifyDataFiles(tables); err != nil {
		return err
	}
	s.replaceTables(&s.tables.current, tables)
	s.replaceTables(&s.tables.committed, tables)
	s.tables.committedLogs = s.snapshotLogs()
	return nil
}

// Close stops the background work. Callbacks of unfinished calls may never run.
func (s *Store) Close() { s.isClosed = true }

func (s *Store) insertLog(bounds logBounds) *openLog {
	log := &openLog{logState: logState{logBounds: bounds}}
	s.logsByID.Set(bounds.id, log)
	s.logs.Set(bounds.incarnation, log)
	return log
}

func (s *Store) getOrCreateLog(logID uint64) *openLog {
	log := s.logsByID.Get(logID)
	if log == nil {
		s.counters.incarnation++
		log = s.insertLog(logBounds{id: logID, incarnation: s.counters.incarnation})
		s.initializeRetention(log)
	}
	return log
}

// editLog returns the log, which it creates if needed, for a change within the running event.
func (s *Store) editLog(logID uint64) *openLog {
	log := s.getOrCreateLog(logID)
	s.logs.PrepareChange(log.incarnation)
	return log
}

func (s *Store) snapshotLogs() logSnapshot { return s.logs.TakeSnapshot() }

// GetStartOffset returns the log's lowest readable offset, or 0 for an unknown log.
func (s *Store) GetStartOffset(logID uint64) uint64 {
	if log := s.logsByID.Get(logID); log != nil {
		return log.startOffset
	}
	return 0
}

// GetEndOffset returns the offset after the log's last record, or 0 for an unknown log.
func (s *Store) GetEndOffset(logID uint64) uint64 {
	if log := s.logsByID.Get(logID); log != nil {
		return log.end.Offset
	}
	return 0
}

// GetEndByte returns the byte after the last append that was added to the log, or 0 for an unknown log.
func (s *Store) GetEndByte(logID uint64) uint64 {
	if log := s.logsByID.Get(logID); log != nil {
		return log.end.Byte
	}
	return 0
}

// GetCacheBytes returns the store's share of Options.CacheBytes.
func (s *Store) GetCacheBytes() int { return s.options.CacheBytes }

// Trim drops the appends below offset, which must be an append boundary. Above the end offset, it
// makes the log empty at offset.
func (s *Store) Trim(logID, offset uint64) {
	if offset <= s.GetStartOffset(logID) {
		return
	}
	log := s.editLog(logID)
	log.startOffset = offset
	if offset > log.end.Offset {
		log.end.Offset, log.lastSlot = offset, 0
	}
	s.recordFreeingChange()
}

// SkipTo is Trim for a copy that omits the appends below start. Above the end offset, start becomes the log's end.
func (s *Store) SkipTo(logID uint64, start Boundary) {
	isAboveEnd := start.Offset > s.GetEndOffset(logID)
	if s.Trim(logID, start.Offset); isAboveEnd {
		s.editLog(logID).end = start
	}
}

// SetStartBoundary tells the store the byte of the log's start offset, so that it counts the live bytes exactly.
// It ignores a boundary at another offset, and is not persistent.
func (s *Store) SetStartBoundary(logID uint64, start Boundary) {
	if log := s.logsByID.Get(logID); log != nil && log.startOffset == start.Offset {
		s.editLog(logID).knownStart = start
	}
}

// Drop forgets the log and its retention. It adds the log to ListDroppedLogs. The same ID can be filled again.
func (s *Store) Drop(logID uint64) {
	s.dropped = append(s.dropped, s.newDroppedLog(logID))
	s.recordFreeingChange()
	log := s.logsByID.Get(logID)
	if log == nil {
		return
	}
	log.isDropped = true
	s.logsByID.Delete(logID)
	s.logs.Delete(log.incarnation)
}

// SetRetention tells compaction when the caller will trim the log, so that it does not rewrite data
// that is about to expire. 0 means unlimited. It trims nothing, and is not persistent.
func (s *Store) SetRetention(logID uint64, age time.Duration, bytes uint64) {
	if age == 0 && bytes == 0 && s.logsByID.Get(logID) == nil {
		return
	}
	log := s.editLog(logID)
	log.retentionAge, log.retentionBytes = age, bytes
}

// SetRetentionSource makes each new log start with the retention that getRetention returns. Otherwise
// its first appends would have the WAL's cache kept for a sort.
func (s *Store) SetRetentionSource(getRetention func(logID uint64) (age time.Duration, bytes uint64)) {
	s.getRetention = getRetention
}

// SetGroup makes the log adjacent, in later data files, to the others with groupID. A snapshot reads them together.
func (s *Store) SetGroup(logID uint64, groupID uint32) {
	if log := s.logsByID.Get(logID); log != nil {
		s.editLog(logID).groupID = groupID
	}
}

// SetEviction tells compaction that the caller trims the log's appends some time after they reach age.
func (s *Store) SetEviction(logID uint64, age time.Duration) {
	if log := s.logsByID.Get(logID); log != nil {
		s.logs.PrepareChange(log.incarnation)
		log.isArchived, log.evictionAge = true, age
	}
}

// isFatal reports whether err is damage or a failure of the disk.
func isFatal(err error) bool {
	return errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, errWriteFailed) && !vfs.IsNoSpace(err)
}

// reportDamage passes err to OnFatal if it is fatal.
func (s *Store) reportDamage(err error) {
	if isFatal(err) && s.options.OnFatal != nil && !s.isClosed {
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
	// UnsortedBytes is the size of the appends that have left the cache unsorted, and wait for compaction.
	UnsortedBytes uint64
	// CompactionWrittenBytes counts what sorts, merges and compactions have written since Open.
	CompactionWrittenBytes uint64
	// DamagedAppendCount counts the appends that wait for Repair, and RepairedAppendCount the repairs since Open.
	DamagedAppendCount, RepairedAppendCount uint64
}

// GetStats returns the current sizes. Its cost is proportional to the table count.
func (s *Store) GetStats() Stats {
	stats := Stats{
		LogCount:               s.logs.GetCount(),
		TableCount:             len(s.tables.current),
		DataFileCount:          len(s.tables.dataFileReferences),
		MemoryBytes:            uint64(s.logs.GetCount()*int(unsafe.Sizeof(openLog{})) + s.memtable.getSizeBytes()),
		CompactedBytes:         s.tables.dataFileBytes,
		UnsortedBytes:          s.maintenance.unsortedBytes,
		CompactionWrittenBytes: s.maintenance.writtenBytes,
		DamagedAppendCount:     uint64(len(s.repairs.damages)),
		RepairedAppendCount:    s.repairs.repairedCount,
	}
	for _, referenced := range s.tables.referenced {
		if referenced.memtable != nil {
			stats.MemoryBytes += uint64(referenced.memtable.getSizeBytes())
		}
		stats.IndexBytes += referenced.getFileBytes()
		if referenced.sealedLogs.Load() == nil {
			stats.MemoryBytes += uint64(len(referenced.sections)) * uint64(unsafe.Sizeof(section{}))
		}
	}
	return stats
}
