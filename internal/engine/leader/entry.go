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
	round      uint64
	proposedAt time.Duration
	draft      *groupstate.Draft
	buffer     *bufferpool.Buffer // A reference to the payload, once the entry is proposed.
	operations []*operation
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
	applied.buffer.Fill()
	applied.buffer.Release()
	bufferpool.ReleaseAll(applied.chunkBuffers)
	if len(s.idleProposals) < 8*len(s.terms) && cap(applied.draft.Commands) <= maxIdleCommandBytes {
		applied.draft.Reset()
		clear(applied.operations)
		s.idleProposals = append(s.idleProposals, proposal{draft: applied.draft, operations: applied.operations[:0]})
	}
}

// entryBuilder is a Term's next entry, and the counters that its entries draw from.
type entryBuilder struct {
	proposal
	lastUploadID uint64
}

func (b *entryBuilder) allocateUploadID() uint64 {
	b.lastUploadID++
	return b.lastUploadID
}

// AddCommands adds commands to the next entry. It calls done, unless that is nil, once they have been applied.
func (term *Term) AddCommands(commands groupstate.Batch, done func(*fairlogv1.Failure)) {
	term.next.draft.Commands = append(term.next.draft.Commands, commands...)
	if done != nil {
		term.next.callbacks = append(term.next.callbacks, done)
	}
}

// ProposeEntry proposes the next entry now, and reports whether it had any command.
func (term *Term) ProposeEntry() bool {
	next := &term.next
	if next.draft.GetSizeBytes() == 0 || term.isHeld {
		return false
	}
	next.buffer = bufferpool.AllocateUnfilled(next.draft.GetSizeBytes(), next.draft)
	term.log.Propose(next.buffer.Data, next.buffer, &next.draft.Scan)
	next.round = term.set.rounds.startedCount + 1
	next.index, next.proposedAt = term.log.GetLastIndex(), term.set.loop.Now()
	term.credits.RecordProposal(next.proposedAt, next.index)
	term.proposals = append(term.proposals, next.proposal)
	next.proposal = term.set.allocateProposal()
	term.clock.isCurrent = false
	return true
}

// HasProposals reports whether an entry of ProposeEntry is unapplied.
func (term *Term) HasProposals() bool { return len(term.proposals) > 0 }

// HandleApplied answers the requests of this Term's entry at index, which has just been applied.
func (term *Term) HandleApplied(index uint64) {
	now := term.set.loop.Now()
	term.credits.RecordCommit(now, index)
	if len(term.proposals) == 0 || term.proposals[0].index != index {
		return
	}
	applied := fifo.PopFirst(&term.proposals)
	term.unconfirmedTailDeadline = applied.proposedAt + maxUnconfirmedTailTime
	term.set.rounds.recordCommit(applied.round)
	for batch := range slices.Chunk(applied.operations, cpucache.BatchSize) {
		prefetchOperations(batch)
		for _, op := range batch {
			op.completeApplied(now)
			term.set.recycleOperation(op)
		}
	}
	for _, done := range applied.callbacks {
		done(nil)
	}
	term.set.recycleProposal(applied)
}

func (term *Term) hasStoppedCommitting() bool {
	return len(term.proposals) > 0 && term.set.loop.Now()-term.proposals[0].proposedAt >= commitTimeout
}

// CheckCommitting refuses new work while the group has stopped committing, which bounds its uncommitted log.
func (term *Term) CheckCommitting() *fairlogv1.Failure {
	if !term.hasStoppedCommitting() {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "group %d has not committed for %v", term.groupID, commitTimeout).
		WithRetryAfter(term.set.addJitter(time.Second))
}

func (term *Term) expireProposals(now time.Duration) {
	if !term.hasStoppedCommitting() {
		return
	}
	timeout := fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "group %d did not commit within %v", term.groupID, commitTimeout)
	for index := 0; index < len(term.proposals) && now-term.proposals[index].proposedAt >= commitTimeout; index++ {
		term.proposals[index].abandon(timeout)
	}
}
