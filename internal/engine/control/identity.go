package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/identity"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// openGate follows the recovery of the metadata.
func (n *Node) openGate() {
	lineage := n.store.GetLineage()
	if lineage == nil && n.metadata.GetVersion() > 0 && !n.metadata.HasFormatVersion(metadata.FormatVersion2) {
		lineage = identity.DeriveLineage(n.id, n.store.GetDiskID(), n.store.GetBoots()[0])
	}
	n.gate = identity.NewGate(n.id, n.metadata, lineage)
	n.transport.SetGate(n.gate)
}

// tickIdentity stores the lineage, and stops a node that does not belong to the cluster around it.
func (n *Node) tickIdentity() {
	n.store.SaveLineage(n.gate.GetLineage())
	n.saveMarkLocation()
	// A node that is removed while it runs is left for the operator to stop. One that returns later is a mistake.
	if n.isRemoved() && !n.membership.cleanedUp {
		n.stop(fmt.Errorf("node %d %w: add this machine under a new ID, with an empty data directory", n.id, ErrRemoved))
	}
	if n.isTickDue(shard.TicksPerSecond, 0) {
		witnessCount := n.gate.CountInitializationWitnesses()
		n.stopIfOutnumbered(n.gate.TakeForeignNodes(), witnessCount)
	}
}

// The errors with which a node stops, and leaves its data directory as it is.
var (
	ErrRemoved          = errors.New("was removed from the cluster")
	ErrForeignDirectory = errors.New("belongs to another cluster")
)

func (n *Node) isRemoved() bool {
	return n.metadata.GetNode(n.id).GetLifecycle() == metadatapb.Node_REMOVED
}

// stopIfOutnumbered stops the node if most nodes of its own metadata have another lineage. It would
// otherwise go on giving clients the tenants and routes of a cluster that no longer exists.
//
// The nodes of a spec can have been replaced since. So an unused directory that no node admits also stops once two
// nodes of any ID, witnessCount, know an earlier founding directory of this node.
func (n *Node) stopIfOutnumbered(foreignIDs []uint32, witnessCount int) {
	if len(foreignIDs) == 0 {
		return
	}
	var memberIDs []uint32
	connectedCount := 0
	for _, record := range n.metadata.GetNodes() {
		if !metadata.IsRegistered(record) {
			continue
		}
		if memberIDs = append(memberIDs, record.Id); n.transport.GetPeerState(record.Id).IsConnected {
			connectedCount++
			foreignIDs = slices.DeleteFunc(foreignIDs, func(id uint32) bool { return id == record.Id })
		}
	}
	if connectedCount == 0 && witnessCount >= min(2, max(len(memberIDs)-1, 1)) && n.hasNoEntries() {
		n.stop(n.newForeignDirectoryError(foreignIDs))
		return
	}
	// A node without metadata cannot tell whose lineage it should have adopted. It has nothing to lose, and starts again.
	if len(memberIDs) > 0 {
		foreignIDs = slices.DeleteFunc(foreignIDs, func(id uint32) bool { return !slices.Contains(memberIDs, id) })
	}
	switch {
	case 2*len(foreignIDs) > len(memberIDs):
		n.stop(n.newForeignDirectoryError(foreignIDs))
	case len(foreignIDs) >= max(connectedCount, 1): // Ask the nodes that this one has no reason to contact otherwise.
		for _, id := range memberIDs {
			n.peers.HandleConnect(id)
		}
	}
}

func (n *Node) hasNoEntries() bool {
	return !slices.ContainsFunc(n.groups, func(g *group) bool { return g.Replica.GetLastIndex() > 1 })
}

func (n *Node) newForeignDirectoryError(foreignIDs []uint32) error {
	err := fmt.Errorf("the data directory of node %d %w than nodes %v, with the same key", n.id, ErrForeignDirectory, foreignIDs)
	if n.hasNoEntries() {
		// It has no entry to lose, as after 'fairlog init' on a replaced disk, so the node refills.
		return fmt.Errorf("%w: %w", vfs.ErrCorrupt, err)
	}
	return fmt.Errorf("%w: start it on its current directory or an empty one, or stop those nodes if theirs are the wrong ones", err)
}

// CheckNodeAddress implements metasync.Leader.
func (l *metadataLeadership) CheckNodeAddress(nodeID uint32) *fairlogv1.Failure {
	switch state := l.node.transport.GetPeerState(nodeID); {
	case state.IsAtAddress:
		return nil
	case state.DialError == nil:
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the peer_address of node %d has not been dialed yet", nodeID)
	default:
		return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"this process does not answer at %s, the peer_address of node %d (%v): check --node-id, or run 'fairlog node update'",
			l.node.metadata.GetNode(nodeID).GetPeerAddress(), nodeID, state.DialError)
	}
}

// listIdentityProblems names what keeps this node out of the cluster, and the peers that it refuses or cannot dial.
func (n *Node) listIdentityProblems() (problems []*fairlogv1.Problem) {
	addProblem := func(kind, format string, arguments ...any) {
		problems = append(problems, &fairlogv1.Problem{Kind: kind, Severity: "warning", Message: fmt.Sprintf(format, arguments...)})
	}
	switch own := n.metadata.GetNode(n.id); {
	case n.metadata.GetVersion() == 0:
		addProblem("node_unregistered", "Node %d has an empty data directory and has reached no other node: check --join.", n.id)
	case own == nil:
		addProblem("node_unregistered", "Node %d is not a node of this cluster: check --node-id, or run 'fairlog node add'.", n.id)
	case n.isRemoved():
		addProblem("node_unregistered", "Node %d was removed from the cluster: stop it.", n.id)
	case own.DiskId != n.store.GetDiskID():
		addProblem("node_unregistered", "The empty data directory of node %d is not registered yet: %s.",
			n.id, cmp.Or(n.membership.registrationFailure.GetMessage(), "it waits for a leader of the metadata group"))
	}
	if n.retainsQuarantine() {
		addProblem("quarantine_retained", "The directory quarantined/ of node %d may have appends that a recovery has lost: "+
			"move it out of the data directory, or delete it.", n.id)
	}
	if n.clearance.NeedsSeeds() {
		addProblem("join_missing", "A copy of node %d's disk from before the cluster grew would serve alone: restart the node with --join.", n.id)
	}
	for _, record := range n.metadata.GetNodes() {
		switch state := n.transport.GetPeerState(record.Id); {
		case record.Lifecycle == metadatapb.Node_REMOVED:
		case state.Refusal != nil:
			addProblem("peer_refused", "Node %d refuses a process of node %d: %v.", n.id, record.Id, state.Refusal)
		case state.DialError != nil && (state.IsConnected || record.DiskId == 0):
			addProblem("address_unusable", "Node %d does not answer at its peer_address %s: %v. Correct it, or run 'fairlog node update %[1]d'.",
				record.Id, record.PeerAddress, state.DialError)
		}
	}
	return problems
}
