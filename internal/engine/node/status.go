package node

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

const (
	// maxStatusAge is how long the status of a peer that shares a group counts as current.
	maxStatusAge = 5 * tickPeriod
	// maxReceiveWindowBytes is the most unsynced payload that a disk accepts from all its leaders together.
	// Two flushes of a 150 ms disk fit at 300 MB/s.
	maxReceiveWindowBytes = 96 << 20
)

func (h peerHost) CompleteStatus(status *peerpb.Status) {
	status.UnixNano, status.ClusterUnixNano = h.loop.UnixNano(), h.clock.GetAnnouncedTime()
	status.ProbeClockNs = int64(h.scheduler.GetProbeClock(h.loop.Now()))
}

func (h peerHost) HandleStatus(p *peers.Peer, _ *peerpb.Status, change rollback.WitnessChange) {
	n, status := h.Node, p.Status
	n.clock.ObservePeer(p.ID, status.UnixNano, status.ClusterUnixNano)
	n.applyStatus(p)
	n.scheduler.RecordProbeClock(n.loop.Now(), time.Duration(status.ProbeClockNs))
	n.recordShares(status)
	n.metadataCache.FetchIfNewer(p.ID, status.MetadataVersion)
	n.handleWitnessChange(p.ID, change)
}

// applyStatus passes the condition of a node's disk to its window.
func (n *Node) applyStatus(p *peers.Peer) {
	p.Window.IsCatchUpStarved = p.Status.CatchUpStarved
	p.Window.Slow = p.Status.Slow
}

// announceChanges sends a status at once if the disk has turned slow or fast, or the metadata has changed.
func (n *Node) announceChanges(now time.Duration) {
	status := n.self.Status
	isSlow, version := n.store.WAL.IsSlow(), n.metadata.GetVersion()
	if isSlow == status.Slow && version == status.MetadataVersion {
		return
	}
	isVersionNew := version != status.MetadataVersion
	status.Slow, status.MetadataVersion = isSlow, version
	n.applyStatus(n.self)
	n.peers.AnnounceStatus(now, isVersionNew)
}

// tickPeers sends the periodic statuses: often to the nodes that share a group, and once a second
// between the metadata group and the other nodes.
func (n *Node) tickPeers(now time.Duration) {
	status := n.self.Status
	status.SpaceLevel, status.SpaceNearlyLow = uint32(n.store.GetSpace().Level), n.store.GetSpace().IsNearlyLow
	status.FairRate, status.BulkRate = n.scheduler.GetFairRate(), n.scheduler.GetBulkRate()
	status.CatchUpStarved = n.detectStarvedCatchUp(now)
	feederCount := 0
	for _, p := range n.peers.ListPeers() {
		if p != n.self && p.SharesGroup && p.IsHeard(now, peers.ContactTimeout) {
			feederCount++
		}
	}
	status.SendWindowBytes = n.receiveWindowBytes / uint64(max(feederCount, 1))
	n.applyStatus(n.self)
	n.peers.ContactGroupPeers(n.isTickDue(replica.HeartbeatTicks, 0))
	if n.isTickDue(ticksPerSecond, n.id) || n.tickCount == 1 {
		n.peers.ContactOtherNodes(now)
		n.peers.MeasureLinks(now)
		n.announceShares(now)
	}
}

// findNeighborRate returns the lowest result of getRate above 0 among the nodes that share a group, or 0.
func (n *Node) findNeighborRate(now time.Duration, getRate func(*peerpb.Status) float64) (lowest float64) {
	for _, p := range n.peers.ListPeers() {
		if rate := getRate(p.Status); p != n.self && p.SharesGroup && p.IsHeard(now, maxStatusAge) && rate > 0 && (lowest == 0 || rate < lowest) {
			lowest = rate
		}
	}
	return lowest
}
