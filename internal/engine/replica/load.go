package replica

import (
	"math"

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

// IsLoading reports whether entries are being read for the follower.
func (f *Follower) IsLoading() bool { return f.loading }

// HasPendingLoad reports whether entries are being read for the follower, or have been read and are unsent.
func (f *Follower) HasPendingLoad() bool {
	return f.loading || len(f.loaded) > 0 && f.state == streaming && f.loadedIndex == f.nextIndex
}

// GetLoadPosition returns the WAL position of follower's next entry if that needs a Load, or math.MaxUint64.
// cacheStart is the position from which the WAL is in memory.
func (r *Replica) GetLoadPosition(follower *Follower, cacheStart uint64) uint64 {
	if index := follower.nextIndex; follower.state == streaming && index > r.log.baseIndex && index <= r.log.appliedIndex {
		if position := r.log.getRecordLocation(index).Position; follower.fedFromDisk || position < cacheStart {
			return position
		}
	}
	return math.MaxUint64
}

// StartLoad returns the Load of follower's next entries below endPosition, which must exceed GetLoadPosition.
// The follower must have no pending Load.
func (r *Replica) StartLoad(follower *Follower, endPosition uint64) Load {
	lastIndex := follower.nextIndex
	for lastIndex < r.log.appliedIndex && r.log.getRecordLocation(lastIndex+1).Position < endPosition {
		lastIndex++
	}
	return r.startLoadUpTo(follower, lastIndex)
}

func (r *Replica) startLoadUpTo(follower *Follower, lastIndex uint64) Load {
	load := Load{host: r.host, follower: follower, firstIndex: follower.nextIndex}
	for index := load.firstIndex; index <= min(lastIndex, r.log.appliedIndex); index++ {
		load.Locations = append(load.Locations, r.log.getRecordLocation(index))
		load.payloadSizes = append(load.payloadSizes, r.log.countBytes(index-1, index))
		load.entries = append(load.entries, r.log.getEntry(index))
	}
	follower.loading, follower.fedFromDisk = true, true
	return load
}

// ReadRecords reads Locations through the Host, and calls SetRecords.
func (l Load) ReadRecords() { l.host.ReadRecords(l.Locations, l.SetRecords) }

// SetRecords takes the records at Locations. If records is nil, the follower gets a snapshot.
func (l Load) SetRecords(records [][]byte) {
	follower := l.follower
	follower.loading = false
	if records == nil {
		if follower.state == streaming && follower.nextIndex == l.firstIndex {
			follower.changeState(awaitingSnapshot)
		}
		return
	}
	for index, record := range records {
		l.entries[index].Data = record[len(record)-l.payloadSizes[index]:]
	}
	follower.loaded, follower.loadedIndex = l.entries, l.firstIndex
}
