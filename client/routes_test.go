package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// oneAttempt does not time out within a test.
var oneAttempt = client.RetryPolicy{Attempts: 1, Timeout: time.Minute}

func requireAppend(t *testing.T, c *client.Client, tenant, key string) {
	t.Helper()
	_, err := c.Append(newContext(t), newRequest(tenant, key))
	requireNoError(t, err)
}

func TestLeaderHintIsSharedByGroup(t *testing.T) {
	cluster := startCluster(t)
	cluster.createTenant("neighbor", 1)
	c := cluster.newClient(client.Config{Retry: oneAttempt, SilenceTimeout: time.Minute})
	requireNoError(t, c.LoadRoutes(newContext(t), "a", "neighbor"))
	lookupCount := cluster.getEventCount("GetRoutes")
	cluster.setLeader(1, 2)
	requireAppend(t, c, "a", "redirected")
	requireAppend(t, c, "neighbor", "direct")
	requireEqual(t, "redirects", cluster.getEventCount("NOT_LEADER"), 1)
	requireEqual(t, "route lookups", cluster.getEventCount("GetRoutes"), lookupCount)
}

func TestRefusalOfANodeThatStillLeadsKeepsTheRoute(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{Retry: oneAttempt, SilenceTimeout: time.Minute})
	requireAppend(t, c, "a", "before")
	lookupCount, refusal := cluster.getEventCount("GetRoutes"), refuseWith(fairlogv1.Reason_UNAVAILABLE, time.Millisecond)
	refusal.failure.LeaderNodeId = 1
	cluster.injectFaults(refusal)
	requireAppend(t, c, "a", "refused once")
	requireEqual(t, "route lookups", cluster.getEventCount("GetRoutes"), lookupCount)
}

func TestAppendsWaitInClientDuringElection(t *testing.T) {
	cluster := startCluster(t)
	c, ctx := cluster.newClient(client.Config{Retry: oneAttempt}), newContext(t)
	requireAppend(t, c, "a", "before")
	cluster.setLeader(1, 0)
	finished := []chan error{startAppend(ctx, c, newRequest("a", "first"))}
	cluster.waitUntil("the client polls", func() bool { return cluster.eventCounts["GetRoutes"] > 5 })
	for index := range 100 {
		finished = append(finished, startAppend(ctx, c, newRequest("a", fmt.Sprint(index))))
	}
	requireAppend(t, c, "b", "other group")
	cluster.setLeader(1, 3)
	for _, result := range finished {
		requireNoError(t, <-result)
	}
	requireEqual(t, "redirects", cluster.getEventCount("NOT_LEADER"), 1)
}

func TestKilledLeaderIsReplacedAndReturns(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{Endpoints: []string{cluster.nodes[1].address}})
	requireAppend(t, c, "a", "before")
	cluster.nodes[1].server.Stop()
	// The other replicas still name the dead node.
	finished := startAppend(newContext(t), c, newRequest("a", "during"))
	cluster.waitUntil("the client polls", func() bool { return cluster.eventCounts["GetRoutes"] > 5 })
	cluster.setLeader(1, 2)
	requireNoError(t, <-finished)

	cluster.nodes[1].startServer(listenLocally(t, cluster.nodes[1].address))
	cluster.setLeader(1, 1)
	requireAppend(t, c, "a", "after")
	requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"before", "during", "after"})
}

func TestSilentLeaderIsAvoided(t *testing.T) {
	cluster := startCluster(t)
	c, ctx := cluster.newClient(client.Config{Retry: client.RetryPolicy{Timeout: time.Minute}}), newContext(t)
	requireAppend(t, c, "a", "before")
	cluster.update(func() { cluster.nodes[1].isPaused, cluster.leaders[1] = true, 2 })
	lastAttempt := newRequest("a", "last attempt")
	lastAttempt.Retry = &oneAttempt
	waiting, retried := startAppend(ctx, c, lastAttempt), startAppend(ctx, c, newRequest("a", "retried"))
	_, err := c.Read(ctx, client.ReadRequest{Tenant: "a", Retry: &oneAttempt})
	requireNoError(t, err)
	requireNoError(t, <-retried)

	// The resumed node redirects the attempt that still waits for it.
	cluster.update(func() { cluster.nodes[1].isPaused = false })
	requireNoError(t, <-waiting)
	requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"before", "retried", "last attempt"})
}

// TotalTimeout is below SilenceTimeout, so only another replica's answer can cause the retry.
func TestSilentLeaderIsAvoidedAsSoonAsItIsReplaced(t *testing.T) {
	cluster := startCluster(t)
	retry := client.RetryPolicy{Timeout: 2900 * time.Millisecond, TotalTimeout: 2900 * time.Millisecond}
	c := cluster.newClient(client.Config{Retry: retry, SilenceTimeout: 3 * time.Second})
	requireAppend(t, c, "a", "before")
	cluster.update(func() { cluster.nodes[1].isPaused = true })
	lookupCount := cluster.getEventCount("GetRoutes")
	finished := startAppend(newContext(t), c, newRequest("a", "during"))
	cluster.waitUntil("the client polls", func() bool { return cluster.eventCounts["GetRoutes"] > lookupCount+3 })
	cluster.setLeader(1, 2)
	requireNoError(t, <-finished)
	requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"before", "during"})
}

func TestUnreachableClusterIsNotUnknown(t *testing.T) {
	cluster := startCluster(t)
	cluster.nodes[3].server.Stop()
	c := cluster.newClient(client.Config{Retry: client.RetryPolicy{Attempts: 2, Timeout: 250 * time.Millisecond}})
	_, err := c.AppendRecord(newContext(t), "a", nil)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_UNAVAILABLE)
	if !strings.Contains(err.Error(), cluster.nodes[3].address) {
		t.Fatalf("error = %v, expected it to name %s", err, cluster.nodes[3].address)
	}
}

func TestRefusedCredentialsAreNotUnknown(t *testing.T) {
	cluster := startCluster(t)
	_, err := cluster.newClient(client.Config{Token: "wrong"}).AppendRecord(newContext(t), "a", nil)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_UNAUTHENTICATED)

	cluster.update(func() { cluster.streamFailure = fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "no scope") })
	_, err = cluster.newClient(client.Config{}).AppendRecord(newContext(t), "a", nil)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_PERMISSION_DENIED)
}

func TestRouteFollowsTenantLifecycle(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{Retry: oneAttempt})
	_, err := c.AppendRecord(newContext(t), "late", nil)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_TENANT_NOT_FOUND)

	cluster.createTenant("late", 1)
	requireAppend(t, c, "late", "created")
	cluster.update(func() { cluster.tenants["late"].groupID = 2 })
	requireAppend(t, c, "late", "moved")
	cluster.createTenant("late", 1)
	requireAppend(t, c, "late", "created again")
	requireEqual(t, "stored keys", cluster.getStoredKeys("late"), []string{"created again"})

	cluster.update(func() { delete(cluster.tenants, "late") })
	_, err = c.AppendRecord(newContext(t), "late", nil)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestRetryDoesNotReachNewTenantOfSameName(t *testing.T) {
	cluster := startCluster(t)
	cluster.setIntercept(func(*fairlogv1.AppendRequest) fault {
		cluster.tenants["a"].id += 100
		return leadershipLost
	})
	_, err := cluster.newClient(client.Config{}).AppendRecord(newContext(t), "a", nil)
	requireFailure(t, err, client.ErrOutcomeUnknown, fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestClusterCallsFailOverButChangesAreNotRepeated(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	cluster.nodes[1].server.Stop()
	cluster.nodes[2].server.Stop()
	endpoints := []string{cluster.nodes[1].address, cluster.nodes[2].address, cluster.nodes[3].address}
	for count := 1; count <= 5; count++ {
		c := cluster.newClient(client.Config{Endpoints: endpoints})
		_, err := c.Cluster().AddGroups(ctx, &fairlogv1.AddGroupsRequest{Count: 1})
		requireFailure(t, err, client.ErrOutcomeUnknown, fairlogv1.Reason_CONNECTION_LOST)
		requireEqual(t, "executions", cluster.getEventCount("AddGroups"), count)
		report, err := c.Cluster().GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{})
		requireNoError(t, err)
		requireEqual(t, "answering node", report.NodeId, 3)
	}
}

func TestClusterCallsOutliveTheirEndpoints(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	c := cluster.newClient(client.Config{Endpoints: []string{cluster.nodes[1].address}})
	_, err := c.Cluster().GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{})
	requireNoError(t, err)
	cluster.nodes[1].server.Stop()
	_, err = c.Cluster().GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{})
	requireNoError(t, err)
}

func TestConnectNodeReachesThatNode(t *testing.T) {
	c, ctx := startCluster(t).newClient(client.Config{}), newContext(t)
	connection, err := c.ConnectNode(ctx, 2)
	requireNoError(t, err)
	report, err := fairlogv1.NewClusterServiceClient(connection).GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{})
	requireNoError(t, err)
	requireEqual(t, "answering node", report.NodeId, 2)
	_, err = c.ConnectNode(ctx, 9)
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_NOT_EXISTS)
}

func TestInvalidConfigNamesField(t *testing.T) {
	for message, config := range map[string]client.Config{
		"Endpoints is empty":  {},
		`has "no-port"`:       {Endpoints: []string{"no-port"}},
		"MaxBufferedBytes=-1": {Endpoints: []string{"127.0.0.1:1"}, MaxBufferedBytes: -1},
	} {
		if _, err := client.New(context.Background(), config); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error = %v, expected it to contain %q", err, message)
		}
	}
}
