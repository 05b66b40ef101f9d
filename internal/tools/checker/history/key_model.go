package history

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// undisclosedToken is the token of a fence whose response no client received.
const undisclosedToken = math.MaxUint64

// keyState is the specification's state of one idempotency key.
type keyState struct {
	payload    uint64 // 0 if the key is not stored.
	fenceToken uint64 // 0 if the key is not fenced.
}

// keyStep is a transition of keyState. It reports false if the state contradicts the response.
type keyStep func(keyState) (bool, keyState)

var keyModel = porcupine.Model{
	Init: func() any { return keyState{} },
	Step: func(state, input, _ any) (bool, any) { return input.(keyStep)(state.(keyState)) },
}

// checkKeyLinearizability verifies each key's appends, fences and lookups against keyState.
func (l *tenantLog) checkKeyLinearizability() {
	for _, key := range slices.Sorted(maps.Keys(l.operationsByKey)) {
		calls := l.operationsByKey[key]
		var steps []porcupine.Operation
		for _, o := range calls {
			// An attempt without a response can take effect at any later time. To have none, it is ordered last.
			if o.Outcome == Unknown || o.Kind == Resolve && o.MayRetry && o.Outcome == Succeeded {
				steps = append(steps, porcupine.Operation{Input: makeDelayedStep(o), Call: int64(o.Start), Return: math.MaxInt64})
			}
			if step := makeAnsweredStep(o); step != nil {
				steps = append(steps, porcupine.Operation{Input: step, Call: int64(o.Start), Return: int64(o.End)})
			}
		}
		if e := l.entriesByKey[key]; e != nil {
			isStored := requireState(func(s keyState) bool { return s.payload != 0 && s.payload == cmp.Or(e.payload, s.payload) })
			steps = append(steps, porcupine.Operation{Input: isStored, Return: int64(e.witness.End)})
		}
		if !porcupine.CheckOperations(keyModel, steps) {
			l.addViolation(CheckKeyLinearizable, calls, "tenant %s has no linearization of key %d", l.tenant, key)
		}
	}
}

func (s keyState) isAccepting(o *Operation) bool {
	return s.payload == 0 && (s.fenceToken == 0 || s.fenceToken == o.FenceToken)
}

func requireState(isValid func(keyState) bool) keyStep {
	return func(s keyState) (bool, keyState) { return isValid(s), s }
}

func makeDelayedStep(o *Operation) keyStep {
	return func(s keyState) (bool, keyState) {
		if o.Kind == Append && s.isAccepting(o) {
			s.payload = o.Payload
		} else if o.Kind == Resolve && s.payload == 0 {
			s.fenceToken = undisclosedToken
		}
		return true, s
	}
}

// makeAnsweredStep returns nil if o's response says nothing about the key.
func makeAnsweredStep(o *Operation) keyStep {
	switch {
	case o.Kind == Append && o.Outcome == Succeeded:
		return func(s keyState) (bool, keyState) {
			if s.payload != 0 {
				return o.IsDuplicate && s.payload == o.Payload, s
			}
			return s.isAccepting(o) && (!o.IsDuplicate || o.MayRetry), keyState{payload: o.Payload}
		}
	case o.Outcome == Conflict:
		return requireState(func(s keyState) bool { return s.payload != 0 && s.payload != o.Payload })
	case o.isRefusedWith("KEY_FENCED"):
		return requireState(func(s keyState) bool { return s.payload == 0 && !s.isAccepting(o) })
	case o.KeyState == "NOT_FOUND", o.isRefusedWith("OFFSET_MISMATCH"), o.isRefusedWith("VERSION_MISMATCH"),
		o.isRefusedWith("PREDECESSOR_MISSING") && !o.IsPipelined:
		return requireState(func(s keyState) bool { return s.payload == 0 })
	case o.KeyState == "STORED":
		return requireState(func(s keyState) bool { return s.payload != 0 })
	case o.KeyState == "NOT_STORED":
		return func(s keyState) (bool, keyState) {
			return s.payload == 0 && s.fenceToken != o.IssuedToken, keyState{fenceToken: o.IssuedToken}
		}
	default:
		return nil
	}
}
