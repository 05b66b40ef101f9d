package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

var (
	isTracing        = flag.Bool("trace-simulation", false, "print the events of scripted simulations")
	scriptShardCount = flag.Int("script-shards", 1, "number of shards of each node in scripted simulations")
	scriptSeed       = flag.Uint64("script-seed", 1, "seed of scripted simulations")
)

func getTraceWriter() io.Writer {
	if *isTracing {
		return os.Stdout
	}
	return nil
}

const (
	// checkScript is the check of a script's own assertions.
	checkScript   Check = "script"
	scriptGroupID       = 1
	stepTimeout         = 20 * time.Second
)

// script is a simulation with one tenant, whose group is led by a and followed by b and c. All
// checkers run during a script, and finishRun follows it.
type script struct {
	*simulation
	t       *testing.T
	tenant  *tenant
	a, b, c *machine
	// latencyBugSlug, if set, makes a miss of expectLatency an expected failure.
	latencyBugSlug string
}

func makeScriptSettings() settings {
	return settings{
		nodeCount: 3, groupCount: 1,
		storage:      storage.Options{SegmentBytes: 1 << 20, CheckpointInterval: time.Second},
		networkDelay: 250 * time.Microsecond, linkBandwidth: 1e9, syncTime: time.Millisecond, diskBandwidth: 200e6,
		requestInterval: 10 * time.Millisecond,
	}
}

func runScript(t *testing.T, body func(s *script)) { runScriptWith(t, makeScriptSettings(), body) }

func runScriptWith(t *testing.T, sizes settings, body func(s *script)) {
	t.Helper()
	runSeededScript(t, sizes, *scriptSeed, body)
}

func runSeededScript(t *testing.T, sizes settings, seed uint64, body func(s *script)) {
	t.Helper()
	runSeededBareScript(t, sizes, seed, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(3)
		s.waitForRest()
		s.a = s.waitForLeader()
		followers := slices.DeleteFunc(s.listMachines()[:3], func(m *machine) bool { return m == s.a })
		s.b, s.c = followers[0], followers[1]
		body(s)
	})
}

// runBareScript runs body before any node has started, and sets none of tenant, a, b and c.
func runBareScript(t *testing.T, sizes settings, body func(s *script)) {
	t.Helper()
	runSeededBareScript(t, sizes, *scriptSeed, body)
}

func runSeededBareScript(t *testing.T, sizes settings, seed uint64, body func(s *script)) {
	t.Helper()
	t.Parallel()
	s := &script{simulation: newSimulation(newRandom(seed), sizes, getTraceWriter()), t: t}
	if sizes.shardCounts == nil {
		s.settings.shardCounts = []int{*scriptShardCount}
	}
	if err := s.runScenario(func() {
		body(s)
		s.finishRun()
	}); err != nil {
		t.Fatal(err)
	}
}

func (s *script) assertTrue(condition bool, format string, arguments ...any) {
	if !condition {
		s.fail(checkScript, format, arguments...)
	}
}

// waitFor advances the simulation until isTrue, in steps of a millisecond.
func (s *script) waitFor(description string, isTrue func() bool) {
	for deadline := s.now + stepTimeout; !isTrue(); s.advance(time.Millisecond) {
		if s.now >= deadline {
			s.fail(checkScript, "timeout while waiting for %s\n%s", description, s.describeCluster())
		}
	}
}

func (s *script) addTenant(request *fairlogv1.CreateTenantRequest) *tenant {
	count := len(s.model.tenants)
	request.GroupId = cmp.Or(request.GroupId, scriptGroupID)
	s.createTenant(request)
	s.waitFor("the tenant", func() bool { return len(s.model.tenants) > count })
	return s.model.tenants[count]
}

// waitForLeader returns the group's leader, once that is none of excluded.
func (s *script) waitForLeader(excluded ...*machine) (leader *machine) {
	s.waitFor("a leader", func() bool {
		leader = s.findLeader(scriptGroupID)
		return leader != nil && !slices.Contains(excluded, leader)
	})
	return leader
}

func (s *script) moveLeader(successor *machine) {
	s.waitFor("the transfer", func() bool {
		leader := s.findLeader(scriptGroupID)
		if leader != nil && leader != successor {
			s.transferLeader(leader, scriptGroupID, successor.id)
		}
		return leader == successor
	})
}

func (m *machine) getReplicaReport() *fairlogv1.ReplicaReport {
	for _, report := range m.process.engine.GetReport().Replicas {
		if report.GroupId == scriptGroupID {
			return report
		}
	}
	return &fairlogv1.ReplicaReport{}
}

// dropMessages loses the frames from m that hold a Raft message of messageType.
func (s *script) dropMessages(m *machine, messageType raftpb.MessageType) {
	for _, other := range s.machines {
		s.getLink(m.id, other.id).dropsFrame = func(_ transport.Class, frame []byte) (isDropped bool) {
			visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) { isDropped = isDropped || message.Type == messageType })
			return isDropped
		}
	}
}

func (s *script) newPayment() *write { return s.newWrite(s.tenant, 1, 1000) }

// store retries w until it is stored.
func (s *script) store(w *write) {
	isDone := false
	s.storeWrite(w, func() { isDone = true })
	s.waitFor("a stored write", func() bool { return isDone })
	s.assertTrue(w.key.stored != nil, "key %s was abandoned", w.key.name)
}

func (s *script) appendRecords(count int) {
	for range count {
		s.store(s.newPayment())
	}
}

// answer is the eventual result of a request to one node.
type answer struct {
	script  *script
	isDone  bool
	failure *fairlogv1.Failure
}

func (a *answer) setResult(failure *fairlogv1.Failure) { a.isDone, a.failure = true, failure }

// expectReason waits for the answer, and checks its reason. REASON_UNSPECIFIED stands for success.
func (a *answer) expectReason(expected ...fairlogv1.Reason) {
	a.script.waitFor("an answer", func() bool { return a.isDone })
	a.script.assertTrue(slices.Contains(expected, a.failure.GetReason()), "failure = %v, expected one of the reasons %v", a.failure, expected)
}

func (a *answer) expectSuccess() { a.expectReason(fairlogv1.Reason_REASON_UNSPECIFIED) }

func routeTo(m *machine) route { return route{machine: m, timeout: stepTimeout / 2} }

func (s *script) submit(r route, w *write, options attemptOptions) *answer {
	result := &answer{script: s}
	s.sendAttempt(r, w, options, result.setResult)
	return result
}

func (s *script) submitTo(m *machine, w *write) *answer {
	return s.submit(routeTo(m), w, attemptOptions{})
}

func (s *script) readFrom(m *machine, request nodeapi.ReadRequest) *answer {
	result := &answer{script: s}
	s.sendRead(routeTo(m), s.tenant, request, func(_ nodeapi.ReadResult, failure *fairlogv1.Failure) { result.setResult(failure) })
	return result
}

func (s *script) trimAt(m *machine, offset uint64) *answer {
	result := &answer{script: s}
	s.sendTrim(routeTo(m), s.tenant, offset, result.setResult)
	return result
}

// load is a stream of writes of one tenant.
type load struct {
	isStopped   bool
	sentCount   int
	storedBytes int
	latencies   []time.Duration // From the first attempt to the final answer.
}

func (s *script) sendLoadWrite(l *load, w *write, done func()) {
	startedAt := s.now
	l.sentCount, s.workload.activeCount = l.sentCount+1, s.workload.activeCount+1
	s.storeWrite(w, func() {
		s.workload.activeCount--
		l.storedBytes, l.latencies = l.storedBytes+w.bodyBytes, append(l.latencies, s.now-startedAt)
		done()
	})
}

// startPayments sends a payment in each interval, whatever the answers, until finishRun.
func (s *script) startPayments(interval time.Duration) *load {
	l := &load{}
	s.workload.isRunning = true
	s.repeat(interval, func() {
		if s.workload.isRunning && !l.isStopped {
			s.sendLoadWrite(l, s.newPayment(), func() {})
		}
	})
	return l
}

// startWriters keeps writerCount writes of a new tenant in flight, until finishRun.
func (s *script) startWriters(writerCount, recordCount, recordBytes int) *load {
	return s.startGroupWriters(scriptGroupID, writerCount, recordCount, recordBytes)
}

func (s *script) startGroupWriters(groupID uint32, writerCount, recordCount, recordBytes int) *load {
	return s.startWeightedWriters(groupID, 0, writerCount, recordCount, recordBytes)
}

func (s *script) startWeightedWriters(groupID, weight uint32, writerCount, recordCount, recordBytes int) *load {
	l, t := &load{}, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID, Weight: weight, RetentionBytes: 4 << 20})
	s.workload.isRunning = true
	var sendNext func()
	sendNext = func() {
		if s.workload.isRunning && !l.isStopped {
			s.sendLoadWrite(l, s.newWrite(t, recordCount, recordBytes), sendNext)
		}
	}
	for range writerCount {
		sendNext()
	}
	return l
}

func (s *script) startImports(importCount int) *load { return s.startWriters(importCount, 16, 64<<10) }

// runMeasured advances the simulation, and returns the most that any node has held.
func (s *script) runMeasured(duration time.Duration) (peak shard.Audit) {
	for end := s.now + duration; s.now < end; s.advance(5 * time.Millisecond) {
		for _, m := range s.listMachines() {
			if m.process.isServing() {
				audit := m.process.engine.Audit()
				peak.QueuedBytes, peak.UnappliedBytes = max(peak.QueuedBytes, audit.QueuedBytes), max(peak.UnappliedBytes, audit.UnappliedBytes)
				peak.UnsyncedBytes, peak.InFlightBytes = max(peak.UnsyncedBytes, audit.UnsyncedBytes), max(peak.InFlightBytes, audit.InFlightBytes)
			}
		}
	}
	return peak
}

func (s *script) assertLatency(condition bool, format string, arguments ...any) {
	if s.latencyBugSlug != "" {
		knownissue.ExpectFailure(s.t, s.latencyBugSlug, !condition, format, arguments...)
	}
	s.assertTrue(condition, format, arguments...)
}

// expectLatency runs for duration, and checks the promised p99 and the rate of payments in each second.
func (s *script) expectLatency(payments *load, duration time.Duration) {
	const maxP99 = 20 * time.Millisecond
	var worstP99 time.Duration
	for end := s.now + duration; s.now < end; {
		payments.latencies, payments.sentCount = nil, 0
		s.advance(time.Second)
		latencies := slices.Sorted(slices.Values(payments.latencies))
		s.assertLatency(len(latencies)*100 >= payments.sentCount*97, "%d of %d payments were answered within their second", len(latencies), payments.sentCount)
		worstP99 = max(worstP99, latencies[len(latencies)*99/100])
		s.assertLatency(worstP99 < maxP99, "p99 = %v, expected less than %v", worstP99, maxP99)
	}
	s.t.Logf("worst p99 of a second = %v", worstP99)
}

// getIndexDirectory returns the directory of an index of the shard that has scriptGroupID. name is that of the first shard.
func (m *machine) getIndexDirectory(name string) string {
	if shardIndex := scriptGroupID % m.getShardCount(); shardIndex > 0 {
		return fmt.Sprintf("%s/%s-%d", dataDirectory, name, shardIndex)
	}
	return dataDirectory + "/" + name
}
