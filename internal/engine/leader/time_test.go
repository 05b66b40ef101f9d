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
	expected := f.Term.EncodeAges(&log)
	log.Timeline = groupstate.Timeline{} // As format version 1 leaves it.
	if actual := f.Term.EncodeAges(&log); len(expected) == 0 || !bytes.Equal(actual, expected) {
		t.Fatalf("ages = %x, expected %x", actual, expected)
	}
}
