package replica

import (
	"bytes"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Entry is a Raft entry with its payload. Its index follows from its position in a Message.
type Entry struct {
	Term uint64
	Type raftpb.EntryType
	Data []byte
	// Buffer, unless nil, holds Data. Whoever keeps Data beyond the call that passed the entry must retain it.
	// Whoever reads Data must fill it first.
	Buffer *bufferpool.Buffer
	// Decoded is what the host has derived from Data, or nil. The replica passes it back when it applies the entry.
	Decoded any
}

// Message is a Raft message between two replicas. The fields have their meaning in raftpb.Message.
// In MsgHeartbeat, Index is the leader's commit index, which Commit caps at the follower's log. HintIndex is the
// lowest index that a member needs from the log; 0 states nothing.
// In MsgHeartbeat and an acknowledgment, LogTerm is the term of the entry at Commit or Index; 0 states nothing.
// In an acknowledgment, the host sets Commit and HintIndex to the flush times of its first and last new entry.
// In MsgPreVote, Commit is the candidate's commit index, and HintIndex is the term of that entry.
// In MsgApp, a Context marks committed entries that are sent out of order.
// In MsgHeartbeatResp, Index is the highest index that has arrived out of order before the last sync, and Commit is the
// payload size of the buffered entries. HintIndex is the first of those, or 1 while they are added to the log, or 0.
// In MsgSnap, Context is an encoded Snapshot.
type Message struct {
	Type                                    raftpb.MessageType
	GroupID                                 uint32
	From, To                                uint64
	Term, LogTerm, Index, Commit, HintIndex uint64
	Reject                                  bool
	Context                                 []byte
	Entries                                 []Entry
}

// EncodeHeader appends all of m but its entries' payloads, which follow it on the wire in order.
func (m *Message) EncodeHeader(buffer []byte) []byte {
	buffer = codec.AppendUvarints(buffer, uint64(m.Type), uint64(m.GroupID), m.From, m.To, m.Term,
		m.LogTerm, m.Index, m.Commit, m.HintIndex, codec.EncodeBool(m.Reject))
	buffer = codec.AppendBytes(buffer, m.Context)
	buffer = codec.AppendUvarints(buffer, uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		buffer = codec.AppendUvarints(buffer, entry.Term, uint64(entry.Type), uint64(len(entry.Data)))
	}
	return buffer
}

// Decode replaces m by the next message of reader, and reuses m.Entries. The payloads alias the input, which
// lies in buffer.
func (m *Message) Decode(reader *codec.Reader, buffer *bufferpool.Buffer) error {
	*m = Message{
		Type:      raftpb.MessageType(reader.ReadUvarint()),
		GroupID:   uint32(reader.ReadUvarint()),
		From:      reader.ReadUvarint(),
		To:        reader.ReadUvarint(),
		Term:      reader.ReadUvarint(),
		LogTerm:   reader.ReadUvarint(),
		Index:     reader.ReadUvarint(),
		Commit:    reader.ReadUvarint(),
		HintIndex: reader.ReadUvarint(),
		Reject:    reader.ReadUvarint() != 0,
		Context:   bytes.Clone(reader.ReadBytes()),
		Entries:   m.Entries[:0],
	}
	entryCount := reader.ReadCount()
	headers := *reader
	for range 3 * entryCount {
		reader.ReadUvarint()
	}
	for range entryCount {
		m.Entries = append(m.Entries, Entry{
			Term:   headers.ReadUvarint(),
			Type:   raftpb.EntryType(headers.ReadUvarint()),
			Data:   reader.ReadRaw(headers.ReadUvarint()),
			Buffer: buffer,
		})
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode Raft message: %w", err)
	}
	switch m.Type {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow, raftpb.MsgSnap:
		if m.Term != 0 {
			return nil
		}
	}
	return fmt.Errorf("decode Raft message: type %d with term %d is not a peer message", m.Type, m.Term)
}

// convertToRaft returns m as raft sees it: with entries that have no payload.
func (m *Message) convertToRaft() *raftpb.Message {
	// One allocation holds the message and the targets of its pointer fields.
	converted := &struct {
		message raftpb.Message
		fields  Message
	}{fields: *m}
	fields := &converted.fields
	fields.Entries = nil
	converted.message = raftpb.Message{
		Type: &fields.Type, From: &fields.From, To: &fields.To, Term: &fields.Term, LogTerm: &fields.LogTerm,
		Index: &fields.Index, Commit: &fields.Commit, Reject: &fields.Reject, RejectHint: &fields.HintIndex,
		Context: m.Context,
		Entries: makeStubs(m.Index+1, len(m.Entries), func(position int) (uint64, raftpb.EntryType) {
			return m.Entries[position].Term, m.Entries[position].Type
		}),
	}
	return &converted.message
}

func convertFromRaft(groupID uint32, m *raftpb.Message) Message {
	return Message{
		Type: m.GetType(), GroupID: groupID, From: m.GetFrom(), To: m.GetTo(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(),
		Index: m.GetIndex(), Commit: m.GetCommit(), HintIndex: m.GetRejectHint(), Reject: m.GetReject(), Context: m.GetContext(),
	}
}

// makeStubs returns count entries without payloads, from firstIndex.
func makeStubs(firstIndex uint64, count int, describe func(position int) (uint64, raftpb.EntryType)) []*raftpb.Entry {
	if count == 0 {
		return nil
	}
	stubs := make([]struct {
		entry       raftpb.Entry
		index, term uint64
		entryType   raftpb.EntryType
	}, count)
	entries := make([]*raftpb.Entry, count)
	for position := range stubs {
		stub := &stubs[position]
		stub.index = firstIndex + uint64(position)
		stub.term, stub.entryType = describe(position)
		stub.entry.Index, stub.entry.Term, stub.entry.Type = &stub.index, &stub.term, &stub.entryType
		entries[position] = &stub.entry
	}
	return entries
}
