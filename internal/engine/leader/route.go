package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/platform/idmap"
)

const (
	// maxDeferredRequests and deferTimeout bound the requests that wait for a group's new leader to start.
	maxDeferredRequests = 8192
	deferTimeout        = time.Second
	// electionRetryDelay is the retry hint while no leader is known.
	electionRetryDelay = 20 * time.Millisecond
)

// routeTable finds the state of a request's tenant.
type routeTable struct {
	tenants         idmap.Map[tenant] // Cache of routeRequest by tenant ID, valid for metadataVersion.
	metadataVersion uint64
	// deferred has, by group ID, the requests that wait for this node to win an election and apply the inherited log,
	// or for a majority to save the end of a restore.
	deferred map[uint32][]deferredRequest
}

// findRoutedTenant returns the cached result of routeRequest, or nil.
func (s *Set) findRoutedTenant(tenantID uint64) *tenant {
	if version := s.metadata.GetVersion(); version != s.routes.metadataVersion {
		s.routes.metadataVersion = version
		s.routes.tenants.Clear()
	}
	return s.routes.tenants.Get(tenantID)
}

type deferredRequest struct {
	deadline time.Duration
	tenantID uint64
	serve    func(*tenant, *fairlogv1.Failure)
}

func (r deferredRequest) hasSameTenant(other deferredRequest) bool {
	return r.tenantID == other.tenantID
}

// routeRequest calls serve with the tenant if this node leads it, and otherwise with a refusal. While
// the node is becoming the leader, or the end of the tenant's restore is unsaved, the call waits.
func (s *Set) routeRequest(tenantID uint64, serve func(*tenant, *fairlogv1.Failure)) {
	s.loop.AssertOwner()
	if t := s.findRoutedTenant(tenantID); t != nil {
		serve(t, nil)
		return
	}
	s.routeUncached(deferredRequest{deadline: s.loop.Now() + deferTimeout, tenantID: tenantID, serve: serve})
}

func (s *Set) routeUncached(request deferredRequest) {
	tenantID, serve := request.tenantID, request.serve
	record := s.metadata.GetTenant(tenantID)
	if record == nil {
		serve(nil, refuseAsUnknownTenant(tenantID))
		return
	}
	groupID := metadata.GetServingGroupID(record)
	leadership, deferred := s.findLeadership(groupID), s.routes.deferred[groupID]
	switch {
	case s.host.IsBecomingLeader(groupID) && len(deferred) < maxDeferredRequests:
		s.routes.deferred[groupID] = append(deferred, request)
	case leadership == nil:
		serve(nil, s.RefuseAsNotLeader(groupID))
	case metadata.IsRestoring(record):
		serve(nil, refuseAsRestoring(record))
	case leadership.isRestoreUnsaved(record) || slices.ContainsFunc(deferred, request.hasSameTenant): // The latter keeps their order.
		if len(deferred) < maxDeferredRequests && s.loop.Now() < request.deadline {
			s.routes.deferred[groupID] = append(deferred, request)
		} else {
			serve(nil, refuseAsRestoring(record))
		}
	case leadership.mayHaveEnded(record):
		failure := refuseAsUnverified(record.Id)
		if !leadership.IsBlocked() {
			failure.LeaderNodeId = s.nodeID // So that a client keeps the route, which the group's other tenants share.
		}
		serve(nil, failure)
	default:
		t := leadership.getTenant(record, metadata.GetServingLogID(record))
		if !t.isServing() {
			t.countMoveRefusal()
			serve(nil, t.refuseAsMoving())
			return
		}
		t.usage.firstMoveRefusalAt = 0
		s.routes.tenants.Set(tenantID, t)
		s.filterSnapshots.getSlot(tenantID).Store(s.keys.GetFilterSnapshot(t.logID))
		serve(t, nil)
	}
}

// RetryDeferred routes the requests that wait for a group again, unless its election is still in progress.
func (s *Set) RetryDeferred(groupID uint32) {
	requests := s.routes.deferred[groupID]
	if len(requests) == 0 || s.host.IsBecomingLeader(groupID) {
		return
	}
	delete(s.routes.deferred, groupID)
	for _, request := range requests {
		s.routeUncached(request)
	}
}

// ExpireDeferred refuses the requests that have waited deferTimeout for a group.
func (s *Set) ExpireDeferred(groupID uint32, now time.Duration) {
	for requests := s.routes.deferred[groupID]; len(requests) > 0 && now >= requests[0].deadline; requests = requests[1:] {
		s.routes.deferred[groupID] = requests[1:]
		requests[0].serve(nil, s.RefuseAsNotLeader(groupID))
		requests[0] = deferredRequest{}
	}
}

// RefuseAsNotLeader returns the refusal of a request for a group that this node cannot serve.
func (s *Set) RefuseAsNotLeader(groupID uint32) *fairlogv1.Failure {
	failure := &fairlogv1.Failure{
		Outcome: fairlogv1.Outcome_NOT_STORED, Reason: fairlogv1.Reason_NOT_LEADER, Message: "this node does not lead the group", GroupId: groupID,
	}
	if leaderNodeID := s.host.GetLeader(groupID); leaderNodeID != 0 && leaderNodeID != s.nodeID {
		failure.LeaderNodeId = leaderNodeID
		return failure
	}
	return failure.WithRetryAfter(s.addJitter(electionRetryDelay))
}

func refuseAsUnknownTenant(tenantID uint64) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the tenant with tenant_id %d does not exist", tenantID)
}
