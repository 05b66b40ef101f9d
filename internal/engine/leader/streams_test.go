package leader_test

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestCheckOfAnUnusedStreamTakesNoEntryOfTheCache(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "first")
	f.Commit()
	streams, _ := nodeapi.NewAppendStreams(1, []string{"written"}, map[string]uint64{"unused": 0})
	a := submitAppend(f, "a", "second", func(request *nodeapi.Append) { request.Streams = streams })
	f.Commit()
	expectOutcome(t, "stored", a)
	logID := f.Metadata.GetTenantByName("a").LogId
	owner := groupstate.GetStreamCacheOwner(f.GetKeys(), logID, f.State.Logs[logID])
	for _, stream := range streams.Streams {
		if _, actual := f.GetKeys().GetStreamCache().GetVersion(owner, stream.Key); actual != (stream.RecordCount > 0) {
			t.Errorf("stream %s is cached = %t, expected that only of the written one", stream.Name, actual)
		}
	}
}
