package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/serving/auth"
	"github.com/hollowmere/fairlog/internal/serving/clientcore"
	"github.com/hollowmere/fairlog/internal/serving/gate"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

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

// appendMemory is the reservation of one unary or HTTP append. The classes have separate pools,
// so that a tenant's imports never delay its point appends.
type appendMemory struct {
	account        *gate.Account
	resource       gate.Resource
	sizeBytes      int
	referenceCount atomic.Int32
}

// newAppendMemory describes the memory of a request of requestBytes, and of its decoded copy.
func newAppendMemory(account *gate.Account, requestBytes int) *appendMemory {
	memory := &appendMemory{account: account, resource: gate.MessageBytes, sizeBytes: 2 * requestBytes}
	if requestBytes > maxPointRequestBytes {
		memory.resource = gate.BulkBytes
	}
	memory.referenceCount.Store(1)
	return memory
}

// reserveAppendMemory waits for the memory of a request that has not been read.
func reserveAppendMemory(ctx context.Context, account *gate.Account, requestBytes int) (*appendMemory, *fairlogv1.Failure) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	memory := newAppendMemory(account, requestBytes)
	return memory, account.Acquire(ctx, memory.resource, memory.sizeBytes)
}

// reserveGRPCAppendMemory waits only with a reservation for what gRPC buffers meanwhile.
func reserveGRPCAppendMemory(ctx context.Context, account *gate.Account, requestBytes int) (*appendMemory, *fairlogv1.Failure) {
	if memory := newAppendMemory(account, requestBytes); account.GetHolder(memory.resource).TryAcquire(memory.sizeBytes) {
		return memory, nil
	}
	unreadBytes := min(requestBytes, streamWindowBytes)
	if failure := account.TryAcquire(gate.UnreadBytes, unreadBytes); failure != nil {
		return nil, failure
	}
	defer account.Release(gate.UnreadBytes, unreadBytes)
	return reserveAppendMemory(ctx, account, requestBytes)
}

// moveToBulk moves the reservation to the pool of the bulk class.
func (m *appendMemory) moveToBulk(ctx context.Context) *fairlogv1.Failure {
	if m.resource == gate.BulkBytes {
		return nil
	}
	if failure := m.account.Acquire(ctx, gate.BulkBytes, m.sizeBytes); failure != nil {
		return failure
	}
	m.account.Release(m.resource, m.sizeBytes)
	m.resource = gate.BulkBytes
	return nil
}

func (m *appendMemory) release() {
	if m.referenceCount.Add(-1) == 0 {
		m.account.Release(m.resource, m.sizeBytes)
	}
}

func (s *Server) serveAppend(call grpc.ServerStream) error {
	ctx := call.Context()
	data, memory, failure := s.receiveAppend(ctx)
	if failure != nil {
		return newStatusError(failure)
	}
	defer memory.release()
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
	if failure != nil {
		return newStatusError(failure)
	}
	return call.SendMsg(response)
}

// receiveAppend reads an encoded AppendRequest once its memory is reserved.
func (s *Server) receiveAppend(ctx context.Context) ([]byte, *appendMemory, *fairlogv1.Failure) {
	c := getCaller(ctx)
	if failure := c.requireScope(auth.ScopeAppend); failure != nil {
		return nil, nil, failure
	}
	defer time.AfterFunc(receiveTimeout, c.abort).Stop()
	messages := newMessageReader(ctx)
	sizeBytes, err := messages.readSize(maxAppendRequestBytes)
	if err != nil {
		return nil, nil, convertReceiveError(err)
	}
	data, err := messages.appendBytes(nil, min(sizeBytes, tenantPrefixBytes))
	if err != nil {
		return nil, nil, convertReceiveError(err)
	}
	// Encoders put the tenant first. It only selects whose account pays; appendRecords authorizes.
	account := c.account
	if number, wireType, tagBytes := protowire.ConsumeTag(data); account.IsShared() && number == tenantField && wireType == protowire.BytesType {
		name, _ := protowire.ConsumeString(data[tagBytes:])
		account = s.gate.GetAccount(s.metadata.GetTenantByName(name).GetId())
	}
	memory, failure := reserveGRPCAppendMemory(ctx, account, sizeBytes)
	if failure != nil {
		return nil, nil, failure
	}
	if data, err = messages.appendBytes(data, sizeBytes-len(data)); err == nil {
		err = messages.readEnd()
	}
	if err != nil {
		memory.release()
		return nil, nil, convertReceiveError(err)
	}
	return data, memory, nil
}

// appendRecords serves a unary or HTTP append of either class.
func (s *Server) appendRecords(ctx context.Context, request *fairlogv1.AppendRequest, memory *appendMemory) (*fairlogv1.AppendResponse, *fairlogv1.Failure) {
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeAppend, request.Tenant, request.TenantId)
	if failure != nil {
		return nil, failure
	}
	request.TenantId, request.ForwardedTokenId = tenant.Id, getCaller(ctx).getClientTokenID()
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
		return &fairlogv1.AppendResponse{FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, Duplicate: result.Duplicate}, nil
	}
	// The key makes it safe to repeat an attempt that a leader change interrupted.
	var response *fairlogv1.AppendResponse
	failure = result.Failure
	for attemptCount := 0; attemptCount < maxForwardCount && shouldForward(ctx, failure); attemptCount++ {
		var forwardedFailure *fairlogv1.Failure
		response, forwardedFailure = forwardRequest(ctx, s, (*clientcore.Client).ForwardAppend, request)
		if failure = mergeFailures(failure, forwardedFailure); forwardedFailure.GetOutcome() != fairlogv1.Outcome_UNKNOWN {
			break
		}
	}
	return response, failure
}

// runAttempt submits an append whose records are in memory, and passes a bulk body as it is granted.
func runAttempt(ctx context.Context, local *attempt, records [][]byte, memory *appendMemory) nodeapi.AppendResult {
	if ctx.Err() != nil {
		return nodeapi.AppendResult{Failure: newTimeoutRefusal()}
	}
	c := getCaller(ctx)
	cause := c.server.checkToken(c) // Why the attempt was canceled.
	if cause != nil {
		return nodeapi.AppendResult{Failure: cause}
	}
	tokenEnded := c.tokenEnded
	chunker := record.NewChunker(records, int(local.BodyBytes), fairlogv1.MaxChunkBytes)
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
