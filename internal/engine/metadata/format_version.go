package metadata

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A format version is a set of replicated commands and peer messages. The cluster's version never decreases.
const (
	FormatVersion1 uint32 = 1
	FormatVersion2 uint32 = 2
	FormatVersion3 uint32 = 3
	FormatVersion4 uint32 = 4
	FormatVersion5 uint32 = 5
	// MinFormatVersion is the lowest version that a peer must support. Below it, this program only replays and replicates
	// the metadata group, and proposes the raise.
	MinFormatVersion = FormatVersion3
	// MaxFormatVersion is the highest version that this program supports, and the version of a new cluster.
	MaxFormatVersion = FormatVersion5
)

// GetFormatVersion returns the format version that every registered node supports. It takes no lock.
func (s *State) GetFormatVersion() uint32 { return max(s.formatVersion.Load(), FormatVersion1) }

// HasFormatVersion reports whether the commands and messages of version may be used.
func (s *State) HasFormatVersion(version uint32) bool { return s.GetFormatVersion() >= version }

// CheckFormatVersion refuses feature until the cluster has version. A new metadata operation calls it in
// Apply, because older programs refuse that operation too. A new field of an existing operation must be
// checked before the proposal, because older programs would ignore the field and apply the rest.
func (s *State) CheckFormatVersion(version uint32, feature string) *fairlogv1.Failure {
	if s.HasFormatVersion(version) {
		return nil
	}
	return newPreconditionFailure("%s needs format version %d, and the cluster has version %d: upgrade every node first",
		feature, version, s.GetFormatVersion())
}

// CheckCommandFields has the checks that precede a proposal, because a result of Apply must not change.
func (s *State) CheckCommandFields(command *metadatapb.Command) *fairlogv1.Failure {
	switch {
	case command.GetAddNode() != nil:
		return CheckAddresses(s.GetNodes(), command.GetAddNode().NodeId, command.GetAddNode())
	case command.GetUpdateCluster().GetOldBucketLost():
		return s.CheckFormatVersion(FormatVersion4, "old_bucket_lost")
	case command.GetUpdateNode() != nil:
		return CheckAddresses(s.GetNodes(), command.GetUpdateNode().NodeId, command.GetUpdateNode())
	}
	return nil
}

// IsRegistered reports whether node has a data directory that belongs to the cluster.
func IsRegistered(node *metadatapb.Node) bool {
	return node.GetDiskId() != 0 && node.DiskId != LostDiskID && node.Lifecycle != metadatapb.Node_REMOVED
}

func (s *State) raiseFormatVersion(request *metadatapb.RaiseFormatVersion) *fairlogv1.Failure {
	for _, node := range s.nodes {
		if IsRegistered(node) && !slices.Contains(request.NodeIds, node.Id) {
			return newPreconditionFailure("node %d has not reported support for format version %d", node.Id, request.FormatVersion)
		}
	}
	reachesVersion3 := !s.HasFormatVersion(FormatVersion3) && request.FormatVersion >= FormatVersion3
	s.formatVersion.Store(max(s.formatVersion.Load(), request.FormatVersion))
	if reachesVersion3 {
		s.migrateToFormatVersion3()
	}
	return nil
}
