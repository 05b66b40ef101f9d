package control

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

func (h peerHost) CompleteStatus(status *peerpb.Status) {
	status.UnixNano, status.ClusterUnixNano = h.loop.UnixNano(), h.clock.GetAnnouncedTime()
	status.ProbeClockNs = int64(h.getMetadataShard().Scheduler.GetProbeClock(h.loop.Now()))
}

func (h peerHost) HandleStatus(p *peers.Peer, _ *peerpb.Status, change rollback.WitnessChange) {
	n, status := h.Node, p.Status
	n.clock.ObservePeer(p.ID, status.UnixNano, status.ClusterUnixNano)
	n.applyStatus(p)
	for _, s := range n.shards {
		s.HandlePeerStatus(status)
	}
	n.metadataCache.FetchIfNewer(p.ID, status.MetadataVersion)
	n.handleWitnessChange(p.ID, change)
}

// applyStatus passes the condition of a node's disk to its windows.
func (n *Node) applyStatus(p *peers.Peer) {
	for _, shardPeer := range p.ListShardPeers() {
		shardPeer.Window.IsBackgroundStarved, shardPeer.Window.Slow = p.Status.BackgroundStarved, p.Status.Slow
		shardPeer.Window.IsCatchUpStalled, shardPeer.Window.ThrottleRate = p.Status.CatchUpStalled, p.Status.ThrottleRate
	}
}

// announceChanges sends a status at once if the disk has turned slow or fast, or the metadata has changed or been saved.
func (n *Node) announceChanges(now time.Duration) {
	status := n.self.Status
	isSlow, version := n.store.WAL.IsSlow(), n.metadata.GetVersion()
	if isSlow == status.Slow && version == status.MetadataVersion && n.persistence.savedNextID == status.SavedNextId {
		return
	}
	n.loop.PauseSiblings()
	isVersionNew := version != status.MetadataVersion
	status.Slow, status.MetadataVersion, status.SavedNextId = isSlow, version, n.persistence.savedNextID
	n.applyStatus(n.self)
	n.peers.AnnounceStatus(now, isVersionNew)
}

// tickPeers sends the periodic statuses: often to the nodes that share a group, and once a second
// between the metadata group and the other nodes.
func (n *Node) tickPeers(now time.Duration) {
	status := n.self.Status
	status.SpaceLevel, status.SpaceNearlyLow = uint32(n.store.GetSpace().Level), n.store.GetSpace().IsNearlyLow
	status.FairRate, status.BulkRate = shard.ExchangeRates(n.shards)
	status.BackgroundStarved = false
	for _, s := range n.shards {
		status.BackgroundStarved = s.DetectStarvedCatchUp(now) || status.BackgroundStarved || s.HasBacklog()
	}
	status.CatchUpStalled = shard.DetectStalledCatchUp(n.shards, now, n.divideGrant(now))
	status.ThrottleRate = n.updateThrottle(now)
	feederCount := 0
	for _, p := range n.peers.ListPeers() {
		if p != n.self && p.SharesGroup && p.IsHeard(now, peers.ContactTimeout) {
			feederCount++
		}
	}
	status.SendWindowBytes = n.receiveWindowBytes / uint64(max(feederCount, 1))
	n.applyStatus(n.self)
	n.peers.CountSenders()
	n.peers.ContactGroupPeers(n.isTickDue(replica.HeartbeatTicks, 0))
	if n.isTickDue(shard.TicksPerSecond, n.id) || n.tickCount == 1 {
		n.peers.ContactOtherNodes(now)
		for _, set := range n.peerSets {
			set.MeasureLinks(now)
		}
		n.announceShares(now)
	}
}

// announceShares sends the established shares of this node's tenants to the nodes that may lead them next.
func (n *Node) announceShares(now time.Duration) {
	var shares []admission.EstablishedShare
	for _, s := range n.shards {
		shares = append(shares, s.Scheduler.TakeEstablishedShares(now)...)
	}
	if len(shares) == 0 {
		return
	}
	for _, s := range n.shards {
		s.Scheduler.RecordEstablishedShares(now, shares)
	}
	status := n.self.Status
	for _, share := range shares {
		status.ShareTenantIds = append(status.ShareTenantIds, share.TenantID)
		status.ShareRates = append(status.ShareRates, share.Rate)
	}
	n.peers.AnnounceStatus(now, false)
	status.ShareTenantIds, status.ShareRates = nil, nil
}
