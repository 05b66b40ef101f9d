package metadata

import (
	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Checksum identifies the tenants, groups, revocations, key states and ID counter at Version. All copies must agree on it.
type Checksum struct{ Version, Value uint64 }

// ComputeChecksum reads the whole state once for each version, so it must not run on the event loop.
func (s *State) ComputeChecksum() Checksum {
	if last := s.checksum.Load(); last != nil && last.Version == s.GetVersion() {
		return *last
	}
	cluster := s.Snapshot()
	covered := &metadatapb.Cluster{
		NextId: cluster.NextId, Tenants: cluster.Tenants, Groups: cluster.Groups, RevokedTokenIds: cluster.RevokedTokenIds,
		KeyStates: cluster.KeyStates,
	}
	checksum := Checksum{Version: cluster.Version, Value: xxhash.Sum64(codec.MustMarshal(covered))}
	s.checksum.Store(&checksum)
	return checksum
}
