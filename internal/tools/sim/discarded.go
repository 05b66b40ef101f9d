package sim

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// discardAppendsFrom removes from the model the appends that a recovery loses.
func (s *simulation) discardAppendsFrom(t *tenant, offset uint64) {
	keptCount := t.findAppendIndex(offset)
	for _, kept := range t.appends[:keptCount] {
		if s.mayBeTrimmed(t, kept) { // The lost appends have counted toward retention_bytes.
			t.requestedStart = max(t.requestedStart, kept.GetEndOffset())
		}
	}
	for _, lost := range slices.Backward(t.appends[keptCount:]) {
		w := lost.attempt.write
		t.endOffset, t.endByte = lost.FirstOffset, lost.FirstByte
		w.key.stored, w.key.isResolving, w.key.wasDiscarded, w.isAbandoned = nil, true, true, true
	}
	t.appends, t.observedStart, t.hasLostAppends = t.appends[:keptCount], 0, true
	t.expectsChain = false
	for _, k := range t.keys {
		k.fenceToken = 0
	}
}

// discardUnadoptedChain follows a survivor's application of an append at offset that it had not known to be committed.
// That gives it the start of the log, so it does not adopt the archived segments after all.
func (s *simulation) discardUnadoptedChain(t *tenant, offset uint64) {
	record := s.metadata.GetTenant(t.id)
	for _, m := range s.machines {
		if !m.process.isServing() || m.process.engine == nil {
			continue
		}
		state := m.process.engine.GetGroupState(record.GroupId)
		if state != nil && state.KeepsLogs && state.Logs[record.LogId] != nil && state.Logs[record.LogId].Phase == groupstate.Active {
			s.discardAppendsFrom(t, offset)
		}
	}
}

// isLost reports whether nothing will store w's key, so that its successors must give up.
func (w *write) isLost() bool { return w.isAbandoned || w.key.wasDiscarded && w.key.stored == nil }
