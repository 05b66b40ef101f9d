package archiver

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// A segment that is uploaded before the first imported append leaves Archive.FenceTime at 0.
func TestFirstExportOfARestoredLogHasEveryImportedKey(t *testing.T) {
	start := logstore.Boundary{Offset: 100}
	export := keyExport{from: groupstate.Progress{End: start}, log: groupstate.Log{
		KeyHasher: new(keyindex.TenantHasher), Start: start, EndOffset: 101, LastTime: 9, Archive: new(groupstate.Archive),
	}}
	if sinceTime, hasKeys := export.findSinceTime(); sinceTime != 0 || !hasKeys {
		t.Errorf("findSinceTime = %d, %v, expected 0, true", sinceTime, hasKeys)
	}
}
