package sim

import (
	"maps"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// raftFrameKind is the first byte of a peer frame with Raft messages.
const raftFrameKind = 1

// entryKey names an index or a term of a group, or both, as far as the fields are set.
type entryKey struct {
	groupID     uint32
	index, term uint64
	replicaID   uint64
	isSummary   bool // The value omits the bodies of the entry's appends.
}

// raftHistory is what the replicas have sent and applied.
type raftHistory struct {
	appliedHashes map[entryKey]uint64   // By index.
	sentHashes    map[entryKey]uint64   // By index and term.
	leaders       map[entryKey]*process // By term.
	candidates    map[entryKey]*process // By term and replica.
	votes         map[entryKey]uint64   // By term and voter.
	message       replica.Message       // Scratch space.
}

// recordOnce stores value unless key has one, and reports whether the two are equal.
func recordOnce[Value comparable](values map[entryKey]Value, key entryKey, value Value) bool {
	previous, exists := values[key]
	if !exists {
		values[key] = value
	}
	return !exists || previous == value
}

// visitRaftMessages calls visit for each Raft message in frame. It decodes into message.
func visitRaftMessages(frame []byte, message *replica.Message, visit func(*replica.Message)) {
	if frame[0] != raftFrameKind {
		return
	}
	reader := codec.NewReader(frame[1:])
	for rollback.DecodeWitnessMark(&reader); reader.Len() > 0; visit(message) {
		mustSucceed(message.Decode(&reader, nil))
	}
}

// checkFrame checks Raft's invariants on a frame that p sends.
func (s *simulation) checkFrame(p *process, frame []byte) {
	s.addToFingerprint(xxhash.Sum64(frame))
	history := &s.model.raft
	visitRaftMessages(frame, &history.message, func(message *replica.Message) {
		s.fireTrigger(p, message)
		termKey := entryKey{groupID: message.GroupID, term: message.Term}
		senderKey := entryKey{groupID: message.GroupID, term: message.Term, replicaID: message.From}
		switch message.Type {
		case raftpb.MsgApp, raftpb.MsgHeartbeat:
			if !recordOnce(history.leaders, termKey, p) {
				s.fail(checkRaft, "group %d has two leaders in term %d: nodes %d and %d", message.GroupID, message.Term, history.leaders[termKey].machine.id, p.machine.id)
			}
		case raftpb.MsgVote:
			if !recordOnce(history.candidates, senderKey, p) {
				s.fail(checkRaft, "node %d requested votes for term %d of group %d in two boots", p.machine.id, message.Term, message.GroupID)
			}
		case raftpb.MsgVoteResp:
			if !message.Reject && !recordOnce(history.votes, senderKey, message.To) {
				s.fail(checkRaft, "node %d voted twice in term %d of group %d", p.machine.id, message.Term, message.GroupID)
			}
		}
		for position, entry := range message.Entries {
			key := entryKey{groupID: message.GroupID, index: message.Index + 1 + uint64(position), term: entry.Term}
			if !recordOnce(history.sentHashes, key, xxhash.Sum64(entry.Data)) {
				s.fail(checkRaft, "group %d has two entries at index %d and term %d", key.groupID, key.index, key.term)
			}
		}
	})
}

// forgetCandidacies follows a rollback of m, which may then repeat a candidacy that no voter has recorded.
func (h *raftHistory) forgetCandidacies(m *machine) {
	maps.DeleteFunc(h.candidates, func(_ entryKey, p *process) bool { return p.machine == m })
}

// bufferedEntryEvent counts the entries that a replica has applied after it received them out of order.
const bufferedEntryEvent = "buffered entry applied"

func hashWithoutBodies(payload []byte) uint64 {
	hash := xxhash.New()
	for len(payload) > 0 {
		start, end := groupstate.FindBody(payload)
		_, _ = hash.Write(payload[:start])
		payload = payload[end:]
	}
	return hash.Sum64()
}

// ObserveEntry implements shard.Observer.
func (s *simulation) ObserveEntry(groupID uint32, index, term uint64, payload []byte, lacksBodies bool) {
	s.observeAdoptedAppends()
	s.model.applyingGroupID = groupID
	s.detectPromotion(groupID)
	if lacksBodies {
		s.counts[bufferedEntryEvent]++
	}
	hashes, key := s.model.raft.appliedHashes, entryKey{groupID: groupID, index: index}
	summaryKey := entryKey{groupID: groupID, index: index, isSummary: true}
	if !recordOnce(hashes, summaryKey, hashWithoutBodies(payload)+term) || !lacksBodies && !recordOnce(hashes, key, xxhash.Sum64(payload)+term) {
		s.fail(checkOrder, "replicas of group %d applied different entries at index %d; the second has term %d", groupID, index, term)
	}
}
