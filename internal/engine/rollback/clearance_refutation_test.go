package rollback

import (
	"testing"
)

// newReplicaID is above the replica IDs of every fixture.
const newReplicaID = 1 << 16

func (f *fixture) receiveRefutation(nodeID uint32, lostMark WitnessMark) {
	f.t.Helper()
	f.observations[nodeID] = PeerObservation{DiskID: 1, LostMark: lostMark}
	if err := f.set.HandleObservation(0, nodeID); err != nil {
		f.t.Fatal(err)
	}
}

func TestLateRefutationDoubtsNewReplicasUnlessItIsKnownFromBeforeTheSync(t *testing.T) {
	first := WitnessMark{BootID: 15, Position: 100}
	for name, test := range map[string]struct {
		isFirstDuringSync bool
		late              WitnessMark
		expected          DiskState
	}{
		"same position":         {late: first, expected: Current},
		"earlier position":      {late: WitnessMark{BootID: 15, Position: 99}, expected: Current},
		"another boot":          {late: WitnessMark{BootID: 16}, expected: Unknown},
		"first during the sync": {isFirstDuringSync: true, late: first, expected: Unknown},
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
