package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func TestLogCheckAgreesWithAnUnrestrictedSearch(t *testing.T) {
	endOffsetModel := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			o := input.(*Operation)
			if o.Kind == Append {
				return state == o.FirstOffset, o.FirstOffset + 1
			}
			return state == o.EndOffset, state
		},
	}
	const appendCount, readCount = 4, 5
	random, resultCounts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 5000 {
		var operations []*Operation
		var steps []porcupine.Operation
		for index := range uint64(appendCount + readCount) {
			offset, o := index, &Operation{Kind: Append, Key: index + 1, Payload: 1, RecordCount: 1, Response: makeStored(index, 1)}
			if index >= appendCount {
				offset = random.Uint64N(appendCount + 1)
				o = &Operation{Kind: Read, Offset: offset, Response: makePage(0, offset)}
			}
			o.Start = time.Duration(5*offset + random.Uint64N(20))
			o.End = o.Start + time.Duration(random.IntN(20))
			operations, steps = append(operations, o), append(steps, porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.End)})
		}
		actual, expected := Check(operations).ViolationCounts[CheckLogLinearizable] == 0, porcupine.CheckOperations(endOffsetModel, steps)
		if resultCounts[expected]++; actual != expected {
			t.Fatalf("linearizable = %v, expected %v, for %v", actual, expected, operations)
		}
	}
	if resultCounts[true] < 500 || resultCounts[false] < 500 {
		t.Errorf("histories by result = %v, expected at least 500 of each", resultCounts)
	}
}
