package leader_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
)

func TestLogWithoutATimelineIsExportedWithTheAgesOfItsCommitTimes(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "key")
	f.Commit()
	f.Loop.Advance(30 * time.Second)
	log := *f.State.Logs[f.Metadata.GetTenantByName("a").LogId]
	expected := f.Leadership.EncodeAges(&log)
	log.Timeline = groupstate.Timeline{} // As format version 1 leaves it.
	if actual := f.Leadership.EncodeAges(&log); len(expected) == 0 || !bytes.Equal(actual, expected) {
		t.Fatalf("ages = %x, expected %x", actual, expected)
	}
}

func TestGroupWithoutAnElapsedClockExportsAgesAfterTheUpgrade(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "key")
	f.Commit()
	f.Leadership.End(0)
	f.State.Elapsed, f.State.Logs[f.Metadata.GetTenantByName("a").LogId].Timeline = 0, groupstate.Timeline{} // As format version 1 leaves them.
	f.Leadership = f.Set.StartLeadership(leadertest.GroupID, f, f, f.State)
	const expectedAge = 30 * time.Second
	f.Loop.Advance(expectedAge)
	source := f.State.Logs[f.Metadata.GetTenantByName("a").LogId]
	target, imported := groupstate.New(), new(groupstate.Log)
	target.Elapsed = int64(time.Hour)
	target.AdoptAges(imported, new(source.WithAges(f.Leadership.EncodeAges(source))))
	if age := time.Duration(target.Elapsed - imported.Timeline.FindElapsed(source.LastTime)); age.Round(time.Millisecond) != expectedAge {
		t.Fatalf("age at the target = %v, expected %v", age, expectedAge)
	}
}
