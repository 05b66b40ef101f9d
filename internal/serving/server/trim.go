package server

import (
	"context"
	"maps"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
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
	if getCaller(ctx).NodeID != 0 { // The forwarding node has checked the hold, and writes the audit entry.
		return s.runTrim(ctx, request)
	}
	if failure = s.checkBareOffset(ctx, tenant.Id, request.LogEpoch, request.Offset); failure != nil {
		return nil, failure
	}
	// A hold must apply to every trim that starts after it, at any node.
	if failure = s.syncMetadata(ctx); failure == nil {
		failure = metadata.CheckHold(s.metadata.GetTenant(tenant.Id))
	}
	var response *fairlogv1.TrimResponse
	if failure == nil {
		response, failure = s.runTrim(ctx, request)
	}
	s.auditTrim(ctx, request, response, failure)
	return response, failure
}

func (s *Server) runTrim(ctx context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, *fairlogv1.Failure) {
	response, failure := callEngine(ctx, s, func(done func(*fairlogv1.TrimResponse, *fairlogv1.Failure)) {
		response := new(fairlogv1.TrimResponse)
		if usage, _ := s.engine.GetTenantUsage(request.TenantId); usage != nil {
			response.PreviousStartOffset = &usage.StartOffset
		}
		trim := nodeapi.TrimRequest{TenantID: request.TenantId, LogEpoch: request.LogEpoch, Offset: request.Offset}
		s.engine.Trim(trim, func(startOffset uint64, failure *fairlogv1.Failure) {
			response.StartOffset = startOffset
			done(response, failure)
		})
	})
	if shouldForward(ctx, failure) {
		response, forwardedFailure := forwardRequest(ctx, s, (*clientcore.Client).ForwardTrim, request)
		return response, mergeFailures(failure, forwardedFailure)
	}
	return response, failure
}

// auditTrim logs a trim that has deleted records, or may have. A tenant can repeat the others without limit.
func (s *Server) auditTrim(
	ctx context.Context, request *fairlogv1.TrimRequest, response *fairlogv1.TrimResponse, failure *fairlogv1.Failure,
) {
	entry := auditEntry{operation: "trim", tenant: request.Tenant, newValues: auditValues{"start_offset": request.Offset}}
	if response != nil && response.PreviousStartOffset != nil {
		entry.oldValues = auditValues{"start_offset": *response.PreviousStartOffset}
	}
	if failure == nil {
		entry.newValues["start_offset"] = response.StartOffset
	}
	if failure.GetOutcome() != fairlogv1.Outcome_NOT_STORED && !maps.Equal(entry.oldValues, entry.newValues) {
		s.writeAudit(ctx, entry, failure)
	}
}
