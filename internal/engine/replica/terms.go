package replica

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// maxHistoryTerms bounds a termHistory. Logs that were last equal more terms ago than this cannot be compared.
const maxHistoryTerms = 256

// termHistory has the first known entry of each of the last applied terms, oldest first. It outlives the entries,
// so that a replica can compare its log with a snapshot. Its elements are never modified.
type termHistory []Position

// findTerm returns the term of the applied entry at index, or 0 if the history starts after it.
func (h termHistory) findTerm(index uint64) uint64 {
	for _, start := range slices.Backward(h) {
		if start.Index <= index {
			return start.Term
		}
	}
	return 0
}

// extendTo returns the history after the entry at position has been applied.
func (h termHistory) extendTo(position Position) termHistory {
	if len(h) > 0 && h[len(h)-1].Term == position.Term {
		return h
	}
	return append(slices.Clip(h[max(0, len(h)+1-maxHistoryTerms):]), position)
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
