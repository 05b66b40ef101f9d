package keyindex

import (
	"cmp"
	"testing"
)

// recoverFloors runs the steps of a recovery, and returns the commit time that the log then has.
func (f *streamFixture) recoverFloors(log SurvivingLog) (lastTime int64) {
	needsRestore := false
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		page, nextCursor, err := f.exportPage(streamLogID, 0, cursor, 4096)
		_, discardErr := f.DiscardKeysFrom(streamLogID, page, log.EndOffset)
		resetTime, hasReset, resetErr := f.ResetLaterFloors(streamLogID, page, log)
		if err != nil || discardErr != nil || resetErr != nil {
			f.t.Fatalf("errors of the export, the discard and the reset = %v, %v, %v, expected none", err, discardErr, resetErr)
		}
		cursor, lastTime, needsRestore = nextCursor, max(lastTime, resetTime), needsRestore || hasReset
	}
	if f.checkpointAndMerge(); needsRestore {
		f.RestoreStreamFloors(streamLogID, func(restoreTime int64, err error) {
			if lastTime = max(lastTime, restoreTime); err != nil {
				f.t.Fatal(err)
			}
		})
		f.manual.RunUntilIdle()
	}
	f.checkpointAndMerge()
	return lastTime
}

// copyLaterFloors stores the floors of all versions, as a copy does that is ahead of the log.
func (f *streamFixture) copyLaterFloors(commitTime int64) {
	var floors []StreamFloor
	for number, offsets := range f.offsets {
		floors = append(floors, StreamFloor{Stream: makeTestStream(number), Version: uint64(len(offsets))})
	}
	if err := f.Import(streamLogID, EncodeStreamFloors(floors, commitTime, f.endOffset+1, true)); err != nil {
		f.t.Fatal(err)
	}
	f.checkpointAndMerge()
}

func TestEachRecoveryRestoresTheFloorsOfTheSurvivingLog(t *testing.T) {
	f := newStreamFixture(t, Options{})
	f.expireEntries(2000, 10_000)
	log := SurvivingLog{EndOffset: 3000, LastTime: 10_000}
	for range 2 {
		f.copyLaterFloors(log.LastTime + 1000)
		lastTime := max(f.recoverFloors(log), f.recoverFloors(log)) // As after a crash.
		f.checkVersions(streamLogID, log.EndOffset, 0)
		log.LastTime = lastTime
	}
	f.expireEntries(10_001, 20_000) // The first backups expire.
	f.copyLaterFloors(30_000)
	f.recoverFloors(SurvivingLog{EndOffset: 3000, LastTime: 20_000})
	f.checkVersions(streamLogID, 3000, 0)
}

// The surviving floor has no backup, so a reset of its successor would repeat the stream's versions.
func TestRecoveryKeepsTheSuccessorOfAFloorOfFormatVersion4(t *testing.T) {
	f := newStreamFixture(t, Options{})
	f.hasFormatVersion4 = true
	f.expireEntries(5001, 10_000)
	page, _, err := f.exportPage(streamLogID, 0, nil, 1<<20)
	if err = cmp.Or(err, visitPage(page, func(current *entry, _ *bounds) {
		if current.value.IsFence() && current.value.Digest != 0 {
			t.Fatalf("floor of format version 4 = %+v, expected the digest 0", current.value)
		}
	})); err != nil {
		t.Fatal(err)
	}
	f.hasFormatVersion4, f.endOffset = false, f.endOffset+1
	f.expireEntries(10_001, 20_000)
	f.recoverFloors(SurvivingLog{EndOffset: 5000, LastTime: 10_000})
	f.checkVersions(streamLogID, 5000, 0)
}
