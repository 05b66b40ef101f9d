package logstore

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const benchmarkLogCount = 750

// benchmarkNode is a Store on the real disk, in the directory that TMPDIR selects.
type benchmarkNode struct {
	loop        eventloop.Loop
	ioScheduler *ioscheduler.Scheduler
	directory   string
	options     Options
	store       *Store
	manifest    []byte
	ends        [benchmarkLogCount]Boundary
}

func newBenchmarkNode(b *testing.B, loop eventloop.Loop, compactionAge time.Duration) *benchmarkNode {
	node := &benchmarkNode{loop: loop, ioScheduler: ioscheduler.New(loop), directory: b.TempDir()}
	walDirectory := filepath.Join(node.directory, "wal")
	node.requireNoError(vfs.NewOS().MakeDirectory(walDirectory))
	log, err := wal.Open(wal.Options{Loop: loop, IOScheduler: node.ioScheduler, FS: vfs.NewOS(), Directory: walDirectory, OnFatal: node.requireNoError})
	node.requireNoError(err)
	node.options = Options{WAL: log, Random: rand.New(rand.NewPCG(1, 1)), OnFatal: node.requireNoError, CompactionAge: compactionAge}
	node.openStore()
	return node
}

func (n *benchmarkNode) requireNoError(err error) {
	if err != nil {
		panic(err) // b.Fatal may not be called on the loop's goroutine.
	}
}

func (n *benchmarkNode) openStore() {
	var err error
	n.store, err = Open(n.loop, n.ioScheduler, vfs.NewOS(), filepath.Join(n.directory, indexDirectory), n.manifest, n.options)
	n.requireNoError(err)
}

func (n *benchmarkNode) startCheckpoint(done func()) {
	n.store.Flush(func(manifest []byte, err error) {
		n.requireNoError(err)
		n.manifest = manifest
		n.store.CommitManifest()
		done()
	})
}

// BenchmarkHistory indexes a history with a checkpoint every 3 simulated seconds, and then measures
// Open. The positions refer to no data, and retention hints keep compaction from reading them.
func BenchmarkHistory(b *testing.B) {
	for _, test := range []struct {
		name                                          string
		checkpointCount, appendsPerFlush, appendBytes int
	}{
		{"20M", 89, 225_000, 1100},
		{"200M", 889, 225_000, 1100},
		{"6.5TB", 28_800, 2250, 100_000}, // A day at full load, in larger appends.
	} {
		b.Run(test.name, func(b *testing.B) {
			loop := eventloop.NewManual()
			node := newBenchmarkNode(b, loop, 0)
			node.store.Start()
			node.setRetention(1)
			var addTime, flushCallTime time.Duration
			pieces, maxTableCount := []wal.Location{{Length: uint32(test.appendBytes)}}, 0
			for range test.checkpointCount {
				start, added := time.Now(), record.Append{RecordCount: 1, CommitTime: loop.UnixNano()}
				for range test.appendsPerFlush {
					logID := node.options.Random.IntN(benchmarkLogCount)
					end := &node.ends[logID]
					added.FirstOffset, added.FirstByte = end.Offset, end.Byte
					added.CommitTime += 3e9 / int64(test.appendsPerFlush)
					node.store.Add(uint64(logID), &added, pieces)
					end.Offset, end.Byte, pieces[0].Position = end.Offset+1, end.Byte+uint64(test.appendBytes), pieces[0].End()+8
				}
				addTime += time.Since(start)
				start = time.Now()
				node.startCheckpoint(func() {})
				flushCallTime += time.Since(start)
				loop.Advance(3 * time.Second)
				maxTableCount = max(maxTableCount, node.store.GetStats().TableCount)
			}
			node.startCheckpoint(func() {})
			loop.RunUntilIdle()
			node.store.Close()
			stats, appendCount := node.store.GetStats(), float64(test.checkpointCount*test.appendsPerFlush)
			for b.Loop() {
				node.openStore()
			}
			b.ReportMetric(float64(addTime)/appendCount, "ns/add")
			b.ReportMetric(float64(flushCallTime)/float64(test.checkpointCount), "loop-ns/flush")
			b.ReportMetric(float64(stats.IndexBytes)/appendCount, "index-B/append")
			b.ReportMetric(float64(stats.CompactionWrittenBytes)/appendCount, "merge-B/append")
			b.ReportMetric(float64(maxTableCount), "max-tables")
			b.ReportMetric(float64(stats.MemoryBytes)/1e6, "memory-MB")
			b.ReportMetric(float64(len(node.manifest)), "manifest-B")
		})
	}
}

// callOnLoop runs event on the loop, and waits until it calls done.
func (n *benchmarkNode) callOnLoop(event func(done func())) {
	isDone := make(chan struct{})
	n.loop.Post(func() { event(func() { close(isDone) }) })
	<-isDone
}

func (n *benchmarkNode) waitUntil(condition func() bool) {
	for isTrue := false; !isTrue; time.Sleep(time.Millisecond) {
		n.callOnLoop(func(done func()) { isTrue = condition(); done() })
	}
}

// writeAppends writes 1 KB appends to uniformly random logs, which scatters each log the most.
func (n *benchmarkNode) writeAppends(appendCount int) {
	records := [][]byte{make([]byte, 1024)}
	digest, bodyBytes := record.DigestRecords(records)
	body, log := record.EncodeBody(nil, records), n.options.WAL
	for round := range appendCount / 1000 {
		n.callOnLoop(func(done func()) {
			for range 1000 {
				logID := n.options.Random.IntN(benchmarkLogCount)
				end := &n.ends[logID]
				added := record.Append{
					CommitTime: n.loop.UnixNano(), Digest: digest, FirstOffset: end.Offset, FirstByte: end.Byte, RecordCount: 1, BodyBytes: uint32(bodyBytes),
				}
				location := log.Append(added.EncodeEnvelope(nil), body)
				n.store.Add(uint64(logID), &added, []wal.Location{location})
				end.Offset, end.Byte = end.Offset+1, end.Byte+uint64(location.Length)
			}
			log.Flush()
			done()
		})
		n.waitUntil(func() bool { return log.GetDurablePosition() == log.GetEndPosition() })
		if round%225 == 0 {
			n.callOnLoop(n.startCheckpoint)
		}
	}
	n.callOnLoop(n.startCheckpoint)
}

// replayLogs reads one log after another, with one outstanding read.
func (n *benchmarkNode) replayLogs(b *testing.B, maxBytes int) {
	logID, totalBytes := 0, 0
	for b.Loop() {
		logID = (logID + 1) % benchmarkLogCount
		for offset := uint64(0); offset < n.ends[logID].Offset; {
			var data []byte
			n.callOnLoop(func(done func()) {
				n.store.Read(uint64(logID), offset, math.MaxUint64, maxBytes, 1, func(result []byte, err error) {
					n.requireNoError(err)
					data = result
					done()
				})
			})
			for totalBytes += len(data); len(data) > 0; offset++ {
				decoded, envelopeBytes, err := record.DecodeEnvelope(data)
				n.requireNoError(err)
				data = data[envelopeBytes+int(decoded.BodyBytes):]
			}
		}
	}
	b.ReportMetric(float64(totalBytes)/1e6/b.Elapsed().Seconds(), "MB/s")
}

// BenchmarkColdReplay reads 1.6 GB of logs from the WAL, compacts them, and reads them again. All
// data reads use direct I/O.
func BenchmarkColdReplay(b *testing.B) {
	runner := eventloop.NewRunner()
	node := newBenchmarkNode(b, runner, time.Second)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	node.setRetention(time.Second) // It keeps the appends in the WAL.
	go runner.Run(ctx)
	node.writeAppends(1_500_000)
	replay := func(layout string) {
		for _, maxBytes := range []int{256 << 10, 1 << 20, 4 << 20} {
			runtime.GC()
			b.Run(fmt.Sprintf("%s/maxBytes=%d", layout, maxBytes), func(b *testing.B) { node.replayLogs(b, maxBytes) })
		}
	}
	replay("wal")
	start := time.Now()
	runner.Post(func() { node.setRetention(0); node.store.Start() })
	node.waitUntil(func() bool { return node.store.tables.dataFileBytes > 0 })
	for isInWAL := true; isInWAL; time.Sleep(100 * time.Millisecond) {
		node.callOnLoop(node.startCheckpoint)
		node.callOnLoop(func(done func()) { isInWAL = node.store.IsRangeLive(0, compactedFlag); done() })
	}
	b.Logf("compaction took %v", time.Since(start))
	replay("compacted")
	node.callOnLoop(func(done func()) { node.store.Close(); done() })
}

func (n *benchmarkNode) setRetention(age time.Duration) {
	for logID := range uint64(benchmarkLogCount) {
		n.store.SetRetention(logID, age, 0)
	}
}

// BenchmarkSort measures the time from the end of a run of 1 KB appends until its files are synced.
func BenchmarkSort(b *testing.B) {
	const appendCount = 55_000
	runner := eventloop.NewRunner()
	node := newBenchmarkNode(b, runner, 0)
	go runner.Run(b.Context())
	var sortTime time.Duration
	for b.Loop() {
		node.writeAppends(appendCount)
		node.waitUntil(node.ioScheduler.IsIdle)
		start := time.Now()
		runner.Post(node.store.closeRun)
		node.waitUntil(func() bool { return node.store.sorting.runningCount == 0 })
		sortTime += time.Since(start)
	}
	b.ReportMetric(float64(sortTime)/float64(b.N*appendCount), "ns/append")
}
