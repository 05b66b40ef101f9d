package leader_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
)

func newLimitedFixture(t *testing.T) *leadertest.Fixture {
	f, creation := leadertest.New(t), leadertest.MakeTenantCreation("a", leadertest.GroupID)
	creation.GetCreateTenants().Tenants[0].LimitRate = 100000
	f.ChangeMetadata(creation)
	return f
}

func commitForTwoSeconds(f *leadertest.Fixture) {
	for range 2000 {
		f.Loop.Advance(time.Millisecond)
		f.Commit()
	}
}

func TestAppendsThatWaitForTheirKeysDoNotUseTheLimitRate(t *testing.T) {
	f := newLimitedFixture(t)
	for index := range 1600 {
		submitAppend(f, "a", strconv.Itoa(index%100))
	}
	last := submitAppend(f, "a", "last")
	commitForTwoSeconds(f)
	expectOutcome(t, "stored", last)
	expectIdle(t, f)
}

func TestEachBurstAboveTheLimitRateStoresTheSameCount(t *testing.T) {
	f := newLimitedFixture(t)
	var storedCounts [2]int
	for burst := range storedCounts {
		var attempts []*attempt
		for index := range 1000 {
			attempts = append(attempts, submitAppend(f, "a", strconv.Itoa(1000*(burst+1)+index)))
		}
		throttledCount := countOutcomes(attempts...)["THROTTLED"]
		commitForTwoSeconds(f)
		storedCounts[burst] = countOutcomes(attempts...)["stored"]
		if throttledCount == 0 || storedCounts[burst] != len(attempts)-throttledCount {
			t.Fatalf("outcomes = %v, expected some THROTTLED on arrival and the rest stored", countOutcomes(attempts...))
		}
	}
	if storedCounts[0] == 0 || storedCounts[1] != storedCounts[0] {
		t.Fatalf("stored counts = %v, expected equal ones above 0", storedCounts)
	}
}
