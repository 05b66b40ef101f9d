package storage

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// writeSecondLog adds an append of recordBytes to the log after the fixture's own, and advances next.
func (f *fixture) writeSecondLog(next *record.Append, recordBytes int) {
	records := [][]byte{bytes.Repeat([]byte{1}, recordBytes)}
	digest, bodyBytes := record.DigestRecords(records)
	next.Digest, next.RecordCount, next.BodyBytes, next.Headers = digest, 1, uint32(bodyBytes), []byte{0}
	next.CommitTime, next.Key = int64(next.FirstOffset+1), encodeOffset(next.FirstOffset)
	payload := record.EncodeBody(next.EncodeEnvelope(nil), records)
	disktest.Check(f.applyAppend(payload, f.WAL.Append(payload)))
	next.FirstOffset, next.FirstByte = next.FirstOffset+1, next.FirstByte+uint64(len(payload))
}

func TestTrimOfAMinorityOfTheBytesEndsAFullDisk(t *testing.T) {
	// Without retention the appends are in data files. With it they stay in the WAL.
	for _, retentionAge := range []time.Duration{0, time.Nanosecond} {
		t.Run(fmt.Sprint("retentionAge=", retentionAge), func(t *testing.T) {
			runOnBothFilesystems(t, 3, func(t *testing.T, f *fixture) {
				f.Logs.SetRetention(testLogID, retentionAge, 0)
				f.Logs.SetRetention(testLogID+1, retentionAge, 0)
				var next record.Append
				for range 1500 {
					f.writeSecondLog(&next, 1000)
					f.writeAppends(1)
				}
				f.loop.Advance(5 * time.Second)
				f.disk.SetCapacity(f.disk.GetUsedBytes() + testSegmentBytes)
				f.loop.Advance(time.Second) // The WAL removes its spare segments.
				f.takeFreeSpace()
				f.Logs.SetRetention(testLogID, 0, 0)
				f.Logs.Trim(testLogID+1, next.FirstOffset)
				f.loop.Advance(20 * time.Second)
				if space := f.GetSpace(); space.Level != SpaceAvailable || f.fatalErr != nil {
					t.Fatalf("after a trim of %d bytes: space = %+v, fatal error = %v", next.FirstByte, space, f.fatalErr)
				}
				f.disk.SetCapacity(1 << 30) // A simulated crash can restore removed files beyond the capacity.
				f.requireAllAppendsDurable()
			})
		})
	}
}

func TestErasureEndsOnAFullDiskThatHasRoomForSomeSegments(t *testing.T) {
	const totalBytes, freeBytes = 16 << 20, 10 * testSegmentBytes
	f := startFixture(t)
	f.writeBothLogs(100)
	f.loop.Advance(5 * time.Second)
	f.disk.SetCapacity(totalBytes)
	for index := range 2 { // The WAL removes its spare segments after the first.
		disktest.Check(vfs.AllocateFile(f.disk, fmt.Sprint("/other-program-", index), totalBytes-f.disk.GetUsedBytes()-freeBytes))
		f.loop.Advance(time.Second)
	}
	f.Logs.Drop(erasedLogID)
	f.Keys.Drop(erasedLogID)
	f.loop.Advance(time.Minute)
	if paths := f.findErasedContent(); len(paths) > 0 || len(f.Logs.ListDroppedLogs()) > 0 || f.GetSpace().Level != SpaceFull {
		t.Fatalf("files with the log = %v and space = %+v, expected none on a full disk", paths, f.GetSpace())
	}
	f.requireAllAppendsDurable()
}

func TestCheckpointOfATrimFollowsTheReleaseOfItsReserveAtOnce(t *testing.T) {
	f := newFixture(t, 1)
	f.loop = disktest.NewLoop(f.random, f.disk)
	options := f.makeOptions()
	options.CheckpointInterval = defaultCheckpointInterval
	f.Store = disktest.Must(Open(options))
	f.Logs, f.Keys = f.Shards[0].Logs, f.Shards[0].Keys
	f.Start(f)
	f.writeAppends(100)
	f.loop.Advance(10 * time.Second)
	f.Logs.Trim(testLogID, 50)
	for range 40 { // Another program takes all free space four times a second.
		f.takeFreeSpace()
		f.loop.Advance(250 * time.Millisecond)
	}
	f.disk.SetCapacity(1 << 30) // Nothing runs before the crash, which can restore removed files.
	if f.restartStore(); f.Logs.GetStartOffset(testLogID) != 50 {
		t.Fatalf("start offset after a restart = %d, expected 50", f.Logs.GetStartOffset(testLogID))
	}
}

func TestTrimFreesItsSpaceOnceACheckpointFitsAfterTheReservesAreTaken(t *testing.T) {
	runOnBothFilesystems(t, 3, func(t *testing.T, f *fixture) {
		f.writeAppends(1000)
		f.loop.Advance(10 * time.Second)
		f.Logs.Trim(testLogID, 1000)
		f.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationWrite {
				f.takeFreeSpace()
			}
			return nil
		})
		f.loop.Advance(time.Minute)
		f.disk.SetHook(nil)
		f.disk.SetCapacity(f.disk.GetUsedBytes() + testSegmentBytes/2)
		if f.loop.Advance(10 * time.Second); f.GetSpace().Level != SpaceAvailable || f.space.reserves.sizes != f.getReserveTargets() {
			t.Fatalf("space = %+v with fatal error %v, expected SpaceAvailable and all reserves", f.space, f.fatalErr)
		}
	})
}
