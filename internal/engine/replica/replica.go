// Package replica runs one member of a Raft group on etcd raft. It has no I/O and no clock.
//
// Raft decides elections, log matching, commitment, membership and read rounds, but never sees a
// payload: its entries are stubs. The replica keeps the payloads, writes them to the WAL, and builds
// the leader's append messages itself, so that its host can pace each follower and feed it from disk.
//
// An entry is reported to raft as stored at once, so a leader applies what two followers have
// synced while its own disk is slow. Every message that promises durability (acknowledgments, the
// leader's own included, votes and vote requests) is withheld until the WAL has synced all that the
// replica wrote before it.
package replica

import (
	"fmt"
	"math"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Host connects a replica to its node. Its methods must not call the replica's mutating methods.
type Host interface {
	// AppendRecord writes a WAL record that ends with header and payload, for Replay. buffer is as in an Entry.
	AppendRecord(header, payload []byte, buffer *bufferpool.Buffer) wal.Location
	// ReadCached copies a range of the WAL if it is in memory.
	ReadCached(location wal.Location, destination []byte) bool
	// ReadRecords reads whole WAL records, and calls done later, with nil if they cannot be read.
	ReadRecords(locations []wal.Location, done func(records [][]byte))
	// ReadBlocking reads a range of the WAL without verifying it. Only Replay calls it.
	ReadBlocking(location wal.Location) ([]byte, error)
	// FindBody returns the first range of payload that ApplyEntry does not read, or an empty one at its end. payload is
	// that of a normal entry, or what follows such a range in it.
	FindBody(payload []byte) (start, end int)
	// SendMessage sends message. It retains only the payloads.
	SendMessage(message *Message)
	// ApplyEntry applies a committed payload, and does not retain it. location is that of its WAL record, which ends with it.
	ApplyEntry(index uint64, entry Entry, location wal.Location)
	// InstallSnapshot replaces the applied state by the State of a Snapshot.
	InstallSnapshot(state []byte)
	// HandleProgress reports that the durable index of a replica, possibly this leader, has risen.
	HandleProgress(replicaID, previousIndex, durableIndex uint64)
}

// Options configures a replica.
type Options struct {
	GroupID uint32
	Host    Host
	Random  *rand.Rand
}

// heldMessage is sent once the WAL is durable up to position.
type heldMessage struct {
	position uint64
	message  Message
}

// Replica is one member of a group. It is not safe for concurrent use.
type Replica struct {
	groupID uint32
	id      uint64
	host    Host
	random  *rand.Rand
	node    *raft.RawNode // Nil before Start, and after a divergence.
	log     entryLog

	lag         raftLag
	isReplaying bool // Raft is storing entries that the replica has written and acknowledged.

	role     raft.StateType
	leaderID uint64
	timer    electionTimer

	// neededIndex is the lowest index that a member needs from the log, as of the last heartbeat, or 0.
	neededIndex uint64

	floor      Position
	divergence *Divergence

	// The payloads of the entries that raft is about to store, from incomingIndex.
	incoming      []Entry
	incomingIndex uint64

	writtenPosition uint64 // End of the replica's last WAL record.
	replayPosition  uint64 // Replay ignores the records below it.
	held            []heldMessage
	outgoing        Message // Scratch space of sendMessage.
	outgoingEntries []Entry // Scratch space of takeEntries.
	header          []byte  // Scratch space for WAL records.
	// hasReplayedRewrite makes the next checkpoint write all unapplied entries again. A crash can cut an earlier
	// rewrite short, which leaves the first of them at a higher position than those that follow it.
	hasReplayedRewrite bool
	replayedParts      []byte // Of the split snapshot that Replay is reading.

	reorder reorderBuffer
	// drainedLocation is the WAL record of the buffered entry that is being added to the log, or zero.
	drainedLocation wal.Location

	// Leader state, valid for log.term.
	followers      []*Follower // Sorted by ID.
	termStartIndex uint64
	durableIndex   uint64
	changeIndex    uint64 // No configuration change is above it.
	reads          readRounds
	isTransferring bool
}

// New returns a replica with an empty log. With voters it is a founding member of its group;
// without, it waits for a snapshot.
func New(options Options, replicaID uint64, voters []uint64) *Replica {
	r := &Replica{groupID: options.GroupID, id: replicaID, host: options.Host, random: options.Random}
	r.log.reset(0, 0)
	if len(voters) > 0 {
		// Index 1 is not an entry, so every later member needs a snapshot, which carries the configuration.
		r.log.reset(1, 1)
		r.log.term, r.log.configuration = 1, Configuration{Voters: voters}
	}
	return r
}

// Start ends replay, and lets the replica take part in its group.
func (r *Replica) Start() {
	r.node, r.lag = r.newRawNode(), raftLag{}
	r.timer.restart(r.random)
}

func (r *Replica) newRawNode() *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		ElectionTick:              (electionTicks + HeartbeatTicks - 1) / HeartbeatTicks,
		HeartbeatTick:             1,
		Storage:                   &r.log,
		Applied:                   r.log.appliedIndex,
		AsyncStorageWrites:        true,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           1, // Raft's own append messages are discarded, so it builds as few as it can.
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    panicLogger{},
	})
	if err != nil {
		panic(fmt.Sprintf("group %d: create raft node: %v", r.groupID, err))
	}
	return node
}

// GetID returns the replica ID.
func (r *Replica) GetID() uint64 { return r.id }

// IsStarted reports whether Start has been called, and the replica has not diverged since.
func (r *Replica) IsStarted() bool { return r.node != nil }

// IsLeader reports whether the replica leads its current term.
func (r *Replica) IsLeader() bool { return r.role == raft.StateLeader }

// IsCandidate reports whether the replica has requested votes in its current term.
func (r *Replica) IsCandidate() bool { return r.role == raft.StateCandidate }

// HasAppliedInheritedLog reports whether the replica leads and has applied every entry of earlier terms.
func (r *Replica) HasAppliedInheritedLog() bool {
	return r.IsLeader() && r.log.appliedIndex >= r.termStartIndex
}

// HasAppliedCurrentTerm reports whether the replica has a leader, and has applied an entry of its term.
func (r *Replica) HasAppliedCurrentTerm() bool {
	return r.leaderID != 0 && r.log.getInfo(r.log.appliedIndex).term == r.log.term
}

// GetLeaderID returns the ID of the leader, or 0 if none is known.
func (r *Replica) GetLeaderID() uint64 { return r.leaderID }

// GetTerm returns the current term.
func (r *Replica) GetTerm() uint64 { return r.log.term }

// GetLastIndex returns the index of the last entry.
func (r *Replica) GetLastIndex() uint64 { return r.log.getLastIndex() }

// GetAppliedIndex returns the index of the last applied entry, which is also the commit index.
func (r *Replica) GetAppliedIndex() uint64 { return r.log.appliedIndex }

// CountHeldMessages returns the number of messages that wait for the WAL.
func (r *Replica) CountHeldMessages() int { return len(r.held) }

// GetConfiguration returns the applied configuration.
func (r *Replica) GetConfiguration() Configuration { return r.log.configuration }

// Propose appends an entry at GetLastIndex()+1 with the fields Data, Buffer and Decoded of an Entry.
// The replica must be the leader, and must not be transferring its role.
func (r *Replica) Propose(payload []byte, buffer *bufferpool.Buffer, decoded any) {
	entry := Entry{Term: r.log.term, Data: payload, Buffer: buffer, Decoded: decoded}
	if r.isSteadyLeader() {
		r.appendSteadily(r.log.appliedIndex, entry)
		return
	}
	r.catchUpRaft()
	r.incoming, r.incomingIndex = []Entry{entry}, r.log.getLastIndex()+1
	if err := r.getRaft().Propose(nil); err != nil {
		panic(fmt.Sprintf("group %d: propose in term %d: %v", r.groupID, r.log.term, err))
	}
	r.processReady()
}

// Step handles a message other than MsgSnap that has passed VerifyHistory, and may modify it. It fails, wrapping
// vfs.ErrCorrupt, if a leader holds an acknowledgment of an entry that this replica has lost.
func (r *Replica) Step(message *Message) error {
	if r.isBarredByFloor(message) || r.isYieldedGrant(message) {
		return nil
	}
	if message.Type == raftpb.MsgHeartbeat && message.LogTerm != 0 && message.LogTerm != r.log.findTerm(message.Commit) {
		message.Commit = 0 // An earlier boot acknowledged that entry.
	}
	if message.Type == raftpb.MsgHeartbeat && message.Term >= r.log.term && message.Commit > r.log.getLastIndex() {
		return fmt.Errorf("%w: group %d: the leader holds an acknowledgment of index %d, but the log ends at %d",
			vfs.ErrCorrupt, r.groupID, message.Commit, r.log.getLastIndex())
	}
	if r.IsLeader() && message.Term == r.log.term && !r.recordResponse(message) {
		return nil
	}
	if !message.IsOutOfOrderAppend() || message.Index <= r.log.getLastIndex() {
		r.deliverMessage(message)
	} else if message.Term == r.log.term && message.From == r.leaderID {
		r.bufferEntries(message)
	}
	r.observeMessage(message)
	return nil
}

func (r *Replica) deliverMessage(message *Message) {
	if r.stepSteadily(message) {
		return
	}
	r.catchUpRaft()
	r.learnCommitFromCandidate(message)
	r.incoming, r.incomingIndex = message.Entries, message.Index+1
	r.stepRaft(message.convertToRaft())
	r.processReady()
}

// stepRaft ignores the error, which only reports a response from a replica that has been removed.
func (r *Replica) stepRaft(message *raftpb.Message) { _ = r.getRaft().Step(message) }

// ReleaseMessages sends the messages that were waiting for the WAL to reach durablePosition.
func (r *Replica) ReleaseMessages(durablePosition uint64) {
	r.reorder.advanceDurableIndex(durablePosition, r.writtenPosition)
	for len(r.held) > 0 && r.held[0].position <= durablePosition {
		message := fifo.PopFirst(&r.held).message
		if len(r.held) > 0 && r.held[0].position <= durablePosition && supersedes(&r.held[0].message, &message) {
			continue
		}
		if message.To != r.id {
			r.sendMessage(message)
			continue
		}
		if message.Type == raftpb.MsgAppResp && r.IsLeader() && message.Term == r.log.term {
			r.host.HandleProgress(r.id, r.durableIndex, message.Index)
			r.durableIndex = message.Index
		}
		r.deliverMessage(&message)
	}
}

// sendMessage sends message without allocating a copy of it.
func (r *Replica) sendMessage(message Message) {
	r.outgoing = message
	r.host.SendMessage(&r.outgoing)
	r.outgoing.Entries = nil
}

// supersedes reports whether the acknowledgment later makes the acknowledgment earlier redundant.
func supersedes(later, earlier *Message) bool {
	return later.Type == raftpb.MsgAppResp && earlier.Type == raftpb.MsgAppResp && later.To == earlier.To &&
		later.Term == earlier.Term && later.Reject == earlier.Reject && (later.Reject || later.Index >= earlier.Index)
}

// maxHeldMessages bounds the messages that wait for a stalled disk. Further ones are lost.
const maxHeldMessages = 1 << 14

func (r *Replica) holdMessage(message Message) {
	next := heldMessage{position: r.writtenPosition, message: message}
	if next.message.Type == raftpb.MsgAppResp && !next.message.Reject {
		next.message.LogTerm = r.log.findTerm(next.message.Index)
	}
	last := len(r.held) - 1
	// At the bound, an acknowledgment replaces an earlier one even if that delays it.
	if last >= 0 && (r.held[last].position == next.position || last >= maxHeldMessages/2) && supersedes(&next.message, &r.held[last].message) {
		r.held[last] = next
	} else if last < maxHeldMessages {
		r.held = append(r.held, next)
	}
}

// processReady carries out all that raft has decided.
func (r *Replica) processReady() {
	for r.getRaft().HasReady() {
		ready := r.getRaft().Ready()
		// The storage write comes first, because a vote request of the same Ready must wait for it.
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgStorageAppend && !r.isReplaying {
				r.writeToLog(message)
			}
		}
		if ready.SoftState != nil {
			r.changeRole(ready.SoftState)
		}
		r.reads.confirm(ready.ReadStates)
		for _, message := range ready.Messages {
			r.routeMessage(message)
		}
	}
	r.incoming = nil
	r.isTransferring = r.IsLeader() && r.getRaft().BasicStatus().LeadTransferee != raft.None
}

func (r *Replica) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		for _, response := range message.Responses {
			if response.GetType() == raftpb.MsgStorageAppendResp {
				r.stepRaft(response)
			} else if !r.isReplaying {
				r.holdMessage(convertFromRaft(r.groupID, response))
			}
		}
	case raftpb.MsgStorageApply:
		r.applyThrough(message.Entries[len(message.Entries)-1].GetIndex())
		r.stepRaft(message.Responses[0])
	case raftpb.MsgVote:
		// Raft would send it before the candidate's term is durable. After a crash the candidate
		// could then win the same term twice, and write different entries at one index and term.
		r.holdMessage(convertFromRaft(r.groupID, message))
	case raftpb.MsgApp: // SendEntries builds these.
	default:
		converted := convertFromRaft(r.groupID, message)
		switch converted.Type {
		case raftpb.MsgHeartbeat:
			r.describeCommit(&converted)
			r.updateNeededIndex()
			converted.HintIndex = r.neededIndex
		case raftpb.MsgHeartbeatResp:
			r.describeBuffer(&converted)
		case raftpb.MsgPreVote:
			converted.Commit, converted.HintIndex = r.log.appliedIndex, r.log.getInfo(r.log.appliedIndex).term
		}
		r.host.SendMessage(&converted)
	}
}

func (r *Replica) changeRole(state *raft.SoftState) {
	r.role, r.leaderID = state.RaftState, state.Lead
	r.followers, r.reads = nil, readRounds{}
	if r.IsLeader() {
		r.timer.failedCount = 0
		r.termStartIndex = r.log.getLastIndex()
		r.changeIndex, r.durableIndex = r.termStartIndex, r.termStartIndex-1
		r.trackFollowers()
		r.inheritNeededIndex()
	}
	if r.IsCandidate() {
		r.timer.waitForElection(r.random)
	}
}

func (r *Replica) applyThrough(commitIndex uint64) {
	for r.log.appliedIndex < commitIndex {
		entry := r.log.takeNextToApply()
		entry.Buffer.Fill()
		if entry.Type != raftpb.EntryNormal {
			entry.Data, entry.Decoded = r.applyChange(entry.Data), nil
		}
		r.host.ApplyEntry(r.log.appliedIndex, entry, r.log.getRecordLocation(r.log.appliedIndex))
		entry.Buffer.Release()
	}
}
