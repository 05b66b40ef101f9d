package peers

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/witness"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// frameScans is the Attachment of a frame: the scan of each of its entries, in order.
type frameScans struct {
	entries []groupstate.Scan
	message replica.Message // Scratch space.
}

// PrepareFrame implements transport.Handler.
func (s *Set) PrepareFrame(frame *bufferpool.Buffer) {
	scans, _ := frame.Attachment.(*frameScans)
	if scans == nil {
		scans = &frameScans{}
		frame.Attachment = scans
	}
	scans.entries = scans.entries[:0]
	reader := codec.NewReader(frame.Data)
	if reader.ReadUvarint() != frameRaft {
		return
	}
	witness.DecodeMark(&reader)
	for reader.Len() > 0 && scans.message.Decode(&reader, nil) == nil {
		for _, entry := range scans.message.Entries {
			count := len(scans.entries)
			scans.entries = slices.Grow(scans.entries, 1)[:count+1] // Keeps the memory of an earlier scan.
			s.config.ScanEntry(&scans.entries[count], entry.Data)
		}
	}
}

// takeScans returns what PrepareFrame has made of frame's current content, if anything.
func takeScans(frame *bufferpool.Buffer) (entries []groupstate.Scan) {
	if scans, isPrepared := frame.Attachment.(*frameScans); isPrepared {
		entries, scans.entries = scans.entries, scans.entries[:0]
	}
	return entries
}

// attachScans gives each of message's entries the next scan, and returns the remaining scans.
func attachScans(message *replica.Message, scans []groupstate.Scan) []groupstate.Scan {
	count := min(len(message.Entries), len(scans))
	for index := range count {
		message.Entries[index].Decoded = &scans[index]
	}
	return scans[count:]
}
