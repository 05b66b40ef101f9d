package peers

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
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
)

// outbox collects the Raft messages of one batch into one frame.
type outbox struct {
	parts      [][]byte
	references []*bufferpool.Buffer // To the memory of parts.
	buffer     []byte               // The last part, which is still growing.
	sizeBytes  int
}

// SendMessage queues a Raft message until FlushOutboxes. It retains only the payloads.
func (s *Set) SendMessage(message *replica.Message) {
	p := s.GetPeer(metadata.GetNodeID(message.To))
	if message.Type == raftpb.MsgHeartbeatResp && len(message.Context) == 0 { // No read round waits for it.
		p.heartbeatResponses = append(p.heartbeatResponses, *message)
		return
	}
	s.queueMessage(p, message)
}

func (s *Set) queueMessage(p *Peer, message *replica.Message) {
	if !s.hasReturnedMark(p) {
		return // The peer has not admitted this boot.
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
		box.buffer = s.config.Marks.GetOwnMark().Encode(append(box.buffer, frameRaft))
	}
	box.buffer = message.EncodeHeader(box.buffer)
	box.sizeBytes += 1 + len(message.Context)
	for _, entry := range message.Entries {
		box.sizeBytes += len(entry.Data)
		if len(entry.Data) <= maxInlineBytes {
			entry.Buffer.Fill()
			box.buffer = append(box.buffer, entry.Data...)
		} else {
			box.closePart()
			box.parts = append(box.parts, entry.Data)
			box.references = append(box.references, entry.Buffer.Retain())
		}
	}
	if box.sizeBytes >= targetFrameBytes {
		s.flushOutbox(p, class)
	}
}

func (box *outbox) closePart() {
	if size := len(box.buffer); size > 0 {
		box.parts, box.buffer = append(box.parts, box.buffer[:size:size]), box.buffer[size:]
	}
}

func (s *Set) flushOutbox(p *Peer, class transport.Class) {
	if box := &p.outboxes[class]; box.sizeBytes > 0 {
		box.closePart()
		s.sender.Send(p.ID, class, box.parts, box.references...)
		bufferpool.ReleaseAll(box.references)
		box.references = box.references[:0]
		clear(box.parts)
		box.parts, box.sizeBytes = box.parts[:0], 0
	}
}

// FlushOutboxes sends the queued Raft messages, in one frame for each peer and class.
func (s *Set) FlushOutboxes() {
	for _, p := range s.peers {
		for class := range transport.ClassCount {
			s.flushOutbox(p, class)
		}
	}
}

// SendEnvelope sends envelope to a node, possibly this one.
func (s *Set) SendEnvelope(nodeID uint32, class transport.Class, envelope *peerpb.Envelope) {
	switch {
	case s.isStopped:
	case nodeID == s.config.NodeID:
		first := s.node.sets[0]
		first.config.Loop.Post(func() { first.handleEnvelope(first.self, envelope) })
	default:
		s.sender.Send(nodeID, class, encodeEnvelopeFrame(envelope))
	}
}

// HandleFrame implements transport.Handler.
func (s *Set) HandleFrame(loopIndex int, nodeID uint32, frame *bufferpool.Buffer) {
	s = s.node.sets[loopIndex]
	if s.isStopped || nodeID == s.config.NodeID {
		return
	}
	if err := s.decodeFrame(s.GetPeer(nodeID), frame); err != nil {
		s.config.Logger.Warn("discarded a malformed peer frame", "peer", nodeID, "error", err)
	}
}

func (s *Set) decodeFrame(p *Peer, frame *bufferpool.Buffer) error {
	p.hasSentFrame = true
	reader := codec.NewReader(frame.Data)
	switch kind := reader.ReadUvarint(); kind {
	case frameEnvelope:
		frame.Retain() // The envelope aliases it for an unknown time.
		envelope := &peerpb.Envelope{}
		if err := envelope.UnmarshalVTUnsafe(reader.PeekRest()); err != nil {
			return err
		}
		s.handleEnvelope(p, envelope)
	case frameRaft:
		decoded := frame.Attachment.(*raftFrame)
		if isAccepted := s.deliverMessages(p.ID, decoded); !isAccepted && s.shardIndex > 0 {
			s.retryAfterStatuses(p.ID, frame)
		}
		return decoded.err
	default:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
	return reader.Err()
}

func (s *Set) handleEnvelope(p *Peer, envelope *peerpb.Envelope) {
	switch {
	case envelope.Status != nil:
		s.config.Loop.PauseSiblings()
		p.addedLeaderCount.Store(0)
		s.handleStatus(p, envelope.Status)
	case envelope.Request != nil:
		callee := s.node.sets[s.config.Host.FindRequestShard(envelope.Request)]
		callee.runFromControlLoop(func() { callee.handleRequest(p.ID, envelope.Request) })
	case envelope.Response != nil:
		caller := s.node.findCaller(envelope.Response.Id)
		caller.runFromControlLoop(func() {
			caller.recordPart(p.ID, envelope.Response)
			caller.handleResponse(envelope.Response)
		})
	default:
		s.config.Loop.PauseSiblings()
		s.config.Host.HandleEnvelope(p.ID, envelope)
	}
}

// HandleConnect implements transport.Handler.
func (s *Set) HandleConnect(nodeID uint32) {
	if p := s.GetPeer(nodeID); p != s.self {
		s.config.Loop.PauseSiblings()
		s.SendStatus(p, true)
	}
}

// HandleDisconnect implements transport.Handler.
func (s *Set) HandleDisconnect(nodeID uint32) {
	if nodeID != s.config.NodeID {
		s.config.Loop.PauseSiblings()
		s.config.Host.HandleDisconnect(nodeID)
	}
}
