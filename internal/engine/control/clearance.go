package control

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// prepareReplicasTimeout allows for a metadata sync that began before the election of the leader, and for the next one.
const prepareReplicasTimeout = 2 * time.Second

// clearanceHost implements rollback.ClearanceHost.
type clearanceHost struct{ *Node }

func (h clearanceHost) SendEnvelope(nodeID uint32, envelope *peerpb.Envelope) {
	h.peers.SendEnvelope(nodeID, transport.Control, envelope)
}

func (h clearanceHost) GetPeerMetadataVersion(nodeID uint32) uint64 {
	return h.getPeer(nodeID).Status.MetadataVersion
}

// IsMetadataCurrent also waits for the newer metadata of a peer, in which a recovery may have given up this disk.
// A removed node exits at its next tick, and must not start an election before that.
func (h clearanceHost) IsMetadataCurrent() bool {
	isCurrent := h.isMetadataCurrent() && !h.metadataCache.IsFetching()
	return isCurrent && !h.isRemoved() && h.metadata.GetNode(h.id).GetDiskId() == h.store.GetDiskID()
}

func (h clearanceHost) SyncMetadata(done func(*fairlogv1.Failure)) {
	h.Node.SyncMetadata(h.wrapExclusive(done))
}

func (h clearanceHost) WaitUntilDurable(done func()) {
	h.writeWitnessedMarks()
	h.store.WAL.FlushAndNotify(func() {
		h.loop.PauseSiblings()
		var raftPosition uint64
		for _, s := range h.shards {
			raftPosition = max(raftPosition, s.GetRaftPosition())
		}
		h.advanceMarks(min(h.store.WAL.GetDurablePosition(), raftPosition))
		done()
	})
}

func (h clearanceHost) MayBeRecreated(groupID uint32) bool {
	return h.groupsByID[groupID].mayBeRecreated
}

func (h clearanceHost) HandleStart(groupID uint32) {
	g := h.groupsByID[groupID]
	if err := g.checkReplayedSnapshot(); err != nil {
		h.stop(err)
	} else if g.IsFirstChoice(0) {
		g.Replica.Campaign()
	}
}

// ConfirmDisk implements nodeapi.Engine.
func (n *Node) ConfirmDisk(acceptsDataLoss bool) ([]uint32, *fairlogv1.Failure) {
	n.loop.PauseSiblings()
	return n.clearance.ConfirmDisk(n.loop.Now(), acceptsDataLoss)
}

// ConfirmMovedDisk is rollback.Clearance.ConfirmMovedDisk. It runs on the control loop.
func (n *Node) ConfirmMovedDisk() ([]uint32, *fairlogv1.Failure) {
	n.loop.PauseSiblings()
	return n.clearance.ConfirmMovedDisk(n.loop.Now())
}

// SetSeeds passes the value of --join, before the loop runs. Without it, a lone node never counts as standalone.
func (n *Node) SetSeeds(addresses []string) {
	ownAddress := n.metadata.GetNode(n.id).GetPeerAddress()
	n.clearance.LacksSeeds = !slices.ContainsFunc(addresses, func(address string) bool { return address != ownAddress })
}

// CheckNodeAddition implements metasync.Leader.
func (l *metadataLeadership) CheckNodeAddition() *fairlogv1.Failure {
	l.node.loop.PauseSiblings()
	return l.node.clearance.CheckNodeAddition()
}

// PrepareReplicas implements metasync.Leader. A restored node counts a replica from before its first metadata sync as
// rolled back, and a group with two of those needs a recovery.
func (l *metadataLeadership) PrepareReplicas(done func(*fairlogv1.Failure)) {
	n, pendingCount := l.node, 1
	endCall := func(*peerpb.Response) {
		switch pendingCount--; {
		case pendingCount > 0:
		case !l.IsServing():
			done(n.getMetadataShard().RefuseAsNotLeader(metadata.GroupID))
		default:
			done(nil)
		}
	}
	for _, record := range n.metadata.GetNodes() {
		if metadata.IsRegistered(record) {
			pendingCount++
			n.peers.Call(record.Id, &peerpb.Request{Method: peerpb.Request_PREPARE_REPLICAS}, prepareReplicasTimeout, endCall)
		}
	}
	endCall(nil)
}

// servePrepareReplicas answers at deadline at the latest.
func (n *Node) servePrepareReplicas(deadline time.Duration, respond peers.Responder) {
	if n.clearance.CoversNewReplicas() || n.loop.Now() >= deadline {
		respond(nil, nil)
	} else {
		n.loop.After(shard.TickPeriod, func() { n.servePrepareReplicas(deadline, respond) })
	}
}

// saveMarkLocation stores where the continuity mark is, and whether every voter has met the directory there.
func (n *Node) saveMarkLocation() {
	location := &n.clearance.MarkLocation
	location.IsMoved = location.IsMoved && (!n.membership.hasOwnReplicas || !n.clearance.AreAllCleared())
	n.store.SaveMarkLocation(location.Encode())
}

// advanceMarks makes the continuity mark, and the mark that peers witness, cover the durable WAL up to position.
func (n *Node) advanceMarks(position uint64) {
	n.clearance.Mark.Advance(position)
	n.marks.AdvanceOwnMark(position)
}

// handleWitnessChange follows a status of nodeID.
func (n *Node) handleWitnessChange(nodeID uint32, change rollback.WitnessChange) {
	if change.HasAdmittedBoot {
		for _, s := range n.shards {
			s.HandleAdmittedBoot(nodeID)
		}
	}
	if !change.HasNewObservation {
		return
	}
	if err := n.clearance.HandleObservation(n.loop.Now(), nodeID); err != nil {
		n.stop(err)
	}
}
