package logcopy

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestRepeatedSnapshotFetchesNoKeysOfAnUnchangedImportingLog(t *testing.T) {
	f := newFixture(t, 1, 400)
	f.source.state.Logs[1].Phase = groupstate.Importing
	for range 2 {
		f.receiver.installed, f.receiver.fetchedBytes = nil, 0
		if !f.copySnapshot() {
			t.Fatal("the snapshot was not installed")
		}
	}
	knownissue.ExpectFailure(t, "move-prevents-follower-catch-up", f.receiver.fetchedBytes >= 400,
		"the second snapshot fetched %d bytes, expected less than 400", f.receiver.fetchedBytes)
}
