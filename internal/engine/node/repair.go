package node

import (
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// appendRepair fetches one damaged append from the other replicas of its group, one after another.
type appendRepair struct {
	node      *Node
	damage    logstore.Damage
	groupID   uint32
	sourceIDs []uint64 // The replicas that have not been asked.
	err       error    // The failures of those that have.
}

// startNextRepair starts the most overdue repair, unless one is running.
func (n *Node) startNextRepair() {
	if n.isRepairing || n.failed {
		return
	}
	if damage, found := n.store.Logs.TakeDamage(); found {
		n.isRepairing = true
		repair := &appendRepair{node: n, damage: damage}
		repair.findSources()
		repair.fetchFromNextSource()
	}
}

// findSources lists the reachable replicas of the log's group, in random order.
func (r *appendRepair) findSources() {
	n := r.node
	for _, g := range n.groups {
		if _, isCopied := g.copiedLogs[r.damage.LogID]; !isCopied && g.state.Logs[r.damage.LogID] == nil {
			continue
		}
		r.groupID = g.id
		members := n.metadata.GetGroup(g.id).GetMemberReplicas()
		for _, index := range n.random.Perm(len(members)) {
			if p := n.getPeer(metadata.GetNodeID(members[index])); p != n.self && p.IsHeard(n.loop.Now(), peers.ContactTimeout) {
				r.sourceIDs = append(r.sourceIDs, members[index])
			}
		}
		break
	}
	if len(r.sourceIDs) == 0 {
		r.err = errors.New("no other replica is reachable")
	}
}

func (r *appendRepair) fetchFromNextSource() {
	n, damage := r.node, r.damage
	if len(r.sourceIDs) == 0 {
		r.finishRepair(r.err)
		return
	}
	request := &peerpb.Request{
		Method: peerpb.Request_FETCH_RECORDS, GroupId: r.groupID, ReplicaId: r.sourceIDs[0],
		LogId: damage.LogID, Offset: damage.Start.Offset, EndOffset: damage.End.Offset,
	}
	nodeID := metadata.GetNodeID(request.ReplicaId)
	r.sourceIDs = r.sourceIDs[1:]
	handleResult := func(err error) {
		if err == nil {
			r.finishRepair(nil)
			return
		}
		r.err = errors.Join(r.err, fmt.Errorf("repair from node %d: %w", nodeID, err))
		r.fetchFromNextSource()
	}
	n.peers.Call(nodeID, request, fetchTimeout, func(response *peerpb.Response) {
		switch {
		case response.Failure != nil:
			handleResult(errors.New(response.Failure.GetMessage()))
		case len(response.Data) == 0:
			handleResult(errors.New("the replica does not have the append"))
		default:
			n.store.Logs.Repair(damage, response.Data, handleResult)
		}
	})
}

func (r *appendRepair) finishRepair(err error) {
	n, damage := r.node, r.damage
	logger := n.logger.With("group", r.groupID, "tenant", n.metadata.GetTenantByLog(damage.LogID).GetName(),
		"log", damage.LogID, "offset", damage.Start.Offset, "end_offset", damage.End.Offset)
	if err == nil {
		logger.Info("repaired a damaged append from another replica")
	} else if damage.RetryDelay == 0 {
		logger.Error("cannot repair a damaged append yet; this node refuses reads of it and keeps trying", "error", err)
	}
	n.isRepairing = false
	n.loop.Post(n.startNextRepair)
}
