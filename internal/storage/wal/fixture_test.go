package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

type testRecord struct {
	location Location
	payload  []byte
}

// fixture is a WAL on a simulated disk, with the state that its owner keeps durably.
type fixture struct {
	*WAL
	t            *testing.T
	random       *rand.Rand
	disk         *vfs.Memory
	loop         *disktest.Loop
	segmentBytes uint64
	fatalErr     error

	savedEpochs    []Epoch
	retainPosition uint64
	records        []testRecord // From retainPosition on.
}

func newFixture(t *testing.T, seed, segmentBytes uint64) *fixture {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, segmentBytes))
	f := &fixture{t: t, random: random, disk: vfs.NewMemory(random), segmentBytes: segmentBytes}
	disktest.Check(f.openLog(-1))
	f.Start()
	f.loop.Advance(10 * time.Millisecond)
	return f
}

// openLog opens the WAL on a new loop, whose disk fails after operationCount operations.
func (f *fixture) openLog(operationCount int) error {
	f.loop, f.fatalErr = disktest.NewLoop(f.random, f.disk), nil
	f.loop.FailAfter(operationCount)
	log, err := Open(Options{
		Loop: f.loop, IOScheduler: ioscheduler.New(f.loop), FS: f.disk, Directory: "/wal", SegmentBytes: f.segmentBytes,
		Salt: f.random.Uint64(), Epochs: f.savedEpochs, RetainPosition: f.retainPosition, SyncedPosition: f.retainPosition,
		OnFatal: func(err error) { f.fatalErr = err },
	})
	if err == nil {
		f.WAL, f.savedEpochs = log, log.GetEpochs()
	}
	return err
}

func (f *fixture) appendRecord(sizeBytes int) testRecord {
	payload := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(f.random.Uint32()), byte(f.random.Uint32())}).Read(payload)
	split := f.random.IntN(sizeBytes + 1)
	appended := testRecord{payload: payload}
	if len(f.records)%3 == 0 {
		appended.location = f.Append(payload[:split], payload[split:])
	} else {
		source := bufferpool.AllocateUnfilled(sizeBytes-split, bytesFiller(payload[split:]))
		appended.location = f.AppendShared(payload[:split], source.Data, source)
		source.Release()
	}
	f.records = append(f.records, appended)
	return appended
}

// commitRecords appends and syncs count records, each in its own flush.
func (f *fixture) commitRecords(count, sizeBytes int) {
	f.t.Helper()
	for range count {
		end := f.appendRecord(sizeBytes).location.End()
		f.Flush()
		f.loop.Advance(10 * time.Millisecond)
		if actual := f.GetDurablePosition(); actual != end {
			f.t.Fatalf("durable position = %d, expected %d (fatal error: %v)", actual, end, f.fatalErr)
		}
	}
}

// retainFrom reclaims the segments before the durable record at index.
func (f *fixture) retainFrom(index int) {
	f.retainPosition, f.records = f.records[index].location.Position, f.records[index:]
	f.Reclaim(f.retainPosition, func(_, _ uint64) bool { return false })
}

// replayRecords checks that Replay yields a prefix of f.records, and returns its length.
func (f *fixture) replayRecords() (count int, err error) {
	err = f.Replay(f.retainPosition, func(payload []byte, location Location) error {
		if count == len(f.records) || location != f.records[count].location || !bytes.Equal(payload, f.records[count].payload) {
			f.t.Fatalf("replayed record %d at %+v is not the one that was appended", count, location)
		}
		count++
		return nil
	})
	return count, err
}

func (f *fixture) restartAndReplay() (int, error) {
	f.disk.Crash()
	if err := f.openLog(-1); err != nil {
		return 0, err
	}
	return f.replayRecords()
}

func (f *fixture) readRecords(records []testRecord) (err error) {
	locations := make([]Location, len(records))
	for index, expected := range records {
		locations[index] = expected.location
	}
	err = fmt.Errorf("ReadRecords of %d records did not finish", len(records))
	f.ReadRecords(locations, false, func(actual [][]byte, readErr error) {
		err = readErr
		for index, payload := range actual {
			if !bytes.Equal(payload, records[index].payload) {
				f.t.Fatalf("ReadRecords returned a wrong payload for %+v", locations[index])
			}
		}
	})
	f.loop.Advance(time.Second)
	return err
}

func (f *fixture) getSegmentPath(position uint64) string {
	return f.layout.getPath(f.layout.getNumber(position), segmentSuffix)
}

func (f *fixture) flipBit(position uint64) {
	disktest.Check(f.disk.FlipBit(f.getSegmentPath(position), f.layout.getOffset(position), f.random.IntN(8)))
}

type bytesFiller []byte

func (b bytesFiller) FillBuffer(data []byte) { copy(data, b) }
