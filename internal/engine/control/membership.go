package control

import (
	"fmt"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// membership tracks how this node's replicas follow the metadata.
type membership struct {
	// requiredVersion is the metadata version that last created or deleted a replica on this disk. It
	// was saved first: an older one could bring a deleted replica back, without its votes and entries.
	requiredVersion uint64
	// maxDeletedReplicaID is at least the ID of every replica that this disk has had, and has deleted.
	maxDeletedReplicaID uint64
	// singleVoterIDLimit exceeds the ID of every rebuilt replica that may acknowledge writes as the only voter.
	singleVoterIDLimit uint64

	topologyVersion uint64 // Last seen.
	changedVersion  uint64 // The metadata version that had topologyVersion first.
	reconciled      bool   // The replicas match topologyVersion.
	hasOwnReplicas  bool   // reconciled, or no change since then concerns this node's replicas.
	registering     bool
	isRefusalLogged bool // Of a registration.
	// registrationFailure is the answer to the last registration of an empty directory.
	registrationFailure *fairlogv1.Failure
	cleanedUp           bool
	isRaisingFormat     bool
}

func (n *Node) isMetadataCurrent() bool {
	return n.metadata.GetVersion() >= max(n.membership.requiredVersion, 1)
}

// tickMembership registers a new disk, and creates and deletes replicas as the metadata says.
func (n *Node) tickMembership(now time.Duration) {
	m := &n.membership
	if version := n.metadata.GetTopologyVersion(); version != m.topologyVersion || n.tickCount == 1 {
		m.topologyVersion, m.changedVersion, m.reconciled = version, n.metadata.GetVersion(), false
		m.hasOwnReplicas = m.hasOwnReplicas && !slices.ContainsFunc(n.metadata.GetGroups(), n.differsFromOwnReplica)
		for _, record := range n.metadata.GetNodes() {
			n.transport.SetAddress(record.Id, record.PeerAddress)
		}
		n.findGroupPeers()
	}
	record := n.metadata.GetNode(n.id)
	switch {
	case record == nil || n.failed || !n.isMetadataCurrent():
	case record.DiskId == n.store.GetDiskID():
		if !m.reconciled && n.persistence.savedMetadataVersion.Load() < m.changedVersion {
			n.saveMetadata()
		} else if !m.reconciled {
			n.reconcileReplicas(record)
		} else if record.FirstLostId != 0 && n.clearance.CoversNewReplicas() && n.isTickDue(shard.TicksPerSecond, n.id) {
			n.reportUnlistedGroups(record)
		} else if n.isTickDue(shard.TicksPerSecond, n.id) && slices.ContainsFunc(n.groups, n.isObsoleteReplica) {
			n.reconcileReplicas(record)
		}
	case m.requiredVersion > 0 || n.store.GetDiskID() == metadata.InitialDiskID:
		n.stop(fmt.Errorf("%w: node %d has registered another data directory, or 'fairlog node recover' has given this one up", vfs.ErrCorrupt, n.id))
	case !n.clearance.CoversNewReplicas(): // The replicas of this registration would need every voter's answer.
	case !m.registering && record.Lifecycle != metadatapb.Node_REMOVED && n.isTickDue(4, 0):
		n.registerDisk(record)
	}
	if n.isTickDue(shard.TicksPerSecond, 0) {
		n.raiseFormatVersionIfSupported(now)
		n.maintainQuarantine()
	}
}

func (n *Node) registerDisk(record *metadatapb.Node) {
	n.membership.registering = true
	registration := &metadatapb.RegisterDisk{NodeId: n.id, DiskId: n.store.GetDiskID(), PreviousDiskId: record.DiskId}
	n.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_RegisterDisk{RegisterDisk: registration}}, func(failure *fairlogv1.Failure) {
		n.membership.registering, n.membership.registrationFailure = false, failure
		if failure == nil {
			n.logger.Info("registered an empty data directory; its replicas refill as learners")
		} else if failure.Reason == fairlogv1.Reason_FAILED_PRECONDITION && !n.membership.isRefusalLogged {
			n.membership.isRefusalLogged = true
			n.logger.Warn("the empty data directory is not registered yet; if the node's previous directory exists, restart the node on it", "cause", failure.Message)
		}
	})
}

// findOwnReplica returns the member of group that belongs on this disk, or 0.
func findOwnReplica(record *metadatapb.Node, group *metadatapb.Group) uint64 {
	for _, replicaID := range group.GetMemberReplicas() {
		if metadata.GetNodeID(replicaID) == record.GetId() && replicaID >= record.FirstReplicaId {
			return replicaID
		}
	}
	return 0
}

// differsFromOwnReplica reports whether this node must create, delete or replace its replica of group.
func (n *Node) differsFromOwnReplica(group *metadatapb.Group) bool {
	var replicaID uint64
	if g := n.groupsByID[group.Id]; g != nil {
		replicaID = g.Replica.GetID()
	}
	return findOwnReplica(n.metadata.GetNode(n.id), group) != replicaID
}

// isObsoleteReplica reports whether g is of an unlisted group that has dropped its last log. It would block every erasure.
// While the group has a leader, another member can still need g to commit that drop.
func (n *Node) isObsoleteReplica(g *group) bool {
	return len(g.State.Logs) == 0 && g.Replica.GetLeaderID() == 0 && n.metadata.GetGroup(g.ID) == nil
}

func (n *Node) reconcileReplicas(record *metadatapb.Node) {
	if err := n.checkLostMembership(record); err != nil {
		n.stop(err)
		return
	}
	n.membership.reconciled, n.membership.hasOwnReplicas = true, true
	version := n.membership.changedVersion
	for _, g := range slices.Clone(n.groups) {
		group := n.metadata.GetGroup(g.ID)
		awaitsRegistration := group == nil && (record.FirstLostId != 0 || len(record.UnlistedGroups) > 0 || len(g.State.Logs) > 0)
		if findOwnReplica(record, group) != g.Replica.GetID() && !isRecoveredHere(record, group) && !awaitsRegistration {
			n.logger.Info("deleting a replica that has left its group", "group", g.ID)
			n.appendRecord(nil, nil, shard.RecordDeleteReplica, uint64(g.ID), version)
			n.applyDeleteReplica(g.ID, version)
		}
	}
	for _, group := range n.metadata.GetGroups() {
		if isRecoveredHere(record, group) {
			n.startRecovery(group, version)
		} else if replicaID := findOwnReplica(record, group); replicaID != 0 && n.groupsByID[group.Id] == nil {
			var voters []uint64
			if slices.Contains(group.InitialReplicas, replicaID) {
				voters = slices.Sorted(slices.Values(group.InitialReplicas))
			}
			mayBeRecreated := replicaID <= n.membership.maxDeletedReplicaID && n.metadata.PrecedesMetadataRecovery(replicaID)
			content := codec.AppendUvarints(codec.AppendList(nil, voters), codec.EncodeBool(mayBeRecreated))
			n.appendRecord(content, nil, shard.RecordCreateReplica, uint64(group.Id), version, replicaID)
			n.applyCreateReplica(group.Id, version, replicaID, voters, mayBeRecreated)
		}
	}
	n.findGroupPeers()
}

func (n *Node) applyCreateReplica(groupID uint32, metadataVersion, replicaID uint64, voters []uint64, mayBeRecreated bool) {
	n.membership.requiredVersion = metadataVersion
	g := n.addGroup(groupID)
	g.mayBeRecreated = mayBeRecreated
	g.Replica = replica.New(g.GetReplicaOptions(), replicaID, voters)
	n.clearance.AddReplica(groupID, g.Replica)
}

func (n *Node) applyDeleteReplica(groupID uint32, metadataVersion uint64) {
	n.membership.requiredVersion = metadataVersion
	n.removeGroup(groupID, groupstate.New())
}

// findGroupPeers marks the nodes that share a group with this one.
func (n *Node) findGroupPeers() {
	for _, p := range n.peers.ListPeers() {
		p.SharesGroup = false
	}
	for _, g := range n.groups {
		for _, replicaID := range n.metadata.GetGroup(g.ID).GetMemberReplicas() {
			n.getPeer(metadata.GetNodeID(replicaID)).SharesGroup = true
		}
	}
}

// isReady reports whether each replica that belongs here is a voter that has caught up with a leader.
func (n *Node) isReady() bool { return n.isReadyWithin(0) }

// electionGracePeriod is how long a node reports itself as ready while one of its groups has no leader. A leader
// transfer affects all replicas at once, so a load balancer would otherwise lose every node.
const electionGracePeriod = time.Second

// isReadyWithin is isReady with a gracePeriod for each election.
func (n *Node) isReadyWithin(gracePeriod time.Duration) bool {
	isMember := n.membership.hasOwnReplicas && !n.isRemoved()
	return isMember && n.clearance.AreAllCleared() && !slices.ContainsFunc(n.groups, func(g *group) bool {
		return slices.Contains(n.metadata.GetGroup(g.ID).GetDesiredReplicas(), g.Replica.GetID()) && !g.IsReady(gracePeriod)
	})
}
