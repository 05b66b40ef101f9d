package leader

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// loadBurst is the size of tenantUsage.overShareLoad, as a time at the guaranteed rate.
const loadBurst = 100 * time.Millisecond

// statistics holds a node's measurements.
type statistics struct {
	recorder      usage.Recorder
	electionCount uint64

	scan     *tenantScan // Nil unless one is running.
	lastScan *scanResult // Nil before the end of the first.
}

// tenantUsage holds a leader's measurements of one tenant.
type tenantUsage struct {
	pointRate, bulkRate admission.Rate
	// overShareLoad limits what the appends beyond the share add to the group's load to the guaranteed rate.
	overShareLoad      admission.Bucket
	meter              usage.Meter
	firstMoveRefusalAt time.Duration // 0 while the tenant is served.
}

// SetUsageSink implements nodeapi.Shard.
func (s *Set) SetUsageSink(sink func(usage.Period)) { s.statistics.recorder.OnPeriod = sink }

// FlushUsage implements nodeapi.Shard.
func (s *Set) FlushUsage() {
	for _, leadership := range s.leaderships { // What they store from now on is not counted.
		leadership.endCoverage(false)
	}
	s.statistics.recorder.EndPeriod()
}

// countRefusal counts the failure of an append.
func (op *operation) countRefusal(failure *fairlogv1.Failure) {
	switch recorder := &op.set.statistics.recorder; {
	case op.tenant != nil:
		op.tenant.usage.meter.CountRefusal(failure.Reason)
		if op.set.isClusterFailure(failure) {
			op.tenant.usage.meter.CountClusterFailure()
		}
	case failure.RetryAfter != nil: // An election or a move delays the tenant. A redirect does not.
		recorder.CountUnrouted(op.request.TenantID, op.set.selectCoveredGroup(failure.GroupId), failure.Reason, op.set.isClusterFailure(failure))
	default:
		recorder.CountRefusal(failure.Reason)
	}
}

// CountThrottled implements nodeapi.Shard.
func (s *Set) CountThrottled(tenantID, appendCount uint64) {
	s.statistics.recorder.CountTenantRefusals(tenantID, fairlogv1.Reason_THROTTLED, appendCount)
}

func (t *tenant) recordStored(op *operation, now time.Duration) {
	cost, latency := op.item.Cost, now-op.arrivedAt
	if op.upload != nil {
		t.usage.meter.CountBulk(cost)
		t.usage.bulkRate.Add(now, cost)
		return
	}
	isInShare := !op.item.IsOverShare()
	t.usage.meter.CountPoint(cost, latency, isInShare)
	if op.item.HasWaitedForLimit() || !isInShare && t.usage.meter.IsAheadOfGuarantee(op.arrivedAt) {
		t.usage.meter.CountOverLimit()
	}
	t.usage.meter.RecordArrival(cost, op.arrivedAt)
	t.usage.pointRate.Add(now, cost)
	guaranteedRate := float64(t.usage.meter.GuaranteedRate)
	if isInShare || t.usage.overShareLoad.Take(now, cost, guaranteedRate, guaranteedRate*loadBurst.Seconds()) == 0 {
		t.leadership.pointRate.Add(now, cost)
	}
}
