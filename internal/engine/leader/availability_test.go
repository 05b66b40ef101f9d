package leader_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/storage"
)

// usageFixture leads the group of tenant "a" from the start of a minute on, and collects its usage.
type usageFixture struct {
	*leadertest.Fixture
	startTime time.Time
	counts    usage.Counts
	coverage  usage.Coverage
}

func startUsageFixture(t *testing.T) *usageFixture {
	f := &usageFixture{Fixture: leadertest.New(t, "a"), coverage: usage.Coverage{}}
	f.startTime = f.getTime().Truncate(time.Minute).Add(time.Minute)
	f.Set.SetUsageSink(func(period usage.Period) {
		f.coverage.AddRecord(period.Coverage.BuildRecord())
		for _, counts := range period.Tenants {
			record := counts.BuildRecord()
			for _, group := range record.Groups {
				group.FirstMinute, group.LastMinute = f.startTime.Unix()/60, f.startTime.Unix()/60
			}
			f.counts.AddRecord(record)
		}
	})
	f.runTicks(f.startTime.Sub(f.getTime()))
	for index := range 200 { // One failure is then below 1%.
		submitAppend(f.Fixture, "a", strconv.Itoa(index))
		f.Commit()
	}
	return f
}

func (f *usageFixture) getTime() time.Time { return time.Unix(0, f.Loop.UnixNano()) }

func (f *usageFixture) runTicks(duration time.Duration) {
	for end := f.Loop.Now() + duration; f.Loop.Now() < end; {
		f.Loop.Advance(50 * time.Millisecond)
		f.Loop.Post(func() { f.Leadership.ExpireRequests(f.Loop.Now()) })
		f.Loop.RunUntilIdle()
	}
}

func (f *usageFixture) changeLeader(successorNodeID uint32, gap time.Duration) {
	f.Leadership.End(successorNodeID)
	f.Loop.Advance(gap)
	f.ApplyProposals()
	f.Leadership = f.Set.StartLeadership(leadertest.GroupID, f.Fixture, f.Fixture, f.State)
}

func (f *usageFixture) finishMinute() *fairlogv1.UsageRow {
	endTime := f.startTime.Add(time.Minute)
	f.runTicks(endTime.Sub(f.getTime()) + time.Second)
	row := f.counts.BuildRow(time.Minute)
	row.StartTime, row.EndTime = timestamppb.New(f.startTime), timestamppb.New(endTime)
	f.counts.ApplyCoverage(row, f.coverage, endTime)
	return row
}

func TestMinuteWithAnOutageMissesTheTarget(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt             func(*usageFixture)
		expectedUnavailableMs uint64
		expectedMissed        bool
	}{
		"no interruption": {func(*usageFixture) {}, 0, false},
		"transfer":        {func(f *usageFixture) { f.changeLeader(2, 500*time.Millisecond) }, 0, false},
		"failed transfer": {func(f *usageFixture) { f.changeLeader(2, 2*time.Second) }, 1400, true},
		"election":        {func(f *usageFixture) { f.changeLeader(0, 100*time.Millisecond) }, 100, true},
		"paused process":  {func(f *usageFixture) { f.Loop.Advance(30 * time.Second) }, 29450, true},
		"stalled commit": {func(f *usageFixture) {
			submitAppend(f.Fixture, "a", "stalled")
			f.Loop.RunUntilIdle()
			f.runTicks(3 * time.Second)
			f.Commit()
		}, 2450, true},
		"one append on a full disk": {func(f *usageFixture) {
			f.Leadership.SetSpaceLevel(storage.SpaceFull)
			submitAppend(f.Fixture, "a", "refused")
			f.Commit()
		}, 0, true},
		"one failed condition": {func(f *usageFixture) {
			submitAppend(f.Fixture, "a", "refused", func(request *nodeapi.Append) { request.HasExpectedOffset = true })
			f.Commit()
		}, 0, false},
	} {
		f := startUsageFixture(t)
		f.runTicks(9800 * time.Millisecond) // The interruption reaches into the next period.
		test.interrupt(f)
		if row := f.finishMinute(); row.UnavailableMs != test.expectedUnavailableMs || row.MissedTarget != test.expectedMissed {
			t.Errorf("%s: row = %v, expected unavailable_ms %d and missed_target %t", name, row, test.expectedUnavailableMs, test.expectedMissed)
		} else if row.Incomplete != (row.UnavailableMs > 0) {
			t.Errorf("%s: row = %v, expected incomplete only with an outage", name, row)
		}
	}
}

// Term 1 ends with a transfer, whose coverage lasts until this node leads again.
func TestMinuteIsIncompleteIfTheEndOfTheInheritedTermIsNotRecorded(t *testing.T) {
	for inheritedTerm, isExpectedIncomplete := range map[uint64]bool{1: false, 2: true} {
		f := startUsageFixture(t)
		f.runTicks(9950 * time.Millisecond) // The next leadership starts in the next period.
		f.Leadership.RecordEnd(1)
		f.changeLeader(2, 100*time.Millisecond)
		f.Leadership.RecordStart(inheritedTerm)
		if row := f.finishMinute(); row.Incomplete != isExpectedIncomplete || row.UnavailableMs != 0 {
			t.Errorf("inheritedTerm %d: row = %v, expected incomplete %t and no outage", inheritedTerm, row, isExpectedIncomplete)
		}
	}
}

// The successor of a transfer crashes before it stores any usage. Its predecessor covers only 600 ms of that.
func TestCrashAfterATransferMarksTheMinuteAndHidesAtMost600Milliseconds(t *testing.T) {
	for gap, expectedUnavailableMs := range map[time.Duration]uint64{100 * time.Millisecond: 0, 600 * time.Millisecond: 0, 601 * time.Millisecond: 1, 700 * time.Millisecond: 100} {
		f := startUsageFixture(t)
		f.runTicks(9950 * time.Millisecond)
		f.Leadership.RecordEnd(1)
		f.changeLeader(2, gap)
		f.Leadership.RecordStart(2)
		if row := f.finishMinute(); !row.Incomplete || row.UnavailableMs != expectedUnavailableMs || row.MissedTarget != (expectedUnavailableMs > 0) {
			t.Errorf("gap %v: row = %v, expected incomplete, with %d ms of outage that miss the target", gap, row, expectedUnavailableMs)
		}
	}
}

// appliedTerms has the term of each applied entry, from index 1 on.
type appliedTerms []uint64

func (a appliedTerms) GetAppliedIndex() uint64             { return uint64(len(a)) }
func (a appliedTerms) FindAppliedTerm(index uint64) uint64 { return a[index-1] }

func TestUnacknowledgedAppendIsCountedOnceIfItIsStored(t *testing.T) {
	f := startUsageFixture(t)
	for _, key := range []string{"stored", "replaced", "truncated"} {
		submitAppend(f.Fixture, "a", key)
		f.runTicks(50 * time.Millisecond)
	}
	log := appliedTerms(slices.Repeat([]uint64{1}, int(f.GetAppliedIndex())))
	var unacknowledged leader.UnacknowledgedAppends
	unacknowledged.AddProposals(f.Leadership, 1)
	f.Leadership.End(0)
	for _, term := range []uint64{1, 2, 2} {
		unacknowledged.CountStored(f.Set, log)
		log = append(log, term)
		unacknowledged.CountStored(f.Set, log)
	}
	f.Set.FlushUsage()
	if row := f.counts.BuildRow(time.Minute); row.PointCount != 201 || row.ClusterFailureCount != 3 {
		t.Errorf("row = %v, expected 201 appends and 3 failures", row)
	}
}

// The UnacknowledgedAppends of the first leadership end with its process. The successor leaves no gap in the coverage.
func TestRowIsIncompleteIfItsLeaderStopsBeforeTheCommit(t *testing.T) {
	f := startUsageFixture(t)
	submitAppend(f.Fixture, "a", "inherited")
	f.runTicks(50 * time.Millisecond)
	f.Leadership.End(0)
	f.Leadership = f.Set.StartLeadership(leadertest.GroupID, f.Fixture, f.Fixture, f.State)
	f.ApplyProposals()
	if row := f.finishMinute(); row.PointCount != 200 || !row.Incomplete {
		t.Errorf("row = %v, expected 200 of the 201 appends, and incomplete", row)
	}
}

func TestCoverageEndsWithTheLastStoredCounts(t *testing.T) {
	f := startUsageFixture(t)
	f.runTicks(time.Second)
	f.Set.FlushUsage()
	if gaps := f.coverage.ListIncompleteIntervals(f.startTime, f.getTime().Add(time.Millisecond)); len(gaps) != 1 {
		t.Errorf("incomplete intervals 1 ms after FlushUsage = %v, expected one", gaps)
	}
}

func TestBothGroupsOfAMoveRecordIt(t *testing.T) {
	const otherGroupID = leadertest.GroupID + 1
	f := startUsageFixture(t)
	startMove := func(name string, groupID uint32) *metadatapb.Tenant {
		f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_MoveTenant{MoveTenant: &fairlogv1.MoveTenantRequest{Name: name, GroupId: groupID}}})
		return f.Metadata.GetTenantByName(name)
	}
	f.ChangeMetadata(leadertest.MakeTenantCreation("incoming", otherGroupID))
	outgoing, incoming := startMove("a", otherGroupID), startMove("incoming", leadertest.GroupID)
	f.Leadership.PrepareExport(outgoing, true, 0, func(*groupstate.Log, *fairlogv1.Failure) {})
	f.Leadership.OpenImport(incoming).Activate(groupstate.Move, &groupstate.Log{}, func(bool) {})
	f.Commit()
	row := f.finishMinute()
	var actual [][3]uint64
	for _, move := range f.coverage.BuildRecord().Moves {
		actual = append(actual, [3]uint64{move.TenantId, uint64(move.SourceGroupId), uint64(move.TargetGroupId)})
	}
	expected := [][3]uint64{{outgoing.Id, leadertest.GroupID, otherGroupID}, {incoming.Id, otherGroupID, leadertest.GroupID}}
	if !slices.Equal(actual, expected) {
		t.Errorf("tenant, source and target of each move = %v, expected %v", actual, expected)
	}
	if !row.Incomplete || row.UnavailableMs != 0 { // The other group has no coverage.
		t.Errorf("row = %v, expected incomplete, without unavailable time", row)
	}
}

// The leaders of the first 20 s are of a release that records neither its coverage nor the end of its term.
func TestUpgradeIsNoOutage(t *testing.T) {
	f := startUsageFixture(t)
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.FormatVersion = metadata.FormatVersion3
	f.Metadata.Restore(cluster)
	f.Leadership.End(2)
	f.Loop.Advance(20 * time.Second)
	f.Set.RunRound(f.Loop.Now())
	f.coverage = usage.Coverage{}
	f.Leadership = f.Set.StartLeadership(leadertest.GroupID, f.Fixture, f.Fixture, f.State)
	f.Leadership.RecordStart(1)
	if row := f.finishMinute(); row.UnavailableMs != 0 || row.MissedTarget || row.Incomplete {
		t.Errorf("row = %v, expected a complete one without an outage", row)
	}
	if actual := f.coverage.ListIncompleteIntervals(f.startTime.Add(-time.Hour), f.startTime.Add(time.Minute)); len(actual) > 0 {
		t.Errorf("incomplete intervals = %v, expected none", actual)
	}
}
