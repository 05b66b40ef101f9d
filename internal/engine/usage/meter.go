package usage

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// minRecentLateCount keeps a single slow commit of a nearly idle tenant from being reported as a current problem.
// The history has every late append.
const minRecentLateCount = 3

// burstTargetCount is the lead over its guaranteed rate that a tenant may have, in latency targets.
const burstTargetCount = 12

// Meter measures one tenant during one leadership. What it has measured outlives it.
type Meter struct {
	recorder     *Recorder
	periodNumber uint64 // Of latest.
	latest       *Counts
	previous     *Counts // Of periodNumber-1, or nil.

	// coveredAt is when the guaranteed rate has covered the appends that have arrived.
	coveredAt time.Duration

	tenantID uint64
	refusals RefusalCounts
	// GuaranteedRate is the tenant's current guaranteed rate.
	GuaranteedRate uint64
	// GroupID is the group whose Coverage applies to the tenant, or 0 if none does.
	GroupID uint32
}

// NewMeter returns a Meter that reports to r.
func (r *Recorder) NewMeter(tenantID uint64) Meter { return Meter{recorder: r, tenantID: tenantID} }

// openPeriod returns the Counts of the current period.
func (m *Meter) openPeriod() *Counts {
	if m.periodNumber != m.recorder.periodNumber || m.latest == nil {
		m.startPeriod()
	}
	return m.latest
}

func (m *Meter) startPeriod() {
	isFirst := m.latest == nil
	m.previous = m.listRecent()[1]
	m.latest, m.periodNumber = m.recorder.addCounts(m.tenantID), m.recorder.periodNumber
	m.latest.guaranteedRate, m.latest.groupID = m.GuaranteedRate, m.GroupID
	if isFirst {
		m.latest.partialStartTime = m.recorder.getStartSeconds()
	}
}

// Close records that another leader measures the rest of the current period.
func (m *Meter) Close() {
	if current := m.listRecent()[0]; current != nil {
		current.partialStartTime = m.recorder.getStartSeconds()
	}
}

// listRecent returns the Counts of the current and of the previous period. Each is nil if it had no append.
func (m *Meter) listRecent() [2]*Counts {
	switch m.recorder.periodNumber - m.periodNumber {
	case 0:
		return [2]*Counts{m.latest, m.previous}
	case 1:
		return [2]*Counts{nil, m.latest}
	default:
		return [2]*Counts{}
	}
}

// CountPoint counts a stored point append.
func (m *Meter) CountPoint(cost int, latency time.Duration, isInShare bool) {
	r := m.recorder
	r.samples[r.sampleCount] = sample{m.openPeriod(), latency, uint32(cost), isInShare}
	if r.sampleCount++; r.sampleCount == len(r.samples) {
		r.applySamples()
	}
}

// RecordArrival adds a stored point append to the tenant's lead over its guaranteed rate.
func (m *Meter) RecordArrival(cost int, arrivedAt time.Duration) {
	m.coveredAt = max(m.coveredAt, arrivedAt) + time.Duration(float64(cost)*float64(time.Second)/float64(max(m.GuaranteedRate, 1)))
	m.coveredAt = min(m.coveredAt, arrivedAt+PeriodDuration) // Spare capacity leaves no lasting debt.
}

// IsAheadOfGuarantee reports whether an append that arrived at arrivedAt exceeds the guaranteed rate and its burst.
func (m *Meter) IsAheadOfGuarantee(arrivedAt time.Duration) bool {
	return m.coveredAt-arrivedAt > burstTargetCount*m.recorder.latencyTarget
}

// CountOverLimit records that the last point append has waited because of its tenant's own rate.
func (m *Meter) CountOverLimit() { m.openPeriod().overLimitCount++ }

// CountBulk counts a stored bulk append.
func (m *Meter) CountBulk(cost int) {
	counts := m.openPeriod()
	counts.bulkCount++
	counts.bulkBytes += uint64(cost)
	m.recorder.storedCount++
	m.recorder.bulkBytes += uint64(cost)
}

// CountRefusal counts a failed append.
func (m *Meter) CountRefusal(reason fairlogv1.Reason) {
	m.openPeriod().addRefusals(reason, 1)
	m.refusals.add(reason, 1)
	m.recorder.CountRefusal(reason)
}

// CountClusterFailure records that the cause of a failure cannot be the tenant's.
func (m *Meter) CountClusterFailure() { m.openPeriod().clusterFailureCount++ }

// GetRefusals returns the refusals since the Meter was created.
func (m *Meter) GetRefusals() RefusalCounts { return m.refusals }

// Conditions are the flags of a fairlogv1.TenantUsage.
type Conditions struct{ MissedTarget, OverQuota, Throttled bool }

// FindConditions judges the recent appends.
func (m *Meter) FindConditions() (conditions Conditions) {
	m.recorder.applySamples()
	var sum verdictCounts
	for _, counts := range m.listRecent() {
		if counts != nil {
			sum.add(&counts.verdictCounts)
			conditions.OverQuota = conditions.OverQuota || counts.refusals[fairlogv1.Reason_QUOTA_EXCEEDED] > 0
		}
	}
	isDelayed := sum.lateCount >= minRecentLateCount
	conditions.MissedTarget = isDelayed && sum.hasMissedTarget()
	conditions.Throttled = sum.throttledCount > 0 || isDelayed && !sum.isWithinShare()
	return conditions
}

// FindRecentP99 returns the p99 latency of the recent point appends, or 0 without any.
func (m *Meter) FindRecentP99() time.Duration {
	m.recorder.applySamples()
	var sum histogram
	var maxLatency time.Duration
	for _, counts := range m.listRecent() {
		if counts == nil {
			continue
		}
		maxLatency = max(maxLatency, counts.maxLatency)
		counts.latency.addTo(&sum)
	}
	return sum.findQuantile(0.99, maxLatency)
}
