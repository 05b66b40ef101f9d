package keyindex

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// BenchmarkFlushAndMerge reports the time for each key of 8 full flushes over 3,000 logs, and of their merge.
// With TMPDIR on tmpfs, that is CPU time.
func BenchmarkFlushAndMerge(b *testing.B) {
	const flushKeys, flushCount = 1 << 19, 8
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.1, 10, 2999)
	var flushTime, mergeTime time.Duration
	for b.Loop() {
		loop := eventloop.NewManual()
		index, err := Open(loop, ioscheduler.New(loop), vfs.NewOS(), b.TempDir(), nil, Options{})
		f := &fixture{Index: index, t: b, manual: loop}
		for number := 1; number <= flushKeys*flushCount && err == nil; number++ {
			f.Put(zipf.Uint64(), Key{Hash: Hash{random.Uint64(), random.Uint64()}}, makeTestValue(number))
			if number%flushKeys == 0 {
				start := time.Now()
				err = f.runCheckpoint()
				flushTime += time.Since(start)
			}
		}
		start := time.Now()
		loop.Advance(time.Minute)
		if mergeTime += time.Since(start); err != nil || len(f.runs) != 1 || f.Close() != nil {
			b.Fatalf("error = %v with %d runs, expected 1 run", err, len(f.runs))
		}
	}
	b.ReportMetric(float64(flushTime)/float64(b.N*flushKeys*flushCount), "flush-ns/key")
	b.ReportMetric(float64(mergeTime)/float64(b.N*flushKeys*flushCount), "merge-ns/key")
}
