package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/platform/bytesize"
)

// DefaultPointCapacity is the point cost per second that a node is rated for by default.
const DefaultPointCapacity = 64_000_000

// Spec describes a new cluster. Every founding node must be initialized from an equal Spec.
type Spec struct {
	Nodes         []NodeSpec    `yaml:"nodes"`
	GroupCount    int           `yaml:"groups"`
	PointCapacity bytesize.Rate `yaml:"point_capacity,omitempty"` // 0 for DefaultPointCapacity.
}

// NodeSpec describes a founding node, with the addresses at which others reach it.
type NodeSpec struct {
	ID          uint32 `yaml:"id"`
	Zone        string `yaml:"zone"`
	PeerAddress string `yaml:"peer_address"`
	GRPCAddress string `yaml:"grpc_address"`
	HTTPAddress string `yaml:"http_address"`
}

// NewCluster returns version 1 of the metadata. The order of spec.Nodes does not affect it.
func NewCluster(spec Spec) (*metadatapb.Cluster, error) {
	switch {
	case len(spec.Nodes) == 0:
		return nil, errors.New("cluster spec: nodes is empty")
	case spec.GroupCount < 1 || spec.GroupCount > MaxGroupCount:
		return nil, fmt.Errorf("cluster spec: groups is %d, expected 1 to %d", spec.GroupCount, MaxGroupCount)
	case spec.PointCapacity > maxRate:
		return nil, fmt.Errorf("cluster spec: point_capacity is %d, expected at most %d", spec.PointCapacity, uint64(maxRate))
	}
	s := NewState()
	s.Restore(&metadatapb.Cluster{
		Version: 1, NextId: 1, FormatVersion: MaxFormatVersion, PointCapacity: cmp.Or(uint64(spec.PointCapacity), DefaultPointCapacity),
	})
	for _, node := range spec.Nodes {
		request := &fairlogv1.AddNodeRequest{
			NodeId: node.ID, Zone: node.Zone,
			PeerAddress: node.PeerAddress, GrpcAddress: node.GRPCAddress, HttpAddress: node.HTTPAddress,
		}
		failure := validateAddNode(request)
		if failure == nil {
			failure = s.addNode(request, InitialDiskID)
		}
		if failure != nil {
			return nil, fmt.Errorf("cluster spec: node %d: %s", node.ID, failure.Message)
		}
	}
	if failure := s.addGroups(spec.GroupCount); failure != nil {
		return nil, fmt.Errorf("cluster spec: %s", failure.Message)
	}
	s.foundingGroupCount = uint32(len(s.groups))
	for _, group := range s.groups {
		s.numberReplicasByZone(group)
	}
	return s.Snapshot(), nil
}

// numberReplicasByZone gives a founding group's lowest replica IDs, whose holders must found it, to its first zones by name.
func (s *State) numberReplicasByZone(group *metadatapb.Group) {
	sortedIDs := slices.Sorted(slices.Values(group.DesiredReplicas))
	byZone := slices.SortedFunc(slices.Values(sortedIDs), func(a, b uint64) int {
		first, second := findNode(s.nodes, GetNodeID(a)), findNode(s.nodes, GetNodeID(b))
		return cmp.Or(cmp.Compare(first.Zone, second.Zone), cmp.Compare(first.Id, second.Id))
	})
	var replicaIDs []uint64
	for _, replicaID := range group.DesiredReplicas {
		replicaIDs = append(replicaIDs, sortedIDs[slices.Index(byZone, replicaID)]>>nodeIDBits<<nodeIDBits|uint64(GetNodeID(replicaID)))
	}
	group.InitialReplicas, group.DesiredReplicas, group.MemberReplicas = replicaIDs, replicaIDs, replicaIDs
}

// IsFoundingGroup reports whether the cluster's spec created a group.
func (s *State) IsFoundingGroup(groupID uint32) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return groupID < s.foundingGroupCount
}
