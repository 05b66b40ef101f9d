package sdk

import (
	"math/rand/v2"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// The delay between a search's requests is its age over searchDelayDivisor, within these limits,
	// so that polling adds about 3% to an outage.
	searchDelayDivisor = 32
	minSearchDelay     = 2 * time.Millisecond
	maxSearchDelay     = 200 * time.Millisecond
	// A search that starts this soon after the last one continues it, because that one's result was wrong.
	searchResumeWindow = 50 * time.Millisecond
	// lookupTimeout bounds a search's request, which can queue behind the appends on its connection.
	lookupTimeout = 10 * time.Second
)

// group is what the client knows about a Raft group. All its tenants share it.
type group struct {
	id             uint32
	replicaNodeIDs []uint32
	leader         *node // Nil if unknown.
	hintedLeader   *node // The next node that a search asks, or nil.
	waitingCalls   callList

	isSearching     bool
	searchStartTime time.Duration
	searchEndTime   time.Duration
	replicaIndex    int
	queriedNodes    []*node // Have an unanswered request of a search.
}

// guessLeader makes a random replica the group's leader if another is down and the client has no stream to one that is up.
// It reports whether it did. A lookup would need a handshake too, for a connection that carries no append, and
// a follower's refusal names the leader.
func (c *Client) guessLeader(group *group) bool {
	var candidates []*node
	hasDownReplica := false
	for _, nodeID := range group.replicaNodeIDs {
		switch replica := c.nodesByID[nodeID]; {
		case replica == nil:
		case replica.isDown:
			hasDownReplica = true
		case replica.stream != nil:
			return false
		default:
			candidates = append(candidates, replica)
		}
	}
	if group.isSearching || !hasDownReplica || len(candidates) == 0 {
		return false
	}
	group.leader = candidates[rand.IntN(len(candidates))]
	return true
}

// startSearch polls the group's replicas until one names itself as the leader. Meanwhile the group's
// calls wait in the client, so that their payloads are not sent to one follower after another.
func (c *Client) startSearch(group *group) {
	if group.isSearching {
		return
	}
	group.isSearching = true
	isResumed := c.now-group.searchEndTime < searchResumeWindow
	if !isResumed {
		group.searchStartTime = c.now
	}
	c.searchCount++
	needsSlot := c.searchCount == 1
	go func() {
		if needsSlot {
			defer searchSlots.acquireSlot(min(c.getSuspicionDelay(), maxSearchDelay))()
		}
		c.searchLeader(group, isResumed)
	}()
}

func (c *Client) searchLeader(group *group, mustWait bool) {
	wasHinted := false
	for {
		c.lock()
		if mustWait {
			delay := min(max((c.now-group.searchStartTime)/searchDelayDivisor, minSearchDelay), maxSearchDelay)
			c.mutex.Unlock()
			c.sleep(delay)
			c.lock()
		}
		// A leader that is up again needs no lookup.
		if group.waitingCalls.IsEmpty() || c.checkWithBackoff(group.leader) {
			group.isSearching, group.searchEndTime = false, c.now
			c.searchCount--
			group.waitingCalls.drainCalls(c.dispatchCall)
			c.unlockAndDeliver()
			return
		}
		node := c.chooseReplica(group)
		if node == nil {
			c.mutex.Unlock()
			mustWait = true
			continue
		}
		answered := c.startLookup(group, node)
		c.mutex.Unlock()

		// After the timeout the next node is queried too. A late answer still counts, because on a congested connection all are late.
		select {
		case <-answered:
		case <-time.After(c.config.SilenceTimeout / 2):
		}

		c.lock()
		if slices.Contains(group.queriedNodes, node) {
			c.probeNode(node)
		}
		// A hint is followed at once, but not two in a row, which could form a cycle.
		isHinted := c.checkNode(group.hintedLeader) && !wasHinted
		mustWait, wasHinted = !isHinted && !group.waitingCalls.IsEmpty(), isHinted
		c.mutex.Unlock()
	}
}

// startLookup requests the route of the group's first waiting call from target. The returned channel
// is closed once the response has been applied.
func (c *Client) startLookup(group *group, target *node) <-chan struct{} {
	tenant, answered := group.waitingCalls.GetFirst().tenant, make(chan struct{})
	group.queriedNodes = append(group.queriedNodes, target)
	go func() {
		response, err := c.requestRoutes(target, laneLookup, max(lookupTimeout, c.config.SilenceTimeout), []string{tenant.name})
		c.lock()
		defer c.unlockAndDeliver()
		group.queriedNodes = slices.DeleteFunc(group.queriedNodes, func(queried *node) bool { return queried == target })
		if !group.waitingCalls.IsEmpty() { // Otherwise a newer response has ended the search.
			c.applySearchResponse(group, tenant, target, response, GetFailure(err))
		}
		close(answered)
	}()
	return answered
}

// chooseReplica returns the next node to query about group, or nil if each is down or queried already.
func (c *Client) chooseReplica(group *group) *node {
	canQuery := func(node *node) bool { return c.checkNode(node) && !slices.Contains(group.queriedNodes, node) }
	hinted := group.hintedLeader
	if group.hintedLeader = nil; canQuery(hinted) {
		return hinted
	}
	for range group.replicaNodeIDs {
		group.replicaIndex = (group.replicaIndex + 1) % len(group.replicaNodeIDs)
		if node := c.nodesByID[group.replicaNodeIDs[group.replicaIndex]]; c.checkWithBackoff(node) && canQuery(node) {
			return node
		}
	}
	for _, nodeID := range group.replicaNodeIDs { // Only a replica knows the leader.
		c.checkNode(c.nodesByID[nodeID])
	}
	// The replicas may all have been replaced.
	if node := c.chooseAnyNode(); canQuery(node) {
		return node
	}
	return nil
}

// applySearchResponse applies the answer of node to a lookup of tenant, one of the group's tenants.
func (c *Client) applySearchResponse(group *group, tenant *tenant, node *node, response *fairlogv1.GetRoutesResponse, failure *fairlogv1.Failure) {
	switch reason := failure.GetReason(); {
	case reason == fairlogv1.Reason_CONNECTION_LOST:
		c.markNodeDown(node, failure)
		return
	case IsTransient(reason):
		return
	}
	node.responseTime = c.now
	c.applyTopology(response)
	if routes := response.GetRoutes(); len(routes) == 0 || routes[0].GroupId != group.id {
		// The tenant was moved or deleted, or the token was refused. A new lookup tells which.
		if tenant.group == group {
			c.discardRoute(tenant, node)
		}
		group.waitingCalls.drainCalls(c.dispatchCall)
		return
	}
	for _, described := range response.Groups {
		if described.Id != group.id {
			continue
		}
		if leader := c.nodesByID[described.LeaderNodeId]; leader != node {
			group.hintedLeader = leader
		} else {
			group.leader = node
			group.waitingCalls.drainCalls(c.dispatchCall)
		}
	}
}
