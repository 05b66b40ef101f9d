package sdk

import (
	"cmp"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/idmap"
)

// inFlightTable assigns the request IDs of a stream, and finds its calls by them.
type inFlightTable struct {
	calls  idmap.Map[call]
	lastID uint64
}

// addCall sets added.requestID to a value above all earlier ones.
func (t *inFlightTable) addCall(added *call) {
	t.lastID++
	added.requestID = t.lastID
	t.calls.Set(t.lastID, added)
}

func (t *inFlightTable) removeCall(call *call) { t.calls.Delete(call.requestID) }

func (t *inFlightTable) getCount() int { return t.calls.GetCount() }

// getCalls returns the calls in the order of their IDs.
func (t *inFlightTable) getCalls() []*call {
	return slices.SortedFunc(t.calls.IterateValues, func(a, b *call) int { return cmp.Compare(a.requestID, b.requestID) })
}
