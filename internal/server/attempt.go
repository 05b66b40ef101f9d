package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// maxAttemptTimeout exceeds the engine's own timeouts, and keeps sums and multiples of a far deadline from overflowing.
const maxAttemptTimeout = 24 * time.Hour

// attempt is an append that one goroutine waits for, and its own sink.
type attempt struct {
	tenantlimit.Append
	server       *Server
	account      *tenantlimit.Account
	inbox        *tenantlimit.Inbox // Of the shard that has a bulk append.
	grantedBytes atomic.Uint32
	grantWakeup  chan struct{} // Nil until a bulk append is submitted.
	completion   chan nodeapi.AppendResult
	keyBuffer    [40]byte // Backs a Key as long as a UUID.
}

func (s *Server) newAttempt() *attempt {
	created := attemptPool.Get().(*attempt)
	created.server, created.Sink, created.Key = s, created, created.keyBuffer[:0]
	return created
}

var attemptPool = sync.Pool{New: func() any { return &attempt{completion: make(chan nodeapi.AppendResult, 1)} }}

// recycle ends the use of a point append whose result has been received.
func (a *attempt) recycle() {
	*a = attempt{completion: a.completion}
	attemptPool.Put(a)
}

func (a *attempt) getRequest() *nodeapi.Append { return &a.Append.Append }

func (a *attempt) isBulk() bool { return a.Records == nil }

// GrantBytes implements nodeapi.AppendSink.
func (a *attempt) GrantBytes(_ *nodeapi.Append, grantedBytes uint32) {
	a.grantedBytes.Store(grantedBytes)
	signalWakeup(a.grantWakeup)
}

// CompleteAppend implements nodeapi.AppendSink.
func (a *attempt) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) {
	if !a.isBulk() {
		a.Finish(result.Failure, tenantlimit.ReadClock())
	}
	a.completion <- result
}

// submit starts the attempt. Its timeout ends before the deadline of ctx, so that a refusal or the
// commit of a last-moment proposal still reaches the client.
func (a *attempt) submit(ctx context.Context) {
	if deadline, ok := ctx.Deadline(); ok {
		timeout := max(min(time.Until(deadline), maxAttemptTimeout)*9/10, time.Microsecond)
		if a.Timeout == 0 || timeout < a.Timeout {
			a.Timeout = timeout
		}
	}
	a.account = a.server.limiter.GetAccount(a.TenantID)
	if a.isBulk() {
		a.inbox, a.grantWakeup = a.account.FindInbox(), make(chan struct{}, 1)
		a.inbox.Post(a.account, func() { a.inbox.Shard.SubmitAppends(a.getRequest()) })
		return
	}
	costBytes := fairlogv1.ComputeCost(int(a.BodyBytes)+len(a.Headers)+a.Streams.GetCostBytes(), int(a.RecordCount))
	if failure := a.account.AwaitAdmission(ctx, &a.Append, costBytes); failure != nil {
		a.completion <- nodeapi.AppendResult{Failure: failure}
		return
	}
	a.server.limiter.SubmitAppend(&a.Append)
}

func (a *attempt) addChunk(chunk *bufferpool.Buffer) {
	a.inbox.Post(a.account, func() { a.inbox.Shard.AddChunk(a.getRequest(), chunk) })
}

func (a *attempt) cancel() {
	if a.isBulk() {
		a.inbox.Post(a.account, func() { a.inbox.Shard.CancelAppend(a.getRequest()) })
	}
}
