package server

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/serving/auth"
	"github.com/hollowmere/fairlog/internal/serving/clientcore"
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

// appendMemory is the reservation of one unary or HTTP append. The classes have separate budgets,
// so that a tenant's imports never delay its point appends.
type appendMemory struct {
	budget         *budget
	owner          uint64
	sizeBytes      int
	referenceCount atomic.Int32
}

// reserveAppendMemory waits for the memory of a request of requestBytes, and of its decoded copy.
func (s *Server) reserveAppendMemory(ctx context.Context, owner uint64, requestBytes int) (*appendMemory, *fairlogv1.Failure) {
	memory := &appendMemory{budget: s.pointMemory, owner: owner, sizeBytes: 2*requestBytes + resultBytes}
	if requestBytes > maxPointRequestBytes {
		memory.budget = s.bulkMemory
	}
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	if failure := memory.budget.acquire(ctx, owner, memory.sizeBytes); failure != nil {
		return nil, failure
	}
	memory.referenceCount.Store(1)
	return memory, nil
}

// moveTo moves the reservation to another budget.
func (m *appendMemory) moveTo(ctx context.Context, target *budget) *fairlogv1.Failure {
	if m.budget == target {
		return nil
	}
	if failure := target.acquire(ctx, m.owner, m.sizeBytes); failure != nil {
		return failure
	}
	m.budget.release(m.owner, m.sizeBytes)
	m.budget = target
	return nil
}

func (m *appendMemory) release() {
	if m.referenceCount.Add(-1) == 0 {
		m.budget.release(m.owner, m.sizeBytes)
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
	// Encoders put the tenant first. It only selects whose budget pays; appendRecords authorizes.
	owner := c.TenantID
	if number, wireType, tagBytes := protowire.ConsumeTag(data); owner == sharedOwner && number == tenantField && wireType == protowire.BytesType {
		name, _ := protowire.ConsumeString(data[tagBytes:])
		owner = s.metadata.GetTenantByName(name).GetId()
	}
	memory, failure := s.reserveAppendMemory(ctx, owner, sizeBytes)
	if failure != nil {
		return nil, nil, failure
	}
	if data, err = messages.appendBytes(data, sizeBytes-len(data)); err != nil {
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
	request.TenantId = tenant.Id
	local := s.newAttempt()
	local.TenantID = tenant.Id
	isBulk, failure := convertAppend(request, &local.Append)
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
		if failure := memory.moveTo(ctx, s.bulkMemory); failure != nil {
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
	var body []byte
	passedBytes := 0
	for local.submit(ctx); ; {
		select {
		case result := <-local.completion:
			return result
		case <-local.grantWakeup:
			if body == nil {
				body = record.EncodeBody(make([]byte, 0, local.BodyBytes), records)
			}
			for grantedBytes := min(int(local.grantedBytes.Load()), len(body)); passedBytes < grantedBytes; {
				end := min(passedBytes+fairlogv1.MaxChunkBytes, grantedBytes)
				local.addChunk(body[passedBytes:end:end])
				passedBytes = end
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
