package clientcore

import (
	"cmp"
	"slices"
)

const minInFlightSlotCount = 16

// inFlightTable assigns the request IDs of a stream, and finds its calls by them. A call's slot is its
// ID modulo the table's size, so that a batch touches few cache lines. An ID whose slot is in use is skipped.
type inFlightTable struct {
	slots     []*call // The length is a power of two, and at least twice callCount.
	callCount int
	lastID    uint64
}

func (t *inFlightTable) getSlot(requestID uint64) **call {
	return &t.slots[requestID&uint64(len(t.slots)-1)]
}

// addCall sets added.requestID to a value above all earlier ones.
func (t *inFlightTable) addCall(added *call) {
	if t.callCount++; 2*t.callCount > len(t.slots) {
		calls := t.getCalls()
		t.slots = make([]*call, max(2*len(t.slots), minInFlightSlotCount))
		for _, call := range calls {
			*t.getSlot(call.requestID) = call
		}
	}
	t.lastID++
	for *t.getSlot(t.lastID) != nil {
		t.lastID++
	}
	added.requestID, *t.getSlot(t.lastID) = t.lastID, added
}

func (t *inFlightTable) removeCall(call *call) {
	*t.getSlot(call.requestID) = nil
	t.callCount--
}

// peekCall returns the call in the slot of requestID, or nil. It can have another ID.
func (t *inFlightTable) peekCall(requestID uint64) *call {
	if t.callCount == 0 {
		return nil
	}
	return *t.getSlot(requestID)
}

// findCall returns the call with requestID, or nil.
func (t *inFlightTable) findCall(requestID uint64) *call {
	if call := t.peekCall(requestID); call != nil && call.requestID == requestID {
		return call
	}
	return nil
}

// getCalls returns the calls in the order of their IDs.
func (t *inFlightTable) getCalls() []*call {
	calls := slices.DeleteFunc(slices.Clone(t.slots), isNilCall)
	slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.requestID, b.requestID) })
	return calls
}

func isNilCall(call *call) bool { return call == nil }
