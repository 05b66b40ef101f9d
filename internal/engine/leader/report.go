package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// reportedTenantCount is the length of each ranking of tenants in a report.
const reportedTenantCount = 10

// FillReport sets the fields of report that describe requests and tenants.
func (s *Set) FillReport(report *fairlogv1.NodeReport) {
	s.clock.FillReport(report)
	s.statistics.recorder.FillReport(report)
	report.Tenants, report.TenantCounts = s.rankTenants(s.loop.Now())
	report.QueuedBytes = uint64(s.countQueuedBytes())
	report.ElectionCount = s.statistics.electionCount
}

// countQueuedBytes returns the size of the requests and chunks that wait for admission.
func (s *Set) countQueuedBytes() int {
	sizeBytes := s.queuedBytes
	for _, op := range s.uploads.active {
		sizeBytes += int(op.upload.receivedBytes - op.upload.stagedBytes)
	}
	return sizeBytes
}

// ranking counts tenants, and keeps the reportedTenantCount with the highest scores.
type ranking struct {
	tenantCount uint32
	highest     []rankedTenant // By descending score.
}

type rankedTenant struct {
	tenant *tenant
	score  float64
}

func (r *ranking) addTenant(t *tenant, score float64) {
	r.tenantCount++
	index := len(r.highest)
	for index > 0 && r.highest[index-1].score < score {
		index--
	}
	r.highest = slices.Insert(r.highest, index, rankedTenant{t, score})
	r.highest = r.highest[:min(len(r.highest), reportedTenantCount)]
}

// rankTenants returns the Tenants and TenantCounts of a report.
func (s *Set) rankTenants(now time.Duration) ([]*fairlogv1.TenantUsage, *fairlogv1.TenantCounts) {
	var busy, throttled, overQuota, missingTarget ranking
	tenantCount := 0
	for _, term := range s.terms {
		tenantCount += len(term.tenants)
		for _, t := range term.tenants {
			rate := t.usage.pointRate.Get(now) + t.usage.bulkRate.Get(now)
			if rate >= 1 {
				busy.addTenant(t, rate)
			}
			conditions := t.usage.meter.FindConditions()
			if conditions.Throttled {
				throttled.addTenant(t, rate)
			}
			if conditions.OverQuota {
				overQuota.addTenant(t, rate)
			}
			if conditions.MissedTarget {
				missingTarget.addTenant(t, t.usage.meter.FindRecentP99().Seconds())
			}
		}
	}
	var usages []*fairlogv1.TenantUsage
	isListed := map[*tenant]bool{}
	for _, ranked := range slices.Concat(busy.highest, throttled.highest, overQuota.highest, missingTarget.highest) {
		if !isListed[ranked.tenant] {
			isListed[ranked.tenant] = true
			usages = append(usages, ranked.tenant.describeUsage(now))
		}
	}
	return usages, &fairlogv1.TenantCounts{
		Total: uint32(tenantCount), MissedTarget: missingTarget.tenantCount,
		OverQuota: overQuota.tenantCount, Throttled: throttled.tenantCount,
	}
}

func (t *tenant) describeUsage(now time.Duration) *fairlogv1.TenantUsage {
	log, conditions := t.getApplied(), t.usage.meter.FindConditions()
	return &fairlogv1.TenantUsage{
		Tenant: t.record.Name, StartOffset: log.Start.Offset, EndOffset: log.EndOffset, StoredBytes: log.EndByte - log.Start.Byte,
		PointRate: uint64(t.usage.pointRate.Get(now)), BulkRate: uint64(t.usage.bulkRate.Get(now)),
		P99Ms: float64(t.usage.meter.FindRecentP99().Microseconds()) / 1000, QueuedBytes: uint64(t.pendingBytes),
		Throttled: conditions.Throttled, RefusalCounts: t.usage.meter.GetRefusals().GetByName(),
		MissedTarget: conditions.MissedTarget, OverQuota: conditions.OverQuota,
		ArchivedOffset: log.GetArchive().Uploaded.End.Offset, LocalStartOffset: log.GetLocalStart().Offset,
		ShareRate: uint64(t.share.GetShareRate(now)),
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
