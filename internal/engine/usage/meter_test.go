package usage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const testTarget = 20 * time.Millisecond

func startRecorder() (*Recorder, *[]Period) {
	var periods []Period
	recorder := &Recorder{OnPeriod: func(period Period) { periods = append(periods, period) }}
	recorder.Tick(int64(time.Hour), testTarget)
	return recorder, &periods
}

func countPoints(meter *Meter, count int, latency time.Duration, isInShare bool) {
	for range count {
		meter.CountPoint(1000, latency, isInShare)
	}
}

func TestQuantilesAreCloseUpperBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, scale := range []time.Duration{time.Millisecond, 30 * time.Millisecond, time.Second} {
		recorder, _ := startRecorder()
		meter := recorder.NewMeter(1)
		latencies := make([]time.Duration, 1000)
		for index := range latencies {
			latencies[index] = (time.Millisecond + time.Duration(random.ExpFloat64()*float64(scale))).Round(time.Microsecond)
			meter.CountPoint(1, latencies[index], true)
		}
		slices.Sort(latencies)
		recorder.EndPeriod()
		var decoded Counts
		decoded.AddRecord(meter.latest.BuildRecord())
		row := decoded.BuildRow(time.Minute)
		for index, actual := range map[int]float64{499: row.P50Ms, 989: row.P99Ms, 998: row.P999Ms, 999: row.MaxMs} {
			if exact := convertToMilliseconds(latencies[index]); actual < exact || actual > 1.17*exact {
				t.Errorf("quantile at index %d = %v ms, expected 1 to 1.17 times %v ms", index, actual, exact)
			}
		}
	}
}

func TestVerdictsFollowShareAndLatency(t *testing.T) {
	const fast, slow = testTarget, testTarget + 1
	for name, test := range map[string]struct {
		fastCount, slowCount, slowOverShareCount, throttledCount int
		expectedWithinShare, expectedMissed                      bool
	}{
		"1% late":                            {990, 10, 0, 0, true, false},
		"over 1% late":                       {989, 11, 0, 0, true, true},
		"flood":                              {500, 0, 500, 0, false, false},
		"flood with late in-share appends":   {400, 100, 500, 0, false, true},
		"throttled":                          {50, 0, 0, 1, false, false},
		"queued below the guaranteed rate":   {50, 0, 50, 0, true, true},
		"above the guarantee, rarely queued": {995, 0, 5, 0, true, false},
	} {
		recorder, _ := startRecorder()
		meter := recorder.NewMeter(1)
		meter.GuaranteedRate = 10_000 // 100 appends in a period.
		countPoints(&meter, test.fastCount, fast, true)
		countPoints(&meter, test.slowCount, slow, true)
		countPoints(&meter, test.slowOverShareCount, slow, false)
		for range test.throttledCount {
			meter.CountRefusal(fairlogv1.Reason_THROTTLED)
		}
		recorder.EndPeriod()
		if actual := meter.FindConditions(); actual != (Conditions{MissedTarget: test.expectedMissed, Throttled: !test.expectedWithinShare}) {
			t.Errorf("%s: conditions = %+v, expected those of %+v", name, actual, test)
		}
		row := meter.latest.BuildRow(time.Minute)
		if row.WithinShare != test.expectedWithinShare || row.MissedTarget != test.expectedMissed {
			t.Errorf("%s: within_share = %t and missed_target = %t, expected %t and %t",
				name, row.WithinShare, row.MissedTarget, test.expectedWithinShare, test.expectedMissed)
		}
	}
}

func TestOnlyFailuresOfTheClusterMissTheTarget(t *testing.T) {
	for reason, expected := range map[fairlogv1.Reason]bool{
		fairlogv1.Reason_UNAVAILABLE: true, fairlogv1.Reason_DISK_FULL: true,
		fairlogv1.Reason_QUOTA_EXCEEDED: false, fairlogv1.Reason_OFFSET_MISMATCH: false,
	} {
		var counts Counts
		counts.AddRecord(&fairlogv1.UsageRecord{BucketCounts: []uint64{98}, RefusalCounts: map[int32]uint64{int32(reason): 2}})
		if actual := counts.BuildRow(time.Minute).MissedTarget; actual != expected {
			t.Errorf("missed_target with 2%% of %v = %t, expected %t", reason, actual, expected)
		}
	}
}

func TestTargetCanBeMissedWithAP99BelowIt(t *testing.T) {
	for name, addAppends := range map[string]func(*Meter){
		"3% of the in-share appends are late": func(meter *Meter) { countPoints(meter, 1000, time.Millisecond, false) },
		"2% of the appends fail": func(meter *Meter) {
			countPoints(meter, 900, time.Millisecond, true)
			for range 20 {
				meter.CountRefusal(fairlogv1.Reason_LEADERSHIP_LOST)
			}
		},
	} {
		recorder, _ := startRecorder()
		meter := recorder.NewMeter(1)
		countPoints(&meter, 97, time.Millisecond, true)
		countPoints(&meter, 3, 2*testTarget, true)
		addAppends(&meter)
		if isMissed, p99 := meter.FindConditions().MissedTarget, meter.FindRecentP99(); !isMissed || p99 > testTarget {
			t.Errorf("%s: missed_target = %t, p99 = %v, expected true and at most %v", name, isMissed, p99, testTarget)
		}
	}
}

func TestBulkAppendsCountAgainstFailuresButHideNoLateAppend(t *testing.T) {
	for lateCount, expected := range map[uint64]bool{0: false, 2: true} {
		var counts Counts
		counts.AddRecord(&fairlogv1.UsageRecord{
			BucketCounts: []uint64{10}, LateCount: lateCount, BulkCount: 2000, RefusalCounts: map[int32]uint64{int32(fairlogv1.Reason_DISK_FULL): 1},
		})
		if actual := counts.BuildRow(time.Minute).MissedTarget; actual != expected {
			t.Errorf("missed_target with late_count %d = %t, expected %t", lateCount, actual, expected)
		}
	}
}

func TestRetriesOverTheLimitDoNotHideFailuresOfTheCluster(t *testing.T) {
	var counts Counts
	counts.AddRecord(&fairlogv1.UsageRecord{
		BucketCounts: []uint64{100}, OverShareCount: 50, OverLimitCount: 50,
		RefusalCounts: map[int32]uint64{int32(fairlogv1.Reason_UNAVAILABLE): 50},
	})
	if row := counts.BuildRow(time.Minute); row.WithinShare || !row.MissedTarget {
		t.Errorf("within_share = %t and missed_target = %t, expected false and true", row.WithinShare, row.MissedTarget)
	}
}

func TestBusyTenantDoesNotHideQuietTenantsMiss(t *testing.T) {
	recorder, periods := startRecorder()
	busy, quiet := recorder.NewMeter(1), recorder.NewMeter(2)
	countPoints(&busy, 100_000, time.Millisecond, true)
	countPoints(&quiet, 10, 89*time.Millisecond, true)
	var report fairlogv1.NodeReport
	if FillReport(&report, recorder); report.InShareP99Ms != 1 || busy.FindConditions().MissedTarget {
		t.Errorf("node p99 = %v ms, busy tenant missing = %t, expected 1 ms and false",
			report.InShareP99Ms, busy.FindConditions().MissedTarget)
	}
	for periodCount, expected := range []time.Duration{89 * time.Millisecond, 89 * time.Millisecond, 0} {
		recorder.Tick(int64(time.Hour)+int64(periodCount)*int64(PeriodDuration), testTarget)
		if actual := quiet.FindRecentP99(); actual != expected || quiet.FindConditions().MissedTarget != (expected > 0) {
			t.Errorf("after %d periods: p99 = %v, missing = %t, expected %v",
				periodCount, actual, quiet.FindConditions().MissedTarget, expected)
		}
	}
	if FillReport(&report, recorder); report.InShareP99Ms != 0 {
		t.Errorf("node p99 after two idle periods = %v ms, expected 0", report.InShareP99Ms)
	}
	if len(*periods) != 1 || len((*periods)[0].Tenants) != 2 || (*periods)[0].StartUnixNano != int64(time.Hour) {
		t.Errorf("periods = %v, expected one with both tenants", *periods)
	}
}

func TestHistogramHasAnExactEdgeAtAnyTarget(t *testing.T) {
	recorder, _ := startRecorder()
	meter := recorder.NewMeter(1)
	countPoints(&meter, 7, time.Second, true)
	recorder.Tick(int64(time.Hour), 17*time.Millisecond)
	countPoints(&meter, 2, 17*time.Millisecond, true)
	countPoints(&meter, 3, 17*time.Millisecond+1, true)
	countPoints(&meter, 4, time.Minute, false)
	var report fairlogv1.NodeReport
	FillReport(&report, recorder)
	index := slices.Index(report.InShareLatency.UpperBoundsSeconds, 0.017)
	if actual, expected := report.InShareLatency.CumulativeCounts[index-1:index+2], []uint64{0, 2, 5}; !slices.Equal(actual, expected) {
		t.Errorf("counts up to 15, 17 and 20 ms = %v, expected %v", actual, expected)
	}
	if report.InShareLatency.Count != 5 || report.OverShareLatency.Count != 4 {
		t.Errorf("counts = %d in share and %d over, expected 5 and 4", report.InShareLatency.Count, report.OverShareLatency.Count)
	}
}

func TestCountPointDoesNotAllocateWithinAPeriod(t *testing.T) {
	recorder, _ := startRecorder()
	meter := recorder.NewMeter(1)
	if actual := testing.AllocsPerRun(1, func() { countPoints(&meter, 1000, time.Second, true) }); actual != 0 {
		t.Errorf("allocation count of 1,000 appends = %v, expected 0", actual)
	}
}

// BenchmarkCountPoint spreads the appends evenly over 1,000 tenants, with latencies of 2 to 10 ms.
func BenchmarkCountPoint(b *testing.B) {
	recorder, _ := startRecorder()
	meters := make([]Meter, 1000)
	for index := range meters {
		meters[index] = recorder.NewMeter(uint64(index))
	}
	for state := uint64(1); b.Loop(); state = state*6364136223846793005 + 1 {
		meters[state>>32%1000].CountPoint(1300, 2*time.Millisecond+time.Duration(state>>41), true)
	}
}

func TestPeakAddsUpThePartsOfEachLeader(t *testing.T) {
	oldRecorder, oldPeriods := startRecorder()
	newRecorder, newPeriods := startRecorder()
	oldMeter, newMeter := oldRecorder.NewMeter(1), newRecorder.NewMeter(1)
	countPoints(&oldMeter, 70, time.Millisecond, true)
	for _, meter := range []*Meter{&oldMeter, &newMeter} {
		meter.recorder.Tick(int64(time.Hour+PeriodDuration), testTarget)
		countPoints(meter, 50, time.Millisecond, true)
		oldMeter.Close()
		meter.recorder.EndPeriod()
	}
	var sum Counts
	for _, periods := range [][]Period{*oldPeriods, *newPeriods} {
		var nodeSum Counts
		for _, period := range periods {
			nodeSum.AddRecord(period.Tenants[0].BuildRecord())
		}
		sum.AddRecord(nodeSum.BuildRecord())
	}
	if actual := sum.BuildRow(time.Minute).PeakPointRate; actual != 10_000 {
		t.Errorf("peak_point_rate = %d, expected 10000", actual)
	}
}

func TestShortFloodIsAheadOfItsGuaranteeAndASteadyRateIsNot(t *testing.T) {
	for interval, expected := range map[time.Duration]bool{10 * time.Millisecond: true, 100 * time.Millisecond: false} {
		recorder, _ := startRecorder()
		meter := recorder.NewMeter(1)
		meter.GuaranteedRate = 10_000
		for index := range 50 { // Half of the guaranteed rate over a period.
			meter.RecordArrival(1000, time.Duration(index)*interval)
		}
		if actual := meter.IsAheadOfGuarantee(50 * interval); actual != expected {
			t.Errorf("IsAheadOfGuarantee with an append every %v = %t, expected %t", interval, actual, expected)
		}
	}
}
