package rollback

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// isUnfounded reports whether m is a voter of a group from the cluster's spec, and has heard of no election in it.
func (s *Clearance) isUnfounded(m *member) bool {
	hasNoElection := m.findHighestTerm() <= 1 && m.replica.GetTerm() == 1
	return hasNoElection && len(m.replica.GetConfiguration().Voters) > 0 && s.Metadata.IsFoundingGroup(m.groupID)
}

// listMissingFounders returns those of an unfounded group's first two voters that have not answered. Every founding
// needs both, also a confirmed one: otherwise the absent one and an unused copy of the other would found it again.
func (s *Clearance) listMissingFounders(m *member) []uint64 {
	if !s.isUnfounded(m) {
		return nil
	}
	voters := m.replica.GetConfiguration().Voters
	return slices.DeleteFunc(slices.Clone(voters[:len(voters)/2+1]), func(replicaID uint64) bool {
		return replicaID == m.replica.GetID() || m.hasAnswer(replicaID)
	})
}

// isFounding reports whether this is the directory's first use, and the group's founders have never held an election.
func (s *Clearance) isFounding(m *member) bool {
	hasFounders := s.isUnfounded(m) && len(s.listMissingFounders(m)) == 0
	return s.Mark.IsFromFirstBoot() && hasFounders && (!m.isSoleVoter() || s.isStandalone())
}

// isStandalone reports whether neither the disk nor the configuration names another node. The disk alone could be a
// copy from before the cluster grew.
func (s *Clearance) isStandalone() bool { return s.LacksSeeds && !s.hasOtherNodes() }

func (s *Clearance) hasOtherNodes() bool {
	return slices.ContainsFunc(s.Metadata.GetNodes(), func(node *metadatapb.Node) bool {
		return node.Id != s.NodeID && node.Lifecycle != metadatapb.Node_REMOVED
	})
}

// CheckNodeAddition refuses a second node while an unused copy of this disk would still found a one-node cluster.
func (s *Clearance) CheckNodeAddition() *fairlogv1.Failure {
	if !s.isStandalone() || s.AssumeNoRollback {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
		"node %d runs as a one-node cluster, and so would a restored copy of its disk: "+
			"restart it with the new node's peer address in --join first", s.NodeID)
}

// NeedsSeeds reports whether this node founded the cluster alone, and runs without seeds although that has grown.
func (s *Clearance) NeedsSeeds() bool {
	founders := s.Metadata.GetGroup(metadata.GroupID).GetInitialReplicas()
	isSoleFounder := len(founders) == 1 && metadata.GetNodeID(founders[0]) == s.NodeID
	return isSoleFounder && s.LacksSeeds && !s.AssumeNoRollback && s.hasOtherNodes()
}
