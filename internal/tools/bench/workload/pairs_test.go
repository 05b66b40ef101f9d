package workload

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

const pairedSource = `name: paired
seed: 1
warmup: 5s
pairs: {neighbors: [light]}
populations:
  - {name: payments, tenants: 4, rate: 10, record_bytes: 1, in_share: true}
  - &flood {name: light, tenants: 2, concurrency: 256, record_bytes: 1}
  - {<<: *flood, name: heavy, weight: 3}
faults: [{pair: 2, at: 3s, kind: disk_bandwidth, rate: 1MB/s, target: all, skip: 2s}]
expect: {paired: {p99: 20ms}}
variants:
  shallow: {populations.light.concurrency: 1, faults+: [{at: 1s, kind: kill, target: "node:1"}]}
`

func parseOrFail(t *testing.T, source string) *Workload {
	t.Helper()
	w, err := Parse(source, 1)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestPairsHaveABalancedOrderThatTheSeedDetermines(t *testing.T) {
	orders := map[string]bool{}
	for seed := range 20 {
		source := strings.Replace(pairedSource, "seed: 1", fmt.Sprint("seed: ", seed), 1)
		w := parseOrFail(t, source)
		pairs, aloneFirstCount := w.Pairs, 0
		if !reflect.DeepEqual(pairs, parseOrFail(t, source).Pairs) {
			t.Errorf("seed %d gave two schedules", seed)
		}
		for index, beside := range pairs.Beside {
			if pairs.Alone[index].From < beside.From {
				aloneFirstCount++
			}
			drained := Window{From: beside.From, To: beside.To + pairs.Drain}
			if pairs.Alone.GetOverlap(drained) != 0 || pairs.Beside.GetOverlap(drained) != pairs.Period || beside.From < pairs.Reference.To {
				t.Errorf("seed %d: period %v or its drain overlaps another period", seed, beside)
			}
		}
		faultTime := pairs.Beside[1].From + 3*time.Second
		actual := []any{
			aloneFirstCount, w.Duration, w.GetPopulation("light").Active, w.Faults[0].At,
			w.IsLatencyScored(pairs.Alone[0].From), w.IsLatencyScored(pairs.Beside[0].From), w.IsLatencyScored(faultTime + time.Second),
		}
		expected := []any{4, (5 + 10 + 8*22) * time.Second, pairs.Beside, faultTime, false, true, false}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: values = %v, expected %v", seed, actual, expected)
		}
		orders[fmt.Sprint(pairs.Beside)] = true
	}
	if len(orders) < 10 {
		t.Errorf("20 seeds gave %d orders, expected at least 10", len(orders))
	}
}

func TestOverridesEditTheFileInOrder(t *testing.T) {
	w, err := parseOrFail(t, pairedSource).applyOverrides(Overrides{
		Variants:    []string{"shallow"},
		Assignments: []string{"populations.heavy.tenants=010", "faults.1.at=2s", "cluster.node_arguments+=[--log-level=debug]", "expect.paired=null"},
	})
	if err != nil {
		t.Fatal(err)
	}
	w = parseOrFail(t, w.Source) // As `fairlog bench merge` does.
	light, heavy := w.GetPopulation("light"), w.GetPopulation("heavy")
	actual := []any{w.Name, light.Concurrency, heavy.Concurrency, light.Tenants, heavy.Tenants, w.Faults[1].At, w.Cluster.NodeArguments, w.Expect.Paired}
	expected := []any{"paired+shallow", 1, 1, 2, 10, 2 * time.Second, []string{"--log-level=debug"}, (*PairedLimit)(nil)}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("values = %v, expected %v", actual, expected)
	}
}

var invalidAssignments = map[string]string{
	"seed":                            "expected PATH=YAML",
	"seed=[":                          "expected PATH=YAML",
	"seed=&a [*a]":                    "contains itself",
	"seed.low=1":                      `no key or list item "low"`,
	"seed+=[1]":                       "expected a list",
	"populations.absent.rate=1":       `no key or list item "absent"`,
	"cluster.node_count=1":            `unknown key "node_count"`,
	"duration=1s":                     "the pairs determine it",
	"pairs.period=1500ms":             "whole seconds",
	"pairs.count=1":                   "pair is 2",
	"pairs.neighbors=[payments]":      "without in_share",
	"pairs.neighbors=[light, light]":  "distinct populations",
	"populations.0.in_share=false":    "no population is in_share",
	"expect.paired={min_goodput: 1B}": "paired.p99 is 0s",
}

func TestInvalidOverrideNamesItsCause(t *testing.T) {
	w := parseOrFail(t, pairedSource)
	for assignment, expected := range invalidAssignments {
		if _, err := w.applyOverrides(Overrides{Assignments: []string{assignment}}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error with %q = %v, expected %q", assignment, err, expected)
		}
	}
	if _, err := w.applyOverrides(Overrides{Variants: []string{"deep"}}); err == nil || !strings.Contains(err.Error(), "one of: shallow") {
		t.Errorf("error with an unknown variant = %v, expected the list of variants", err)
	}
}

func FuzzOverrides(f *testing.F) {
	f.Add("populations.light.rate=null")
	for assignment := range invalidAssignments {
		f.Add(assignment)
	}
	f.Fuzz(func(t *testing.T, assignment string) {
		if w, err := parseOrFail(t, pairedSource).applyOverrides(Overrides{Assignments: []string{assignment}}); err == nil {
			parseOrFail(t, w.Source)
		}
	})
}
