package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestCrossedPreVotesElectALeaderWithoutATimeout(t *testing.T) {
	cluster := startLedCluster(t)
	cluster.members[1].isolated = true
	for _, id := range testVoters[1:] {
		cluster.members[id].replica.ForgetLeader()
		cluster.members[id].replica.Campaign()
	}
	cluster.deliverAll()
	if !cluster.members[2].replica.IsLeader() {
		t.Fatal("replica 2 does not lead, expected replica 3 to yield to it")
	}
}

func TestWonElectionsDoNotProlongTheElectionTimeout(t *testing.T) {
	cluster := startLedCluster(t)
	m := cluster.members[1]
	loseQuorum := func() {
		for m.isolated = true; m.replica.IsLeader(); {
			cluster.tickReplica(1, 1)
		}
		m.isolated = false
	}
	for range 5 {
		loseQuorum()
		cluster.elect(1)
	}
	loseQuorum()
	cluster.deliverMessage(&Message{Type: raftpb.MsgTimeoutNow, From: 2, To: 1, Term: m.replica.GetTerm()})
	if actual := m.replica.timer.campaignTick; !m.replica.IsCandidate() || actual >= 2*electionTicks {
		t.Fatalf("IsCandidate = %t with a timeout of %d ticks, expected true and fewer than %d", m.replica.IsCandidate(), actual, 2*electionTicks)
	}
}
