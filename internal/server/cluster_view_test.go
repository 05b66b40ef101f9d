package server

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestStalledDiskDoesNotCountTowardAQuorum(t *testing.T) {
	groups := []*metadatapb.Group{{Id: 1, MemberReplicas: []uint64{1<<16 | 1, 2<<16 | 2, 3<<16 | 3}}}
	leader := &fairlogv1.ReplicaReport{GroupId: 1, Role: "leader"}
	reports := map[uint32]*fairlogv1.NodeReport{}
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		leader.Progress = append(leader.Progress, &fairlogv1.ProgressReport{NodeId: nodeID, Voter: true, Reachable: true})
		reports[nodeID] = &fairlogv1.NodeReport{Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, Role: "follower"}}}
	}
	reports[1].Replicas[0] = leader
	for fsyncAgeMs, expected := range map[float64]int{150: 0, 5000: 1} {
		reports[2].Disk = &fairlogv1.DiskReport{Slow: true, OldestFsyncAgeMs: fsyncAgeMs}
		view := newClusterView(nil, groups, reports)
		if risks := view.findQuorumRisks(3); len(risks) != expected {
			t.Errorf("risks of stopping node 3 with a %v ms old fsync on node 2 = %q, expected %d", fsyncAgeMs, risks, expected)
		}
		if risks := view.findQuorumRisks(2); len(risks) != 0 {
			t.Errorf("risks of stopping the impaired node = %q, expected none", risks)
		}
	}
}

func TestJointConfigurationNeedsAQuorumOfEachHalf(t *testing.T) {
	replicaIDs := []uint64{1<<16 | 1, 2<<16 | 2, 3<<16 | 3, 4<<16 | 4, 5<<16 | 5}
	leader := &fairlogv1.ReplicaReport{GroupId: 1, Role: "leader", OutgoingVoters: replicaIDs[:3], Voters: replicaIDs[2:]}
	reports := map[uint32]*fairlogv1.NodeReport{}
	for nodeID := uint32(1); nodeID <= 5; nodeID++ {
		leader.Progress = append(leader.Progress, &fairlogv1.ProgressReport{NodeId: nodeID, Voter: true, Reachable: nodeID != 5})
		reports[nodeID] = &fairlogv1.NodeReport{Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, Role: "follower"}}}
	}
	reports[1].Replicas[0] = leader
	view := newClusterView(nil, []*metadatapb.Group{{Id: 1, MemberReplicas: replicaIDs}}, reports)
	for nodeID, expected := range map[uint32]int{2: 0, 3: 1, 4: 1, 5: 0} {
		if risks := view.findQuorumRisks(nodeID); len(risks) != expected {
			t.Errorf("risks of stopping node %d = %q, expected %d", nodeID, risks, expected)
		}
	}
}
