package replica

import (
	"cmp"
	"math"
)

// Any voter can lead next, so each replica keeps the entries that another member lacks. Otherwise a change of leader
// would give a snapshot to every follower that lags behind the successor's last checkpoint.

// findNeededIndex returns the first entry that follower will be sent or has not acknowledged, or 0 if it needs none
// of the log.
func (r *Replica) findNeededIndex(follower *Follower) uint64 {
	index := cmp.Or(follower.matchIndex, follower.assumedIndex) + 1
	switch {
	case follower.snapshot != nil:
		index = follower.snapshot.Index + 1
	case follower.state == awaitingSnapshot:
		return 0
	case index == 1:
		index = r.termStartIndex
	}
	if follower.matchIndex == 0 && follower.snapshot == nil {
		index = min(index, follower.nextIndex)
	}
	if index <= r.log.baseIndex {
		return 0
	}
	return index
}

// updateNeededIndex sets a leader's neededIndex. Its own disk counts too, because it may restart as a follower.
func (r *Replica) updateNeededIndex() {
	r.neededIndex = r.durableIndex + 1
	for _, follower := range r.followers {
		if index := r.findNeededIndex(follower); index != 0 {
			r.neededIndex = min(r.neededIndex, index)
		}
	}
}

// inheritNeededIndex makes a new leader keep, until its followers answer, what the previous leader has asked for.
func (r *Replica) inheritNeededIndex() {
	if r.neededIndex > r.log.baseIndex {
		for _, follower := range r.followers {
			follower.assumedIndex = r.neededIndex - 1
		}
	}
}

// findPinnedPosition returns the WAL position of the entry at index, or math.MaxUint64 if the log does not have that
// entry from minPosition on.
func (r *Replica) findPinnedPosition(index, minPosition uint64) uint64 {
	if index > r.log.baseIndex && index <= r.log.getLastIndex() && r.log.getInfo(index).position >= minPosition {
		return r.log.getInfo(index).position
	}
	return math.MaxUint64
}

// GetPinnedPosition returns the lowest WAL position, not below minPosition, that follower still
// needs, or math.MaxUint64.
func (r *Replica) GetPinnedPosition(follower *Follower, minPosition uint64) uint64 {
	pinned := r.findPinnedPosition(r.findNeededIndex(follower), minPosition)
	if follower.snapshot != nil && follower.snapshot.PinnedPosition >= max(minPosition, 1) {
		return min(pinned, follower.snapshot.PinnedPosition)
	}
	return pinned
}

// GetSuccessorPosition returns the lowest WAL position, not below minPosition, that the replica would send from if it
// became the leader, or math.MaxUint64.
func (r *Replica) GetSuccessorPosition(minPosition uint64) uint64 {
	if r.IsLeader() {
		return math.MaxUint64
	}
	return r.findPinnedPosition(r.neededIndex, minPosition)
}
