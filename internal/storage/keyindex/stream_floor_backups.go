package keyindex

import "math"

// A copy brings floors before it skips the records that they count, and each replaces the stream's earlier floor. So
// a floor has a backup under a hash of its commit time, from which a recovery restores the surviving one.
// A copy skips no append before it has the entries or the backups that cover it.
// The Digest of both is the log's start offset at the renewal, shifted by floorDigestShift, plus their bits.
// A floor of format version 4 has the Digest 0 and no backup. So do its successors, which a recovery therefore keeps.
const (
	floorDigestShift = 3
	backupDigestBit  = 2 // It keeps the digest distinct from discardedDigest.
	hasBackupBit     = 4
)

func isFloorBackup(value Value) bool { return value.IsFence() && value.Digest&backupDigestBit != 0 }

// computeBackupVersion returns the version in the hash of a backup, which no record can have.
func computeBackupVersion(commitTime int64) uint64 { return uint64(commitTime) | 1<<63 }

// makeEntries returns the entries of f and of its backup.
func (f StreamFloor) makeEntries(commitTime int64, startOffset uint64) []entry {
	floor := entry{f.Stream.makeEntryKey(0).Hash, Value{CommitTime: commitTime, FirstOffset: f.Version}}
	if f.lacksBackup {
		return []entry{floor}
	}
	floor.value.Digest = startOffset<<floorDigestShift | hasBackupBit
	backup := entry{f.Stream.makeEntryKey(computeBackupVersion(commitTime)).Hash, floor.value}
	backup.value.Digest |= backupDigestBit
	return []entry{floor, backup}
}

func (x *Index) putFloor(namespace uint64, floor StreamFloor, commitTime int64) {
	for _, e := range floor.makeEntries(commitTime, 0) {
		x.Put(namespace, Key{Hash: e.hash}, e.value)
	}
}

// SurvivingLog describes what a recovery keeps of a log.
type SurvivingLog struct {
	EndOffset uint64
	LastTime  int64
}

// ResetLaterFloors sets to 0 the floors in a page from Export that can count records after log, and discards their backups.
// It returns the highest commit time that it has stored, or 0. If the page has such a floor, from an earlier call too,
// RestoreStreamFloors must follow.
func (x *Index) ResetLaterFloors(logID uint64, page []byte, log SurvivingLog) (lastTime int64, needsRestore bool, err error) {
	if !IsStreamsPage(page) {
		return 0, false, nil
	}
	err = visitPage(page, func(current *entry, _ *bounds) {
		switch value := current.value; {
		case !value.IsFence():
		case value.CommitTime <= log.LastTime || value.Digest>>floorDigestShift <= log.EndOffset:
			needsRestore = needsRestore || value.FirstOffset == 0
		case isFloorBackup(value):
			x.Put(logID|streamsBit, Key{Hash: current.hash}, Value{CommitTime: value.CommitTime + 1, Digest: discardedDigest})
			lastTime = max(lastTime, value.CommitTime+1)
		default:
			lastTime, needsRestore = max(lastTime, value.CommitTime+1), true
			x.putFloor(logID|streamsBit, StreamFloor{Stream: extractStreamKey(current.hash, 0)}, value.CommitTime+1)
		}
	})
	return lastTime, needsRestore, err
}

// RestoreStreamFloors raises each floor to the highest of its flushed backups. It passes done the highest commit time
// that it has stored, or 0. It has one disk lookup at a time.
func (x *Index) RestoreStreamFloors(logID uint64, done func(lastTime int64, err error)) {
	(&floorRestore{index: x, logID: logID | streamsBit, done: done}).readPage(nil)
}

type floorRestore struct {
	index    *Index
	logID    uint64
	lastTime int64
	done     func(int64, error)
}

func (r *floorRestore) readPage(cursor []byte) {
	r.index.exportSection(r.logID, math.MinInt64, 0, cursor, floorScanBytes, false, func(page, nextCursor []byte, err error) {
		var backups []entry
		if err == nil {
			err = visitPage(page, func(current *entry, _ *bounds) {
				if isFloorBackup(current.value) {
					backups = append(backups, *current)
				}
			})
		}
		r.raiseFloors(backups, nextCursor, err)
	})
}

func (r *floorRestore) raiseFloors(backups []entry, nextCursor []byte, err error) {
	switch {
	case err != nil || len(backups) == 0 && nextCursor == nil:
		r.done(r.lastTime, err)
	case len(backups) == 0:
		r.readPage(nextCursor)
	default:
		backup := backups[0].value
		stream := extractStreamKey(backups[0].hash, computeBackupVersion(backup.CommitTime))
		r.index.Load(r.logID, stream.makeEntryKey(0), func(floor Value, _ bool, err error) {
			if err == nil && floor.FirstOffset < backup.FirstOffset {
				commitTime := max(floor.CommitTime, backup.CommitTime) + 1
				r.index.putFloor(r.logID, StreamFloor{Stream: stream, Version: backup.FirstOffset}, commitTime)
				r.lastTime = max(r.lastTime, commitTime)
			}
			r.raiseFloors(backups[1:], nextCursor, err)
		})
	}
}
