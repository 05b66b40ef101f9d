package clientcore

import (
	"cmp"
	"maps"
	"slices"
)

// inFlightTable assigns the request IDs of a stream, and finds its calls by them.
type inFlightTable struct {
	calls  map[uint64]*call
	lastID uint64
}

// addCall sets added.requestID to a value above all earlier ones.
func (t *inFlightTable) addCall(added *call) {
	if t.calls == nil {
		t.calls = map[uint64]*call{}
	}
	t.lastID++
	added.requestID, t.calls[t.lastID] = t.lastID, added
}

func (t *inFlightTable) removeCall(call *call) { delete(t.calls, call.requestID) }

// getCalls returns the calls in the order of their IDs.
func (t *inFlightTable) getCalls() []*call {
	return slices.SortedFunc(maps.Values(t.calls), func(a, b *call) int { return cmp.Compare(a.requestID, b.requestID) })
}
