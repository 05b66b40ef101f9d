package sdk

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
)

const (
	maxRouteBatchSize = 10000
	// minResolveInterval paces the lookups of one tenant while nodes disagree about its group.
	minResolveInterval = 10 * time.Millisecond
	// maxHintCount is the number of hints that a call follows unverified. After that it waits for a
	// leader search, which ends cycles of stale hints.
	maxHintCount = 2
	// minRefreshDelay is long, because a client that only appends needs a new connection for each refreshTopology.
	minRefreshDelay = 150 * time.Second
)

// lookupKind selects how a node answers a route lookup. The kinds have separate queues, so that a name
// which needs the metadata group's quorum does not delay those that every node knows.
type lookupKind uint8

const (
	lookupLocal     lookupKind = iota // From the node's own metadata.
	lookupConfirmed                   // Of names that a local lookup did not find. The node updates its metadata.
	lookupKindCount
)

type lookupQueue struct {
	tenants     []*tenant
	isResolving bool
}

// tenant is a cached route.
type tenant struct {
	// lastStream took the tenant's latest point append, and is nil after a hold starts. It does not need Client.mutex.
	lastStream atomic.Pointer[appendStream]

	// The tenant's parts of the client's two buffers. They do not need Client.mutex.
	pointBuffer, uploadBuffer fairpool.Holder

	name         string
	id           uint64
	group        *group // Nil while the route is unknown.
	resolveTime  time.Duration
	isQueued     [lookupKindCount]bool // In Client.lookupQueues.
	waitingCalls callList              // For the route.
	holds        [classCount]*hold
	window       window

	ambiguousEpoch uint64 // Of the route.
}

// routeCall returns the node for a detached call, or makes the call wait and returns nil.
func (c *Client) routeCall(call *call) *node {
	tenant := call.tenant
	switch {
	case call.isAnyNode:
		if node := c.chooseAnyNode(); node != nil {
			return node
		}
		c.startHold(call, c.describeUnsentCall(call))
		waitInList(&tenant.holds[call.class].calls, call)
	case tenant.group == nil:
		waitInList(&tenant.waitingCalls, call)
		c.requestResolution(tenant, lookupLocal)
	case c.checkWithBackoff(tenant.group.leader):
		c.scheduleRefresh(tenant.group.leader)
		return tenant.group.leader
	case call.skipsSearch:
		c.finishCall(call, LeaderUnknown, nil)
	case call.class == classPoint && call.redirectCount < maxHintCount && c.guessLeader(tenant.group):
		return tenant.group.leader
	default:
		waitInList(&tenant.group.waitingCalls, call)
		c.startSearch(tenant.group)
	}
	return nil
}

// chooseAnyNode returns the preferred node or the next one that is up, or nil if all are down.
func (c *Client) chooseAnyNode() *node {
	for range c.nodes {
		if c.checkNode(c.preferredNode) {
			return c.preferredNode
		}
		c.advancePreferredNode()
	}
	return nil
}

func (c *Client) advancePreferredNode() {
	c.preferredNode = c.nodes[(slices.Index(c.nodes, c.preferredNode)+1)%len(c.nodes)]
}

// updateRoute applies a failure which says that call.node cannot serve the call.
func (c *Client) updateRoute(call *call, failure *fairlogv1.Failure) {
	group := call.tenant.group
	switch {
	case call.isAnyNode:
		if c.preferredNode == call.node {
			c.advancePreferredNode()
		}
		if !call.node.isDown {
			c.startHold(call, failure)
		}
	case group == nil:
	case failure.Reason == fairlogv1.Reason_UNAVAILABLE && c.nodesByID[failure.LeaderNodeId] == call.node:
		c.startHold(call, failure) // The node still leads. A search would stop the group's other tenants too.
	case failure.GroupId != 0 && failure.GroupId != group.id:
		c.discardRoute(call.tenant, call.node)
	case group.leader == call.node: // Otherwise the failure is older than what the group knows.
		group.leader, group.hintedLeader = nil, c.nodesByID[failure.LeaderNodeId]
		if group.hintedLeader != call.node && call.redirectCount < maxHintCount {
			if group.leader = group.hintedLeader; call.class == classPoint && failure.Reason == fairlogv1.Reason_NOT_LEADER {
				retryNamedNode(group.leader)
			}
		}
	}
}

// discardRoute starts over with a route that source has contradicted. The next lookup goes to source, because
// the node that supplied the route may have stale metadata for as long as it is partitioned.
func (c *Client) discardRoute(tenant *tenant, source *node) {
	tenant.group, c.preferredNode = nil, source
}

func (c *Client) requestResolution(tenant *tenant, kind lookupKind) {
	queue := &c.lookupQueues[kind]
	if !tenant.isQueued[kind] {
		tenant.isQueued[kind] = true
		queue.tenants = append(queue.tenants, tenant)
	}
	if !queue.isResolving {
		queue.isResolving = true
		go c.resolveTenants(kind)
	}
}

// resolveTenants looks up routes until none is needed. Tenants that arrive during a lookup share the next one.
func (c *Client) resolveTenants(kind lookupKind) {
	queue := &c.lookupQueues[kind]
	for {
		c.lock()
		count := min(len(queue.tenants), maxRouteBatchSize)
		if count == 0 || c.isClosed {
			queue.isResolving = false
			c.mutex.Unlock()
			return
		}
		tenants := queue.tenants[:count:count]
		queue.tenants = queue.tenants[count:]
		request := &fairlogv1.GetRoutesRequest{Tenants: make([]string, count), LocalOnly: kind == lookupLocal}
		startTime, delay := c.now, time.Duration(0)
		for index, tenant := range tenants {
			request.Tenants[index], tenant.isQueued[kind] = tenant.name, false
			delay = max(delay, tenant.resolveTime+minResolveInterval-c.now)
		}
		c.mutex.Unlock()

		c.sleep(delay)
		response, err := c.fetchRoutes(c.ctx, request, &RetryPolicy{Attempts: 1})

		c.lock()
		c.applyResolution(tenants, kind, startTime, response, GetFailure(err))
		c.unlockAndDeliver()
	}
}

// fetchRoutes calls GetRoutes on any node.
func (c *Client) fetchRoutes(ctx context.Context, request *fairlogv1.GetRoutesRequest, policy *RetryPolicy) (*fairlogv1.GetRoutesResponse, error) {
	return fairlogv1.NewClusterServiceClient(anyNodeConnection{c, policy}).GetRoutes(ctx, request)
}

// applyResolution dispatches or fails the calls that waited for a lookup which began at startTime.
func (c *Client) applyResolution(
	tenants []*tenant, kind lookupKind, startTime time.Duration, response *fairlogv1.GetRoutesResponse, failure *fairlogv1.Failure,
) {
	c.applyTopology(response)
	routes := make(map[string]*fairlogv1.GetRoutesResponse_Route, len(response.GetRoutes()))
	for _, route := range response.GetRoutes() {
		routes[route.Tenant] = route
	}
	for _, tenant := range tenants {
		route := routes[tenant.name]
		if route == nil && failure == nil && kind == lookupLocal {
			c.requestResolution(tenant, lookupConfirmed)
			continue
		}
		tenant.resolveTime = c.now
		var refusal *fairlogv1.Failure
		if route != nil {
			tenant.id, tenant.group, tenant.ambiguousEpoch = route.TenantId, c.groups[route.GroupId], route.AmbiguousLogEpoch
		} else if failure == nil {
			refusal = fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant %q does not exist, or the token is for another tenant", tenant.name)
		} else if !IsTransient(failure.Reason) {
			refusal = withOutcome(failure, fairlogv1.Outcome_NOT_STORED)
		}
		if tenant.group == nil {
			c.tenants.removeTenant(tenant)
		}
		tenant.waitingCalls.drainCalls(func(call *call) {
			// The tenant of a later call may have been created after the lookup.
			if refusal != nil && call.dispatchTime <= startTime {
				c.finishCall(call, refusal, nil)
			} else {
				c.dispatchCall(call)
			}
		})
	}
}

// applyTopology caches the nodes and groups of response. A known leader is kept.
func (c *Client) applyTopology(response *fairlogv1.GetRoutesResponse) {
	if clusterID := response.GetClusterId(); clusterID != "" {
		c.clusterID.Store(new(strings.Clone(clusterID)))
	}
	for _, described := range response.GetNodes() {
		if known := c.nodesByID[described.Id]; known == nil || known.address != described.GrpcAddress {
			added := c.getNode(strings.Clone(described.GrpcAddress))
			if previousID := added.id.Swap(described.Id); c.nodesByID[previousID] == added {
				delete(c.nodesByID, previousID)
			}
			c.nodesByID[described.Id] = added
		}
	}
	for _, described := range response.GetGroups() {
		cached := c.groups[described.Id]
		if cached == nil {
			cached = &group{id: described.Id, leader: c.nodesByID[described.LeaderNodeId], searchEndTime: -never}
			c.groups[described.Id] = cached
		}
		cached.replicaNodeIDs = described.ReplicaNodeIds
	}
}

// scheduleRefresh has the client ask the node of its latest call for the current nodes. A steady leader gives no other
// cause for a lookup, so all other known nodes could have been replaced by the time that it fails.
func (c *Client) scheduleRefresh(source *node) {
	if c.refreshSource == nil {
		go c.refreshTopology()
	}
	c.refreshSource = source
}

func (c *Client) refreshTopology() {
	c.sleep(minRefreshDelay + rand.N(minRefreshDelay)) // Clients that start together must not connect together again.
	c.lock()
	source := c.refreshSource
	isDown := source.isDown
	c.refreshSource = nil
	c.mutex.Unlock()
	if isDown {
		return
	}
	if response, err := c.requestRoutes(source, laneLookup, lookupTimeout, nil); err == nil {
		c.lock()
		defer c.mutex.Unlock()
		c.applyTopology(response)
	}
}

// LoadRoutes looks up the leaders of tenants and connects to them. It is optional, and takes that
// work out of the latency of the first appends. It returns the first error.
func (c *Client) LoadRoutes(ctx context.Context, tenants ...string) error {
	calls := make([]*call, len(tenants))
	for index, name := range tenants {
		calls[index] = &call{ctx: ctx, request: AppendRequest{Tenant: name}, class: classLocate, isReadOnly: true, finishedSignal: make(chan struct{})}
		c.submitCall(calls[index])
	}
	var firstError error
	for _, call := range calls {
		if _, err := c.awaitCall(call); err == nil {
			c.lock()
			c.openStream(call.node)
			c.mutex.Unlock()
		} else if firstError == nil {
			firstError = err
		}
	}
	return firstError
}

// LeaderUnknown is the refusal for WithoutLeaderSearch. It is compared by identity, and never modified.
var LeaderUnknown = fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "no leader of the tenant's group is known")

type skipSearchKey struct{}

// WithoutLeaderSearch returns a context whose unary calls fail with LeaderUnknown whenever they would wait for a leader.
// The caller can then release its resources, and wait with LocateLeader.
func WithoutLeaderSearch(ctx context.Context) context.Context {
	return context.WithValue(ctx, skipSearchKey{}, true)
}

// LocateLeader calls done once the leader of tenant is known, or the client's RetryPolicy has ended the search.
// done runs on any goroutine, and must not block.
func (c *Client) LocateLeader(ctx context.Context, tenant string, done func(error)) {
	c.submitCall(&call{
		ctx: ctx, request: AppendRequest{Tenant: tenant}, class: classLocate, isReadOnly: true,
		done: func(_ AppendResult, err error) { done(err) },
	})
}

// GetCachedLeader returns the ID of the node to which the next call of tenant would go, or 0 if that needs a search.
func (c *Client) GetCachedLeader(tenant string) uint32 {
	c.lock()
	defer c.mutex.Unlock()
	if group := c.tenants.getTenant(tenant).group; group != nil {
		for nodeID, known := range c.nodesByID {
			if known == group.leader {
				return nodeID
			}
		}
	}
	return 0
}
