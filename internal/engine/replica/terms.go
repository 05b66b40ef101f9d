package replica

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

const (
	// maxHistoryTerms bounds the length of a termHistory.
	maxHistoryTerms = 256
	// minTermJump is the least difference between two terms that shows a call of SkipTerms between them.
	minTermJump = skippedTermCount / 2
)

// termHistory has the first known entry of each of the last applied terms, oldest first. It outlives the entries,
// so that a replica can compare its log with a snapshot. Its elements are never modified.
//
// Histories fork only at a jump of the term, so the last term before each jump is kept when its successors are
// forgotten. An element with term 0 starts a range of forgotten terms.
type termHistory []Position

// findTerm returns the term of the applied entry at index, or 0 if it is not known.
func (h termHistory) findTerm(index uint64) uint64 {
	for _, start := range slices.Backward(h) {
		if start.Index <= index {
			return start.Term
		}
	}
	return 0
}

// findNextTerm returns the first known term that starts after index, or 0.
func (h termHistory) findNextTerm(index uint64) uint64 {
	for _, start := range h {
		if start.Index > index && start.Term != 0 {
			return start.Term
		}
	}
	return 0
}

// contradicts reports whether the applied entry at position.Index cannot have position.Term, which is not 0.
func (h termHistory) contradicts(position Position) bool {
	if term := h.findTerm(position.Index); term != 0 {
		return term != position.Term
	}
	// No jump lies among forgotten terms. A shorter history has forgotten none: it began with a snapshot of format version 1.
	nextTerm := h.findNextTerm(position.Index)
	return len(h) >= maxHistoryTerms && (position.Term > nextTerm || nextTerm-position.Term >= minTermJump)
}

// extendTo returns the history after the entry at position has been applied.
func (h termHistory) extendTo(position Position) termHistory {
	if len(h) > 0 && h[len(h)-1].Term == position.Term {
		return h
	}
	extended := append(slices.Clip(h), position)
	for len(extended) > maxHistoryTerms {
		extended = extended.forgetOldestTerm()
	}
	return extended
}

// forgetOldestTerm modifies h. The terms before jumps take at most half of it.
func (h termHistory) forgetOldestTerm() termHistory {
	for index, start := range h[:maxHistoryTerms/2] {
		switch next := h[index+1]; {
		case start.Term == 0 || next.Term == 0 || next.Term-start.Term >= minTermJump:
		case index == 0 || h[index-1].Term == 0:
			return slices.Delete(h, index, index+1)
		default:
			h[index].Term = 0
			return h
		}
	}
	return h[1:]
}

func (h termHistory) encode(buffer []byte) []byte {
	var previous Position
	for _, start := range h {
		buffer = codec.AppendUvarints(buffer, start.Term-previous.Term, start.Index-previous.Index)
		previous = start
	}
	return buffer
}

// decodeTermHistory reads the rest of reader, which is empty in format version 1, as the history up to last.
func decodeTermHistory(reader *codec.Reader, last Position) termHistory {
	var history termHistory
	for start := (Position{}); reader.Len() > 0 && reader.Err() == nil; history = append(history, start) {
		start.Term += reader.ReadUvarint()
		start.Index += reader.ReadUvarint()
	}
	return history.extendTo(last)
}

// FindAppliedTerm returns the term of the entry at an index up to GetAppliedIndex, or 0 if it is not known.
func (r *Replica) FindAppliedTerm(index uint64) uint64 { return r.log.terms.findTerm(index) }

// GetInheritedTerm returns the last applied term before the current one, or 0 if none is known.
func (r *Replica) GetInheritedTerm() uint64 {
	for _, start := range slices.Backward(r.log.terms) {
		if start.Term < r.GetTerm() {
			return start.Term
		}
	}
	return 0
}
