package replica

import (
	"cmp"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// A replay that is followed by the entries that commit meanwhile must outrun the log, with what the log leaves of the
// leader's disk. So the leader sends those entries at once, from memory and out of order, and the follower keeps them in
// its reorderBuffer. The replay or snapshot then covers a fixed gap, and ends at any rate. See journal/out-of-order-catch-up.md.

// outOfOrderContext is the Context of an out-of-order MsgApp.
var outOfOrderContext = []byte{1}

// outOfOrderStream is a leader's view of a follower's reorderBuffer.
type outOfOrderStream struct {
	isRunning bool
	// The entries above confirmedIndex, up to sentIndex, are in flight.
	confirmedIndex, sentIndex uint64

	// As of the last MsgHeartbeatResp. No entry from firstIndex to lastIndex is sent in order, unless firstIndex is 0.
	firstIndex, lastIndex uint64
	payloadBytes          int
	hasResponse           bool
}

// IsOutOfOrderAppend reports whether m has committed entries that need not continue its receiver's log.
func (m *Message) IsOutOfOrderAppend() bool { return m.Type == raftpb.MsgApp && len(m.Context) > 0 }

func (s *outOfOrderStream) recordResponse(response *Message) {
	s.firstIndex, s.lastIndex, s.payloadBytes = response.HintIndex, response.Index, int(response.Commit)
	s.confirmedIndex, s.hasResponse = max(s.confirmedIndex, response.Index), true
}

// isBuffered reports whether the follower will add the entry at index to its log by itself.
func (s *outOfOrderStream) isBuffered(index uint64) bool {
	return s.firstIndex != 0 && index >= s.firstIndex && index <= s.lastIndex
}

// IsReceivingOutOfOrder reports whether the follower is sent each entry as it commits, although it lacks earlier ones.
func (f *Follower) IsReceivingOutOfOrder() bool { return f.stream.isRunning }

// HasBufferedEntries reports whether the follower has entries that its log has not reached.
func (f *Follower) HasBufferedEntries() bool { return f.stream.payloadBytes > 0 }

// CountMissingBytes returns the payload that follower has neither acknowledged nor buffered.
func (r *Replica) CountMissingBytes(follower *Follower) int {
	return max(r.CountBytesAfter(cmp.Or(follower.matchIndex, follower.assumedIndex))-follower.stream.payloadBytes, 0)
}

// findGapEnd returns the last entry that the follower's replay has to send before it reaches buffered ones.
func (r *Replica) findGapEnd(follower *Follower) uint64 {
	if s := &follower.stream; s.firstIndex != 0 && follower.nextIndex <= s.lastIndex {
		return min(max(s.firstIndex, follower.nextIndex)-1, r.log.getLastIndex())
	}
	return r.log.getLastIndex()
}

// StartOutOfOrder makes SendOutOfOrder send follower the entries that commit from now on, or those after its buffer if
// they lie in the WAL's cache, which begins at cacheStart. It has no effect before the follower has described its buffer,
// nor while earlier entries are in flight, so a disk that is slower than the log gets no more than its window.
func (r *Replica) StartOutOfOrder(follower *Follower, cacheStart uint64) {
	s, previousIndex := &follower.stream, r.log.appliedIndex
	if s.isRunning || !s.hasResponse || r.CountOutOfOrderBytes(follower) > 0 {
		return
	}
	if s.payloadBytes > 0 && r.findPinnedPosition(s.lastIndex+1, cacheStart) != math.MaxUint64 {
		previousIndex = min(previousIndex, s.lastIndex)
	}
	s.isRunning, s.confirmedIndex, s.sentIndex = true, previousIndex, previousIndex
}

// CountOutOfOrderBytes returns the payload that is in flight to follower out of order.
func (r *Replica) CountOutOfOrderBytes(follower *Follower) int {
	return r.log.countBytes(max(follower.stream.confirmedIndex, follower.matchIndex), follower.stream.sentIndex)
}

// GetOutOfOrderPosition returns the position from which SendOutOfOrder needs the WAL in memory, or math.MaxUint64.
func (r *Replica) GetOutOfOrderPosition(follower *Follower) uint64 {
	if !follower.stream.isRunning {
		return math.MaxUint64
	}
	return r.findPinnedPosition(min(follower.stream.sentIndex+1, r.log.getLastIndex()), 0)
}

// SendOutOfOrder sends follower committed entries until their payload reaches budgetBytes, and returns that payload's
// size. The stream ends once the replay has passed it, or its next entry has left memory.
func (r *Replica) SendOutOfOrder(follower *Follower, budgetBytes int) (sentBytes int) {
	s := &follower.stream
	s.isRunning = s.isRunning && s.sentIndex >= r.log.baseIndex && (follower.state != streaming || follower.nextIndex <= s.sentIndex)
	for s.isRunning && s.sentIndex < r.log.appliedIndex && sentBytes < budgetBytes {
		lastIndex := r.findMessageEnd(s.sentIndex+1, min(budgetBytes-sentBytes, maxMessageBytes))
		entries := r.takeCachedEntries(s.sentIndex+1, min(lastIndex, r.log.appliedIndex))
		sentBytes += r.log.countBytes(s.sentIndex, s.sentIndex+uint64(len(entries)))
		r.sendEntriesAfter(follower, s.sentIndex, entries, outOfOrderContext)
		s.isRunning, s.sentIndex = len(entries) > 0, s.sentIndex+uint64(len(entries))
	}
	return sentBytes
}

// probeOutOfOrder makes the follower confirm the entries that were lost on their way, so that they leave its window.
func (r *Replica) probeOutOfOrder(follower *Follower) {
	if s := &follower.stream; r.CountOutOfOrderBytes(follower) > 0 && s.sentIndex >= r.log.baseIndex {
		r.sendEntriesAfter(follower, s.sentIndex, nil, outOfOrderContext)
	}
}
