package node

import (
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Observer receives all that a node applies, during replay too. It must not retain or modify the slices.
type Observer interface {
	ObserveEntry(groupID uint32, index, term uint64, payload []byte)
	ObserveAppend(tenantID uint64, envelope record.Append)
}

func (n *Node) setObserver(observer Observer) {
	if n.observer = observer; observer != nil {
		n.indexes.ObserveAppend = observer.ObserveAppend
	}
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
}

// Audit walks the node's state. Its cost grows with the number of tenants.
func (n *Node) Audit() Audit {
	requests := n.leaders.Audit()
	audit := Audit{
		QueuedBytes:    requests.QueuedBytes,
		UnsyncedBytes:  int(n.store.WAL.GetEndPosition() - n.store.WAL.GetDurablePosition()),
		RequestCount:   requests.RequestCount,
		WatcherCount:   requests.WatcherCount,
		UnappliedBytes: requests.BatchBytes,
	}
	audit.StaleCreditGroupCount, audit.UncommittedCreditBytes = n.scheduler.Audit()
	audit.RetainedLogCount = len(n.indexes.Retained)
	audit.StaleCreditGroupCount -= requests.TermCount
	for _, g := range n.groups {
		g.addToAudit(&audit)
	}
	return audit
}

func (g *group) addToAudit(audit *Audit) {
	r := g.replica
	audit.UnappliedBytes += r.CountBytesAfter(r.GetAppliedIndex())
	audit.HeldMessageCount += r.CountHeldMessages()
	for _, follower := range r.GetFollowers() {
		audit.InFlightBytes += r.CountInFlightBytes(follower)
	}
	if g.copies.IsReceiving() || g.copies.IsPreparing() || g.state.HasStagedChunks() {
		audit.CopyCount++
	}
	if g.leadership != nil {
		audit.CopyCount += g.leadership.moves.Count()
	}
}

// GetGroupState returns the applied state of this node's replica of a group, or nil. The caller must not modify it.
func (n *Node) GetGroupState(groupID uint32) *groupstate.State {
	if g := n.groupsByID[groupID]; g != nil {
		return g.state
	}
	return nil
}

// GetRetainedLogs returns the dropped logs that this node still stores. The caller must not modify them.
func (n *Node) GetRetainedLogs() groupstate.RetainedLogs { return n.indexes.Retained }
