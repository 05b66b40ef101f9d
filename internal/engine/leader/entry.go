package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

const (
	// targetEntryBytes is the size at which an entry is proposed without waiting for the end of the round.
	targetEntryBytes = 256 << 10
	// maxIdleCommandBytes keeps the draft of a copied page from being held for reuse.
	maxIdleCommandBytes = 48 << 10
	// commitTimeout is how long a proposal or barrier waits before its outcome is reported as unknown.
	commitTimeout = 5 * time.Second
)

// proposal is an entry with the requests that wait for it.
type proposal struct {
	index      uint64
	proposedAt time.Duration
	draft      *groupstate.Draft
	buffer     *bufferpool.Buffer // A reference to the payload, once the entry is proposed.
	operations []*operation
	traces     []*trace // Of those operations.
	callbacks  []func(*fairlogv1.Failure)

	chunkBuffers []*bufferpool.Buffer // References to the chunks from which buffer is filled.
}

// abandon answers the requests with failure. Their keys stay locked, because the entry can still commit.
func (p *proposal) abandon(failure *fairlogv1.Failure) {
	p.buffer.Fill() // An answer ends the ownership of the request's memory.
	for _, op := range p.operations {
		op.reportFailure(failure)
	}
	callbacks := p.callbacks
	p.callbacks = nil
	for _, done := range callbacks {
		done(failure)
	}
}

// allocateProposal returns an empty proposal, with the memory of an applied one if possible.
func (s *Set) allocateProposal() proposal {
	last := len(s.idleProposals) - 1
	if last < 0 {
		return proposal{draft: &groupstate.Draft{}}
	}
	idle := s.idleProposals[last]
	s.idleProposals = s.idleProposals[:last]
	return idle
}

func (s *Set) recycleProposal(applied proposal) {
	applied.buffer.Release()
	bufferpool.ReleaseAll(applied.chunkBuffers)
	if len(s.idleProposals) < 8*len(s.leaderships) && cap(applied.draft.Commands) <= maxIdleCommandBytes {
		applied.draft.Reset()
		clear(applied.operations)
		s.idleProposals = append(s.idleProposals, proposal{draft: applied.draft, operations: applied.operations[:0]})
	}
}

// entryBuilder is a Leadership's next entry, and the counters that its entries draw from.
type entryBuilder struct {
	proposal
	lastUploadID uint64
}

func (b *entryBuilder) allocateUploadID() uint64 {
	b.lastUploadID++
	return b.lastUploadID
}

// AddCommands adds commands to the next entry. It calls done, unless that is nil, once they have been applied.
func (leadership *Leadership) AddCommands(commands groupstate.Batch, done func(*fairlogv1.Failure)) {
	leadership.next.draft.Commands = append(leadership.next.draft.Commands, commands...)
	if done != nil {
		leadership.next.callbacks = append(leadership.next.callbacks, done)
	}
}

// ProposeEntry proposes the next entry now, and reports whether it had any command.
func (leadership *Leadership) ProposeEntry() bool {
	next := &leadership.next
	if next.draft.GetSizeBytes() == 0 || leadership.isHeld {
		return false
	}
	next.buffer = bufferpool.AllocateUnfilled(next.draft.GetSizeBytes(), next.draft)
	next.proposedAt = leadership.set.loop.Now()
	leadership.log.Propose(next.buffer.Data, next.buffer, &next.draft.Scan)
	next.index = leadership.log.GetLastIndex()
	leadership.credits.RecordProposal(next.proposedAt, next.index)
	leadership.proposals = append(leadership.proposals, next.proposal)
	next.proposal = leadership.set.allocateProposal()
	leadership.clock.isCurrent = false
	return true
}

// HasProposals reports whether an entry of ProposeEntry is unapplied.
func (leadership *Leadership) HasProposals() bool { return len(leadership.proposals) > 0 }

// HandleApplied answers the requests of this Leadership's entry at index, which has just been applied.
func (leadership *Leadership) HandleApplied(index uint64) {
	now := leadership.set.loop.Now()
	leadership.credits.RecordCommit(now, index)
	if len(leadership.proposals) == 0 || leadership.proposals[0].index != index {
		return
	}
	applied := fifo.PopFirst(&leadership.proposals)
	applied.buffer.Fill()
	leadership.confirmedAt = max(leadership.confirmedAt, applied.proposedAt)
	leadership.set.rounds.recordCommit(applied.proposedAt)
	for batch := range slices.Chunk(applied.operations, cpucache.BatchSize) {
		prefetchOperations(batch)
		prefetchUnpins(batch)
		for _, op := range batch {
			op.completeApplied(now, applied.buffer.Data)
			leadership.set.recycleOperation(op)
		}
	}
	for _, done := range applied.callbacks {
		done(nil)
	}
	leadership.set.recycleProposal(applied)
}

func (leadership *Leadership) hasStoppedCommitting() bool {
	return len(leadership.proposals) > 0 && leadership.set.loop.Now()-leadership.proposals[0].proposedAt >= commitTimeout
}

// CheckCommitting refuses new work while the group has stopped committing, which bounds its uncommitted log.
func (leadership *Leadership) CheckCommitting() *fairlogv1.Failure {
	if !leadership.hasStoppedCommitting() {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "group %d has not committed for %v", leadership.groupID, commitTimeout).
		WithRetryAfter(leadership.set.addJitter(time.Second))
}

func (leadership *Leadership) expireProposals(now time.Duration) {
	if !leadership.hasStoppedCommitting() {
		return
	}
	timeout := fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "group %d did not commit within %v", leadership.groupID, commitTimeout)
	for index := 0; index < len(leadership.proposals) && now-leadership.proposals[index].proposedAt >= commitTimeout; index++ {
		leadership.proposals[index].abandon(timeout)
	}
}
