package node

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

const (
	// maxCurrentLag is the age of its oldest unacknowledged entry at which a follower is reported as lagging.
	// It is below the 1 s for which admission remembers an entry.
	maxCurrentLag = 750 * time.Millisecond
	// maxUnsharedStatusAge replaces maxStatusAge for a peer that shares no group, and so sends one status per second.
	maxUnsharedStatusAge = time.Second + maxStatusAge
)

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// GetReport implements nodeapi.Engine.
func (n *Node) GetReport() *fairlogv1.NodeReport {
	health, space, keys, logs := n.store.WAL.GetHealth(), n.store.GetSpace(), n.store.Keys.GetStats(), n.store.Logs.GetStats()
	report := &fairlogv1.NodeReport{
		NodeId: n.id, Ready: n.isReadyWithin(electionGracePeriod) && !n.failed && !n.self.Status.Stopping, MetadataVersion: n.metadata.GetVersion(),
		DiskId: n.store.GetDiskID(), MaxFormatVersion: metadata.MaxFormatVersion,
		Disk: &fairlogv1.DiskReport{
			Slow: health.Slow, FsyncP50Ms: convertToMilliseconds(health.FlushP50), FsyncP99Ms: convertToMilliseconds(health.FlushP99),
			OldestFsyncAgeMs: convertToMilliseconds(health.OldestFlushAge), FsyncCount: health.FlushCount, UnsyncedBytes: health.UnsyncedBytes,
			UsedBytes: space.UsedBytes, FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes,
			KeyCount: keys.KeyCount, KeyMemoryBytes: keys.MemoryBytes,
			DamagedAppendCount: logs.DamagedAppendCount, RepairedAppendCount: logs.RepairedAppendCount, ScrubbedBytes: n.store.GetScrubbedBytes(),
			UnsortedBytes: logs.UnsortedBytes,
		},
	}
	if age := n.store.GetStalledReadAge(); age > 0 {
		report.Disk.Slow, report.Disk.StalledReadAgeMs = true, convertToMilliseconds(age)
	}
	unerasedCount, unerasedAge := n.store.DescribeErasure()
	report.Disk.UnerasedLogCount, report.Disk.OldestUnerasedAgeSeconds = uint64(unerasedCount), unerasedAge.Seconds()
	report.Problems = n.clearance.ListProblems()
	n.FillReport(report)
	report.BalancePlan = n.getBalancePlan()
	n.archiver.FillReport(report, slices.ContainsFunc(n.groups, func(g *group) bool { return n.archiver.HasLogAtEarlierLocation(g.state) }))
	report.Problems = slices.Concat(report.Problems, n.listIdentityProblems(), n.listRecoveryProblems(), n.listMoveProblems())
	outstandingByNode := map[uint32]uint64{}
	for _, g := range n.groups {
		replicaReport := g.describeReplica()
		report.Replicas = append(report.Replicas, replicaReport)
		report.MaxLogId = max(report.MaxLogId, g.findMaxLogID())
		if replicaReport.LeaderNodeId == 0 {
			n.archiver.ReportLeaderlessGroup(report, g.id, g.state)
		}
		for _, progress := range replicaReport.Progress {
			if progress.Reachable {
				replicaReport.OutstandingBytes += progress.LagBytes
				outstandingByNode[progress.NodeId] += progress.LagBytes
			}
		}
	}
	for _, p := range n.peers.ListPeers() {
		if p != n.self && (p.IsHeard(n.loop.Now(), maxStatusAge) || !p.SharesGroup && p.IsHeard(n.loop.Now(), maxUnsharedStatusAge)) {
			report.RunningPeerIds = append(report.RunningPeerIds, p.ID)
		}
		if outstandingBytes, isFed := outstandingByNode[p.ID]; isFed {
			delay, baseline := p.Window.GetDelays()
			report.Windows = append(report.Windows, &fairlogv1.WindowReport{
				NodeId: p.ID, WindowBytes: uint64(p.Window.GetSize()), OutstandingBytes: outstandingBytes,
				DelayMs: convertToMilliseconds(delay), BaselineMs: convertToMilliseconds(baseline), Slow: p.Window.Slow,
			})
		}
	}
	return report
}

func (g *group) describeReplica() *fairlogv1.ReplicaReport {
	r := g.replica
	report := &fairlogv1.ReplicaReport{
		GroupId: g.id, ReplicaId: r.GetID(), Role: "follower", LeaderNodeId: g.getLeaderNodeID(), Term: r.GetTerm(), AppliedIndex: r.GetAppliedIndex(),
		ReadOnly: g.isReadOnly(),
	}
	switch {
	case r.GetDivergence() != nil:
		report.Role = "diverged"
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
			isLagging := !r.IsCurrent(follower.ID) || g.leadership.GetCredits().GetLag(g.node.loop.Now(), follower.GetDurableIndex()) > maxCurrentLag
			report.Progress = append(report.Progress, &fairlogv1.ProgressReport{
				NodeId: metadata.GetNodeID(follower.ID), Voter: r.GetConfiguration().IsVoter(follower.ID), Reachable: follower.IsReachable(),
				Lagging: isLagging, LagBytes: uint64(r.CountBytesAfter(follower.GetDurableIndex())),
			})
		}
	}
	if report.LeaderNodeId == 0 {
		last := r.GetLastPosition()
		report.RolledBack = g.node.clearance.IsRolledBack(g.id)
		report.LastTerm, report.LastIndex = last.Term, last.Index
	}
	if configuration := r.GetConfiguration(); report.LeaderNodeId == 0 || len(configuration.OutgoingVoters) > 0 {
		report.Voters, report.OutgoingVoters = configuration.Voters, configuration.OutgoingVoters
	}
	return report
}
