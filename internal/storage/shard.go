package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Shard is one event loop's part of a Store: an offset index and a key index, each with a directory, over the shared WAL.
// Its fields and methods must be used on that loop, or while it is paused.
type Shard struct {
	WAL  *wal.WAL
	Logs *logstore.Store
	Keys *keyindex.Index

	store       *Store
	index       int
	loop        eventloop.Loop
	ioScheduler *ioscheduler.Scheduler
	random      *rand.Rand

	erasedLogCount int // The prefix of logstore.Store.ListDroppedLogs that the running erasure covers.
	scrubbedBytes  uint64
}

// formatIndexName returns the name of a shard's directory. baseName is logsName or keysName.
func formatIndexName(baseName string, shardIndex int) string {
	if shardIndex == 0 {
		return baseName
	}
	return baseName + "-" + strconv.Itoa(shardIndex)
}

// parseIndexName is the inverse of formatIndexName.
func parseIndexName(name string) (shardIndex int, isIndex bool) {
	for _, baseName := range []string{logsName, keysName} {
		if shardIndex, _ := strconv.Atoi(strings.TrimPrefix(name, baseName+"-")); shardIndex >= 0 && name == formatIndexName(baseName, shardIndex) {
			return shardIndex, true
		}
	}
	return 0, false
}

// CountShards returns the number of Options.ShardLoops that Open needs for directory. If the directory is new, damaged
// or unreadable, it returns 1, and leaves that to Open. It blocks.
func CountShards(filesystem vfs.FS, directory string) int {
	var stored manifest
	if (dataDirectory{filesystem, directory}).readFile(checkpointName, checkpointMagic, stored.decodeBody) != nil {
		return 1
	}
	return len(stored.shards)
}

func (s *Store) openShards() error {
	loops := s.options.ShardLoops
	if len(s.durable.shards) > len(loops) {
		return fmt.Errorf("data directory %q has %d shards, and this node runs %d", s.directory.path, len(s.durable.shards), len(loops))
	}
	if err := s.directory.removeIndexesFrom(len(loops)); err != nil {
		return err
	}
	s.indexReads.FS = s.directory.fs
	siblings := logstore.NewSiblings(len(loops))
	for index, loop := range loops {
		added := &Shard{WAL: s.WAL, store: s, index: index, loop: loop, ioScheduler: s.ioScheduler, random: s.options.Random}
		if index > 0 {
			added.WAL, added.ioScheduler = s.WAL.ForLoop(loop), s.ioScheduler.ForLoop(loop)
			added.random = rand.New(rand.NewPCG(s.options.Random.Uint64(), s.options.Random.Uint64()))
		}
		var manifests shardManifests
		if index < len(s.durable.shards) {
			manifests = s.durable.shards[index]
		}
		s.Shards = append(s.Shards, added)
		if err := added.openIndexes(manifests, siblings); err != nil {
			return err
		}
	}
	s.divideKeyMemory()
	return nil
}

func (s *Store) getKeyMemoryBytes() uint64 {
	return cmp.Or(s.options.Keys.MemoryBudgetBytes, keyindex.DefaultMemoryBudgetBytes) - s.lentKeyBytes
}

// LendKeyMemory makes the key index use sizeBytes less than its budget, from the next tick on. sizeBytes must be below
// the budget. Any goroutine may call it.
func (s *Store) LendKeyMemory(sizeBytes uint64) { s.requestedKeyBytes.Store(sizeBytes) }

func (s *Store) updateLentKeyMemory() {
	if sizeBytes := s.requestedKeyBytes.Load(); sizeBytes != s.lentKeyBytes {
		s.loop.PauseSiblings()
		s.lentKeyBytes = sizeBytes
		s.divideKeyMemory()
	}
}

// divideKeyMemory divides half of the memory equally, which the memtables can need, and half by the number of keys.
func (s *Store) divideKeyMemory() {
	_, total := s.GetIndexStats()
	for _, shard := range s.Shards {
		keyShare := float64(shard.Keys.GetStats().KeyCount+1) / float64(total.KeyCount+uint64(len(s.Shards)))
		shard.Keys.SetMemoryBudget(uint64(float64(s.getKeyMemoryBytes()) * (1/float64(len(s.Shards)) + keyShare) / 2))
	}
}

// isEmpty reports whether the indexes have no content, and no erasure is due.
func (s *Shard) isEmpty() bool {
	logs, keys := s.Logs.GetStats(), s.Keys.GetStats()
	return logs.LogCount+logs.TableCount+len(s.Logs.ListDroppedLogs()) == 0 && keys.KeyCount+keys.DiskBytes == 0
}

// removeIndexesFrom removes the directories of the shards from shardIndex on, which no erasure would visit.
func (d dataDirectory) removeIndexesFrom(shardIndex int) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if index, isIndex := parseIndexName(name); isIndex && index >= shardIndex {
			err = errors.Join(err, d.fs.Remove(d.getPath(name)), d.fs.SyncDirectory(d.path))
		}
	}
	return err
}

func (s *Shard) getIndexPath(baseName string) string {
	return s.store.directory.getPath(formatIndexName(baseName, s.index))
}

func (s *Shard) openIndexes(manifests shardManifests, siblings *logstore.Siblings) (err error) {
	store := s.store
	logs, keys := store.options.Logs, store.options.Keys
	logs.WAL, logs.Siblings, logs.Random, logs.Logger = s.WAL, siblings, s.random, store.options.Logger
	logs.OnNoSpace = func() { s.runOnControlLoop(store.releaseGeneralReserve) }
	logs.OnFatal, keys.OnFatal = s.stopWithError, s.stopWithError
	keys.MemoryBudgetBytes = store.getKeyMemoryBytes() / uint64(len(store.options.ShardLoops))
	keys.MemtableKeys = cmp.Or(keys.MemtableKeys, keyindex.ComputeMemtableKeys(int(store.getKeyMemoryBytes()), len(store.options.ShardLoops)))
	keys.IsSpaceReserved, keys.ShardCount, keys.LoadCount = s.isSpaceReserved, len(store.options.ShardLoops), &store.keyLoadCount
	if s.Logs, err = logstore.Open(s.loop, s.ioScheduler, &store.indexReads, s.getIndexPath(logsName), manifests.logs, logs); err != nil {
		return err
	}
	for start, end := range s.WAL.IterateMissingRanges() {
		if s.Logs.IsRangeLive(start, end) {
			return fmt.Errorf("%w: the offset index refers to WAL positions between %d and %d, whose segments are missing", vfs.ErrCorrupt, start, end)
		}
	}
	s.Keys, err = keyindex.Open(s.loop, s.ioScheduler, &store.indexReads, s.getIndexPath(keysName), manifests.keys, keys)
	return err
}

func (s *Shard) closeIndexes() error {
	if s.Logs != nil {
		s.Logs.Close()
	}
	if s.Keys != nil {
		return s.Keys.Close()
	}
	return nil
}

// runOnControlLoop calls event at once for the first shard, and posts it for any other.
func (s *Shard) runOnControlLoop(event func()) {
	if s.index == 0 {
		event()
	} else {
		s.store.options.Loop.Post(event)
	}
}

func (s *Shard) stopWithError(err error) { s.runOnControlLoop(func() { s.store.stopWithError(err) }) }

// RequestCheckpoint is Store.RequestCheckpoint. done runs on the control loop, while the shard's loop is paused.
func (s *Shard) RequestCheckpoint(done func()) {
	s.runOnControlLoop(func() { s.store.RequestCheckpoint(done) })
}

// GetIOScheduler returns the shard's handle of the budget for background I/O on this disk.
func (s *Shard) GetIOScheduler() *ioscheduler.Scheduler { return s.ioScheduler }

// GetSpace is Store.GetSpace.
func (s *Shard) GetSpace() Space { return s.store.GetSpace() }

// IsErasing is Store.IsErasing.
func (s *Shard) IsErasing() bool { return s.store.IsErasing() }

// GetErasureDeadlinePosition is Store.GetErasureDeadlinePosition.
func (s *Shard) GetErasureDeadlinePosition() uint64 { return s.store.GetErasureDeadlinePosition() }

// GetStalledReadAge is Store.GetStalledReadAge.
func (s *Shard) GetStalledReadAge() time.Duration { return s.store.GetStalledReadAge() }

// containsShard pauses the other loops, and reports whether matches holds for any shard.
func (s *Store) containsShard(matches func(*Shard) bool) bool {
	s.loop.PauseSiblings()
	return slices.ContainsFunc(s.Shards, matches)
}

// GetIndexStats returns the sums of all shards.
func (s *Store) GetIndexStats() (logs logstore.Stats, keys keyindex.Stats) {
	s.loop.PauseSiblings()
	for _, shard := range s.Shards {
		logs.Add(shard.Logs.GetStats())
		keys.Add(shard.Keys.GetStats())
	}
	return logs, keys
}
