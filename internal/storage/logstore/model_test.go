package logstore

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestStoreMatchesModelAcrossCrashes(t *testing.T) {
	for _, segmentBytes := range []uint64{16 << 10, 64 << 10, 1 << 20} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("segmentBytes=%d/seed=%d", segmentBytes, seed), func(t *testing.T) {
				t.Parallel()
				maxJobTime := []time.Duration{time.Millisecond, 50 * time.Millisecond, 2 * time.Second}[seed%3]
				h := newHarness(t, seed, segmentBytes, 2+int(seed)*3, maxJobTime)
				run := modelRun{harness: h}
				for range 1500 {
					run.runOperation()
				}
				h.fs.SetHook(nil)
				h.waitUntil(func() bool { return run.pendingCount == 0 })
				h.verifyLogs()
				if run.writtenBytes+h.store.GetStats().CompactionWrittenBytes == 0 {
					t.Fatal("the run included no merge or compaction")
				}
				for logID := range h.logs {
					h.trimLog(logID, h.logs[logID].end.Offset)
				}
				h.runIdle(10 * time.Minute)
				if files, segmentCount := h.listFiles(), h.getLiveSegmentCount(); len(files) > 0 || segmentCount > 0 {
					t.Fatalf("after trimming everything: files = %v, liveSegmentCount = %d, expected none", files, segmentCount)
				}
			})
		}
	}
}

type modelRun struct {
	*harness
	pendingCount int
	dropCount    int
	writtenBytes uint64
}

func (r *modelRun) runOperation() {
	logID := r.random.IntN(1 + r.random.IntN(len(r.logs)))
	log := r.logs[logID]
	switch choice := r.random.IntN(200); {
	case choice < 70:
		for range 1 + r.random.IntN(4) {
			r.addAppend(logID, 1+r.random.IntN(2), r.random.IntN(300), 1)
		}
	case choice < 72:
		for range 400 {
			r.addAppend(logID, 1, 4, 1)
		}
	case choice < 74:
		r.addAppend(logID, 1+r.random.IntN(300), r.random.IntN(2000), 1+r.random.IntN(400))
	case choice < 100:
		r.startRead(logID)
	case choice < 115:
		r.startFindBoundary(logID)
	case choice < 125 && len(log.appends) > 0:
		r.trimLog(logID, log.appends[r.random.IntN(len(log.appends))].end.Offset)
	case choice == 125:
		r.trimLog(logID, log.end.Offset+r.random.Uint64N(100))
	case choice == 126:
		r.dropLog(logID)
		r.dropCount++
	case choice == 127 && r.random.IntN(2) == 0:
		r.fs.SetHook(nil)
		r.writtenBytes += r.store.GetStats().CompactionWrittenBytes
		r.pendingCount = 0
		r.crashAndRestart()
		r.verifyLogs()
	case choice == 128:
		r.failNextWrite()
	case choice == 129:
		r.store.SetSpaceLow(r.random.IntN(4) == 0)
	case choice < 135:
		r.loop.Advance(time.Duration(r.random.Int64N(int64(3 * time.Minute))))
	case choice < 160:
		r.startCheckpoint()
	default:
		r.wal.Flush()
		r.loop.Advance(time.Duration(r.random.Int64N(3 * int64(r.maxJobTime))))
	}
	r.requireNoError(r.fatalError)
}

// failNextWrite makes one of the next writes or syncs in the index directory fail.
func (r *modelRun) failNextWrite() {
	remainingCount := r.random.IntN(6)
	r.fs.SetHook(func(operation vfs.Operation, path string) error {
		if strings.Contains(path, indexDirectory) && (operation == vfs.OperationWrite || operation == vfs.OperationSync) {
			if remainingCount--; remainingCount == -1 {
				return syscall.ENOSPC
			}
		}
		return nil
	})
}

func (r *modelRun) startRead(logID int) {
	log, dropCount := r.logs[logID], r.dropCount
	lowest := log.getStartOffset() - min(log.getStartOffset(), 2)
	offset := lowest + r.random.Uint64N(log.end.Offset-lowest+2)
	endOffset, maxBytes := offset+r.random.Uint64N(2000), 1<<r.random.IntN(22)
	r.pendingCount++
	r.store.Read(uint64(logID), offset, endOffset, maxBytes, 1, func(actual []byte, err error) {
		r.pendingCount--
		if errors.Is(err, ErrTrimmed) && (offset < r.logs[logID].getStartOffset() || r.dropCount != dropCount) {
			return
		}
		if _, isCorrect := log.matchRead(actual, offset, endOffset, maxBytes); err != nil || offset < log.getStartOffset() || !isCorrect {
			expected := log.readAppends(offset, endOffset, maxBytes)
			r.t.Fatalf("Read(log %d, %d, %d, %d) = %d bytes, %v; expected %d bytes", logID, offset, endOffset, maxBytes, len(actual), err, len(expected))
		}
	})
}

func (r *modelRun) startFindBoundary(logID int) {
	log, dropCount := r.logs[logID], r.dropCount
	var limit BoundaryLimit
	for range r.random.IntN(3) * min(1, len(log.appends)) {
		near, shift := log.appends[r.random.IntN(len(log.appends))].end, r.random.Uint64N(3)-1
		switch r.random.IntN(3) {
		case 0:
			limit.Offset = near.Offset + shift
		case 1:
			limit.Byte = near.Byte + shift
		default:
			limit.CommitTime = near.PreviousCommitTime + int64(shift)
		}
	}
	r.pendingCount++
	r.store.FindBoundary(uint64(logID), limit, func(actual Boundary, err error) {
		r.pendingCount--
		r.requireNoError(err)
		// A queued lookup can see any later state of the log.
		expected, latest := log.findBoundary(limit), r.logs[logID].findBoundary(limit)
		if r.dropCount == dropCount && actual != expected && (actual.Offset <= expected.Offset || actual.Offset > latest.Offset) {
			r.t.Fatalf("FindBoundary(log %d, %+v) = %+v, expected %+v", logID, limit, actual, expected)
		}
	})
}
