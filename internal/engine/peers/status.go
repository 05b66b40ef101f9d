package peers

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

const (
	// ContactTimeout is how long a node counts as a contact after its last status.
	ContactTimeout = 3 * time.Second
	// groupSilenceTimeout is several times the interval of the statuses between nodes that share a group.
	groupSilenceTimeout = 250 * time.Millisecond
	// broadcastTimeout is the silence of a metadata node after which its next status is overdue.
	broadcastTimeout = 1200 * time.Millisecond
)

// SendStatus tells p this node's condition, and the mark that this node holds of p.
func (s *Set) SendStatus(p *Peer, needsReply bool) {
	status := s.self.Status.CloneVT()
	status.NeedsReply, status.MaxFormatVersion = needsReply, metadata.MaxFormatVersion
	s.config.Host.CompleteStatus(status)
	p.fillGrant(status, s.config.Loop.Now())
	s.config.Marks.FillStatus(status, p.ID, p.Status)
	p.statusSentAt = s.config.Loop.Now()
	s.SendEnvelope(p.ID, transport.Control, &peerpb.Envelope{Status: status})
}

func (s *Set) handleStatus(p *Peer, status *peerpb.Status) {
	previous := p.Status
	p.Status, p.heardAt = status, max(s.config.Loop.Now(), 1)
	p.applyGrant(p.heardAt)
	change, err := s.config.Marks.HandleStatus(p.ID, status)
	if err != nil {
		s.config.Host.HandleFatalError(err)
		return
	}
	s.config.Host.HandleStatus(p, previous, change)
	// Raft messages that the host has queued leave at the end of the batch, after this reply.
	if status.NeedsReply || change.NeedsReply {
		s.SendStatus(p, false)
	}
}

func (s *Set) hasReturnedMark(p *Peer) bool { return s.config.Marks.GetObservation(p.ID).DiskID != 0 }

// AnnounceStatus sends a status at once to the nodes that share a group or, if isMetadataNew, to all contacts.
func (s *Set) AnnounceStatus(now time.Duration, isMetadataNew bool) {
	for _, p := range s.peers {
		if !p.isSelf && (p.SharesGroup || isMetadataNew && p.IsHeard(now, ContactTimeout)) {
			s.SendStatus(p, false)
		}
	}
	if isMetadataNew {
		s.broadcastStatus(now)
	}
}

// ContactGroupPeers is called in each tick. If isHeartbeatDue, it sends a status and the heartbeat responses to
// the nodes that share a group. Until such a node has returned its mark, it gets a status in every tick.
func (s *Set) ContactGroupPeers(isHeartbeatDue bool) {
	for _, p := range s.peers {
		if !p.isSelf && p.SharesGroup && (isHeartbeatDue || !s.hasReturnedMark(p)) {
			s.SendStatus(p, false)
		}
	}
	if isHeartbeatDue {
		for _, set := range s.node.sets {
			set.queueHeartbeatResponses()
		}
	}
}

func (s *Set) queueHeartbeatResponses() {
	for _, p := range s.peers {
		for index := range p.heartbeatResponses {
			s.queueMessage(p, &p.heartbeatResponses[index])
		}
		p.heartbeatResponses = p.heartbeatResponses[:0]
	}
}

// ContactOtherNodes is called once a second. It sends the statuses between the metadata group and the other nodes.
func (s *Set) ContactOtherNodes(now time.Duration) {
	s.contactMetadataGroup(now)
	s.broadcastStatus(now)
}

// broadcastStatus sends the status of a metadata node to every node that was not sent one at now. One
// batch of sends costs far less than the wake-ups for a request from each node. See journal/scale.md.
func (s *Set) broadcastStatus(now time.Duration) {
	if !s.config.Host.HasMetadataReplica() {
		return
	}
	for _, record := range s.config.Metadata.GetNodes() {
		if p := s.GetPeer(record.Id); !p.isSelf && !p.SharesGroup && p.statusSentAt < now && record.Lifecycle != metadatapb.Node_REMOVED {
			s.SendStatus(p, false)
		}
	}
}

// contactMetadataGroup sends a status to each metadata node that is silent or has not witnessed this node's mark.
// While a peer that shares a group is silent, it sends one to all, so that a recovery on that peer finds this node running.
func (s *Set) contactMetadataGroup(now time.Duration) {
	isAnyHeard, ownMark := false, s.config.Marks.GetOwnMark().Encode(nil)
	hasSilentPeer := slices.ContainsFunc(s.peers, func(p *Peer) bool { return p.SharesGroup && !p.IsHeard(now, groupSilenceTimeout) })
	for _, replicaID := range s.config.Metadata.GetGroup(metadata.GroupID).GetDesiredReplicas() {
		p := s.GetPeer(metadata.GetNodeID(replicaID))
		isSilent := !p.IsHeard(now, broadcastTimeout)
		if !p.isSelf && !p.SharesGroup && (isSilent || hasSilentPeer || !bytes.Equal(p.Status.WitnessedMark, ownMark)) {
			s.SendStatus(p, isSilent)
		}
		isAnyHeard = isAnyHeard || !p.isSelf && p.IsHeard(now, ContactTimeout)
	}
	if isAnyHeard {
		return
	}
	// The metadata group may have moved while this node was down, or this node has no metadata yet.
	candidates := s.peers
	if nodes := s.config.Metadata.GetNodes(); len(nodes) > 0 {
		candidates = []*Peer{s.GetPeer(nodes[s.config.Random.IntN(len(nodes))].Id)}
	}
	for _, p := range candidates {
		if !p.isSelf {
			s.SendStatus(p, true)
		}
	}
}
