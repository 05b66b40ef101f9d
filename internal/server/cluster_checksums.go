package server

import (
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

func describeChecksum(state *metadata.State) *fairlogv1.MetadataChecksum {
	checksum := state.ComputeChecksum()
	return &fairlogv1.MetadataChecksum{Version: checksum.Version, Value: checksum.Value}
}

// findMetadataProblems reports the nodes that have different metadata at one version.
func (v *clusterView) findMetadataProblems() (problems problemList) {
	nodeIDsByVersion := map[uint64]map[uint64][]uint32{}
	for _, node := range v.nodes {
		checksum := v.reports[node.Id].GetMetadataChecksum()
		if checksum == nil {
			continue
		}
		if nodeIDsByVersion[checksum.Version] == nil {
			nodeIDsByVersion[checksum.Version] = map[uint64][]uint32{}
		}
		nodeIDsByVersion[checksum.Version][checksum.Value] = append(nodeIDsByVersion[checksum.Version][checksum.Value], node.Id)
	}
	for _, version := range slices.Sorted(maps.Keys(nodeIDsByVersion)) {
		if copies := slices.SortedFunc(maps.Values(nodeIDsByVersion[version]), slices.Compare); len(copies) > 1 {
			problems.add("metadata_diverged", severityCritical,
				"The metadata of version %d differs between the sets of nodes %v, so a tenant can get two logs. "+
					"Change no tenant, and refill the nodes outside the set that you keep.", version, copies)
		}
	}
	return problems
}

func (s *Server) listDivergenceProblems() (problems problemList) {
	if s.options.CheckDivergence() != nil {
		problems.add("metadata_diverged", severityCritical, "The metadata of node %d is from a history that the cluster has lost. Refill that node.", s.options.NodeID)
	}
	return problems
}
