package control

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// GetReport implements nodeapi.Engine.
func (n *Node) GetReport() *fairlogv1.NodeReport {
	n.loop.PauseSiblings()
	health, space := n.store.WAL.GetHealth(), n.store.GetSpace()
	logs, keys := n.store.GetIndexStats()
	report := &fairlogv1.NodeReport{
		NodeId: n.id, Ready: n.isReadyWithin(electionGracePeriod) && !n.failed && !n.self.Status.Stopping, MetadataVersion: n.metadata.GetVersion(),
		DiskId: n.store.GetDiskID(), MaxFormatVersion: metadata.MaxFormatVersion,
		Disk: &fairlogv1.DiskReport{
			Slow: health.Slow, FsyncP50Ms: convertToMilliseconds(health.FlushP50), FsyncP99Ms: convertToMilliseconds(health.FlushP99),
			OldestFsyncAgeMs: convertToMilliseconds(health.OldestFlushAge), FsyncCount: health.FlushCount, UnsyncedBytes: health.UnsyncedBytes,
			UsedBytes: space.UsedBytes, FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes,
			KeyCount: keys.KeyCount, KeyMemoryBytes: keys.MemoryBytes,
			DamagedAppendCount: logs.DamagedAppendCount, RepairedAppendCount: logs.RepairedAppendCount, ScrubbedBytes: n.store.GetScrubbedBytes(),
			UnsortedBytes: logs.UnsortedBytes, Budget: n.describeBudget(),
		},
	}
	if age := n.store.GetStalledReadAge(); age > 0 {
		report.Disk.Slow, report.Disk.StalledReadAgeMs = true, convertToMilliseconds(age)
	}
	unerasedCount, unerasedAge := n.store.DescribeErasure()
	report.Disk.UnerasedLogCount, report.Disk.OldestUnerasedAgeSeconds = uint64(unerasedCount), unerasedAge.Seconds()
	report.Problems = n.clearance.ListProblems()
	shard.FillRequestReport(report, n.shards)
	report.BalancePlan = n.getBalancePlan()
	n.getCatalogArchiver().FillReport(report, slices.ContainsFunc(n.groups, func(g *group) bool { return n.getCatalogArchiver().HasLogAtEarlierLocation(g.State) }))
	report.Problems = slices.Concat(report.Problems, n.listIdentityProblems(), n.listRecoveryProblems(), n.listThrottleProblems())
	for _, s := range n.shards {
		report.Problems = append(report.Problems, s.ListMoveProblems()...)
	}
	outstandingByNode, creations := map[uint32]uint64{}, groupstate.Creations{}
	for _, g := range n.groups {
		replicaReport := g.DescribeReplica()
		report.Replicas = append(report.Replicas, replicaReport)
		replicaReport.UnlistedLogs = g.listUnlistedLogs()
		creations.Merge(g.findCreations())
		report.MaxLogId, report.CreationTerm = creations.MaxLogID, creations.Term
		if replicaReport.LeaderNodeId == 0 {
			replicaReport.RolledBack = n.clearance.IsRolledBack(g.ID)
			g.Shard.Archiver.ReportLeaderlessGroup(report, g.ID, g.State)
		}
		for _, progress := range replicaReport.Progress {
			if progress.Reachable {
				replicaReport.OutstandingBytes += progress.LagBytes
				outstandingByNode[progress.NodeId] += progress.LagBytes
			}
		}
	}
	for _, p := range n.peers.ListPeers() {
		if p != n.self && (p.IsHeard(n.loop.Now(), shard.MaxStatusAge) || !p.SharesGroup && p.IsHeard(n.loop.Now(), nodeapi.MaxRunningPeerAge)) {
			report.RunningPeerIds = append(report.RunningPeerIds, p.ID)
		}
		if outstandingBytes, isFed := outstandingByNode[p.ID]; isFed {
			report.Windows = append(report.Windows, describeWindows(p, outstandingBytes))
		}
	}
	return report
}

// describeWindows returns the sum of the shards' windows for p, with the highest of their delays.
func describeWindows(p *peers.Peer, outstandingBytes uint64) *fairlogv1.WindowReport {
	report := &fairlogv1.WindowReport{NodeId: p.ID, OutstandingBytes: outstandingBytes, Slow: p.Window.Slow}
	for _, shardPeer := range p.ListShardPeers() {
		delay, baseline := shardPeer.Window.GetDelays()
		report.WindowBytes += uint64(shardPeer.Window.GetSize())
		report.DelayMs, report.BaselineMs = max(report.DelayMs, convertToMilliseconds(delay)), max(report.BaselineMs, convertToMilliseconds(baseline))
	}
	return report
}
