package node

import (
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// peerHost implements peers.Host.
type peerHost struct{ *Node }

// HandleMessages drops a message for an earlier replica of the group on this node.
func (h peerHost) HandleMessages(messages []replica.Message) {
	for index := 0; index < len(messages) && !h.failed; index++ {
		message := &messages[index]
		if g := h.groupsByID[message.GroupID]; g != nil && g.replica.GetID() == message.To && g.replica.IsStarted() {
			g.stepMessage(message)
		}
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

func (h peerHost) HandleDisconnect(nodeID uint32) {
	for _, g := range h.groups {
		if g.replica.IsStarted() {
			g.handleNodeLoss(nodeID)
		}
	}
}

func (h peerHost) HasMetadataReplica() bool { return h.groupsByID[metadata.GroupID] != nil }

func (h peerHost) HandleFatalError(err error) { h.stop(err) }

func (n *Node) getPeer(nodeID uint32) *peers.Peer { return n.peers.GetPeer(nodeID) }
