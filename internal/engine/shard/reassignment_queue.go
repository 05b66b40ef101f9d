package shard

import (
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// maxPausedBytes bounds the payloads that a Reassignment keeps in memory, and applies while all loops are paused.
	maxPausedBytes = 4 << 20
	// backlogStepBytes is what one event of the target's loop applies, unless a single entry is larger.
	backlogStepBytes = 1 << 20
	// maxQueuedEntryCount bounds the memory of the queue without its payloads, at 16 MiB.
	maxQueuedEntryCount = 1 << 18
	// The queue may keep WAL segments in 1/queuedSpaceDivisor of the free space.
	queuedSpaceDivisor = 8
)

// entryQueue has the entries that the source of a Reassignment has applied after snapshotIndex and appliedIndex, while
// isQueueComplete: first those of backlog, and then those of queue.
type entryQueue struct {
	// The source's loop owns the following.
	queue           []queuedEntry
	queuedBytes     int
	isQueueComplete bool

	// The target's loop owns the following.
	backlog       []queuedEntry
	hasReadFailed bool
}

type queuedEntry struct {
	index, term  uint64
	location     wal.Location // Of the record that ends with the payload.
	payloadBytes int
	payload      []byte // Set within the first maxPausedBytes of the queue.
}

// queueEntry runs on the source's loop.
func (q *entryQueue) queueEntry(index uint64, entry replica.Entry, location wal.Location) {
	if !q.isQueueComplete || len(q.queue) == maxQueuedEntryCount {
		q.discardQueue()
		return
	}
	queued := queuedEntry{index: index, term: entry.Term, location: location, payloadBytes: len(entry.Data)}
	if q.queuedBytes += len(entry.Data); q.queuedBytes <= maxPausedBytes {
		queued.payload = slices.Clone(entry.Data)
	}
	q.queue = append(q.queue, queued)
}

func (q *entryQueue) discardQueue() { q.queue, q.queuedBytes, q.isQueueComplete = nil, 0, false }

func (q *entryQueue) findQueuePosition() (position uint64) {
	position = math.MaxUint64
	for _, entries := range [][]queuedEntry{q.backlog, q.queue} {
		for index := range entries {
			position = min(position, entries[index].location.Position)
		}
	}
	return position
}

// limitQueue discards the queue after a gap, or if it keeps too much of the WAL.
func (r *Reassignment) limitQueue() {
	endPosition := r.Shard.wal.GetEndPosition()
	keptBytes := endPosition - min(r.findQueuePosition(), endPosition)
	if r.hasReadFailed || keptBytes > r.Shard.disk.GetSpace().FreeBytes/queuedSpaceDivisor {
		r.discardQueue()
		r.backlog, r.hasReadFailed = nil, false
	}
}

// applyQueue reports whether the target has applied all that the source has. It leaves a large queue to the target's loop.
func (r *Reassignment) applyQueue() (isApplied bool) {
	entries, isSmall := r.queue, r.queuedBytes <= maxPausedBytes
	r.queue, r.queuedBytes = nil, 0
	if !isSmall {
		r.backlog = entries
		r.Shard.loop.Post(func() { r.readBacklog(entries) })
		return false
	}
	for _, entry := range entries {
		r.applyEntry(entry, entry.payload)
	}
	return true
}

func (r *Reassignment) applyEntry(entry queuedEntry, payload []byte) {
	r.State.Apply(r.indexes, entry.index, entry.term, payload, nil, entry.location)
	r.appliedIndex = entry.index
}

// hasBacklog reports whether entries, which is not empty, is still the backlog.
func (q *entryQueue) hasBacklog(entries []queuedEntry) bool {
	return len(q.backlog) > 0 && q.backlog[0].index == entries[0].index
}

// readBacklog applies entries from the WAL in steps, on the target's loop, for as long as they are the backlog.
func (r *Reassignment) readBacklog(entries []queuedEntry) {
	if !r.hasBacklog(entries) {
		return
	}
	if r.Shard.disk.IsCheckpointBehind() {
		r.Shard.loop.After(TickPeriod, func() { r.readBacklog(entries) })
		return
	}
	r.ReadRecords(listStepLocations(entries), func(records [][]byte) {
		if !r.hasBacklog(entries) {
			return
		}
		for index, record := range records {
			r.applyEntry(entries[index], record[len(record)-entries[index].payloadBytes:])
		}
		switch r.backlog = entries[len(records):]; {
		case records == nil:
			r.backlog, r.hasReadFailed = nil, true
		case len(r.backlog) > 0:
			r.readBacklog(r.backlog)
		default:
			r.backlog = nil
			r.requestAdvance()
		}
	})
}

// listStepLocations returns the ascending locations of the first entries. A checkpoint can have written one again.
func listStepLocations(entries []queuedEntry) (locations []wal.Location) {
	sizeBytes := 0
	for index, entry := range entries {
		sizeBytes += int(entry.location.Length)
		if index > 0 && (sizeBytes > backlogStepBytes || entry.location.Position < locations[index-1].End()) {
			break
		}
		locations = append(locations, entry.location)
	}
	return locations
}
