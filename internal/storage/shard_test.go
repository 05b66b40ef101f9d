package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// shardLoop is another loop for the WAL and the I/O scheduler, which compare loops.
type shardLoop struct {
	*disktest.Loop
	index int
}

// shardedFixture has a fixture for each shard of one Store. Its checkpoint state is their end offsets.
type shardedFixture struct {
	*fixture
	shards []*fixture
}

func startShardedFixture(t *testing.T, seed uint64, shardCount int) *shardedFixture {
	f := &shardedFixture{fixture: newFixture(t, seed)}
	f.shards = []*fixture{f.fixture}
	f.resizeShards(shardCount)
	disktest.Check(f.openStore(-1))
	return f
}

func (f *shardedFixture) resizeShards(shardCount int) {
	for len(f.shards) < shardCount {
		f.shards = append(f.shards, &fixture{t: f.t, random: f.random, disk: f.disk, shardIndex: len(f.shards)})
	}
	f.shards = f.shards[:shardCount]
}

func (f *shardedFixture) openStore(operationCount int) error {
	f.loop, f.fatalErr = disktest.NewLoop(f.random, f.disk), nil
	f.loop.FailAfter(operationCount)
	options := f.makeOptions()
	options.ShardLoops = []eventloop.Loop{f.loop}
	for index := 1; index < len(f.shards); index++ {
		options.ShardLoops = append(options.ShardLoops, shardLoop{f.loop, index})
	}
	store, err := Open(options)
	if err != nil {
		return err
	}
	if store.HasQuarantined() {
		f.t.Fatal("the undamaged directory was quarantined")
	}
	for index, shard := range f.shards {
		shard.Store, shard.loop, shard.Logs, shard.Keys = store, f.loop, store.Shards[index].Logs, store.Shards[index].Keys
	}
	if state, _ := f.GetCheckpoint(); !bytes.HasPrefix(f.CaptureState().State(), state) {
		f.t.Fatalf("the indexes end at %x, and the checkpoint's state is %x", f.CaptureState().State(), state)
	}
	if err := f.Replay(func(payload []byte, location wal.Location) error {
		decoded, _, err := record.Decode(payload)
		return errors.Join(err, f.shards[decoded.CommitTime>>32].applyAppend(payload, location))
	}); err != nil {
		return err
	}
	f.Start(f)
	return nil
}

func (f *shardedFixture) CaptureState() Capture {
	var state []byte
	for _, shard := range f.shards {
		state = append(state, encodeOffset(shard.Logs.GetEndOffset(testLogID))...)
	}
	return Capture{State: func() []byte { return state }, ReplayPosition: f.WAL.GetEndPosition(), RetainPosition: f.WAL.GetEndPosition()}
}

func (f *shardedFixture) drawShard() *fixture { return f.shards[f.random.IntN(len(f.shards))] }

// crashAndVerify also crashes during some of the starts.
func (f *shardedFixture) crashAndVerify(shardCount int) {
	if f.fatalErr != nil && !errors.Is(f.fatalErr, disktest.ErrCrashed) {
		f.t.Fatalf("unexpected fatal error: %v", f.fatalErr)
	}
	durablePosition := f.WAL.GetDurablePosition()
	f.resizeShards(shardCount)
	for err := disktest.ErrCrashed; err != nil; {
		f.disk.Crash()
		if err = f.openStore([]int{-1, f.random.IntN(100)}[f.random.IntN(2)]); err != nil && !errors.Is(err, disktest.ErrCrashed) {
			f.t.Fatalf("open after a crash: %v", err)
		}
	}
	f.loop.FailAfter(-1)
	for _, shard := range f.shards {
		shard.verifyRecoveredLog(durablePosition)
	}
}

func TestCrashesKeepTheAppendsAndKeysOfEveryShard(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := startShardedFixture(t, seed, 1+int(seed%3))
			for range 6 {
				f.loop.SyncTime = time.Duration(f.random.IntN(3)*f.random.IntN(10)) * time.Millisecond
				f.loop.FailAfter(f.random.IntN(2000))
				for step := 0; step < 10 && !f.loop.HasCrashed(); step++ {
					for range f.random.IntN(60) {
						f.drawShard().writeAppends(1)
					}
					trimmed := f.drawShard()
					trimmed.Logs.Trim(testLogID, f.random.Uint64N(uint64(len(trimmed.appends)+1)))
					f.loop.Advance(time.Duration(f.random.IntN(200)) * time.Millisecond)
				}
				f.crashAndVerify(min(len(f.shards)+f.random.IntN(2), 4))
			}
		})
	}
}

// writeExpiringAppends fills the shards in turn with appends that no sort moves out of the WAL.
func (f *shardedFixture) writeExpiringAppends(count int) {
	for _, shard := range f.shards {
		shard.Logs.SetRetention(testLogID, time.Nanosecond, 0)
	}
	for index := range count {
		f.shards[index%len(f.shards)].writeAppends(1)
	}
}

func TestSegmentStaysUntilEveryShardHasReleasedIt(t *testing.T) {
	f := startShardedFixture(t, 1, 3)
	f.writeExpiringAppends(600)
	firstPosition := f.WAL.GetFirstPosition()
	for _, shard := range f.shards {
		if f.loop.Advance(5 * testInterval); f.WAL.GetFirstPosition() != firstPosition {
			t.Fatalf("the WAL starts at %d before the trim of shard %d, expected %d", f.WAL.GetFirstPosition(), shard.shardIndex, firstPosition)
		}
		disktest.Check(shard.verifyContent())
		shard.Logs.Trim(testLogID, uint64(len(shard.appends)))
	}
	f.loop.Advance(5 * testInterval)
	if keptBytes := f.WAL.GetEndPosition() - f.WAL.GetFirstPosition(); keptBytes > 2*testSegmentBytes {
		t.Fatalf("the WAL keeps %d bytes after all trims, expected at most two segments", keptBytes)
	}
}

func TestErasureCoversEveryShardAcrossCrashes(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := startShardedFixture(t, seed, 3)
			if seed%4 == 0 { // Only a forced compaction moves these appends out of the retired segments.
				f.writeExpiringAppends(30)
			}
			owners := f.shards[1+seed%2:]
			for _, owner := range owners {
				owner.writeBothLogs(200)
				f.shards[0].writeAppends(20)
			}
			if f.loop.Advance(3 * testInterval); !strings.Contains(strings.Join(f.findErasedContent(), " "), keysName+"-2/") {
				t.Fatalf("files with the log before its drop = %v, expected a run of shard 2", f.findErasedContent())
			}
			for _, owner := range owners {
				owner.Logs.Drop(erasedLogID)
				owner.Keys.Drop(erasedLogID)
			}
			isDurable := false
			f.Shards[2].RequestCheckpoint(func() { isDurable = true })
			for round, logCount := 0, len(owners); logCount > 0; logCount, _ = f.DescribeErasure() {
				if round++; round > 1000 {
					t.Fatalf("erasure = %+v after %d rounds, expected it to end", f.erasure, round)
				}
				f.drawShard().writeAppends(int(seed % 2))
				if f.loop.Advance(50 * time.Millisecond); isDurable && seed%4 > 1 && round < 100 && f.random.IntN(10) == 0 {
					f.crashAndVerify(3)
				}
			}
			if f.crashAndVerify(3); len(f.findErasedContent()) > 0 {
				t.Fatalf("files with the log after its erasure = %v, expected none", f.findErasedContent())
			}
		})
	}
}

func TestSpaceAndScrubCoverEveryShard(t *testing.T) {
	f := startShardedFixture(t, 1, 2)
	f.options.ScrubPeriod = time.Second
	f.shards[1].writeAppends(600)
	f.loop.Advance(5 * time.Second)
	compactedBytes := f.shards[1].Logs.GetStats().CompactedBytes
	if usedBytes := f.GetSpace().UsedBytes - f.WAL.GetDiskBytes(); compactedBytes < 10*testSegmentBytes || usedBytes < compactedBytes {
		t.Errorf("used bytes beside the WAL = %d, expected at least the %d of shard 1", usedBytes, compactedBytes)
	}
	if actual := f.GetScrubbedBytes(); actual < compactedBytes {
		t.Errorf("GetScrubbedBytes = %d, expected at least %d", actual, compactedBytes)
	}
}

func TestOpenRemovesIndexesThatNoCheckpointLists(t *testing.T) {
	f := startShardedFixture(t, 1, 3)
	f.disk.Crash()
	f.resizeShards(2)
	disktest.Check(f.openStore(-1))
	names := disktest.Must(f.disk.List(testDirectory))
	if slices.Contains(names, logsName+"-2") || slices.Contains(names, keysName+"-2") || !slices.Contains(names, keysName+"-1") {
		t.Fatalf("names = %v, expected the indexes of two shards", names)
	}
}

func TestQuarantineMovesTheIndexesOfEveryShard(t *testing.T) {
	f := startShardedFixture(t, 1, 2)
	f.shards[1].writeAppends(100)
	f.loop.Advance(3 * testInterval)
	disktest.Check(Quarantine(f.disk, testDirectory, "test reason"))
	f.restartStore()
	if moved := disktest.Must(f.disk.List(testDirectory + "/quarantined/1")); !slices.Contains(moved, logsName+"-1") || !slices.Contains(moved, keysName+"-1") {
		t.Fatalf("quarantined names = %v, expected the indexes of shard 1", moved)
	}
}

func TestErasureWaitsForEachIndexOfAnotherShard(t *testing.T) {
	for _, name := range []string{logsName, keysName} {
		f := startShardedFixture(t, 1, 2)
		f.shards[1].writeBothLogs(200)
		f.loop.Advance(time.Second)
		f.shards[1].Logs.Drop(erasedLogID)
		f.shards[1].Keys.Drop(erasedLogID)
		for _, isFailing := range []bool{true, false} {
			f.disk.SetHook(func(operation vfs.Operation, path string) error {
				if isFailing && operation == vfs.OperationWrite && strings.Contains(path, formatIndexName(name, 1)) {
					return syscall.ENOSPC
				}
				return nil
			})
			f.loop.Advance(time.Minute)
			if logCount, _ := f.DescribeErasure(); logCount > 0 != isFailing || len(f.findErasedContent()) > 0 != isFailing {
				t.Errorf("%s with isFailing=%t: unerased logs = %d, files = %v", name, isFailing, logCount, f.findErasedContent())
			}
		}
	}
}

func TestIdleKeyIndexLendsMemoryAndGetsItBack(t *testing.T) {
	f := startFixture(t)
	budgetBytes := f.Keys.GetMemoryBudget()
	for _, lentBytes := range []uint64{budgetBytes / 2, 0} {
		f.LendKeyMemory(lentBytes)
		if f.loop.Advance(testInterval); f.Keys.GetMemoryBudget() != budgetBytes-lentBytes {
			t.Errorf("budget = %d bytes while %d are lent, expected %d", f.Keys.GetMemoryBudget(), lentBytes, budgetBytes-lentBytes)
		}
	}
}
