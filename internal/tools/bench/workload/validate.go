package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Limits that bound the generator's memory.
const (
	// MaxTenantCount bounds the sum of all populations' tenants.
	MaxTenantCount      = 1 << 20
	maxDuration         = 20 * time.Hour // Less than key_retention, so that every key still resolves.
	maxRate             = 100_000_000
	maxOutstandingCount = 16 << 20
	maxClientCount      = MaxTenantCount
	maxWeight           = 10000
	maxRepeatCount      = 10000
)

// Defaults of Retry.Timeout.
const (
	defaultTimeout     = 10 * time.Second
	defaultBulkTimeout = 60 * time.Second
)

// faultSkipLead starts a fault's skip early, to cover the operations that are in flight when the fault begins.
const faultSkipLead = 100 * time.Millisecond

// checkRange returns an error unless minimum <= value <= maximum.
func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if minimum <= value && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
}

func checkChoice(key, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %.80q, expected one of: %s", key, value, strings.Join(choices, ", "))
}

func checkWindows(key string, windows ...Window) error {
	for _, window := range windows {
		if window.From < 0 || window.To <= window.From {
			return fmt.Errorf("%s has the window from %v to %v, expected 0 <= from < to", key, window.From, window.To)
		}
	}
	return nil
}

// normalize applies the defaults and validates every value.
func (w *Workload) normalize() error {
	cluster := &w.Cluster
	cluster.Nodes, cluster.Groups = cmp.Or(cluster.Nodes, 3), cmp.Or(cluster.Groups, 8)
	w.Generators = cmp.Or(w.Generators, 1)
	cluster.Zones = cmp.Or(cluster.Zones, min(3, cluster.Nodes))
	if slices.Contains(w.Populations, nil) || slices.Contains(w.Faults, nil) {
		return errors.New("populations or faults has an empty item")
	}
	if err := w.schedulePairs(); err != nil {
		return fmt.Errorf("pairs: %w", err)
	}
	if err := cmp.Or(
		checkRange("duration", w.Duration, time.Millisecond, maxDuration),
		checkRange("warmup", w.Warmup, 0, w.Duration-time.Millisecond),
		checkRange("generators", w.Generators, 1, 64),
		checkRange("cluster.nodes", cluster.Nodes, 1, 1000),
		checkRange("cluster.zones", cluster.Zones, 1, 26),
		checkRange("cluster.groups", cluster.Groups, 1, 65535),
		checkRange("cluster.zone_rtt", cluster.ZoneRTT, 0, time.Minute),
		checkRange("cluster.retention_age", cluster.RetentionAge, 0, math.MaxInt64),
		checkRange("cluster.disk.fsync_latency", cluster.Disk.FsyncLatency, 0, time.Minute),
		checkRange("cluster.disk.refill_interval", cluster.Disk.RefillInterval, 0, time.Minute),
		checkRange("the number of populations", len(w.Populations), 1, 1000),
	); err != nil {
		return err
	}
	tenantCount := 0
	for index, p := range w.Populations {
		if p.Name == "" || strings.ContainsFunc(p.Name, unicode.IsControl) || w.GetPopulation(p.Name) != p {
			return fmt.Errorf("population %d: name is %q, expected a unique name without control characters", index+1, p.Name)
		}
		if err := cmp.Or(w.resolveSharedTenants(p), w.normalizePopulation(p)); err != nil {
			return fmt.Errorf("population %q: %w", p.Name, err)
		}
		tenantCount += p.Tenants
	}
	var faults []*Fault
	for index, fault := range w.Faults {
		repetitions, err := w.expandFault(*fault)
		if err != nil {
			return fmt.Errorf("fault %d: %w", index+1, err)
		}
		faults = append(faults, repetitions...)
	}
	w.Faults = faults
	if err := w.validateExpect(); err != nil {
		return fmt.Errorf("expect: %w", err)
	}
	return checkRange("the sum of tenants", tenantCount, 1, MaxTenantCount)
}

// resolveSharedTenants follows same_tenants_as to the population that creates the tenants.
func (w *Workload) resolveSharedTenants(p *Population) error {
	owner := p
	for step := 0; owner.SameTenantsAs != ""; step++ {
		name := owner.SameTenantsAs
		if owner = w.GetPopulation(name); owner == nil {
			return fmt.Errorf("same_tenants_as is %q, which is not a population", name)
		}
		if step == len(w.Populations) {
			return fmt.Errorf("same_tenants_as is %q, which forms a cycle", p.SameTenantsAs)
		}
		p.Tenants = cmp.Or(p.Tenants, owner.Tenants)
		if owner.Tenants != 0 && p.Tenants > owner.Tenants {
			return fmt.Errorf("tenants is %d, but population %q has %d", p.Tenants, owner.Name, owner.Tenants)
		}
	}
	if owner != p {
		if len(p.Shards) > 0 && !slices.Equal(p.Shards, owner.Shards) {
			return fmt.Errorf("shards is %v, but population %q creates the tenants and has %v", p.Shards, owner.Name, owner.Shards)
		}
		p.SameTenantsAs, p.Shards = owner.Name, owner.Shards
	}
	return nil
}

func (w *Workload) normalizePopulation(p *Population) error {
	if p.Tokens = cmp.Or(p.Tokens, TokensShared); p.Tokens == TokensPerTenant {
		if p.Clients = cmp.Or(p.Clients, p.Tenants); p.Clients < p.Tenants {
			return fmt.Errorf("clients is %d and tokens is per_tenant, expected at least one for each of %d tenants", p.Clients, p.Tenants)
		}
	}
	p.Weight, p.Clients = cmp.Or(p.Weight, 1), cmp.Or(p.Clients, 4)
	p.Class, p.Keys = cmp.Or(p.Class, ClassPoint), cmp.Or(p.Keys, KeysRandom)
	if p.Protocol = cmp.Or(p.Protocol, ProtocolSDK); p.Protocol != ProtocolSDK && p.Class == ClassTail {
		return fmt.Errorf("protocol is %.80q, but class tail needs %s", p.Protocol, ProtocolSDK)
	}
	if p.Retention != nil && p.SameTenantsAs != "" {
		return fmt.Errorf("retention is set, but population %q creates the tenants", p.SameTenantsAs)
	}
	if (p.ReservedRate > 0 || p.LimitRate > 0 || p.OnNode > 0) && p.SameTenantsAs != "" {
		return fmt.Errorf("on_node, reserved_rate or limit_rate is set, but population %q creates the tenants", p.SameTenantsAs)
	}
	p.Retention = cmp.Or(p.Retention, &Retention{Age: w.Cluster.RetentionAge})
	p.RecordsPerAppend = cmp.Or(p.RecordsPerAppend, 1)
	p.Read.From, p.Read.MaxBytes = cmp.Or(p.Read.From, ReadFromStart), cmp.Or(p.Read.MaxBytes, 1<<20)
	p.Retry.Attempts, p.Retry.HonorRetryAfter = cmp.Or(p.Retry.Attempts, 1), cmp.Or(p.Retry.HonorRetryAfter, new(true))
	if p.Class == ClassBulk {
		p.Retry.Timeout = cmp.Or(p.Retry.Timeout, defaultBulkTimeout)
	}
	p.Retry.Timeout = cmp.Or(p.Retry.Timeout, defaultTimeout)
	if err := cmp.Or(
		checkRange("tenants", p.Tenants, 1, MaxTenantCount),
		checkRange("weight", p.Weight, 1, maxWeight),
		checkRange("retention.age", p.Retention.Age, 0, math.MaxInt64),
		checkChoice("class", p.Class, ClassPoint, ClassBulk, ClassRead, ClassTail),
		checkChoice("tokens", p.Tokens, TokensShared, TokensPerTenant),
		checkChoice("protocol", p.Protocol, ProtocolSDK, ProtocolGRPC, ProtocolHTTP),
		checkRange("ramp", p.Ramp, 0, w.Duration),
		checkRange("rate", p.Rate, 0, maxRate),
		checkRange("concurrency", p.Concurrency, 0, maxOutstandingCount),
		checkRange("records_per_append", p.RecordsPerAppend, 1, fairlogv1.MaxRecordCount),
		checkChoice("keys", p.Keys, KeysRandom, KeysOrdered),
		checkRange("streams", p.Streams, 0, math.MaxInt32),
		checkRange("clients", p.Clients, 1, maxClientCount),
		checkWindows("active", p.Active...),
		checkRange("retry.timeout", p.Retry.Timeout, time.Microsecond, time.Hour),
		checkRange("retry.attempts", p.Retry.Attempts, 1, math.MaxInt32),
		checkChoice("read.from", p.Read.From, ReadFromStart, ReadFromLastAck, ReadFromLastKey),
		checkRange("read.max_bytes", p.Read.MaxBytes, 1, fairlogv1.MaxPayloadBytes),
	); err != nil {
		return err
	}
	p.Active = mergeWindows(p.Active, w.Duration)
	for index, shard := range p.Shards {
		if shard < 0 || slices.Index(p.Shards, shard) != index {
			return fmt.Errorf("shards is %v, expected distinct indexes from 0", p.Shards)
		}
	}
	if p.Ramp > 0 && p.Rate == 0 {
		return fmt.Errorf("ramp is %v, but the population has no rate", p.Ramp)
	}
	if p.SyntheticKeys != nil && (p.Rate == 0 || p.SyntheticKeys.Node == 0) {
		return errors.New("synthetic_keys needs a node, and a population with a rate")
	}
	if p.Streams > 0 && (!p.IsWriter() || p.SameTenantsAs != "" || p.Protocol != ProtocolSDK || p.RecordsPerAppend > fairlogv1.MaxAppendStreamCount) {
		return fmt.Errorf("streams is %d, which needs a population with its own tenants that appends at most %d records with the protocol %s",
			p.Streams, fairlogv1.MaxAppendStreamCount, ProtocolSDK)
	}
	if p.Class == ClassTail {
		if p.SameTenantsAs == "" || p.Rate > 0 || p.Concurrency > 0 {
			return errors.New("class is tail, which needs same_tenants_as and has no rate or concurrency")
		}
	} else if (p.Rate > 0) == (p.Concurrency > 0) {
		return fmt.Errorf("rate is %v and concurrency is %d, expected exactly one above 0", p.Rate, p.Concurrency)
	}
	if p.MaxAppends > 0 && (p.Concurrency == 0 || p.Class == ClassRead) {
		return fmt.Errorf("max_appends is %d, but the population is not a closed loop of appends", p.MaxAppends)
	}
	if p.Skew != nil && (p.Skew.Zipf == 0 || !isInRange(p.Skew.Zipf, 0, math.MaxFloat64)) {
		return fmt.Errorf("skew.zipf is %v, expected a number above 0", p.Skew.Zipf)
	}
	if burst := p.Arrival.Burst; burst != nil {
		if err := cmp.Or(
			checkRange("arrival.burst.period", burst.Period, time.Millisecond, maxDuration),
			checkRange("arrival.burst.duty", burst.Duty, 1e-4, 1),
		); err != nil {
			return err
		}
	}
	if !p.IsWriter() {
		return nil
	}
	if p.RecordBytes == nil {
		return errors.New("record_bytes is missing")
	}
	return cmp.Or(
		checkRange("record_bytes", p.RecordBytes.Median, 0, ByteCount(fairlogv1.MaxPayloadBytes/p.RecordsPerAppend)),
		checkRange("record_bytes.sigma", p.RecordBytes.Sigma, 0, 100),
	)
}

// mergeWindows returns the union of windows below end, sorted and disjoint. No windows means the whole run.
func mergeWindows(windows Windows, end time.Duration) Windows {
	if len(windows) == 0 {
		return Windows{{To: end}}
	}
	slices.SortFunc(windows, func(a, b Window) int { return cmp.Compare(a.From, b.From) })
	var merged Windows
	for _, window := range windows {
		window.To = min(window.To, end)
		if last := len(merged) - 1; last >= 0 && window.From <= merged[last].To {
			merged[last].To = max(merged[last].To, window.To)
		} else if window.From < end {
			merged = append(merged, window)
		}
	}
	return merged
}

// expandFault returns the normalized repetitions of f.
func (w *Workload) expandFault(f Fault) (repetitions []*Fault, err error) {
	repeat := cmp.Or(f.Repeat, &Repeat{Count: 1, Period: maxDuration})
	if err := cmp.Or(
		checkRange("repeat.count", repeat.Count, 1, maxRepeatCount),
		checkRange("repeat.period", repeat.Period, time.Millisecond, maxDuration),
	); err != nil {
		return nil, err
	}
	for f.Repeat = nil; len(repetitions) < repeat.Count; f.At += repeat.Period {
		repetition := f
		if err := w.normalizeFault(&repetition); err != nil {
			return nil, err
		}
		repetitions = append(repetitions, &repetition)
	}
	return repetitions, nil
}

func (w *Workload) normalizeFault(f *Fault) error {
	if f.Pair != 0 {
		if w.Pairs == nil {
			return fmt.Errorf("pair is %d, but the workload has no pairs", f.Pair)
		}
		if err := cmp.Or(checkRange("pair", f.Pair, 1, w.Pairs.Count), checkRange("at", f.At, 0, w.Pairs.Period)); err != nil {
			return err
		}
		f.At += w.Pairs.Beside[f.Pair-1].From
	}
	if err := cmp.Or(
		checkChoice("kind", f.Kind, FaultFsyncDelay, FaultFsyncStall, FaultDiskStall, FaultDiskBandwidth,
			FaultKill, FaultPause, FaultPartition, FaultWipe),
		checkRange("at", f.At, 0, w.Duration),
		checkRange("duration", f.Duration, 0, maxDuration),
		checkRange("skip", f.Skip, 0, maxDuration),
	); err != nil {
		return err
	}
	if f.Skip > 0 {
		w.Expect.Skip = append(w.Expect.Skip, Window{From: max(0, f.At-faultSkipLead), To: f.At + f.Skip})
	}
	if f.Duration == 0 && !f.IsRestart() {
		f.Duration = w.Duration
	}
	f.Duration = min(f.Duration, w.Duration-f.At)
	if f.Delay < 0 || (f.Kind == FaultFsyncDelay) != (f.Delay > 0) {
		return fmt.Errorf("delay is %v and kind is %s: fsync_delay needs a positive delay, and no other kind has one", f.Delay, f.Kind)
	}
	if (f.Kind == FaultDiskBandwidth) != (f.Rate > 0) {
		return fmt.Errorf("rate is %d and kind is %s: disk_bandwidth needs a positive rate, and no other kind has one", f.Rate, f.Kind)
	}
	switch f.Target.Kind {
	case TargetAll:
		return nil
	case TargetNode:
		return checkRange("the target node", int(f.Target.ID), 1, w.Cluster.Nodes)
	case TargetLeaderOf:
		return checkRange("the target group", int(f.Target.ID), 1, w.Cluster.Groups)
	case TargetZone:
		zones := strings.Split("abcdefghijklmnopqrstuvwxyz"[:min(w.Cluster.Zones, w.Cluster.Nodes)], "")
		return checkChoice("the target zone", f.Target.Zone, zones...)
	}
	return errors.New("target is missing")
}

func (w *Workload) validateExpect() error {
	var names []string
	for _, p := range w.Populations {
		names = append(names, p.Name)
	}
	hasTail := slices.ContainsFunc(w.Populations, func(p *Population) bool { return p.Class == ClassTail && len(p.Active) > 0 })
	if w.Expect.MaxCatchUp != nil && !hasTail {
		return errors.New("max_catch_up is set, but no population of class tail is active")
	}
	if w.Expect.MaxRefill != nil && !slices.ContainsFunc(w.Faults, (*Fault).IsRestart) {
		return errors.New("max_refill is set, but no fault is a kill or a wipe")
	}
	errs := []error{checkWindows("skip", w.Expect.Skip...)}
	for _, name := range slices.Sorted(maps.Keys(w.Expect.MinGoodput)) {
		errs = append(errs, checkChoice("a population of min_goodput", name, names...))
	}
	errs = append(errs, w.Expect.GoodputRatio.validate(names), w.validatePairedLimit())
	if recovery := w.Expect.Recovery; recovery != nil {
		errs = append(errs,
			checkChoice("recovery.population", recovery.Population, names...),
			checkWindows("recovery", recovery.Before, recovery.After),
			checkRange("the end of recovery's windows", max(recovery.Before.To, recovery.After.To), 0, w.Duration),
			checkRange("recovery.min_ratio", recovery.MinRatio, 0, math.Inf(1)))
	}
	if growth := w.Expect.MemoryGrowth; growth != nil {
		errs = append(errs,
			checkWindows("memory_growth", growth.Before, growth.After),
			checkRange("the end of memory_growth's windows", max(growth.Before.To, growth.After.To), 0, w.Duration),
			checkRange("memory_growth.max_ratio", growth.MaxRatio, 1, math.Inf(1)))
	}
	return cmp.Or(errs...)
}

// validate accepts a nil ratio.
func (ratio *GoodputRatio) validate(populationNames []string) error {
	if ratio == nil {
		return nil
	}
	return cmp.Or(
		checkChoice("goodput_ratio.of", ratio.Of, populationNames...),
		checkChoice("goodput_ratio.to", ratio.To, populationNames...),
		checkRange("goodput_ratio.min", ratio.Min, 0, cmp.Or(ratio.Max, math.Inf(1))))
}
