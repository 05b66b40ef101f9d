package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

const benchPopulations = `
cluster: {nodes: 3, zones: 3, groups: 2, retention_age: 2s}
populations:
  - {name: payments, tenants: 5, rate: 100, record_bytes: 200, keys: ordered, clients: 1, in_share: true, retry: {timeout: 1s, attempts: 3}}
  - {name: imports, tenants: 1, class: bulk, rate: 2, record_bytes: 8192, records_per_append: 16, clients: 1}
  - {name: readers, same_tenants_as: payments, class: read, rate: 20, read: {from: last_ack}, clients: 1}
  - {name: projector, same_tenants_as: payments, class: tail, clients: 1}
  - {name: capped, tenants: 2, rate: 20, record_bytes: 200, reserved_rate: 10KB/s, limit_rate: 1MB/s, tokens: per_tenant, clients: 3}
`

func loadBenchReport(r *commandRunner, name string) *report.Report {
	r.t.Helper()
	loaded, err := report.Load(filepath.Join(r.directory, name))
	r.requireNoError(err)
	return loaded
}

func TestBenchInjectsEveryFaultAndVerifies(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	runner.writeFile("faults.yaml", "duration: 5s"+benchPopulations+`
faults:
  - {at: 200ms, duration: 500ms, kind: fsync_delay, delay: 50ms, target: "leader_of:1"}
  - {at: 500ms, duration: 300ms, kind: fsync_stall, target: "node:3"}
  - {at: 600ms, duration: 300ms, kind: disk_stall, target: "node:3"}
  - {at: 700ms, duration: 2s, kind: disk_bandwidth, rate: 10MB/s, target: "zone:c"}
  - {at: 1s, duration: 300ms, kind: partition, target: "node:3"}
  - {at: 1500ms, duration: 300ms, kind: pause, target: "node:3"}
  - {at: 2s, duration: 300ms, kind: kill, target: "node:3"}
  - {at: 3s, kind: wipe, target: "node:3"}
`)
	runner.checkCommand("bench faults.yaml --data-dir data --log-dir logs --json report.json --html report.html", "", 0, "PASSED")
	actual := loadBenchReport(runner, "report.json")
	if counts := actual.Verification; counts.ReadBackCount+counts.TrimmedCount == 0 || len(actual.Faults) != 8 || len(actual.Nodes) != 3 {
		t.Errorf("report has %+v, %d faults and %d nodes, expected verified appends, 8 and 3", counts, len(actual.Faults), len(actual.Nodes))
	}
	for directory, expectedCount := range map[string]int{"data": 0, "logs": 3} {
		if entries, err := os.ReadDir(filepath.Join(runner.directory, directory)); err != nil || len(entries) != expectedCount {
			t.Errorf("%s has %v, %v, expected %d entries", directory, entries, err, expectedCount)
		}
	}
	runner.checkCommand("bench plot first=report.json report.json", "", 0, "payments: p99")
}

func TestBenchAttributesASlowFsyncToTheFollowersFlush(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	runner.writeFile("traced.yaml", `
duration: 1s
cluster: {groups: 1, disk: {fsync_latency: 30ms}}
populations: [{name: payments, tenants: 5, rate: 1000, record_bytes: 200, clients: 1, in_share: true}]
`)
	runner.checkCommand("bench traced.yaml --json report.json --traces traces.csv", "", 0, "follower_flush")
	phases := loadBenchReport(runner, "report.json").Phases
	if index := slices.Index(report.PhaseNames[:], "follower_flush"); phases[index].Typical < 20 {
		t.Errorf("phases = %+v, expected a follower_flush of at least 20 ms", phases)
	}
	if rows, err := os.ReadFile(filepath.Join(runner.directory, "traces.csv")); !strings.Contains(string(rows), "payments-") {
		t.Errorf("traces.csv = %q, %v, expected rows of the payments", rows, err)
	}
}

func TestBenchVerifiesUnaryCallsAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	source := `duration: 4s
cluster: {nodes: 3, groups: 2}
faults: [{at: 1s, duration: 3s, kind: kill, target: "leader_of:1"}]
populations:`
	for _, protocol := range []string{"grpc", "http"} {
		source += strings.ReplaceAll(`
  - &PROTOCOL {name: PROTOCOL, protocol: PROTOCOL, tenants: 4, rate: 50, record_bytes: 200, clients: 1, retry: {timeout: 10s, attempts: 50}}
  - {<<: *PROTOCOL, name: PROTOCOL-reads, same_tenants_as: PROTOCOL, class: read, read: {from: last_ack}}
  - {<<: *PROTOCOL, name: PROTOCOL-lookups, same_tenants_as: PROTOCOL, class: read, read: {from: last_key}}
  - {<<: *PROTOCOL, name: PROTOCOL-imports, tenants: 1, class: bulk, rate: 0, concurrency: 1, max_appends: 2, records_per_append: 3, record_bytes: 1MB}
  - {<<: *PROTOCOL, name: PROTOCOL-capped, tenants: 1, tokens: per_tenant, limit_rate: 10KB/s, record_bytes: 50KB, retry: {timeout: 1s}}`,
			"PROTOCOL", protocol)
	}
	runner.writeFile("unary.yaml", source)
	runner.checkCommand("bench unary.yaml --tls --json report.json", "", 0, "PASSED")
	for name, actual := range loadBenchReport(runner, "report.json").Populations {
		if strings.HasSuffix(name, "-capped") {
			if actual.RefusalsByReason["THROTTLED"] == 0 {
				t.Errorf("outcomes of %s = %+v, expected refusals with THROTTLED", name, actual.Outcomes)
			}
		} else if actual.Acknowledged == 0 || actual.Refused+actual.Unknown > 0 {
			t.Errorf("outcomes of %s = %+v, expected acknowledgments and no failure", name, actual.Outcomes)
		}
	}
}

func TestBenchRunsPairsOnAnExternalThrottle(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, "PATH="+os.Getenv("PATH"))
	runner.writeFile("paired.yaml", "pairs: {count: 1, period: 1s, drain: 1s, neighbors: [capped]}"+benchPopulations+`
variants:
  degraded: {faults+: [{pair: 1, at: 0s, duration: 500ms, kind: disk_bandwidth, rate: 1MB/s, target: all}]}
`)
	runner.checkCommand("bench paired.yaml --variant degraded --set cluster.nodes=1 --set cluster.point_capacity=9MB/s "+
		"--set cluster.node_arguments=[--log-format=json] --log-dir logs --disk-bandwidth-command echo>>throttle", "", 0, "payments beside, p99 ms")
	for name, expected := range map[string]string{"throttle": "1 1000000\n1 0\n", "logs/node-1.log": `"level":`} {
		if actual, err := os.ReadFile(filepath.Join(runner.directory, name)); err != nil || !strings.Contains(string(actual), expected) {
			t.Errorf("%s = %q, %v, expected it to contain %q", name, actual, err, expected)
		}
	}
}

func TestBenchFailsIfANodeExitsByItself(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, "PATH="+os.Getenv("PATH"))
	runner.writeFile("short.yaml", "duration: 2s"+benchPopulations)
	// Node 3's wrapper exits once the bench has created its tenants, which a node's log shows.
	runner.writeFile("wrapper.sh", `id=$1; shift
[ "$id" = 3 ] || exec "$@"
"$@" &
until grep -q create_tenant logs/*; do sleep 0.1; done; sleep 1; exit 7`)
	process := runner.newProcess("bench short.yaml --log-dir logs --node-wrapper")
	process.Args = append(process.Args, "sh wrapper.sh {id}")
	output, err := process.CombinedOutput()
	if expected := "node 3 exited by itself (exit status 7)"; err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("error %v and output %s, expected a failure with %q", err, output, expected)
	}
}

// benchGenerator is one of two shards of shared.yaml, which reads its start time from input.
type benchGenerator struct {
	*commandRunner
	process *exec.Cmd
	input   io.Writer
	output  *bufio.Reader
}

func startBenchGenerator(r *commandRunner, index int) *benchGenerator {
	process := r.newProcess(fmt.Sprintf("bench shared.yaml --cluster-file cluster --shard-index %d --shard-count 2 --start-at - --json %[1]d.json", index))
	input, err := process.StdinPipe()
	r.requireNoError(err)
	output, err := process.StdoutPipe()
	r.requireNoError(err)
	process.Stderr = process.Stdout
	r.requireNoError(process.Start())
	return &benchGenerator{r, process, input, bufio.NewReader(output)}
}

func (g *benchGenerator) waitUntilReady() {
	g.t.Helper()
	for output := ""; !strings.HasSuffix(output, "ready\n"); {
		line, err := g.output.ReadString('\n')
		if output += line; err != nil {
			g.t.Fatalf("the generator ended with %v before it was ready: %s", g.process.Wait(), output)
		}
	}
}

func (g *benchGenerator) checkResult(expectedText string) {
	g.t.Helper()
	output, _ := io.ReadAll(g.output)
	if err := g.process.Wait(); err != nil || !strings.Contains(string(output), expectedText) {
		g.t.Errorf("error %v and output %s, expected exit code 0 and %q", err, output, expectedText)
	}
}

func TestBenchRefusesAStartTimeThatHasPassed(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, "TZ=UTC")
	startDevCluster(runner, "--nodes 1 --groups 2")
	runner.writeFile("short.yaml", "duration: 1s"+benchPopulations)
	for _, startTime := range []string{"1000000000", "2001-09-09T01:46:40Z"} {
		runner.checkCommand("bench short.yaml --cluster-file cluster --start-at "+startTime, "", exitFailure, "the start time 2001-09-09T01:46:40Z passed")
	}
}

func TestBenchMergesShardsOfARunningCluster(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	startDevCluster(runner, "--nodes 1 --groups 2")
	runner.writeFile("shared.yaml", "duration: 1s"+benchPopulations+"expect: {min_goodput: {payments: 100000/s}}")
	generators := []*benchGenerator{startBenchGenerator(runner, 0), startBenchGenerator(runner, 1)}
	for _, generator := range generators {
		generator.waitUntilReady()
	}
	startTime := time.Now().Add(2 * time.Second)
	for _, generator := range generators {
		_, err := fmt.Fprintln(generator.input, startTime.Format(time.RFC3339Nano))
		runner.requireNoError(err)
	}
	for _, generator := range generators {
		generator.checkResult("NOT SCORED")
	}
	runner.checkCommand("bench merge 0.json 1.json --json merged.json", "", exitFailure, "FAIL  min_goodput of payments")
	getCount := func(name string) uint64 { return loadBenchReport(runner, name).Populations["payments"].Acknowledged }
	if actual, expected := getCount("merged.json"), getCount("0.json")+getCount("1.json"); actual != expected || actual == 0 {
		t.Errorf("merged acknowledgments = %d, expected %d", actual, expected)
	}
	if tenants := runner.checkCommand("tenant list", "", 0, ""); strings.Contains(tenants, "bench-") {
		t.Errorf("tenants after the run = %s, expected none", tenants)
	}
}

func TestBenchMergesItsOwnGeneratorsAndCountsLeaderChanges(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	runner.writeFile("generators.yaml", `duration: 4s
generators: 2
populations:
  - {name: first, tenants: 2, rate: 50, record_bytes: 200, shards: [0], retry: {timeout: 1s, attempts: 5}}
  - {name: second, tenants: 2, rate: 50, record_bytes: 200, shards: [1], retry: {timeout: 1s, attempts: 5}, tokens: per_tenant}
faults: [{at: 500ms, duration: 2s, kind: kill, target: "leader_of:1"}]
expect: {min_leader_changes: 1}`)
	runner.checkCommand("bench generators.yaml --data-dir data --json report.json", "", 0, "PASSED")
	if actual := loadBenchReport(runner, "report.json").Populations; actual["first"].Acknowledged == 0 || actual["second"].Acknowledged == 0 {
		t.Errorf("the generators have %d and %d acknowledgments, expected some for each", actual["first"].Acknowledged, actual["second"].Acknowledged)
	}
}

func TestBenchRejectsInvalidArguments(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, "FAIRLOG_TOKEN=unused")
	runner.writeFile("kill.yaml", "duration: 1s"+benchPopulations+`faults: [{at: 0s, kind: kill, target: "node:1"}]`)
	runner.writeFile("unknown.yaml", "duration: 1s\nspeed: 3\n")
	node, _ := startMockCluster(t, mocknode.Options{})
	for commandLine, expectedText := range map[string]string{
		"bench unknown.yaml":                                `line 2: unknown key "speed"`,
		"bench kill.yaml --scale 0":                         "scale is 0",
		"bench kill.yaml --shard-count 2":                   "need --endpoints",
		"bench kill.yaml --start-at noon":                   "expected RFC 3339",
		"bench kill.yaml --json absent/report.json":         "absent/report.json",
		"bench kill.yaml --endpoints " + node.Address:       "--external-faults",
		"bench kill.yaml --tls --endpoints " + node.Address: "--tls applies only",
	} {
		runner.checkCommand(commandLine, "", exitUsage, expectedText)
	}
}
