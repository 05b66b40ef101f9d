package logcopy

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

func TestRepeatedSnapshotFetchesOnlyTheNewKeysOfAnImportingLog(t *testing.T) {
	f := newFixture(t, 1, 400)
	f.source.state.Logs[1].Phase = groupstate.Importing
	var newKeys []keyindex.Key
	// The receiver installs no snapshot at index 2, so the next one must have the key of that index again.
	for index := uint64(1); index <= 3; index++ {
		f.source.appliedIndex = index
		newKeys = append(newKeys, makeKey(1, 1000+index))
		f.source.Store.Keys.Put(1, newKeys[index-1], keyindex.Value{CommitTime: 1}) // Older than all others.
		f.source.Store.RequestCheckpoint(func() {})
		f.loop.Advance(time.Second)
		if index == 2 {
			f.source.group.encodeSnapshotState()
			continue
		}
		f.receiver.installed, f.receiver.fetchedBytes = nil, 0
		if !f.copySnapshot() {
			t.Fatal("the snapshot was not installed")
		}
		f.receiver.appliedIndex = index
	}
	if actual := f.receiver.fetchedBytes; actual >= 400 {
		t.Errorf("the last snapshot fetched %d bytes, expected less than 400", actual)
	}
	foundCount := 0
	for _, key := range newKeys {
		f.receiver.Store.Keys.Load(1, key, func(_ keyindex.Value, found bool, _ error) {
			if found {
				foundCount++
			}
		})
	}
	if f.requireEqualLogs(); foundCount != len(newKeys) {
		t.Errorf("the receiver has %d of the new keys, expected %d", foundCount, len(newKeys))
	}
}
