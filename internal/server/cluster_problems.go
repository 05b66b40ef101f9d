package server

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage"
)

// The values of Problem.Severity.
const (
	severityCritical = "critical"
	severityWarning  = "warning"
	severityInfo     = "info"
)

const (
	// A disk is nearly full below min(nearlyFullDiskBytes, its size / nearlyFullDivisor) of free space,
	// which is before storage.SpaceLow refuses bulk appends.
	nearlyFullDiskBytes = 4 << 30
	nearlyFullDivisor   = 6
	// certificateRenewalTime is how long before its expiry a certificate is reported.
	certificateRenewalTime = 30 * 24 * time.Hour
	// The number of groups, and of tenants or tokens, that one problem names.
	maxListedGroupCount = 16
	maxListedNameCount  = 5
)

var expiredCertificateText = x509.CertificateInvalidError{Reason: x509.Expired}.Error()

func newProblem(kind, severity, format string, arguments ...any) *fairlogv1.Problem {
	return &fairlogv1.Problem{Kind: kind, Severity: severity, Message: fmt.Sprintf(format, arguments...)}
}

type problemList []*fairlogv1.Problem

func (l *problemList) add(kind, severity, format string, arguments ...any) {
	*l = append(*l, newProblem(kind, severity, format, arguments...))
}

// addDistinct skips the problems that another node has reported too.
func (l *problemList) addDistinct(problems []*fairlogv1.Problem) {
	for _, problem := range problems {
		if !slices.ContainsFunc(*l, func(listed *fairlogv1.Problem) bool { return listed.Message == problem.Message }) {
			*l = append(*l, problem)
		}
	}
}

// findProblems returns the problems of groups and nodes, the critical ones first, and then at most one
// problem for each condition of tenants and tokens.
func (v *clusterView) findProblems(now time.Time) []*fairlogv1.Problem {
	var problems problemList
	for _, node := range v.nodes {
		switch {
		case v.reports[node.Id] != nil:
		case v.hasUnusableAddress(node.Id):
			problems.add("address_unusable", severityCritical,
				"Node %d is running, but does not answer at its grpc_address %s. Correct it, or run 'fairlog node update %[1]d'.",
				node.Id, node.GrpcAddress)
		default:
			problems.add("node_down", severityWarning, "Node %d in zone %s is down.", node.Id, node.Zone)
		}
		// gRPC returns the error of a handshake only as text.
		if _, validity, isExpired := strings.Cut(v.failures[node.Id].GetMessage(), expiredCertificateText); isExpired {
			problems.add("certificate_expired", severityCritical,
				"The certificate of node %d is refused: %s.", node.Id, strings.TrimSuffix(validity, `"`))
		}
	}
	problems = slices.Concat(problems, v.findMetadataProblems(), v.findQuorumProblems(), v.findGroupProblems(), v.findKeyProblems())
	var reports []*fairlogv1.NodeReport
	for _, node := range v.nodes {
		if report := v.reports[node.Id]; report != nil {
			reports = append(reports, report)
			problems.addDistinct(slices.Concat(report.Problems, findNodeProblems(report, now)))
		}
	}
	slices.SortStableFunc(problems, func(a, b *fairlogv1.Problem) int {
		order := []string{severityCritical, severityWarning, severityInfo}
		return cmp.Compare(slices.Index(order, a.Severity), slices.Index(order, b.Severity))
	})
	return slices.Concat(problems, findTenantProblems(reports), findTokenProblems(reports))
}

func (v *clusterView) hasUnusableAddress(nodeID uint32) bool {
	return v.reports[nodeID] == nil && v.failedTwice[nodeID] && v.isHeardByPeers(nodeID)
}

// findLeaderNodeID returns the node that leads a group, or 0. A leader with an unusable address sends no report,
// so it counts if every replica that has reported the group's highest term follows it.
func (v *clusterView) findLeaderNodeID(groupID uint32) uint32 {
	if leader, hasLeader := v.leaders[groupID]; hasLeader {
		return leader.nodeID
	}
	var latest *fairlogv1.ReplicaReport
	for _, report := range v.reports {
		for _, replica := range report.Replicas {
			if replica.GroupId == groupID && (replica.Term > latest.GetTerm() || replica.Term == latest.GetTerm() && replica.LeaderNodeId == 0) {
				latest = replica
			}
		}
	}
	if v.hasUnusableAddress(latest.GetLeaderNodeId()) {
		return latest.LeaderNodeId
	}
	return 0
}

func (v *clusterView) isHeardByPeers(nodeID uint32) bool {
	for _, report := range v.reports {
		if slices.Contains(report.RunningPeerIds, nodeID) {
			return true
		}
	}
	return false
}

func (v *clusterView) findGroupProblems() (problems problemList) {
	var leaderlessGroupIDs, stalledGroupIDs []uint32
	laggingGroupIDs, lagBytes := map[uint32][]uint32{}, map[uint32]uint64{}
	for _, group := range v.groups {
		leader, hasLeader := v.leaders[group.Id]
		if v.findLeaderNodeID(group.Id) == 0 {
			leaderlessGroupIDs = append(leaderlessGroupIDs, group.Id)
		} else if hasLeader && !canCommit(v.reports[leader.nodeID], leader.ReplicaReport) {
			stalledGroupIDs = append(stalledGroupIDs, group.Id)
		}
		for _, progress := range leader.GetProgress() {
			if !isCurrent(progress) && v.reports[progress.NodeId] != nil {
				laggingGroupIDs[progress.NodeId] = append(laggingGroupIDs[progress.NodeId], group.Id)
				lagBytes[progress.NodeId] += progress.LagBytes
			}
		}
	}
	if len(leaderlessGroupIDs) > 0 {
		problems.add("no_leader", severityCritical, "There is no leader for %s.", formatGroups(leaderlessGroupIDs))
	}
	if len(stalledGroupIDs) > 0 {
		problems.add("commits_stalled", severityCritical,
			"Appends cannot commit in %s: most replicas are stalled, lagging or unreachable.", formatGroups(stalledGroupIDs))
	}
	for _, nodeID := range slices.Sorted(maps.Keys(laggingGroupIDs)) {
		problems.add("lagging_replica", severityWarning,
			"Node %d has lagging or unreachable replicas of %s, %d bytes behind in total.",
			nodeID, formatGroups(slices.Compact(laggingGroupIDs[nodeID])), lagBytes[nodeID])
	}
	return problems
}

// canCommit reports whether leader, a replica of report's node, finds a majority of its voters current.
func canCommit(report *fairlogv1.NodeReport, leader *fairlogv1.ReplicaReport) bool {
	healthyCount, voterCount := countHealthyVoters(leader, func(nodeID uint32) bool {
		return nodeID != report.NodeId || !hasStalledDisk(report)
	})
	return healthyCount > voterCount/2
}

func formatGroups(groupIDs []uint32) string {
	switch {
	case len(groupIDs) == 1:
		return fmt.Sprintf("group %d", groupIDs[0])
	case len(groupIDs) <= maxListedGroupCount:
		return fmt.Sprintf("groups %v", groupIDs)
	default:
		return fmt.Sprintf("groups %v and %d more", groupIDs[:maxListedGroupCount], len(groupIDs)-maxListedGroupCount)
	}
}

// findNodeProblems returns the problems of a node's disk and certificate.
func findNodeProblems(report *fairlogv1.NodeReport, now time.Time) (problems problemList) {
	nodeID, disk := report.NodeId, report.Disk
	if ageMs := disk.GetStalledReadAgeMs(); ageMs > disk.GetOldestFsyncAgeMs() {
		problems.add("slow_disk", severityWarning, "Node %d has a slow disk: a read has been running for %.1f ms.", nodeID, ageMs)
	} else if disk.GetSlow() {
		problems.add("slow_disk", severityWarning,
			"Node %d has a slow disk: fsync p99 is %.1f ms, and the running fsync is %.1f ms old.",
			nodeID, disk.FsyncP99Ms, disk.OldestFsyncAgeMs)
	}
	if disk.GetFreeBytes() < min(nearlyFullDiskBytes, disk.GetTotalBytes()/nearlyFullDivisor) {
		problems.add("disk_nearly_full", severityCritical,
			"Node %d has a nearly full disk: %d of %d MiB are free.", nodeID, disk.FreeBytes>>20, disk.TotalBytes>>20)
	}
	if count := disk.GetDamagedAppendCount(); count > 0 {
		problems.add("unrepaired_damage", severityCritical,
			"Node %d has %s that no replica has repaired.", nodeID, english.Plural(int(count), "damaged append", ""))
	}
	if disk.GetOldestUnerasedAgeSeconds() > storage.ErasureDeadline.Seconds() {
		problems.add("erasure_overdue", severityWarning, "Node %d has not erased a log that was dropped %.0f hours ago.",
			nodeID, disk.OldestUnerasedAgeSeconds/time.Hour.Seconds())
	}
	if report.CertificateExpireTime == nil {
		return problems
	}
	if expireTime := report.CertificateExpireTime.AsTime(); now.After(expireTime) {
		problems.add("certificate_expired", severityCritical,
			"The certificate of node %d expired at %s: new connections to it fail.", nodeID, expireTime.Format(time.RFC3339))
	} else if expireTime.Sub(now) < certificateRenewalTime {
		problems.add("certificate_expiring", severityWarning,
			"The certificate of node %d expires at %s.", nodeID, expireTime.Format(time.RFC3339))
	}
	return problems
}

// tenantConditions are the flags of a TenantUsage. Each is a kind of problem, and a label of the tenants metric.
var tenantConditions = []struct {
	kind, severity, format string
	isFlagged              func(*fairlogv1.TenantUsage) bool
	getCount               func(*fairlogv1.TenantCounts) uint32
}{
	{
		"latency_target_missed", severityCritical,
		"Appends within their share fail or miss the latency target for %s. A p99 covers all stored point appends.",
		(*fairlogv1.TenantUsage).GetMissedTarget, (*fairlogv1.TenantCounts).GetMissedTarget,
	},
	{
		"quota_exceeded", severityWarning, "Appends are refused at the storage quota of %s.",
		(*fairlogv1.TenantUsage).GetOverQuota, (*fairlogv1.TenantCounts).GetOverQuota,
	},
	{
		"throttled", severityInfo, "Load above the share is throttled for %s.",
		(*fairlogv1.TenantUsage).GetThrottled, (*fairlogv1.TenantCounts).GetThrottled,
	},
}

func findTenantProblems(reports []*fairlogv1.NodeReport) (problems problemList) {
	var usages []*fairlogv1.TenantUsage
	for _, report := range reports {
		usages = append(usages, report.Tenants...)
	}
	slices.SortStableFunc(usages, func(a, b *fairlogv1.TenantUsage) int { return cmp.Compare(b.P99Ms, a.P99Ms) })
	for _, condition := range tenantConditions {
		var names []string
		for _, usage := range usages {
			switch {
			case !condition.isFlagged(usage):
			case usage.MissedTarget:
				names = append(names, fmt.Sprintf("%s (p99 %.1f ms)", usage.Tenant, usage.P99Ms))
			default:
				names = append(names, usage.Tenant)
			}
		}
		tenantCount := 0
		for _, report := range reports {
			tenantCount += int(condition.getCount(report.TenantCounts))
		}
		if len(names) > 0 {
			problems.add(condition.kind, condition.severity, condition.format, formatNames(tenantCount, "tenant", names))
		}
	}
	return problems
}

func findTokenProblems(reports []*fairlogv1.NodeReport) (problems problemList) {
	var tokens []*fairlogv1.ExpiringToken
	for _, report := range reports {
		tokens = append(tokens, report.ExpiringTokens...)
	}
	slices.SortFunc(tokens, compareExpiry)
	var names []string
	for _, token := range tokens {
		names = append(names, fmt.Sprintf("%s (for %s, valid until %s)",
			token.TokenId, cmp.Or(token.Tenant, "all tenants"), token.ExpireTime.AsTime().Format(time.RFC3339)))
	}
	if names = slices.Compact(names); len(names) > 0 {
		problems.add("token_expiring", severityWarning, "Clients use %s.", formatNames(len(names), "expiring token", names))
	}
	return problems
}

// formatNames returns text such as "9 tenants: a, b, c, d, e and 4 more". names has some of totalCount names.
func formatNames(totalCount int, noun string, names []string) string {
	totalCount = max(totalCount, len(names))
	names = names[:min(len(names), maxListedNameCount)]
	text := english.Plural(totalCount, noun, "") + ": " + strings.Join(names, ", ")
	if totalCount > len(names) {
		text += " and " + humanize.Comma(int64(totalCount-len(names))) + " more"
	}
	return text
}

func (s *Server) listReservationProblems() (problems problemList) {
	if nodeIDs, reservableRate := s.metadata.ListOverbookedNodes(); len(nodeIDs) > 0 {
		problems.add("overbooked", severityWarning, "The reservations on nodes %v exceed %d bytes per second, which leaves the other tenants little "+
			"or no guaranteed rate: lower a reserved_rate, raise point_capacity, or add nodes.", nodeIDs, reservableRate)
	}
	return problems
}
