package replica

import (
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Load is a disk read of a follower's next entries. It ends with one call of ReadRecords or SetRecords.
type Load struct {
	Locations []wal.Location // Of the entries' WAL records.

	host         Host
	follower     *Follower
	firstIndex   uint64
	entries      []Entry
	payloadSizes []int
}

// IsLoading reports whether the follower's next entry is being read.
func (f *Follower) IsLoading() bool { return f.loading && !f.hasLoadedEntries() }

// hasLoadedEntries reports whether loaded begins with the follower's next entry.
func (f *Follower) hasLoadedEntries() bool {
	return len(f.loaded) > 0 && f.state == streaming && f.loadedIndex == f.nextIndex
}

// getUnloadedIndex returns the first entry that is neither sent nor in loaded.
func (f *Follower) getUnloadedIndex() uint64 {
	if f.hasLoadedEntries() {
		return f.nextIndex + uint64(len(f.loaded))
	}
	return f.nextIndex
}

// CanStartLoad reports whether no Load is running, and at most the last one has unsent entries. So the disk reads
// while the link sends.
func (f *Follower) CanStartLoad() bool {
	return !f.loading && (!f.hasLoadedEntries() || f.nextIndex >= f.lastLoadIndex)
}

// GetLoadPosition returns the WAL position of follower's first unloaded entry if that needs a Load, or math.MaxUint64.
// cacheStart is the position from which the WAL is in memory.
func (r *Replica) GetLoadPosition(follower *Follower, cacheStart uint64) uint64 {
	if index := follower.getUnloadedIndex(); follower.state == streaming && index > r.log.baseIndex && index <= r.findLastLoadable(follower) {
		// A follower whose Loads continued into the cache would never take an entry from memory.
		if position := r.log.getRecordLocation(index).Position; follower.fedFromDisk && index == follower.nextIndex || position < cacheStart {
			return position
		}
	}
	return math.MaxUint64
}

func (r *Replica) findLastLoadable(follower *Follower) uint64 {
	return min(r.log.appliedIndex, r.findGapEnd(follower))
}

// StartLoad returns the Load of follower's next entries below endPosition, which must exceed GetLoadPosition.
// It requires CanStartLoad.
func (r *Replica) StartLoad(follower *Follower, endPosition uint64) Load {
	lastIndex := follower.getUnloadedIndex()
	for limit := r.findLastLoadable(follower); lastIndex < limit && r.log.getRecordLocation(lastIndex+1).Position < endPosition; {
		lastIndex++
	}
	return r.startLoadUpTo(follower, lastIndex)
}

func (r *Replica) startLoadUpTo(follower *Follower, lastIndex uint64) Load {
	load := Load{host: r.host, follower: follower, firstIndex: follower.getUnloadedIndex()}
	for index := load.firstIndex; index <= min(lastIndex, r.log.appliedIndex); index++ {
		load.Locations = append(load.Locations, r.log.getRecordLocation(index))
		load.payloadSizes = append(load.payloadSizes, r.log.countBytes(index-1, index))
		load.entries = append(load.entries, r.log.getEntry(index))
	}
	follower.loading, follower.fedFromDisk, follower.lastLoadIndex = true, true, load.firstIndex
	return load
}

// ReadRecords reads Locations through the Host, and calls SetRecords.
func (l Load) ReadRecords() { l.host.ReadRecords(l.Locations, l.SetRecords) }

// SetRecords takes the records at Locations. If records is nil, the follower gets a snapshot.
func (l Load) SetRecords(records [][]byte) {
	follower := l.follower
	follower.loading = false
	isNext := follower.getUnloadedIndex() == l.firstIndex
	if records == nil {
		if follower.state == streaming && isNext {
			follower.changeState(awaitingSnapshot)
		}
		return
	}
	for index, record := range records {
		l.entries[index].Data = record[len(record)-l.payloadSizes[index]:]
	}
	if isNext && follower.hasLoadedEntries() {
		follower.loaded = slices.Concat(follower.loaded, l.entries)
	} else {
		follower.loaded, follower.loadedIndex = l.entries, l.firstIndex
	}
}
