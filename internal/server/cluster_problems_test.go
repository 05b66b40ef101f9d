package server

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

func TestProblemsOfNodesPrecedeOneLineForEachTenantCondition(t *testing.T) {
	now := time.Date(2027, 1, 8, 14, 2, 0, 0, time.UTC)
	tokens := []*fairlogv1.ExpiringToken{{TokenId: "abc", Tenant: "quiet", ExpireTime: timestamppb.New(now.Add(time.Hour))}}
	reports := map[uint32]*fairlogv1.NodeReport{
		1: {
			NodeId: 1, CertificateExpireTime: timestamppb.New(now.Add(29 * 24 * time.Hour)), ExpiringTokens: tokens,
			TenantCounts: &fairlogv1.TenantCounts{Throttled: 40},
			Disk:         &fairlogv1.DiskReport{OldestFsyncAgeMs: 5000},
			Replicas: []*fairlogv1.ReplicaReport{{GroupId: 1, Role: "leader", Progress: []*fairlogv1.ProgressReport{
				{NodeId: 1, Voter: true, Reachable: true}, {NodeId: 2, Voter: true, Reachable: true}, {NodeId: 3, Voter: true},
			}}},
		},
		2: {
			NodeId: 2, CertificateExpireTime: timestamppb.New(now.Add(-time.Minute)), ExpiringTokens: tokens,
			TenantCounts: &fairlogv1.TenantCounts{MissedTarget: 1, OverQuota: 1},
			Tenants:      []*fairlogv1.TenantUsage{{Tenant: "quiet", P99Ms: 89, MissedTarget: true}, {Tenant: "full", OverQuota: true}},
		},
	}
	for index := range 10 {
		reports[1].Tenants = append(reports[1].Tenants, &fairlogv1.TenantUsage{Tenant: fmt.Sprint("f", index), Throttled: true})
	}
	view := newClusterView([]*metadatapb.Node{{Id: 1}, {Id: 2}, {Id: 3, Zone: "c"}}, []*metadatapb.Group{{Id: 1}}, reports)
	var actual []string
	for _, problem := range view.findProblems(now) {
		actual = append(actual, problem.Severity+": "+problem.Message)
	}
	expected := []string{
		"critical: Appends cannot commit in group 1: most replicas are stalled, lagging or unreachable.",
		"critical: The certificate of node 2 expired at 2027-01-08T14:01:00Z: new connections to it fail.",
		"warning: Node 3 in zone c is down.",
		"warning: The certificate of node 1 expires at 2027-02-06T14:02:00Z.",
		"critical: Appends within their share fail or miss the latency target for 1 tenant: quiet (p99 89.0 ms). A p99 covers all stored point appends.",
		"warning: Appends are refused at the storage quota of 1 tenant: full.",
		"info: Load above the share is throttled for 40 tenants: f0, f1, f2, f3, f4 and 35 more.",
		"warning: Clients use 1 expiring token: abc (for quiet, valid until 2027-01-08T15:02:00Z).",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("problems =\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func TestTokenIsReportedWhileItIsUsedAndDueForRenewal(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		lifetime, age, idleTime time.Duration
		expectedCount           int
	}{
		{90 * day, 75 * day, 0, 0}, {90 * day, 77 * day, 0, 1}, {90 * day, 77 * day, 6 * time.Minute, 0},
		{time.Hour, 44 * time.Minute, 0, 0}, {time.Hour, 46 * time.Minute, 4 * time.Minute, 1},
	} {
		key := clusterkey.New()
		token, _, err := auth.Mint(key, auth.Grant{Scopes: auth.ScopeRead, Lifetime: test.lifetime})
		var tokens expiringTokens
		useTime := time.Now().Add(test.age)
		tokens.recordUse(must(auth.NewVerifier(clusterkey.NewFixedStore(key), time.Now, 1).Verify(must(token, err))), useTime)
		if actual := len(tokens.collectTokens(metadata.NewState(), useTime.Add(test.idleTime))); actual != test.expectedCount {
			t.Errorf("%+v: reported token count = %d", test, actual)
		}
	}
}

func TestIntermittentProblemIsLoggedOnce(t *testing.T) {
	var output strings.Builder
	log := problemLog{logger: slog.New(slog.NewTextHandler(&output, nil)), intervals: map[string]*problemInterval{}}
	for second := range int64(60) {
		now := time.Unix(second, 0)
		report := &fairlogv1.NodeReport{NodeId: 2, Disk: &fairlogv1.DiskReport{Slow: second < 30 && second%2 == 0}}
		log.logChanges(findNodeProblems(report, now), now)
	}
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	if len(lines) != 2 || !strings.Contains(lines[0], `WARN msg="problem began" kind=slow_disk detail="Node 2`) ||
		!strings.Contains(lines[1], `msg="problem ended" kind=slow_disk duration=30s`) {
		t.Errorf("log = %q, expected the beginning and the end of one slow_disk problem", lines)
	}
}

type leaderlessEngine struct{ nodeapi.Engine }

func (e leaderlessEngine) GetReport() *fairlogv1.NodeReport {
	report := e.Engine.GetReport()
	report.Replicas = []*fairlogv1.ReplicaReport{{GroupId: 0, LeaderNodeId: 2}, {GroupId: 1}}
	return report
}

func TestGroupWithoutALeaderIsLogged(t *testing.T) {
	t.Parallel()
	output := must(os.Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(func() { _ = output.Close() })
	f := startFixture(t, func(options *Options) {
		options.Engine, options.Logger = leaderlessEngine{options.Engine}, slog.New(slog.NewTextHandler(output, nil))
	})
	go f.leader.LogProblems(t.Context())
	f.waitUntil("the log has no_leader", func() bool {
		return strings.Contains(string(must(os.ReadFile(output.Name()))), `kind=no_leader detail="Node 1 knows no leader of group 1."`)
	})
}

func TestLeaderWithoutAReportIsKnownFromItsFollowers(t *testing.T) {
	follower := &fairlogv1.ReplicaReport{GroupId: 1, Role: "follower", Term: 4, LeaderNodeId: 1}
	candidate := &fairlogv1.ReplicaReport{GroupId: 1, Role: "candidate", Term: 5}
	for name, test := range map[string]struct {
		hasFailedTwice, isHeard bool
		thirdReplica            *fairlogv1.ReplicaReport
		expectedLeaderID        uint32
		expectedKinds           []string
	}{
		"unusable address": {true, true, follower, 1, []string{"address_unusable"}},
		"later election":   {true, true, candidate, 0, []string{"address_unusable", "no_leader"}},
		"just stopped":     {false, true, follower, 0, []string{"no_leader", "node_down"}},
		"stopped":          {true, false, follower, 0, []string{"no_leader", "node_down"}},
	} {
		reports := map[uint32]*fairlogv1.NodeReport{
			2: {NodeId: 2, Replicas: []*fairlogv1.ReplicaReport{follower}}, 3: {NodeId: 3, Replicas: []*fairlogv1.ReplicaReport{test.thirdReplica}},
		}
		if test.isHeard {
			reports[2].RunningPeerIds = []uint32{1, 3}
		}
		view := newClusterView([]*metadatapb.Node{{Id: 1}, {Id: 2}, {Id: 3}}, []*metadatapb.Group{{Id: 1}}, reports)
		view.failedTwice = map[uint32]bool{1: test.hasFailedTwice}
		status := view.buildStatus(nil)
		var kinds []string
		for _, problem := range status.ProblemDetails {
			kinds = append(kinds, problem.Kind)
		}
		if actual := status.Groups[0].LeaderNodeId; actual != test.expectedLeaderID || !slices.Equal(kinds, test.expectedKinds) {
			t.Errorf("%s: leader = %d, problems = %v, expected %d and %v", name, actual, kinds, test.expectedLeaderID, test.expectedKinds)
		}
	}
}
