package usage

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// verdictCounts are the counts from which a tenant is judged to be within its share, and to miss the latency target.
type verdictCounts struct {
	pointCount, overShareCount, peakPointRate uint64
	lateCount, lateInShareCount               uint64
	throttledCount, overLimitCount            uint64
	bulkCount                                 uint64
	failedCount                               uint64 // For a cause in the cluster.
	guaranteedRate                            uint64 // The lowest that is known, or 0.
}

func (v *verdictCounts) add(other *verdictCounts) {
	v.pointCount += other.pointCount
	v.overShareCount += other.overShareCount
	v.throttledCount += other.throttledCount
	v.overLimitCount += other.overLimitCount
	v.bulkCount += other.bulkCount
	v.failedCount += other.failedCount
	v.lateCount += other.lateCount
	v.lateInShareCount += other.lateInShareCount
	v.peakPointRate = max(v.peakPointRate, other.peakPointRate)
	v.guaranteedRate = min(cmp.Or(v.guaranteedRate, other.guaranteedRate), cmp.Or(other.guaranteedRate, v.guaranteedRate))
}

func exceedsOnePercent(count, totalCount uint64) bool { return 100*count > totalCount }

// isWithinShare is the within_share of fairlogv1.UsageRow.
func (v *verdictCounts) isWithinShare() bool {
	// The stored rate of a tenant that was refused, or delayed for its own rate, is below the rate that it offered.
	isRateLimited := v.throttledCount > 0 || exceedsOnePercent(v.overLimitCount, v.pointCount)
	isWithinGuarantee := !isRateLimited && v.peakPointRate <= v.guaranteedRate
	return isWithinGuarantee || !exceedsOnePercent(v.overShareCount+v.throttledCount, v.pointCount+v.throttledCount)
}

// hasMissedTarget is the part of the missed_target of fairlogv1.UsageRow that percentages decide.
func (v *verdictCounts) hasMissedTarget() bool {
	appendCount := v.pointCount + v.bulkCount + v.failedCount
	return exceedsOnePercent(v.lateInShareCount, v.pointCount-v.overShareCount) ||
		exceedsOnePercent(v.failedCount, appendCount) ||
		v.isWithinShare() && (exceedsOnePercent(v.lateCount, v.pointCount) || exceedsOnePercent(v.lateCount+v.failedCount, appendCount))
}

// RefusalCounts counts failed appends by reason. The zero value is ready to use.
type RefusalCounts map[fairlogv1.Reason]uint64

func (r *RefusalCounts) add(reason fairlogv1.Reason, count uint64) {
	if *r == nil {
		*r = RefusalCounts{}
	}
	(*r)[reason] += count
}

// GetByName returns the counts by Reason name.
func (r RefusalCounts) GetByName() map[string]uint64 {
	byName := make(map[string]uint64, len(r))
	for reason, count := range r {
		byName[reason.String()] = count
	}
	return byName
}

// Counts measures one tenant over one interval. The zero value is empty.
type Counts struct {
	// The pointers are first, so that the garbage collector does not scan the rest.
	refusals RefusalCounts
	// partialPeriods is partial_period_bytes of fairlogv1.UsageRecord. Other leaders have the rest of these periods.
	partialPeriods []partialPeriod
	groupSpans     []groupSpan // AddRecord sets them. A Recorder sets groupID instead, as in Meter.
	latency        compactHistogram

	// A point append writes only the next 64 bytes, and one bucket.
	pointBytes uint64
	maxLatency time.Duration
	verdictCounts

	tenantID  uint64
	bulkBytes uint64
	// partialStartTime is set in the Counts of a period in which its Meter began or ended.
	partialStartTime int64

	// As in fairlogv1.UsageRecord.
	clusterFailureCount, unacknowledgedCount uint64
	groupID                                  uint32
}

type partialPeriod struct {
	startTime  int64
	pointBytes uint64
}

type groupSpan struct {
	groupID uint32
	minuteSpan
}

// maxPartialPeriodCount bounds Counts.partialPeriods. At the bound, the smallest part is dropped.
const maxPartialPeriodCount = 32

func computePeriodRate(pointBytes uint64) uint64 {
	return pointBytes / uint64(PeriodDuration/time.Second)
}

func (c *Counts) addPartialPeriod(startTime int64, pointBytes uint64) {
	index := slices.IndexFunc(c.partialPeriods, func(part partialPeriod) bool { return part.startTime == startTime })
	if index < 0 {
		index, c.partialPeriods = len(c.partialPeriods), append(c.partialPeriods, partialPeriod{startTime: startTime})
	}
	c.partialPeriods[index].pointBytes += pointBytes
	c.peakPointRate = max(c.peakPointRate, computePeriodRate(c.partialPeriods[index].pointBytes))
	if len(c.partialPeriods) > maxPartialPeriodCount {
		smallest := slices.MinFunc(c.partialPeriods, func(a, b partialPeriod) int {
			return cmp.Or(cmp.Compare(a.pointBytes, b.pointBytes), cmp.Compare(a.startTime, b.startTime))
		})
		c.partialPeriods = slices.DeleteFunc(c.partialPeriods, func(part partialPeriod) bool { return part == smallest })
	}
}

// GetTenantID returns the tenant that c measures.
func (c *Counts) GetTenantID() uint64 { return c.tenantID }

func (c *Counts) addRefusals(reason fairlogv1.Reason, count uint64) {
	c.refusals.add(reason, count)
	switch reason {
	case fairlogv1.Reason_THROTTLED:
		c.throttledCount += count
	case fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_LEADERSHIP_LOST, fairlogv1.Reason_DISK_FULL, fairlogv1.Reason_INTERNAL,
		fairlogv1.Reason_FAILED_PRECONDITION: // Of a recovered group that serves only reads.
		c.failedCount += count
	default:
	}
}

// AddRecord adds the same tenant's counts from another interval or node.
func (c *Counts) AddRecord(record *fairlogv1.UsageRecord) {
	c.tenantID = record.TenantId
	c.pointBytes += record.PointBytes
	c.clusterFailureCount += record.ClusterFailureCount
	c.unacknowledgedCount += record.UnacknowledgedCount
	c.bulkCount += record.BulkCount
	c.bulkBytes += record.BulkBytes
	c.maxLatency = max(c.maxLatency, time.Duration(record.MaxLatencyUs)*time.Microsecond)
	c.add(&verdictCounts{
		overShareCount: record.OverShareCount, lateCount: record.LateCount, lateInShareCount: record.LateInShareCount,
		peakPointRate: record.PeakPointRate, guaranteedRate: record.GuaranteedRate, overLimitCount: record.OverLimitCount,
	})
	for index, count := range record.BucketCounts {
		c.latency.addCount(min(int(record.FirstBucket)+index, bucketCount-1), count)
		c.pointCount += count
	}
	for startTime, pointBytes := range record.PartialPeriodBytes {
		c.addPartialPeriod(startTime, pointBytes)
	}
	for _, group := range record.Groups {
		c.addGroupSpan(group.GroupId, minuteSpan{group.FirstMinute, group.LastMinute})
	}
	for reason, count := range record.RefusalCounts {
		c.addRefusals(fairlogv1.Reason(reason), count)
	}
}

func (c *Counts) addGroupSpan(groupID uint32, added minuteSpan) {
	for index := range c.groupSpans {
		if span := &c.groupSpans[index]; span.groupID == groupID {
			span.minuteSpan = minuteSpan{min(span.first, added.first), max(span.last, added.last)}
			return
		}
	}
	c.groupSpans = append(c.groupSpans, groupSpan{groupID, added})
}

// BuildRecord returns the stored form of c, without its minute.
func (c *Counts) BuildRecord() *fairlogv1.UsageRecord { return new(RecordBuilder).Build(c) }

// RecordBuilder is BuildRecord without allocations for most tenants. The zero value is ready to use.
type RecordBuilder struct {
	record  fairlogv1.UsageRecord
	buckets histogram
	group   fairlogv1.UsageRecord_GroupSpan
	groups  [1]*fairlogv1.UsageRecord_GroupSpan
}

// Build returns a record that is valid until the next call.
func (b *RecordBuilder) Build(c *Counts) *fairlogv1.UsageRecord {
	b.record = fairlogv1.UsageRecord{
		TenantId: c.tenantID, PointBytes: c.pointBytes, BulkCount: c.bulkCount, BulkBytes: c.bulkBytes,
		PeakPointRate: c.peakPointRate, GuaranteedRate: c.guaranteedRate, OverShareCount: c.overShareCount,
		LateCount: c.lateCount, LateInShareCount: c.lateInShareCount, OverLimitCount: c.overLimitCount,
		MaxLatencyUs:        uint64((c.maxLatency + time.Microsecond - 1).Microseconds()),
		ClusterFailureCount: c.clusterFailureCount, UnacknowledgedCount: c.unacknowledgedCount,
	}
	record := &b.record
	if c.groupID != 0 {
		b.addGroup(groupSpan{groupID: c.groupID})
	}
	for _, span := range c.groupSpans {
		b.addGroup(span)
	}
	b.buckets = histogram{}
	if first := slices.IndexFunc(c.latency.addTo(&b.buckets)[:], func(count uint64) bool { return count > 0 }); first >= 0 {
		end := bucketCount
		for b.buckets[end-1] == 0 {
			end--
		}
		record.FirstBucket, record.BucketCounts = uint32(first), b.buckets[first:end]
	}
	if c.partialStartTime != 0 && c.pointBytes > 0 {
		record.PartialPeriodBytes = map[int64]uint64{c.partialStartTime: c.pointBytes}
	} else if len(c.partialPeriods) > 0 {
		record.PartialPeriodBytes = map[int64]uint64{}
		for _, part := range c.partialPeriods {
			record.PartialPeriodBytes[part.startTime] = part.pointBytes
		}
	}
	if len(c.refusals) > 0 {
		record.RefusalCounts = make(map[int32]uint64, len(c.refusals))
		for reason, count := range c.refusals {
			record.RefusalCounts[int32(reason)] = count
		}
	}
	return record
}

func (b *RecordBuilder) addGroup(span groupSpan) {
	added := &b.group
	if b.record.Groups == nil {
		b.record.Groups = b.groups[:0]
	} else {
		added = new(fairlogv1.UsageRecord_GroupSpan)
	}
	added.GroupId, added.FirstMinute, added.LastMinute = span.groupID, span.first, span.last
	b.record.Groups = append(b.record.Groups, added)
}

// hasUnknownOutcome reports whether an append can have been stored after its leader had stopped counting.
func (c *Counts) hasUnknownOutcome() bool {
	return c.refusals[fairlogv1.Reason_LEADERSHIP_LOST] > 0 || c.refusals[fairlogv1.Reason_TIMEOUT] > 0 && c.clusterFailureCount > 0
}

// BuildRow returns the figures of c, which covers duration. The caller sets the name, the times and the nodes.
func (c *Counts) BuildRow(duration time.Duration) *fairlogv1.UsageRow {
	latency := c.latency.addTo(new(histogram))
	findMilliseconds := func(quantile float64) float64 {
		return convertToMilliseconds(latency.findQuantile(quantile, c.maxLatency))
	}
	return &fairlogv1.UsageRow{
		TenantId:   c.tenantID,
		PointCount: c.pointCount + c.unacknowledgedCount, PointBytes: c.pointBytes, PointRate: uint64(float64(c.pointBytes) / duration.Seconds()),
		BulkCount: c.bulkCount, BulkBytes: c.bulkBytes, BulkRate: uint64(float64(c.bulkBytes) / duration.Seconds()),
		PeakPointRate: c.peakPointRate, GuaranteedRate: c.guaranteedRate,
		WithinShare: c.isWithinShare(), OverShareCount: c.overShareCount,
		P50Ms: findMilliseconds(0.5), P99Ms: findMilliseconds(0.99), P999Ms: findMilliseconds(0.999), MaxMs: findMilliseconds(1),
		LateCount: c.lateCount, LateInShareCount: c.lateInShareCount, MissedTarget: c.hasMissedTarget() || c.clusterFailureCount > 0,
		ClusterFailureCount: c.clusterFailureCount, Incomplete: c.hasUnknownOutcome(),
		RefusalCounts: c.refusals.GetByName(),
	}
}
