// Package usage measures the appends of each tenant at its leader: rates, latencies and refusals.
//
// It runs on the event loop. Time is divided into periods of the wall clock. A tenant's first append in a period
// allocates its Counts, and no further one allocates anything. The end of a period hands all of its Counts
// to another goroutine, at a cost that does not depend on their number. See journal/usage-history.md.
package usage

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// PeriodDuration divides a minute. The recent figures cover the current period and the one before it.
const PeriodDuration = 10 * time.Second

// exportedBounds are the upper bounds that a fairlogv1.LatencyHistogram has besides the latency target.
var exportedBounds = []time.Duration{
	time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond,
	20 * time.Millisecond, 30 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, 500 * time.Millisecond, time.Second, 5 * time.Second,
}

// Period is what one Recorder measured in one period. It is immutable.
type Period struct {
	StartUnixNano int64
	// Tenants can have several elements for a tenant whose leadership ended and began again.
	Tenants  []*Counts
	Coverage Coverage
}

// bandLatency counts all tenants' point appends of one band since the latency target was set.
type bandLatency struct {
	lateCount  uint64
	sumSeconds float64
	buckets    histogram
}

// Recorder holds the measurements of one event loop. The zero value is ready to use.
type Recorder struct {
	// OnPeriod, if set, receives each period that had an append or coverage. It must not block.
	OnPeriod func(Period)

	latencyTarget time.Duration
	periodNumber  uint64 // Grows by 1 with each period, whatever the wall clock does.
	period        Period
	unmetered     map[uint64]*Counts // Of the appends without a Meter in this period, by tenant ID.
	coverage      Coverage           // That no period has taken yet.

	hasRecordedLeader bool

	sampleCount int
	samples     [128]sample

	storedCount, pointBytes, bulkBytes uint64
	refusals                           RefusalCounts
	inShare, overShare                 bandLatency
	// inShare.buckets at the start of the current and of the previous period.
	inShareAtStart, inShareAtPreviousStart histogram
}

// Tick sets the latency target, and ends the period if the wall clock has left it. It must precede the first append.
func (r *Recorder) Tick(unixNano int64, latencyTarget time.Duration) {
	if start := unixNano - unixNano%int64(PeriodDuration); start != r.period.StartUnixNano {
		if r.EndPeriod(); start < r.period.StartUnixNano {
			r.coverage = Coverage{} // It is of a wrong time.
		}
		r.period.StartUnixNano = start
	}
	if latencyTarget != r.latencyTarget {
		r.applySamples()
		r.latencyTarget = latencyTarget
		r.inShare, r.overShare = bandLatency{}, bandLatency{}
		r.inShareAtStart, r.inShareAtPreviousStart = histogram{}, histogram{}
	}
}

// EndPeriod ends the current period. Besides Tick, only a node that is stopping calls it.
func (r *Recorder) EndPeriod() {
	r.applySamples()
	r.period.Coverage = r.takeCoverage()
	if r.OnPeriod != nil && (len(r.period.Tenants) > 0 || !r.period.Coverage.IsEmpty()) {
		r.OnPeriod(r.period)
	}
	r.periodNumber++
	r.period.Tenants, r.unmetered = nil, nil
	r.inShareAtPreviousStart, r.inShareAtStart = r.inShareAtStart, r.inShare.buckets
}

// CountTenantRefusals counts failed appends that have not reached their tenant's Meter.
func (r *Recorder) CountTenantRefusals(tenantID uint64, reason fairlogv1.Reason, count uint64) {
	r.openUnmetered(tenantID, 0).addRefusals(reason, count)
	r.refusals.add(reason, count)
}

// CountUnrouted is CountTenantRefusals for one append that its group has not taken. groupID is as in Meter.
func (r *Recorder) CountUnrouted(tenantID uint64, groupID uint32, reason fairlogv1.Reason, isClusterFailure bool) {
	r.CountTenantRefusals(tenantID, reason, 1)
	if counts := r.openUnmetered(tenantID, groupID); isClusterFailure {
		counts.clusterFailureCount++
	}
}

// CountUnacknowledged counts an append that was stored after its leadership had ended. groupID is as in Meter.
// The time of its commit is not known, so it has no latency.
func (r *Recorder) CountUnacknowledged(tenantID uint64, groupID uint32, cost int, isBulk bool) {
	counts := r.openUnmetered(tenantID, groupID)
	if r.storedCount++; isBulk {
		counts.bulkCount++
		counts.bulkBytes += uint64(cost)
		r.bulkBytes += uint64(cost)
	} else {
		counts.unacknowledgedCount++
		counts.pointBytes += uint64(cost)
		r.pointBytes += uint64(cost)
	}
}

func (r *Recorder) openUnmetered(tenantID uint64, groupID uint32) *Counts {
	if r.unmetered == nil {
		r.unmetered = map[uint64]*Counts{}
	}
	if r.unmetered[tenantID] == nil {
		r.unmetered[tenantID] = r.addCounts(tenantID)
	}
	counts := r.unmetered[tenantID]
	counts.groupID = cmp.Or(groupID, counts.groupID)
	return counts
}

func (r *Recorder) getStartSeconds() int64 { return r.period.StartUnixNano / int64(time.Second) }

// addCounts adds empty Counts to the current period.
func (r *Recorder) addCounts(tenantID uint64) *Counts {
	counts := &Counts{tenantID: tenantID}
	r.period.Tenants = append(r.period.Tenants, counts)
	return counts
}

// CountRefusal counts a failed append for the node only.
func (r *Recorder) CountRefusal(reason fairlogv1.Reason) { r.refusals.add(reason, 1) }

// FillReport sets the fields of report that describe all appends of the node, which recorders have measured.
func FillReport(report *fairlogv1.NodeReport, recorders ...*Recorder) {
	sum := &Recorder{}
	for _, r := range recorders {
		r.applySamples()
		sum.addTotals(r)
	}
	sum.fillReport(report)
}

// addTotals adds what fillReport reads.
func (r *Recorder) addTotals(other *Recorder) {
	r.latencyTarget = cmp.Or(r.latencyTarget, other.latencyTarget)
	r.storedCount += other.storedCount
	r.pointBytes += other.pointBytes
	r.bulkBytes += other.bulkBytes
	for reason, count := range other.refusals {
		r.refusals.add(reason, count)
	}
	r.inShare.addBand(&other.inShare)
	r.overShare.addBand(&other.overShare)
	for bucket, count := range other.inShareAtPreviousStart {
		r.inShareAtPreviousStart[bucket] += count
	}
}

func (b *bandLatency) addBand(other *bandLatency) {
	b.lateCount += other.lateCount
	b.sumSeconds += other.sumSeconds
	for bucket, count := range other.buckets {
		b.buckets[bucket] += count
	}
}

func (r *Recorder) fillReport(report *fairlogv1.NodeReport) {
	report.StoredAppendCount, report.PointBytes, report.BulkBytes = r.storedCount, r.pointBytes, r.bulkBytes
	report.RefusalCounts = r.refusals.GetByName()
	report.InShareLatency, report.OverShareLatency = r.describeLatency(&r.inShare), r.describeLatency(&r.overShare)
	recent := r.inShare.buckets
	for bucket, count := range r.inShareAtPreviousStart {
		recent[bucket] -= count
	}
	highestBound := upperBounds[bucketCount-2]
	report.InShareP50Ms = convertToMilliseconds(recent.findQuantile(0.5, highestBound))
	report.InShareP99Ms = convertToMilliseconds(recent.findQuantile(0.99, highestBound))
}

func (r *Recorder) describeLatency(band *bandLatency) *fairlogv1.LatencyHistogram {
	cumulative := band.buckets
	for bucket := 1; bucket < bucketCount; bucket++ {
		cumulative[bucket] += cumulative[bucket-1]
	}
	described := &fairlogv1.LatencyHistogram{
		Count: cumulative[bucketCount-1], SumSeconds: band.sumSeconds, TargetSeconds: r.latencyTarget.Seconds(),
	}
	bounds := append(slices.Clone(exportedBounds), r.latencyTarget)
	slices.Sort(bounds)
	for _, bound := range slices.Compact(bounds) {
		count := cumulative[findBucket(bound)]
		if bound == r.latencyTarget { // The target can lie inside a bucket.
			count = described.Count - band.lateCount
		}
		described.UpperBoundsSeconds = append(described.UpperBoundsSeconds, bound.Seconds())
		described.CumulativeCounts = append(described.CumulativeCounts, count)
	}
	return described
}
