package metadata

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// KeyRotationFeature is the argument of CheckFormatVersion for a change of the key states.
const KeyRotationFeature = "key rotation"

// maxRetiredKeyCount exceeds the limit of a key file.
const maxRetiredKeyCount = 10_000

// GetKeyStates returns nil before the first rotation. It takes no lock.
func (s *State) GetKeyStates() *metadatapb.KeyStates { return s.keyStates.Load() }

// GetKeyRestrictions returns what decides which keys of its file a node accepts. Either result may be nil. It takes no lock.
func (s *State) GetKeyRestrictions() (*metadatapb.KeyStates, *metadatapb.TokenSuspension) {
	return s.keyStates.Load(), s.tokenSuspension.Load()
}

func (s *State) activateKey(keyID, version uint64) *fairlogv1.Failure {
	states := s.GetKeyStates()
	if slices.Contains(states.GetRetiredIds(), keyID) {
		return newPreconditionFailure("key %016x is retired", keyID)
	}
	return s.setKeyStates(&metadatapb.KeyStates{ActiveId: keyID, RetiredIds: states.GetRetiredIds()}, version)
}

func (s *State) retireKey(keyID, version uint64) *fairlogv1.Failure {
	states := s.GetKeyStates()
	switch {
	case slices.Contains(states.GetRetiredIds(), keyID):
		return nil
	case keyID == states.GetActiveId():
		return newPreconditionFailure("key %016x is active: activate a newer key first", keyID)
	}
	retiredIDs := append(slices.Clip(states.GetRetiredIds()), keyID)
	return s.setKeyStates(&metadatapb.KeyStates{ActiveId: states.GetActiveId(), RetiredIds: retiredIDs}, version)
}

// setKeyStates counts as a revocation, so each node saves it at once.
func (s *State) setKeyStates(states *metadatapb.KeyStates, version uint64) *fairlogv1.Failure {
	failure := s.CheckFormatVersion(FormatVersion5, KeyRotationFeature)
	if failure == nil {
		s.revocationVersion.Store(version)
		s.keyStates.Store(states)
	}
	return failure
}

func (s *State) restoreKeyStates(cluster *metadatapb.Cluster) {
	current, restored := s.GetKeyStates(), cluster.KeyStates
	if current.GetActiveId() != restored.GetActiveId() || !slices.Equal(current.GetRetiredIds(), restored.GetRetiredIds()) {
		s.revocationVersion.Store(cluster.Version)
	}
	s.keyStates.Store(restored)
}
