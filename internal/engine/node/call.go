package node

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/transport"
)

const (
	// leaderRetryDelay is the wait before a call tries a group's next replica.
	leaderRetryDelay = 20 * time.Millisecond
	// calleeSilenceTimeout ends a repeatable call to a node whose periodic statuses have stopped.
	calleeSilenceTimeout = time.Second
)

// callTable holds this node's requests to other nodes.
type callTable struct {
	nextID      uint64
	pending     map[uint64]*call
	leaderHints map[uint32]uint32 // By group ID, for the groups that have no replica here.
}

type call struct {
	deadline time.Duration
	done     func(*peerpb.Response)

	callee       *peer
	calleeBootID uint64 // 0 if it was unknown when the call started.
	isRepeatable bool
}

// isLost reports whether the call should end before its deadline, which allows for a slow disk. A
// group can lack a quorum until a copy ends, so the copy must not wait for a node that has gone.
func (c *call) isLost(now time.Duration) bool {
	hasRestarted := c.calleeBootID != 0 && c.callee.status.BootId != c.calleeBootID
	return c.isRepeatable && (hasRestarted || c.callee.sharesGroup && !c.callee.isHeard(now, calleeSilenceTimeout))
}

func getTransportClass(method peerpb.Request_Method) transport.Class {
	switch method {
	case peerpb.Request_GET_METADATA, peerpb.Request_FETCH_RECORDS, peerpb.Request_FETCH_KEYS, peerpb.Request_FETCH_CHUNKS:
		return transport.Bulk
	default:
		return transport.Control
	}
}

// Call sends request to a node, possibly this one. A timeout is a response with an UNKNOWN failure.
func (n *Node) Call(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response)) {
	n.calls.nextID++
	request = request.CloneVT()
	request.Id = n.calls.nextID
	callee := n.getPeer(nodeID)
	n.calls.pending[request.Id] = &call{
		deadline: n.loop.Now() + timeout, done: done, callee: callee, calleeBootID: callee.status.BootId,
		isRepeatable: getTransportClass(request.Method) == transport.Bulk || request.Method == peerpb.Request_PREPARE_MOVE,
	}
	n.sendEnvelope(nodeID, getTransportClass(request.Method), &peerpb.Envelope{Request: request})
}

// CallLeader sends request to the leader of request.GroupId. It tries other replicas until deadline
// while they answer NOT_LEADER, but never repeats a request that may have taken effect.
func (n *Node) CallLeader(request *peerpb.Request, deadline time.Duration, done func(leaderNodeID uint32, response *peerpb.Response)) {
	now := n.loop.Now()
	nodeID := n.chooseLeaderCandidate(request.GroupId, now)
	if nodeID == 0 || now >= deadline {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "group %d has no reachable leader", request.GroupId)
		done(0, &peerpb.Response{Failure: failure.WithRetryAfter(n.addJitter(200 * time.Millisecond))})
		return
	}
	n.Call(nodeID, request, deadline-now, func(response *peerpb.Response) {
		switch failure := response.Failure; {
		case failure.GetReason() == fairlogv1.Reason_NOT_LEADER:
			n.calls.leaderHints[request.GroupId] = failure.LeaderNodeId
			n.loop.After(leaderRetryDelay, func() { n.CallLeader(request, deadline, done) })
			return
		case failure.GetOutcome() == fairlogv1.Outcome_UNKNOWN:
			delete(n.calls.leaderHints, request.GroupId)
		default:
			n.calls.leaderHints[request.GroupId] = nodeID
		}
		done(nodeID, response)
	})
}

// chooseLeaderCandidate returns the known leader of a group, or else one of its replicas, preferring those that answer.
func (n *Node) chooseLeaderCandidate(groupID uint32, now time.Duration) uint32 {
	if nodeID := n.GetLeader(groupID); nodeID != 0 {
		return nodeID
	}
	hint := n.calls.leaderHints[groupID]
	if hint != 0 && (groupID != metadata.GroupID || n.getPeer(hint).isHeard(now, contactTimeout/2)) {
		return hint
	}
	var nodeID uint32
	members := n.metadata.GetGroup(groupID).GetMemberReplicas()
	for _, index := range n.random.Perm(len(members)) {
		if nodeID = metadata.GetNodeID(members[index]); n.getPeer(nodeID).isHeard(now, contactTimeout/2) {
			break
		}
	}
	return nodeID
}

func (n *Node) handleResponse(response *peerpb.Response) {
	if pending := n.calls.pending[response.Id]; pending != nil {
		delete(n.calls.pending, response.Id)
		pending.done(response)
	}
}

func (n *Node) tickCalls(now time.Duration) {
	for _, id := range listSortedKeys(n.calls.pending) {
		if pending := n.calls.pending[id]; now >= pending.deadline || pending.isLost(now) {
			n.handleResponse(&peerpb.Response{Id: id, Failure: fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "the node that was called did not answer in time")})
		}
	}
}

// responder answers a request, with either a response or a failure.
type responder func(*peerpb.Response, *fairlogv1.Failure)

func (n *Node) handleRequest(callerID uint32, request *peerpb.Request) {
	respond := func(response *peerpb.Response, failure *fairlogv1.Failure) {
		if response == nil {
			response = &peerpb.Response{}
		}
		response.Id, response.Failure = request.Id, failure
		n.sendEnvelope(callerID, getTransportClass(request.Method), &peerpb.Envelope{Response: response})
	}
	switch request.Method {
	case peerpb.Request_GET_METADATA:
		n.metadataCache.ServeFetch(request, respond)
	case peerpb.Request_FETCH_RECORDS, peerpb.Request_FETCH_KEYS:
		n.serveFetch(request, respond)
	case peerpb.Request_FETCH_CHUNKS:
		n.serveFetchChunks(callerID, request, respond)
	default:
		n.handleLeaderRequest(request, respond)
	}
}

func (n *Node) handleLeaderRequest(request *peerpb.Request, respond responder) {
	g := n.groupsByID[request.GroupId]
	if g == nil || g.leadership == nil || g.leadership.transfer != nil {
		respond(nil, n.RefuseAsNotLeader(request.GroupId))
		return
	}
	switch request.Method {
	case peerpb.Request_GET_METADATA_VERSION:
		n.metadataCache.ServeVersion(g.leadership, respond)
	case peerpb.Request_CHANGE_METADATA:
		n.metadataCache.ServeChange(g.leadership, request, respond)
	case peerpb.Request_PREPARE_MOVE:
		g.leadership.servePrepareMove(request, respond)
	default:
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "unknown peer method %d", request.Method))
	}
}
