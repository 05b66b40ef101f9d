package leader_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestAppendAfterADiscardedPositionIsRefused(t *testing.T) {
	const oldEpoch, newEpoch = metadata.FirstLogEpoch, 70
	f := leadertest.New(t, "a")
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Tenants[0].Epochs = []*metadatapb.LogEpoch{{Id: newEpoch, StartOffset: 1}}
	f.Metadata.Restore(cluster)
	appendAfter := func(key string, logEpoch, offset uint64) *attempt {
		defer f.Commit()
		return submitAppend(f, "a", key, func(request *nodeapi.Append) { request.AfterLogEpoch, request.AfterOffset = logEpoch, offset })
	}
	expectOutcome(t, "stored", appendAfter("kept", 0, 0), appendAfter("after kept", oldEpoch, 1))
	expectOutcome(t, "POSITION_DISCARDED", appendAfter("after lost", oldEpoch, 2), appendAfter("kept", oldEpoch, 2))
	for _, stored := range []*attempt{appendAfter("new", newEpoch, 2), appendAfter("kept", newEpoch, 2)} {
		if actual := stored.result.LogEpoch; actual != newEpoch {
			t.Errorf("result = %+v, expected log epoch %d", stored.result, newEpoch)
		}
	}
}

func TestWaitForARoundIsNotReportedAsABacklog(t *testing.T) {
	f := leadertest.New(t, "a")
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.LatencyTargetNs = int64(10 * time.Second)
	f.Metadata.Restore(cluster)
	submitAppend(f, "a", "first round")
	f.Loop.Advance(time.Millisecond)
	second := submitAppend(f, "a", "second round")
	f.Loop.Advance(300 * time.Millisecond)
	f.Commit()
	f.Commit()
	expectOutcome(t, "stored", second)
	if actual := second.result.QueueTime; actual != 0 {
		t.Errorf("queue time = %v, expected 0", actual)
	}
}
