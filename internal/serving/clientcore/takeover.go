package clientcore

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The replicas replace a silent leader long before SilenceTimeout. The client therefore asks one of them, and avoids
// the node as soon as it has been replaced. A stall that the cluster tolerates costs only lookups.

const (
	// The check of a node starts after SilenceTimeout divided by suspicionDivisor.
	suspicionDivisor = 10
	// The lookups start no sooner than lookupDelayFactor times that, because each may need a new connection.
	lookupDelayFactor = 3
	// takeoverPollInterval is the delay between those lookups.
	takeoverPollInterval = 10 * time.Millisecond
)

func (c *Client) getSuspicionDelay() time.Duration { return c.config.SilenceTimeout / suspicionDivisor }

// watchIfSilent checks whether the node at which call has waited for getSuspicionDelay still leads the call's group.
// It does so once after each of the node's responses.
func (c *Client) watchIfSilent(call *call) {
	node, tenant, delay := call.node, call.tenant, c.getSuspicionDelay()
	silence := c.now - max(node.responseTime, call.dispatchTime)
	if node.isWatched || node.isDown || silence < delay || call.class != classPoint {
		return
	}
	node.isWatched = true
	probe, startTime := c.newProbe(node, laneAppend), c.now
	go func() {
		err := probe.sendRequest(max(delay, lookupDelayFactor*delay-silence), false)
		if GetFailure(err).GetReason() != fairlogv1.Reason_TIMEOUT {
			return
		}
		for c.checkTakeover(node, tenant, startTime) {
			c.sleep(takeoverPollInterval)
		}
	}()
}

// checkTakeover asks another replica for the leader of tenant, and marks silentNode down if that is another node.
// It reports whether the check should be repeated.
func (c *Client) checkTakeover(silentNode *node, tenant *tenant, startTime time.Duration) (isUndecided bool) {
	isStillSilent := func() bool {
		return silentNode.responseTime <= startTime && !silentNode.isDown && c.now < startTime+c.config.SilenceTimeout
	}
	c.lock()
	defer c.unlockAndDeliver()
	replica := c.findOtherReplica(tenant.group, silentNode)
	if replica == nil || !isStillSilent() {
		return false
	}
	c.mutex.Unlock()
	response, err := c.requestRoutes(replica, laneLookup, c.config.SilenceTimeout, []string{tenant.name})
	c.lock()
	hasOtherLeader := func(group *fairlogv1.GetRoutesResponse_Group) bool {
		return group.LeaderNodeId != 0 && c.nodesByID[group.LeaderNodeId] != silentNode
	}
	if isStillSilent() && slices.ContainsFunc(response.GetGroups(), hasOtherLeader) {
		c.markNodeDown(silentNode, newSilenceFailure(silentNode))
		c.abandonCalls(silentNode)
	}
	return err == nil
}

// findOtherReplica returns a replica of group that is up and is not excludedNode, or nil. group may be nil.
func (c *Client) findOtherReplica(group *group, excludedNode *node) *node {
	if group == nil {
		return nil
	}
	for _, nodeID := range group.replicaNodeIDs {
		if replica := c.nodesByID[nodeID]; replica != nil && replica != excludedNode && !replica.isDown {
			return replica
		}
	}
	return nil
}
