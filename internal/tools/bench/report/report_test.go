package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const markupName = "<b>&"

func recordMany(h *Histogram, count int, latency time.Duration) {
	for range count {
		h.Record(latency)
	}
}

// newTestMeasurement has a p99 of 5 ms, a p99.9 of infinity, a worst window of 30 ms and a worst tenant of 50 ms.
func newTestMeasurement(t testing.TB, expect string) (*workload.Workload, *Measurement) {
	t.Helper()
	w, err := workload.Parse(`
name: "`+markupName+`"
duration: 12s
warmup: 2s
populations:
  - {name: a, tenants: 2, rate: 1, record_bytes: 1, in_share: true}
  - {name: "`+markupName+`", tenants: 4, rate: 1, record_bytes: 1, active: [{from: 0s, to: 7s}]}
expect: {`+expect+`}`, 1)
	if err != nil {
		t.Fatal(err)
	}
	m := NewMeasurement(w)
	a, other := m.Populations[0], m.Populations[1]
	recordMany(&a.Windows[0], 9900, 5*time.Millisecond)
	recordMany(&a.Windows[0], 20, Infinite)
	recordMany(&a.Windows[1], 20, 30*time.Millisecond)
	recordMany(&a.Seconds[3].Latency, 1, Infinite)
	recordMany(&a.Seconds[4].Latency, 1, time.Millisecond)
	recordMany(&other.Windows[0], 1, Infinite)
	var largeTenant, smallTenant, pooledTenant Histogram
	recordMany(&largeTenant, 300, 50*time.Millisecond)
	recordMany(&smallTenant, 1, Infinite)
	recordMany(&pooledTenant, 299, time.Millisecond)
	for _, tenant := range []*Histogram{&largeTenant, &smallTenant, &pooledTenant} {
		a.AddTenant(tenant)
	}
	a.Goodput, other.Goodput = Throughput{Count: 3000, Bytes: 30e6}, Throughput{Count: 1000, Bytes: 10e6}
	a.RecoveryBefore.Count, a.RecoveryAfter.Count = 100, 180
	a.Outcomes.RefusalsByReason["THROTTLED"] = 20
	m.MaxOutage = Outage{Duration: 700, GroupID: 3}
	m.Nodes = []Node{{ID: 1, PeakRSSBytes: 2 << 20, ScoredCPUSeconds: 0.2, LeaderChangeCount: 7}}
	for second, rssBytes := range []uint64{100, 900, 90, 120, 130, 10} {
		m.Nodes[0].Timeline = append(m.Nodes[0].Timeline, NodeSecond{Second: second, RSSBytes: rssBytes})
	}
	m.IssuedDiskUsage.WriteBytes, m.Verification.ReadBackCount = 140e6, 1
	m.Faults = []Fault{{Description: markupName, FromSeconds: 3, ToSeconds: 5}}
	return w, m
}

func TestEachExpectKeyPassesAndFails(t *testing.T) {
	const recovery = "recovery: {population: a, before: {from: 0s, to: 1s}, after: {from: 4s, to: 6s}, min_ratio: "
	const growth = "memory_growth: {before: {from: 0s, to: 3s}, after: "
	const ratio = `goodput_ratio: {of: a, to: "` + markupName + `", `
	for _, test := range []struct{ passing, failing string }{
		{"p99: 5100us", "p99: 5ms"},
		{"p50: 5100us", "p50: 5ms"},
		{"worst_second_p99: 2ms, skip: [{from: 3500ms, to: 4s}]", "worst_second_p99: 1h"},
		{"", "p999: 1h"},
		{"worst_tenant_p99: 51ms", "worst_tenant_p99: 50ms"},
		{"worst_window_p99: 31ms", "worst_window_p99: 30ms"},
		{"max_outage: 700ms", "max_outage: 699ms"},
		{"min_goodput: {a: 300/s}", "min_goodput: {a: 301/s}"},
		{`min_goodput: {"` + markupName + `": 2MB/s}`, `min_goodput: {"` + markupName + `": 2.1MB/s}`},
		{ratio + "min: 2.9, max: 3.1}", ratio + "min: 3.1, max: 4}"},
		{ratio + "min: 2.9}", ratio + "min: 1, max: 2.9}"},
		{recovery + "0.89}", recovery + "0.91}"},
		{"max_node_rss: 3MiB", "max_node_rss: 2MiB"},
		{growth + "{from: 3s, to: 6s}, max_ratio: 1.21}", growth + "{from: 3s, to: 6s}, max_ratio: 1.19}"},
		{"", growth + "{from: 6s, to: 9s}, max_ratio: 9}"},
		{"min_leader_changes: 7", "min_leader_changes: 8"},
	} {
		for expect, expected := range map[string]bool{test.passing: true, test.failing: false} {
			if r := Build(newTestMeasurement(t, expect)); r.Passed != expected {
				t.Errorf("passed with {%s} = %v, expected %v; checks: %+v", expect, r.Passed, expected, r.Checks)
			}
		}
	}
}

func TestPercentileIsNeverLowAndAtMostOnePercentHigh(t *testing.T) {
	for latency := time.Microsecond; latency < time.Hour; latency += latency/7 + 1 {
		var h Histogram
		h.Record(latency)
		if actual, exact := h.GetPercentile(99), ToMilliseconds(latency); actual < exact || actual > exact*1.008+0.009 {
			t.Fatalf("p99 of %v = %f ms", latency, float64(actual))
		}
	}
}

func encodeReport(t testing.TB, r *Report) []byte {
	t.Helper()
	var encoded bytes.Buffer
	if err := r.WriteJSON(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func TestJSONHasTheDocumentedKeys(t *testing.T) {
	var actual struct {
		Failures    []string
		Populations map[string]map[string]any
		CPU         float64 `json:"node_cpu_us_per_write"`
		Disk        float64 `json:"disk_bytes_per_payload_byte"`
	}
	if err := json.Unmarshal(encodeReport(t, Build(newTestMeasurement(t, ""))), &actual); err != nil {
		t.Fatal(err)
	}
	if actual.Failures == nil || actual.CPU != 50 || actual.Disk != 3.5 {
		t.Errorf("failures, CPU and disk = %#v, %v, %v, expected [], 50 and 3.5", actual.Failures, actual.CPU, actual.Disk)
	}
	for key, expected := range map[string]any{"p999_ms": nil, "refused": 0.0, "unknown": 0.0, "goodput_per_second": 300.0, "goodput_mb_per_second": 3.0} {
		if value, ok := actual.Populations["a"][key]; !ok || value != expected {
			t.Errorf("%s = %v (present: %v), expected %v", key, value, ok, expected)
		}
	}
}

func newTestShard(t testing.TB, shardIndex int) *Report {
	w, m := newTestMeasurement(t, "min_goodput: {a: 600/s}")
	m.ShardIndex, m.ShardCount = shardIndex, 2
	shard, err := decodeReport(bytes.NewReader(encodeReport(t, Build(w, m))))
	if err != nil {
		t.Fatal(err)
	}
	return shard
}

func TestMergeAddsShardsAndChecksTheSum(t *testing.T) {
	first, second := newTestShard(t, 0), newTestShard(t, 1)
	second.Measurement.Failures = []string{"lost"}
	merged, err := Merge([]*Report{second, first})
	if err != nil {
		t.Fatal(err)
	}
	a := merged.Populations["a"]
	actual := []any{first.Passed, merged.Checks[0].Passed, merged.Failures, a.P99, a.P999.IsInfinite(), a.RefusalsByReason["THROTTLED"], merged.NodeCPUMicrosecondsPerWrite}
	expected := []any{true, true, []string{"shard 1: lost"}, first.Populations["a"].P99, true, uint64(40), 25.0}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("values = %v, expected %v", actual, expected)
	}
	otherRun := newTestShard(t, 1)
	otherRun.Measurement.StartTime = time.Unix(1, 0)
	for name, shards := range map[string][]*Report{"missing": {first}, "repeated": {first, first}, "unsharded": {merged}, "other run": {first, otherRun}} {
		if _, err := Merge(shards); err == nil {
			t.Errorf("Merge accepted a shard that is %s", name)
		}
	}
}

func TestNamesStayTextInHTMLAndSVG(t *testing.T) {
	r := Build(newTestMeasurement(t, ""))
	var page, svg strings.Builder
	if err := r.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	if err := WriteComparison(&svg, []LabeledReport{{markupName, r}, {"second", r}}, nil); err != nil {
		t.Fatal(err)
	}
	for _, output := range []string{page.String(), svg.String()} {
		if strings.Contains(output, markupName) || strings.Contains(output, "NaN") || !strings.Contains(output, "&lt;b&gt;&amp;") || !strings.Contains(output, ">failed<") {
			t.Errorf("output = %s, expected escaped names, finite coordinates and a mark for the infinite second", output)
		}
	}
	if err := xml.Unmarshal([]byte(svg.String()), new(struct{})); err != nil {
		t.Errorf("the SVG is not well-formed: %v", err)
	}
	if err := WriteComparison(io.Discard, []LabeledReport{{"first", r}}, []string{"absent"}); err == nil {
		t.Error("WriteComparison accepted an absent population")
	}
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(encodeReport(f, newTestShard(f, 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := decodeReport(bytes.NewReader(data))
		if err != nil {
			return
		}
		if err := r.WriteHTML(io.Discard); err != nil {
			t.Error(err)
		}
		_, _ = Merge([]*Report{r, newTestShard(t, 1)}) // It may fail, but must not panic.
	})
}

func TestRunFailsIfItsChecksHadNothingToExamine(t *testing.T) {
	for expected, edit := range map[string]func(*Measurement){
		"compared no payload":      func(m *Measurement) { m.Verification = Verification{TrimmedCount: 100} },
		"population a is in_share": func(m *Measurement) { clear(m.Populations[0].Windows) },
		"scored no operation": func(m *Measurement) {
			clear(m.Populations[0].Windows)
			clear(m.Populations[1].Windows)
		},
	} {
		w, m := newTestMeasurement(t, "")
		edit(m)
		if r := Build(w, m); r.Passed || !strings.Contains(strings.Join(r.Failures, "\n"), expected) {
			t.Errorf("failures = %q, expected %q", r.Failures, expected)
		}
	}
}

func TestMaxRefillNeedsARefillWithinTheLimit(t *testing.T) {
	for refill, expected := range map[Milliseconds]bool{0: false, 1000: true, 1001: false, InfiniteMilliseconds: false} {
		w, m := newTestMeasurement(t, "")
		w.Expect.MaxRefill, m.Faults[0].Refill = new(time.Second), refill
		if actual := Build(w, m).Passed; actual != expected {
			t.Errorf("passed with a refill of %v ms = %v, expected %v", refill, actual, expected)
		}
	}
}

func TestDiskRatiosComeFromTheBlockDevice(t *testing.T) {
	w, m := newTestMeasurement(t, "")
	m.DeviceUsage = &DiskUsage{WriteBytes: 200e6, ReadBytes: 80e6, ReadOperationCount: 30}
	m.Populations[1].ReadRecordCount = 2000
	r := Build(w, m)
	actual := [3]float64{r.DiskBytesPerPayloadByte, r.DiskReadBytesPerPayloadByte, r.DiskReadsPerThousandRecords}
	if expected := [3]float64{5, 2, 15}; actual != expected {
		t.Errorf("ratios = %v, expected %v", actual, expected)
	}
}
