package sim

import (
	"math"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

const maxRetryDelay = 400 * time.Millisecond

// drawRoute chooses the node that the clients believe to lead t, or now and then another replica.
// Clients reach every node, so they also talk to leaders that have been replaced.
func (s *simulation) drawRoute(t *tenant) route {
	nodeID := t.leaderHint
	if nodeID == 0 || s.workload.isErratic && s.drawChance(0.1) {
		members := s.metadata.GetGroup(metadata.GetServingGroupID(s.metadata.GetTenant(t.id))).MemberReplicas
		nodeID = metadata.GetNodeID(drawElement(s.random, members...))
	}
	r := route{machine: s.getMachine(nodeID), timeout: 2 * time.Second}
	if s.workload.isErratic {
		r.timeout = drawElement(s.random, 5*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond, time.Second, 2*time.Second)
	}
	return r
}

// updateRoute learns from the answer of r's node, and returns the time before a retry.
func (s *simulation) updateRoute(t *tenant, r route, failure *fairlogv1.Failure) time.Duration {
	switch failure.GetReason() {
	case fairlogv1.Reason_NOT_LEADER, fairlogv1.Reason_LEADERSHIP_LOST, fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_TIMEOUT,
		fairlogv1.Reason_TENANT_NOT_FOUND, fairlogv1.Reason_TENANT_MOVING:
		if t.leaderHint == r.machine.id || t.leaderHint == 0 {
			t.leaderHint = failure.LeaderNodeId
		}
	default:
		t.leaderHint = r.machine.id
	}
	switch {
	case failure.GetLeaderNodeId() != 0:
		return s.drawNetworkDelay()
	case failure.GetRetryAfter() != nil && !s.workload.isErratic:
		return failure.RetryAfter.AsDuration()
	default:
		return s.drawDuration(0, maxRetryDelay)
	}
}

func (s *simulation) drawAttemptOptions(w *write) (options attemptOptions) {
	if !s.workload.isErratic {
		return options
	}
	if s.drawChance(0.1) {
		options.serverTimeout = s.drawDuration(time.Microsecond, 20*time.Millisecond)
	}
	if s.drawChance(0.1) {
		options.cancelAfter = s.drawDuration(time.Microsecond, 30*time.Millisecond)
	}
	if w.isBulk {
		options.chunkBytes = drawElement(s.random, 0, 0, 40000, 9000)
		options.chunkInterval = drawElement(s.random, 0, time.Millisecond, 100*time.Millisecond)
		if s.drawChance(0.05) {
			options.stallAtBytes = 1 + s.random.IntN(w.bodyBytes)
		}
	}
	return options
}

// storeWrite sends attempts of w until its outcome is final, and then calls done.
func (s *simulation) storeWrite(w *write, done func()) {
	t, r := w.tenant, s.drawRoute(w.tenant)
	if s.workload.isErratic && s.drawChance(0.05) {
		delayed := s.drawRoute(t)
		delayed.delay = s.drawDuration(0, drawElement(s.random, 5*time.Millisecond, 2*time.Second))
		s.sendAttempt(delayed, w, s.drawAttemptOptions(w), nil)
	}
	s.sendAttempt(r, w, s.drawAttemptOptions(w), func(failure *fairlogv1.Failure) {
		delay, reason := s.updateRoute(t, r, failure), failure.GetReason()
		switch {
		case failure == nil:
			done()
		case t.isDeleted || reason == fairlogv1.Reason_KEY_CONFLICT || reason == fairlogv1.Reason_KEY_EXPIRED ||
			reason == fairlogv1.Reason_OFFSET_MISMATCH || reason == fairlogv1.Reason_VERSION_MISMATCH || reason == fairlogv1.Reason_QUOTA_EXCEEDED ||
			reason == fairlogv1.Reason_PREDECESSOR_MISSING && (w.predecessor.isLost() || s.mayBeExpired(t, w.predecessor.key)):
			w.isAbandoned = true
			done()
		case reason == fairlogv1.Reason_KEY_FENCED || failure.Outcome == fairlogv1.Outcome_UNKNOWN && s.drawChance(0.4):
			s.resolveWrite(w, done)
		default:
			s.after(delay, func() { s.storeWrite(w, done) })
		}
	})
}

// resolveWrite asks for the outcome of w. If w is not stored, the client usually tries again with the token.
func (s *simulation) resolveWrite(w *write, done func()) {
	t, r := w.tenant, s.drawRoute(w.tenant)
	s.sendKeyQuery(r, t, w.key, true, func(response *fairlogv1.KeyResponse, failure *fairlogv1.Failure) {
		delay := s.updateRoute(t, r, failure)
		switch {
		case failure != nil && !t.isDeleted:
			s.after(delay, func() { s.resolveWrite(w, done) })
		case failure == nil && response.State == fairlogv1.KeyResponse_NOT_STORED && (!s.workload.isErratic || s.drawChance(0.8)):
			w.fenceToken = response.FenceToken
			s.storeWrite(w, done)
		default:
			w.isAbandoned = response.GetState() != fairlogv1.KeyResponse_STORED
			done()
		}
	})
}

// followLog reads t from offset for stepCount steps, as the server's Tail does, and then calls done.
func (s *simulation) followLog(t *tenant, offset uint64, stepCount int, done func()) {
	if stepCount == 0 {
		done()
		return
	}
	r := s.drawRoute(t)
	request := nodeapi.ReadRequest{Offset: offset, MaxBytes: drawElement(s.random, 1, 2000, 1<<20), Tailing: true}
	if stepCount%4 == 0 {
		request.QueueTime = r.timeout / 4
	}
	s.sendRead(r, t, request, func(result nodeapi.ReadResult, failure *fairlogv1.Failure) {
		s.updateRoute(t, r, failure)
		isResumed, live := false, (*subscription)(nil)
		resume := func() {
			if live != nil {
				offset = live.offset
			}
			if !isResumed {
				isResumed = true
				s.followLog(t, offset, stepCount-1, done)
			}
		}
		p := r.machine.process
		switch {
		case failure != nil || p == nil:
			offset = max(offset, failure.GetStartOffset())
			resume()
		case len(result.Appends) > 0 && result.Appends[len(result.Appends)-1].GetEndOffset() < result.EndOffset:
			offset = result.Appends[len(result.Appends)-1].GetEndOffset()
			resume()
		default:
			offset = result.EndOffset
			s.after(r.timeout, resume)
			p.Post(func() {
				subscribed := nodeapi.SubscribeRequest{LogEpoch: result.LogEpoch, Offset: offset, MaxBacklogBytes: request.MaxBytes}
				live = p.startSubscription(t, subscribed, drawElement(s.random, 0, 3, math.MaxInt), resume)
				// A subscription that is never canceled would reveal a lost append at the end.
				if s.drawChance(0.5) {
					p.After(r.timeout, live.cancelSubscription)
				}
			})
		}
	})
}
