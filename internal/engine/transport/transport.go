// Package transport carries frames between nodes.
//
// The wire format has version 1, and its integers are little-endian. Inside TLS, if configured:
//
//	dialer:   hello
//	acceptor: hello, proof
//	dialer:   proof
//	both:     frames
//
//	hello: "FLPT", version u32, cluster ID [16], node ID u32, nonce [32], class u8, address size u8, address
//	proof: HMAC-SHA256(secret, role, dialer's hello, acceptor's hello, TLS exporter value)
//	frame: size u32, CRC-32C of payload u32, CRC-32C of the preceding 8 bytes u32, payload
//
// A frame header with size 0xFFFFFFFF announces the close of an idle connection.
package transport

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

// Transport sends frames. Its methods are called on the event loop and never block.
type Transport interface {
	// SetHandler sets the receiver of frames, and starts delivery.
	SetHandler(handler Handler)
	// SetAddress records where a node listens. A connection opens at the first Send, and closes when long unused.
	SetAddress(nodeID uint32, address string)
	// Send queues the concatenation of parts as one frame. The caller may reuse the outer slice, but
	// must never modify the bytes. The frame is dropped if the peer is unreachable or its queue is full.
	Send(nodeID uint32, class Class, parts [][]byte)
}

// Handler receives events on the event loop. It must tolerate lost, repeated and reordered frames.
type Handler interface {
	// HandleFrame passes a frame with a verified checksum from an authenticated node. The handler owns frame.
	HandleFrame(nodeID uint32, frame []byte)
	// HandleConnect reports a new connection to a node, including one that was known only as a seed address.
	HandleConnect(nodeID uint32)
	// HandleDisconnect reports that a node closed or reset a connection that was in use, as when its process ends.
	HandleDisconnect(nodeID uint32)
}
