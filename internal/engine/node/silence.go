package node

// handleSilence starts a pre-vote in each group that a silent node leads. It succeeds only once a majority has found
// the leader silent, so the stall of one link or follower changes nothing.
func (n *Node) handleSilence(nodeID uint32) {
	groupCount := 0
	for _, g := range n.groups {
		if !g.replica.IsStarted() || g.getLeaderNodeID() != nodeID {
			continue
		}
		groupCount++
		g.replica.ForgetLeader()
		if !n.isUnfitToLead() {
			g.replica.Campaign()
		}
	}
	if groupCount > 0 {
		n.logger.Info("a leader is silent", "peer", nodeID, "groups", groupCount)
	}
}
