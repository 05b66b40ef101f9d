package peers

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// raftFrame is the Attachment of a frame: all that the loops need of it, in a few arrays.
type raftFrame struct {
	mark         rollback.WitnessMark
	messages     []replica.Message
	shardIndexes []int // One for each of messages.
	err          error // Of what follows messages.

	entries []replica.Entry   // Those of messages, in order.
	scans   []groupstate.Scan // One for each of entries.
	scratch replica.Message
}

// PrepareFrame implements transport.Handler.
func (s *Set) PrepareFrame(frame *bufferpool.Buffer) (loopMask uint64) {
	reader := codec.NewReader(frame.Data)
	if reader.ReadUvarint() != frameRaft {
		return 1
	}
	f, _ := frame.Attachment.(*raftFrame)
	if f == nil {
		f = &raftFrame{}
		frame.Attachment = f
	}
	f.messages, f.shardIndexes, f.entries = f.messages[:0], f.shardIndexes[:0], f.entries[:0]
	f.mark = rollback.DecodeWitnessMark(&reader)
	for f.err = reader.Err(); f.err == nil && reader.Len() > 0; {
		if f.err = f.scratch.Decode(&reader, frame); f.err == nil {
			f.messages, f.entries = append(f.messages, f.scratch), append(f.entries, f.scratch.Entries...)
		}
	}
	f.scans = slices.Grow(f.scans[:0], len(f.entries))[:len(f.entries)] // Keeps the memory of earlier scans.
	entries, scans := f.entries, f.scans
	for index := range f.messages {
		message := &f.messages[index]
		count, shardIndex := len(message.Entries), s.config.Host.GetShardIndex(message.GroupID)
		for entryIndex := range count {
			s.node.sets[shardIndex].config.ScanEntry(&scans[entryIndex], entries[entryIndex].Data)
			entries[entryIndex].Decoded = &scans[entryIndex]
		}
		message.Entries, entries, scans = entries[:count:count], entries[count:], scans[count:]
		f.shardIndexes, loopMask = append(f.shardIndexes, shardIndex), loopMask|1<<shardIndex
	}
	return max(loopMask, 1)
}

// deliverMessages passes the host its shard's messages, if their sender's boot is admitted. The admission of another
// boot pauses this loop, so it cannot come between the check and a message.
func (s *Set) deliverMessages(nodeID uint32, f *raftFrame) (isAccepted bool) {
	if !s.config.Marks.AcceptFrame(nodeID, f.mark) {
		return false
	}
	for index, shardIndex := range f.shardIndexes {
		if shardIndex == s.shardIndex {
			s.config.Host.HandleMessage(&f.messages[index])
		}
	}
	return true
}

// retryAfterStatuses delivers frame once more, after the control loop's queued events. The frame can have overtaken
// the status that admits its sender, and the loss of a vote request would delay an election.
func (s *Set) retryAfterStatuses(nodeID uint32, frame *bufferpool.Buffer) {
	frame.Retain()
	s.node.sets[0].config.Loop.Post(func() {
		s.runFromControlLoop(func() {
			s.deliverMessages(nodeID, frame.Attachment.(*raftFrame))
			frame.Release()
		})
	})
}
