package metasync

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// compareHistory detects metadata that has the leader's version or a higher one, but from a history that the group has lost.
func (c *Cache) compareHistory(leader *peerpb.Response) {
	switch version := c.state.GetVersion(); {
	case version > leader.Version:
		c.minTerm = max(c.minTerm, leader.LeaderTerm)
	case version == leader.Version:
		c.minTerm = max(c.minTerm, leader.VersionTerm)
	}
	if c.HasDiverged() {
		c.PublishDivergence(true)
	}
}

// HasDiverged reports whether a leader's answer has contradicted the metadata, which has not been replaced since.
func (c *Cache) HasDiverged() bool { return c.state.GetTerm() != 0 && c.state.GetTerm() < c.minTerm }

// PublishDivergence sets the result of CheckDivergence.
func (c *Cache) PublishDivergence(hasDiverged bool) { c.isDivergencePublished.Store(hasDiverged) }

// CheckDivergence refuses a request that would be answered from the metadata of a lost history. Any goroutine may call it.
func (c *Cache) CheckDivergence() *fairlogv1.Failure {
	if !c.isDivergencePublished.Load() {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the metadata of node %d is from a history that the cluster has lost", c.nodeID)
}
