// Command pebbleindex is the key index on Pebble, measured with keybench. See journal/key-index.md.
//
// A key is the big-endian log ID and the raw idempotency key, so time-ordered keys are adjacent. A
// merge operator keeps the value with the greater commit time. Pebble's WAL is off, because the
// node's WAL is replayed from the last checkpoint, and a checkpoint is a memtable flush.
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/hollowmere/fairlog/internal/codec"
	"github.com/hollowmere/fairlog/internal/keyindex"
	"github.com/hollowmere/fairlog/internal/keyindex/keybench"
)

// valueMerger keeps the value with the greatest commit time, and the oldest of equal ones.
type valueMerger struct{ value []byte }

func getCommitTime(value []byte) int64 { return int64(binary.LittleEndian.Uint64(value)) }

func (m *valueMerger) MergeNewer(value []byte) error {
	if getCommitTime(value) > getCommitTime(m.value) {
		m.value = append(m.value[:0], value...)
	}
	return nil
}

func (m *valueMerger) MergeOlder(value []byte) error {
	if getCommitTime(value) >= getCommitTime(m.value) {
		m.value = append(m.value[:0], value...)
	}
	return nil
}

func (m *valueMerger) Finish(bool) ([]byte, io.Closer, error) { return m.value, nil, nil }

type store struct {
	directory  string
	database   *pebble.DB
	batch      *pebble.Batch
	iterator   *pebble.Iterator // Shared by the lookups of a batch. Get would skip the last level's filters.
	flushed    <-chan struct{}
	key, value []byte
}

func main() {
	keybench.Run(func(directory string) keybench.Store {
		s := &store{directory: directory}
		s.openDatabase()
		return s
	})
}

func (s *store) openDatabase() {
	options := &pebble.Options{
		FormatMajorVersion:         pebble.FormatNewest,
		DisableWAL:                 true,
		MemTableSize:               32 << 20,
		CacheSize:                  192 << 20, // Memtables are charged to it.
		L0CompactionThreshold:      4,
		L0StopWritesThreshold:      24,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Merger: &pebble.Merger{Name: "fairlog.newest", Merge: func(_, value []byte) (pebble.ValueMerger, error) {
			return &valueMerger{append([]byte(nil), value...)}, nil
		}},
	}
	options.TargetFileSizes[0] = 16 << 20
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(16)
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	var err error
	s.database, err = pebble.Open(s.directory, options)
	keybench.Check(err)
	s.batch = s.database.NewBatch()
}

func (s *store) encodeKey(logID uint64, raw []byte) []byte {
	s.key = append(binary.BigEndian.AppendUint64(s.key[:0], logID), raw...)
	return s.key
}

func (s *store) RunBatch(batch func()) {
	batch()
	if s.iterator != nil {
		keybench.Check(s.iterator.Close())
		s.iterator = nil
	}
	if !s.batch.Empty() {
		keybench.Check(s.batch.Commit(pebble.NoSync))
		s.batch.Reset()
	}
}

func (s *store) Lookup(logID uint64, raw []byte, done func(keyindex.Value, bool)) {
	if s.iterator == nil {
		var err error
		s.iterator, err = s.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
		keybench.Check(err)
	}
	if !s.iterator.SeekPrefixGE(s.encodeKey(logID, raw)) {
		keybench.Check(s.iterator.Error())
		done(keyindex.Value{}, false)
		return
	}
	encoded, err := s.iterator.ValueAndErr()
	keybench.Check(err)
	reader := codec.NewReader(encoded)
	value := keyindex.Value{
		CommitTime: int64(reader.ReadUint64()), Digest: reader.ReadUint64(),
		FirstOffset: reader.ReadUvarint(), RecordCount: uint32(reader.ReadUvarint()),
	}
	keybench.Check(reader.Err())
	done(value, true)
}

func (s *store) Put(logID uint64, raw []byte, value keyindex.Value) {
	s.value = binary.LittleEndian.AppendUint64(s.value[:0], uint64(value.CommitTime))
	s.value = binary.LittleEndian.AppendUint64(s.value, value.Digest)
	s.value = codec.AppendUvarints(s.value, value.FirstOffset, uint64(value.RecordCount))
	keybench.Check(s.batch.Merge(s.encodeKey(logID, raw), s.value, nil))
}

func (s *store) StartCheckpoint() {
	if s.flushed != nil {
		<-s.flushed
	}
	var err error
	s.flushed, err = s.database.AsyncFlush()
	keybench.Check(err)
}

func (s *store) Describe() (memoryBytes, diskBytes, writtenBytes uint64, details string) {
	metrics := s.database.Metrics()
	total := metrics.Total()
	for _, level := range metrics.Levels {
		writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	return uint64(metrics.BlockCache.Size) + metrics.MemTable.Size, uint64(total.TablesSize), writtenBytes,
		fmt.Sprintf("read amplification %d, compaction debt %d MB, cache misses %d, filter rejections %d, filter matches %d",
			metrics.ReadAmp(), metrics.Compact.EstimatedDebt/1e6, metrics.BlockCache.Misses, metrics.Filter.Hits, metrics.Filter.Misses)
}

func (s *store) Reopen() time.Duration {
	s.Close()
	start := time.Now()
	s.openDatabase()
	return time.Since(start)
}

func (s *store) Close() { keybench.Check(s.database.Close()) }
