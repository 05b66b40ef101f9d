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
