package shard

// HandleSilence starts a pre-vote in each group that a silent node leads. It succeeds only once a majority has found
// the leader silent, so the stall of one link or follower changes nothing.
func (s *Shard) HandleSilence(nodeID uint32) {
	s.loop.AssertOwner()
	groupCount := 0
	for _, g := range s.groups {
		if !g.Replica.IsStarted() || g.GetLeaderNodeID() != nodeID {
			continue
		}
		groupCount++
		g.Replica.ForgetLeader()
		if !s.isUnfitToLead() {
			g.Replica.Campaign()
		}
	}
	if groupCount > 0 {
		s.logger.Info("a leader is silent", "peer", nodeID, "groups", groupCount)
	}
}
