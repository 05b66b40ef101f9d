package leader

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// FillReport sets the fields of report that describe the requests and tenants of a node's sets.
func FillReport(report *fairlogv1.NodeReport, sets ...*Set) {
	sets[0].clock.FillReport(report)
	var recorders []*usage.Recorder
	var results []*scanResult
	for _, s := range sets {
		recorders = append(recorders, &s.statistics.recorder)
		if s.statistics.lastScan != nil {
			results = append(results, s.statistics.lastScan)
		}
		report.QueuedBytes += uint64(s.countQueuedBytes())
		report.ElectionCount += s.statistics.electionCount
	}
	usage.FillReport(report, recorders...)
	report.Tenants, report.TenantCounts = mergeScans(results)
}

// countQueuedBytes returns the size of the requests and chunks that wait for admission.
func (s *Set) countQueuedBytes() int {
	sizeBytes := s.queuedBytes
	for _, op := range s.uploads.active {
		sizeBytes += int(op.upload.receivedBytes - op.upload.stagedBytes)
	}
	return sizeBytes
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

// GetTenantUsage implements nodeapi.Shard.
func (s *Set) GetTenantUsage(tenantID uint64) (*fairlogv1.TenantUsage, *fairlogv1.Failure) {
	record := s.metadata.GetTenant(tenantID)
	if record == nil {
		return nil, refuseAsUnknownTenant(tenantID)
	}
	groupID := metadata.GetServingGroupID(record)
	leadership := s.findLeadership(groupID)
	if leadership == nil {
		return nil, s.RefuseAsNotLeader(groupID)
	}
	return leadership.getTenant(record, metadata.GetServingLogID(record)).describeUsage(s.loop.Now()), nil
}
