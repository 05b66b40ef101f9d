package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// attempt is an append that one goroutine waits for, and its own sink.
type attempt struct {
	nodeapi.Append
	server       *Server
	grantedBytes atomic.Uint32
	grantWakeup  chan struct{}
	completion   chan nodeapi.AppendResult
}

func (s *Server) newAttempt() *attempt {
	created := &attempt{server: s, grantWakeup: make(chan struct{}, 1), completion: make(chan nodeapi.AppendResult, 1)}
	created.Sink = created
	return created
}

// GrantBytes implements nodeapi.AppendSink.
func (a *attempt) GrantBytes(_ *nodeapi.Append, grantedBytes uint32) {
	a.grantedBytes.Store(grantedBytes)
	signalWakeup(a.grantWakeup)
}

// CompleteAppend implements nodeapi.AppendSink.
func (a *attempt) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) {
	a.completion <- result
}

// submit starts the attempt. Its timeout ends before the deadline of ctx, so that a refusal or the
// commit of a last-moment proposal still reaches the client.
func (a *attempt) submit(ctx context.Context) {
	if deadline, ok := ctx.Deadline(); ok {
		timeout := max(time.Until(deadline)*9/10, time.Microsecond)
		if a.Timeout == 0 || timeout < a.Timeout {
			a.Timeout = timeout
		}
	}
	a.server.loop.Post(func() { a.server.engine.SubmitAppends(&a.Append) })
}

func (a *attempt) addChunk(chunk []byte) {
	a.server.loop.Post(func() { a.server.engine.AddChunk(&a.Append, chunk) })
}

func (a *attempt) cancel() {
	a.server.loop.Post(func() { a.server.engine.CancelAppend(&a.Append) })
}
