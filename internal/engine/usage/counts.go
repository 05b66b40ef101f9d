package usage

import (
	"cmp"
	"maps"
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
	// A point append writes only the first 64 bytes, and one bucket.
	pointBytes uint64
	maxLatency time.Duration
	verdictCounts

	tenantID  uint64
	bulkBytes uint64
	refusals  RefusalCounts
	latency   histogram
	// partialStartTime is set in the Counts of a period in which its Meter began or ended.
	partialStartTime int64
	// partialPeriodBytes is as in fairlogv1.UsageRecord. Other leaders have the rest of these periods.
	partialPeriodBytes map[int64]uint64

	// As in fairlogv1.UsageRecord.
	clusterFailureCount, unacknowledgedCount uint64
	// A Recorder sets groupID, as in Meter. AddRecord sets groupSpans, by group ID.
	groupID    uint32
	groupSpans map[uint32]minuteSpan
}

// maxPartialPeriodCount bounds Counts.partialPeriodBytes. At the bound, the smallest part is dropped.
const maxPartialPeriodCount = 32

func computePeriodRate(pointBytes uint64) uint64 {
	return pointBytes / uint64(PeriodDuration/time.Second)
}

func (c *Counts) addPartialPeriod(startTime int64, pointBytes uint64) {
	if c.partialPeriodBytes == nil {
		c.partialPeriodBytes = map[int64]uint64{}
	}
	parts := c.partialPeriodBytes
	parts[startTime] += pointBytes
	c.peakPointRate = max(c.peakPointRate, computePeriodRate(parts[startTime]))
	if len(parts) > maxPartialPeriodCount {
		compareParts := func(a, b int64) int { return cmp.Or(cmp.Compare(parts[a], parts[b]), cmp.Compare(a, b)) }
		delete(parts, slices.MinFunc(slices.Collect(maps.Keys(parts)), compareParts))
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
		c.latency[min(int(record.FirstBucket)+index, bucketCount-1)] += count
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
	if span, exists := c.groupSpans[groupID]; exists {
		added = minuteSpan{min(span.first, added.first), max(span.last, added.last)}
	} else if c.groupSpans == nil {
		c.groupSpans = map[uint32]minuteSpan{}
	}
	c.groupSpans[groupID] = added
}

// BuildRecord returns the stored form of c, without its minute.
func (c *Counts) BuildRecord() *fairlogv1.UsageRecord {
	record := &fairlogv1.UsageRecord{
		TenantId: c.tenantID, PointBytes: c.pointBytes, BulkCount: c.bulkCount, BulkBytes: c.bulkBytes,
		PeakPointRate: c.peakPointRate, GuaranteedRate: c.guaranteedRate, OverShareCount: c.overShareCount,
		LateCount: c.lateCount, LateInShareCount: c.lateInShareCount, OverLimitCount: c.overLimitCount,
		MaxLatencyUs:        uint64((c.maxLatency + time.Microsecond - 1).Microseconds()),
		PartialPeriodBytes:  maps.Clone(c.partialPeriodBytes),
		ClusterFailureCount: c.clusterFailureCount, UnacknowledgedCount: c.unacknowledgedCount,
	}
	if c.groupID != 0 {
		record.Groups = append(record.Groups, &fairlogv1.UsageRecord_GroupSpan{GroupId: c.groupID})
	}
	for groupID, span := range c.groupSpans {
		record.Groups = append(record.Groups, &fairlogv1.UsageRecord_GroupSpan{GroupId: groupID, FirstMinute: span.first, LastMinute: span.last})
	}
	if first := slices.IndexFunc(c.latency[:], func(count uint64) bool { return count > 0 }); first >= 0 {
		end := bucketCount
		for c.latency[end-1] == 0 {
			end--
		}
		record.FirstBucket, record.BucketCounts = uint32(first), slices.Clone(c.latency[first:end])
	}
	if c.partialStartTime != 0 && c.pointBytes > 0 {
		record.PartialPeriodBytes = map[int64]uint64{c.partialStartTime: c.pointBytes}
	}
	if len(c.refusals) > 0 {
		record.RefusalCounts = make(map[int32]uint64, len(c.refusals))
		for reason, count := range c.refusals {
			record.RefusalCounts[int32(reason)] = count
		}
	}
	return record
}

// hasUnknownOutcome reports whether an append can have been stored after its leader had stopped counting.
func (c *Counts) hasUnknownOutcome() bool {
	return c.refusals[fairlogv1.Reason_LEADERSHIP_LOST] > 0 || c.refusals[fairlogv1.Reason_TIMEOUT] > 0 && c.clusterFailureCount > 0
}

// BuildRow returns the figures of c, which covers duration. The caller sets the name, the times and the nodes.
func (c *Counts) BuildRow(duration time.Duration) *fairlogv1.UsageRow {
	findMilliseconds := func(quantile float64) float64 {
		return convertToMilliseconds(c.latency.findQuantile(quantile, c.maxLatency))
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
