// Package workload parses and validates the workload files of `fairlog bench`.
// docs/benchmarking.md specifies the format.
package workload

import (
	"math"
	"slices"
	"time"
)

// Population classes.
const (
	ClassPoint = "point"
	ClassBulk  = "bulk"
	ClassRead  = "read"
	ClassTail  = "tail"
)

// Values of Population.Tokens.
const (
	TokensShared    = "shared"
	TokensPerTenant = "per_tenant"
)

// Values of Population.Protocol.
const (
	ProtocolSDK  = "sdk"
	ProtocolGRPC = "grpc"
	ProtocolHTTP = "http"
)

// Values of Population.Keys.
const (
	KeysRandom  = "random"
	KeysOrdered = "ordered"
)

// Values of Read.From.
const (
	ReadFromStart   = "start"
	ReadFromLastAck = "last_ack"
	ReadFromLastKey = "last_key"
)

// Fault kinds.
const (
	FaultFsyncDelay    = "fsync_delay"
	FaultFsyncStall    = "fsync_stall"
	FaultDiskStall     = "disk_stall"
	FaultDiskBandwidth = "disk_bandwidth"
	FaultKill          = "kill"
	FaultPause         = "pause"
	FaultPartition     = "partition"
	FaultWipe          = "wipe"
)

// Workload is a validated workload file with its defaults applied. Times are relative to the start of the load.
type Workload struct {
	Name        string        `yaml:"name"`
	Seed        int64         `yaml:"seed"`
	Duration    time.Duration `yaml:"duration"` // Includes Warmup.
	Warmup      time.Duration `yaml:"warmup"`
	Cluster     Cluster       `yaml:"cluster"`
	Generators  int           `yaml:"generators"` // The processes that share the load on a local cluster.
	Populations []*Population `yaml:"populations"`
	Faults      []*Fault      `yaml:"faults"`
	Expect      Expect        `yaml:"expect"`
	Pairs       *Pairs        `yaml:"pairs"`
	// Variants has the overrides of each variant, which Load applies to Source.
	Variants map[string]map[string]any `yaml:"variants"`

	// Source and Scale are the arguments of Parse.
	Source string  `yaml:"-"`
	Scale  float64 `yaml:"-"`
}

// Cluster is the cluster that the workload runs on.
type Cluster struct {
	Nodes         int           `yaml:"nodes"`
	Zones         int           `yaml:"zones"`
	Groups        int           `yaml:"groups"`
	ZoneRTT       time.Duration `yaml:"zone_rtt"`
	RetentionAge  time.Duration `yaml:"retention_age"`
	Disk          Disk          `yaml:"disk"`
	PointCapacity ByteRate      `yaml:"point_capacity"` // 0 is the server's default.
	NodeArguments []string      `yaml:"node_arguments"` // Of `fairlog serve`.
}

// Disk is the modelled disk of each node.
type Disk struct {
	FsyncLatency   time.Duration `yaml:"fsync_latency"`
	Bandwidth      ByteRate      `yaml:"bandwidth"`
	IOPS           uint32        `yaml:"iops"`
	RefillInterval time.Duration `yaml:"refill_interval"`
}

// Population is a set of tenants and the load that they offer.
type Population struct {
	Name             string         `yaml:"name"`
	Tenants          int            `yaml:"tenants"`
	Weight           int            `yaml:"weight"`
	ReservedRate     ByteRate       `yaml:"reserved_rate"`
	LimitRate        ByteRate       `yaml:"limit_rate"`
	OnNode           uint32         `yaml:"on_node"`         // If not 0, the tenants are created in this node's groups.
	Retention        *Retention     `yaml:"retention"`       // Not nil after Parse.
	SameTenantsAs    string         `yaml:"same_tenants_as"` // After Parse: the population that creates the tenants.
	Class            string         `yaml:"class"`
	Rate             float64        `yaml:"rate"`
	Ramp             time.Duration  `yaml:"ramp"` // The time in which an open loop rises from 0 to Rate.
	Concurrency      int            `yaml:"concurrency"`
	MaxAppends       uint64         `yaml:"max_appends"` // Ends a closed loop early. 0 is no limit.
	Skew             *Skew          `yaml:"skew"`
	Arrival          Arrival        `yaml:"arrival"`
	RecordBytes      *RecordSize    `yaml:"record_bytes"`
	RecordsPerAppend int            `yaml:"records_per_append"`
	Keys             string         `yaml:"keys"`
	SyntheticKeys    *SyntheticKeys `yaml:"synthetic_keys"`
	Streams          int            `yaml:"streams"` // Of each tenant. Each record goes to one, and expects its version.
	Clients          int            `yaml:"clients"`
	Tokens           string         `yaml:"tokens"`
	Protocol         string         `yaml:"protocol"`
	Active           Windows        `yaml:"active"` // After Parse: sorted, disjoint and within the run.
	Retry            Retry          `yaml:"retry"`
	Read             Read           `yaml:"read"`
	InShare          bool           `yaml:"in_share"`
	Shards           []int          `yaml:"shards"` // The generators that carry the population, if there are several. Empty is all.
}

// SyntheticKeys is a history of random keys that one node gets before the load.
type SyntheticKeys struct {
	Count uint64 `yaml:"count"`
	Node  uint32 `yaml:"node"`
}

// IsWriter reports whether the population appends.
func (p *Population) IsWriter() bool { return p.Class == ClassPoint || p.Class == ClassBulk }

// GetShard returns the position of generator shardIndex of shardCount among those that carry the population.
// The index is Tenants if it is not among them, so that it gets no tenant.
func (p *Population) GetShard(shardIndex, shardCount int) (index, count int) {
	if len(p.Shards) == 0 || shardCount == 1 {
		return shardIndex, shardCount
	}
	if index = slices.Index(p.Shards, shardIndex); index < 0 {
		index = p.Tenants
	}
	return index, len(p.Shards)
}

// Retention is the retention of a population's tenants. 0 is no limit.
type Retention struct {
	Age   time.Duration `yaml:"age"`
	Bytes ByteCount     `yaml:"bytes"`
}

// Skew is the distribution of operations over tenants.
type Skew struct {
	Zipf float64 `yaml:"zipf"`
}

// Arrival is a Poisson process, which Burst restricts to the start of each period.
type Arrival struct {
	Burst *Burst `yaml:"burst"`
}

// Burst sends during the first Duty fraction of each Period.
type Burst struct {
	Period time.Duration `yaml:"period"`
	Duty   float64       `yaml:"duty"`
}

// RecordSize is a lognormal distribution. A constant has Sigma 0.
type RecordSize struct {
	Median ByteCount `yaml:"median"`
	Sigma  float64   `yaml:"sigma"`
}

// Retry is the policy for a failed operation.
type Retry struct {
	Timeout         time.Duration `yaml:"timeout"` // Of each attempt.
	Attempts        int           `yaml:"attempts"`
	HonorRetryAfter *bool         `yaml:"honor_retry_after"` // Not nil after Parse.
}

// Read configures a population of ClassRead. MaxBytes also limits the batches of ClassTail.
type Read struct {
	From     string    `yaml:"from"`
	MaxBytes ByteCount `yaml:"max_bytes"`
}

// Fault is one injected fault.
type Fault struct {
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	Kind     string        `yaml:"kind"`
	Target   Target        `yaml:"target"`
	Delay    time.Duration `yaml:"delay"`
	Rate     ByteRate      `yaml:"rate"`
	// Pair, if not 0, makes the file's At count from the start of that pair's period with neighbors.
	Pair int `yaml:"pair"`
	// Skip adds that much time from At to Expect.Skip.
	Skip time.Duration `yaml:"skip"`
	// Repeat is nil after Parse, which replaces the fault by its repetitions.
	Repeat *Repeat `yaml:"repeat"`
}

// Repeat injects a fault Count times, Period apart.
type Repeat struct {
	Count  int           `yaml:"count"`
	Period time.Duration `yaml:"period"`
}

// NeedsProcessControl reports whether the fault signals the node's process, which must then be local.
func (f *Fault) NeedsProcessControl() bool {
	return f.IsRestart() || f.Kind == FaultPause
}

// IsRestart reports whether the fault ends with a restart of the node.
func (f *Fault) IsRestart() bool { return f.Kind == FaultKill || f.Kind == FaultWipe }

// Expect holds the conditions of a passing run. A nil field is not checked.
type Expect struct {
	P50            *time.Duration     `yaml:"p50"`
	P99            *time.Duration     `yaml:"p99"`
	P999           *time.Duration     `yaml:"p999"`
	WorstTenantP99 *time.Duration     `yaml:"worst_tenant_p99"`
	WorstWindowP99 *time.Duration     `yaml:"worst_window_p99"`
	WorstSecondP99 *time.Duration     `yaml:"worst_second_p99"`
	Skip           Windows            `yaml:"skip"`
	MaxOutage      *time.Duration     `yaml:"max_outage"`
	MaxCatchUp     *time.Duration     `yaml:"max_catch_up"`
	MaxRefill      *time.Duration     `yaml:"max_refill"`
	MinGoodput     map[string]Goodput `yaml:"min_goodput"`
	GoodputRatio   *GoodputRatio      `yaml:"goodput_ratio"`
	Recovery       *Recovery          `yaml:"recovery"`
	MaxNodeRSS     *ByteCount         `yaml:"max_node_rss"`
	Paired         *PairedLimit       `yaml:"paired"`

	MemoryGrowth     *MemoryGrowth `yaml:"memory_growth"`
	MinLeaderChanges int           `yaml:"min_leader_changes"`
}

// MemoryGrowth bounds each node's median resident memory in After over that in Before.
type MemoryGrowth struct {
	Before   Window  `yaml:"before"`
	After    Window  `yaml:"after"`
	MaxRatio float64 `yaml:"max_ratio"`
}

// GoodputRatio bounds the per-tenant goodput of population Of over that of To. Max 0 is no upper bound.
type GoodputRatio struct {
	Of  string  `yaml:"of"`
	To  string  `yaml:"to"`
	Min float64 `yaml:"min"`
	Max float64 `yaml:"max"`
}

// Recovery bounds a population's goodput in After over that in Before.
type Recovery struct {
	Population string  `yaml:"population"`
	Before     Window  `yaml:"before"`
	After      Window  `yaml:"after"`
	MinRatio   float64 `yaml:"min_ratio"`
}

// Window is the interval [From, To).
type Window struct {
	From time.Duration `yaml:"from"`
	To   time.Duration `yaml:"to"`
}

// Contains reports whether instant is in w.
func (w Window) Contains(instant time.Duration) bool { return w.From <= instant && instant < w.To }

// Windows is a list of intervals.
type Windows []Window

// Contains reports whether instant is in any of the windows.
func (ws Windows) Contains(instant time.Duration) bool {
	return slices.ContainsFunc(ws, func(w Window) bool { return w.Contains(instant) })
}

// GetOverlap returns how much of limit the windows cover. They must be disjoint.
func (ws Windows) GetOverlap(limit Window) time.Duration {
	var overlap time.Duration
	for _, w := range ws {
		overlap += max(0, min(w.To, limit.To)-max(w.From, limit.From))
	}
	return overlap
}

// GetScoredWindow returns the run without its warmup.
func (w *Workload) GetScoredWindow() Window { return Window{From: w.Warmup, To: w.Duration} }

// IsLatencyScored reports whether an operation that is scheduled at instant counts in its population's percentiles.
func (w *Workload) IsLatencyScored(instant time.Duration) bool {
	return instant >= w.Warmup && !w.Expect.Skip.Contains(instant) && (w.Pairs == nil || w.Pairs.Beside.Contains(instant))
}

// GetPopulation returns the population with that name, or nil.
func (w *Workload) GetPopulation(name string) *Population {
	for _, population := range w.Populations {
		if population.Name == name {
			return population
		}
	}
	return nil
}

// GetTenantShare returns the unnormalized share of an open loop's rate for the tenant at index, from 0.
func (p *Population) GetTenantShare(index int) float64 {
	if p.Skew == nil {
		return 1
	}
	return math.Pow(float64(index+1), -p.Skew.Zipf)
}
