package server

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestStalledDiskDoesNotCountTowardAQuorum(t *testing.T) {
	groups := []*metadatapb.Group{{Id: 1, MemberReplicas: []uint64{1<<16 | 1, 2<<16 | 2, 3<<16 | 3}}}
	leader := &fairlogv1.ReplicaReport{GroupId: 1, ReplicaId: 1<<16 | 1, Role: "leader"}
	reports := map[uint32]*fairlogv1.NodeReport{}
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		leader.Progress = append(leader.Progress, &fairlogv1.ProgressReport{NodeId: nodeID, Voter: true, Reachable: true})
		reports[nodeID] = &fairlogv1.NodeReport{Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, ReplicaId: uint64(nodeID)<<16 | uint64(nodeID), Role: "follower"}}}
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
	leader := &fairlogv1.ReplicaReport{GroupId: 1, ReplicaId: 1<<16 | 1, Role: "leader", OutgoingVoters: replicaIDs[:3], Voters: replicaIDs[2:]}
	reports := map[uint32]*fairlogv1.NodeReport{}
	for nodeID := uint32(1); nodeID <= 5; nodeID++ {
		leader.Progress = append(leader.Progress, &fairlogv1.ProgressReport{NodeId: nodeID, Voter: true, Reachable: nodeID != 5})
		reports[nodeID] = &fairlogv1.NodeReport{Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, ReplicaId: uint64(nodeID)<<16 | uint64(nodeID), Role: "follower"}}}
	}
	reports[1].Replicas[0] = leader
	view := newClusterView(nil, []*metadatapb.Group{{Id: 1, MemberReplicas: replicaIDs}}, reports)
	for nodeID, expected := range map[uint32]int{2: 0, 3: 1, 4: 1, 5: 0} {
		if risks := view.findQuorumRisks(nodeID); len(risks) != expected {
			t.Errorf("risks of stopping node %d = %q, expected %d", nodeID, risks, expected)
		}
	}
}

func TestStopIsUnsafeUntilAnotherNodesRefillHasEnded(t *testing.T) {
	const lostID, refilledID, secondID, thirdID = 1<<16 | 1, 4<<16 | 1, 2<<16 | 2, 3<<16 | 3
	earlier, current := []uint64{lostID, secondID, thirdID}, []uint64{refilledID, secondID, thirdID}
	for name, test := range map[string]struct {
		members, leaderOutgoing, followerOutgoing []uint64
		expectedRiskCount                         int
	}{
		"joint configuration":                   {append(earlier, refilledID), earlier, earlier, 1},
		"promotion after the leader's report":   {append(earlier, refilledID), nil, nil, 1},
		"metadata from before the refill":       {earlier, nil, nil, 1},
		"follower has not applied its own exit": {current, nil, earlier, 1},
		"unapplied exit of a drained voter":     {current, nil, []uint64{refilledID, 5<<16 | 4, thirdID}, 0},
		"finished refill":                       {current, nil, nil, 0},
	} {
		leader := &fairlogv1.ReplicaReport{GroupId: 1, ReplicaId: secondID, Role: "leader", Voters: current, OutgoingVoters: test.leaderOutgoing}
		for nodeID := uint32(1); nodeID <= 3; nodeID++ {
			leader.Progress = append(leader.Progress, &fairlogv1.ProgressReport{NodeId: nodeID, Voter: true, Reachable: true})
		}
		view := newClusterView(nil, []*metadatapb.Group{{Id: 1, MemberReplicas: test.members}}, map[uint32]*fairlogv1.NodeReport{
			1: {Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, ReplicaId: refilledID, Role: "follower"}}},
			2: {Replicas: []*fairlogv1.ReplicaReport{leader}},
			3: {Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, ReplicaId: thirdID, Role: "follower", Voters: current, OutgoingVoters: test.followerOutgoing}}},
		})
		if risks := view.findQuorumRisks(2); len(risks) != test.expectedRiskCount {
			t.Errorf("%s: risks of stopping node 2 = %q, expected %d", name, risks, test.expectedRiskCount)
		}
	}
}

func TestUnappliedExitCountsOnlyAtTheRemainingHealthyVoters(t *testing.T) {
	const lostID, refilledID, secondID, thirdID, drainedID = 1<<16 | 1, 4<<16 | 1, 2<<16 | 2, 3<<16 | 3, 5<<16 | 4
	current, beforeRefill, beforeDrain := []uint64{refilledID, secondID, thirdID}, []uint64{lostID, secondID, thirdID}, []uint64{refilledID, drainedID, thirdID}
	for name, test := range map[string]struct {
		firstOutgoing, thirdOutgoing []uint64
		stoppedNodeID                uint32
		expectedRiskCount            int
	}{
		"only the stopped node has not applied the exit": {nil, beforeRefill, 3, 0},
		"two followers have not applied different exits": {beforeDrain, beforeRefill, 2, 1},
	} {
		leader := &fairlogv1.ReplicaReport{GroupId: 1, ReplicaId: secondID, Role: "leader"}
		for nodeID := uint32(1); nodeID <= 3; nodeID++ {
			leader.Progress = append(leader.Progress, &fairlogv1.ProgressReport{NodeId: nodeID, Voter: true, Reachable: true})
		}
		view := newClusterView(nil, []*metadatapb.Group{{Id: 1, MemberReplicas: current}}, map[uint32]*fairlogv1.NodeReport{
			1: {Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, ReplicaId: refilledID, Role: "follower", Voters: current, OutgoingVoters: test.firstOutgoing}}},
			2: {Replicas: []*fairlogv1.ReplicaReport{leader}},
			3: {Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, ReplicaId: thirdID, Role: "follower", Voters: current, OutgoingVoters: test.thirdOutgoing}}},
		})
		if risks := view.findQuorumRisks(test.stoppedNodeID); len(risks) != test.expectedRiskCount {
			t.Errorf("%s: risks of stopping node %d = %q, expected %d", name, test.stoppedNodeID, risks, test.expectedRiskCount)
		}
	}
}

func TestStatusNamesARefillingNodeAndItsGroupOnce(t *testing.T) {
	leader := &fairlogv1.ReplicaReport{GroupId: 1, Role: "leader", Progress: []*fairlogv1.ProgressReport{
		{NodeId: 2, Voter: true, Reachable: true}, {NodeId: 1, Voter: true}, {NodeId: 3, Voter: true, Reachable: true}, {NodeId: 1, Reachable: true, Lagging: true},
	}}
	view := newClusterView(nil, []*metadatapb.Group{{Id: 1}}, map[uint32]*fairlogv1.NodeReport{1: {}, 2: {Replicas: []*fairlogv1.ReplicaReport{leader}}})
	if actual := view.buildStatus(nil).Groups[0].LaggingNodeIds; len(actual) != 1 {
		t.Errorf("lagging nodes = %v, expected [1]", actual)
	}
	const expected = "Node 1 has lagging or unreachable replicas of group 1, 0 bytes behind in total."
	if actual := view.findGroupProblems(); len(actual) != 1 || actual[0].Message != expected {
		t.Errorf("problems = %v, expected %q", actual, expected)
	}
}
