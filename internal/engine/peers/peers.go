// Package peers is a node's traffic with other nodes: Raft frames, statuses and calls. It runs the witness
// protocol on them, so it passes on Raft messages only from the admitted boot of each node.
//
// All of it runs on the node's event loop.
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

// Host connects a Set to its node.
type Host interface {
	// GetMaxPageBytes returns the memory for the large pages that wait to be sent.
	GetMaxPageBytes() int
	// HandleMessages receives the Raft messages of one frame, and may modify them.
	HandleMessages(messages []replica.Message)
	// HandleStatus follows the arrival of p.Status, which has replaced previous.
	HandleStatus(p *Peer, previous *peerpb.Status, change rollback.WitnessChange)
	// HandleRequest serves a call.
	HandleRequest(callerID uint32, request *peerpb.Request, respond Responder)
	// HandleEnvelope receives an envelope that is no status, request or response.
	HandleEnvelope(nodeID uint32, envelope *peerpb.Envelope)
	// HandleDisconnect reports that another node has closed a connection.
	HandleDisconnect(nodeID uint32)
	// CompleteStatus sets the fields of an outgoing status that are read at the time of sending.
	CompleteStatus(status *peerpb.Status)
	// GetLeader returns the node that leads a group according to this node's replica, or 0.
	GetLeader(groupID uint32) uint32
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

// Set holds the peers of one node. It is the node's transport.Handler.
type Set struct {
	config    Config
	self      *Peer
	peers     []*Peer // Sorted by ID; includes self.
	peersByID idmap.Map[Peer]
	calls     callTable
	isStopped bool
}

// Peer is what this node knows of a node, possibly itself.
type Peer struct {
	ID uint32
	// Status is the last one received, and never nil. That of Set.GetSelf is the one to send, and its node sets it.
	Status *peerpb.Status

	// The node sets the following fields.
	SharesGroup bool
	Window      *admission.Window
	Link        LinkWindow
	// The payload in flight to the peer from all of this node's leaders, and the part that is catch-up.
	InFlightBytes, CatchUpBytes int

	isSelf       bool
	heardAt      time.Duration // 0 if never.
	answeredAt   time.Duration // When it last answered CallLeader as the leader; 0 if never.
	statusSentAt time.Duration
	// When a call last asked for its status, and when one last ended by its silence; 0 if never.
	probedAt, callLostAt time.Duration

	grant      admission.Grant // Of this node's disk.
	queueProbe queueProbe
	arrivals   arrivalHistory
	pages      []outgoingPage // One for each of the peer's running fetches.
	outboxes   [transport.ClassCount]outbox
	// heartbeatResponses wait for this node's next heartbeat tick and share its frame, which halves an idle node's frames.
	heartbeatResponses []replica.Message
}

// NewSet returns a set that knows only this node.
func NewSet(config Config) *Set {
	s := &Set{
		config: config,
		calls:  callTable{nextID: config.Random.Uint64() >> 1, pending: map[uint64]*call{}, leaderHints: map[uint32]uint32{}},
	}
	s.self = s.GetPeer(config.NodeID)
	s.self.isSelf = true
	return s
}

// Stop ends the sending of envelopes and the handling of frames.
func (s *Set) Stop() { s.isStopped = true }

// GetSelf returns the Peer of this node.
func (s *Set) GetSelf() *Peer { return s.self }

// GetPeer returns the Peer of a node, which it creates at the first call.
func (s *Set) GetPeer(nodeID uint32) *Peer {
	p := s.peersByID.Get(uint64(nodeID))
	if p == nil {
		p = &Peer{ID: nodeID, Window: admission.NewWindow(), Status: &peerpb.Status{}}
		p.Link.sizeBytes = initialLinkWindowBytes
		index, _ := slices.BinarySearchFunc(s.peers, nodeID, func(other *Peer, id uint32) int { return cmp.Compare(other.ID, id) })
		// A copy, because a caller may be iterating over the peers.
		s.peers = slices.Insert(slices.Clip(s.peers), index, p)
		s.peersByID.Set(uint64(nodeID), p)
	}
	return p
}

// ListPeers returns all peers, this node included, sorted by ID. The caller must not modify the slice.
func (s *Set) ListPeers() []*Peer { return s.peers }

// IsHeard reports whether a status has arrived within maxAge.
func (p *Peer) IsHeard(now, maxAge time.Duration) bool {
	return p.isSelf || p.heardAt > 0 && now-p.heardAt <= maxAge
}

// GetSpaceLevel returns the free space of the peer's disk.
func (p *Peer) GetSpaceLevel() storage.SpaceLevel { return storage.SpaceLevel(p.Status.SpaceLevel) }
