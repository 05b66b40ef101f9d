package node

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

const (
	// reportedTenantCount is the length of each ranking of tenants in a report.
	reportedTenantCount = 10
	// maxCurrentLag is the age of its oldest unacknowledged entry at which a follower is reported as lagging.
	// It is below the 1 s for which admission remembers an entry.
	maxCurrentLag = 750 * time.Millisecond
)

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// GetReport implements nodeapi.Engine.
func (n *Node) GetReport() *fairlogv1.NodeReport {
	now := n.loop.Now()
	health, space, keys, logs := n.store.WAL.GetHealth(), n.store.GetSpace(), n.store.Keys.GetStats(), n.store.Logs.GetStats()
	report := &fairlogv1.NodeReport{
		NodeId: n.id, Ready: n.isReady() && !n.failed && !n.self.status.Stopping, MetadataVersion: n.metadata.GetVersion(),
		Disk: &fairlogv1.DiskReport{
			Slow: health.Slow, FsyncP50Ms: convertToMilliseconds(health.FlushP50), FsyncP99Ms: convertToMilliseconds(health.FlushP99),
			OldestFsyncAgeMs: convertToMilliseconds(health.OldestFlushAge), FsyncCount: health.FlushCount, UnsyncedBytes: health.UnsyncedBytes,
			UsedBytes: space.UsedBytes, FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes,
			KeyCount: keys.KeyCount, KeyMemoryBytes: keys.MemoryBytes,
			DamagedAppendCount: logs.DamagedAppendCount, RepairedAppendCount: logs.RepairedAppendCount, ScrubbedBytes: n.store.GetScrubbedBytes(),
		},
		Tenants:     n.rankTenants(now),
		QueuedBytes: uint64(n.countQueuedBytes()), StoredAppendCount: n.statistics.storedCount,
		PointBytes: n.statistics.pointBytes, BulkBytes: n.statistics.bulkBytes,
		RefusalCounts: n.statistics.refusals.describe(), ElectionCount: n.statistics.electionCount,
		InShareP50Ms: n.statistics.inShareLatency.getQuantileMilliseconds(now, 0.5),
		InShareP99Ms: n.statistics.inShareLatency.getQuantileMilliseconds(now, 0.99),
	}
	outstandingByNode := map[uint32]uint64{}
	for _, g := range n.groups {
		replicaReport := g.describeReplica()
		report.Replicas = append(report.Replicas, replicaReport)
		for _, progress := range replicaReport.Progress {
			if progress.Reachable {
				replicaReport.OutstandingBytes += progress.LagBytes
				outstandingByNode[progress.NodeId] += progress.LagBytes
			}
		}
	}
	for _, p := range n.peers {
		if outstandingBytes, isFed := outstandingByNode[p.id]; isFed {
			delay, baseline := p.window.GetDelays()
			report.Windows = append(report.Windows, &fairlogv1.WindowReport{
				NodeId: p.id, WindowBytes: uint64(p.window.GetSize()), OutstandingBytes: outstandingBytes,
				DelayMs: convertToMilliseconds(delay), BaselineMs: convertToMilliseconds(baseline), Slow: p.window.Slow,
			})
		}
	}
	return report
}

// countQueuedBytes returns the size of the requests and chunks that wait for admission.
func (n *Node) countQueuedBytes() int {
	sizeBytes := n.queuedBytes
	for _, op := range n.uploads.active {
		sizeBytes += int(op.upload.receivedBytes - op.upload.stagedBytes)
	}
	return sizeBytes
}

func (g *group) describeReplica() *fairlogv1.ReplicaReport {
	r := g.replica
	report := &fairlogv1.ReplicaReport{
		GroupId: g.id, ReplicaId: r.GetID(), Role: "follower", LeaderNodeId: g.getLeaderNodeID(), Term: r.GetTerm(), AppliedIndex: r.GetAppliedIndex(),
	}
	switch {
	case !r.IsStarted():
		report.Role = "unconfirmed"
	case g.isBecomingLeader():
		report.Role, report.LeaderNodeId = "candidate", 0
	case !r.GetConfiguration().IsVoter(r.GetID()):
		report.Role = "learner"
	case r.IsLeader():
		report.Role = "leader"
		report.Progress = []*fairlogv1.ProgressReport{{
			NodeId: g.node.id, Voter: true, Reachable: true, LagBytes: uint64(r.CountBytesAfter(r.GetDurableIndex())),
		}}
		for _, follower := range r.GetFollowers() {
			isLagging := !r.IsCurrent(follower.ID) || g.leadership.credits.GetLag(g.node.loop.Now(), follower.GetDurableIndex()) > maxCurrentLag
			report.Progress = append(report.Progress, &fairlogv1.ProgressReport{
				NodeId: metadata.GetNodeID(follower.ID), Voter: r.GetConfiguration().IsVoter(follower.ID), Reachable: follower.IsReachable(),
				Lagging: isLagging, LagBytes: uint64(r.CountBytesAfter(follower.GetDurableIndex())),
			})
		}
	}
	return report
}

func (t *tenant) isThrottled(now time.Duration) bool {
	return t.usage.throttledAt > 0 && now-t.usage.throttledAt < statisticsPeriod
}

// rankTenants returns the busiest tenants, and the busiest of the other throttled ones.
func (n *Node) rankTenants(now time.Duration) []*fairlogv1.TenantUsage {
	type ranked struct {
		tenant *tenant
		rate   float64
	}
	var ranking []ranked
	for _, l := range n.listLeaderships() {
		for _, t := range l.tenants {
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
func (n *Node) GetTenantUsage(tenantID uint64) (*fairlogv1.TenantUsage, *fairlogv1.Failure) {
	record := n.metadata.GetTenant(tenantID)
	if record == nil {
		return nil, refuseAsUnknownTenant(tenantID)
	}
	g := n.groupsByID[record.GroupId]
	if g == nil || g.leadership == nil {
		return nil, n.refuseAsNotLeader(record.GroupId)
	}
	return g.leadership.getTenant(record, record.LogId).describeUsage(n.loop.Now()), nil
}
