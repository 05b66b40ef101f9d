package report

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const pairedSource = `
pairs: {period: 2s, neighbors: [imports, light, heavy]}
populations:
  - {name: payments, tenants: 2, rate: 1, record_bytes: 1, in_share: true}
  - {name: imports, tenants: 1, class: bulk, concurrency: 1, record_bytes: 1}
  - {name: light, tenants: 1, concurrency: 1, record_bytes: 1}
  - {name: heavy, tenants: 1, concurrency: 1, record_bytes: 1}
faults: [{pair: 1, at: 1500ms, kind: kill, target: "node:1", skip: 200ms}]
expect: {paired: {p99: 20ms, min_goodput: 5MB/s, goodput_ratio: {of: heavy, to: light, min: 2.9, max: 3.1}}}`

// pairedRun is a synthetic run. It starts with 3 ms in every second, and passes.
type pairedRun struct {
	*workload.Pairs
	workload                 *workload.Workload
	measurement              *Measurement
	payments, imports, heavy *PopulationMeasurement
}

func newPairedRun(t *testing.T, source string) *pairedRun {
	t.Helper()
	w, err := workload.Parse(source, 1)
	if err != nil {
		t.Fatal(err)
	}
	m := NewMeasurement(w)
	r := &pairedRun{Pairs: w.Pairs, workload: w, measurement: m, payments: m.Populations[0], imports: m.Populations[1], heavy: m.Populations[3]}
	m.Verification.ReadBackCount = 1
	r.payments.Windows[0].Record(time.Millisecond)
	r.setLatency(3, workload.Window{To: w.Duration})
	for index, bytesPerSecond := range []uint64{0, 1e6, 1e6, 3e6} {
		for _, period := range r.Beside {
			m.Populations[index].Seconds[period.From/time.Second].Goodput.Bytes = 2 * bytesPerSecond
			m.Populations[index].Goodput.Bytes += 2 * bytesPerSecond
		}
	}
	return r
}

// setLatency gives each second 1,000 operations, of which the busiest tenant has 100.
func (r *pairedRun) setLatency(latencyMs int, periods ...workload.Window) {
	for _, period := range periods {
		for index := period.From / time.Second; index < period.To/time.Second; index++ {
			*r.payments.getSecond(index), *r.payments.getBusiestTenantSecond(index) = Histogram{}, Histogram{}
			recordMany(r.payments.getSecond(index), 1000, time.Duration(latencyMs)*time.Millisecond)
			recordMany(r.payments.getBusiestTenantSecond(index), 100, time.Duration(latencyMs)*time.Millisecond)
		}
	}
}

func (r *pairedRun) setLatencies(aloneMs, besideMs int) {
	r.setLatency(aloneMs, r.Reference)
	r.setLatency(aloneMs, r.Alone...)
	r.setLatency(besideMs, r.Beside...)
}

func TestPairedLimitFailsExactlyTheViolatedChecks(t *testing.T) {
	const median, tail, busiest = "in the median pair", "tail of payments", "busiest tenant"
	addFailures := func(r *pairedRun, getSecond func(time.Duration) *Histogram, count int) {
		recordMany(getSecond(r.Beside[2].From/time.Second), count, Infinite)
	}
	for name, test := range map[string]struct {
		change   func(*pairedRun)
		expected []string
	}{
		"under 20 ms":           {func(r *pairedRun) { r.setLatencies(3, 19) }, nil},
		"over 20 ms":            {func(r *pairedRun) { r.setLatencies(3, 21) }, []string{median, tail, busiest}},
		"within 5 ms":           {func(r *pairedRun) { r.setLatencies(18, 22) }, []string{tail, busiest}},
		"beyond 5 ms":           {func(r *pairedRun) { r.setLatencies(18, 24) }, []string{median, tail, busiest}},
		"within the ratio":      {func(r *pairedRun) { r.setLatencies(100, 124) }, nil},
		"beyond the ratio":      {func(r *pairedRun) { r.setLatencies(100, 127) }, []string{median}},
		"three slow pairs":      {func(r *pairedRun) { r.setLatencies(30, 30); r.setLatency(90, r.Beside[:3]...) }, nil},
		"four slow pairs":       {func(r *pairedRun) { r.setLatencies(30, 30); r.setLatency(90, r.Beside[:4]...) }, []string{median}},
		"0.46 points late":      {func(r *pairedRun) { addFailures(r, r.payments.getSecond, 70) }, nil},
		"0.53 points late":      {func(r *pairedRun) { addFailures(r, r.payments.getSecond, 80) }, []string{tail}},
		"busiest 0.92 points":   {func(r *pairedRun) { addFailures(r, r.payments.getBusiestTenantSecond, 14) }, nil},
		"busiest 1.06 points":   {func(r *pairedRun) { addFailures(r, r.payments.getBusiestTenantSecond, 16) }, []string{busiest}},
		"slow skipped second":   {func(r *pairedRun) { recordMany(r.payments.getSecond(r.Beside[0].From/time.Second+1), 1000, Infinite) }, nil},
		"slow drain":            {func(r *pairedRun) { recordMany(r.payments.getSecond(r.Beside[0].To/time.Second), 1000, Infinite) }, nil},
		"one refusal":           {func(r *pairedRun) { r.payments.Outcomes.Refused = 1 }, []string{"refusals"}},
		"raised periods alone":  {func(r *pairedRun) { r.setLatency(5, r.Alone...) }, []string{"validity"}},
		"period without import": {func(r *pairedRun) { r.imports.Seconds[r.Beside[5].From/time.Second].Goodput.Bytes = 0 }, []string{"progress"}},
		"low goodput":           {func(r *pairedRun) { r.heavy.Goodput.Bytes /= 2 }, []string{"goodput of the neighbors", "goodput_ratio"}},
		"low goodput and noise": {func(r *pairedRun) { r.heavy.Goodput.Bytes /= 2; r.setLatencies(13, 13) }, nil},
		"empty period": {func(r *pairedRun) {
			clear(r.payments.Seconds[r.Beside[3].From/time.Second : r.Beside[3].To/time.Second])
		}, []string{"without an operation"}},
	} {
		r := newPairedRun(t, pairedSource)
		test.change(r)
		actual := Build(r.workload, r.measurement).Failures
		isExpected := len(actual) == len(test.expected)
		for index := 0; isExpected && index < len(actual); index++ {
			isExpected = strings.Contains(actual[index], test.expected[index])
		}
		if !isExpected {
			t.Errorf("%s: failures = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestPairedLimitNeedsEightPairs(t *testing.T) {
	r := newPairedRun(t, strings.Replace(pairedSource, "period: 2s", "period: 2s, count: 7", 1))
	if actual := Build(r.workload, r.measurement).Failures; len(actual) != 1 || !strings.Contains(actual[0], "has 7 pairs") {
		t.Errorf("failures = %q, expected one about the number of pairs", actual)
	}
}

func TestMergeScoresPairsFromTheGeneratorsOfPayersAndNeighbors(t *testing.T) {
	r := newPairedRun(t, pairedSource)
	r.setLatencies(3, 75)
	var shards []*Report
	for index := range 2 {
		m := NewMeasurement(r.workload)
		m.ShardIndex, m.ShardCount, m.Verification = index, 2, r.measurement.Verification
		if index == 0 {
			m.Populations[0] = r.payments
		} else {
			copy(m.Populations[1:], r.measurement.Populations[1:])
		}
		shard, err := decodeReport(bytes.NewReader(encodeReport(t, Build(r.workload, m))))
		if err != nil {
			t.Fatal(err)
		}
		shards = append(shards, shard)
	}
	merged, err := Merge(shards)
	if err != nil {
		t.Fatal(err)
	}
	if expected := Build(r.workload, r.measurement); len(merged.Failures) != 3 || !reflect.DeepEqual(merged.Checks, expected.Checks) {
		t.Errorf("merged checks = %+v, expected %+v with 3 failures", merged.Checks, expected.Checks)
	}
	var table bytes.Buffer
	if err := merged.WriteTable(&table); err != nil || !strings.Contains(table.String(), "payments beside, p99 ms             75.3  75.3") {
		t.Errorf("table = %s, %v, expected a row with each pair's p99", &table, err)
	}
}
