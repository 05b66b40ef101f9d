package wal

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestCrashesKeepDurableRecords(t *testing.T) {
	for segmentBytes, seedCount := range map[uint64]uint64{MinSegmentBytes: 120, 68 << 10: 40, 1 << 20: 4} {
		for seed := range seedCount {
			t.Run(fmt.Sprintf("segment=%d/seed=%d", segmentBytes, seed), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, seed, segmentBytes)
				for range 8 {
					f.runUntilCrash()
					f.recoverAndVerify()
				}
			})
		}
	}
}

func (f *fixture) runUntilCrash() {
	f.loop.SyncTime = []time.Duration{0, 2 * time.Millisecond, 40 * time.Millisecond}[f.random.IntN(3)]
	f.loop.FailAfter(f.random.IntN(150))
	for step := f.random.IntN(120); step > 0 && f.fatalErr == nil; step-- {
		for range f.random.IntN(4) {
			f.appendRecord(1 + f.random.IntN(f.GetMaxRecordBytes()>>f.random.IntN(10)))
		}
		f.Flush()
		f.loop.Advance(time.Duration(f.random.IntN(4000)) * time.Microsecond)
		if index := len(f.records) / 2; index > 0 && f.random.IntN(8) == 0 && f.records[index].location.End() <= f.GetDurablePosition() {
			f.retainFrom(index)
		}
	}
	if f.fatalErr != nil && !errors.Is(f.fatalErr, disktest.ErrCrashed) {
		f.t.Fatalf("unexpected fatal error: %v", f.fatalErr)
	}
}

// recoverAndVerify restarts after a power loss or a kill, and interrupts some of the recoveries.
func (f *fixture) recoverAndVerify() {
	durablePosition := f.GetDurablePosition()
	for {
		if f.random.IntN(3) == 0 {
			f.disk.KillProcess()
		} else {
			f.disk.Crash()
		}
		err := f.openLog([]int{-1, f.random.IntN(100)}[f.random.IntN(2)])
		if err == nil {
			break
		}
		if !errors.Is(err, disktest.ErrCrashed) {
			f.t.Fatalf("Open after a crash: %v", err)
		}
	}
	f.loop.FailAfter(-1)
	count, err := f.replayRecords()
	if err != nil {
		f.t.Fatalf("Replay after a crash: %v", err)
	}
	if count < len(f.records) && f.records[count].location.End() <= durablePosition {
		f.t.Fatalf("record %+v is lost, although the durable position was %d", f.records[count].location, durablePosition)
	}
	if end := f.savedEpochs[len(f.savedEpochs)-2].EndPosition; end < durablePosition || f.GetEndPosition() < end {
		f.t.Fatalf("positions decreased: durable %d, recovered %d, new %d", durablePosition, end, f.GetEndPosition())
	}
	f.records = f.records[:count]
	if err := f.readRecords(f.records); err != nil {
		f.t.Fatalf("ReadRecords after a crash: %v", err)
	}
}

func TestFlippedBitIsCorruptionExceptInLastFlush(t *testing.T) {
	const recordCount, recordBytes = 11, 100
	for index := range recordCount {
		for _, offset := range []uint64{0, 9, 20, 33, 41, 45, frameHeaderBytes, frameHeaderBytes + 5, frameHeaderBytes + 50} {
			f := newFixture(t, offset, MinSegmentBytes)
			f.commitRecords(recordCount, recordBytes)
			f.flipBit(vfs.AlignDown(f.records[index].location.Position) + offset)
			count, err := f.restartAndReplay()
			if index < recordCount-1 && !errors.Is(err, vfs.ErrCorrupt) || index == recordCount-1 && (err != nil || count != index) {
				t.Fatalf("bit flipped at offset %d of frame %d: replayed %d records with error %v", offset, index, count, err)
			}
		}
	}
}

func TestDamageToLastFlushIsCorruptionOnceItIsKnownSynced(t *testing.T) {
	for name, recordSync := range map[string]func(*fixture){
		"checkpoint": func(f *fixture) { f.retainFrom(2) },
		"restart":    func(f *fixture) { disktest.Must(f.restartAndReplay()) },
	} {
		f := newFixture(t, 1, MinSegmentBytes)
		f.commitRecords(3, 100)
		position := f.records[2].location.Position
		recordSync(f)
		f.flipBit(position)
		if _, err := f.restartAndReplay(); !errors.Is(err, vfs.ErrCorrupt) {
			t.Errorf("after a %s: error = %v, expected ErrCorrupt", name, err)
		}
	}
}

func TestMissingOrTruncatedSegmentIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, position uint64){
		"removed":   func(f *fixture, position uint64) { disktest.Check(f.disk.Remove(f.getSegmentPath(position))) },
		"truncated": func(f *fixture, position uint64) { disktest.Check(f.disk.Truncate(f.getSegmentPath(position), 0)) },
		"removed with all later ones": func(f *fixture, position uint64) {
			for count := range uint64(20) {
				disktest.Check(f.disk.Remove(f.getSegmentPath(position + count*f.segmentBytes)))
			}
		},
	} {
		for _, index := range []int{0, 5, 8} {
			f := newFixture(t, 1, MinSegmentBytes)
			f.commitRecords(9, 100)
			damage(f, f.records[index].location.Position)
			disktest.Check(f.disk.SyncDirectory("/wal"))
			if _, err := f.restartAndReplay(); !errors.Is(err, vfs.ErrCorrupt) {
				t.Errorf("segment of record %d %s: error = %v, expected ErrCorrupt", index, name, err)
			}
		}
	}
}

func TestRestartsWithoutWritesUseNoSpace(t *testing.T) {
	f := newFixture(t, 1, MinSegmentBytes)
	f.commitRecords(1, 100)
	f.disk.SetCapacity(f.disk.GetUsedBytes())
	for range 10 {
		if count, err := f.restartAndReplay(); count != 1 || err != nil {
			t.Fatalf("replayed %d records with error %v, expected 1", count, err)
		}
	}
	f.commitRecords(1, 100)
}

func FuzzDecodeFrame(f *testing.F) {
	const salt, position = 7, 1 << 20
	source := &buffer{bufferMemory: bufferMemory{data: make([]byte, vfs.BlockBytes)}, position: position}
	copy(source.data[frameHeaderBytes:], "\x03\x00\x00\x00\x00\x00\x00\x00abc")
	f.Add(frame{source, position, position, position + frameHeaderBytes + 11, 0}.encodeFrame(salt, position)[:64])
	f.Fuzz(func(t *testing.T, data []byte) {
		header, isValid := decodeFrameHeader(data, salt, position)
		if !isValid || int(header.sizeBytes) > len(data) {
			_, _ = header.decodeRecords(nil, data, position) // Must not panic.
			return
		}
		if _, isValid := header.decodeRecords(nil, data[:header.sizeBytes], position); !isValid {
			return
		}
		duplicate := &buffer{bufferMemory: bufferMemory{data: append(bytes.Clone(data), make([]byte, vfs.BlockBytes)...)}, position: position}
		encoded := frame{duplicate, position, header.previousEnd, position + uint64(header.sizeBytes), 0}.encodeFrame(salt, header.syncedPosition)
		if actual, expected := encoded[:header.sizeBytes], data[:header.sizeBytes]; !bytes.Equal(actual, expected) {
			t.Fatalf("encoded frame = %x, expected %x", actual, expected)
		}
	})
}

func TestRestartVerifiesOnlyTheFramesFromTheCheckpointOn(t *testing.T) {
	const recordCount, retainedIndex = 8, 4
	for index := range recordCount - 1 {
		for _, offset := range []uint64{5, frameHeaderBytes + 50} {
			f := newFixture(t, 1, 16*MinSegmentBytes)
			f.commitRecords(recordCount, 100)
			f.flipBit(vfs.AlignDown(f.records[index].location.Position) + offset)
			f.retainFrom(retainedIndex)
			count, err := f.restartAndReplay()
			if index < retainedIndex && (err != nil || count != recordCount-retainedIndex) || index >= retainedIndex && !errors.Is(err, vfs.ErrCorrupt) {
				t.Fatalf("bit flipped at offset %d of frame %d: replayed %d records with error %v", offset, index, count, err)
			}
		}
	}
}

func TestBitFlippedInASharedPayloadAfterItsFillIsCorruption(t *testing.T) {
	f := newFixture(t, 1, 1<<20)
	payload := make([]byte, 8<<10)
	source := bufferpool.AllocateUnfilled(len(payload), bytesFiller(payload))
	source.Fill()
	source.Data[100] ^= 1
	f.records = append(f.records, testRecord{f.AppendShared(nil, source.Data, source), payload})
	f.commitRecords(2, 100)
	if _, err := f.restartAndReplay(); !errors.Is(err, vfs.ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}
