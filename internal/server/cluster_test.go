package server

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

func TestStatusNamesDownNodeAndSlowDisk(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() { f.leader.mock.isSlow = true })
	f.nodes[2].stopNow()
	status := must(f.follower.cluster.GetStatus(f.admin, &fairlogv1.GetStatusRequest{}))
	group := status.Groups[0]
	actual := fmt.Sprintln(status.Nodes[0].State, status.Nodes[2].State, len(status.Groups), group.Id, group.LeaderNodeId, group.ReplicaNodeIds, status.MetadataGroup.LeaderNodeId)
	if expected := "up down 1 1 1 [1 2 3] 1\n"; actual != expected {
		t.Errorf("status = %s, expected %s", actual, expected)
	}
	if problems := status.Problems; len(problems) != 2 || !strings.HasPrefix(problems[1], "Node 1 has a slow disk") || problems[0] != "Node 3 in zone c is down." {
		t.Errorf("problems = %q, expected the down node and then the slow disk", problems)
	}
}

func TestMaintenanceRefusesToLoseQuorum(t *testing.T) {
	f := startFixture(t)
	cluster, second := f.follower.cluster, &fairlogv1.NodeRequest{NodeId: 2}
	if response := must(cluster.CheckSafeToStop(f.admin, second)); !response.Safe {
		t.Errorf("CheckSafeToStop in a healthy cluster = %v", response)
	}
	_, err := cluster.RemoveNode(f.admin, second)
	if f.expectRefusal("removal of a running node", err, fairlogv1.Reason_FAILED_PRECONDITION); !strings.Contains(fmt.Sprint(err), "drain it first") {
		t.Errorf("error = %v, expected it to name the drain", err)
	}
	f.expectRefusal("unknown node", getError(cluster.CheckSafeToStop(f.admin, &fairlogv1.NodeRequest{NodeId: 9})), fairlogv1.Reason_NOT_EXISTS)

	f.nodes[2].stopNow()
	if response := must(cluster.CheckSafeToStop(f.admin, second)); response.Safe || len(response.Reasons) != 2 {
		t.Errorf("CheckSafeToStop with node 3 down = %v, expected a reason for each of 2 groups", response)
	}
	if response := must(cluster.CheckSafeToStop(f.admin, &fairlogv1.NodeRequest{NodeId: 3})); !response.Safe {
		t.Errorf("CheckSafeToStop for the down node = %v", response)
	}
	for _, err := range []error{getError(cluster.DrainNode(f.admin, second)), getError(cluster.RemoveNode(f.admin, second))} {
		if !strings.Contains(fmt.Sprint(err), "no quorum") {
			t.Errorf("error = %v, expected a refusal that names the quorum", err)
		}
	}
}

func TestGetTenantHasTheLeadersUsage(t *testing.T) {
	f := startFixture(t)
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x", "y")))
	tenant := must(f.follower.cluster.GetTenant(f.withToken(f.createToken("alpha", "append").Token), &fairlogv1.GetTenantRequest{Name: "alpha"}))
	if tenant.GuaranteedRate == 0 || tenant.Usage.GetEndOffset() != 2 {
		t.Errorf("tenant = %v, expected a guaranteed rate and end_offset 2", tenant)
	}
}

func TestRequestsWithTooManyElementsAreRefused(t *testing.T) {
	f := startFixture(t)
	for nameCount, expected := range map[int]string{maxRouteCount + 1: "TOO_LARGE", 500_000: "more than 20000 fields"} {
		_, err := f.leader.cluster.GetRoutes(f.admin, &fairlogv1.GetRoutesRequest{Tenants: make([]string, nameCount)})
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("GetRoutes with %d names = %v, expected an error with %q", nameCount, err, expected)
		}
	}
}

func TestLocalRouteLookupNeedsNoMetadataQuorum(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() { f.leader.mock.syncFailure = newUnavailable("no quorum") })
	request := &fairlogv1.GetRoutesRequest{Tenants: []string{"absent", "alpha"}}
	f.expectRefusal("confirmed lookup", getError(f.leader.cluster.GetRoutes(f.admin, request)), fairlogv1.Reason_UNAVAILABLE)
	request.LocalOnly = true
	if routes := must(f.leader.cluster.GetRoutes(f.admin, request)).Routes; len(routes) != 1 || routes[0].Tenant != "alpha" {
		t.Errorf("routes = %v, expected that of alpha", routes)
	}
}

func TestGetTenantAnswersFromItsCopyBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runOnLoop(func() { f.leader.mock.isSyncStalled = true })
	ctx, cancel := context.WithTimeout(f.admin, 4*time.Second)
	defer cancel()
	if _, err := f.leader.cluster.GetTenant(ctx, &fairlogv1.GetTenantRequest{Name: "alpha"}); err != nil {
		t.Errorf("GetTenant = %v, expected the node's copy", err)
	}
}

func TestChangeOfATenantThatIsThenDeletedIsNotReportedAsRefused(t *testing.T) {
	f := startFixture(t)
	ctx := context.WithValue(t.Context(), callerKey{}, &caller{Claims: new(auth.Claims)})
	_, err := f.leader.describeTenant(ctx, "deleted")
	f.expectFailure("the answer", client.GetFailure(err), fairlogv1.Outcome_UNKNOWN, fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestStoppingNodeDoesNotCountTowardAQuorum(t *testing.T) {
	f := startFixture(t)
	f.nodes[2].StartDraining()
	for nodeID, expected := range map[uint32]bool{2: false, 3: true} {
		if actual := must(f.follower.cluster.CheckSafeToStop(f.admin, &fairlogv1.NodeRequest{NodeId: nodeID})); actual.Safe != expected {
			t.Errorf("CheckSafeToStop of node %d while node 3 stops = %v, expected safe = %t", nodeID, actual, expected)
		}
	}
}
