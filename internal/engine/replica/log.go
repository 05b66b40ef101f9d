package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/fifo"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// maxLogEntries bounds the applied entries that a replica can still send. A follower that needs an
// older one receives a snapshot.
const maxLogEntries = 1 << 18

// entryInfo locates an entry. It has no pointers, so the garbage collector does not scan the log.
type entryInfo struct {
	term            uint64
	position        uint64 // Of the entry's WAL record, which ends with the payload.
	cumulativeBytes uint64 // Sum of the payload sizes up to and including this entry.
	recordBytes     uint32
	entryType       raftpb.EntryType
}

// entryLog is a replica's Raft log, and the raft.Storage over it. It includes entries that are not
// yet durable: the replica withholds every message that would promise them.
type entryLog struct {
	baseIndex    uint64      // Index of entries[0], of which only term and cumulativeBytes are valid.
	entries      []entryInfo // Never empty.
	entryMemory  []entryInfo // The array that entries moves through as it is compacted.
	appliedIndex uint64      // Invariant: baseIndex <= appliedIndex <= getLastIndex().
	unapplied    []Entry     // Those above appliedIndex, each with a reference to its Buffer.
	// hiddenCount is the number of last entries that raft is being given, and so must not find in its storage yet.
	hiddenCount uint64

	term, vote    uint64
	configuration Configuration // At appliedIndex.
	terms         termHistory   // Up to appliedIndex.
}

func (l *entryLog) reset(index, term uint64) {
	l.baseIndex, l.appliedIndex = index, index
	l.entries, l.unapplied = []entryInfo{{term: term}}, nil
	l.terms = termHistory{{Term: term, Index: index}}
}

func (l *entryLog) resetToSnapshot(snapshot *Snapshot) {
	l.reset(snapshot.Index, snapshot.Term)
	l.configuration, l.terms = snapshot.Configuration, snapshot.terms
}

// contradicts reports whether the entry at position.Index, which is at most the last index, cannot have position.Term.
// Term 0 stands for an unknown term.
func (l *entryLog) contradicts(position Position) bool {
	if term := l.findTerm(position.Index); term != 0 || position.Term == 0 {
		return position.Term != 0 && position.Term != term
	}
	return l.terms.contradicts(position)
}

// findTerm returns the term of the entry at index, even a compacted one, or 0 if it is not known.
func (l *entryLog) findTerm(index uint64) uint64 {
	if index < l.baseIndex {
		return l.terms.findTerm(index)
	}
	term, _ := l.Term(index)
	return term
}

func (l *entryLog) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) - 1 }

func (l *entryLog) getInfo(index uint64) *entryInfo { return &l.entries[index-l.baseIndex] }

// countBytes returns the payload size of the entries in (after, through] that the log still has.
func (l *entryLog) countBytes(after, through uint64) int {
	after = max(after, l.baseIndex)
	if through <= after {
		return 0
	}
	return int(l.getInfo(through).cumulativeBytes - l.getInfo(after).cumulativeBytes)
}

func (l *entryLog) getRecordLocation(index uint64) wal.Location {
	info := l.getInfo(index)
	return wal.Location{Position: info.position, Length: info.recordBytes}
}

func (l *entryLog) getPayloadLocation(index uint64) wal.Location {
	location, size := l.getRecordLocation(index), l.countBytes(index-1, index)
	return location.Slice(int(location.Length)-size, size)
}

// putEntry stores entry at index. An entry of another term there is discarded with all after it.
func (l *entryLog) putEntry(index uint64, entry Entry, location wal.Location) {
	lastIndex := l.getLastIndex()
	if index <= l.appliedIndex || index > lastIndex+1 {
		panic(fmt.Sprintf("entry index=%d is outside (appliedIndex=%d, lastIndex+1=%d]", index, l.appliedIndex, lastIndex+1))
	}
	if index <= lastIndex && l.getInfo(index).term == entry.Term {
		info := l.getInfo(index)
		info.position, info.recordBytes = location.Position, location.Length
		return
	}
	l.entries = l.entries[:index-l.baseIndex]
	if len(l.entries) == cap(l.entries) {
		l.moveEntriesToFront()
	}
	l.entries = append(l.entries, entryInfo{
		term:            entry.Term,
		position:        location.Position,
		cumulativeBytes: l.getInfo(index-1).cumulativeBytes + uint64(len(entry.Data)),
		recordBytes:     location.Length,
		entryType:       entry.Type,
	})
	entry.Buffer.Retain()
	l.unapplied = append(l.unapplied[:index-l.appliedIndex-1], entry)
}

// moveEntriesToFront makes room after entries. It allocates only if their number has changed much.
func (l *entryLog) moveEntriesToFront() {
	if count, capacity := len(l.entries), cap(l.entryMemory); capacity <= count+count/8 || capacity > 4*count {
		l.entryMemory = make([]entryInfo, count+count/2+1)
	}
	l.entries = append(l.entryMemory[:0], l.entries...)
}

// getEntry returns the entry at index, with its payload if it is unapplied.
func (l *entryLog) getEntry(index uint64) Entry {
	info := l.getInfo(index)
	entry := Entry{Term: info.term, Type: info.entryType}
	if index > l.appliedIndex {
		entry = l.unapplied[index-l.appliedIndex-1]
	}
	return entry
}

// listUnappliedThrough returns the unapplied entries up to index, which may exceed the log.
func (l *entryLog) listUnappliedThrough(index uint64) []Entry {
	return l.unapplied[:min(max(index, l.appliedIndex), l.getLastIndex())-l.appliedIndex]
}

// takeNextToApply advances appliedIndex and returns the entry there. The caller releases its Buffer.
func (l *entryLog) takeNextToApply() Entry {
	entry := fifo.PopFirst(&l.unapplied)
	l.appliedIndex++
	l.terms = l.terms.extendTo(Position{Term: entry.Term, Index: l.appliedIndex})
	return entry
}

// compact forgets the applied entries whose records start below firstPosition, or that exceed maxLogEntries.
func (l *entryLog) compact(firstPosition uint64) {
	for l.baseIndex < l.appliedIndex && (len(l.entries) > maxLogEntries || l.entries[1].position < firstPosition) {
		l.entries = l.entries[1:]
		l.baseIndex++
	}
}

// InitialState implements raft.Storage.
func (l *entryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.appliedIndex)}, l.configuration.convertToRaft(), nil
}

// Entries implements raft.Storage. The entries have no payloads, so it never reads the disk.
func (l *entryLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	count := int(high - low)
	if maxSize == 0 {
		count = min(count, 1)
	}
	return makeStubs(low, count, func(position int) (uint64, raftpb.EntryType) {
		info := l.getInfo(low + uint64(position))
		return info.term, info.entryType
	}), nil
}

// Term implements raft.Storage.
func (l *entryLog) Term(index uint64) (uint64, error) {
	if index < l.baseIndex {
		return 0, raft.ErrCompacted
	}
	if index > l.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return l.getInfo(index).term, nil
}

// LastIndex implements raft.Storage.
func (l *entryLog) LastIndex() (uint64, error) { return l.getLastIndex() - l.hiddenCount, nil }

// FirstIndex implements raft.Storage.
func (l *entryLog) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// Snapshot implements raft.Storage. The replica sends snapshots itself.
func (l *entryLog) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
