package sdk

import "time"

// The replicas replace a silent leader long before SilenceTimeout. The client therefore asks one of them, and avoids
// the node as soon as it has been replaced. A stall that the cluster tolerates costs only lookups.

const (
	// A node is pinged after SilenceTimeout divided by suspicionDivisor.
	suspicionDivisor = 10
	// The lookups start no sooner than lookupDelayFactor times that, because each may need a new connection.
	lookupDelayFactor = 3
	// takeoverPollInterval is the delay between those lookups.
	takeoverPollInterval = 10 * time.Millisecond
)

func (c *Client) getSuspicionDelay() time.Duration { return c.config.SilenceTimeout / suspicionDivisor }

// takeoverWatch follows one silence of a node that leads tenant's group.
type takeoverWatch struct {
	client    *Client
	node      *node
	tenant    *tenant
	startTime time.Duration
	hasEcho   bool // Protected by Client.mutex.
}

// watchIfSilent checks whether the node at which call has waited for getSuspicionDelay still leads the call's group.
// It does so once after each of the node's responses.
func (c *Client) watchIfSilent(call *call) {
	node, delay := call.node, c.getSuspicionDelay()
	silence := c.now - max(node.responseTime, call.dispatchTime)
	// Only the nodes forward, so their lookups are too few to need nextWatchTime, or to delay the handshakes of a new leader.
	mayWatch := call.isForwarded || call.class == classPoint && c.now >= c.nextWatchTime && !node.stream.isConnecting()
	if node.isWatched || node.isDown || silence < delay || !mayWatch {
		return
	}
	node.isWatched = true
	watch, probe := &takeoverWatch{client: c, node: node, tenant: call.tenant, startTime: c.now}, c.newProbe(node, laneAppend)
	go func() {
		err := probe.sendRequest(c.config.SilenceTimeout/2-min(silence, lookupDelayFactor*delay), false)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		watch.hasEcho = err == nil
	}()
	go watch.pollReplica(max(delay/2, lookupDelayFactor*delay-silence))
}

// isNodeSilent requires Client.mutex.
func (w *takeoverWatch) isNodeSilent() bool {
	w.client.adoptSharedResponse(w.node)
	hasAnswered := w.hasEcho || w.node.responseTime > w.startTime
	return !hasAnswered && !w.node.isDown && w.client.now < w.startTime+w.client.config.SilenceTimeout
}

// pollReplica waits for lookupDelay, and then marks the node down as soon as another replica names a new leader.
func (w *takeoverWatch) pollReplica(lookupDelay time.Duration) {
	c := w.client
	for range lookupDelay / takeoverPollInterval { // Counted, so that a pause of this process is not the node's silence.
		c.sleep(takeoverPollInterval)
	}
	c.lock()
	defer c.unlockAndDeliver()
	hasQueried := false
	for w.isNodeSilent() && !c.isClosed {
		replica := c.findOtherReplica(w.tenant.group)
		c.mutex.Unlock()
		leaderNodeID := uint32(0)
		if replica != nil {
			leaderNodeID, hasQueried = w.requestLeader(replica), true
		}
		c.lock()
		if leaderNodeID != 0 && c.nodesByID[leaderNodeID] != w.node && w.isNodeSilent() {
			if group := w.tenant.group; group != nil && group.leader == w.node {
				group.leader = c.nodesByID[leaderNodeID]
			}
			c.markNodeDown(w.node, newSilenceFailure(w.node))
			c.abandonCalls(w.node)
			return
		}
		c.mutex.Unlock()
		c.sleep(takeoverPollInterval)
		c.lock()
	}
	if hasQueried && !w.node.isDown { // The handshakes of many clients would add to the overload that delays the node.
		c.nextWatchTime = c.now + maxReconnectBackoff
	}
}

// requestLeader returns the node that leads the tenant's group according to replica, or 0.
func (w *takeoverWatch) requestLeader(replica *node) uint32 {
	response, _ := w.client.requestRoutes(replica, laneLookup, w.client.config.SilenceTimeout, []string{w.tenant.name})
	if groups := response.GetGroups(); len(groups) > 0 {
		return groups[0].LeaderNodeId
	}
	return 0
}

// findOtherReplica returns a replica of group that is neither down nor watched, or nil. group may be nil.
func (c *Client) findOtherReplica(group *group) *node {
	if group == nil {
		return nil
	}
	for _, nodeID := range group.replicaNodeIDs {
		if replica := c.nodesByID[nodeID]; replica != nil && !replica.isWatched && !replica.isDown {
			return replica
		}
	}
	return nil
}
