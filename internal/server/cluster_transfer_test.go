package server

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestTransferThatOutlastsTheEngineTimeoutSucceedsIfItsTargetWins(t *testing.T) {
	for _, successorID := range []uint32{2, 3} {
		f := startFixture(t)
		f.runOnLoop(func() { f.cluster.lateSuccessorID = successorID })
		_, err := f.leader.cluster.TransferLeader(f.admin, &fairlogv1.TransferLeaderRequest{GroupId: 1, NodeId: 2})
		if (err == nil) != (successorID == 2) {
			t.Errorf("error of a transfer to node 2 that node %d wins = %v, expected one only for another winner", successorID, err)
		}
	}
}

func TestForwardedTransferContinuesAtTheSuccessorOfASilentLeader(t *testing.T) {
	for _, successorID := range []uint32{2, 3} {
		f := startFixture(t)
		f.runOnLoop(func() { f.leader.mock.interceptTransfer = func() { f.cluster.leaderNodeID = successorID } })
		expected := 5 - successorID
		if _, err := f.follower.cluster.TransferLeader(f.admin, &fairlogv1.TransferLeaderRequest{GroupId: 1, NodeId: expected}); err != nil {
			t.Errorf("error of a transfer after the takeover by node %d = %v, expected nil", successorID, err)
		}
		f.runOnLoop(func() {
			if actual := f.cluster.leaderNodeID; actual != expected {
				t.Errorf("leader = %d, expected %d", actual, expected)
			}
		})
	}
}
