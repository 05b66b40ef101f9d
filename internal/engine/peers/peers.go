// Package peers is a node's traffic with other nodes: Raft frames, statuses and calls. It runs the witness
// protocol on them, so it passes on Raft messages only from the admitted boot of each node.
//
// Each shard has a Set, which runs on its loop, and has its own outboxes, calls and windows. The first Set also
// exchanges the statuses, and passes each request and response to the Set that it concerns.
package peers

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/idmap"
	"github.com/hollowmere/fairlog/internal/storage"
)

// Responder answers a request, with either a response or a failure.
type Responder = func(*peerpb.Response, *fairlogv1.Failure)

// Host connects a Set to its shard and node. Only the first Set calls the methods from FindRequestShard on.
type Host interface {
	// GetMaxPageBytes returns the memory for the large pages that wait to be sent.
	GetMaxPageBytes() int
	// HandleMessage receives a Raft message, and may modify it.
	HandleMessage(message *replica.Message)
	// HandleRequest serves a call.
	HandleRequest(callerID uint32, request *peerpb.Request, respond Responder)
	// GetLeader returns the node that leads a group according to this node's replica, or 0.
	GetLeader(groupID uint32) uint32

	// FindRequestShard returns the index of the Set whose Host serves request.
	FindRequestShard(request *peerpb.Request) int
	// GetShardIndex returns the index of the Set that receives the messages of a group. It is safe for concurrent use.
	GetShardIndex(groupID uint32) int
	// HandleStatus follows the arrival of p.Status, which has replaced previous.
	HandleStatus(p *Peer, previous *peerpb.Status, change rollback.WitnessChange)
	// HandleEnvelope receives an envelope that is no status, request or response.
	HandleEnvelope(nodeID uint32, envelope *peerpb.Envelope)
	// HandleDisconnect reports that another node has closed a connection.
	HandleDisconnect(nodeID uint32)
	// CompleteStatus sets the fields of an outgoing status that are read at the time of sending.
	CompleteStatus(status *peerpb.Status)
	// HasMetadataReplica reports whether this node has a replica of the metadata group.
	HasMetadataReplica() bool
	// HandleFatalError stops the node.
	HandleFatalError(err error)
}

// Config holds what a Set is built from.
type Config struct {
	NodeID    uint32
	Host      Host
	Loop      eventloop.Loop
	Transport transport.Transport
	Marks     *rollback.WitnessExchange
	Metadata  *metadata.State
	Random    *rand.Rand
	Logger    *slog.Logger
	// ScanEntry is groupstate.Indexes.ScanEntry.
	ScanEntry func(scan *groupstate.Scan, payload []byte)
}

// Set holds the peers of one shard. The first is the node's transport.Handler.
type Set struct {
	config     Config
	node       *nodeState
	shardIndex int
	sender     transport.Sender

	self      *Peer
	peers     []*Peer // Sorted by ID; includes self.
	peersByID idmap.Map[Peer]
	calls     callTable
	isStopped bool
}

// Peer is what a shard knows of a node, possibly its own.
type Peer struct {
	*contact
	ID uint32

	// The shard sets the following fields.
	Window *admission.Window
	Link   LinkWindow
	// The payload in flight to the peer from all of the shard's leaders, and the part that is catch-up.
	InFlightBytes, CatchUpBytes int

	answeredAt   time.Duration // When it last answered CallLeader as the leader; 0 if never.
	hasSentFrame bool          // In the running tick.
	queueProbe   queueProbe
	pages        []outgoingPage // One for each of the peer's running fetches.
	lastPart     partArrival
	outboxes     [transport.ClassCount]outbox
	// heartbeatResponses wait for this node's next heartbeat tick and share its frame, which halves an idle node's frames.
	heartbeatResponses []replica.Message
}

// Stop ends the sending of envelopes and the handling of frames.
func (s *Set) Stop() { s.isStopped = true }

// GetSelf returns the Peer of this node.
func (s *Set) GetSelf() *Peer { return s.self }

// GetPeer returns the Peer of a node, which it creates at the first call.
func (s *Set) GetPeer(nodeID uint32) *Peer {
	p := s.peersByID.Get(uint64(nodeID))
	if p == nil {
		p = s.node.getContact(nodeID).shardPeers[s.shardIndex]
		index, _ := slices.BinarySearchFunc(s.peers, nodeID, func(other *Peer, id uint32) int { return cmp.Compare(other.ID, id) })
		// A copy, because a caller may be iterating over the peers.
		s.peers = slices.Insert(slices.Clip(s.peers), index, p)
		s.peersByID.Set(uint64(nodeID), p)
	}
	return p
}

// ListPeers returns the results of GetPeer so far, this node included, sorted by ID. The caller must not modify the slice.
func (s *Set) ListPeers() []*Peer { return s.peers }

// IsHeard reports whether a status has arrived within maxAge.
func (p *Peer) IsHeard(now, maxAge time.Duration) bool {
	return p.isSelf || p.heardAt > 0 && now-p.heardAt <= maxAge
}

// GetSpaceLevel returns the free space of the peer's disk.
func (p *Peer) GetSpaceLevel() storage.SpaceLevel { return storage.SpaceLevel(p.Status.SpaceLevel) }
