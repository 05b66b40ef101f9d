package clearance

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/continuity"
	"github.com/hollowmere/fairlog/internal/engine/witness"
)

// newReplicaID is above the replica IDs of every fixture.
const newReplicaID = 1 << 16

func (f *fixture) receiveRefutation(nodeID uint32, lostMark witness.Mark) {
	f.t.Helper()
	f.observations[nodeID] = witness.PeerObservation{DiskID: 1, LostMark: lostMark}
	if err := f.set.HandleObservation(0, nodeID); err != nil {
		f.t.Fatal(err)
	}
}

func TestLateRefutationDoubtsNewReplicasUnlessItIsKnownFromBeforeTheSync(t *testing.T) {
	first := witness.Mark{BootID: 15, Position: 100}
	for name, test := range map[string]struct {
		isFirstDuringSync bool
		late              witness.Mark
		expected          continuity.DiskState
	}{
		"same position":         {late: first, expected: continuity.Current},
		"earlier position":      {late: witness.Mark{BootID: 15, Position: 99}, expected: continuity.Current},
		"another boot":          {late: witness.Mark{BootID: 16}, expected: continuity.Unknown},
		"first during the sync": {isFirstDuringSync: true, late: first, expected: continuity.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 2, 3)
			if test.isFirstDuringSync {
				f.set.Tick(0)
			}
			f.receiveRefutation(2, first)
			f.set.Tick(0)
			f.finishSync(nil)
			f.receiveRefutation(3, test.late)
			if actual := f.set.Mark.GetDiskState(1, newReplicaID); actual != test.expected {
				t.Fatalf("diskState of the new replica = %v, expected %v", actual, test.expected)
			}
		})
	}
}
