package peers

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// The IDs of the first Set's calls are below siblingCallBit. Those of another Set have that bit, and then its index.
const (
	siblingCallBit  = 1 << 63
	shardIndexShift = 56
)

// nodeState is what the Sets of one node share.
type nodeState struct {
	sets []*Set

	mutex    sync.Mutex
	contacts map[uint32]*contact
}

// contact is the part of a Peer that all shards share. Except for addedLeaderCount, it changes only while the
// control loop has paused its siblings.
type contact struct {
	// Status is the last one received, and never nil. That of Set.GetSelf is the one to send, and its node sets it.
	Status *peerpb.Status
	// The node sets SharesGroup.
	SharesGroup bool

	shardPeers       []*Peer // By shard index.
	addedLeaderCount atomic.Uint32

	senderCount int // The shards that had entries in flight to the peer at the last tick.

	isSelf       bool
	heardAt      time.Duration // 0 if never.
	statusSentAt time.Duration
	// When a call last asked for its status, and when one last ended by its silence; 0 if never.
	probedAt, callLostAt time.Duration

	grant    admission.Grant // Of this node's disk.
	arrivals arrivalHistory
}

// NewSets returns a Set for each shard of a node, which knows only that node. The first must run on the control loop.
func NewSets(configs ...Config) []*Set {
	node := &nodeState{contacts: map[uint32]*contact{}}
	for index, config := range configs {
		firstID := config.Random.Uint64() >> 1
		if index > 0 {
			firstID = siblingCallBit | uint64(index)<<shardIndexShift | firstID>>(64-shardIndexShift)
		}
		node.sets = append(node.sets, &Set{
			config: config, node: node, shardIndex: index, sender: config.Transport.GetSender(index),
			calls: callTable{nextID: firstID, pending: map[uint64]*call{}, leaderHints: map[uint32]uint32{}},
		})
	}
	for _, s := range node.sets {
		s.self = s.GetPeer(s.config.NodeID)
		s.self.isSelf = true
	}
	return node.sets
}

// getContact returns the contact of a node, which it creates at the first call. It is safe for concurrent use.
func (n *nodeState) getContact(nodeID uint32) *contact {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.contacts[nodeID] == nil {
		c := &contact{Status: &peerpb.Status{}}
		for range n.sets {
			link := LinkWindow{sizeBytes: max(initialLinkWindowBytes/len(n.sets), minLinkWindowBytes)}
			c.shardPeers = append(c.shardPeers, &Peer{contact: c, ID: nodeID, Window: &admission.Window{NodeID: nodeID}, Link: link})
		}
		n.contacts[nodeID] = c
	}
	return n.contacts[nodeID]
}

// findCaller returns the Set that has allocated callID.
func (n *nodeState) findCaller(callID uint64) *Set {
	if callID < siblingCallBit {
		return n.sets[0]
	}
	return n.sets[int((callID-siblingCallBit)>>shardIndexShift)%len(n.sets)]
}

// runFromControlLoop runs event on the loop of s, unless s has stopped by then.
func (s *Set) runFromControlLoop(event func()) {
	if s.shardIndex == 0 {
		event()
		return
	}
	s.config.Loop.Post(func() {
		if !s.isStopped {
			event()
		}
	})
}

// ListShardPeers returns the Peer of the same node in each Set. Only a caller that has paused the loops may use them.
func (p *Peer) ListShardPeers() []*Peer { return p.shardPeers }

// AddLeader counts a leadership that the peer is about to get, until its next status. It is safe for concurrent use.
func (p *Peer) AddLeader() { p.addedLeaderCount.Add(1) }

// GetLeaderCount returns the number of groups that the peer leads.
func (p *Peer) GetLeaderCount() int { return int(p.Status.LeaderCount + p.addedLeaderCount.Load()) }

// CountSenders is called in each tick, while the loops are paused.
func (s *Set) CountSenders() {
	for _, p := range s.peers {
		p.senderCount = 0
		for _, shardPeer := range p.shardPeers {
			if shardPeer.InFlightBytes > 0 {
				p.senderCount++
			}
		}
	}
}

// DivideBudget returns a shard's part of sizeBytes, which the node may have in flight to the peer. Idle shards take none.
func (p *Peer) DivideBudget(sizeBytes int) int { return sizeBytes / max(p.senderCount, 1) }
