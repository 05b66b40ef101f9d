package leader_test

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestExpiredImportDoesNotCountTowardTheQuotaOfTheStreamIndex(t *testing.T) {
	f := leadertest.New(t, "a")
	update := &fairlogv1.UpdateTenantRequest{Name: "a", StorageQuota: new(uint64(100_000))}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: update}})
	for _, key := range []string{"0", "1", "2"} { // Each takes 35,000 bytes of the index.
		expectOutcome(t, "stored", commitAppend(f, "a", key, setStreamRecords(1000, 0)))
	}
	logID := f.Metadata.GetTenantByName("a").LogId
	horizon := f.State.Logs[logID].LastTime + 1
	f.Loop.Advance(time.Minute)
	expectOutcome(t, "stored", commitAppend(f, "a", "later", setStreamRecords(1, 0)))
	flushKeys(t, f)
	f.GetKeys().SetStreamHorizon(logID, horizon)
	f.Leadership.MaintainLogs([]uint64{logID}, 1<<30)
	f.Loop.Advance(time.Second)
	expectOutcome(t, "stored", commitAppend(f, "a", "next", setStreamRecords(1, 0)))
}
