package node

import (
	"bytes"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/transport"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// contactTimeout is how long a node counts as a contact after its last status.
	contactTimeout = 3 * time.Second
	// broadcastTimeout is the silence of a metadata node after which its next status is overdue.
	broadcastTimeout = 1200 * time.Millisecond
	// receiveWindowBytes is the unsynced payload that a disk accepts from all its leaders together.
	// Two flushes of a 150 ms disk fit at 300 MB/s.
	receiveWindowBytes = 96 << 20
)

func (p *peer) getSpaceLevel() storage.SpaceLevel { return storage.SpaceLevel(p.status.SpaceLevel) }

// sendStatus tells p this node's condition, and the mark that this node holds of p.
func (n *Node) sendStatus(p *peer, needsReply bool) {
	status := n.self.status.CloneVT()
	status.UnixNano = n.loop.UnixNano()
	status.MaxFormatVersion = metadata.MaxFormatVersion
	status.ClusterUnixNano = n.clock.GetAnnouncedTime()
	status.NeedsReply = needsReply
	n.marks.FillStatus(status, p.id, p.status)
	p.statusSentAt = n.loop.Now()
	n.sendEnvelope(p.id, transport.Control, &peerpb.Envelope{Status: status})
}

func (n *Node) handleStatus(p *peer, status *peerpb.Status) {
	n.clock.ObservePeer(p.id, status.UnixNano, status.ClusterUnixNano)
	now := n.loop.Now()
	n.balance.hasNewStablePeer = n.balance.hasNewStablePeer || p.sharesGroup && status.Stable && !p.status.Stable
	p.setStatus(now, status)
	change, err := n.marks.HandleStatus(p.id, status)
	if err != nil {
		n.stop(err)
		return
	}
	if status.NeedsReply || change.NeedsReply {
		n.sendStatus(p, false)
	}
	n.handleWitnessChange(p.id, change)
	n.metadataCache.FetchIfNewer(p.id, status.MetadataVersion)
}

func (p *peer) setStatus(now time.Duration, status *peerpb.Status) {
	p.status, p.heardAt, p.window.Slow = status, max(now, 1), status.Slow
	if status.Slow {
		p.lastSlowAt = now
	}
	ownWeight := p.node.self.status.BackloggedWeight
	p.window.Headroom = status.Headroom
	p.window.Contended = status.FeedingWeight > 0
	p.window.WeightShare = float64(ownWeight+1) / float64(max(ownWeight, status.FeedingWeight)+1)
}

// announceChanges sends a status at once if the disk has turned slow or fast, or the metadata has changed.
func (n *Node) announceChanges(now time.Duration) {
	status := n.self.status
	isSlow, version := n.store.WAL.IsSlow(), n.metadata.GetVersion()
	if isSlow == status.Slow && version == status.MetadataVersion {
		return
	}
	isVersionNew := version != status.MetadataVersion
	status.Slow, status.MetadataVersion = isSlow, version
	n.self.setStatus(now, status)
	for _, p := range n.peers {
		if p != n.self && (p.sharesGroup || isVersionNew && p.isHeard(now, contactTimeout)) {
			n.sendStatus(p, false)
		}
	}
	if isVersionNew {
		n.broadcastStatus(now)
	}
}

// broadcastStatus sends the status of a metadata node to every node that was not sent one at now. One
// batch of sends costs far less than the wake-ups for a request from each node. See journal/scale.md.
func (n *Node) broadcastStatus(now time.Duration) {
	if n.groupsByID[metadata.GroupID] == nil {
		return
	}
	for _, record := range n.metadata.GetNodes() {
		if p := n.getPeer(record.Id); p != n.self && !p.sharesGroup && p.statusSentAt < now && record.Lifecycle != metadatapb.Node_REMOVED {
			n.sendStatus(p, false)
		}
	}
}

// tickPeers sends the periodic statuses: often to the nodes that share a group, and once a second
// between the metadata group and the other nodes.
func (n *Node) tickPeers(now time.Duration) {
	status := n.self.status
	status.SpaceLevel, status.FeedingWeight = uint32(n.store.GetSpace().Level), status.BackloggedWeight
	status.Headroom, status.FairRate = n.store.GetPacer().GetHeadroom(), n.scheduler.GetFairRate(now)
	n.scheduler.NeighborFairRate = n.findNeighborFairRate(now)
	feederCount := 0
	for _, p := range n.peers {
		if p != n.self && p.sharesGroup && p.isHeard(now, contactTimeout) {
			status.FeedingWeight += p.status.BackloggedWeight
			feederCount++
		}
	}
	status.SendWindowBytes = receiveWindowBytes / uint64(max(feederCount, 1))
	n.self.setStatus(now, status)
	for _, p := range n.peers {
		if p != n.self && p.sharesGroup && (n.isTickDue(replica.HeartbeatTicks, 0) || !p.hasReturnedMark()) {
			n.sendStatus(p, false)
		}
		if n.isTickDue(replica.HeartbeatTicks, 0) {
			for index := range p.heartbeatResponses {
				p.queueMessage(&p.heartbeatResponses[index])
			}
			p.heartbeatResponses = p.heartbeatResponses[:0]
		}
	}
	if n.isTickDue(ticksPerSecond, n.id) || n.tickCount == 1 {
		n.contactMetadataGroup(now)
		n.broadcastStatus(now)
	}
}

// contactMetadataGroup sends a status to each metadata node that is silent or has not witnessed this node's mark.
func (n *Node) contactMetadataGroup(now time.Duration) {
	isAnyHeard := false
	for _, replicaID := range n.metadata.GetGroup(metadata.GroupID).GetDesiredReplicas() {
		p := n.getPeer(metadata.GetNodeID(replicaID))
		isSilent := !p.isHeard(now, broadcastTimeout)
		if p != n.self && !p.sharesGroup && (isSilent || !bytes.Equal(p.status.WitnessedMark, n.marks.GetOwnMark().Encode(nil))) {
			n.sendStatus(p, isSilent)
		}
		isAnyHeard = isAnyHeard || p != n.self && p.isHeard(now, contactTimeout)
	}
	if isAnyHeard {
		return
	}
	// The metadata group may have moved while this node was down, or this node has no metadata yet.
	candidates := n.peers
	if nodes := n.metadata.GetNodes(); len(nodes) > 0 {
		candidates = []*peer{n.getPeer(nodes[n.random.IntN(len(nodes))].Id)}
	}
	for _, p := range candidates {
		if p != n.self {
			n.sendStatus(p, true)
		}
	}
}

// findNeighborFairRate returns the value of admission.Scheduler.NeighborFairRate.
func (n *Node) findNeighborFairRate(now time.Duration) (lowest float64) {
	for _, p := range n.peers {
		if rate := p.status.FairRate; p != n.self && p.sharesGroup && p.isHeard(now, maxStatusAge) && rate > 0 && (lowest == 0 || rate < lowest) {
			lowest = rate
		}
	}
	return lowest
}
