package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func TestSnapshotAboveASegmentIsWrittenInPartsAndReplayedAtomically(t *testing.T) {
	member := startCluster(t).members[2]
	state := strings.Repeat("state", wal.DefaultSegmentBytes/4)
	snapshot := &Snapshot{Index: 10, Term: 2, Configuration: member.replica.GetConfiguration(), State: []byte(state)}
	member.replica.StepSnapshot(1, snapshot.Term, snapshot)
	for _, location := range member.records {
		if location.Length >= wal.DefaultSegmentBytes {
			t.Fatalf("a record has %d bytes, expected less than a segment", location.Length)
		}
	}

	member.durablePosition = member.records[len(member.records)-2].End()
	if member.restart(2, testVoters); len(member.applied) != 0 {
		t.Fatal("the replay installed a snapshot without its last part")
	}

	member.replica.StepSnapshot(1, snapshot.Term, snapshot)
	member.durablePosition = uint64(len(member.walBytes))
	if member.restart(2, testVoters); !slices.Equal(member.applied, []string{state}) {
		t.Fatal("the replay did not install the complete snapshot")
	}
}
