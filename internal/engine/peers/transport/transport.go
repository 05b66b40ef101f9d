// Package transport carries frames between nodes.
//
// The wire format's integers are little-endian. Inside TLS, if configured:
//
//	dialer:   hello
//	acceptor: hello, proof
//	dialer:   proof, process ID u64, introduction
//	acceptor: process ID u64, introduction, verdict
//	both:     frames
//
//	hello: "FLPT", 1 u32, cluster ID [16], node ID u32, nonce [32], class u8, address size u8, address
//	proof: HMAC-SHA256(secret, role, dialer's hello, acceptor's hello, TLS exporter value)
//	frame: size u32, CRC-32C of payload u32, CRC-32C of the preceding 8 bytes u32, payload
//
// A frame header with size 0xFFFFFFFF announces the close of an idle connection. Any other size with
// the top bit set starts a signal, which is a frame for the transport itself. See docs/formats/peer-transport.md.
package transport

import "github.com/hollowmere/fairlog/internal/platform/bufferpool"

// Class selects one of the connections to a peer, so that large frames never delay small ones.
type Class uint8

// The classes.
const (
	Control Class = iota // Heartbeats, votes and metadata.
	Live                 // Raft appends and their acknowledgments.
	Bulk                 // Snapshots and tenant moves.
	ClassCount
)

// MaxFrameBytes is the size limit of a frame.
const MaxFrameBytes = 32 << 20

// MaxLoopCount is the limit of a node's event loops.
const MaxLoopCount = 64

// Sender sends the frames of one event loop, in order within each class. It never blocks.
type Sender interface {
	// Send queues the concatenation of parts as one frame. The caller may reuse the outer slice, but
	// must never modify the bytes. The frame is dropped if the peer is unreachable or its queue is full.
	// Send retains buffers, which hold some of the parts, for as long as it needs them, and fills them before it reads.
	Send(nodeID uint32, class Class, parts [][]byte, buffers ...*bufferpool.Buffer)
	// HasBacklog reports whether the send queue of class is half full. Send drops a frame if it is full.
	HasBacklog(nodeID uint32, class Class) bool
}

// Transport connects a node to its peers. Its methods are called on the control loop and never block.
type Transport interface {
	// SetGate sets what decides on new connections. It precedes SetHandler.
	SetGate(gate Gate)
	// SetHandler sets the receiver of frames, and starts delivery.
	SetHandler(handler Handler)
	// SetAddress records where a node listens. A connection opens at the first Send, and closes when long unused.
	SetAddress(nodeID uint32, address string)
	// GetSender returns the Sender of one of the node's loops.
	GetSender(loopIndex int) Sender
	// GetPeerState describes the connections to a node. It is safe for concurrent use.
	GetPeerState(nodeID uint32) PeerState
}

// PeerState is what a transport knows about its connections to one node.
type PeerState struct {
	IsConnected bool
	// IsAtAddress means that the connected process has answered at the address given to SetAddress.
	IsAtAddress bool
	// DialError is the cause for which the last dial of that address failed, or nil.
	DialError error
	// Refusal is the cause for which a process with the node's ID was refused. It is kept while no process is connected.
	Refusal error
}

// Gate decides which holders of the cluster secret may exchange frames with this node. Any goroutine may call it.
type Gate interface {
	// GetIntroduction returns what peers pass to CheckPeer. It is not empty, and nobody modifies it.
	GetIntroduction() []byte
	// CheckPeer is called before a connection carries a frame, and again when the peer's introduction changes.
	// It must refuse a nil introduction, which stands for a peer of format version 1.
	CheckPeer(nodeID uint32, introduction []byte) error
	// CheckFormatVersion is the part of CheckPeer whose result can change for one introduction. It is called
	// periodically, and on the loop before each delivery, so no frame follows the raise that excludes its sender.
	CheckFormatVersion(nodeID uint32, introduction []byte) error
}

// Handler receives events on the control loop, and frames on the loops that it chooses. It must tolerate lost, repeated and reordered frames.
type Handler interface {
	// PrepareFrame precedes HandleFrame, on the goroutine that has received frame. It must be safe for concurrent use.
	// loopMask has the bit 1<<loopIndex of each loop that gets the frame. The control loop has index 0.
	PrepareFrame(frame *bufferpool.Buffer) (loopMask uint64)
	// HandleFrame passes a frame with a verified checksum from an authenticated node.
	// The handler retains frame if it needs its bytes after the call.
	HandleFrame(loopIndex int, nodeID uint32, frame *bufferpool.Buffer)
	// HandleConnect reports a new connection to a node, including one that was known only as a seed address.
	HandleConnect(nodeID uint32)
	// HandleDisconnect reports that a node closed or reset a connection that was in use, as when its process ends.
	HandleDisconnect(nodeID uint32)
}
