package shard

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// formerLeaderTimeout is how long a snapshot or a move waits for the disk of a source that no longer leads. The
// caller's own timeout is long, because it has no other source while that one leads.
const formerLeaderTimeout = 500 * time.Millisecond

// isLeaderCopy reports whether request belongs to a snapshot or a move, which any later leader can continue.
func isLeaderCopy(request *peerpb.Request) bool {
	return request.Method == peerpb.Request_PREPARE_MOVE || request.BootId != 0 && !request.IsRecovery
}

// isEarlyMoveRound reports whether request belongs to a round of a move during which the tenant is served.
func (g *Group) isEarlyMoveRound(request *peerpb.Request) bool {
	log := g.State.Logs[request.LogId]
	return request.TenantId != 0 && !request.Seal && log != nil && log.Phase != groupstate.Sealed
}

// isServingSnapshot reports whether request belongs to a snapshot, and waits for a disk that works. The copy's own reads can
// make each source hand off in turn, and the snapshot of a successor has newer records to copy.
func (s *Shard) isServingSnapshot(request *peerpb.Request) bool {
	isSnapshot := request.TenantId == 0 && request.Method != peerpb.Request_PREPARE_MOVE
	return isSnapshot && max(s.disk.GetStalledReadAge(), s.wal.GetDelay()) < formerLeaderTimeout/2
}

// limitWaitAtFormerLeader returns a Responder that passes its answer to respond. It refuses the request instead if
// the node does not lead request.GroupId at a multiple of formerLeaderTimeout before that. An early round of a move
// stays here: its reads may be why this node handed off, and would make each successor hand off in turn.
func (s *Shard) limitWaitAtFormerLeader(request *peerpb.Request, respond peers.Responder) peers.Responder {
	groupID, isAnswered := request.GroupId, false
	respondOnce := func(response *peerpb.Response, failure *fairlogv1.Failure) {
		if !isAnswered {
			isAnswered = true
			respond(response, failure)
		}
	}
	var checkLeadership func()
	checkLeadership = func() {
		switch g := s.groupsByID[groupID]; {
		case isAnswered:
		case g != nil && (g.Replica.IsLeader() || g.isEarlyMoveRound(request) || s.isServingSnapshot(request)):
			s.loop.After(formerLeaderTimeout, checkLeadership)
		default:
			respondOnce(nil, s.RefuseAsNotLeader(groupID))
		}
	}
	s.loop.After(formerLeaderTimeout, checkLeadership)
	return respondOnce
}
