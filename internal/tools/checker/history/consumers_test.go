package history

import (
	"testing"
	"time"
)

// makeConsumerCalls creates a consumer, advances it against a rival, deletes it and creates it again.
func makeConsumerCalls() []*Operation {
	state := func(generation, offset uint64) Response {
		return Response{Outcome: Succeeded, Generation: generation, NextOffset: offset, EndOffset: 9, Lag: 9 - offset}
	}
	calls := []*Operation{
		{Kind: PutConsumer, Payload: 1, Offset: 3, Response: state(1, 3)},
		{Kind: PutConsumer, Payload: 2, Offset: 5, ExpectedGeneration: 1, Response: state(2, 5)},
		{Kind: PutConsumer, Payload: 2, Offset: 5, ExpectedGeneration: 1, Response: state(2, 5)},
		{Kind: PutConsumer, Payload: 3, Offset: 5, ExpectedGeneration: 1, Response: Response{Outcome: Refused, Reason: "GENERATION_MISMATCH", Generation: 2}},
		{Kind: GetConsumer, Response: state(2, 5)},
		{Kind: DeleteConsumer, ExpectedGeneration: 2, Response: Response{Outcome: Succeeded}},
		{Kind: GetConsumer, Response: Response{Outcome: Refused, Reason: "NOT_EXISTS"}},
		{Kind: PutConsumer, Payload: 4, Offset: 7, Response: Response{Outcome: Unknown, Reason: "TIMEOUT"}},
		{Kind: GetConsumer, Response: state(3, 7)},
		{Kind: GetConsumer, Response: state(3, 7)},
	}
	for index, o := range calls {
		o.Start, o.End = time.Duration(2*index+1), time.Duration(2*index+2)
	}
	return calls
}

func TestConsumerChecksFailOnlyOnAlteredHistory(t *testing.T) {
	for name, alter := range map[string]func(calls []*Operation){
		"valid":                   func([]*Operation) {},
		"two winners":             func(calls []*Operation) { calls[3].Response = calls[1].Response },
		"unchecked generation":    func(calls []*Operation) { calls[3].Response, calls[3].Generation = calls[1].Response, 3 },
		"stale read":              func(calls []*Operation) { calls[4].Response = calls[0].Response },
		"lost consumer":           func(calls []*Operation) { calls[4].Response = calls[6].Response },
		"lost second consumer":    func(calls []*Operation) { calls[9].Response = calls[6].Response },
		"undeleted consumer":      func(calls []*Operation) { calls[6].Response = calls[4].Response },
		"reused generation":       func(calls []*Operation) { calls[8].Generation, calls[9].Generation = 1, 1 },
		"stored refusal":          func(calls []*Operation) { calls[7].Outcome = Refused },
		"wrong lag":               func(calls []*Operation) { calls[4].Lag++ },
		"false mismatch":          func(calls []*Operation) { calls[3].ExpectedGeneration = 2 },
		"creation of an existing": func(calls []*Operation) { calls[1].ExpectedGeneration, calls[2].ExpectedGeneration = 0, 0 },
	} {
		l := &tenantLog{Report: &Report{ViolationCounts: map[string]int{}}, operations: makeConsumerCalls()}
		alter(l.operations)
		if l.checkConsumers(); (len(l.Violations) == 0) != (name == "valid") {
			t.Errorf("%s: violations = %v", name, l.Violations)
		}
	}
}
