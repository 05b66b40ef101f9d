package server

import (
	"context"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

// recordUsage stores one append of a tenant in the leader's usage history.
func (f *fixture) recordUsage(tenant string) {
	counts, options := &usage.Counts{}, f.leader.options
	counts.AddRecord(&fairlogv1.UsageRecord{TenantId: f.leader.metadata.GetTenantByName(tenant).Id, BucketCounts: []uint64{1}})
	options.Usage.AddPeriod(usage.Period{StartUnixNano: options.GetClusterTime().UnixNano(), Tenants: []*usage.Counts{counts}})
	ctx, cancel := context.WithCancel(f.Context())
	cancel()
	options.Usage.Run(ctx, f.leader.Server)
}

func startFixtureWithClusterTime(t *testing.T, offset time.Duration) *fixture {
	return startFixture(t, func(options *Options) { options.GetClusterTime = func() time.Time { return time.Now().Add(offset) } })
}

func TestUsageQueryEndsAtTheClustersTime(t *testing.T) {
	f := startFixtureWithClusterTime(t, 2*time.Hour)
	f.recordUsage("alpha")
	if rows := must(f.leader.cluster.GetUsageHistory(f.admin, &fairlogv1.GetUsageHistoryRequest{})).Rows; len(rows) != 1 {
		t.Fatalf("rows = %v, expected that of alpha", rows)
	}
}

func TestExpiringTokenIsReportedByTheClustersTime(t *testing.T) {
	f := startFixtureWithClusterTime(t, -10*time.Minute)
	token, _, err := auth.Mint(f.key, auth.Grant{Scopes: auth.AllScopes, Lifetime: 10 * time.Hour, IssueTime: time.Now().Add(-9 * time.Hour)})
	must(0, err)
	if report := must(f.leader.cluster.GetNodeReport(f.withToken(token), &fairlogv1.GetNodeReportRequest{})); len(report.ExpiringTokens) != 1 {
		t.Fatalf("expiring_tokens = %v, expected the caller's token", report.ExpiringTokens)
	}
}

func TestStaleNodeReportsNoNewTenantAsDeleted(t *testing.T) {
	f := startFixture(t)
	f.freezeMetadata(f.follower)
	f.recordUsage("alpha")
	must(f.follower.cluster.GetUsageHistory(f.admin, &fairlogv1.GetUsageHistoryRequest{}))
	f.createTenant(f.leader, "gamma")
	f.recordUsage("gamma")
	_, err := f.follower.cluster.GetUsageHistory(f.admin, &fairlogv1.GetUsageHistoryRequest{})
	f.expectRefusal("GetUsageHistory", err, fairlogv1.Reason_UNAVAILABLE)
}

func TestDrainedNodeCopiesItsUsageToAnotherZone(t *testing.T) {
	f := startFixture(t)
	for _, lifecycle := range []metadatapb.Node_Lifecycle{metadatapb.Node_DRAINING, metadatapb.Node_REMOVED} {
		cluster := f.leader.metadata.Snapshot().CloneVT()
		cluster.Nodes[0].Lifecycle, cluster.Nodes[1].Zone = lifecycle, cluster.Nodes[0].Zone
		for _, group := range cluster.Groups {
			group.MemberReplicas = slices.DeleteFunc(group.MemberReplicas, func(replicaID uint64) bool { return metadata.GetNodeID(replicaID) == 1 })
			group.DesiredReplicas = group.MemberReplicas
		}
		f.leader.metadata.Restore(cluster)
		if nodeID := f.leader.ChooseUsageCopyNode(); nodeID != 3 {
			t.Errorf("ChooseUsageCopyNode() = %d at a node with lifecycle %v, expected 3", nodeID, lifecycle)
		}
	}
}

func TestStaleNodeReturnsNoUsageOfADeletedNamesake(t *testing.T) {
	f := startFixture(t)
	f.freezeMetadata(f.follower)
	f.recordUsage("alpha")
	must(f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "alpha"}))
	f.createTenant(f.leader, "alpha")
	must(f.follower.cluster.GetUsageHistory(f.admin, &fairlogv1.GetUsageHistoryRequest{Tenant: "beta"}))
	_, err := f.follower.cluster.GetUsageHistory(f.admin, &fairlogv1.GetUsageHistoryRequest{Tenant: "alpha"})
	f.expectRefusal("GetUsageHistory", err, fairlogv1.Reason_UNAVAILABLE)
}

func TestStaleNodeReturnsNoUsageOfATenantThatARestoreHasReplaced(t *testing.T) {
	f := startFixture(t)
	firstID := f.leader.metadata.GetNextID()
	startRestore := func(name string, tenantID uint64) {
		origin := &metadatapb.Origin{ArchiveId: "archive", TenantId: tenantID, HashSecret: make([]byte, 16)}
		request := &metadatapb.StartRestore{Tenant: &metadatapb.Tenant{Name: name, Weight: 1, Origin: origin}, NextId: firstID + 2}
		command := &metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: request}}
		f.runOnLoop(func() {
			f.leader.mock.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
				if failure != nil {
					t.Errorf("StartRestore(%q) = %v, expected nil", name, failure)
				}
			})
		})
	}
	startRestore("restored", firstID)
	f.freezeMetadata(f.follower)
	must(f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "alpha"}))
	startRestore("alpha", firstID+1)
	_, err := f.follower.cluster.GetUsageHistory(f.admin, &fairlogv1.GetUsageHistoryRequest{Tenant: "alpha"})
	f.expectRefusal("GetUsageHistory", err, fairlogv1.Reason_UNAVAILABLE)
}
