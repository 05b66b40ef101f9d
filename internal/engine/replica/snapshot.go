package replica

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Snapshot is a group's state at one index. State names the records and keys, which
// the receiver copies before it installs the snapshot.
type Snapshot struct {
	Index, Term   uint64
	Configuration Configuration
	State         []byte
	// PinnedPosition, if not 0, is the position from which State refers to the sender's WAL. It is not encoded.
	PinnedPosition uint64
	// OmitsState makes the offers carry an empty State, which the receiver fetches instead. It is not encoded.
	OmitsState bool

	terms termHistory
}

func (s *Snapshot) encode(buffer []byte) []byte {
	buffer = s.Configuration.encode(codec.AppendUvarints(buffer, s.Index, s.Term))
	return s.terms.encode(codec.AppendBytes(buffer, s.State))
}

func readSnapshot(reader *codec.Reader) *Snapshot {
	return &Snapshot{Index: reader.ReadUvarint(), Term: reader.ReadUvarint(), Configuration: decodeConfiguration(reader), State: reader.ReadBytes()}
}

func (s *Snapshot) readTerms(reader *codec.Reader) {
	s.terms = decodeTermHistory(reader, Position{Term: s.Term, Index: s.Index})
}

// DecodeSnapshot decodes the Context of a MsgSnap.
func DecodeSnapshot(data []byte) (*Snapshot, error) {
	reader := codec.NewReader(data)
	snapshot := readSnapshot(&reader)
	snapshot.readTerms(&reader)
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	return snapshot, nil
}

// SetSnapshot replaces the Context of a MsgSnap.
func (m *Message) SetSnapshot(snapshot *Snapshot) { m.Context = snapshot.encode(nil) }

// CaptureSnapshot returns a snapshot at the applied index, for which state is the host's state.
func (r *Replica) CaptureSnapshot(state []byte) *Snapshot {
	index := r.log.appliedIndex
	return &Snapshot{
		Index: index, Term: r.log.getInfo(index).term, Configuration: r.log.configuration, State: state, terms: r.log.terms,
	}
}

// OfferSnapshot starts to send snapshot to the followers that need one.
func (r *Replica) OfferSnapshot(snapshot *Snapshot) {
	for _, follower := range r.followers {
		switch {
		case follower.state != awaitingSnapshot || follower.snapshot != nil:
		case snapshot.Index <= follower.matchIndex: // It has all that the snapshot has.
			follower.changeState(streaming)
			follower.nextIndex = follower.matchIndex + 1
		case slices.Contains(snapshot.Configuration.ListMembers(), follower.ID):
			follower.snapshot = snapshot
			r.sendSnapshot(follower)
		}
	}
}

// RequireSnapshot stops sending entries to follower, and sends it a new snapshot instead.
func (r *Replica) RequireSnapshot(follower *Follower) { follower.changeState(awaitingSnapshot) }

// ResumeReplay undoes RequireSnapshot, if the log still has the entries that follower lacks.
func (r *Replica) ResumeReplay(follower *Follower) {
	if follower.state == awaitingSnapshot && follower.matchIndex >= r.log.baseIndex {
		follower.changeState(probing)
		follower.nextIndex = follower.matchIndex + 1
		r.sendProbe(follower)
	}
}

// AbandonLongReplay calls RequireSnapshot, and returns true, if follower's unsent payload exceeds maxBytes and has grown
// since the previous call. A replay that gains on the log is abandoned only once, and only if the entries after the
// snapshot are sent out of order, so snapshots cannot prevent its end.
func (r *Replica) AbandonLongReplay(follower *Follower, maxBytes int) bool {
	if follower.state != streaming {
		return false
	}
	previousBytes := follower.unsentBytes
	follower.unsentBytes = r.log.countBytes(follower.nextIndex-1, r.findGapEnd(follower))
	isGrowing := previousBytes > 0 && follower.unsentBytes > previousBytes
	if follower.unsentBytes <= maxBytes || !isGrowing && (!follower.stream.isRunning || follower.hasUsedSnapshot) {
		return false
	}
	r.RequireSnapshot(follower)
	follower.isReplayAbandoned = true
	return true
}

// DescribeReplay returns the number and payload size of the entries below the WAL position endPosition that follower
// is still to be sent.
func (r *Replica) DescribeReplay(follower *Follower, endPosition uint64) (entryCount, sizeBytes int) {
	if follower.state != streaming || follower.nextIndex <= r.log.baseIndex || follower.nextIndex > r.log.getLastIndex() {
		return 0, 0
	}
	sentIndex := follower.nextIndex - 1
	entryCount = sort.Search(int(r.findGapEnd(follower)-sentIndex), func(count int) bool {
		return r.log.getRecordLocation(follower.nextIndex+uint64(count)).Position >= endPosition
	})
	return entryCount, r.log.countBytes(sentIndex, sentIndex+uint64(entryCount))
}

func (r *Replica) sendSnapshot(follower *Follower) {
	follower.idleTicks = 0
	offered := *follower.snapshot
	if offered.OmitsState {
		offered.State = nil
	}
	r.host.SendMessage(&Message{
		Type: raftpb.MsgSnap, GroupID: r.groupID, From: r.id, To: follower.ID, Term: r.log.term, Context: offered.encode(nil),
	})
}

// CommitSnapshotPrefix applies the entries that the snapshot of the current leader leaderID shows to be committed.
// Those that remain below its index were never committed, unless the leader has forgotten their terms.
func (r *Replica) CommitSnapshotPrefix(leaderID uint64, snapshot *Snapshot) {
	for index := min(snapshot.Index, r.log.getLastIndex()); index > r.log.appliedIndex; index-- {
		if snapshot.terms.findTerm(index) == r.log.getInfo(index).term {
			r.deliverMessage(&Message{Type: raftpb.MsgHeartbeat, GroupID: r.groupID, From: leaderID, To: r.id, Term: r.log.term, Commit: index})
			return
		}
	}
}

// StepSnapshot handles the snapshot that leaderID sent in term. The records and keys that it names
// must be durable here, unless its index is already applied.
func (r *Replica) StepSnapshot(leaderID, term uint64, snapshot *Snapshot) {
	r.catchUpRaft()
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &leaderID, To: new(r.id), Term: &term,
		Snapshot: &raftpb.Snapshot{
			Data: snapshot.encode(nil),
			Metadata: &raftpb.SnapshotMetadata{
				Index: new(snapshot.Index), Term: new(snapshot.Term), ConfState: snapshot.Configuration.convertToRaft(),
			},
		},
	})
	r.processReady()
}

func (r *Replica) installSnapshot(snapshot *Snapshot) {
	r.log.resetToSnapshot(snapshot)
	r.host.InstallSnapshot(snapshot.State)
}
