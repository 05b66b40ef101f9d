package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const erasedLogID = testLogID + 1

var erasedRecords = [][]byte{bytes.Repeat([]byte("erase me "), 40)}

// writeBothLogs interleaves appends of erasedRecords with those of the fixture's own log.
func (f *fixture) writeBothLogs(count uint64) {
	digest, bodyBytes := record.DigestRecords(erasedRecords)
	header := record.Append{Digest: digest, RecordCount: 1, BodyBytes: uint32(bodyBytes), Headers: []byte{0}}
	for offset := range count {
		header.CommitTime, header.FirstOffset, header.Key = f.makeCommitTime(offset), offset, encodeOffset(offset)
		payload := record.EncodeBody(header.EncodeEnvelope(nil), erasedRecords)
		disktest.Check(f.applyAppend(payload, f.WAL.Append(payload)))
		header.FirstByte += uint64(len(payload))
		f.writeAppends(1)
	}
}

// findErasedContent returns the files that hold a part of erasedRecords, or the digest that their keys map to.
func (f *fixture) findErasedContent() []string {
	digest, _ := record.DigestRecords(erasedRecords)
	disk := f.disk.Clone()
	return slices.DeleteFunc(disk.ListFiles(testDirectory), func(path string) bool {
		content := disktest.Must(vfs.ReadFile(disk, path))
		return !bytes.Contains(content, []byte("erase me")) && !bytes.Contains(content, binary.LittleEndian.AppendUint64(nil, digest))
	})
}

func TestDroppedLogIsErasedFromEveryFile(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed)
			disktest.Check(f.openStore(-1))
			if seed%4 == 0 { // Neither the follower nor retention ever releases the WAL.
				f.pinnedPosition = 0
				f.Logs.SetRetention(testLogID, time.Nanosecond, 0)
			}
			f.writeBothLogs(300 + f.random.Uint64N(100))
			f.Logs.Trim(erasedLogID, f.random.Uint64N(200))
			f.loop.Advance(time.Duration(f.random.IntN(300)) * time.Millisecond)
			for _, suffix := range []string{".wal", ".data", ".run"} {
				if paths := strings.Join(f.findErasedContent(), " "); !strings.Contains(paths, suffix) {
					t.Fatalf("files with the log before its drop = %s, expected a %s file", paths, suffix)
				}
			}
			f.Logs.Drop(erasedLogID)
			f.Keys.Drop(erasedLogID)
			isDurable := false
			f.RequestCheckpoint(func() { isDurable = true })
			for round := 0; len(f.Logs.ListDroppedLogs()) > 0; round++ {
				if round > 1000 {
					t.Fatalf("erasure = %+v after %d rounds, expected it to end", f.erasure, round)
				}
				f.writeAppends(int(seed % 2))
				if f.loop.Advance(50 * time.Millisecond); isDurable && seed%4 > 1 && round < 100 && f.random.IntN(10) == 0 {
					f.restartStore()
				}
			}
			f.requireAllAppendsDurable()
			if paths := f.findErasedContent(); len(paths) > 0 {
				t.Fatalf("files with the log after its erasure = %v, expected none", paths)
			}
		})
	}
}

func TestErasureInAnEpochThatStartsASegmentLeavesAValidWAL(t *testing.T) {
	f := startFixture(t)
	for f.writeAppends(1); f.WAL.GetEndPosition()%testSegmentBytes != 0; f.restartStore() {
		f.writeAppends(1)
		f.loop.Advance(10 * time.Millisecond)
	}
	f.WAL.RetireSegments()
	for f.loop.Advance(10 * time.Millisecond); !f.WAL.LeaveRetiredSegment(); {
		f.loop.Advance(5 * time.Millisecond)
	}
	f.writeAppends(3)
	f.loop.Advance(5 * time.Millisecond)
	if f.restartStore(); f.HasQuarantined() {
		t.Fatal("the undamaged directory was quarantined")
	}
	f.requireAllAppendsDurable()
}

type skewedLoop struct {
	*disktest.Loop
	skew time.Duration
}

func (l skewedLoop) UnixNano() int64 { return l.Loop.UnixNano() + int64(l.skew) }

func TestWallClockJumpDoesNotChangeTheAgeOfAnErasure(t *testing.T) {
	for _, skew := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		f := startFixture(t)
		f.writeBothLogs(1)
		f.Logs.Drop(erasedLogID)
		f.loop.Advance(time.Millisecond)
		f.Store.loop = skewedLoop{f.loop, skew}
		if _, actual := f.DescribeErasure(); actual != time.Millisecond {
			t.Errorf("age after a jump of %v = %v, expected 1ms", skew, actual)
		}
	}
}

func TestErasureClaimsRetainedWALOnlyAfterHalfOfItsDeadline(t *testing.T) {
	f := newFixture(t, 1)
	disktest.Check(f.openStore(-1))
	f.writeBothLogs(10)
	f.Logs.Drop(erasedLogID)
	f.startErasure()
	f.erasure.stage, f.erasure.startTime = removingSegments, f.loop.Now()-time.Hour
	if actual := f.GetErasureDeadlinePosition(); actual != 0 || !f.IsErasureOverdue() {
		t.Fatalf("position = %d, expected 0 in an overdue erasure of a recent drop", actual)
	}
	f.erasure.dropTime -= ErasureDeadline/2 + time.Second
	if actual := f.GetErasureDeadlinePosition(); actual == 0 || actual != f.erasure.walPosition {
		t.Fatalf("position = %d, expected %d", actual, f.erasure.walPosition)
	}
}
