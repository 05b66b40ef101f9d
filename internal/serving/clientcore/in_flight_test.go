package clientcore

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestInFlightTableFindsOnlyUnansweredCalls(t *testing.T) {
	var (
		table    inFlightTable
		expected []*call
		random   = rand.New(rand.NewPCG(1, 2))
	)
	for step := range 3000 {
		if len(expected) == 0 || random.IntN(100) < 55 {
			added, previousID := new(call), table.lastID
			if table.addCall(added); added.requestID <= previousID {
				t.Fatalf("step %d: requestID = %d, expected above %d", step, added.requestID, previousID)
			}
			expected = append(expected, added)
		} else {
			index := random.IntN(len(expected))
			table.removeCall(expected[index])
			expected = slices.Delete(expected, index, index+1)
		}
		if actual := table.getCalls(); !slices.Equal(actual, expected) {
			t.Fatalf("step %d: table has %d calls, expected %d in order", step, len(actual), len(expected))
		}
	}
	var actual []*call
	for requestID := range 2 * table.lastID {
		if found := table.findCall(requestID); found != nil {
			actual = append(actual, found)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("findCall found %d calls, expected %d", len(actual), len(expected))
	}
}
