package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// Replica 3 has the longest log and knows that it has left. Replica 2 still needs its vote, and replica 4 lacks the exit.
func TestGroupElectsALeaderWhenOnlyTheRemovedVoterKnowsOfTheJointExit(t *testing.T) {
	cluster := startLedCluster(t)
	desired := []uint64{1, 2, 4}
	leader, remaining, removed := cluster.members[1], cluster.members[2], cluster.members[3]
	added := cluster.addCurrentLearner(desired)
	leader.replica.ProposeNextChange(desired, nil)
	cluster.tickReplica(1, 2*HeartbeatTicks)

	added.isolated, remaining.stalled = true, true
	leader.replica.ProposeNextChange(desired, nil)
	cluster.deliverAll()
	exitIndex := leader.replica.GetLastIndex()
	remaining.isolated = true
	cluster.propose(1, "uncommitted")
	remaining.isolated, remaining.stalled = false, false
	cluster.deliverAll()
	cluster.deliverMessage(&Message{Type: raftpb.MsgHeartbeat, From: 1, To: 3, Term: leader.replica.GetTerm(), Commit: exitIndex})
	leader.isolated, added.isolated = true, false
	if leader.replica.GetAppliedIndex() != exitIndex || removed.replica.GetConfiguration().IsVoter(3) ||
		!remaining.replica.GetConfiguration().IsVoter(3) || remaining.replica.GetLastIndex() != exitIndex {
		t.Fatalf("configurations of replicas 1 to 3 = %+v, %+v and %+v, expected a joint one only on replica 2, whose log ends with the exit",
			leader.replica.GetConfiguration(), remaining.replica.GetConfiguration(), removed.replica.GetConfiguration())
	}

	for range 10 * electionTicks {
		for id := uint64(2); id <= 4; id++ {
			cluster.tickReplica(id, 1)
		}
	}
	if !remaining.replica.IsLeader() {
		t.Fatalf("leader known to replica 2 = %d, expected 2", remaining.replica.GetLeaderID())
	}
	cluster.propose(2, "next")
	cluster.tickReplica(2, HeartbeatTicks)
	if actual := added.applied[len(added.applied)-1]; actual != "next" {
		t.Fatalf("last payload that replica 4 applied = %q, expected %q", actual, "next")
	}
}

// After a recovery on a node outside the group, a swap with the first learner would commit on that learner's disk alone.
func TestLeavingSoleVoterIsReplacedByAtLeastTwoVoters(t *testing.T) {
	cluster := &testCluster{t: t, members: map[uint64]*testMember{}}
	for id, voters := range map[uint64][]uint64{1: {1}, 2: nil, 3: nil, 4: nil} {
		cluster.members[id] = &testMember{cluster: cluster, isolated: id > 2}
		cluster.members[id].restart(id, voters)
	}
	cluster.elect(1)
	leader, desired := cluster.members[1].replica, []uint64{2, 3, 4}
	reconcileMembers := func() Configuration {
		for range 2 * len(desired) {
			if !leader.GetConfiguration().IsVoter(2) {
				leader.ProposeSwap(2, 1, nil)
			}
			leader.ProposeNextChange(desired, nil)
			cluster.tickReplica(1, 4*probeTicks)
			leader.OfferSnapshot(leader.CaptureSnapshot([]byte("state")))
			cluster.tickReplica(1, 4*probeTicks)
		}
		cluster.deliverAll()
		return leader.GetConfiguration()
	}
	if actual := reconcileMembers(); !leader.IsCurrent(2) || !slices.Equal(actual.Voters, []uint64{1, 2}) {
		t.Fatalf("configuration with one current learner = %+v, expected voters 1 and 2", actual)
	}
	cluster.members[3].isolated = false
	if actual := reconcileMembers(); !slices.Equal(actual.Voters, []uint64{2, 3}) {
		t.Fatalf("configuration with two current learners = %+v, expected voters 2 and 3", actual)
	}
}
