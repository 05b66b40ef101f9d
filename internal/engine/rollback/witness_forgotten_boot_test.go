package rollback

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/storage"
)

// Failed starts write nothing, and displace the witnessed boot from the history.
func TestMarkOfAForgottenBootIsComparedByPosition(t *testing.T) {
	for endPosition, expected := range map[uint64]bool{99: true, 100: false, 4096: false} {
		witness, first := startPair(t)
		restarted := startNode(first.id, 31)
		restarted.WitnessExchange = NewWitnessExchange(uint64(first.id), []storage.Boot{{ID: 30, Number: 50, EndPosition: endPosition}, {ID: 31, Number: 51}})
		sendStatuses(t, restarted, witness, 4)
		if actual := restarted.GetObservation(witness.id).ProvesRollback(); actual != expected {
			t.Errorf("ProvesRollback = %v with endPosition=%d, expected %v", actual, endPosition, expected)
		}
	}
}

func TestMarkOfABootBetweenTwoKeptOnesIsComparedByPosition(t *testing.T) {
	boots := []storage.Boot{{ID: 1, Number: 1, EndPosition: 100}, {ID: 2, Number: 5, StartPosition: 100, EndPosition: 300}, {ID: 3, Number: 6}}
	for mark, expected := range map[WitnessMark]bool{
		{BootID: 9, BootNumber: 3, Position: 100}: true, {BootID: 9, BootNumber: 3, Position: 101}: false, {BootID: 9, BootNumber: 5, Position: 100}: false,
	} {
		if actual := mark.IsWithin(boots); actual != expected {
			t.Errorf("IsWithin of %+v = %t, expected %t", mark, actual, expected)
		}
	}
}

// Each shard passes the position of its own last record.
func TestLowerPositionLeavesBothMarks(t *testing.T) {
	n, continuity := startNode(1, 10), &ContinuityMark{words: make([]uint64, markWordCount)}
	for _, position := range []uint64{200, 100} {
		n.AdvanceOwnMark(position)
		continuity.Advance(position)
	}
	if own, kept := n.GetOwnMark().Position, continuity.words[positionIndex]; own != 200 || kept != 200 {
		t.Errorf("positions = %d and %d, expected 200", own, kept)
	}
}
