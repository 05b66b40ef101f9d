package clusterkey

import (
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// Ring is a node's key file under the key states of its metadata. It is immutable.
//
// A key is accepted if the file has it, neither the file nor the metadata has retired it, and no recovery has suspended it.
type Ring struct {
	*File
	states     *metadatapb.KeyStates
	suspension *metadatapb.TokenSuspension
	accepted   []Key // Oldest first.
	active     Key
}

// NewRing combines file, states, which is nil before the first rotation, and suspension, which may be nil.
func NewRing(file *File, states *metadatapb.KeyStates, suspension *metadatapb.TokenSuspension) *Ring {
	r := &Ring{File: file, states: states, suspension: suspension, active: file.keys[0]}
	r.accepted = slices.DeleteFunc(slices.Clone(file.keys), func(key Key) bool { return r.IsRetired(key.id) || r.IsSuspended(key.id) })
	// The metadata of a new cluster, or of a node that has missed a rotation, names no key of the file.
	for index, key := range r.accepted {
		if index == 0 || key.id == ID(states.GetActiveId()) {
			r.active = key
		}
	}
	return r
}

// CheckUsable returns an error if a node with this ring would refuse valid tokens or all peers.
func (r *Ring) CheckUsable() error {
	const advice = "install the current cluster key file"
	if id := ID(r.states.GetActiveId()); id != 0 && r.findIndex(id) < 0 && !r.HasRetired(id) {
		return fmt.Errorf("it lacks the cluster's active key %s: %s", id, advice)
	}
	if len(r.accepted) == 0 {
		return fmt.Errorf("the cluster has retired or suspended its key %s: %s", r.active.id, advice)
	}
	return nil
}

// GetActiveKey returns the key that signs new tokens.
func (r *Ring) GetActiveKey() Key { return r.active }

// ListAcceptedKeys returns them oldest first. The caller must not modify the result.
func (r *Ring) ListAcceptedKeys() []Key { return r.accepted }

// IsAccepted reports whether the tokens and peers of the key with id are valid.
func (r *Ring) IsAccepted(id ID) bool {
	for index := range r.accepted {
		if r.accepted[index].id == id {
			return true
		}
	}
	return false
}

// IsRetired reports whether the file or the metadata has retired the key with id.
func (r *Ring) IsRetired(id ID) bool {
	return r.HasRetired(id) || slices.Contains(r.states.GetRetiredIds(), uint64(id))
}

// IsSuspended reports whether the key with id is not retired, but a recovery may have lost its retirement.
func (r *Ring) IsSuspended(id ID) bool {
	return slices.Contains(r.suspension.GetKeyIds(), uint64(id)) && !r.IsRetired(id)
}

// IsSuperseded reports whether the key with id precedes the active one, or is not in the file.
func (r *Ring) IsSuperseded(id ID) bool { return r.findIndex(id) < r.findIndex(r.active.id) }
