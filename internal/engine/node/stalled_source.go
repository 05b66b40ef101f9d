package node

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
)

// formerLeaderTimeout is how long a snapshot or a move waits for the disk of a source that no longer leads. The
// caller's own timeout is long, because it has no other source while that one leads.
const formerLeaderTimeout = 500 * time.Millisecond

// isLeaderCopy reports whether request belongs to a snapshot or a move, which any later leader can continue.
func isLeaderCopy(request *peerpb.Request) bool {
	return request.Method == peerpb.Request_PREPARE_MOVE || request.BootId != 0 && !request.IsRecovery
}

// limitWaitAtFormerLeader returns a Responder that passes its answer to respond. It refuses the request instead if
// the node does not lead groupID at a multiple of formerLeaderTimeout before that.
func (n *Node) limitWaitAtFormerLeader(groupID uint32, respond peers.Responder) peers.Responder {
	isAnswered := false
	respondOnce := func(response *peerpb.Response, failure *fairlogv1.Failure) {
		if !isAnswered {
			isAnswered = true
			respond(response, failure)
		}
	}
	var checkLeadership func()
	checkLeadership = func() {
		switch g := n.groupsByID[groupID]; {
		case isAnswered:
		case g != nil && g.replica.IsLeader():
			n.loop.After(formerLeaderTimeout, checkLeadership)
		default:
			respondOnce(nil, n.RefuseAsNotLeader(groupID))
		}
	}
	n.loop.After(formerLeaderTimeout, checkLeadership)
	return respondOnce
}
