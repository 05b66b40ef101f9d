package clearance

import (
	"testing"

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
