package logcopy

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// This test is expected to fail: see journal/bug-move-prevents-follower-catch-up.md.
func TestRepeatedSnapshotFetchesNoKeysOfAnUnchangedImportingLog(t *testing.T) {
	f := newFixture(t, 1, 400)
	f.source.state.Logs[1].Phase = groupstate.Importing
	for range 2 {
		f.receiver.installed, f.receiver.fetchedBytes = nil, 0
		if !f.copySnapshot() {
			t.Fatal("the snapshot was not installed")
		}
	}
	if f.receiver.fetchedBytes < 400 {
		t.Errorf("the second snapshot fetched %d bytes, so this test is no longer expected to fail", f.receiver.fetchedBytes)
	}
}
