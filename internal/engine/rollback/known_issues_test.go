package rollback

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// Node 3 answers late, and has seen more of the lost boot than node 2. A group is added before the next metadata sync.
func TestLateRefutationOfAnEarlierBootDoubtsNoNewReplica(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveRefutation(2, WitnessMark{BootID: 15, Position: 100})
	f.set.Tick(0)
	f.finishSync(nil)
	if actual := f.set.Mark.GetDiskState(1, newReplicaID); actual != Current {
		t.Fatalf("diskState after the metadata sync = %v, expected Current", actual)
	}
	f.receiveRefutation(3, WitnessMark{BootID: 15, Position: 101})
	actual := f.set.Mark.GetDiskState(1, newReplicaID)
	knownissue.ExpectFailure(t, "new-group-doubted-after-two-restores", actual != Current, "diskState of the new replica = %v, expected Current", actual)
}
