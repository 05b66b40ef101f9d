package logcopy

import (
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// appendRepair fetches one damaged append from the other replicas of its group, one after another.
type appendRepair struct {
	*Config
	service   *Service
	damage    logstore.Damage
	groupID   uint32
	sourceIDs []uint64 // The replicas that have not been asked.
	askedIDs  []uint64
	err       error // The failures of those that have.
}

// startNextRepair starts the most overdue repair, unless one is running.
func (s *Service) startNextRepair() {
	if s.isRepairing {
		return
	}
	if damage, found := s.config.Store.Logs.TakeDamage(); found {
		s.isRepairing = true
		repair := &appendRepair{Config: &s.config, service: s, damage: damage}
		repair.findSources()
		repair.fetchFromNextSource()
	}
}

// findSources lists the reachable replicas of the log's group, in random order.
func (r *appendRepair) findSources() {
	for _, g := range r.service.groups {
		if _, isCopied := g.copiedLogs[r.damage.LogID]; !isCopied && g.member.GetState().Logs[r.damage.LogID] == nil {
			continue
		}
		r.groupID = g.id
		members := r.Metadata.GetGroup(g.id).GetMemberReplicas()
		for _, index := range r.Random.Perm(len(members)) {
			if nodeID := metadata.GetNodeID(members[index]); nodeID != r.NodeID && r.Host.IsNodeInContact(nodeID) {
				r.sourceIDs = append(r.sourceIDs, members[index])
			}
		}
		break
	}
	if len(r.sourceIDs) == 0 {
		r.err = errors.New("no other replica is reachable")
	}
}

func (r *appendRepair) makeRequest(replicaID uint64) *peerpb.Request {
	return &peerpb.Request{
		Method: peerpb.Request_FETCH_RECORDS, GroupId: r.groupID, ReplicaId: replicaID,
		LogId: r.damage.LogID, Offset: r.damage.Start.Offset, EndOffset: r.damage.End.Offset,
	}
}

func (r *appendRepair) fetchFromNextSource() {
	damage := r.damage
	if len(r.sourceIDs) == 0 {
		if len(r.askedIDs) > 0 && damage.RetryDelay > 0 { // A first failure is usually that of a request.
			r.combineDamagedCopies(r.askedIDs)
		} else {
			r.finishRepair(r.err)
		}
		return
	}
	request := r.makeRequest(r.sourceIDs[0])
	nodeID := metadata.GetNodeID(request.ReplicaId)
	r.sourceIDs, r.askedIDs = r.sourceIDs[1:], append(r.askedIDs, request.ReplicaId)
	handleResult := func(err error) {
		if err == nil {
			r.finishRepair(nil)
			return
		}
		r.err = errors.Join(r.err, fmt.Errorf("repair from node %d: %w", nodeID, err))
		r.fetchFromNextSource()
	}
	r.Caller.Call(nodeID, request, fetchTimeout, func(response *peerpb.Response) {
		switch {
		case response.Failure != nil:
			handleResult(errors.New(response.Failure.GetMessage()))
		case len(response.Data) == 0:
			handleResult(errors.New("the replica does not have the append"))
		default:
			r.Store.Logs.Repair(damage, response.Data, handleResult)
		}
	})
}

func (r *appendRepair) finishRepair(err error) {
	damage := r.damage
	logger := r.Logger.With("group", r.groupID, "tenant", r.Metadata.GetTenantByLog(damage.LogID).GetName(),
		"log", damage.LogID, "offset", damage.Start.Offset, "end_offset", damage.End.Offset)
	if err == nil {
		logger.Info("repaired a damaged append from another replica")
	} else if damage.RetryDelay == 0 {
		logger.Error("cannot repair a damaged append yet; this node refuses reads of it and keeps trying", "error", err)
	}
	r.service.isRepairing = false
	r.Loop.Post(r.service.startNextRepair)
}
