package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// windowEntryCount bounds one search, whose memory is quadratic in its operations.
const windowEntryCount = 200

// sequenceModel accepts the steps 0, 1, 2 and so on. The offsets fix the order of a log's
// operations, so the search only has to fit that order to real time. With the end offset as its
// state it would also try every subset of the concurrent reads, which takes exponential time.
var sequenceModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, _ any) (bool, any) { return state == input, state.(int) + 1 },
}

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
		l.checkWindow(l.entries[first:last], observations[first:last+1])
	}
}

// checkWindow checks entries. observations[index] saw the log just before entries[index].
func (l *tenantLog) checkWindow(entries []*entry, observations [][]*Operation) {
	var steps []porcupine.Operation
	var staleEvidence []*Operation
	addStep := func(start, end time.Duration) {
		steps = append(steps, porcupine.Operation{Input: len(steps), Call: int64(start), Return: int64(end)})
	}
	for index, group := range observations {
		// Observations of one end offset commute. If any order of them fits, that of their starts does.
		slices.SortFunc(group, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
		for _, o := range group {
			if addStep(o.Start, o.End); index < len(entries) && entries[index].witness.End < o.Start {
				staleEvidence = listOperations(entries[index].witness, o)
			}
		}
		if index == len(entries) {
			break
		}
		e := entries[index]
		if e.witness.End < e.sentTime {
			l.addViolation(CheckLogLinearizable, append(listOperations(e.witness), l.operationsByKey[e.key]...),
				"key %d was sent after offset %d was known to be committed", e.key, e.firstOffset)
			return
		}
		addStep(e.sentTime, e.witness.End)
	}
	if !porcupine.CheckOperations(sequenceModel, steps) {
		l.addViolation(CheckLogLinearizable, staleEvidence, "tenant %s has no linearization of offsets %d to %d",
			l.tenant, entries[0].firstOffset, entries[len(entries)-1].getEndOffset())
	}
}
