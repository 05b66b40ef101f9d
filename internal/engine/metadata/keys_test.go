package metadata

import (
	"slices"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestActiveKeyIsNeverRetired(t *testing.T) {
	state := NewState()
	state.Restore(&metadatapb.Cluster{Version: 1, FormatVersion: FormatVersion4})
	applyChange := func(isRetirement bool, keyID uint64, expectedMessage string) {
		t.Helper()
		change := &metadatapb.ChangeKey{KeyId: keyID}
		command := &metadatapb.Command{Operation: &metadatapb.Command_ActivateKey{ActivateKey: change}}
		if isRetirement {
			command.Operation = &metadatapb.Command_RetireKey{RetireKey: change}
		}
		failure := state.Apply(state.GetVersion()+1, command)
		if (failure == nil) != (expectedMessage == "") || !strings.Contains(failure.GetMessage(), expectedMessage) {
			t.Errorf("Apply(%v) = %v, expected %q", command, failure, expectedMessage)
		}
	}
	applyChange(false, 2, "needs format version 5")
	applyChange(true, 1, "needs format version 5")
	state.Restore(&metadatapb.Cluster{Version: 3, FormatVersion: FormatVersion5})
	applyChange(false, 2, "")
	applyChange(true, 2, "is active")
	applyChange(true, 1, "")
	retirementVersion := state.GetVersion()
	applyChange(true, 1, "")
	applyChange(false, 1, "is retired")

	copied := NewState()
	copied.Restore(state.Snapshot())
	for _, s := range []*State{state, copied} {
		if states := s.GetKeyStates(); states.GetActiveId() != 2 || !slices.Equal(states.GetRetiredIds(), []uint64{1}) || s.GetRevocationVersion() < retirementVersion {
			t.Errorf("key states = %v at revocation version %d, expected 2 active and 1 retired at %d", states, s.GetRevocationVersion(), retirementVersion)
		}
	}
}
