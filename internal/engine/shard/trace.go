package shard

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// receiptTable lets a follower tell its leader how long it has held the entries that it acknowledges, so that a
// trace can tell its disk from the network. Only traces depend on it.
type receiptTable struct {
	// receipts is indexed by the low bits of an entry's index. It covers 256 ms of a busy group's rounds.
	receipts          [256]receipt
	acknowledgedIndex uint64
}

// receipt has the low 32 bits of an entry's index, and of its arrival time in microseconds.
type receipt struct{ index, timeMicroseconds uint32 }

func (t *receiptTable) recordAppend(now time.Duration, message *replica.Message) {
	for position := range message.Entries {
		index := message.Index + 1 + uint64(position)
		t.receipts[index%uint64(len(t.receipts))] = receipt{uint32(index), uint32(now.Microseconds())}
	}
}

// getAgeMicroseconds returns the time since the entry at index arrived, or 0 if that is unknown. An overwritten
// receipt is that of a later entry, and so gives a lower bound.
func (t *receiptTable) getAgeMicroseconds(now time.Duration, index uint64) uint64 {
	r := t.receipts[index%uint64(len(t.receipts))]
	if int32(r.index-uint32(index)) < 0 {
		return 0
	}
	return uint64(uint32(now.Microseconds()) - r.timeMicroseconds)
}

// describeFlush adds the flush times to acknowledgment.
func (t *receiptTable) describeFlush(now time.Duration, acknowledgment *replica.Message) {
	acknowledgment.Commit = t.getAgeMicroseconds(now, min(t.acknowledgedIndex+1, acknowledgment.Index))
	acknowledgment.HintIndex = t.getAgeMicroseconds(now, acknowledgment.Index)
	t.acknowledgedIndex = acknowledgment.Index
}

// traceAcknowledgment passes a MsgAppResp to the traces of the entries that it acknowledges.
func (g *Group) traceAcknowledgment(message *replica.Message) {
	if follower := g.Replica.GetFollower(message.From); follower != nil && g.leadership != nil && !message.Reject {
		g.leadership.TraceAcknowledgment(leader.Acknowledgment{
			NodeID: metadata.GetNodeID(message.From), PreviousIndex: follower.GetDurableIndex(), Index: message.Index,
			FirstFlushTime: time.Duration(message.Commit) * time.Microsecond, LastFlushTime: time.Duration(message.HintIndex) * time.Microsecond,
		})
	}
}
