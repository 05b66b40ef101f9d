package keyindex

import (
	"math"
	"slices"
	"time"
)

// The streams of a log have their own namespace: its ID with streamsBit. So they have their own horizon, and do not widen
// the prefix ranges of its keys. The namespace has two kinds of entries, and the backups of floors:
//
//	         hash                CommitTime     FirstOffset    Digest   RecordCount
//	version  of name and version of the append  of the append  version  size of the append's body
//	floor    of name and 0       of the renewal a version      varies   0
//
// A version entry is immutable, so a recovery discards it like the key of its append. A floor states that the versions up
// to its own exist and are trimmed, so their entries may expire. The version of a stream is the last of the consecutive
// version entries above its floor. journal/streams.md has the reasons.
const streamsBit = 1 << 63

// maxFailedGuessCount is the number of false positives after which a search no longer relies on the filters.
const maxFailedGuessCount = 2

// streamEntryBytes is the usual disk space of an entry, with its part of the filter.
const streamEntryBytes = 35

// StreamKey is the hash of a stream's name, as that of an idempotency key.
type StreamKey Hash

func computeVersionShift(version uint64) Hash {
	return Hash{version * 0x9e3779b97f4a7c15, mixBits(version)}
}

func (s StreamKey) makeEntryKey(version uint64) Key {
	shift := computeVersionShift(version)
	return Key{Hash: Hash{s[0] + shift[0], s[1] + shift[1]}}
}

// extractStreamKey is the inverse of makeEntryKey.
func extractStreamKey(hash Hash, version uint64) StreamKey {
	shift := computeVersionShift(version)
	return StreamKey{hash[0] - shift[0], hash[1] - shift[1]}
}

// StreamLocation describes the append that has a version of a stream.
type StreamLocation struct {
	CommitTime  int64
	FirstOffset uint64
	BodyBytes   uint32 // 0 if there is no such append.
}

func convertToLocation(value Value) StreamLocation {
	return StreamLocation{value.CommitTime, value.FirstOffset, value.RecordCount}
}

// PutStreamVersion records the location of a version of a stream.
func (x *Index) PutStreamVersion(logID uint64, stream StreamKey, version uint64, location StreamLocation) {
	value := Value{CommitTime: location.CommitTime, FirstOffset: location.FirstOffset, Digest: version, RecordCount: location.BodyBytes}
	x.Put(logID|streamsBit, stream.makeEntryKey(version), value)
}

// SetStreamHorizon is SetHorizon for the log's streams. The floors of ListStreamFloors for commitTime must precede it.
func (x *Index) SetStreamHorizon(logID uint64, commitTime int64) {
	if commitTime > 0 {
		x.SetHorizon(logID|streamsBit, commitTime)
	}
}

// HasStreams reports whether the log has an entry of a stream.
func (x *Index) HasStreams(logID uint64) bool {
	log := x.logs.Get(logID | streamsBit)
	return log != nil && log.memtableSequence != 0 || x.hasFlushedStreams(logID)
}

func (x *Index) hasFlushedStreams(logID uint64) bool {
	return slices.ContainsFunc(x.runs, func(r *run) bool {
		if r.sections[len(r.sections)-1].logID < streamsBit {
			return false
		}
		_, found := r.findLiveSection(logID | streamsBit)
		return found
	})
}

// EstimateStreamBytes returns the disk space of the log's flushed entries of streams. It omits the expired ones, which only
// a merge frees, by an estimate that SampleStreamEntries refines.
func (x *Index) EstimateStreamBytes(logID uint64) uint64 {
	log, entryCount := x.getLog(logID|streamsBit), 0.0
	for _, p := range x.getProbes(logID|streamsBit, log) {
		r := x.runs[p.runIndex]
		entryCount += float64(r.sections[p.sectionIndex].keyCount) * r.estimateLiveFraction(int(p.sectionIndex), log.horizon)
	}
	return uint64(entryCount) * streamEntryBytes
}

// LoadStreamLocation is a Paced LoadBefore for a version of a stream, but calls done before it returns if it needs no disk read.
func (x *Index) LoadStreamLocation(startDeadline time.Duration, logID uint64, stream StreamKey, version uint64, done func(StreamLocation, error)) {
	key := stream.makeEntryKey(version)
	if value, _, final := x.Get(logID|streamsBit, key); final {
		done(convertToLocation(value), nil)
		return
	}
	x.LoadBefore(startDeadline, Paced, logID|streamsBit, key, func(value Value, _ bool, err error) { done(convertToLocation(value), err) })
}

// StreamQuery asks for the version that a stream had when its log ended at EndOffset.
type StreamQuery struct {
	LogID     uint64
	Stream    StreamKey
	EndOffset uint64
	// ProbableVersion, if it is not 0 and is the result, saves probes of the filters.
	ProbableVersion uint64
	StartDeadline   time.Duration // Of the first disk lookup, as in LoadBefore.
	// SelectPacing returns the pacing of each disk lookup. If it is nil, all are Urgent.
	SelectPacing func() Pacing
}

// FindStreamVersion passes done the result of query, and the number of its disk lookups, which is usually 1 if the stream's
// last entry is flushed. It calls done before it returns if it needs none.
func (x *Index) FindStreamVersion(query StreamQuery, done func(version uint64, diskLookupCount int, err error)) {
	query.LogID |= streamsBit
	(&streamSearch{StreamQuery: query, index: x, done: done}).start()
}

// streamSearch is an exponential search, in which the filters replace most disk reads.
type streamSearch struct {
	StreamQuery
	index *Index
	done  func(uint64, int, error)

	horizon          int64
	floor, low, high uint64 // Invariant: floor <= low <= the result < high.
	failedGuessCount int
	diskLookupCount  int
}

func (s *streamSearch) start() {
	s.horizon = s.index.getLog(s.LogID).horizon
	if value, _, final := s.index.Get(s.LogID, s.Stream.makeEntryKey(0)); final {
		s.searchAbove(value)
	} else {
		s.loadEntry(0, s.searchAbove)
	}
}

func (s *streamSearch) searchAbove(floor Value) {
	s.floor, s.low, s.high = floor.FirstOffset, floor.FirstOffset, math.MaxInt64
	s.narrowRange()
}

func (s *streamSearch) loadEntry(version uint64, resume func(Value)) {
	key, done := s.Stream.makeEntryKey(version), func(value Value, _ bool, err error) {
		switch {
		case err != nil:
			s.done(0, s.diskLookupCount, err)
		case s.index.getLog(s.LogID).horizon != s.horizon: // A later floor has replaced entries.
			s.start()
		default:
			resume(value)
		}
	}
	pacing := Urgent
	if s.SelectPacing != nil {
		pacing = s.SelectPacing()
	}
	if s.diskLookupCount++; s.diskLookupCount == 1 {
		s.index.LoadBefore(s.StartDeadline, pacing, s.LogID, key, done)
	} else { // It replaces the job of the previous lookup. If it queued again, no search would finish under overload.
		s.index.startLoad(&s.index.getLog(s.LogID).loads[pacing], loadRequest{logID: s.LogID, key: key, done: done, pacing: pacing})
	}
}

func (s *streamSearch) isPresent(value Value) bool {
	return value.RecordCount > 0 && value.FirstOffset < s.EndOffset
}

// chooseProbe returns a version above low and below s.high.
func (s *streamSearch) chooseProbe(low uint64) uint64 {
	for _, version := range [...]uint64{s.ProbableVersion + 1, s.ProbableVersion} {
		if low < version && version < s.high {
			return version
		}
	}
	return low + min(max(low-s.floor, 1), (s.high-low)/2)
}

// narrowRange assumes that a version which passes a filter is present, and reads only the last of those.
func (s *streamSearch) narrowRange() {
	guess := s.low
	for guess+1 < s.high && (guess == s.low || s.failedGuessCount < maxFailedGuessCount) {
		version := s.chooseProbe(guess)
		switch value, _, final := s.index.Get(s.LogID, s.Stream.makeEntryKey(version)); {
		case !final && version > s.floor+s.EndOffset: // Without filters, only this ends the doubling.
			s.high = version
		case !final:
			guess = version
		case s.isPresent(value):
			s.low, guess = version, version
		default:
			s.high = version
		}
	}
	if guess == s.low {
		s.done(s.low, s.diskLookupCount, nil)
		return
	}
	s.loadEntry(guess, func(value Value) {
		if s.isPresent(value) {
			s.low = guess
		} else {
			s.high, s.failedGuessCount = guess, s.failedGuessCount+1
		}
		s.narrowRange()
	})
}
