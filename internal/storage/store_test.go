package storage

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func TestOpenNamesWrongDirectoryAndLeavesItUnchanged(t *testing.T) {
	for expected, change := range map[string]func(*fixture, *Options){
		"is in use":                   func(f *fixture, _ *Options) { disktest.Check(f.openStore(-1)) },
		"belongs to cluster 01":       func(_ *fixture, options *Options) { options.ClusterID[0] = 7 },
		"belongs to node 2, not node": func(_ *fixture, options *Options) { options.NodeID = 3 },
		"SegmentBytes is 1000":        func(_ *fixture, options *Options) { options.SegmentBytes = 1000 },
		`foreign file "wal"`: func(f *fixture, options *Options) {
			options.Directory = "/other"
			disktest.Check(f.disk.MakeDirectory("/other/wal"))
		},
		"format version is 2": func(f *fixture, _ *Options) {
			data := []byte(checkpointMagic + "\x02\x00\x00\x00")
			disktest.Check(vfs.WriteFileAtomically(f.disk, testDirectory+"/checkpoint", appendChecksum(data)))
		},
	} {
		f := newFixture(t, 1)
		f.loop = disktest.NewLoop(f.random, f.disk)
		options := f.makeOptions()
		change(f, &options)
		files := f.disk.ListFiles("/")
		if _, err := Open(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
		if actual := f.disk.ListFiles("/"); !slices.Equal(actual, files) {
			t.Errorf("%s: files = %v, expected %v", expected, actual, files)
		}
	}
}

func TestInitializeRefusesUsedDirectory(t *testing.T) {
	f := newFixture(t, 1)
	if err := Initialize(f.disk, testDirectory, testIdentity, nil, nil); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Fatalf("error = %v, expected one that says the directory is not empty", err)
	}
}

func TestBootHistoryIsBoundedAndKeepsReplayedEpochs(t *testing.T) {
	f := newFixture(t, 1)
	f.segmentBytes = wal.MinSegmentBytes
	f.restartStore()
	f.writeAppends(1)
	f.loop.Advance(10 * time.Millisecond)
	for range minBootCount + 5 {
		f.restartStore()
	}
	if actual := f.Logs.GetEndOffset(testLogID); actual != 1 {
		t.Fatalf("end offset = %d, expected 1", actual)
	}
	f.loop.Advance(3 * testInterval)
	f.restartStore()
	if boots := f.GetBoots(); len(boots) != minBootCount+1 || boots[0].IsEmpty || !boots[1].IsEmpty {
		t.Fatalf("%d boots start with %+v, expected the one that has written and the last %d", len(boots), boots[:2], minBootCount)
	}
}

func TestIdleStoreDoesNotAccessFiles(t *testing.T) {
	f := startFixture(t)
	f.writeAppends(10)
	f.loop.Advance(time.Minute)
	f.disk.SetHook(func(operation vfs.Operation, path string) error {
		t.Errorf("idle store performed %s on %q", operation, path)
		return nil
	})
	f.loop.Advance(time.Minute)
}

func TestRequestedCheckpointIsCapturedAfterTheRequest(t *testing.T) {
	f := startFixture(t)
	f.loop.SyncTime = 20 * time.Millisecond
	doneCount := 0
	for range 10 {
		f.writeAppends(3)
		expected := f.WAL.GetEndPosition()
		f.RequestCheckpoint(func() {
			if doneCount++; f.durable.endPosition < expected || f.WAL.GetDurablePosition() < f.durable.endPosition {
				t.Errorf("checkpoint ends at %d, expected from %d to %d", f.durable.endPosition, expected, f.WAL.GetDurablePosition())
			}
		})
	}
	if f.loop.Advance(time.Second); doneCount != 10 || f.GetCheckpointCount() > 3 {
		t.Fatalf("%d of 10 requests finished with %d checkpoints, expected at most 3", doneCount, f.GetCheckpointCount())
	}
}

func TestCheckpointWaitsForTheWAL(t *testing.T) {
	f := startFixture(t)
	f.disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationAllocate && strings.HasSuffix(path, ".spare") {
			return syscall.ENOSPC
		}
		return nil
	})
	f.writeAppends(20)
	isDone := false
	f.RequestCheckpoint(func() { isDone = true })
	if f.loop.Advance(time.Second); isDone || f.WAL.GetHealth().UnsyncedBytes == 0 {
		t.Fatalf("checkpoint done = %t with WAL health %+v, expected it to wait for unsynced bytes", isDone, f.WAL.GetHealth())
	}
	f.disk.SetHook(nil)
	if f.loop.Advance(time.Second); !isDone {
		t.Fatal("the checkpoint did not finish after the WAL was synced")
	}
}

func TestLongWALStartsACheckpointAtMostThriceInAnInterval(t *testing.T) {
	f := startFixture(t)
	for range 100 {
		for range maxTailSegments + 1 {
			f.WAL.Append(make([]byte, testSegmentBytes/2+1))
		}
		f.WAL.Flush()
		f.loop.Advance(testInterval / 10)
	}
	if actual := f.GetCheckpointCount(); actual < 15 || actual > 30 {
		t.Fatalf("checkpoint count in 10 intervals = %d, expected 15 to 30", actual)
	}
}

func TestCheckpointIsBehindOnlyBeyondTheIndexBacklog(t *testing.T) {
	f := startFixture(t)
	f.options.IndexBacklogBytes = 1000 * unflushedKeyBytes
	for keyCount := 1; keyCount <= 1001; keyCount++ {
		f.Keys.Put(testLogID, testHasher.MakeKey(1, encodeOffset(uint64(keyCount))), keyindex.Value{CommitTime: 1})
		if actual, expected := f.Shards[0].IsCheckpointBehind(), keyCount > 1000; actual != expected {
			t.Fatalf("IsCheckpointBehind with %d unflushed keys = %t, expected %t", keyCount, actual, expected)
		}
	}
}

func TestTrimFreesSegmentsUnlessPinned(t *testing.T) {
	f := startFixture(t)
	start := f.WAL.GetFirstPosition()
	f.pinnedPosition = start
	f.writeAppends(300)
	f.Logs.Trim(testLogID, 300)
	if f.loop.Advance(time.Second); f.WAL.GetFirstPosition() != start {
		t.Fatalf("first position while pinned = %d, expected %d", f.WAL.GetFirstPosition(), start)
	}
	f.pinnedPosition = math.MaxUint64
	f.loop.Advance(2 * time.Minute)
	if actual, limit := f.disk.GetUsedBytes(), int64(15*testSegmentBytes); actual > limit {
		t.Fatalf("used bytes after the trim = %d, expected at most %d", actual, limit)
	}
}

func TestRealDirectoryIsLockedAndReopens(t *testing.T) {
	f := newFixture(t, 1)
	f.loop = disktest.NewLoop(rand.New(rand.NewPCG(1, 1)), f.disk)
	options := f.makeOptions()
	options.FS, options.Directory = vfs.NewOS(), t.TempDir()+"/new/data"
	first := disktest.Must(Open(options))
	first.WAL.Append([]byte("payload"))
	first.WAL.Flush()
	f.loop.Advance(time.Second)
	if _, err := Open(options); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("error of a second Open = %v, expected ErrLocked", err)
	}
	disktest.Check(first.Close())

	second := disktest.Must(Open(options))
	var replayed []byte
	disktest.Check(second.Replay(func(payload []byte, _ wal.Location) error { replayed = payload; return nil }))
	if second.GetDiskID() != first.GetDiskID() || string(replayed) != "payload" {
		t.Fatalf("disk IDs = %d and %d, replayed %q", first.GetDiskID(), second.GetDiskID(), replayed)
	}
	disktest.Check(second.Close())
}

func FuzzDecodeFiles(f *testing.F) {
	type fileContent interface {
		encodeBody() []byte
		decodeBody(*codec.Reader)
	}
	f.Add(testIdentity.encodeBody())
	f.Add((&manifest{endPosition: 5, engineState: []byte("state"), shards: make([]shardManifests, 2)}).encodeBody())
	f.Add((&bootHistory{boots: make([]bootRecord, 2)}).encodeBody())
	f.Fuzz(func(t *testing.T, body []byte) {
		_ = decodeEnvelope(bootsMagic, body, new(bootHistory).decodeBody) // Must not panic.
		for _, pair := range [][2]fileContent{{&Identity{}, &Identity{}}, {&manifest{}, &manifest{}}, {&bootHistory{}, &bootHistory{}}} {
			if decodeEnvelope(bootsMagic, encodeEnvelope(bootsMagic, body), pair[0].decodeBody) != nil {
				continue
			}
			expected := pair[0].encodeBody()
			err := decodeEnvelope(bootsMagic, encodeEnvelope(bootsMagic, expected), pair[1].decodeBody)
			if actual := pair[1].encodeBody(); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("second encoding = %x with error %v, expected %x", actual, err, expected)
			}
		}
	})
}
