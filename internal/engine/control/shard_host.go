package control

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metasync"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// shardHost implements shard.Host.
type shardHost struct {
	*metasync.Client
	node       *Node
	shardIndex int
}

// publishedState is what the other loops may read of the state of a shard. It changes only while they are paused.
type publishedState struct {
	hasDivergedMetadata bool
	leaderNodeIDs       [metadata.MaxGroupCount + 1]uint32 // By group ID, at the last tick.
}

// GetShardHost returns the shard.Config.Host of the shard on loop.
func (n *Node) GetShardHost(shardIndex int, loop eventloop.Loop) shard.Host {
	return &shardHost{n.metadataCache.NewClient(loop), n, shardIndex}
}

// GetPeers returns the shard.Config.Peers of a shard.
func (n *Node) GetPeers(shardIndex int) shard.Peers { return n.peerSets[shardIndex] }

// GetClock returns the shard.Config.Clock of every shard.
func (n *Node) GetClock() *clock.Clock { return n.clock }

func (n *Node) publishDivergence() {
	hasDiverged := n.hasDivergedMetadata()
	if n.metadataCache.PublishDivergence(hasDiverged); hasDiverged != n.published.hasDivergedMetadata {
		n.loop.PauseSiblings()
		n.published.hasDivergedMetadata = hasDiverged
	}
}

func (n *Node) publishLeaders() {
	clear(n.published.leaderNodeIDs[:])
	for _, g := range n.groups {
		n.published.leaderNodeIDs[g.ID] = g.GetLeaderNodeID()
	}
}

// Stop ends the caller's shard at once. The others share no group with it, so they can answer until the control loop
// has paused them, and only then is err reported.
func (h *shardHost) Stop(err error) {
	if h.shardIndex == 0 {
		h.node.stop(err)
		return
	}
	h.node.stopShard(h.shardIndex)
	h.node.loop.Post(func() { h.node.stop(err) })
}

func (h *shardHost) IsSlow(nodeID uint32) bool { return h.node.balance.leaders.IsSlow(nodeID) }

func (h *shardHost) IsMisaddressed(nodeID uint32) bool {
	return h.node.transport.GetPeerState(nodeID).DialError != nil
}

func (h *shardHost) GetReceiveWindowBytes() uint64 { return h.node.receiveWindowBytes }

func (h *shardHost) GetLastSpaceTime() time.Duration { return h.node.balance.hasSpaceAt }

func (h *shardHost) HasDivergedMetadata() bool {
	if h.shardIndex == 0 {
		return h.node.hasDivergedMetadata()
	}
	return h.node.published.hasDivergedMetadata
}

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

func (h *shardHost) ApplyCommand(version, term uint64, encoded []byte) {
	h.node.metadataCache.ApplyCommand(version, term, encoded)
}

func (h *shardHost) TickMetadataLeadership(now time.Duration) {
	if l := h.node.findMetadataLeadership(); l != nil {
		l.balancer.Tick(now)
	}
}
