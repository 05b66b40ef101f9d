package server

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// storedAppendCallWork is the processor time of a unary or HTTP call that stores an append. The rest of
// tenantlimit.CallWork, which covers a key's read or a forwarded call, is refunded. See journal/processor-isolation.md.
const storedAppendCallWork = 50 * time.Microsecond

const (
	// maxAppendRequestBytes has room for the largest append with its framing.
	maxAppendRequestBytes = fairlogv1.MaxPayloadBytes + 1<<20
	// maxPointRequestBytes has room for the largest point append, as protobuf or as JSON.
	maxPointRequestBytes = 128 << 10
	// tenantPrefixBytes has room for the tenant field at the start of an AppendRequest.
	tenantPrefixBytes = 160
	// maxForwardCount limits the forwarded attempts of one append. Only an unknown outcome is retried.
	maxForwardCount = 2
)

func (s *Server) serveAppend(call grpc.ServerStream) error {
	ctx := call.Context()
	data, memory, failure := s.receiveAppend(ctx)
	defer memory.release()
	if failure != nil {
		return newStatusError(failure)
	}
	summary, ok := scanAppend(data)
	memory.account.ChargeWork(summary.estimateWork())
	if !ok {
		return newStatusError(newInvalidArgument("malformed AppendRequest"))
	}
	request := new(fairlogv1.AppendRequest)
	if failure := decodeAppend(data, summary, request); failure != nil {
		return newStatusError(failure)
	}
	response, failure := s.appendRecords(ctx, request, memory)
	if failure == nil {
		return call.SendMsg(response)
	}
	if getCaller(ctx).NodeID == 0 { // A node that forwards an HTTP request needs all versions.
		failure = limitCurrentVersions(failure, request.ExpectedVersions)
	}
	return newStatusError(failure)
}

// receiveAppend reads an encoded AppendRequest once its memory is reserved. The caller releases that, even after a failure.
func (s *Server) receiveAppend(ctx context.Context) (data []byte, memory *requestMemory, failure *fairlogv1.Failure) {
	c := getCaller(ctx)
	if failure := c.requireScope(auth.ScopeAppend); failure != nil {
		return nil, nil, failure
	}
	receiver := c.startGRPCReceive()
	defer func() { failure = receiver.finish(failure) }()
	messages := newMessageReader(ctx)
	sizeBytes, err := messages.readSize(maxAppendRequestBytes)
	if err != nil {
		return nil, nil, convertReceiveError(err)
	}
	account, source := c.account, io.Reader(messages)
	if account.IsShared() {
		prefix, err := messages.appendBytes(nil, min(sizeBytes, tenantPrefixBytes))
		if err != nil {
			return nil, nil, convertReceiveError(err)
		}
		// Encoders put the tenant first. It only selects whose account pays; appendRecords authorizes.
		if number, wireType, tagBytes := protowire.ConsumeTag(prefix); number == tenantField && wireType == protowire.BytesType {
			name, _ := protowire.ConsumeString(prefix[tagBytes:])
			account = s.limiter.GetAccount(s.metadata.GetTenantByName(name).GetId())
		}
		source = io.MultiReader(bytes.NewReader(prefix), messages)
	}
	if memory, failure = receiver.reserveGRPCAppendMemory(ctx, account, sizeBytes); failure != nil {
		return nil, nil, failure
	}
	if data, failure = receiver.receiveBytes(source, sizeBytes, memory); failure == nil {
		failure = messages.readEnd()
	}
	return data, memory, failure
}

// appendRecords serves a unary or HTTP append of either class.
func (s *Server) appendRecords(ctx context.Context, request *fairlogv1.AppendRequest, memory *requestMemory) (*fairlogv1.AppendResponse, *fairlogv1.Failure) {
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeAppend, request.Tenant, request.TenantId)
	if failure != nil {
		return nil, failure
	}
	request.LogEpoch = omitAmbiguousEpoch(request.TenantId, request.LogEpoch, metadata.GetAmbiguousLogEpoch(tenant))
	request.TenantId, request.ForwardedTokenId = tenant.Id, getCaller(ctx).getTokenReference()
	local := s.newAttempt()
	local.TenantID = tenant.Id
	isBulk, failure := convertAppend(request, local.getRequest())
	if failure != nil {
		return nil, failure
	}
	timeout := defaultTimeout
	if isBulk {
		timeout = defaultBulkTimeout
	}
	ctx, cancel := withDefaultTimeout(ctx, timeout)
	defer cancel()
	if isBulk {
		local.Records = nil
		if failure := memory.moveToBulk(ctx); failure != nil {
			return nil, failure
		}
	}

	result := runAttempt(ctx, local, request.Records, memory)
	if result.Failure == nil {
		if !isBulk {
			local.recycle()
		}
		if !result.Duplicate {
			getCaller(ctx).account.ChargeWork(storedAppendCallWork - tenantlimit.CallWork)
		}
		return &fairlogv1.AppendResponse{FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, Duplicate: result.Duplicate}, nil
	}
	// The key makes it safe to repeat an attempt that a leader change interrupted.
	var response *fairlogv1.AppendResponse
	failure = result.Failure
	if isTenantMissing(failure) {
		return nil, s.convertLocalFailure(ctx, request.Tenant, failure)
	}
	for attemptCount := 0; attemptCount < maxForwardCount && shouldForward(ctx, failure); attemptCount++ {
		var forwardedFailure *fairlogv1.Failure
		response, forwardedFailure = forwardRequest(ctx, s, (*sdk.Client).ForwardAppend, request)
		if failure = mergeFailures(failure, forwardedFailure); forwardedFailure.GetOutcome() != fairlogv1.Outcome_UNKNOWN {
			break
		}
	}
	return response, failure
}

// runAttempt submits an append whose records are in memory, and passes a bulk body as it is granted.
func runAttempt(ctx context.Context, local *attempt, records [][]byte, memory *requestMemory) nodeapi.AppendResult {
	if ctx.Err() != nil {
		return nodeapi.AppendResult{Failure: newTimeoutRefusal()}
	}
	c := getCaller(ctx)
	cause := c.server.checkToken(c) // Why the attempt was canceled.
	if cause != nil {
		return nodeapi.AppendResult{Failure: cause}
	}
	tokenEnded := c.tokenEnded
	var chunker *record.Chunker
	if local.isBulk() {
		chunker = record.NewChunker(records, int(local.BodyBytes), fairlogv1.MaxChunkBytes)
	}
	for local.submit(ctx); ; {
		select {
		case result := <-local.completion:
			return replaceRefusal(result, cause)
		case <-tokenEnded:
			tokenEnded, cause = nil, c.server.checkToken(c)
			local.cancel()
		case <-local.grantWakeup:
			if cause = cmp.Or(cause, c.server.checkToken(c)); cause != nil {
				local.cancel()
				continue
			}
			for grantedBytes := int(local.grantedBytes.Load()); chunker.GetNextSize(grantedBytes) > 0; {
				chunk := bufferpool.Allocate(chunker.GetNextSize(grantedBytes))
				chunker.FillChunk(chunk.Data)
				local.addChunk(chunk)
			}
		case <-ctx.Done():
			// The engine holds the records until it completes the attempt.
			memory.referenceCount.Add(1)
			local.cancel()
			go func() {
				<-local.completion
				memory.release()
			}()
			return nodeapi.AppendResult{Failure: newTimeoutUnknown()}
		}
	}
}

// replaceRefusal gives the refusal of a canceled attempt the cause of the cancellation. cause may be nil.
func replaceRefusal(result nodeapi.AppendResult, cause *fairlogv1.Failure) nodeapi.AppendResult {
	if cause != nil && result.Failure.GetOutcome() == fairlogv1.Outcome_NOT_STORED && result.Failure.Reason != fairlogv1.Reason_KEY_CONFLICT {
		result.Failure = cause
	}
	return result
}

// mergeFailures returns the failure of a call that was tried here and then forwarded. After an
// unknown outcome, a refusal of the second attempt says nothing about the first.
func mergeFailures(local, forwarded *fairlogv1.Failure) *fairlogv1.Failure {
	if forwarded == nil || local.Outcome != fairlogv1.Outcome_UNKNOWN ||
		forwarded.Outcome == fairlogv1.Outcome_UNKNOWN || forwarded.Reason == fairlogv1.Reason_KEY_CONFLICT {
		return forwarded
	}
	merged := fairlogv1.NewUnknown(local.Reason, "%s; the retry was refused with %s: %s", local.Message, forwarded.Reason, forwarded.Message)
	merged.RetryAfter = forwarded.RetryAfter
	return merged
}
