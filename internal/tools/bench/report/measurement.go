package report

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const (
	// WindowDuration is the length of the windows of worst_window_p99. The first starts when the warmup ends.
	WindowDuration = 5 * time.Second
	// minTenantSampleCount is the number of scored operations from which a tenant has its own p99.
	minTenantSampleCount = 300
	measurementVersion   = 1
)

// Measurement is the raw result of one generator. Unlike percentiles, measurements can be merged exactly.
type Measurement struct {
	Version        int       `json:"version"`
	WorkloadSource string    `json:"workload_source"`
	Scale          float64   `json:"scale"`
	ShardIndex     int       `json:"shard_index"`
	ShardCount     int       `json:"shard_count"`
	StartTime      time.Time `json:"start_time"`

	Populations         []*PopulationMeasurement `json:"populations"` // In the workload's order.
	GeneratorLag        Histogram                `json:"generator_lag"`
	GeneratorCPUSeconds float64                  `json:"generator_cpu_seconds"` // In the scored window.
	Phases              PhaseSums                `json:"phases"`
	MaxOutage           Outage                   `json:"max_outage"`
	Verification        Verification             `json:"verification"`
	Failures            []string                 `json:"failures"`

	// Only shard 0 sets these.
	Setup           Setup      `json:"setup"`
	Nodes           []Node     `json:"nodes"`
	Faults          []Fault    `json:"faults"`
	StealPercents   []float64  `json:"steal_percent"`
	IssuedDiskUsage DiskUsage  `json:"disk_issued"`
	DeviceUsage     *DiskUsage `json:"disk_device,omitempty"`
}

// PopulationMeasurement is the raw result of one population. Latencies are filed by scheduled
// time, and throughput by the time of the acknowledgment.
type PopulationMeasurement struct {
	Seconds []SecondMeasurement `json:"seconds"` // The whole run.
	Windows []Histogram         `json:"windows"` // Without the warmup and skip, as are the next two.
	// WorstTenantP99 covers the tenants with at least minTenantSampleCount samples; SmallTenants pools the others.
	WorstTenantP99 Milliseconds `json:"worst_tenant_p99_ms"`
	SmallTenants   Histogram    `json:"small_tenants"`
	// QuietHalf pools the half of the tenants that have the lowest rates.
	QuietHalf Histogram `json:"quiet_half"`
	// BusiestTenantSeconds has the latencies of the first tenant in each second, for an in-share population with pairs.
	BusiestTenantSeconds []Histogram `json:"busiest_tenant_seconds,omitempty"`

	Goodput        Throughput `json:"goodput"` // In the scored window.
	RecoveryBefore Throughput `json:"recovery_before"`
	RecoveryAfter  Throughput `json:"recovery_after"`
	Outcomes       Outcomes   `json:"outcomes"`

	ReadRecordCount uint64         `json:"records_read"`          // In the scored window.
	CatchUps        []Milliseconds `json:"catch_up_ms,omitempty"` // Of a tail, for each active window.
}

// SecondMeasurement is one second of a population.
type SecondMeasurement struct {
	Latency Histogram  `json:"latency"`
	Goodput Throughput `json:"goodput"`
}

// Throughput counts acknowledged operations and their payload. Add is safe for concurrent use.
type Throughput struct {
	Count uint64 `json:"count"`
	Bytes uint64 `json:"bytes"`
}

// Add adds other to t.
func (t *Throughput) Add(other Throughput) {
	atomic.AddUint64(&t.Count, other.Count)
	atomic.AddUint64(&t.Bytes, other.Bytes)
}

// Load returns a copy of t. It is safe during calls of Add.
func (t *Throughput) Load() Throughput {
	return Throughput{Count: atomic.LoadUint64(&t.Count), Bytes: atomic.LoadUint64(&t.Bytes)}
}

// NewMeasurement returns an empty measurement with the dimensions of w.
func NewMeasurement(w *workload.Workload) *Measurement {
	m := &Measurement{Version: measurementVersion, WorkloadSource: w.Source, Scale: w.Scale, ShardCount: 1, Phases: PhaseSums{}}
	for _, p := range w.Populations {
		var catchUps []Milliseconds
		if p.Class == workload.ClassTail {
			catchUps = make([]Milliseconds, len(p.Active))
		}
		secondCount := (w.Duration-1)/time.Second + 1
		var busiestTenantSeconds []Histogram
		if w.Pairs != nil && p.InShare {
			busiestTenantSeconds = make([]Histogram, secondCount)
		}
		m.Populations = append(m.Populations, &PopulationMeasurement{
			BusiestTenantSeconds: busiestTenantSeconds,
			CatchUps:             catchUps,
			Seconds:              make([]SecondMeasurement, secondCount),
			Windows:              make([]Histogram, (w.Duration-w.Warmup-1)/WindowDuration+1),
			Outcomes:             Outcomes{RefusalsByReason: map[string]uint64{}, UnknownsByReason: map[string]uint64{}},
		})
	}
	return m
}

// AddTenant accounts for one tenant's scored latencies.
func (p *PopulationMeasurement) AddTenant(latencies *Histogram) {
	if latencies.GetCount() >= minTenantSampleCount {
		p.WorstTenantP99 = max(p.WorstTenantP99, latencies.GetPercentile(99))
	} else {
		p.SmallTenants.Merge(latencies)
	}
}

func (p *PopulationMeasurement) merge(other *PopulationMeasurement) error {
	if other == nil || len(other.Seconds) != len(p.Seconds) || len(other.Windows) != len(p.Windows) ||
		len(other.BusiestTenantSeconds) != len(p.BusiestTenantSeconds) {
		return errors.New("a population's measurement does not match the workload's duration")
	}
	if len(other.CatchUps) != len(p.CatchUps) {
		return errors.New("a population's measurement does not match the workload's active windows")
	}
	for index, catchUp := range other.CatchUps {
		p.CatchUps[index] = max(p.CatchUps[index], catchUp)
	}
	p.ReadRecordCount += other.ReadRecordCount
	for index := range other.Seconds {
		p.Seconds[index].Latency.Merge(&other.Seconds[index].Latency)
		p.Seconds[index].Goodput.Add(other.Seconds[index].Goodput)
	}
	for index := range other.BusiestTenantSeconds {
		p.BusiestTenantSeconds[index].Merge(&other.BusiestTenantSeconds[index])
	}
	for index := range other.Windows {
		p.Windows[index].Merge(&other.Windows[index])
	}
	p.WorstTenantP99 = max(p.WorstTenantP99, other.WorstTenantP99)
	p.SmallTenants.Merge(&other.SmallTenants)
	p.QuietHalf.Merge(&other.QuietHalf)
	p.Goodput.Add(other.Goodput)
	p.RecoveryBefore.Add(other.RecoveryBefore)
	p.RecoveryAfter.Add(other.RecoveryAfter)
	p.Outcomes.Acknowledged += other.Outcomes.Acknowledged
	p.Outcomes.Refused += other.Outcomes.Refused
	p.Outcomes.Unknown += other.Outcomes.Unknown
	p.Outcomes.Unsent += other.Outcomes.Unsent
	for reason, count := range other.Outcomes.RefusalsByReason {
		p.Outcomes.RefusalsByReason[reason] += count
	}
	for reason, count := range other.Outcomes.UnknownsByReason {
		p.Outcomes.UnknownsByReason[reason] += count
	}
	return nil
}

// Merge combines the reports of all shards of one run, and checks the workload's expect keys.
func Merge(shards []*Report) (*Report, error) {
	for index, shard := range shards {
		if shard.Measurement == nil || shard.Measurement.Version != measurementVersion {
			return nil, fmt.Errorf("report %d has no measurement of version %d: only a run with --shard-count above 1 writes one",
				index+1, measurementVersion)
		}
	}
	shards = slices.SortedFunc(slices.Values(shards), func(a, b *Report) int {
		return a.Measurement.ShardIndex - b.Measurement.ShardIndex
	})
	first := shards[0].Measurement
	w, err := workload.Parse(first.WorkloadSource, first.Scale)
	if err != nil {
		return nil, fmt.Errorf("workload of shard %d: %w", first.ShardIndex, err)
	}
	merged := NewMeasurement(w)
	merged.StartTime, merged.Setup, merged.Nodes, merged.Faults = first.StartTime, first.Setup, first.Nodes, first.Faults
	merged.StealPercents, merged.IssuedDiskUsage = first.StealPercents, first.IssuedDiskUsage
	for index, shard := range shards {
		m := shard.Measurement
		if m.ShardIndex != index || m.ShardCount != len(shards) {
			return nil, fmt.Errorf("found shard %d of %d among %d reports, expected each shard exactly once", m.ShardIndex, m.ShardCount, len(shards))
		}
		if m.WorkloadSource != w.Source || m.Scale != w.Scale || !m.StartTime.Equal(first.StartTime) || len(m.Populations) != len(w.Populations) {
			return nil, fmt.Errorf("shard %d has another workload, scale or start time than shard 0", index)
		}
		for populationIndex, population := range m.Populations {
			if err := merged.Populations[populationIndex].merge(population); err != nil {
				return nil, fmt.Errorf("shard %d: %w", index, err)
			}
		}
		merged.GeneratorLag.Merge(&m.GeneratorLag)
		merged.Phases.merge(m.Phases)
		merged.GeneratorCPUSeconds += m.GeneratorCPUSeconds
		if m.MaxOutage.Duration > merged.MaxOutage.Duration {
			merged.MaxOutage = m.MaxOutage
		}
		merged.Verification.add(m.Verification)
		for _, failure := range m.Failures {
			merged.Failures = append(merged.Failures, fmt.Sprintf("shard %d: %s", index, failure))
		}
	}
	return Build(w, merged), nil
}
