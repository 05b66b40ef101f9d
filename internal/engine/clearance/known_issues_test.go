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

// Node 3 answers late, and has seen more of the lost boot than node 2. A group is added before the next metadata sync.
func TestLateRefutationOfAnEarlierBootDoubtsNoNewReplica(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveRefutation(2, witness.Mark{BootID: 15, Position: 100})
	f.set.Tick(0)
	f.finishSync(nil)
	if actual := f.set.Mark.GetDiskState(1, newReplicaID); actual != continuity.Current {
		t.Fatalf("diskState after the metadata sync = %v, expected Current", actual)
	}
	f.receiveRefutation(3, witness.Mark{BootID: 15, Position: 101})
	actual := f.set.Mark.GetDiskState(1, newReplicaID)
	knownissue.ExpectFailure(t, "new-group-doubted-after-two-restores", actual != continuity.Current, "diskState of the new replica = %v, expected Current", actual)
}
