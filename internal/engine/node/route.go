package node

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

const (
	// maxDeferredRequests and deferTimeout bound the requests that wait for a group's new leader to start.
	maxDeferredRequests = 8192
	deferTimeout        = time.Second
	// electionRetryDelay is the retry hint while no leader is known.
	electionRetryDelay = 20 * time.Millisecond
)

type deferredRequest struct {
	deadline time.Duration
	tenantID uint64
	serve    func(*tenant, *fairlogv1.Failure)
}

// routeRequest calls serve with the tenant if this node leads it, and otherwise with a refusal. While
// the node is becoming the leader, the call waits.
func (n *Node) routeRequest(tenantID uint64, serve func(*tenant, *fairlogv1.Failure)) {
	if t := n.tenants[tenantID]; t != nil {
		serve(t, nil)
		return
	}
	record := n.metadata.GetTenant(tenantID)
	if record == nil {
		serve(nil, refuseAsUnknownTenant(tenantID))
		return
	}
	g := n.groupsByID[record.GroupId]
	switch {
	case g != nil && g.isBecomingLeader() && len(g.deferred) < maxDeferredRequests:
		g.deferred = append(g.deferred, deferredRequest{deadline: n.loop.Now() + deferTimeout, tenantID: tenantID, serve: serve})
	case g == nil || g.leadership == nil || n.failed:
		serve(nil, n.refuseAsNotLeader(record.GroupId))
	default:
		t := g.leadership.getTenant(record, record.LogId)
		if t.phase != groupstate.Active {
			serve(nil, t.refuseAsMoving())
			return
		}
		n.tenants[tenantID] = t
		serve(t, nil)
	}
}

func (g *group) retryDeferred() {
	requests := g.deferred
	g.deferred = nil
	for _, request := range requests {
		g.node.routeRequest(request.tenantID, request.serve)
	}
}

func (g *group) expireDeferred(now time.Duration) {
	for len(g.deferred) > 0 && now >= g.deferred[0].deadline {
		serve := g.deferred[0].serve
		g.deferred = g.deferred[1:]
		serve(nil, g.node.refuseAsNotLeader(g.id))
	}
}

func (n *Node) refuseAsNotLeader(groupID uint32) *fairlogv1.Failure {
	failure := &fairlogv1.Failure{
		Outcome: fairlogv1.Outcome_NOT_STORED, Reason: fairlogv1.Reason_NOT_LEADER, Message: "this node does not lead the group", GroupId: groupID,
	}
	if leaderNodeID := n.GetLeader(groupID); leaderNodeID != 0 && leaderNodeID != n.id {
		failure.LeaderNodeId = leaderNodeID
		return failure
	}
	return failure.WithRetryAfter(n.addJitter(electionRetryDelay))
}

func refuseAsUnknownTenant(tenantID uint64) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the tenant with tenant_id %d does not exist", tenantID)
}
