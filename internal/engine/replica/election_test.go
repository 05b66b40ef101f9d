package replica

import "testing"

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
