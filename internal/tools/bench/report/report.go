// Package report scores the measurements of `fairlog bench` against a workload's expect keys, merges
// those of several generators, and renders the result as JSON, a table, HTML and SVG.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"
)

// maxReportBytes bounds the size of a report that Load accepts.
const maxReportBytes = 1 << 30

// Report is the JSON report of a run.
type Report struct {
	Passed          bool         `json:"passed"`
	Failures        []string     `json:"failures"`
	Name            string       `json:"name"`
	Scale           float64      `json:"scale"`
	StartTime       time.Time    `json:"start_time"`
	DurationSeconds float64      `json:"duration_seconds"`
	WarmupSeconds   float64      `json:"warmup_seconds"`
	Setup           Setup        `json:"setup"`
	GeneratorLagP50 Milliseconds `json:"generator_lag_p50_ms"`
	GeneratorLagP99 Milliseconds `json:"generator_lag_p99_ms"`
	// These cover the scored window. A write is an acknowledged append.
	GeneratorCores              float64 `json:"generator_cores"`
	NodeCores                   float64 `json:"node_cores"`
	NodeCPUMicrosecondsPerWrite float64 `json:"node_cpu_us_per_write"`
	DiskBytesPerPayloadByte     float64 `json:"disk_bytes_per_payload_byte"`
	DiskReadBytesPerPayloadByte float64 `json:"disk_read_bytes_per_payload_byte"`
	DiskReadsPerThousandRecords float64 `json:"disk_reads_per_1000_records_read"`
	// These two are set if tails are active in only a part of the scored window.
	NodeCPUMicrosecondsPerUntailedWrite float64 `json:"node_cpu_us_per_untailed_write,omitempty"`
	NodeCPUMicrosecondsPerTailedRecord  float64 `json:"node_cpu_us_per_tailed_record,omitempty"`
	// NodeCPUMicrosecondsPerRead is set if the scored window has reads or lookups, and no write.
	NodeCPUMicrosecondsPerRead float64 `json:"node_cpu_us_per_read,omitempty"`
	// IssuedDiskUsage is the sum of what the nodes' disk models counted.
	IssuedDiskUsage DiskUsage `json:"disk_issued"`
	// DeviceUsage is what the kernel counted on the block device of a local cluster, for all processes.
	DeviceUsage *DiskUsage `json:"disk_device,omitempty"`

	// Phases divides the latency of a sample of the in-share appends.
	Phases []PhaseRow `json:"phases,omitempty"`

	MaxOutage       Outage                 `json:"max_outage"`
	Checks          []Check                `json:"checks"`
	Verification    Verification           `json:"verification"`
	PopulationNames []string               `json:"population_names"` // In the workload's order.
	Populations     map[string]*Population `json:"populations"`
	// Neighbors has each neighbor population's goodput in each pair's period with neighbors.
	Neighbors map[string][]float64 `json:"neighbor_mb_per_second,omitempty"`
	Nodes     []Node               `json:"nodes"`
	Faults    []Fault              `json:"faults"`
	// StealPercents has, for each second, the part of the CPU time of the generator's machine that a hypervisor withheld.
	StealPercents []float64 `json:"steal_percent,omitempty"`
	// Measurement is set in the report of one shard of several, for Merge.
	Measurement *Measurement `json:"measurement,omitempty"`
}

// Setup describes the cluster of a run.
type Setup struct {
	NodeCount  int `json:"nodes"`
	GroupCount int `json:"groups"`
	// IsExternal reports a cluster that the bench did not start, whose admission and models it does not know.
	IsExternal    bool   `json:"external"`
	Admission     string `json:"admission,omitempty"`
	TLS           bool   `json:"tls"`
	ModelledDisks bool   `json:"modelled_disks"`
	// Model describes the modelled disks and zone round trip.
	Model         string   `json:"model,omitempty"`
	PointCapacity uint64   `json:"point_capacity,omitempty"` // If the workload sets it.
	NodeArguments []string `json:"node_arguments,omitempty"`
}

// Outcomes counts the final outcomes of the operations that were scheduled after the warmup.
type Outcomes struct {
	Acknowledged     uint64            `json:"acknowledged"`
	Refused          uint64            `json:"refused"`
	Unknown          uint64            `json:"unknown"`
	Unsent           uint64            `json:"unsent"`
	RefusalsByReason map[string]uint64 `json:"refusals_by_reason"`
	UnknownsByReason map[string]uint64 `json:"unknowns_by_reason"`
}

// Population is the result of one population. Its percentiles leave out the warmup and skip.
type Population struct {
	InShare        bool         `json:"in_share"`
	P50            Milliseconds `json:"p50_ms"`
	P99            Milliseconds `json:"p99_ms"`
	P999           Milliseconds `json:"p999_ms"`
	WorstTenantP99 Milliseconds `json:"worst_tenant_p99_ms"`
	WorstWindowP99 Milliseconds `json:"worst_window_p99_ms"`
	WorstSecondP99 Milliseconds `json:"worst_second_p99_ms"`
	// QuietHalfP99 and QuietHalfFailedCount cover the half of the tenants that have the lowest rates.
	QuietHalfP99         Milliseconds `json:"quiet_half_p99_ms"`
	QuietHalfFailedCount uint64       `json:"quiet_half_failed"`
	Outcomes
	GoodputPerSecond   float64        `json:"goodput_per_second"`
	GoodputMBPerSecond float64        `json:"goodput_mb_per_second"`
	WindowP99          []Milliseconds `json:"window_p99_ms"`
	Timeline           []Second       `json:"timeline"`
	ReadRecordCount    uint64         `json:"records_read,omitempty"`
	// CatchUps has, for each active window of a tail, the time until it was within 250 ms of the end.
	CatchUps []Milliseconds `json:"catch_up_ms,omitempty"`
	// Paired is set for an in-share population of a workload with pairs.
	Paired *PairedResult `json:"paired,omitempty"`
}

// Second is one second of a population, the warmup and skip included. Its percentiles are 0 if Scheduled is.
type Second struct {
	Second             int          `json:"second"`
	Scheduled          uint64       `json:"scheduled"`
	Failed             uint64       `json:"failed"`
	P50                Milliseconds `json:"p50_ms"`
	P99                Milliseconds `json:"p99_ms"`
	GoodputPerSecond   float64      `json:"goodput_per_second"`
	GoodputMBPerSecond float64      `json:"goodput_mb_per_second"`
}

// Node holds one node's figures, accumulated across its restarts.
type Node struct {
	ID                   uint32       `json:"id"`
	Zone                 string       `json:"zone"`
	CPUSeconds           float64      `json:"cpu_seconds"`
	PeakRSSBytes         uint64       `json:"peak_rss_bytes"`
	DiskWriteBytes       uint64       `json:"disk_write_bytes"`
	UninjectedFsyncP99   Milliseconds `json:"uninjected_fsync_p99_ms"`
	ScoredCPUSeconds     float64      `json:"scored_cpu_seconds"`
	ScoredDiskWriteBytes uint64       `json:"scored_disk_write_bytes"`
	RestartCount         int          `json:"restarts"`
	LeaderChangeCount    int          `json:"leader_changes"` // The leaderships that it has gained since its first sample.
	Timeline             []NodeSecond `json:"timeline"`
}

// NodeSecond is one sample of a node. A node that does not answer has no sample for that second.
type NodeSecond struct {
	Second          int       `json:"second"`
	RSSBytes        uint64    `json:"rss_bytes"`
	DiskUsedBytes   uint64    `json:"disk_used_bytes"`
	CPUSeconds      float64   `json:"cpu_seconds"`
	LeaderCount     int       `json:"leaders"`
	IssuedDiskUsage DiskUsage `json:"disk_issued"` // Cumulative, as is CPUSeconds.
}

// Fault is a fault as it was injected.
type Fault struct {
	Description string   `json:"description"`
	FromSeconds float64  `json:"from_seconds"`
	ToSeconds   float64  `json:"to_seconds"`
	NodeIDs     []uint32 `json:"node_ids"`
	// Refill is the time from the nodes' restart during the load until they voted in all their groups.
	Refill Milliseconds `json:"refill_ms,omitzero"`
}

// Outage is an interval in which a group had in-share writes waiting and acknowledged none.
type Outage struct {
	Duration    Milliseconds `json:"duration_ms"`
	GroupID     uint32       `json:"group_id"`
	FromSeconds float64      `json:"from_seconds"`
}

// Check is the result of one expect key for one subject.
type Check struct {
	Passed      bool   `json:"passed"`
	Description string `json:"description"`
}

// Verification counts what the verification examined.
type Verification struct {
	ReadBackCount      uint64  `json:"appends_read_back"`
	ObservedCount      uint64  `json:"appends_compared_during_load"` // By tails and samples.
	TrimmedCount       uint64  `json:"appends_trimmed"`
	TrimmedKeyCount    uint64  `json:"trimmed_keys_resolved"`
	RefusedCount       uint64  `json:"refused_appends_absent"`
	UnknownStoredCount uint64  `json:"unknowns_stored"`
	UnknownAbsentCount uint64  `json:"unknowns_not_stored"`
	DurationSeconds    float64 `json:"duration_seconds"`
}

func (v *Verification) add(other Verification) {
	v.ReadBackCount += other.ReadBackCount
	v.ObservedCount += other.ObservedCount
	v.TrimmedCount += other.TrimmedCount
	v.TrimmedKeyCount += other.TrimmedKeyCount
	v.RefusedCount += other.RefusedCount
	v.UnknownStoredCount += other.UnknownStoredCount
	v.UnknownAbsentCount += other.UnknownAbsentCount
	v.DurationSeconds = max(v.DurationSeconds, other.DurationSeconds)
}

// WriteJSON writes the report as JSON.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	if r.Measurement == nil {
		encoder.SetIndent("", " ")
	}
	return encoder.Encode(r)
}

// Load reads the JSON report at path.
func Load(path string) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	r, err := decodeReport(io.LimitReader(file, maxReportBytes))
	if err != nil {
		return nil, fmt.Errorf("parse report %s: %w", path, err)
	}
	return r, nil
}

func decodeReport(input io.Reader) (*Report, error) {
	r := new(Report)
	if err := json.NewDecoder(input).Decode(r); err != nil {
		return nil, err
	}
	if len(r.PopulationNames) == 0 || r.DurationSeconds <= 0 {
		return nil, fmt.Errorf("found %d population_names and duration_seconds %v, expected both above 0", len(r.PopulationNames), r.DurationSeconds)
	}
	for _, name := range r.PopulationNames {
		if r.Populations[name] == nil {
			return nil, fmt.Errorf("populations lacks %q", name)
		}
	}
	return r, nil
}
