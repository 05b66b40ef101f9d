package peers

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// raftFrame is the Attachment of a frame: all that the loop needs of it, in a few arrays.
type raftFrame struct {
	mark     rollback.WitnessMark
	messages []replica.Message
	err      error // Of what follows messages.

	entries []replica.Entry   // Those of messages, in order.
	scans   []groupstate.Scan // One for each of entries.
	scratch replica.Message
}

// PrepareFrame implements transport.Handler.
func (s *Set) PrepareFrame(frame *bufferpool.Buffer) {
	reader := codec.NewReader(frame.Data)
	if reader.ReadUvarint() != frameRaft {
		return
	}
	f, _ := frame.Attachment.(*raftFrame)
	if f == nil {
		f = &raftFrame{}
		frame.Attachment = f
	}
	f.messages, f.entries = f.messages[:0], f.entries[:0]
	f.mark = rollback.DecodeWitnessMark(&reader)
	for f.err = reader.Err(); f.err == nil && reader.Len() > 0; {
		if f.err = f.scratch.Decode(&reader, frame); f.err == nil {
			f.messages, f.entries = append(f.messages, f.scratch), append(f.entries, f.scratch.Entries...)
		}
	}
	f.scans = slices.Grow(f.scans[:0], len(f.entries))[:len(f.entries)] // Keeps the memory of earlier scans.
	for index := range f.entries {
		s.config.ScanEntry(&f.scans[index], f.entries[index].Data)
		f.entries[index].Decoded = &f.scans[index]
	}
	entries := f.entries
	for index := range f.messages {
		count := len(f.messages[index].Entries)
		f.messages[index].Entries, entries = entries[:count:count], entries[count:]
	}
}
