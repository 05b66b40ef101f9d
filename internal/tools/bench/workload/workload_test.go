package workload

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const validSource = `name: all
duration: 10s
warmup: 1s
cluster: {nodes: 6, zones: 3, groups: 4, disk: {fsync_latency: 1ms, bandwidth: 100MB/s}}
populations:
  - &writers
    name: writers
    tenants: 10
    rate: 100
    arrival: {burst: {period: 1s, duty: 0.5}}
    record_bytes: {median: 1000, sigma: 0.2}
    active: [{from: 5s, to: 20s}, {from: 1s, to: 2s}, {from: 4s, to: 6s}]
  - {<<: *writers, name: copies}
  - {name: readers, same_tenants_as: writers, class: read, concurrency: 8, read: {from: last_ack, max_bytes: 64KiB}}
faults:
  - {at: 2s, kind: disk_bandwidth, rate: 10MB/s, target: "zone:c"}
expect: {min_goodput: {writers: 50MB/s, readers: 1000/s}, max_node_rss: 1GiB}
`

func TestParseAppliesDefaultsUnitsAndScale(t *testing.T) {
	for _, source := range []string{validSource, "\ufeff" + strings.ReplaceAll(validSource, "\n", "\r\n")} {
		w, err := Parse(source, 0.5)
		if err != nil {
			t.Fatal(err)
		}
		writers, readers := w.GetPopulation("copies"), w.GetPopulation("readers")
		actual := []any{
			writers.Rate, writers.Clients, writers.Active, readers.Concurrency, readers.Tenants, readers.Read.MaxBytes,
			w.Faults[0].Duration, w.Faults[0].Rate, w.Expect.MinGoodput, *w.Expect.MaxNodeRSS,
		}
		expected := []any{
			50.0, 4, Windows{{time.Second, 2 * time.Second}, {4 * time.Second, 10 * time.Second}}, 4, 10, ByteCount(65536),
			8 * time.Second, ByteRate(10e6), map[string]Goodput{"writers": {25e6, true}, "readers": {500, false}}, ByteCount(1 << 30),
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("values = %v, expected %v", actual, expected)
		}
	}
}

func TestEachRepetitionOfAFaultHasItsSkip(t *testing.T) {
	w, err := Parse(strings.Replace(validSource, "at: 2s", "at: 2s, skip: 1s, repeat: {count: 2, period: 5s}", 1), 1)
	if err != nil {
		t.Fatal(err)
	}
	if len(w.Faults) != 2 || w.Faults[0].At != 2*time.Second || w.Faults[1].At != 7*time.Second || !w.Expect.Skip.Contains(7500*time.Millisecond) {
		t.Fatalf("faults = %+v and skip = %v, expected faults at 2s and 7s, each with its skip", w.Faults, w.Expect.Skip)
	}
}

func TestParseNamesTheInvalidValue(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"warmup:", "warm_up:", `line 3: unknown key "warm_up"`},
		{"duty:", "dutty:", `line 10: unknown key "dutty"`},
		{"sigma:", "spread:", `line 11: unknown key "spread"`},
		{"max_node_rss", "max_rss", `line 17: unknown key "max_rss"`},
		{"tenants: 10", "tenants: ten", "line 8"},
		{"tenants: 10", "tenants: 10.5", `line 8: value "10.5"`},
		{"max_node_rss: 1GiB", "max_node_rss: '1,5GiB'", `value "1,5GiB"`},
		{"duration: 10s", "duration: 10", "line 2"},
		{"warmup: 1s", "warmup: 10s", "warmup is 10s"},
		{"rate: 100\n", "rate: 100\n    streams: 5\n    protocol: http\n", "streams is 5"},
		{"rate: 100\n", "rate: .nan\n", "rate is NaN"},
		{"rate: 100\n", "rate: 100\n    concurrency: 1\n", "exactly one"},
		{"rate: 100\n", "rate: 100\n    skew: {zipf: 0}\n", "skew.zipf is 0"},
		{"median: 1000", "median: 17MiB", "record_bytes is 17825792"},
		{"{burst: {period: 1s, duty: 0.5}}", "steady", `line 10: value "steady"`},
		{"name: copies", "name: writers", "unique name"},
		{"same_tenants_as: writers", "same_tenants_as: readers", "cycle"},
		{"same_tenants_as: writers", "same_tenants_as: writers, tenants: 11", `population "writers" has 10`},
		{"from: 1s, to: 2s", "from: 2s, to: 1s", "from < to"},
		{"class: read", "class: tail", "has no rate or concurrency"},
		{"class: read", "class: read, limit_rate: 1MB/s", `population "writers" creates the tenants`},
		{"class: read", "class: read, tokens: per_tenant, clients: 9", "one for each of 10 tenants"},
		{"class: read", "class: read, ramp: 1s", "has no rate"},
		{"max_node_rss: 1GiB", "max_catch_up: 1s", "no population of class tail"},
		{"max_node_rss: 1GiB", "max_refill: 1s", "no fault is a kill or a wipe"},
		{"class: read", "class: read, shards: [1]", `population "writers" creates the tenants`},
		{"rate: 100\n", "rate: 100\n    shards: [1, 1]\n", "distinct indexes"},
		{"at: 2s", "at: 2s, pair: 1", "has no pairs"},
		{"at: 2s", "at: 2s, repeat: {count: 3, period: 5s}", "at is 12s"},
		{"at: 2s", "at: 2s, repeat: {count: 3}", "repeat.period is 0s"},
		{"max_node_rss: 1GiB", "memory_growth: {before: {from: 0s, to: 1s}, after: {from: 1s, to: 2s}}", "max_ratio is 0"},
		{"max_node_rss: 1GiB", "paired: {p99: 20ms}", "has no pairs"},
		{"class: read", "class: tail, protocol: http", "class tail needs sdk"},
		{"class: read", "class: read, protocol: rest", `protocol is "rest"`},
		{"zone:c", "zone:d", `target zone is "d"`},
		{"zone:c", "node:7", "target node is 7"},
		{"zone:c", "leader_of:0", `line 16: value "leader_of:0"`},
		{"kind: disk_bandwidth", "kind: flood", `kind is "flood"`},
		{"rate: 10MB/s, ", "", "needs a positive rate"},
		{"readers: 1000/s", "absent: 1000/s", `min_goodput is "absent"`},
		{"1000/s", "fast", `value "fast"`},
		{"faults:\n", "faults:\n  -\n", "empty item"},
		{"faults:\n", "---\nfaults:\n", "more than one"},
		{validSource, "", "empty"},
	} {
		_, err := Parse(strings.Replace(validSource, test.original, test.replacement, 1), 1)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error with %q = %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(validSource)
	paths, _ := filepath.Glob("../../../../workloads/*.yaml")
	if len(paths) == 0 {
		f.Fatal("found no workload files")
	}
	for _, path := range paths {
		source, _ := os.ReadFile(path)
		w, err := Load(path, 1, Overrides{})
		if err != nil {
			f.Fatal(err)
		}
		for name := range w.Variants {
			if _, err := Load(path, 1, Overrides{Variants: []string{name}}); err != nil {
				f.Error(err)
			}
		}
		f.Add(string(source))
	}
	f.Fuzz(func(t *testing.T, source string) {
		if w, err := Parse(source, 1); err == nil && (w.Warmup >= w.Duration || len(w.Populations) == 0) {
			t.Errorf("accepted warmup %v, duration %v and %d populations", w.Warmup, w.Duration, len(w.Populations))
		}
	})
}
