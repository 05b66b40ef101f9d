package shard

import (
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Observer receives all that a node applies, during replay too. It must not retain or modify the slices.
type Observer interface {
	// ObserveEntry gets arbitrary bytes where groupstate.FindBody finds a body, if lacksBodies is set.
	ObserveEntry(groupID uint32, index, term uint64, payload []byte, lacksBodies bool)
	ObserveAppend(tenantID uint64, envelope record.Append)
	// ObserveConsumers reports a change of the consumer with name that the node applies.
	ObserveConsumers(tenantID uint64, previous, next *groupstate.Consumers, name string)
	// ObserveCapture receives a result of state.Capture, and returns the function that the checkpoint calls instead.
	ObserveCapture(groupID uint32, state *groupstate.State, encode func() []byte) func() []byte
}

// Audit counts what a node holds for unfinished work. On a node at rest it is the zero value.
type Audit struct {
	StaleCreditGroupCount  int // Scheduler groups without a leadership.
	UncommittedCreditBytes int
	InFlightBytes          int // Sent to followers and not acknowledged.
	QueuedBytes            int // Requests and chunks that wait for admission.
	UnappliedBytes         int // Payloads in the replicas' logs and the leaders' batches.
	UnsyncedBytes          int
	RequestCount           int // Key locks, uploads, queries, barriers and deferred requests.
	WatcherCount           int
	HeldMessageCount       int
	CopyCount              int // Snapshots, moves and staged uploads.
	RetainedLogCount       int
	UnbalancedGroupCount   int // The groups that could be moved to a shard with fewer.
}

// AddToAudit walks the shard's state. Its cost grows with the number of tenants. It does not set UnsyncedBytes.
func (s *Shard) AddToAudit(audit *Audit) {
	requests := s.Audit()
	creditGroupCount, uncommittedCreditBytes := s.Scheduler.Audit()
	audit.QueuedBytes += requests.QueuedBytes
	audit.RequestCount += requests.RequestCount
	audit.WatcherCount += requests.WatcherCount
	audit.UnappliedBytes += requests.BatchBytes
	audit.StaleCreditGroupCount += creditGroupCount - requests.TermCount
	audit.UncommittedCreditBytes += uncommittedCreditBytes
	audit.RetainedLogCount += len(s.Indexes.Retained)
	if s.reassignment != nil {
		audit.CopyCount++
	}
	for _, g := range s.groups {
		g.addToAudit(audit)
	}
}

func (g *Group) addToAudit(audit *Audit) {
	r := g.Replica
	audit.UnappliedBytes += r.CountBytesAfter(r.GetAppliedIndex())
	audit.HeldMessageCount += r.CountHeldMessages()
	for _, follower := range r.GetFollowers() {
		audit.InFlightBytes += r.CountInFlightBytes(follower)
	}
	if g.Copies.IsReceiving() || g.Copies.IsPreparing() || g.State.HasStagedChunks() || r.GetBufferPosition() != noPosition {
		audit.CopyCount++
	}
	if g.leadership != nil {
		audit.CopyCount += g.leadership.moves.Count()
	}
}
