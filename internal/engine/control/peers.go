package control

import (
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// peerHost implements peers.Host for one shard.
type peerHost struct {
	*Node
	shardIndex int
}

func (h peerHost) HandleMessage(message *replica.Message) {
	h.shards[h.shardIndex].HandleMessage(message)
}

func (h peerHost) GetLeader(groupID uint32) uint32 {
	if h.GetShardIndex(groupID) == h.shardIndex || groupID > metadata.MaxGroupCount {
		return h.shards[h.shardIndex].GetLeader(groupID)
	}
	return h.published.leaderNodeIDs[groupID]
}

func (h peerHost) HandleDisconnect(nodeID uint32) {
	for _, s := range h.shards {
		s.HandleDisconnect(nodeID)
	}
}

func (n *Node) handleSilence(nodeID uint32) {
	for _, s := range n.shards {
		s.HandleSilence(nodeID)
	}
}

func (h peerHost) HandleEnvelope(nodeID uint32, envelope *peerpb.Envelope) {
	switch {
	case envelope.ClearanceQuestion != nil:
		h.clearance.HandleQuestion(nodeID, envelope.ClearanceQuestion)
	case envelope.ClearanceAnswer != nil:
		h.clearance.HandleAnswer(h.loop.Now(), envelope.ClearanceAnswer)
	}
}

func (h peerHost) HasMetadataReplica() bool { return h.groupsByID[metadata.GroupID] != nil }

func (h peerHost) HandleFatalError(err error) { h.stop(err) }

func (n *Node) getPeer(nodeID uint32) *peers.Peer { return n.peers.GetPeer(nodeID) }

// GetMaxPageBytes implements peers.Host. A page of a copy is at least one whole append, and its size is unknown before it is read.
func (h peerHost) GetMaxPageBytes() int { return h.store.Shards[0].Logs.GetCacheBytes() }
