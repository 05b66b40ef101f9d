package server

import (
	"context"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// callShard runs start on the event loop of inbox, in the turn of the caller's account, and waits
// until it calls done, unless the caller's token has ended by then. If ctx ends first, the outcome is UNKNOWN, because the engine continues.
func callShard[T any](
	ctx context.Context, s *Server, inbox *tenantlimit.Inbox, start func(shard nodeapi.Shard, done func(T, *fairlogv1.Failure)),
) (T, *fairlogv1.Failure) {
	var zero T
	if ctx.Err() != nil {
		return zero, newTimeoutRefusal()
	}
	type answer struct {
		value   T
		failure *fairlogv1.Failure
	}
	answers := make(chan answer, 1)
	inbox.Post(s.getAccount(ctx), func() {
		if ctx.Err() != nil {
			return
		}
		if failure := s.checkCallToken(ctx); failure != nil {
			answers <- answer{zero, failure}
			return
		}
		start(inbox.Shard, func(value T, failure *fairlogv1.Failure) { answers <- answer{value, failure} })
	})
	select {
	case received := <-answers:
		return received.value, received.failure
	case <-ctx.Done():
		return zero, newTimeoutUnknown()
	}
}

// callTenantShard is callShard for the shard that serves tenantID.
func callTenantShard[T any](
	ctx context.Context, s *Server, tenantID uint64, start func(shard nodeapi.Shard, done func(T, *fairlogv1.Failure)),
) (T, *fairlogv1.Failure) {
	return callShard(ctx, s, s.limiter.FindTenantInbox(tenantID), start)
}

// runShard is callShard for a method without a result.
func (s *Server) runShard(ctx context.Context, inbox *tenantlimit.Inbox, start func(shard nodeapi.Shard, done func(*fairlogv1.Failure))) *fairlogv1.Failure {
	_, failure := callShard(ctx, s, inbox, func(shard nodeapi.Shard, done func(struct{}, *fairlogv1.Failure)) {
		start(shard, func(failure *fairlogv1.Failure) { done(struct{}{}, failure) })
	})
	return failure
}

// callEngine is callShard for the control loop, on which start may call s.engine.
func callEngine[T any](ctx context.Context, s *Server, start func(done func(T, *fairlogv1.Failure))) (T, *fairlogv1.Failure) {
	return callShard(ctx, s, s.limiter.FindGroupInbox(metadata.GroupID), func(_ nodeapi.Shard, done func(T, *fairlogv1.Failure)) { start(done) })
}

// runEngine is callEngine for a method without a result.
func (s *Server) runEngine(ctx context.Context, start func(done func(*fairlogv1.Failure))) *fairlogv1.Failure {
	return s.runShard(ctx, s.limiter.FindGroupInbox(metadata.GroupID), func(_ nodeapi.Shard, done func(*fairlogv1.Failure)) { start(done) })
}
