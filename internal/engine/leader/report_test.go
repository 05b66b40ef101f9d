package leader_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// startLateTenants stores three appends of each tenant, which have waited 100 ms plus 100 µs per index in the inbox.
func startLateTenants(t *testing.T, tenantCount int) *leadertest.Fixture {
	var names []string
	for index := range tenantCount {
		names = append(names, "t"+strconv.Itoa(index))
	}
	f := leadertest.New(t, names...)
	f.Loop.Advance(time.Second)
	for index, name := range names {
		for _, key := range []string{"1", "2", "3"} {
			submitAppend(f, name, key, func(request *nodeapi.Append) {
				request.InboxTime = 100*time.Millisecond + time.Duration(index)*100*time.Microsecond
			})
		}
		f.Commit()
	}
	return f
}

func buildReport(f *leadertest.Fixture) *fairlogv1.NodeReport {
	f.Set.RankTenants(func() {})
	f.Loop.RunUntilIdle()
	report := &fairlogv1.NodeReport{}
	leader.FillReport(report, f.Set)
	return report
}

// flushUsageRow returns the history of the fixture's only tenant in the current period.
func flushUsageRow(f *leadertest.Fixture) *fairlogv1.UsageRow {
	var counts usage.Counts
	f.Set.SetUsageSink(func(period usage.Period) { counts.AddRecord(period.Tenants[0].BuildRecord()) })
	f.Set.FlushUsage()
	return counts.BuildRow(usage.PeriodDuration)
}

func TestLatencyIncludesTheWaitInTheInbox(t *testing.T) {
	if row := flushUsageRow(startLateTenants(t, 1)); row.P99Ms != 100 || !row.MissedTarget {
		t.Fatalf("row = %v, expected a p99 of 100 ms that misses the target", row)
	}
}

func TestAppendIsProposedDuringASharedTenantScan(t *testing.T) {
	f := startLateTenants(t, 500)
	lastIndex, doneCount := f.GetLastIndex(), 0
	for range 2 {
		f.Set.RankTenants(func() {
			if doneCount++; f.GetLastIndex() == lastIndex {
				t.Error("the scan ended before the append was proposed")
			}
		})
	}
	submitAppend(f, "t0", "4")
	report := buildReport(f)
	if expected := (&fairlogv1.TenantCounts{Total: 500, MissedTarget: 500}); !proto.Equal(report.TenantCounts, expected) {
		t.Errorf("tenant counts = %v, expected %v", report.TenantCounts, expected)
	}
	highestP99Ms := 0.0
	for _, tenant := range report.Tenants {
		highestP99Ms = max(highestP99Ms, tenant.P99Ms)
	}
	if highestP99Ms != 149.9 || doneCount != 2 {
		t.Errorf("highest p99 = %v ms, callback count = %d, expected 149.9 ms and 2", highestP99Ms, doneCount)
	}
}

func TestTenantScanListsNoTenantOfAnEndedTerm(t *testing.T) {
	f := startLateTenants(t, 100)
	f.Set.RankTenants(func() {})
	f.Leadership.End(2)
	if actual := buildReport(f).Tenants; len(actual) != 0 {
		t.Fatalf("tenants = %v, expected none", actual)
	}
}

// A client that follows its window is never refused, and the guaranteed rate of this tenant is its limit_rate.
func TestTenantThatWaitsForItsLimitRateDoesNotMissTheTarget(t *testing.T) {
	f := leadertest.New(t, "a")
	update := &fairlogv1.UpdateTenantRequest{Name: "a", LimitRate: proto.Uint64(100_000)}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: update}})
	window := make([]*attempt, 20)
	for step := range 2000 {
		for index, previous := range window {
			if previous == nil || previous.result != nil {
				window[index] = submitAppend(f, "a", strconv.Itoa(step*len(window)+index))
			}
		}
		f.Commit()
		f.Loop.Advance(time.Millisecond)
	}
	actual, expected := buildReport(f).TenantCounts, &fairlogv1.TenantCounts{Total: 1, Throttled: 1}
	if !proto.Equal(actual, expected) {
		t.Errorf("tenant counts = %v, expected %v", actual, expected)
	}
	if row := flushUsageRow(f); row.LateCount == 0 || len(row.RefusalCounts) > 0 || row.WithinShare || row.MissedTarget {
		t.Errorf("row = %v, expected late appends over the share, without a refusal or a miss", row)
	}
}

func TestReportOfSeveralSetsAddsTheirCountsAndRanksAllTenants(t *testing.T) {
	small, large := startLateTenants(t, 12), startLateTenants(t, 30)
	buildReport(small)
	expected, actual := buildReport(large), &fairlogv1.NodeReport{}
	leader.FillReport(actual, small.Set, large.Set)
	if actual.StoredAppendCount != 3*42 || actual.InShareLatency.Count != 3*42 || actual.TenantCounts.MissedTarget != 42 {
		t.Errorf("report = %v, expected 126 appends of 42 late tenants", actual)
	}
	for _, tenant := range expected.Tenants {
		isListed := slices.ContainsFunc(actual.Tenants, func(other *fairlogv1.TenantUsage) bool { return other.Tenant == tenant.Tenant })
		if !isListed || len(actual.Tenants) > 20 {
			t.Fatalf("tenants = %v, expected the 10 busiest and the 10 latest, with %s", actual.Tenants, tenant.Tenant)
		}
	}
}
