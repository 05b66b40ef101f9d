package peers

import (
	"maps"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	// leaderRetryDelay is the wait before a call tries a group's next replica.
	leaderRetryDelay = 20 * time.Millisecond
	// calleeSilenceTimeout ends a repeatable call to a node whose statuses have stopped.
	calleeSilenceTimeout = time.Second
	// calleeProbePeriod is the time between requests for the status of a silent callee that shares no group.
	calleeProbePeriod = calleeSilenceTimeout / 5
)

// callTable holds this node's requests to other nodes.
type callTable struct {
	nextID      uint64
	pending     map[uint64]*call
	leaderHints map[uint32]uint32 // By group ID, for the groups that have no replica here.
}

type call struct {
	startedAt, timeout, deadline time.Duration
	done                         func(*peerpb.Response)

	callee       *Peer
	calleeBootID uint64 // 0 if it was unknown when the call started.
	isRepeatable bool
	isPaged      bool // Its response waits for earlier pages, whatever its size.

	// The parts of the response that have arrived.
	pageID       uint64
	receivedData []byte
}

// isLost reports whether the call should end before its deadline, which allows for a slow disk. A
// group can lack a quorum until a copy ends, so the copy must not wait for a node that has gone.
func (c *call) isLost(now time.Duration) bool {
	hasRestarted := c.calleeBootID != 0 && c.callee.Status.BootId != c.calleeBootID
	return c.isRepeatable && (hasRestarted || c.isCalleeSilent(now, calleeSilenceTimeout))
}

// isCalleeSilent counts from the start of the call, unless the callee sends periodic statuses.
func (c *call) isCalleeSilent(now, timeout time.Duration) bool {
	return !c.callee.IsHeard(now, timeout) && (c.callee.SharesGroup || now-c.startedAt > timeout)
}

func getTransportClass(method peerpb.Request_Method) transport.Class {
	switch {
	case isFetch(method):
		return transport.Bulk
	case method == peerpb.Request_PING:
		return transport.Live
	default:
		return transport.Control
	}
}

// Call sends request to a node, possibly this one. A timeout is a response with an UNKNOWN failure.
func (s *Set) Call(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response)) {
	s.calls.nextID++
	request = request.CloneVT()
	request.Id, request.AcceptsParts = s.calls.nextID, isFetch(request.Method) && nodeID != s.config.NodeID
	callee := s.GetPeer(nodeID)
	s.calls.pending[request.Id] = &call{
		startedAt: s.config.Loop.Now(), timeout: timeout, deadline: s.config.Loop.Now() + timeout,
		done: done, callee: callee, calleeBootID: callee.Status.BootId,
		isPaged: request.AcceptsParts && request.Method != peerpb.Request_GET_METADATA,
		isRepeatable: getTransportClass(request.Method) == transport.Bulk || request.Method == peerpb.Request_PREPARE_MOVE ||
			request.Method == peerpb.Request_PREPARE_REPLICAS,
	}
	s.SendEnvelope(nodeID, getTransportClass(request.Method), &peerpb.Envelope{Request: request})
}

// CallLeader sends request to the leader of request.GroupId. It tries other replicas until deadline
// while they answer NOT_LEADER, but never repeats a request that may have taken effect.
func (s *Set) CallLeader(request *peerpb.Request, deadline time.Duration, done func(leaderNodeID uint32, response *peerpb.Response)) {
	now := s.config.Loop.Now()
	nodeID := s.chooseLeaderCandidate(request.GroupId, now)
	if nodeID == 0 || now >= deadline {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "group %d has no reachable leader", request.GroupId)
		done(0, &peerpb.Response{Failure: failure.WithRetryAfter(eventloop.AddJitter(s.config.Random, 200*time.Millisecond))})
		return
	}
	s.Call(nodeID, request, deadline-now, func(response *peerpb.Response) {
		switch failure := response.Failure; {
		case failure.GetReason() == fairlogv1.Reason_NOT_LEADER:
			s.replaceLeaderHint(request.GroupId, nodeID, failure.LeaderNodeId)
			s.config.Loop.After(leaderRetryDelay, func() { s.CallLeader(request, deadline, done) })
			return
		case failure.GetOutcome() == fairlogv1.Outcome_UNKNOWN:
			s.replaceLeaderHint(request.GroupId, nodeID, 0)
		default:
			s.calls.leaderHints[request.GroupId] = nodeID
			s.GetPeer(nodeID).answeredAt = max(s.config.Loop.Now(), 1)
		}
		done(nodeID, response)
	})
}

// replaceLeaderHint records that calleeID does not lead a group, and that leaderNodeID, if not 0, does. A late
// failure must not discard the leader that a concurrent call has found, or the next call could go to a dead node.
func (s *Set) replaceLeaderHint(groupID, calleeID, leaderNodeID uint32) {
	if leaderNodeID != 0 || s.calls.leaderHints[groupID] == calleeID {
		s.calls.leaderHints[groupID] = leaderNodeID
	}
}

// chooseLeaderCandidate returns the known leader of a group, or else one of its replicas, preferring those that answer.
func (s *Set) chooseLeaderCandidate(groupID uint32, now time.Duration) uint32 {
	if nodeID := s.config.Host.GetLeader(groupID); nodeID != 0 {
		return nodeID
	}
	hint := s.calls.leaderHints[groupID]
	if hint != 0 && !s.GetPeer(hint).hasLostCall(now) && (groupID != metadata.GroupID || s.GetPeer(hint).isResponsive(now)) {
		return hint
	}
	var nodeID uint32
	members := s.config.Metadata.GetGroup(groupID).GetMemberReplicas()
	for _, index := range s.config.Random.Perm(len(members)) {
		p := s.GetPeer(metadata.GetNodeID(members[index]))
		if nodeID == 0 || !p.hasLostCall(now) {
			nodeID = p.ID
		}
		if !p.hasLostCall(now) && p.IsHeard(now, ContactTimeout/2) {
			break
		}
	}
	return nodeID
}

// hasLostCall reports whether a call to p has recently ended by its silence, which has lasted since.
func (p *Peer) hasLostCall(now time.Duration) bool {
	return p.callLostAt > max(p.heardAt, p.answeredAt) && now-p.callLostAt < ContactTimeout
}

// isResponsive reports whether p has recently sent a status, or answered as a leader.
func (p *Peer) isResponsive(now time.Duration) bool {
	return p.IsHeard(now, ContactTimeout/2) || p.answeredAt > 0 && now-p.answeredAt <= ContactTimeout/2
}

func (s *Set) handleResponse(response *peerpb.Response) {
	pending := s.calls.pending[response.Id]
	if pending == nil {
		return
	}
	if whole := pending.addPart(s.config.Loop.Now(), response); whole != nil {
		delete(s.calls.pending, response.Id)
		pending.done(whole)
	}
}

// ExpireCalls ends the calls that have reached their deadline or are lost. The loops must be paused.
func (s *Set) ExpireCalls(now time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(s.calls.pending)) {
		pending := s.calls.pending[id]
		if p := pending.callee; pending.isRepeatable && pending.isCalleeSilent(now, calleeSilenceTimeout) {
			p.callLostAt = now
		} else if pending.isRepeatable && !p.SharesGroup && pending.isCalleeSilent(now, calleeProbePeriod) && now-p.probedAt >= calleeProbePeriod {
			p.probedAt = now
			first := s.node.sets[0]
			first.SendStatus(first.GetPeer(p.ID), true)
		}
		if now >= pending.deadline && !pending.isBehindEarlierPages(now) || pending.isLost(now) {
			s.handleResponse(&peerpb.Response{Id: id, Failure: fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "the node that was called did not answer in time")})
		}
	}
}

func (s *Set) handleRequest(callerID uint32, request *peerpb.Request) {
	respond := func(response *peerpb.Response, failure *fairlogv1.Failure) {
		if response == nil {
			response = &peerpb.Response{}
		}
		isMove := request.TenantId != 0
		if request.Method == peerpb.Request_FETCH_RECORDS && !s.hasMemoryForPage(callerID, isMove, response) {
			response = &peerpb.Response{}
			failure = fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "the queue of pages is full").WithRetryAfter(largePageRetryDelay)
		}
		response.Id, response.Failure = request.Id, failure
		if needsParts(request, response) {
			s.queuePage(s.GetPeer(callerID), request.GroupId, isMove, response)
			return
		}
		s.SendEnvelope(callerID, getTransportClass(request.Method), &peerpb.Envelope{Response: response})
	}
	s.config.Host.HandleRequest(callerID, request, respond)
}
