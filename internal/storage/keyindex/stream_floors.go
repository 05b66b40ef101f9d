package keyindex

import (
	"cmp"
	"math"
)

// floorScanBytes bounds the entries of one call of ListStreamFloors, each of which can need two disk lookups.
const floorScanBytes = 32 << 10

// StreamFloor states that the versions of Stream up to Version are trimmed.
type StreamFloor struct {
	Stream  StreamKey
	Version uint64

	lacksBackup bool
}

// ListStreamFloors returns a page of the floors that must replace the log's flushed stream entries below horizon, whose
// appends must be trimmed. The cursors are as in Export. It has one disk lookup at a time.
func (x *Index) ListStreamFloors(logID uint64, horizon int64, cursor []byte, done func(floors []StreamFloor, nextCursor []byte, err error)) {
	scan := &floorScan{index: x, logID: logID | streamsBit, horizon: horizon}
	x.exportSection(scan.logID, math.MinInt64, 0, cursor, floorScanBytes, false, func(page, nextCursor []byte, err error) {
		if err == nil {
			err = visitPage(page, scan.addCandidate)
		}
		scan.finish = func(lookupErr error) { done(scan.floors, nextCursor, cmp.Or(err, lookupErr)) }
		scan.checkCandidate()
	})
}

type floorScan struct {
	index      *Index
	logID      uint64
	horizon    int64
	candidates []StreamFloor // One for each expiring entry.
	floors     []StreamFloor
	finish     func(error)
}

func (s *floorScan) addCandidate(current *entry, _ *bounds) {
	switch value := current.value; {
	case value.CommitTime >= s.horizon:
	case value.RecordCount > 0:
		s.candidates = append(s.candidates, StreamFloor{Stream: extractStreamKey(current.hash, value.Digest), Version: value.Digest})
	case value.IsFence() && !isFloorBackup(value) && value.FirstOffset > 0:
		s.candidates = append(s.candidates, StreamFloor{Stream: extractStreamKey(current.hash, 0), Version: value.FirstOffset})
	}
}

// checkCandidate keeps the first candidate if it is the last expiring version of its stream, and continues with the others.
func (s *floorScan) checkCandidate() {
	if len(s.candidates) == 0 {
		s.finish(nil)
		return
	}
	candidate := s.candidates[0]
	s.candidates = s.candidates[1:]
	s.loadEntry(candidate.Stream, candidate.Version+1, func(next Value) {
		if next.RecordCount > 0 && next.CommitTime < s.horizon {
			s.checkCandidate()
			return
		}
		// A copy omits the entries that have expired at its source, so a replica can have older ones below a gap.
		s.loadEntry(candidate.Stream, 0, func(floor Value) {
			if candidate.Version > floor.FirstOffset || candidate.Version == floor.FirstOffset && floor.CommitTime < s.horizon {
				candidate.lacksBackup = floor.FirstOffset > 0 && floor.Digest&hasBackupBit == 0
				s.floors = append(s.floors, candidate)
			}
			s.checkCandidate()
		})
	})
}

func (s *floorScan) loadEntry(stream StreamKey, version uint64, resume func(Value)) {
	s.index.LoadBefore(math.MaxInt64, Paced, s.logID, stream.makeEntryKey(version), func(value Value, _ bool, err error) {
		if err != nil {
			s.finish(err)
		} else {
			resume(value)
		}
	})
}

// EncodeStreamFloors returns a page for Import. commitTime must exceed that of the log's earlier floors, and the
// records of floors must be below startOffset. Programs of format version 4 misread a page that allowsBackups.
func EncodeStreamFloors(floors []StreamFloor, commitTime int64, startOffset uint64, allowsBackups bool) []byte {
	var entries []entry
	for _, floor := range floors {
		floor.lacksBackup = floor.lacksBackup || !allowsBackups
		entries = append(entries, floor.makeEntries(commitTime, startOffset)...)
	}
	return encodePage(streamsPageVersion, entries, prefixRange{})
}
