package replica

import (
	"cmp"
	"slices"
	"unsafe"
)

func (l *entryLog) getMemoryBytes() int { return cap(l.entryMemory) * int(unsafe.Sizeof(entryInfo{})) }

// shrinkMemory frees about a quarter of entryMemory, for which it forgets the oldest applied entries if necessary.
func (l *entryLog) shrinkMemory() {
	capacity := cap(l.entryMemory)
	forgottenCount := min(max(len(l.entries)-max(capacity/2, 1), 0), int(l.appliedIndex-l.baseIndex))
	l.entries, l.baseIndex = l.entries[forgottenCount:], l.baseIndex+uint64(forgottenCount)
	if count := len(l.entries); count+count/2+1 < capacity {
		l.entryMemory = nil
		l.moveEntriesToFront()
	}
}

// GetLogMemoryBytes returns the memory that locates the replica's entries.
func (r *Replica) GetLogMemoryBytes() int { return r.log.getMemoryBytes() }

// ShrinkLogs lowers the GetLogMemoryBytes of replicas by excessBytes in all, the largest first, and each by at most one
// step. It reorders replicas. A follower that needs a forgotten entry receives a snapshot.
func ShrinkLogs(replicas []*Replica, excessBytes int) {
	slices.SortStableFunc(replicas, func(a, b *Replica) int { return cmp.Compare(b.GetLogMemoryBytes(), a.GetLogMemoryBytes()) })
	lastShrunkBytes := 0
	for _, r := range replicas {
		previousBytes := r.GetLogMemoryBytes()
		if excessBytes <= 0 || previousBytes < lastShrunkBytes { // A larger log can shrink again at the next call.
			return
		}
		r.catchUpRaft()
		r.log.shrinkMemory()
		if freedBytes := previousBytes - r.GetLogMemoryBytes(); freedBytes > 0 {
			excessBytes, lastShrunkBytes = excessBytes-freedBytes, max(lastShrunkBytes, r.GetLogMemoryBytes())
		}
	}
}
