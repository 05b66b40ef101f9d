package metadata

import (
	"cmp"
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

// recoverRetirements adds the retirements that a key file proves. If the active key is among them, each node signs with its oldest other one.
func (s *State) recoverRetirements(keyIDs []uint64, version uint64) {
	states := cmp.Or(s.GetKeyStates().CloneVT(), &metadatapb.KeyStates{})
	for _, keyID := range keyIDs {
		if !slices.Contains(states.RetiredIds, keyID) {
			states.RetiredIds = append(states.RetiredIds, keyID)
			if states.ActiveId == keyID {
				states.ActiveId = 0
			}
			s.revocationVersion.Store(version)
		}
	}
	if len(keyIDs) > 0 {
		s.keyStates.Store(states)
	}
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
