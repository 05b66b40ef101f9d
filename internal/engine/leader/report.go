package leader

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// reportedTenantCount is the length of each ranking of tenants in a report.
const reportedTenantCount = 10

// FillReport sets the fields of report that describe requests and tenants.
func (s *Set) FillReport(report *fairlogv1.NodeReport) {
	now, statistics := s.loop.Now(), &s.statistics
	report.Tenants = s.rankTenants(now)
	report.QueuedBytes = uint64(s.countQueuedBytes())
	report.StoredAppendCount = statistics.storedCount
	report.PointBytes, report.BulkBytes = statistics.pointBytes, statistics.bulkBytes
	report.RefusalCounts = statistics.refusals.describe()
	report.ElectionCount = statistics.electionCount
	report.InShareP50Ms = statistics.inShareLatency.getQuantileMilliseconds(now, 0.5)
	report.InShareP99Ms = statistics.inShareLatency.getQuantileMilliseconds(now, 0.99)
}

// countQueuedBytes returns the size of the requests and chunks that wait for admission.
func (s *Set) countQueuedBytes() int {
	sizeBytes := s.queuedBytes
	for _, op := range s.uploads.active {
		sizeBytes += int(op.upload.receivedBytes - op.upload.stagedBytes)
	}
	return sizeBytes
}

func (t *tenant) isThrottled(now time.Duration) bool {
	return t.usage.throttledAt > 0 && now-t.usage.throttledAt < statisticsPeriod
}

// rankTenants returns the busiest tenants, and the busiest of the other throttled ones.
func (s *Set) rankTenants(now time.Duration) []*fairlogv1.TenantUsage {
	type ranked struct {
		tenant *tenant
		rate   float64
	}
	var ranking []ranked
	for _, term := range s.terms {
		for _, t := range term.tenants {
			if rate := t.usage.pointRate.Get(now) + t.usage.bulkRate.Get(now); rate >= 1 || t.isThrottled(now) {
				ranking = append(ranking, ranked{t, rate})
			}
		}
	}
	slices.SortFunc(ranking, func(a, b ranked) int { return cmp.Compare(b.rate, a.rate) })
	var usages []*fairlogv1.TenantUsage
	for _, entry := range ranking {
		if len(usages) < reportedTenantCount || len(usages) < 2*reportedTenantCount && entry.tenant.isThrottled(now) {
			usages = append(usages, entry.tenant.describeUsage(now))
		}
	}
	return usages
}

func (t *tenant) describeUsage(now time.Duration) *fairlogv1.TenantUsage {
	log := t.getApplied()
	return &fairlogv1.TenantUsage{
		Tenant: t.record.Name, StartOffset: log.Start.Offset, EndOffset: log.EndOffset, StoredBytes: log.EndByte - log.Start.Byte,
		PointRate: uint64(t.usage.pointRate.Get(now)), BulkRate: uint64(t.usage.bulkRate.Get(now)),
		P99Ms: t.usage.latency.getQuantileMilliseconds(now, 0.99), QueuedBytes: uint64(t.pendingBytes),
		Throttled: t.isThrottled(now), RefusalCounts: t.usage.refusals.describe(),
	}
}

// GetTenantUsage implements nodeapi.Engine.
func (s *Set) GetTenantUsage(tenantID uint64) (*fairlogv1.TenantUsage, *fairlogv1.Failure) {
	record := s.metadata.GetTenant(tenantID)
	if record == nil {
		return nil, refuseAsUnknownTenant(tenantID)
	}
	term := s.findTerm(record.GroupId)
	if term == nil {
		return nil, s.RefuseAsNotLeader(record.GroupId)
	}
	return term.getTenant(record, record.LogId).describeUsage(s.loop.Now()), nil
}
