// Package sim runs a cluster of production nodes on a simulated clock, network and disk, injects
// faults, and checks the product's guarantees. A seed determines every event of a run.
//
// The nodes report each entry that they apply. Those reports build a model of every tenant's log,
// against which each answer to a client is checked when the engine gives it. See docs/testing.md.
package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// epochNanoseconds is the true wall clock at the start of a run: 2026-01-01T00:00:00Z.
const epochNanoseconds = 1767225600 * int64(time.Second)

// Violation is a failed check, or a panic of the code under test.
type Violation struct {
	Check   Check
	Time    time.Duration
	Message string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s check at %v: %s", v.Check, v.Time, v.Message)
}

// Check names a checker.
type Check string

// The checkers.
const (
	checkDurability  Check = "durability"
	checkOrder       Check = "total-order"
	checkIssueOrder  Check = "issue-order"
	checkIdempotency Check = "idempotency"
	checkRead        Check = "read"
	checkRefusal     Check = "refusal"
	checkResolution  Check = "resolution"
	checkCredit      Check = "credit"
	checkMemory      Check = "memory"
	checkRaft        Check = "raft"
	checkRetention   Check = "retention"
	checkCallback    Check = "callback"
	checkReplicas    Check = "equal-replicas"
	checkCapture     Check = "capture"
	checkProgress    Check = "progress"
	checkRecovery    Check = "recovery"
	checkOwnership   Check = "ownership"
	checkPanic       Check = "panic"
)

// Result describes a run.
type Result struct {
	// Fingerprint is a hash of every peer frame and client answer, with their times.
	Fingerprint uint64
	// Counts has the number of each fault, outcome and node event, by name.
	Counts map[string]int
}

// Run simulates seed, and returns a *Violation if a check fails. trace, which may be nil, receives
// the faults and the nodes' logs.
func Run(seed uint64, trace io.Writer) (Result, error) {
	random := newRandom(seed)
	s := newSimulation(random, drawSettings(random), trace)
	s.settings.shardCounts = drawShardCounts(seed)
	if seed%archiveSeedPeriod == 0 {
		s.settings.archive = drawArchiveOptions(random)
		s.settings.losesObjects = seed%lossSeedPeriod == 0
	}
	s.settings.hasStreams = seed%5 < 2
	s.settings.hasConsumers = seed%7 < 3
	err := s.runScenario(s.runRandomScenario)
	return Result{Fingerprint: s.fingerprint.Sum64(), Counts: s.counts}, err
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0x666169726c6f67)) }

// simulation is one run. It uses one thread at a time.
type simulation struct {
	// omitsAllowSingleVoter is set if the operator recovers without --allow-single-voter.
	omitsAllowSingleVoter bool
	// recoversBesideDownNodes is set if the metadata group is rebuilt as by c141ecf, which does not wait for the other
	// nodes. Such a recovery can precede an upgrade, or run during one.
	recoversBesideDownNodes bool

	scheduler
	random      *rand.Rand
	settings    settings
	trace       io.Writer
	fingerprint *xxhash.Digest
	counts      map[string]int

	maxShardCount int // Of all boots so far.

	idleTime time.Duration // Skipped by every clock, but not by now.
	machines []*machine    // Indexed by node ID - 1.
	network  network
	bucket   bucket
	jobs     jobPool
	metadata *metadata.State // The newest of any node.
	model    model
	workload workload
	injector injector

	firstMetadata *metadatapb.Cluster
}

func newSimulation(random *rand.Rand, settings settings, trace io.Writer) *simulation {
	settings.hasStreams = settings.hasStreams || forcesStreams
	settings.hasConsumers = settings.hasConsumers || forcesConsumers
	return &simulation{
		random: random, settings: settings, trace: trace, fingerprint: xxhash.New(), counts: map[string]int{},
		metadata: metadata.NewState(), model: newModel(), network: network{links: map[[2]uint32]*link{}},
	}
}

// runScenario starts the cluster, runs scenario, and returns the first violation.
func (s *simulation) runScenario(scenario func()) (err error) {
	defer s.jobs.stopWorkers()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			err = cause
		default:
			err = &Violation{Check: checkPanic, Time: s.now, Message: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	s.startCluster()
	scenario()
	return nil
}

func (s *simulation) startCluster() {
	spec := metadata.Spec{GroupCount: s.settings.groupCount}
	for index := range s.settings.nodeCount {
		m := s.addMachine(zones[index%len(zones)])
		address := m.getAddress()
		spec.Nodes = append(spec.Nodes, metadata.NodeSpec{ID: m.id, Zone: m.zone, PeerAddress: address, GRPCAddress: address, HTTPAddress: address})
	}
	cluster, err := metadata.NewCluster(spec)
	mustSucceed(err)
	s.metadata.Restore(cluster)
	s.firstMetadata = cluster
	for _, m := range s.machines {
		m.initializeDirectory()
		m.keepBackup()
		s.after(s.drawDuration(0, 100*time.Millisecond), m.startProcess)
	}
	s.repeat(auditPeriod, s.checkBounds)
	if s.hasArchive() {
		s.repeat(archiveAuditPeriod, s.auditArchive)
	}
}

func (s *simulation) runRandomScenario() {
	for range s.settings.tenantCount {
		s.createTenant(s.drawTenantRequest())
	}
	s.startWorkload()
	s.injectFaults(s.settings.faultTime)
	s.finishRun()
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// fail ends the run with a violation.
func (s *simulation) fail(check Check, format string, arguments ...any) {
	panic(&Violation{Check: check, Time: s.now, Message: fmt.Sprintf(format, arguments...)})
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// recordEvent counts an event, and traces it with the node that it concerns, or 0.
func (s *simulation) recordEvent(name string, nodeID uint32) {
	s.counts[name]++
	s.writeTrace("node %d: * %s", nodeID, name)
}

func (s *simulation) addToFingerprint(value uint64) {
	var buffer [16]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(s.now))
	binary.LittleEndian.PutUint64(buffer[8:], value)
	_, _ = s.fingerprint.Write(buffer[:])
}

// getWallTime returns the true wall clock, which clients use.
func (s *simulation) getWallTime() int64 { return epochNanoseconds + int64(s.now+s.idleTime) }

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration returns a uniform duration in [low, high].
func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
