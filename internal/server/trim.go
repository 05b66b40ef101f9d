package server

import (
	"context"
	"maps"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

func (s *Server) trimRecords(ctx context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, *fairlogv1.Failure) {
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeTrim, request.Tenant, request.TenantId)
	if failure != nil {
		s.auditDenial(ctx, "trim", request.Tenant, failure)
		return nil, failure
	}
	request.LogEpoch = omitAmbiguousEpoch(request.TenantId, request.LogEpoch, metadata.GetAmbiguousLogEpoch(tenant))
	request.TenantId = tenant.Id
	if getCaller(ctx).NodeID != 0 { // The forwarding node has checked the hold, and logs the outcome.
		return s.runTrim(ctx, request)
	}
	if failure = s.checkBareOffset(ctx, tenant.Id, request.LogEpoch, request.Offset); failure != nil {
		return nil, s.convertLocalFailure(ctx, request.Tenant, failure)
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
	return response, s.convertLocalFailure(ctx, request.Tenant, failure)
}

func (s *Server) runTrim(ctx context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, *fairlogv1.Failure) {
	response, failure := s.trimLocally(ctx, request)
	if !shouldForward(ctx, failure) {
		return response, failure
	}
	forwarded, forwardedFailure := forwardRequest(ctx, s, (*sdk.Client).ForwardTrim, request)
	if forwarded != nil && failure.Outcome == fairlogv1.Outcome_UNKNOWN { // The local attempt may have deleted the records.
		forwarded.PreviousStartOffset = response.PreviousStartOffset
	}
	return forwarded, mergeFailures(failure, forwardedFailure)
}

// trimLocally logs the start of a trim that may delete records before it proposes it. The response is never nil.
func (s *Server) trimLocally(ctx context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, *fairlogv1.Failure) {
	response := new(fairlogv1.TrimResponse)
	preview, failure := callTenantShard(ctx, s, request.TenantId, func(shard nodeapi.Shard, done func(*fairlogv1.CheckDeletionResponse, *fairlogv1.Failure)) {
		shard.CheckDeletion(request.TenantId, &fairlogv1.CheckDeletionRequest{TrimOffset: request.Offset}, done)
	})
	switch {
	case ctx.Err() != nil:
		return response, newTimeoutRefusal()
	case failure == nil:
		response.PreviousStartOffset = &preview.StartOffset
	case failure.Outcome == fairlogv1.Outcome_NOT_STORED && failure.Reason != fairlogv1.Reason_INTERNAL:
		return response, failure
	}
	if failure != nil || preview.DeletedRecordCount > 0 && request.Offset <= preview.EndOffset {
		s.writeAuditStart(ctx, describeTrim(request, response))
	}
	response.StartOffset, failure = callTenantShard(ctx, s, request.TenantId, func(shard nodeapi.Shard, done func(uint64, *fairlogv1.Failure)) {
		shard.Trim(nodeapi.TrimRequest{TenantID: request.TenantId, LogEpoch: request.LogEpoch, Offset: request.Offset}, done)
	})
	return response, failure
}

func describeTrim(request *fairlogv1.TrimRequest, response *fairlogv1.TrimResponse) auditEntry {
	entry := auditEntry{operation: "trim", tenant: request.Tenant, newValues: auditValues{"start_offset": request.Offset}}
	if response != nil && response.PreviousStartOffset != nil {
		entry.oldValues = auditValues{"start_offset": *response.PreviousStartOffset}
	}
	return entry
}

// auditTrim logs a trim that has deleted records, or may have. A tenant can repeat the others without limit.
func (s *Server) auditTrim(
	ctx context.Context, request *fairlogv1.TrimRequest, response *fairlogv1.TrimResponse, failure *fairlogv1.Failure,
) {
	entry := describeTrim(request, response)
	if failure == nil {
		entry.newValues["start_offset"] = response.StartOffset
	}
	if failure.GetOutcome() != fairlogv1.Outcome_NOT_STORED && !maps.Equal(entry.oldValues, entry.newValues) {
		s.writeAudit(ctx, entry, failure)
	}
}
