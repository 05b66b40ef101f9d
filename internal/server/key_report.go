package server

import (
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// The values of fairlogv1.ClusterKey.State.
const (
	keyAdded      = "added"
	keyActive     = "active"
	keySuperseded = "superseded"
	keySuspended  = "suspended"
	keyRetired    = "retired"
)

// keyUseTable has a recent use of each key's tokens. The zero value is ready, and safe for concurrent use.
type keyUseTable struct {
	uses sync.Map // From clusterkey.ID to tokenUse.
}

// recordUse writes at most about once a second for each key.
func (t *keyUseTable) recordUse(claims *auth.Claims, now time.Time) {
	if last, exists := t.uses.Load(claims.KeyID); !exists || now.Sub(last.(tokenUse).useTime).Abs() >= time.Second {
		t.uses.Store(claims.KeyID, tokenUse{claims, now})
	}
}

// addKeys describes this node's key file in report.
func (s *Server) addKeys(report *fairlogv1.NodeReport) {
	ring := s.options.Keys.GetRing()
	for _, key := range ring.ListKeys() {
		described := &fairlogv1.ClusterKey{KeyId: key.GetID().String(), State: keyAdded}
		switch {
		case ring.IsRetired(key.GetID()):
			described.State = keyRetired
		case ring.IsSuspended(key.GetID()):
			described.State = keySuspended
		case key == ring.GetActiveKey():
			described.State = keyActive
		case ring.IsSuperseded(key.GetID()):
			described.State = keySuperseded
		}
		if use, exists := s.keyUses.uses.Load(key.GetID()); exists {
			described.LastUseTime, described.LastTokenId = timestamppb.New(use.(tokenUse).useTime), use.(tokenUse).claims.TokenID
		}
		report.Keys = append(report.Keys, described)
	}
	if err := s.options.Keys.GetFileError(); err != nil {
		report.KeyFileError = formatError(err)
	}
}

func findKey(keys []*fairlogv1.ClusterKey, keyID string) *fairlogv1.ClusterKey {
	if index := slices.IndexFunc(keys, func(key *fairlogv1.ClusterKey) bool { return key.KeyId == keyID }); index >= 0 {
		return keys[index]
	}
	return nil
}

// listKeys merges the keys of all reports. Their order and states are those of firstNodeID, as far as it has them.
func (v *clusterView) listKeys(firstNodeID uint32) (keys []*fairlogv1.ClusterKey) {
	for _, key := range v.reports[firstNodeID].GetKeys() {
		keys = append(keys, &fairlogv1.ClusterKey{KeyId: key.KeyId, State: key.State})
	}
	for _, nodeID := range slices.Sorted(maps.Keys(v.reports)) {
		for _, key := range v.reports[nodeID].Keys {
			merged := findKey(keys, key.KeyId)
			if merged == nil {
				merged = &fairlogv1.ClusterKey{KeyId: key.KeyId, State: key.State}
				keys = append(keys, merged)
			}
			if merged.NodeIds = append(merged.NodeIds, nodeID); key.LastUseTime.AsTime().After(merged.LastUseTime.AsTime()) {
				merged.LastUseTime, merged.LastTokenId = key.LastUseTime, key.LastTokenId
			}
		}
	}
	return keys
}

// listNodesWithoutKey returns the nodes whose reports do not have keyID in one of states.
func (v *clusterView) listNodesWithoutKey(keyID clusterkey.ID, states ...string) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.reports)), func(nodeID uint32) bool {
		return slices.Contains(states, findKey(v.reports[nodeID].Keys, keyID.String()).GetState())
	})
}

func (v *clusterView) findKeyProblems() (problems problemList) {
	for _, node := range v.nodes {
		if fileError := v.reports[node.Id].GetKeyFileError(); fileError != "" {
			problems.add("key_file_unusable", severityWarning, "Node %d keeps its earlier keys, and could not start again: %s.", node.Id, fileError)
		}
	}
	keys := v.listKeys(0)
	if len(keys) == 1 {
		return problems
	}
	// An earlier release reports no keys.
	earlierIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(v.reports)), func(nodeID uint32) bool { return len(v.reports[nodeID].Keys) > 0 })
	if len(keys) > 1 && len(earlierIDs) > 0 {
		problems.add("key_file_unusable", severityWarning, "Nodes %v run a release that cannot start with a file of several keys, "+
			"and refuses the tokens of an added key: upgrade them before you go on with the rotation.", earlierIDs)
		return problems
	}
	for _, key := range keys {
		switch key.State {
		case keyActive:
			if len(key.NodeIds) < len(v.reports) {
				problems.add("key_rotation_unfinished", severityWarning,
					"Key %s is active, but only nodes %v have it: copy the current key file to every node.", key.KeyId, key.NodeIds)
			}
		case keyAdded:
			problems.add("key_rotation_unfinished", severityWarning, "Key %s is on nodes %v, and is not active yet.", key.KeyId, key.NodeIds)
		case keySuperseded:
			problems.add("key_rotation_unfinished", severityWarning, "Key %s is superseded, but valid until it is retired.", key.KeyId)
		case keyRetired:
			problems.add("key_rotation_unfinished", severityWarning,
				"The retired key %s is still in the key files of nodes %v: copy the current file to them.", key.KeyId, key.NodeIds)
		}
	}
	return problems
}
