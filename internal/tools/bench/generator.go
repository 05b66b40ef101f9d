package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// maxDrainDuration bounds the wait for operations in flight after the load ends. Those that remain are canceled.
const maxDrainDuration = 2 * time.Minute

// logClient is the part of the SDK that the load and the verification use.
type logClient interface {
	AppendAsync(ctx context.Context, request client.AppendRequest, done func(client.AppendResult, error))
	Read(ctx context.Context, request client.ReadRequest) (client.ReadResult, error)
	Tail(ctx context.Context, request client.TailRequest, handle func(client.TailBatch) error) error
	ResolveKey(ctx context.Context, request client.KeyRequest) (client.KeyResult, error)
	LookupKey(ctx context.Context, request client.KeyRequest) (client.KeyResult, error)
	Close() error
}

// generator offers one shard of a workload's load, and records every operation.
type generator struct {
	workload     *workload.Workload
	sendInterval time.Duration
	clock        clock
	pool         payloadPool
	tenants      []*tenant
	populations  []*population // Those with tenants in this shard.
	senders      []*sender
	clients      []logClient
	closeClients func()
	activities   map[uint32]*groupActivity // By group ID.
	measurement  *report.Measurement
	failures     failureList
	traces       *traceRecorder
	// acknowledgedOffsets has, by tenant index, 1 plus the first offset of the highest acknowledged append, or 0.
	// It is apart from the tenants, whose cache lines the senders read.
	acknowledgedOffsets []atomic.Uint64
}

var unsafeNameCharacters = regexp.MustCompile(`[^A-Za-z0-9_-]+`)

// newGenerator plans the tenants of one shard: those whose index in their population is ShardIndex
// modulo ShardCount. Each tenant's rate is the same as without shards.
func newGenerator(w *workload.Workload, options Options, tenantPrefix string) *generator {
	g := &generator{
		workload:     w,
		sendInterval: options.SendInterval,
		pool:         getPayloadPool(),
		activities:   map[uint32]*groupActivity{},
		measurement:  report.NewMeasurement(w),
		traces:       newTraceRecorder(options.Traces),
	}
	g.measurement.ShardIndex, g.measurement.ShardCount = options.ShardIndex, options.ShardCount
	g.closeClients = sync.OnceFunc(func() {
		for _, c := range g.clients {
			_ = c.Close()
		}
	})
	tenantsByOwner := map[string][]*tenant{}
	for populationIndex, spec := range w.Populations {
		label := unsafeNameCharacters.ReplaceAllString(spec.Name, "_")
		shardIndex, shardCount := spec.GetShard(options.ShardIndex, options.ShardCount)
		for index := shardIndex; spec.SameTenantsAs == "" && index < spec.Tenants; index += shardCount {
			t := &tenant{
				name:      fmt.Sprintf("%sp%d-%.64s-%d", tenantPrefix, populationIndex+1, label, index+1),
				index:     uint32(len(g.tenants)),
				owner:     spec,
				retention: *spec.Retention,
			}
			g.tenants = append(g.tenants, t)
			tenantsByOwner[spec.Name] = append(tenantsByOwner[spec.Name], t)
		}
	}
	g.acknowledgedOffsets = make([]atomic.Uint64, len(g.tenants))
	for index, spec := range w.Populations {
		tenants := tenantsByOwner[cmp.Or(spec.SameTenantsAs, spec.Name)]
		if shardIndex, _ := spec.GetShard(options.ShardIndex, options.ShardCount); shardIndex < spec.Tenants {
			g.addPopulation(spec, tenants, g.measurement.Populations[index])
		}
	}
	return g
}

func (g *generator) addPopulation(spec *workload.Population, tenants []*tenant, measurement *report.PopulationMeasurement) {
	p := &population{Population: spec, workload: g.workload, measurement: measurement}
	p.shardIndex, p.shardCount = spec.GetShard(g.measurement.ShardIndex, g.measurement.ShardCount)
	if spec.IsWriter() {
		p.records = newRecordSource(g.pool, *spec.RecordBytes, spec.RecordsPerAppend)
	}
	var totalShare, cumulativeRate float64
	for index := range spec.Tenants {
		totalShare += spec.GetTenantShare(index)
	}
	for index := p.shardIndex; index < spec.Tenants; index += p.shardCount {
		t := tenants[len(p.members)]
		t.hasLastAckReader = t.hasLastAckReader || spec.Class == workload.ClassRead && spec.Read.From != workload.ReadFromStart
		if size := spec.RecordBytes; size != nil {
			t.largeRecordBytes = max(t.largeRecordBytes, uint64(min(float64(size.Median)*math.Exp(4*size.Sigma), fairlogv1.MaxPayloadBytes)))
		}
		rate := spec.Rate * spec.GetTenantShare(index) / totalShare
		p.members = append(p.members, member{tenant: t, rate: rate, latencies: report.NewResidentHistogram()})
		cumulativeRate += rate
		p.cumulativeRates = append(p.cumulativeRates, cumulativeRate)
	}
	p.buildGuideTable()
	g.populations = append(g.populations, p)
}

// setGroup records the group in which the cluster created t.
func (g *generator) setGroup(t *tenant, groupID uint32) {
	if g.activities[groupID] == nil {
		g.activities[groupID] = newGroupActivity(groupID, g.workload.Duration+maxDrainDuration)
	}
	t.groupID, t.activity = groupID, g.activities[groupID]
}

// generateLoad offers the load from the clock's start, and returns when every operation has its outcome.
func (g *generator) generateLoad(ctx context.Context) {
	readContext, cancelReads := context.WithCancel(ctx)
	defer cancelReads()
	// Appends have no cancelable context, which would cost a registration for each. Closing their clients ends them.
	defer context.AfterFunc(readContext, g.closeClients)()
	drainTimer := time.AfterFunc(g.workload.Duration+maxDrainDuration-g.clock.getElapsed(), cancelReads)
	defer drainTimer.Stop()
	defer g.startCollectors()()
	var senders sync.WaitGroup
	for _, s := range g.senders {
		senders.Go(func() { s.run(readContext) })
	}
	for _, p := range g.populations {
		if p.Class == workload.ClassTail {
			senders.Go(func() { g.runTails(readContext, p) })
		}
	}
	senders.Wait()
	g.closeClients()
}

// finishMeasurement adds the figures that are derived from the whole run.
func (g *generator) finishMeasurement() {
	m := g.measurement
	for _, s := range g.senders {
		m.GeneratorLag.Merge(&s.lag)
	}
	for _, p := range g.populations {
		p.measurement.Outcomes.Acknowledged = p.acknowledgedCount.Load()
		for index := range p.members {
			p.measurement.AddTenant(p.members[index].latencies)
			if index >= len(p.members)/2 { // The members are sorted by descending rate.
				p.measurement.QuietHalf.Merge(p.members[index].latencies)
			}
		}
	}
	for _, activity := range g.activities {
		if outage := activity.findLongestOutage(g.workload.Warmup); outage.Duration > m.MaxOutage.Duration {
			m.MaxOutage = outage
		}
	}
	if err := g.traces.flush(); err != nil {
		g.failures.addf("write the traces: %v", err)
	}
	m.Failures = g.failures.getMessages()
}
