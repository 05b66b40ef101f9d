package history

import (
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// windowEntryCount bounds one search, whose memory is quadratic in its operations.
	windowEntryCount = 200
	// searchTimeout ends a search that has found no linearization. That counts as a violation.
	searchTimeout = 5 * time.Second
)

// logStep requires the end offset to be from, and sets it to to.
type logStep struct{ from, to uint64 }

// checkLogLinearizability verifies that the appends and all observations of the end offset have
// one order that agrees with real time.
//
// An append's interval ends with its witness, which may be a response about any later append. So a
// contradiction between two windows also appears inside the earlier one, and windows are independent.
func (l *tenantLog) checkLogLinearizability() {
	observations := make([][]*Operation, len(l.entries)+1) // By the number of entries that they include.
	for _, o := range l.operations {
		if endOffset, ok := o.getObservedEnd(); ok && l.findBoundary(endOffset) != endOffset {
			l.addViolation(CheckAtomicity, listOperations(o), "end_offset %d is not the end of a stored append", endOffset)
		} else if ok {
			count := l.countEntriesBelow(endOffset)
			observations[count] = append(observations[count], o)
		}
	}
	for first := 0; first < len(l.entries); first += windowEntryCount {
		last := min(first+windowEntryCount, len(l.entries))
		if l.ViolationCounts[CheckLogLinearizable] < maxExamplesPerCheck {
			l.checkWindow(l.entries[first:last], observations[first:last+1])
		}
	}
}

// checkWindow checks entries. observations[index] saw the log just before entries[index].
func (l *tenantLog) checkWindow(entries []*entry, observations [][]*Operation) {
	var steps []porcupine.Operation
	var staleEvidence []*Operation
	for index, e := range entries {
		if e.witness.End < e.sentTime {
			l.addViolation(CheckLogLinearizable, append(listOperations(e.witness), l.operationsByKey[e.key]...),
				"key %d was sent after offset %d was known to be committed", e.key, e.firstOffset)
			return
		}
		steps = append(steps, porcupine.Operation{Input: logStep{e.firstOffset, e.getEndOffset()}, Call: int64(e.sentTime), Return: int64(e.witness.End)})
		for _, o := range observations[index] {
			if e.witness.End < o.Start {
				staleEvidence = listOperations(e.witness, o)
			}
		}
	}
	for _, group := range observations {
		for _, o := range group {
			steps = append(steps, porcupine.Operation{Input: logStep{o.EndOffset, o.EndOffset}, Call: int64(o.Start), Return: int64(o.End)})
		}
	}
	model := porcupine.Model{
		Init: func() any { return entries[0].firstOffset },
		Step: func(state, input, _ any) (bool, any) { return state == input.(logStep).from, input.(logStep).to },
	}
	if result := porcupine.CheckOperationsTimeout(model, steps, searchTimeout); result != porcupine.Ok {
		l.addViolation(CheckLogLinearizable, staleEvidence, "tenant %s has no linearization of offsets %d to %d (search result: %s)",
			l.tenant, entries[0].firstOffset, entries[len(entries)-1].getEndOffset(), result)
	}
}
