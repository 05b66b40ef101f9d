package server

import (
	"context"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/serving/auth"
	"github.com/hollowmere/fairlog/internal/serving/clientcore"
)

func (s *Server) trimRecords(ctx context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, *fairlogv1.Failure) {
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeTrim, request.Tenant, request.TenantId)
	if failure != nil {
		return nil, failure
	}
	request.TenantId = tenant.Id
	startOffset, failure := callEngine(ctx, s, func(done func(uint64, *fairlogv1.Failure)) {
		s.engine.Trim(nodeapi.TrimRequest{TenantID: tenant.Id, LogEpoch: request.LogEpoch, Offset: request.Offset}, done)
	})
	if shouldForward(ctx, failure) {
		response, forwardedFailure := forwardRequest(ctx, s, (*clientcore.Client).ForwardTrim, request)
		return response, mergeFailures(failure, forwardedFailure)
	}
	return &fairlogv1.TrimResponse{StartOffset: startOffset}, failure
}
