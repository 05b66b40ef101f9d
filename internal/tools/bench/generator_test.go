package bench

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// funcLog answers appends with a function.
type funcLog struct {
	*fakeLog
	appendAsync func(acknowledge func(), fail func(error))
}

func (f funcLog) AppendAsync(_ context.Context, request client.AppendRequest, done func(client.AppendResult, error)) {
	f.appendAsync(
		func() { done(client.AppendResult{RecordCount: uint32(len(request.Records))}, nil) },
		func(err error) { done(client.AppendResult{}, err) })
}

// runWorkload runs source in virtual time. appendAsync also receives the time since the start.
func runWorkload(t *testing.T, source string, appendAsync func(now time.Duration, acknowledge func(), fail func(error))) (result *report.Report) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		g := newTestGenerator(t, source, 0, 1, funcLog{appendAsync: func(acknowledge func(), fail func(error)) {
			appendAsync(time.Since(startTime), acknowledge, fail)
		}})
		g.generateLoad(t.Context())
		g.finishMeasurement()
		result = report.Build(g.workload, g.measurement)
	})
	return result
}

func checkNear[T ~float64 | ~uint64](t *testing.T, name string, actual, expected T, relativeTolerance float64) {
	t.Helper()
	if !(math.Abs(float64(actual)-float64(expected)) <= relativeTolerance*float64(expected)) {
		t.Errorf("%s = %v, expected %v within %v%%", name, actual, expected, relativeTolerance*100)
	}
}

func TestOpenLoopMeasuresFromTheScheduledTime(t *testing.T) {
	// The SDK blocks from 5 s to 7 s. The appends that are due meanwhile must carry that delay.
	r := runWorkload(t, `
duration: 11s
warmup: 1s
populations: [{name: a, tenants: 4, rate: 2000, record_bytes: 1000, in_share: true}]
expect: {p99: 20ms, max_outage: 1s, skip: [{from: 5s, to: 7s}]}
`, func(now time.Duration, acknowledge func(), _ func(error)) {
		if now >= 5*time.Second {
			time.Sleep(7*time.Second - now)
		}
		acknowledge()
	})
	p := r.Populations["a"]
	checkNear(t, "acknowledged", p.Acknowledged, 20000, 0.03)
	checkNear(t, "goodput in MB/s", p.GoodputMBPerSecond, 2, 0.03)
	checkNear(t, "p50 of second 5", p.Timeline[5].P50, 1500, 0.05)
	checkNear(t, "outage", r.MaxOutage.Duration, 2000, 0.01)
	checkNear(t, "send lag p99", r.GeneratorLagP99, 1900, 0.03)
	// The first check fails because runWorkload compares no payload.
	if checks := r.Checks[1:]; len(checks) != 2 || !checks[0].Passed || checks[1].Passed {
		t.Errorf("checks = %+v, expected skip to apply to p99 and not to max_outage", r.Checks)
	}
}

func TestBacklogAfterTheRunIsUnsentAndInfinite(t *testing.T) {
	p := runWorkload(t, "{duration: 1s, populations: [{name: a, tenants: 1, clients: 1, rate: 1000, record_bytes: 1}]}",
		func(_ time.Duration, acknowledge func(), _ func(error)) {
			time.Sleep(10 * time.Millisecond)
			acknowledge()
		}).Populations["a"]
	checkNear(t, "acknowledged", p.Acknowledged, 200, 0.01)
	checkNear(t, "unsent", p.Unsent, 800, 0.1)
	if !p.P50.IsInfinite() {
		t.Errorf("p50 = %v, expected infinite", p.P50)
	}
}

func TestBurstsAndActiveWindowsLimitArrivals(t *testing.T) {
	p := runWorkload(t, `
duration: 10s
populations:
  - {name: a, tenants: 1, rate: 2000, record_bytes: 1, arrival: {burst: {period: 4s, duty: 0.25}}, active: [{from: 2s, to: 10s}]}
`, func(_ time.Duration, acknowledge func(), _ func(error)) { acknowledge() }).Populations["a"]
	for second, expected := range []uint64{0, 0, 0, 0, 8000, 0, 0, 0, 8000, 0} {
		checkNear(t, "appends of a second", p.Timeline[second].Scheduled, expected, 0.05)
	}
	checkNear(t, "goodput over the active time", p.GoodputPerSecond, 2000, 0.05)
}

func TestClosedLoopKeepsItsConcurrencyAndWaitsOutRetryAfter(t *testing.T) {
	r := runWorkload(t, `
duration: 4s
populations: [{name: a, tenants: 3, concurrency: 5, record_bytes: 1, active: [{from: 0s, to: 1s}, {from: 2s, to: 4s}]}]
expect: {recovery: {population: a, before: {from: 0s, to: 1s}, after: {from: 2s, to: 4s}, min_ratio: 0.6}}
`, func(now time.Duration, acknowledge func(), fail func(error)) {
		if now >= 3*time.Second {
			fail(client.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "").WithRetryAfter(100 * time.Millisecond)))
		} else {
			time.AfterFunc(10*time.Millisecond, acknowledge)
		}
	})
	checkNear(t, "acknowledged", r.Populations["a"].Acknowledged, 2*15*100, 0)
	checkNear(t, "refusals", r.Populations["a"].RefusalsByReason["THROTTLED"], 15*10, 0)
	if r.Passed {
		t.Errorf("checks = %+v, expected a recovery of 0.5 to fail", r.Checks)
	}
}

func TestShardsDivideTenantsAndKeepTheirRates(t *testing.T) {
	const source = "{duration: 1s, populations: [{name: a, tenants: 3, rate: 1100, skew: {zipf: 1}, record_bytes: 1}]}"
	first, second := newTestGenerator(t, source, 0, 2, nil).populations[0], newTestGenerator(t, source, 1, 2, nil).populations[0]
	checkNear(t, "rate of tenants 1 and 3", first.getRate(), 600+200, 1e-9)
	checkNear(t, "rate of tenant 2", second.getRate(), 300, 1e-9)
	g := newTestGenerator(t, source, 0, 2, nil)
	var drawCount uint64
	for range 10000 {
		if first.drawMember(g.senders[0].random).name == "p1-a-3" {
			drawCount++
		}
	}
	checkNear(t, "draws of tenant 3", drawCount, 2500, 0.05)
	if populations := newTestGenerator(t, source, 3, 4, nil).populations; len(populations) != 0 {
		t.Errorf("a shard without tenants has %d populations, expected 0", len(populations))
	}
}

func TestPopulationGoesOnlyToItsShards(t *testing.T) {
	const source = `
duration: 1s
populations:
  - {name: a, tenants: 4, rate: 100, record_bytes: 1, shards: [0]}
  - {name: b, tenants: 4, rate: 100, record_bytes: 1, shards: [1, 2]}
  - {name: readers, same_tenants_as: a, class: read, rate: 10}`
	for shard, expected := range map[[2]int]string{
		{0, 1}: "a 4 100; b 4 100; readers 4 10; ", {0, 3}: "a 4 100; readers 4 10; ", {2, 3}: "b 2 50; ", {3, 4}: "",
	} {
		actual := ""
		for _, p := range newTestGenerator(t, source, shard[0], shard[1], nil).populations {
			actual += fmt.Sprintf("%s %d %v; ", p.Name, len(p.members), p.getRate())
		}
		if actual != expected {
			t.Errorf("tenants and rates of shard %d of %d = %q, expected %q", shard[0], shard[1], actual, expected)
		}
	}
}

func TestPinnedShardsRotateOverTheirOwnGroups(t *testing.T) {
	for shardIndex, expected := range [][4]uint32{{1, 4, 7, 1}, {2, 5, 2, 5}, {3, 6, 3, 6}} {
		var actual [4]uint32
		for tenantIndex := range actual {
			actual[tenantIndex] = choosePinnedGroup(tenantIndex, shardIndex, 3, 7)
		}
		if actual != expected {
			t.Errorf("groups of shard %d = %v, expected %v", shardIndex, actual, expected)
		}
	}
}

func TestPairedRunFilesLatenciesByPeriodAndBusiestTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGenerator(t, `
pairs: {count: 2, period: 2s, neighbors: [flood]}
populations:
  - {name: a, tenants: 3, rate: 1100, skew: {zipf: 1}, record_bytes: 1, in_share: true}
  - {name: flood, tenants: 1, rate: 1000, record_bytes: 1}`, 0, 1, newFakeLog())
		g.generateLoad(t.Context())
		payments, flood := g.measurement.Populations[0], g.measurement.Populations[1]
		var scoredCount, busiestCount uint64
		for index := range payments.Windows {
			scoredCount += payments.Windows[index].GetCount()
		}
		for second := range payments.Seconds {
			busiestCount += payments.BusiestTenantSeconds[second].GetCount()
			if count := flood.Seconds[second].Latency.GetCount(); (count > 0) != g.workload.Pairs.Beside.Contains(time.Duration(second)*time.Second) {
				t.Errorf("the flood has %d appends in second %d, expected appends exactly in %v", count, second, g.workload.Pairs.Beside)
			}
		}
		checkNear(t, "scored appends", scoredCount, 4*1100, 0.05)
		checkNear(t, "appends of the busiest tenant", busiestCount, 14*600, 0.05)
	})
}

func TestRecordSizesAreLognormalAndWithinTheAppendLimit(t *testing.T) {
	sizes := newRecordSource(getPayloadPool(), workload.RecordSize{Median: 1000, Sigma: 0.2}, 1).sizes
	checkNear(t, "median", uint64(sizes[len(sizes)/2]), 1000, 0)
	checkNear(t, "size at one sigma", float64(sizes[len(sizes)*8413/10000]), 1000*math.Exp(0.2), 0.002)
	source := newRecordSource(getPayloadPool(), workload.RecordSize{Median: 16384, Sigma: 5}, 1024)
	if _, payloadBytes := source.makeRecords(nil, "key"); payloadBytes > fairlogv1.MaxPayloadBytes {
		t.Errorf("payloadBytes = %d, expected at most %d", payloadBytes, fairlogv1.MaxPayloadBytes)
	}
}

func TestOverlappingFaultsCombine(t *testing.T) {
	actual := combineFaults([]*workload.Fault{
		{Kind: workload.FaultFsyncDelay, Delay: time.Second}, {Kind: workload.FaultFsyncDelay, Delay: time.Second},
		{Kind: workload.FaultDiskBandwidth, Rate: 5}, {Kind: workload.FaultDiskBandwidth, Rate: 9},
		{Kind: workload.FaultPartition}, {Kind: workload.FaultPause},
	})
	expected := &fairlogv1.SetFaultsRequest{FsyncDelay: durationpb.New(2 * time.Second), DiskBandwidth: 5, Partition: true}
	if !proto.Equal(actual.request, expected) || !actual.isPaused || actual.isDown {
		t.Errorf("state = %+v, expected paused with %v", actual, expected)
	}
}

func TestNodeUsageAccumulatesAcrossRestarts(t *testing.T) {
	var usage nodeUsage
	for _, cpuSeconds := range []uint64{1, 5, 2, 3} {
		usage.addSample(&fairlogv1.ProcessReport{CpuSeconds: float64(cpuSeconds), DiskWriteBytes: 10 * cpuSeconds, PeakRssBytes: cpuSeconds}, time.Now())
	}
	if actual := usage.figures; actual.CPUSeconds != 7 || actual.DiskWriteBytes != 70 || actual.PeakRSSBytes != 5 || actual.RestartCount != 1 {
		t.Errorf("figures = %+v, expected 7 CPU seconds, 70 disk bytes, a peak of 5 and 1 restart", actual)
	}
}

// instantLog acknowledges every append at once.
type instantLog struct{ *fakeLog }

func (instantLog) AppendAsync(_ context.Context, _ client.AppendRequest, done func(client.AppendResult, error)) {
	done(client.AppendResult{RecordCount: 1}, nil)
}

// BenchmarkOpenLoop measures the generator without the SDK.
func BenchmarkOpenLoop(b *testing.B) {
	const source = `
duration: 3s
populations: [{name: a, tenants: 2700, rate: %d, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}]
`
	for _, rate := range []int{300_000, 1_500_000} {
		for _, interval := range []time.Duration{DefaultSendInterval, 250 * time.Microsecond, time.Millisecond} {
			b.Run(fmt.Sprintf("rate=%d/interval=%v", rate, interval), func(b *testing.B) {
				for b.Loop() {
					g := newTestGenerator(b, fmt.Sprintf(source, rate), 0, 1, instantLog{})
					g.sendInterval = interval
					startCPUSeconds := getOwnCPUSeconds()
					g.generateLoad(b.Context())
					b.ReportMetric((getOwnCPUSeconds()-startCPUSeconds)/g.workload.Duration.Seconds(), "cores")
					g.finishMeasurement()
					b.ReportMetric(float64(g.measurement.GeneratorLag.GetPercentile(50)), "lag-p50-ms")
					b.ReportMetric(float64(g.measurement.GeneratorLag.GetPercentile(99)), "lag-p99-ms")
				}
			})
		}
	}
}

func TestRampRaisesTheRateLinearly(t *testing.T) {
	p := runWorkload(t, `
duration: 6s
populations: [{name: a, tenants: 1, rate: 16000, ramp: 4s, record_bytes: 1, active: [{from: 1s, to: 6s}]}]
`, func(_ time.Duration, acknowledge func(), _ func(error)) { acknowledge() }).Populations["a"]
	for second, expected := range []uint64{0, 2000, 6000, 10000, 14000, 16000} {
		checkNear(t, "appends of a second", p.Timeline[second].Scheduled, expected, 0.06)
	}
}

func TestBacklogThatDrainsAfterAnActiveWindowIsNotGoodput(t *testing.T) {
	p := runWorkload(t, `
duration: 4s
populations: [{name: a, tenants: 1, clients: 1, rate: 300, record_bytes: 1, active: [{from: 0s, to: 1s}]}]
`, func(_ time.Duration, acknowledge func(), _ func(error)) {
		time.Sleep(10 * time.Millisecond)
		acknowledge()
	}).Populations["a"]
	checkNear(t, "goodput", p.GoodputPerSecond, 100, 0.05)
}
