package groupstate

import (
	"bytes"
	"slices"
	"testing"
)

func TestCaptureKeepsTheStateOfItsCall(t *testing.T) {
	for name, change := range map[string]func(*State){
		"change of a log": func(s *State) { applyBatch(s, 2, 200, Batch(nil).SetEpochAlias(150, 9)) },
		"new log":         func(s *State) { applyBatch(s, 2, 200, Batch(nil).CreateLog(151, 1, Active)) },
		"first elapsed":   func(s *State) { s.setElapsed(5) },
		"recovery": func(s *State) {
			s.EndCaptures()
			s.Logs[150].EndOffset = 7
			delete(s.Logs, 2)
		},
	} {
		state := New()
		for logID := uint64(2); logID < 400; logID += 2 {
			applyBatch(state, 2, 100, Batch(nil).CreateLog(logID, logID, Active))
			state.Logs[logID].LastTime = 3
		}
		expected, encode := state.Encode(), state.Capture()
		change(state)
		if !slices.Equal(state.ListLogIDs(), state.sortLogIDs()) {
			t.Errorf("%s: ListLogIDs = %v, expected %v", name, state.ListLogIDs(), state.sortLogIDs())
		}
		if actual := encode(); !bytes.Equal(actual, expected) {
			t.Errorf("%s: the earlier capture has changed", name)
		}
		if actual := state.Capture()(); !bytes.Equal(actual, state.Encode()) || bytes.Equal(actual, expected) {
			t.Errorf("%s: the later capture lacks the change", name)
		}
	}
}
