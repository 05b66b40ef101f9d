package logstore

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/wal"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// passFixture has sibling stores whose small appends are interleaved in a WAL of 8 times the scan's memory. Each log is a group.
type passFixture struct {
	*harness
	siblings []*harness
	// passReadCount is the number of disk reads of one pass over the WAL.
	passReadCount int
}

func newPassFixture(t *testing.T, storeCount, groupCount int, retentionAge time.Duration) *passFixture {
	first := newHarness(t, 1, 1<<20, groupCount/storeCount, 200*time.Microsecond)
	first.store.options.CacheBytes = 16 << 20
	f := &passFixture{harness: first, siblings: openSiblings(first, storeCount)}
	for _, h := range f.siblings {
		h.setRetention(time.Second)
		for logID := range h.logs {
			h.store.SetGroup(uint64(logID), uint32(logID))
		}
	}
	for index := range 32_000 {
		h := f.siblings[f.random.IntN(storeCount)]
		if h.addAppend(f.random.IntN(len(h.logs)), 1, 1000, 1); index%200 == 199 {
			f.wal.Flush()
			f.loop.Advance(5 * time.Millisecond)
		}
	}
	for _, h := range f.siblings {
		isFlushed := false
		h.store.Flush(func(_ []byte, err error) { f.requireNoError(err); isFlushed = true })
		f.waitUntil(func() bool { return isFlushed })
		h.setRetention(retentionAge)
		h.store.sorting.behindUntil = math.MaxInt64 // No optional compaction starts.
	}
	f.passReadCount = int(f.wal.GetEndPosition()) / stepBytes
	return f
}

// startCopy reads a log page by page, compares it with the model, and calls done.
func (h *harness) startCopy(logID int, done func()) {
	var actual []byte
	var readFrom func(offset uint64)
	readFrom = func(offset uint64) {
		h.store.ReadInterleaved([]Range{{uint64(logID), offset, math.MaxUint64}}, 1<<20, func(data []byte, _ []int, err error) {
			h.requireNoError(err)
			appends, err := record.SplitVerified(data)
			if h.requireNoError(err); len(appends) > 0 {
				actual = append(actual, data...)
				h.loop.After(time.Millisecond, func() { readFrom(getEndOffset(appends)) })
				return
			}
			if !bytes.HasSuffix(actual, h.logs[logID].readAppends(0, math.MaxUint64, math.MaxInt)) {
				h.t.Fatalf("log %d returned %d bytes that lack the model's appends", logID, len(actual))
			}
			done()
		})
	}
	readFrom(0)
}

// copyAll copies all logs, batchCount at a time, and returns the number of passes that their disk reads amount to.
func (f *passFixture) copyAll(batchCount int) (passCount float64) {
	readCount := f.countReads(".wal", func() {
		runningCount := 0
		for index := range len(f.siblings) * len(f.logs) {
			runningCount++
			f.siblings[index%len(f.siblings)].startCopy(index/len(f.siblings), func() { runningCount-- })
			if (index+1)%batchCount == 0 {
				f.waitUntil(func() bool { return runningCount == 0 })
			}
		}
	})
	return float64(readCount) / float64(f.passReadCount)
}

func (f *passFixture) hasCompacted() bool {
	return slices.ContainsFunc(f.siblings, func(h *harness) bool { return h.store.GetStats().CompactedBytes > 0 })
}

func TestConcurrentCopiesOfAllShardsTakeOnePass(t *testing.T) {
	for _, storeCount := range []int{1, 8} {
		t.Run(fmt.Sprintf("stores=%d", storeCount), func(t *testing.T) {
			f := newPassFixture(t, storeCount, 16, time.Second)
			if actual := f.copyAll(16); actual > 2 || f.hasCompacted() {
				t.Errorf("pass count = %.1f, compacted = %t; expected at most 2 without a compaction", actual, f.hasCompacted())
			}
		})
	}
}

// A read for each append would amount to over 200 passes. The scattered reads that start each pass count too.
func TestSuccessiveCopiesShareOneCompactionOfAllShards(t *testing.T) {
	f := newPassFixture(t, 8, 64, time.Second)
	if actual := f.copyAll(8); actual > 10 || !f.hasCompacted() {
		t.Errorf("pass count = %.1f, compacted = %t; expected at most 10 with a compaction", actual, f.hasCompacted())
	}
}

func TestUploadOfOneShardHasAllShardsCompactedInOnePass(t *testing.T) {
	f := newPassFixture(t, 8, 64, 0)
	readCount := 0
	for _, h := range f.siblings {
		readCount += h.readForUpload()
	}
	if actual := float64(readCount) / float64(f.passReadCount); actual > 2 {
		t.Errorf("pass count = %.1f, expected at most 2", actual)
	}
}

func TestCopyContinuesAfterATrimDuringItsWait(t *testing.T) {
	f := newPassFixture(t, 1, 16, time.Second)
	h, runningCount := f.siblings[0], 16
	for logID := range h.logs {
		h.startCopy(logID, func() { runningCount-- })
	}
	for logID, log := range h.logs {
		h.trimLog(logID, log.end.Offset/2)
	}
	f.waitUntil(func() bool { return runningCount == 0 })
}

// A follower stores new entries before the ones that it has missed, and then applies one group after another.
func TestCompactionAfterAnOutOfOrderCatchUpTakesFewPasses(t *testing.T) {
	const logCount, groupCount, appendCount, gapCount = 96, 8, 200, 20
	h, source := newHarness(t, 1, 1<<20, logCount, 0), newHarness(t, 1, 1<<20, logCount, 0)
	h.store.options.CacheBytes, h.store.sorting.behindUntil = 16<<20, math.MaxInt64
	h.setRetention(time.Second)
	source.writeSteadily(appendCount, 1000)
	var pieces [logCount][appendCount]wal.Location
	for round := range appendCount {
		for logID, log := range source.logs {
			index := (round + gapCount) % appendCount
			pieces[logID][index] = h.wal.Append(log.appends[index].stored)
		}
		h.wal.Flush()
		h.loop.Advance(time.Millisecond)
	}
	for groupID := range groupCount {
		for logID := groupID; logID < logCount; logID += groupCount {
			for index, next := range source.logs[logID].appends {
				decoded, _, err := record.Decode(next.stored)
				h.requireNoError(err)
				h.store.Add(uint64(logID), &decoded, pieces[logID][index:index+1])
			}
		}
		h.runCheckpoint()
	}
	h.logs = source.logs
	h.setRetention(0)
	if actual := float64(h.readForUpload()) / float64(h.wal.GetEndPosition()/stepBytes); actual > 3 {
		t.Errorf("pass count = %.1f, expected at most 3", actual)
	}
}

func TestFourWavesOfCopiesTakeTwoPasses(t *testing.T) {
	actual := newPassFixture(t, 4, 32, time.Second).copyAll(8)
	knownissue.ExpectFailure(t, "urgent-snapshot-reads-each-record", actual > 2, "pass count = %.1f, expected at most 2", actual)
}
