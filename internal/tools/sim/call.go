package sim

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

var (
	failureTimeout     = fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "the client received no answer")
	failureUnreachable = fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the node refused the connection")
)

// route says how a client sends one request.
type route struct {
	machine *machine
	delay   time.Duration // Added to the network's.
	timeout time.Duration // After which the client stops waiting.
}

// call is a request that an engine has to answer exactly once.
type call struct {
	name       string
	startedAt  time.Duration
	maxLatency time.Duration // 0 for a request that may wait for a stalled disk.
	isAnswered bool
}

// callEngine runs start on a node's loop. start passes the engine's answer to finish. done receives
// that answer or the client's timeout, whichever is first.
func (s *simulation) callEngine(r route, c call, start func(p *process, finish func(*fairlogv1.Failure)), done func(*fairlogv1.Failure)) {
	deliver := func(failure *fairlogv1.Failure) {
		if callback := done; callback != nil {
			done = nil
			callback(failure)
		}
	}
	s.after(r.timeout, func() { deliver(failureTimeout) })
	s.after(r.delay+s.drawNetworkDelay(), func() {
		p := r.machine.process
		if p == nil {
			s.after(s.drawNetworkDelay(), func() { deliver(failureUnreachable) })
			return
		}
		p.Post(func() {
			c.startedAt, p.calls = s.now, append(p.calls, &c)
			start(p, func(failure *fairlogv1.Failure) {
				if c.isAnswered {
					s.fail(checkCallback, "node %d answered %s twice; the second failure is %v", p.machine.id, c.name, failure)
				}
				c.isAnswered = true
				s.counts[c.name+": "+describeOutcome(failure)]++
				s.addToFingerprint(uint64(failure.GetReason()))
				s.after(s.drawNetworkDelay(), func() { deliver(failure) })
			})
		})
	})
}

func describeOutcome(failure *fairlogv1.Failure) string {
	if failure == nil {
		return "OK"
	}
	return failure.Reason.String()
}

// sendKeyQuery sends LookupKey or ResolveKey.
func (s *simulation) sendKeyQuery(r route, t *tenant, k *key, resolve bool, done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
	c := call{name: "lookup"}
	if resolve {
		c, k.isResolving = call{name: "resolve", maxLatency: 2 * maxPointLatency}, true
	}
	var answer *fairlogv1.KeyResponse
	s.callEngine(r, c, func(p *process, finish func(*fairlogv1.Failure)) {
		floor, query := t.getBounds(), nodeapi.KeyQuery{TenantID: t.id, Key: k.name, FirstSentTime: k.firstSentTime, Resolve: resolve}
		p.getShard().QueryKey(query, func(response *fairlogv1.KeyResponse, failure *fairlogv1.Failure) {
			if answer = response; failure == nil {
				s.counts[c.name+" state: "+response.State.String()]++
				s.checkKeyResponse(t, k, floor, response)
			}
			finish(failure)
		})
	}, func(failure *fairlogv1.Failure) { done(answer, failure) })
}

// getLogEpoch returns the epoch of the offsets that clients take from the model.
func (p *process) getLogEpoch(t *tenant) uint64 {
	return metadata.GetClientLogEpoch(p.metadata.GetTenant(t.id))
}

func (s *simulation) sendRead(r route, t *tenant, request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	request.TenantID = t.id
	var answer nodeapi.ReadResult
	s.callEngine(r, call{name: "read"}, func(p *process, finish func(*fairlogv1.Failure)) {
		floor, isGone := t.getBounds(), t.isGone
		request.LogEpoch = cmp.Or(request.LogEpoch, p.getLogEpoch(t))
		startRead := func() {
			p.getShard().Read(request, func(result nodeapi.ReadResult, failure *fairlogv1.Failure) {
				if answer = result; isGone && failure == nil {
					s.fail(checkRead, "node %d served the log of the deleted tenant %d", p.machine.id, t.id)
				}
				s.checkReadResult(t, request, floor, result, failure)
				finish(failure)
			})
		}
		if request.QueueTime == 0 {
			startRead()
		} else {
			p.After(request.QueueTime, startRead)
		}
	}, func(failure *fairlogv1.Failure) { done(answer, failure) })
}

// sendTrim trims to offset, which is committed.
func (s *simulation) sendTrim(r route, t *tenant, offset uint64, done func(*fairlogv1.Failure)) {
	if h := &s.model.recoveries; !slices.Contains(h.trimmingTenants, t) {
		h.trimmingTenants = append(h.trimmingTenants, t)
	}
	t.requestedStart = max(t.requestedStart, offset)
	s.callEngine(r, call{name: "trim"}, func(p *process, finish func(*fairlogv1.Failure)) {
		request := nodeapi.TrimRequest{TenantID: t.id, LogEpoch: p.getLogEpoch(t), Offset: offset}
		p.getShard().Trim(request, func(startOffset uint64, failure *fairlogv1.Failure) {
			s.checkTrimResult(t, offset, startOffset, failure)
			finish(failure)
		})
	}, done)
}
