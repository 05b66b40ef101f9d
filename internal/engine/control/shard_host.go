package control

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/metasync"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// shardHost implements shard.Host.
type shardHost struct {
	*metasync.Cache
	node *Node
}

// GetShardHost returns the shard.Config.Host of every shard.
func (n *Node) GetShardHost() shard.Host { return &shardHost{n.metadataCache, n} }

// GetPeers returns the shard.Config.Peers of the shard on the control loop.
func (n *Node) GetPeers() shard.Peers { return n.peers }

// GetClock returns the shard.Config.Clock of every shard.
func (n *Node) GetClock() *clock.Clock { return n.clock }

func (h *shardHost) Stop(err error) { h.node.stop(err) }

func (h *shardHost) IsSlow(nodeID uint32) bool { return h.node.balance.leaders.IsSlow(nodeID) }

func (h *shardHost) IsMisaddressed(nodeID uint32) bool {
	return h.node.transport.GetPeerState(nodeID).DialError != nil
}

func (h *shardHost) GetReceiveWindowBytes() uint64 { return h.node.receiveWindowBytes }

func (h *shardHost) GetLastSpaceTime() time.Duration { return h.node.balance.hasSpaceAt }

func (h *shardHost) HasDivergedMetadata() bool { return h.node.hasDivergedMetadata() }

func (h *shardHost) CountLaterGroups(groupID uint32) int {
	return len(h.node.groups) - h.node.searchGroups(groupID+1)
}

func (h *shardHost) AllowsSingleVoter(replicaID uint64) bool {
	return replicaID < h.node.membership.singleVoterIDLimit
}

func (h *shardHost) AdvanceMarks(position uint64) { h.node.advanceMarks(position) }

func (h *shardHost) GetOwnBootID() uint64 { return h.node.marks.GetOwnMark().BootID }

func (h *shardHost) GetAdmittedBootID(nodeID uint32) uint64 {
	return h.node.marks.GetAdmittedBootID(nodeID)
}

func (h *shardHost) TickMetadataLeadership(now time.Duration) {
	if l := h.node.findMetadataLeadership(); l != nil {
		l.balancer.Tick(now)
	}
}
