package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

type followerState uint8

const (
	// streaming: the follower is believed to have, or to be receiving, all entries below nextIndex.
	streaming followerState = iota
	// probing: an empty append checks whether the follower has the entry before nextIndex.
	probing
	// awaitingSnapshot: the follower needs an entry that the log no longer has.
	awaitingSnapshot
)

const (
	probeTicks    = 4   // Between probes of a follower that does not advance.
	snapshotTicks = 20  // Between repeats of a snapshot message.
	AbsenceTicks  = 600 // See IsAbsent.
)

// Follower is a leader's view of another member. Its progress is absolute and belongs to one term.
type Follower struct {
	ID uint64

	state           followerState
	matchIndex      uint64 // Highest index known to be durable there. Invariant: matchIndex < nextIndex.
	nextIndex       uint64
	behind          bool // The last SendEntries left entries unsent.
	silentTicks     int  // Since its last message.
	unansweredTicks int  // Like silentTicks, but MarkUnreachable does not raise it.
	idleTicks       int  // Since its last progress, probe or snapshot message.
	snapshot        *Snapshot

	// assumedIndex is the matchIndex before DiscardProgress, or the previous leader's lowest. It only keeps the WAL pinned.
	assumedIndex uint64

	stream outOfOrderStream

	isReplayAbandoned bool
	hasUsedSnapshot   bool // Since it was last live.
	unsentBytes       int  // At the last AbandonLongReplay, or 0 if the state has changed since.

	fedFromDisk   bool    // Its last entries came from disk.
	loading       bool    // A disk read is running.
	loaded        []Entry // Read from disk, from loadedIndex.
	loadedIndex   uint64
	lastLoadIndex uint64 // The first entry of the last Load.
}

func (f *Follower) changeState(state followerState) {
	f.state, f.idleTicks, f.snapshot, f.loaded, f.behind = state, 0, nil, nil, true
	f.isReplayAbandoned, f.unsentBytes = false, 0
}

// IsReachable reports whether the follower has answered within an election timeout.
func (f *Follower) IsReachable() bool { return f.silentTicks < electionTicks }

// IsAbsent reports whether the follower has been silent for longer than a restart takes.
func (f *Follower) IsAbsent() bool { return f.silentTicks >= AbsenceTicks }

// IsLive reports whether the follower receives each entry as soon as it is proposed.
func (f *Follower) IsLive() bool { return f.state == streaming && !f.behind }

// IsFedFromDisk reports whether the follower is catching up from entries that have left memory.
func (f *Follower) IsFedFromDisk() bool { return f.state == streaming && f.fedFromDisk }

// IsAwaitingSnapshot reports whether the follower is sent a snapshot instead of entries.
func (f *Follower) IsAwaitingSnapshot() bool { return f.state == awaitingSnapshot }

// IsReplayAbandoned reports whether the follower awaits a snapshot because of AbandonLongReplay.
func (f *Follower) IsReplayAbandoned() bool { return f.isReplayAbandoned }

// HasUsedSnapshot reports whether the follower has installed a snapshot, and has not caught up since.
func (f *Follower) HasUsedSnapshot() bool { return f.hasUsedSnapshot }

// NeedsSnapshot reports whether the follower waits for OfferSnapshot.
func (f *Follower) NeedsSnapshot() bool { return f.state == awaitingSnapshot && f.snapshot == nil }

// GetOfferedSnapshot returns the snapshot that the follower is offered, or nil.
func (f *Follower) GetOfferedSnapshot() *Snapshot { return f.snapshot }

// GetDurableIndex returns the highest index that the follower has acknowledged in this term.
func (f *Follower) GetDurableIndex() uint64 { return f.matchIndex }

// GetFollowers returns the other members, sorted by ID, if the replica leads.
func (r *Replica) GetFollowers() []*Follower { return r.followers }

// GetDurableIndex returns the highest index that is durable on the leader's own disk.
func (r *Replica) GetDurableIndex() uint64 { return r.durableIndex }

// GetFollower returns the follower with replicaID, or nil.
func (r *Replica) GetFollower(replicaID uint64) *Follower {
	for _, follower := range r.followers {
		if follower.ID == replicaID {
			return follower
		}
	}
	return nil
}

// IsCurrent reports whether replicaID is this leader, or a live follower that has the whole inherited log.
func (r *Replica) IsCurrent(replicaID uint64) bool {
	follower := r.GetFollower(replicaID)
	return replicaID == r.id || follower != nil && follower.IsLive() && follower.matchIndex >= r.termStartIndex
}

// CountInFlightBytes returns the payload that was sent to follower and is not acknowledged.
func (r *Replica) CountInFlightBytes(follower *Follower) int {
	if follower.state != streaming {
		return 0
	}
	// Until its first acknowledgment, a follower has been sent only this term's entries.
	if follower.matchIndex == 0 {
		return r.log.countBytes(r.termStartIndex, follower.nextIndex-1)
	}
	return r.log.countBytes(follower.matchIndex, follower.nextIndex-1)
}

// CountBytesAfter returns the payload of the retained entries above index.
func (r *Replica) CountBytesAfter(index uint64) int {
	return r.log.countBytes(index, r.log.getLastIndex())
}

// trackFollowers makes the followers match the configuration.
func (r *Replica) trackFollowers() {
	var followers []*Follower
	for _, replicaID := range r.log.configuration.ListMembers() {
		follower := r.GetFollower(replicaID)
		if follower == nil {
			follower = &Follower{ID: replicaID, nextIndex: r.log.getLastIndex()}
			if r.log.getLastIndex() > r.termStartIndex {
				follower.changeState(probing)
			}
		}
		followers = append(followers, follower)
	}
	r.followers = slices.DeleteFunc(followers, func(f *Follower) bool { return f.ID == r.id })
}

// MarkUnreachable stops sending entries to follower until it answers again.
func (r *Replica) MarkUnreachable(follower *Follower) {
	follower.silentTicks = max(follower.silentTicks, electionTicks)
	follower.stream = outOfOrderStream{}
	follower.changeState(probing)
}

func (r *Replica) tickFollowers() {
	for _, follower := range r.followers {
		follower.silentTicks++
		follower.unansweredTicks++
		follower.idleTicks++
		r.probeOutOfOrder(follower)
		switch {
		case !follower.IsReachable():
			r.MarkUnreachable(follower)
		case follower.state == awaitingSnapshot:
			if follower.snapshot != nil && follower.idleTicks >= snapshotTicks {
				r.sendSnapshot(follower)
			}
		case follower.state == streaming && follower.matchIndex+1 == follower.nextIndex:
			follower.idleTicks = 0
		case follower.idleTicks >= probeTicks:
			r.sendProbe(follower) // The answer reveals a lost append or acknowledgment.
		}
	}
}

// recordResponse updates the sender's progress from a message of the leader's term, and reports
// whether raft must see the message too.
func (r *Replica) recordResponse(message *Message) bool {
	follower := r.GetFollower(message.From)
	if follower == nil || message.Type != raftpb.MsgAppResp && message.Type != raftpb.MsgHeartbeatResp {
		return true
	}
	wasReachable := follower.IsReachable()
	follower.silentTicks, follower.unansweredTicks = 0, 0
	switch {
	case message.Type == raftpb.MsgHeartbeatResp:
		if follower.stream.recordResponse(message); !wasReachable {
			r.sendProbe(follower)
		}
	case message.Reject:
		r.handleRejection(follower, message)
		return false
	case r.contradictsLog(message): // The next probe shows the follower that it has diverged.
		follower.changeState(probing)
		follower.nextIndex = max(min(message.Index, r.log.getLastIndex()), follower.matchIndex) + 1
		return false
	default:
		r.handleAcknowledgment(follower, message.Index)
	}
	return true
}

func (r *Replica) handleAcknowledgment(follower *Follower, index uint64) {
	// An earlier leader's snapshot, and the buffered entries after it, can have brought the follower within the log.
	hasReachedLog := follower.state == awaitingSnapshot && follower.nextIndex <= r.log.baseIndex && index >= r.log.baseIndex
	if index > follower.matchIndex {
		if follower.IsLive() {
			r.host.HandleProgress(follower.ID, follower.matchIndex, index)
		}
		follower.matchIndex, follower.nextIndex = index, max(follower.nextIndex, index+1)
		if follower.state == streaming {
			follower.idleTicks = 0
		}
	}
	probeSucceeded := follower.state == probing && index+1 == follower.nextIndex
	snapshotEnded := hasReachedLog || follower.snapshot != nil && index >= follower.snapshot.Index
	if probeSucceeded || snapshotEnded {
		follower.changeState(streaming)
		follower.nextIndex, follower.hasUsedSnapshot = follower.matchIndex+1, follower.hasUsedSnapshot || snapshotEnded
	}
}

func (r *Replica) handleRejection(follower *Follower, message *Message) {
	if follower.state == probing && message.Index == follower.matchIndex && message.Index+1 == follower.nextIndex {
		follower.matchIndex = 0 // It has lost an entry that it acknowledged.
	}
	isStale := message.Index <= follower.matchIndex || follower.state == probing && message.Index+1 != follower.nextIndex
	if isStale || follower.state == awaitingSnapshot {
		return
	}
	// The logs cannot match at an index whose term here is above the follower's term at the hint.
	index := min(message.HintIndex, message.Index-1)
	for index > follower.matchIndex && index >= r.log.baseIndex && r.log.getInfo(index).term > message.LogTerm {
		index--
	}
	follower.changeState(probing)
	follower.nextIndex = max(index, follower.matchIndex) + 1
	r.sendProbe(follower)
}
