// Package keyindex maps the idempotency keys of each log to the appends that stored them, and the versions of its streams too.
//
// New keys go to in-memory hash tables. A checkpoint writes them as a run: an immutable file sorted by
// (log, hash). Runs of similar size and adjacent age are merged in the background. The filters that lookups
// need are cached within a memory budget, so a lookup of a new key seldom reads the disk.
//
// A run in format version 2 or 3 is a list of partitions, and then its metadata:
//
//	entry blocks   4 KiB each: CRC-32C, then for each log a section index, an entry count and entries
//	filter blocks  4 KiB each: CRC-32C, 5 zero bytes, then bytes of the partition's ribbon filter
//	metadata       version, run ID, sections, each partition's number of entry blocks
//
// The manifest, which the caller stores, holds each run's metadata position and CRC-32C. A run is
// durable before a manifest lists it, so a torn file is never listed and any mismatch is corruption.
// docs/formats/key-index.md has the byte layouts.
package keyindex

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/idmap"
	"github.com/hollowmere/fairlog/internal/platform/snapshotlist"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// memtableBytesPerKey is the memory for each of Options.MemtableKeys: the memtables up to IsFlushBehind,
// a spare one, and the sorted copy of a flush.
const memtableBytesPerKey = 200

const defaultMergeFanout = 8

// Options configures an Index. A zero field selects its default.
type Options struct {
	// MemoryBudgetBytes limits the memory of the index. The filters get what the memtables and the runs'
	// metadata leave. With less than they need, answers stay correct, and more lookups read the disk.
	// Default 16 GiB.
	MemoryBudgetBytes uint64
	// MemtableKeys is the number of unflushed keys at which NeedsFlush returns true. The default is 524,288,
	// or the power of two whose memtables fit half of the budget.
	MemtableKeys int
	// ShardCount is the number of indexes that share the disk. Default 1.
	ShardCount int
	// LoadCount counts the running lookups of all those indexes. By default the index has its own.
	LoadCount *atomic.Int64
	// MergeFanout is the minimum ratio of a merge's output to its largest input. Default 8, at least 2.
	MergeFanout int
	// MaxRunKeys limits a merge's output, and so its temporary memory and disk space. Default and maximum 2^30.
	MaxRunKeys uint64
	// OnFatal is called on the loop if a merge or a file deletion fails, except for lack of space or a failed read. The
	// error wraps vfs.ErrCorrupt for damage. Load, Export and Flush return their errors instead.
	// By default the index panics.
	OnFatal func(error)
	// IsSpaceReserved, if set, pauses merges while it reports that a checkpoint needs the last free space.
	IsSpaceReserved func() bool
}

func (o Options) applyDefaults() Options {
	o.LoadCount = cmp.Or(o.LoadCount, new(atomic.Int64))
	o.MemoryBudgetBytes = cmp.Or(o.MemoryBudgetBytes, 16<<30)
	fittingKeyCount := 1 << bits.Len64(o.MemoryBudgetBytes/4/memtableBytesPerKey)
	o.MemtableKeys = max(1, cmp.Or(o.MemtableKeys, min(1<<19, fittingKeyCount)))
	o.MergeFanout = max(2, cmp.Or(o.MergeFanout, defaultMergeFanout))
	o.MaxRunKeys = min(1<<30, cmp.Or(o.MaxRunKeys, 1<<30))
	if o.OnFatal == nil {
		o.OnFatal = func(err error) { panic(err) }
	}
	return o
}

// Stats describes an Index.
type Stats struct {
	KeyCount         uint64 // Counts a key once for each run and memtable that holds it.
	MemoryBytes      uint64 // Memtables, filters, the runs' metadata and the StreamCache.
	DiskBytes        uint64 // Includes runs that only a manifest still needs.
	MemtableKeyCount uint64
	RunCount         int
	MergeCount       int // Running merges.
}

// logState holds what the index caches for one log.
type logState struct {
	logLookup
	loads  [pacingCount]logLoads
	demand demand
}

// logPolicy is what the jobs that merge runs and plan filters know of a log. Index.policies.PrepareChange must precede
// a change of those fields of logState.
type logPolicy struct {
	horizon int64
	demand  demand
}

type policySnapshot = snapshotlist.Snapshot[logState, logPolicy]

// logLookup is the part of logState that Get and Put use.
type logLookup struct {
	// memtableSequence and memtableLogIndex locate the log in the memtable that takes entries.
	memtableSequence uint64
	memtableLogIndex uint32
	memtablePrefixes prefixRange // A copy of that memtableLog's, which few random keys extend.
	horizon          int64
	lookupCount      uint64 // Calls of Get since the log's last flush.
	filterSnapshot   FilterSnapshot
	runSearchCount   uint64 // Since the withdrawSummaries with withdrawalNumber.
	withdrawalNumber uint64
	// probes lists the log's live sections, oldest first, as of Index.runsVersion == probesVersion.
	probesVersion uint64
	probes        []probe
}

// Index is the key index of one node. Its methods must be called on the loop, where it also calls
// every callback, never before the method has returned.
type Index struct {
	loop        eventloop.Loop
	ioScheduler *ioscheduler.Scheduler
	filesystem  vfs.FS
	directory   string
	options     Options
	closed      bool

	logs       idmap.Map[logState]
	policies   *snapshotlist.List[logState, logPolicy] // Has the same logs.
	maxHorizon int64                                   // At least the horizon of each log.
	putCount   uint64

	memtables        []*memtable // Oldest first.
	activeMemtable   *memtable   // The last of memtables if it takes entries, else nil.
	spareMemtable    *memtable
	memtableSequence uint64 // Counts the memtables that have been active.

	runs        []*run // Oldest first. The order decides ties between values.
	runsVersion uint64 // Changes with runs.
	openRuns    []*run // Every run with references.
	nextRunID   uint64
	builds      []*build
	scrub       *scrubCursor // Nil before the first step.

	streamCache       StreamCache
	streamCacheOwners map[uint64]streamCacheOwner // By log ID.

	checkpointState
	mergeState
	erasureState
	lookupState
	filterState
}

func (x *Index) getLog(logID uint64) *logState {
	log := x.logs.Get(logID)
	if log == nil {
		log = &logState{logLookup: logLookup{horizon: math.MinInt64}}
		x.logs.Set(logID, log)
		x.policies.Set(logID, log)
	}
	return log
}

// Put stores value unless the key has one with the same or a greater CommitTime.
func (x *Index) Put(logID uint64, key Key, value Value) {
	x.putEntry(logID, key.Hash, value, prefixRange{key.Prefix, key.Prefix})
}

// putEntry is Put for a key whose prefix is only known to be in a range.
func (x *Index) putEntry(logID uint64, hash Hash, value Value, prefixes prefixRange) {
	if x.activeMemtable == nil || x.activeMemtable.isFull() {
		x.startMemtable()
	}
	table, log := x.activeMemtable, x.getLog(logID)
	if log.memtableSequence != x.memtableSequence {
		log.memtableSequence, log.memtableLogIndex = x.memtableSequence, uint32(len(table.logs))
		table.logs = append(table.logs, memtableLog{logID: logID, prefixes: prefixes})
		log.memtablePrefixes = prefixes
	}
	previous := log.memtablePrefixes
	log.memtablePrefixes.includeRange(prefixes)
	if log.memtablePrefixes != previous {
		table.logs[log.memtableLogIndex].prefixes = log.memtablePrefixes
	}
	table.putEntry(logID, log.memtableLogIndex, hash, value)
	x.putCount++
}

func (x *Index) startMemtable() {
	x.activeMemtable, x.spareMemtable = x.spareMemtable, nil
	if x.activeMemtable == nil {
		x.activeMemtable = newMemtable(min(x.options.MemtableKeys, maxMemtableKeys))
	}
	x.memtables = append(x.memtables, x.activeMemtable)
	x.memtableSequence++
}

// SetHorizon expires the log's keys with a CommitTime below commitTime: lookups and exports no longer
// return them, and their space is freed by a later merge. The horizon only rises, until Drop. It is not
// stored, so expired keys can reappear between Open and the next call.
func (x *Index) SetHorizon(logID uint64, commitTime int64) {
	log := x.getLog(logID)
	if commitTime <= log.horizon {
		return
	}
	x.policies.PrepareChange(logID)
	log.horizon, x.maxHorizon = commitTime, max(x.maxHorizon, commitTime)
	for _, p := range x.getProbes(logID, log) {
		if p.maxTime < commitTime {
			x.removeSection(x.runs[p.runIndex], int(p.sectionIndex))
			log.probesVersion = 0
		}
	}
}

// Drop removes the log's keys, streams and horizons. The log may be filled again.
func (x *Index) Drop(logID uint64) {
	x.dropNamespace(logID)
	x.releaseStreamCacheOwner(logID)
	if x.logs.Get(logID|streamsBit) != nil || x.hasFlushedStreams(logID) {
		x.dropNamespace(logID | streamsBit)
	}
}

func (x *Index) dropNamespace(logID uint64) {
	x.logs.Delete(logID)
	x.policies.Delete(logID)
	for _, table := range x.memtables {
		table.dropLog(logID)
	}
	for _, r := range x.runs {
		if index, found := r.findLiveSection(logID); found {
			x.removeSection(r, index)
		}
	}
	for _, b := range x.builds {
		if !slices.Contains(b.droppedLogs, logID) {
			b.droppedLogs = append(b.droppedLogs, logID)
		}
	}
}

func (x *Index) removeSection(r *run, sectionIndex int) {
	r.markSectionDead(sectionIndex)
	x.scheduleMergePlanning()
}

func (x *Index) getMemtableKeyCount() (keyCount int) {
	for _, table := range x.memtables {
		keyCount += table.entryCount
	}
	return keyCount
}

// GetStats returns the current sizes.
func (x *Index) GetStats() Stats {
	stats := Stats{MemtableKeyCount: uint64(x.getMemtableKeyCount()), RunCount: len(x.runs), MergeCount: x.mergeCount}
	stats.KeyCount, stats.MemoryBytes = stats.MemtableKeyCount, uint64(x.getFilterBytes()+x.getGroupBytes()+x.getMetadataBytes()+x.streamCache.sizeBytes)
	for _, r := range x.runs {
		stats.KeyCount += r.liveKeyCount
	}
	for _, r := range x.openRuns {
		stats.DiskBytes += r.getFileBytes()
	}
	for _, table := range x.memtables {
		stats.MemoryBytes += table.getMemoryBytes()
	}
	if x.spareMemtable != nil {
		stats.MemoryBytes += x.spareMemtable.getMemoryBytes()
	}
	return stats
}
