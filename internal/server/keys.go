package server

import (
	"cmp"
	"context"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

func (s *Server) resolveKey(ctx context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, *fairlogv1.Failure) {
	return s.queryKey(ctx, request, auth.ScopeAppend, true)
}

func (s *Server) lookUpKey(ctx context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, *fairlogv1.Failure) {
	return s.queryKey(ctx, request, auth.ScopeAppend|auth.ScopeRead, false)
}

func (s *Server) queryKey(ctx context.Context, request *fairlogv1.KeyRequest, scopes auth.Scopes, resolve bool) (*fairlogv1.KeyResponse, *fairlogv1.Failure) {
	tenant, failure := s.authorizeTenant(ctx, scopes, request.Tenant, request.TenantId)
	if failure != nil {
		return nil, failure
	}
	request.TenantId = tenant.Id
	query := nodeapi.KeyQuery{TenantID: tenant.Id, Resolve: resolve}
	if query.Key, failure = selectIdempotencyKey(nil, request.IdempotencyKey, request.BinaryIdempotencyKey); failure != nil {
		return nil, failure
	}
	if query.FirstSentTime, failure = convertFirstSentTime(request.FirstSentTime); failure != nil {
		return nil, failure
	}
	query.FirstSentTime = cmp.Or(query.FirstSentTime, findCreationTime(query.Key))
	response, failure := callTenantShard(ctx, s, query.TenantID, func(shard nodeapi.Shard, done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
		shard.QueryKey(query, done)
	})
	switch {
	case !shouldForward(ctx, failure):
		return response, s.convertLocalFailure(ctx, request.Tenant, failure)
	case resolve:
		// The local fence can still commit, so a refusal of the forwarded attempt is not the call's outcome.
		response, forwardedFailure := forwardRequest(ctx, s, (*sdk.Client).ForwardResolveKey, request)
		return response, mergeFailures(failure, forwardedFailure)
	default:
		return forwardRequest(ctx, s, (*sdk.Client).ForwardLookupKey, request)
	}
}

// findCreationTime returns the Unix nanoseconds of a key that is a UUIDv7, as the SDK's keys are, and otherwise 0.
func findCreationTime(key []byte) int64 {
	if creationTime, ok := fairlogv1.FindKeyCreationTime(key); ok {
		return creationTime.UnixNano()
	}
	return 0
}
