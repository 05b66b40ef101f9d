package bench

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// tenant is one tenant of this generator.
type tenant struct {
	name      string
	index     uint32 // In generator.tenants.
	groupID   uint32
	owner     *workload.Population // Has the tenant's settings.
	activity  *groupActivity
	retention workload.Retention
	// largeRecordBytes exceeds the mean record size of every population that writes to the tenant.
	largeRecordBytes uint64
	// hasLastAckReader says that a population reads from last_ack or last_key, so that writers maintain lastAck.
	hasLastAckReader bool
	streams          streamVersions

	mutex          sync.Mutex
	lastAck        acknowledgedAppend
	observedRanges []*observedRange
}

// acknowledgedAppend identifies a stored append. Its zero value is none.
type acknowledgedAppend struct {
	key         string
	offset      uint64
	recordCount uint32
}

func (t *tenant) updateLastAck(ack acknowledgedAppend) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if ack.offset >= t.lastAck.offset {
		t.lastAck = ack
	}
}

func (t *tenant) getLastAck() acknowledgedAppend {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastAck
}

// member is a tenant's state within one population.
type member struct {
	*tenant
	rate       float64     // Of an open loop.
	clients    []logClient // Set if the population's senders have no client of their own.
	latencies  *report.Histogram
	readOffset atomic.Uint64 // The next page of a population that reads from start.
}

// population is this generator's part of a workload population, and records its results.
type population struct {
	*workload.Population
	workload *workload.Workload
	records  *recordSource // nil for a read population.
	members  []member
	tails    []*tail
	// shardIndex and shardCount are this generator's position among those that carry the population.
	shardIndex, shardCount int
	// cumulativeRates has, for each member, the sum of the open-loop rates up to and including its own.
	cumulativeRates []float64
	// guideTable has, for each of its equal parts of the total rate, the first member in that part.
	guideTable  []uint32
	measurement *report.PopulationMeasurement

	_                 cpu.CacheLinePad // Senders read the fields above, and the collector writes those below.
	acknowledgedCount atomic.Uint64    // Without the warmup.
	failedCount       atomic.Uint64    // The warmup included.
	reasonMutex       sync.Mutex       // Protects the maps of measurement.Outcomes.
}

// getRate returns this generator's part of the open-loop rate.
func (p *population) getRate() float64 { return p.cumulativeRates[len(p.cumulativeRates)-1] }

func (p *population) buildGuideTable() {
	p.guideTable = make([]uint32, len(p.members))
	for part := range p.guideTable {
		index, _ := slices.BinarySearch(p.cumulativeRates, float64(part)/float64(len(p.guideTable))*p.getRate())
		p.guideTable[part] = uint32(index)
	}
}

// drawMember draws a member in proportion to its rate, in constant expected time.
func (p *population) drawMember(random *rand.Rand) *member {
	if p.Skew == nil {
		return &p.members[random.IntN(len(p.members))]
	}
	fraction := random.Float64()
	index := p.guideTable[int(fraction*float64(len(p.guideTable)))]
	for p.cumulativeRates[index] < fraction*p.getRate() {
		index++
	}
	return &p.members[index]
}

// isScored reports whether an operation that ends at instant counts as goodput. A backlog that drains after an
// active window does not, because goodput is divided by the active time.
func (p *population) isScored(instant time.Duration) bool {
	return instant >= p.workload.Warmup && p.Active.Contains(instant)
}

func (p *population) countReadRecords(end time.Duration, recordCount int) {
	if p.isScored(end) {
		atomic.AddUint64(&p.measurement.ReadRecordCount, uint64(recordCount))
	}
}

func (p *population) recordSuccess(m *member, scheduled, end time.Duration, payloadBytes int) {
	p.recordLatency(m, scheduled, end, end-scheduled)
	if scheduled >= p.workload.Warmup {
		p.acknowledgedCount.Add(1)
	}
	if end >= p.workload.Duration {
		return
	}
	goodput := report.Throughput{Count: 1, Bytes: uint64(payloadBytes)}
	p.measurement.Seconds[end/time.Second].Goodput.Add(goodput)
	if p.isScored(end) {
		p.measurement.Goodput.Add(goodput)
	}
	if recovery := p.workload.Expect.Recovery; recovery != nil && recovery.Population == p.Name {
		if recovery.Before.Contains(end) {
			p.measurement.RecoveryBefore.Add(goodput)
		}
		if recovery.After.Contains(end) {
			p.measurement.RecoveryAfter.Add(goodput)
		}
	}
}

// recordFailure records an operation that ended with failure, or that was never sent if failure is nil.
func (p *population) recordFailure(m *member, scheduled, end time.Duration, failure *fairlogv1.Failure) {
	p.recordLatency(m, scheduled, end, report.Infinite)
	p.failedCount.Add(1)
	if scheduled < p.workload.Warmup {
		return
	}
	p.reasonMutex.Lock()
	defer p.reasonMutex.Unlock()
	outcomes := &p.measurement.Outcomes
	switch {
	case failure == nil:
		outcomes.Unsent++
	case failure.GetOutcome() == fairlogv1.Outcome_NOT_STORED:
		outcomes.Refused++
		outcomes.RefusalsByReason[failure.GetReason().String()]++
	default:
		outcomes.Unknown++
		outcomes.UnknownsByReason[failure.GetReason().String()]++
	}
}

func (p *population) recordLatency(m *member, scheduled, end, latency time.Duration) {
	p.measurement.Seconds[scheduled/time.Second].Latency.Record(latency)
	if busiest := p.measurement.BusiestTenantSeconds; busiest != nil && p.shardIndex == 0 && m == &p.members[0] {
		busiest[scheduled/time.Second].Record(latency)
	}
	if w := p.workload; w.IsLatencyScored(scheduled) {
		p.measurement.Windows[(scheduled-w.Warmup)/report.WindowDuration].Record(latency)
		m.latencies.Record(latency)
	}
	if p.InShare && p.IsWriter() {
		m.activity.recordWrite(scheduled, end, latency != report.Infinite)
	}
}
