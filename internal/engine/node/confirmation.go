package node

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

const (
	// witnessWait is how long a replica waits for its remaining witnesses once a majority has confirmed it.
	witnessWait = 300 * time.Millisecond
	// abstentionTimeout is how long a restarted leader leaves the election to the other voters, who may be unable to hold it.
	abstentionTimeout = 2 * time.Second
)

// startIfConfirmed lets the replica vote and answer once enough of its group has confirmed that
// this disk is not an old copy: a majority, or every surviving member if the directory was copied.
func (g *group) startIfConfirmed(now time.Duration) {
	n := g.node
	if g.replica.IsStarted() || !n.isMetadataCurrent() {
		return
	}
	record, configuration := n.metadata.GetGroup(g.id), g.replica.GetConfiguration()
	// The applied configuration can be so old that its voters are gone. Then the desired ones are the witnesses.
	desired := replica.Configuration{Voters: record.GetDesiredReplicas()}
	if !desired.HasQuorum(n.hasConfirmedDisk) && (len(configuration.Voters) == 0 || !configuration.HasQuorum(n.hasConfirmedDisk)) {
		return
	}
	if g.quorumSince == 0 {
		g.quorumSince = max(now, 1)
	}
	isAnyMissing := slices.ContainsFunc(record.GetMemberReplicas(), func(replicaID uint64) bool {
		owner := n.metadata.GetNode(metadata.GetNodeID(replicaID))
		return !n.hasConfirmedDisk(replicaID) && replicaID >= owner.FirstReplicaId && owner.Lifecycle != metadatapb.Node_REMOVED
	})
	if isAnyMissing && (n.store.IsCopy() || now-g.quorumSince < witnessWait) {
		return
	}
	// A block-level copy looks like any restart, so a former leader abstains too if all the others are there to elect.
	if g.replica.HasVotedForItself() && !isAnyMissing && len(configuration.Voters) >= placement.ReplicaCount {
		g.abstainUntil = now + abstentionTimeout
	}
	g.replica.Start()
	if g.isFirstChoice(0) {
		g.replica.Campaign()
	}
}

// hasConfirmedDisk reports whether the disk that holds replicaID has confirmed this node's disk. A
// node with a new disk has forgotten what it witnessed.
func (n *Node) hasConfirmedDisk(replicaID uint64) bool {
	nodeID := metadata.GetNodeID(replicaID)
	record, p := n.metadata.GetNode(nodeID), n.getPeer(nodeID)
	// The metadata of an old copy can lack members, which must be asked too.
	isMetadataOld := n.store.IsCopy() && p.status.MetadataVersion > n.metadata.GetVersion()
	return p == n.self || p.witnessDiskID != 0 && replicaID >= record.GetFirstReplicaId() && p.witnessDiskID == record.GetDiskId() && !isMetadataOld
}

// isAbstaining reports whether the replica must stay out of elections. No mark reveals a copy that
// lacks only a leader's last flush, although that flush can have counted toward a commit. So a copy
// lets the others elect a leader and catches up with it, unless they need its vote for good.
// A restarted leader may be an undetected copy, and does the same until abstainUntil.
func (g *group) isAbstaining() bool {
	n := g.node
	if g.hasCaughtUp || !n.store.IsCopy() && n.loop.Now() >= g.abstainUntil {
		return false
	}
	record := n.metadata.GetGroup(g.id)
	return len(record.GetDesiredReplicas()) >= placement.ReplicaCount && !slices.ContainsFunc(record.GetMemberReplicas(), func(replicaID uint64) bool {
		owner := n.metadata.GetNode(metadata.GetNodeID(replicaID))
		status := n.getPeer(owner.Id).status
		hasOtherDisk := replicaID < owner.FirstReplicaId || status.DiskId != 0 && status.DiskId != owner.DiskId
		return owner.Id != n.id && (hasOtherDisk || status.IsCopy || owner.Lifecycle == metadatapb.Node_REMOVED)
	})
}
