package leader_test

import (
	"reflect"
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
	expected := f.Leadership.DetachLog(&log).Timeline
	log.Timeline = groupstate.Timeline{} // As format version 1 leaves it.
	if actual := f.Leadership.DetachLog(&log).Timeline; expected.IsEmpty() || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("ages = %+v, expected %+v", actual, expected)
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
	target.AdoptAges(imported, f.Leadership.DetachLog(source))
	if age := time.Duration(target.Elapsed - imported.Timeline.FindElapsed(source.LastTime)); age.Round(time.Millisecond) != expectedAge {
		t.Fatalf("age at the target = %v, expected %v", age, expectedAge)
	}
}
