package rollback

import (
	"testing"
)

// Node 3 has seen more of a lost boot than node 2, and neither answers a question.
func TestReplicaOfAnAddedGroupStartsWithoutAnswersOnlyInItsFirstBoot(t *testing.T) {
	for bootID, expected := range map[uint64]bool{0: false, ownBootID: true, 15: false} {
		f := newFixture(t, 1, 2, 3)
		f.cluster.FoundingGroupCount = 0
		f.cluster.Groups[0].InitialReplicas, f.cluster.Groups[0].FirstBootIds = []uint64{1, 2, 3}, []uint64{bootID, 0, 0}
		f.set.Metadata.Restore(f.cluster)
		f.receiveRefutation(2, WitnessMark{BootID: 15, Position: 100})
		f.receiveRefutation(3, WitnessMark{BootID: 15, Position: 101})
		f.expectStarted(expected)
		if actual := len(f.proposals) > 0; actual != (bootID == 0) {
			t.Errorf("bootID=%d: proposals = %v, expected some only without a first boot", bootID, f.proposals)
		}
	}
}

// Otherwise a later boot would take itself for the first.
func TestConfirmedDiskStartsNoReplicaWithoutAFirstBoot(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.cluster.FoundingGroupCount = 0
	f.cluster.Groups[0].InitialReplicas, f.cluster.Groups[0].FirstBootIds = []uint64{1, 2, 3}, []uint64{0, 0, 0}
	f.set.Metadata.Restore(f.cluster)
	f.observations[2], f.observations[3] = PeerObservation{DiskID: 1}, PeerObservation{DiskID: 1}
	if _, failure := f.set.ConfirmDisk(0, false); failure != nil {
		t.Fatal(failure)
	}
	f.expectStarted(false)
	f.cluster.Groups[0].FirstBootIds = nil
	f.expectStarted(true)
}
