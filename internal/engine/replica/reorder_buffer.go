package replica

import (
	"cmp"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/fifo"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// reorderBuffer has the committed entries that a follower has received before their predecessors. See out_of_order.go.
//
// Each payload is written to the WAL once, on arrival, and is applied where it lies. Its summary is written with those
// of its neighbors, so draining the buffer reads only summary blocks, and its memory does not depend on the entry count.
// The buffer is not part of the log: nothing in it is acknowledged or counts in a vote. Checkpoints list its written blocks.
type reorderBuffer struct {
	blocks       []summaryBlock // By index, without overlaps. There can be gaps between them.
	openSummary  []byte         // The content of the last block, until that is written.
	payloadBytes int            // Of all blocks.

	// receivedIndex is the highest index that a leader has sent out of order, whether its entry was stored or not.
	// It becomes durableIndex once the WAL has synced what was written before it. syncingIndex waits for syncingPosition.
	receivedIndex, durableIndex   uint64
	syncingIndex, syncingPosition uint64
	// drainedPosition is the end of the last recordDrained until that is durable, or 0.
	drainedPosition uint64
	// drainStartPosition is the end of the replica's last record when the first block was drained, or 0.
	drainStartPosition uint64
}

// summaryBlock describes consecutive entries of a reorderBuffer.
type summaryBlock struct {
	previous, last Position     // previous precedes the first entry.
	startPosition  uint64       // Of the first payload in the WAL.
	location       wal.Location // Of the record that ends with the encoded summaries. Its Length is 0 while the block is open.
	summaryBytes   int
	payloadBytes   int
}

// bufferEntries stores the entries of an out-of-order append that does not continue the log.
func (r *Replica) bufferEntries(message *Message) {
	b, previous := &r.reorder, Position{Term: message.LogTerm, Index: message.Index}
	for _, entry := range message.Entries {
		if len(b.blocks) == 0 || previous.Index >= b.blocks[len(b.blocks)-1].last.Index {
			r.bufferEntry(previous, entry)
		}
		previous = Position{Term: entry.Term, Index: previous.Index + 1}
	}
	b.receivedIndex = max(b.receivedIndex, previous.Index)
}

func (r *Replica) bufferEntry(previous Position, entry Entry) {
	b := &r.reorder
	if len(b.openSummary) >= summaryBlockBytes || len(b.openSummary) > 0 && b.blocks[len(b.blocks)-1].last != previous {
		r.writeOpenBlock()
	}
	location := r.writeRecord(entry, recordBuffered)
	if len(b.openSummary) == 0 {
		b.blocks = append(b.blocks, summaryBlock{previous: previous, startPosition: location.Position})
	}
	b.openSummary = appendSummary(b.openSummary, entry, location, r.host.FindBody)
	block := &b.blocks[len(b.blocks)-1]
	block.last = Position{Term: entry.Term, Index: previous.Index + 1}
	block.payloadBytes, b.payloadBytes = block.payloadBytes+len(entry.Data), b.payloadBytes+len(entry.Data)
}

func (r *Replica) writeOpenBlock() {
	b := &r.reorder
	block := &b.blocks[len(b.blocks)-1]
	block.location, block.summaryBytes = r.writeRecord(Entry{Data: b.openSummary}, recordBuffered), len(b.openSummary)
	b.openSummary = nil
}

func (b *reorderBuffer) removeFirstBlock() {
	if b.payloadBytes -= fifo.PopFirst(&b.blocks).payloadBytes; len(b.blocks) == 0 {
		b.discardBlocks()
	}
}

// advanceDurableIndex follows the WAL's durablePosition. writtenPosition is the end of the replica's last record.
func (b *reorderBuffer) advanceDurableIndex(durablePosition, writtenPosition uint64) {
	if b.syncingPosition <= durablePosition {
		b.durableIndex, b.syncingIndex, b.syncingPosition = b.syncingIndex, b.receivedIndex, writtenPosition
	}
	if b.drainedPosition <= durablePosition {
		b.drainedPosition = 0
	}
}

// describeBuffer completes a MsgHeartbeatResp. While the buffer is drained, the leader's view of the log is behind it.
func (r *Replica) describeBuffer(response *Message) {
	b := &r.reorder
	response.Index, response.Commit = b.durableIndex, uint64(b.payloadBytes)
	if b.drainedPosition != 0 || len(b.blocks) > 0 && b.blocks[0].previous.Index <= r.log.getLastIndex() {
		response.HintIndex = 1
	} else if len(b.blocks) > 0 {
		response.HintIndex = b.blocks[0].previous.Index + 1
	}
}

// GetBufferPosition returns the position from which a checkpoint must retain the WAL for buffered entries, or math.MaxUint64.
func (r *Replica) GetBufferPosition() uint64 {
	if len(r.reorder.blocks) == 0 {
		return math.MaxUint64
	}
	return r.reorder.blocks[0].startPosition
}

// DiscardBuffer forgets the buffered entries. The leader sends them again, in order.
func (r *Replica) DiscardBuffer() { r.reorder.discardBlocks() }

func (b *reorderBuffer) discardBlocks() {
	b.blocks, b.openSummary, b.payloadBytes, b.drainStartPosition = nil, nil, 0, 0
}

// GetDrainRank orders the replicas for which CanDrainBuffer is true. The oldest block comes first, so that the indexes get
// the entries in about the order of the WAL. But a replica that has only blocks from during its drain precedes the others:
// it causes new summaries until it is done, and those of all replicas can exceed the drain's rate.
func (r *Replica) GetDrainRank() uint64 {
	if b := &r.reorder; b.drainStartPosition != 0 && r.GetBufferPosition() >= b.drainStartPosition {
		return 0
	}
	return r.GetBufferPosition()
}

// CanDrainBuffer reports whether the first buffered entries continue the log. It discards those that the log already has,
// and those from before a SkipTerms of any member, which the leader's history can lack.
func (r *Replica) CanDrainBuffer() bool {
	b := &r.reorder
	for len(b.blocks) > 0 && (b.blocks[0].last.Index <= r.log.getLastIndex() || r.log.term >= b.blocks[0].last.Term+minTermJump) {
		b.removeFirstBlock()
	}
	return len(b.blocks) > 0 && b.blocks[0].previous.Index <= r.log.getLastIndex() && r.leaderID != 0 && !r.IsLeader()
}

// CountBufferedBytes returns the payload of the buffered entries.
func (r *Replica) CountBufferedBytes() int { return r.reorder.payloadBytes }

// GetNextSummaries returns the WAL record that DrainBuffer needs next. It requires CanDrainBuffer.
func (r *Replica) GetNextSummaries() wal.Location {
	if r.reorder.blocks[0].location.Length == 0 {
		r.writeOpenBlock()
	}
	return r.reorder.blocks[0].location
}

// DrainBuffer adds the entries that record describes to the log, and applies them. record is the content of location,
// an earlier result of GetNextSummaries, or nil if that is unreadable. The leader then has to send those entries.
func (r *Replica) DrainBuffer(location wal.Location, record []byte) {
	b := &r.reorder
	if !r.CanDrainBuffer() || b.blocks[0].location != location {
		return
	}
	block, last := b.blocks[0], r.GetLastPosition()
	b.drainStartPosition = cmp.Or(b.drainStartPosition, r.writtenPosition)
	if b.removeFirstBlock(); record == nil {
		return
	}
	encoded := record[len(record)-block.summaryBytes:]
	summaries, err := decodeSummaries(encoded)
	if err != nil || len(summaries) != int(block.last.Index-block.previous.Index) {
		return
	}
	skippedCount, expectedTerm := int(last.Index-block.previous.Index), block.previous.Term
	if skippedCount > 0 {
		expectedTerm = summaries[skippedCount-1].term
	}
	if last.Term != expectedTerm { // The log ends with an entry that was never committed.
		return
	}
	b.drainedPosition = r.writeDrainedRecord(last.Index+1, skippedCount, location.Slice(len(record)-len(encoded), len(encoded)), encoded).End()
	for _, summary := range summaries[skippedCount:] {
		r.appendBuffered(summary)
	}
	r.Compact(math.MaxUint64) // The positions of the log's entries must ascend.
}

// appendBuffered steps a committed entry as if the current leader, whose log has it too, had sent it now.
func (r *Replica) appendBuffered(summary entrySummary) {
	entry, last := summary.expandEntry(), r.GetLastPosition()
	r.drainedLocation = summary.location
	r.deliverMessage(&Message{
		Type: raftpb.MsgApp, GroupID: r.groupID, From: r.leaderID, To: r.id, Term: r.log.term,
		Index: last.Index, LogTerm: last.Term, Commit: last.Index + 1, Entries: []Entry{entry},
	})
	r.drainedLocation = wal.Location{}
	entry.Buffer.Release()
	r.assertApplied(last.Index + 1)
}

// LacksBodies reports whether the entry at index, which is being applied, has arbitrary bytes where Host.FindBody finds a body.
func (r *Replica) LacksBodies(index uint64) bool {
	return r.log.getRecordLocation(index) == r.drainedLocation
}
