package sim

import (
	"cmp"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// discardAppendsFrom removes from the model the appends that a recovery loses.
func (s *simulation) discardAppendsFrom(t *tenant, offset uint64) {
	keptCount := t.findAppendIndex(offset)
	for _, kept := range t.appends[:keptCount] {
		if s.mayBeTrimmed(t, kept) { // The lost appends have counted toward retention_bytes.
			t.requestedStart = max(t.requestedStart, kept.GetEndOffset())
		}
		if s.mayBeBeyondRetention(t, kept) {
			t.committedStart = max(t.committedStart, kept.GetEndOffset())
		}
	}
	for _, lost := range slices.Backward(t.appends[keptCount:]) {
		w := lost.attempt.write
		t.streams.removeAppend(lost)
		t.endOffset, t.endByte = lost.FirstOffset, lost.FirstByte
		w.key.stored, w.key.isResolving, w.key.wasDiscarded, w.isAbandoned = nil, true, true, true
	}
	t.appends, t.observedStart, t.hasLostAppends = t.appends[:keptCount], 0, true
	t.expectsChain, t.contradictingGroupID, t.completeTime = false, 0, 0
	t.consumers.minIndex, t.consumers.recoveredCount = 0, len(t.consumers.states)
	t.discardFences()
}

func (t *tenant) discardFences() {
	t.expectsFences = false
	for _, k := range t.keys {
		k.fenceToken = 0
	}
}

// isApplyingWholeLog reports whether a survivor is applying entries that it had not known to be committed.
func (s *simulation) isApplyingWholeLog() bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		return m.process.isServing() && m.process.engine != nil &&
			cmp.Or(m.process.engine.GetGroupState(s.model.applyingGroupID), &groupstate.State{}).KeepsLogs
	})
}

// isReplacedByCopy reports whether the recovery must drop such an append, because it or an earlier one contradicts
// the archive or the target of a move. The append is in groupID.
func (t *tenant) isReplacedByCopy(m *model, groupID uint32, envelope *record.Append) bool {
	index := t.findAppendIndex(envelope.FirstOffset)
	isContradicted := t.expectsChain && index < len(t.appends) && !t.appends[index].isEqual(m, envelope)
	if isContradicted || index == len(t.appends) && envelope.CommitTime < t.completeTime {
		t.contradictingGroupID = groupID
	}
	return t.contradictingGroupID == groupID
}

// isLost reports whether nothing will store w's key, so that its successors must give up.
func (w *write) isLost() bool { return w.isAbandoned || w.key.wasDiscarded && w.key.stored == nil }
