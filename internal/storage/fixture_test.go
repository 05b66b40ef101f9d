package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	testDirectory    = "/data"
	testLogID        = 9
	testSegmentBytes = 32 << 10
	testInterval     = 100 * time.Millisecond
)

var (
	testIdentity = Identity{ClusterID: [16]byte{1}, NodeID: 2, DiskID: 1}
	testHasher   = keyindex.NewHasher([16]byte{})
)

// fixture is a minimal engine with one log. It applies an append at once, and its checkpoint state
// and metadata are the log's end offset.
type fixture struct {
	*Store
	// Logs and Keys are those of the shard shardIndex.
	Logs       *logstore.Store
	Keys       *keyindex.Index
	shardIndex int

	t            *testing.T
	random       *rand.Rand
	disk         *vfs.Memory
	loop         *disktest.Loop
	segmentBytes uint64
	fatalErr     error

	appends        [][]byte // By offset.
	endPositions   []uint64
	nextByte       uint64
	pinnedPosition uint64
}

func newFixture(t *testing.T, seed uint64) *fixture {
	random := rand.New(rand.NewPCG(seed, 0))
	f := &fixture{t: t, random: random, disk: vfs.NewMemory(random), segmentBytes: testSegmentBytes, pinnedPosition: math.MaxUint64}
	disktest.Check(Initialize(f.disk, testDirectory, testIdentity, encodeOffset(0), []byte("lineage")))
	return f
}

func startFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	disktest.Check(f.openStore(-1))
	return f
}

func encodeOffset(offset uint64) []byte { return binary.LittleEndian.AppendUint64(nil, offset) }

func (f *fixture) makeOptions() Options {
	return Options{
		Loop: f.loop, FS: f.disk, Directory: testDirectory, ClusterID: testIdentity.ClusterID, NodeID: testIdentity.NodeID,
		Random: f.random, OnFatal: func(err error) { f.fatalErr = err },
		SegmentBytes: f.segmentBytes, CheckpointInterval: testInterval,
		Logs: logstore.Options{CompactionAge: time.Second}, Keys: keyindex.Options{MemtableKeys: 64},
	}
}

// openStore opens, replays and starts the store on a disk that fails after operationCount operations.
func (f *fixture) openStore(operationCount int) (err error) {
	f.loop, f.fatalErr = disktest.NewLoop(f.random, f.disk), nil
	f.loop.FailAfter(operationCount)
	if f.Store, err = Open(f.makeOptions()); err != nil {
		return err
	}
	f.Logs, f.Keys = f.Shards[0].Logs, f.Shards[0].Keys
	if state, metadata := f.GetCheckpoint(); state != nil {
		if expected := encodeOffset(f.Logs.GetEndOffset(testLogID)); !bytes.Equal(state, expected) || !bytes.Equal(metadata, expected) {
			f.t.Fatalf("checkpoint has state %x and metadata %x, expected %x", state, metadata, expected)
		}
	}
	if err := f.Replay(f.applyAppend); err != nil {
		return err
	}
	f.Start(f)
	return nil
}

func (f *fixture) restartStore() {
	f.disk.Crash()
	disktest.Check(f.openStore(-1))
}

func (f *fixture) CaptureState() Capture {
	state, position := encodeOffset(f.Logs.GetEndOffset(testLogID)), f.WAL.GetEndPosition()
	return Capture{State: func() []byte { return state }, Metadata: func() []byte { return state }, ReplayPosition: position, RetainPosition: position}
}

func (f *fixture) GetPinnedPosition() uint64 { return f.pinnedPosition }

func (f *fixture) applyAppend(payload []byte, location wal.Location) error {
	decoded, _, err := record.Decode(payload)
	if err == nil {
		logID := testLogID + uint64(len(decoded.Headers)) // An append with a header is in the next log.
		f.Logs.Add(logID, &decoded, []wal.Location{location})
		f.Keys.Put(logID, testHasher.MakeKey(1, decoded.Key), keyindex.Value{
			CommitTime: decoded.CommitTime, FirstOffset: decoded.FirstOffset, Digest: decoded.Digest, RecordCount: 1,
		})
	}
	return err
}

// makeCommitTime has the shard's index in its high bits, by which a replay finds the shard.
func (f *fixture) makeCommitTime(offset uint64) int64 {
	return int64(f.shardIndex)<<32 + int64(offset+1)
}

// writeAppends writes one append of up to 3,000 bytes each millisecond.
func (f *fixture) writeAppends(count int) {
	for ; count > 0 && f.fatalErr == nil; count-- {
		offset := uint64(len(f.appends))
		records := [][]byte{bytes.Repeat([]byte{byte(f.random.Uint32())}, f.random.IntN(3000))}
		digest, bodyBytes := record.DigestRecords(records)
		header := record.Append{
			CommitTime: f.makeCommitTime(offset), Digest: digest, FirstOffset: offset, FirstByte: f.nextByte,
			RecordCount: 1, BodyBytes: uint32(bodyBytes), Key: encodeOffset(offset),
		}
		payload := record.EncodeBody(header.EncodeEnvelope(nil), records)
		location := f.WAL.Append(payload)
		disktest.Check(f.applyAppend(payload, location))
		f.appends, f.endPositions, f.nextByte = append(f.appends, payload), append(f.endPositions, location.End()), f.nextByte+uint64(len(payload))
		f.WAL.Flush()
		f.loop.Advance(time.Millisecond)
	}
}

// verifyContent reads every untrimmed append and every key. It fails the test on a wrong answer,
// and returns the first error.
func (f *fixture) verifyContent() (err error) {
	start, end := f.Logs.GetStartOffset(testLogID), f.Logs.GetEndOffset(testLogID)
	pendingCount := 0
	finishCall := func(callErr error) bool {
		if pendingCount--; err == nil {
			err = callErr
		}
		return callErr == nil
	}
	var readFrom func(offset uint64)
	readFrom = func(offset uint64) {
		if offset == end {
			return
		}
		pendingCount++
		f.Logs.Read(testLogID, offset, end, 1<<20, 1, func(data []byte, err error) {
			if !finishCall(err) {
				return
			}
			for ; len(data) > 0; offset++ {
				var isEqual bool
				if data, isEqual = bytes.CutPrefix(data, f.appends[offset]); !isEqual {
					f.t.Fatalf("append at offset %d differs from the one that was written", offset)
				}
			}
			readFrom(offset)
		})
	}
	readFrom(start)
	for offset := range end {
		pendingCount++
		f.Keys.Load(testLogID, testHasher.MakeKey(1, encodeOffset(offset)), func(value keyindex.Value, found bool, err error) {
			if finishCall(err) && (!found || value.FirstOffset != offset) {
				f.t.Fatalf("key of offset %d: found = %t, value = %+v", offset, found, value)
			}
		})
	}
	for deadline := f.loop.Now() + time.Minute; pendingCount > 0 && f.fatalErr == nil; f.loop.Advance(time.Millisecond) {
		if f.loop.Now() > deadline {
			return fmt.Errorf("%d reads did not finish", pendingCount)
		}
	}
	if err == nil {
		err = f.fatalErr
	}
	return err
}
