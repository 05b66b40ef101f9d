package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/transport"
	"github.com/hollowmere/fairlog/internal/engine/witness"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// The first field of a peer frame, as an unsigned varint.
const (
	frameRaft     = 1 // the sender's mark, then Raft messages
	frameEnvelope = 2 // a peerpb.Envelope
)

const (
	// maxInlineBytes is the largest payload that is copied into a frame's header buffer.
	maxInlineBytes = 512
	// targetFrameBytes is the size at which a Raft frame is sent without waiting for the end of the batch.
	targetFrameBytes  = 1 << 20
	outboxBufferBytes = 16 << 10
	// maxStatusAge is how long the status of a peer that shares a group counts as current.
	maxStatusAge = 5 * tickPeriod
)

// peer is what this node knows of a node, possibly itself.
type peer struct {
	node   *Node
	id     uint32
	window *admission.Window

	status       *peerpb.Status // The last one received. Never nil.
	heardAt      time.Duration  // 0 if never.
	statusSentAt time.Duration
	lastSlowAt   time.Duration
	sharesGroup  bool

	// heartbeatResponses wait for this node's next heartbeat tick and share its frame, which halves an idle node's frames.
	heartbeatResponses []replica.Message

	outboxes [transport.ClassCount]outbox
	// The payload in flight to the peer from all of this node's leaders, and the part that is catch-up.
	inFlightBytes, catchUpBytes int
	diskReaderCount             int // Its replicas that are fed from this node's disk.
}

// outbox collects the Raft messages of one batch into one frame.
type outbox struct {
	parts     [][]byte
	buffer    []byte // The last part, which is still growing.
	sizeBytes int
}

func (n *Node) getPeer(nodeID uint32) *peer {
	p := n.peersByID[nodeID]
	if p == nil {
		p = &peer{node: n, id: nodeID, window: admission.NewWindow(), status: &peerpb.Status{}}
		index, _ := slices.BinarySearchFunc(n.peers, nodeID, func(other *peer, id uint32) int { return cmp.Compare(other.id, id) })
		// A copy, because a caller may be iterating over the peers.
		n.peers, n.peersByID[nodeID] = slices.Insert(slices.Clip(n.peers), index, p), p
	}
	return p
}

// isHeard reports whether a status has arrived within maxAge.
func (p *peer) isHeard(now, maxAge time.Duration) bool {
	return p == p.node.self || p.heardAt > 0 && now-p.heardAt <= maxAge
}

func (p *peer) hasReturnedMark() bool { return p.node.marks.GetTestimony(p.id).DiskID != 0 }

func (p *peer) queueMessage(message *replica.Message) {
	if !p.hasReturnedMark() {
		return // This node's mark would replace the one that the peer has yet to return.
	}
	class := transport.Control
	switch message.Type {
	case raftpb.MsgApp, raftpb.MsgAppResp:
		class = transport.Live
	case raftpb.MsgSnap:
		class = transport.Bulk
	}
	box := &p.outboxes[class]
	if box.sizeBytes == 0 {
		if cap(box.buffer) < 2*maxInlineBytes {
			box.buffer = make([]byte, 0, outboxBufferBytes)
		}
		box.buffer = p.node.marks.GetOwnMark().Encode(append(box.buffer, frameRaft))
	}
	box.buffer = message.EncodeHeader(box.buffer)
	box.sizeBytes += 1 + len(message.Context)
	for _, entry := range message.Entries {
		box.sizeBytes += len(entry.Data)
		if len(entry.Data) <= maxInlineBytes {
			box.buffer = append(box.buffer, entry.Data...)
		} else {
			box.closePart()
			box.parts = append(box.parts, entry.Data)
		}
	}
	if box.sizeBytes >= targetFrameBytes {
		p.flushOutbox(class)
	}
}

func (box *outbox) closePart() {
	if size := len(box.buffer); size > 0 {
		box.parts, box.buffer = append(box.parts, box.buffer[:size:size]), box.buffer[size:]
	}
}

func (p *peer) flushOutbox(class transport.Class) {
	if box := &p.outboxes[class]; box.sizeBytes > 0 {
		box.closePart()
		p.node.transport.Send(p.id, class, box.parts)
		clear(box.parts)
		box.parts, box.sizeBytes = box.parts[:0], 0
	}
}

func (n *Node) flushOutboxes() {
	for _, p := range n.peers {
		for class := range transport.ClassCount {
			p.flushOutbox(class)
		}
	}
}

func (n *Node) sendEnvelope(nodeID uint32, class transport.Class, envelope *peerpb.Envelope) {
	switch {
	case n.failed:
	case nodeID == n.id:
		n.loop.Post(func() { n.handleEnvelope(n.self, envelope) })
	default:
		n.transport.Send(nodeID, class, encodeEnvelopeFrame(envelope))
	}
}

// HandleFrame implements transport.Handler.
func (n *Node) HandleFrame(nodeID uint32, frame []byte) {
	if n.failed || nodeID == n.id {
		return
	}
	if err := n.decodeFrame(n.getPeer(nodeID), frame); err != nil {
		n.logger.Warn("discarded a malformed peer frame", "peer", nodeID, "error", err)
	}
}

func (n *Node) decodeFrame(p *peer, frame []byte) error {
	reader := codec.NewReader(frame)
	switch kind := reader.ReadUvarint(); kind {
	case frameEnvelope:
		envelope := &peerpb.Envelope{}
		if err := envelope.UnmarshalVTUnsafe(reader.PeekRest()); err != nil {
			return err
		}
		n.handleEnvelope(p, envelope)
	case frameRaft:
		if !n.marks.AcceptFrame(p.id, witness.DecodeMark(&reader)) {
			break
		}
		for message := &n.incoming; reader.Len() > 0 && !n.failed; clear(message.Entries) {
			if err := message.Decode(&reader); err != nil {
				return err
			}
			// A message for an earlier replica of the group on this node is dropped here.
			g := n.groupsByID[message.GroupID]
			if g != nil && g.replica.GetID() == message.To && g.replica.IsStarted() {
				g.stepMessage(message)
			}
		}
	default:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
	return reader.Err()
}

func (n *Node) handleEnvelope(p *peer, envelope *peerpb.Envelope) {
	switch {
	case envelope.Status != nil:
		n.handleStatus(p, envelope.Status)
	case envelope.Request != nil:
		n.handleRequest(p.id, envelope.Request)
	case envelope.Response != nil:
		n.handleResponse(envelope.Response)
	case envelope.ClearanceQuestion != nil:
		n.clearance.HandleQuestion(p.id, envelope.ClearanceQuestion)
	case envelope.ClearanceAnswer != nil:
		n.clearance.HandleAnswer(n.loop.Now(), envelope.ClearanceAnswer)
	}
}

// HandleConnect implements transport.Handler.
func (n *Node) HandleConnect(nodeID uint32) {
	if p := n.getPeer(nodeID); p != n.self {
		n.sendStatus(p, true)
	}
}

// HandleDisconnect implements transport.Handler.
func (n *Node) HandleDisconnect(nodeID uint32) {
	for _, g := range n.groups {
		if g.replica.IsStarted() && nodeID != n.id {
			g.handleNodeLoss(nodeID)
		}
	}
}
