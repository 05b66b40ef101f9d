package clearance

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/continuity"
	"github.com/hollowmere/fairlog/internal/engine/witness"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// Peers of format version 2 echo no number. Replica 2 stores index 11 after it has answered twice, and before replica 3 answers.
func TestDelayedAnswerWithoutANumberDoesNotClearAReplica(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	delayed := makeState(2, 10, 1, 2, 3)
	f.receiveAnswerTo(0, delayed)
	f.expectStarted(false)
	f.receiveAnswerTo(0, makeState(3, 10, 1, 2, 3))
	f.expectStarted(false)
	f.receiveAnswerTo(0, delayed)
	f.receiveAnswerTo(0, makeState(3, 10, 1, 2, 3))
	f.runRound()
	knownissue.ExpectFailure(t, "stale-answer-loses-append", f.replica.IsStarted(),
		"IsStarted = %t with floor %v, expected a wait for a newer answer of replica 2", f.replica.IsStarted(), f.replica.GetFloor())
}

// Node 3 answers late, and repeats what node 2 has said about the same lost boot. A group is added before the next metadata sync.
func TestLateRefutationOfAnEarlierBootDoubtsNoNewReplica(t *testing.T) {
	const newReplicaID = 1 << 16
	f := newFixture(t, 1, 2, 3)
	refute := func(nodeID uint32) {
		f.testimonies[nodeID] = witness.Testimony{DiskID: 1, LostMark: witness.Mark{BootID: 15}}
		if err := f.set.HandleTestimony(0, nodeID); err != nil {
			t.Fatal(err)
		}
	}
	refute(2)
	f.set.setFirstNewReplica(newReplicaID)
	if actual := f.set.Mark.GetVerdict(1, newReplicaID); actual != continuity.Current {
		t.Fatalf("verdict after the metadata sync = %v, expected Current", actual)
	}
	refute(3)
	actual := f.set.Mark.GetVerdict(1, newReplicaID)
	knownissue.ExpectFailure(t, "new-group-doubted-after-two-restores", actual != continuity.Current, "verdict of the new replica = %v, expected Current", actual)
}
