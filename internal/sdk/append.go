package sdk

import (
	"cmp"
	"context"
	"strings"
	"time"
	"unicode/utf8"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// minUploadCharge bounds the number of concurrent uploads, each of which has a goroutine and a stream.
const minUploadCharge = 1 << 20

// Append stores request and waits for the outcome. An error matches exactly one of ErrNotStored,
// ErrOutcomeUnknown and ErrKeyConflict. The result has the key even then.
func (c *Client) Append(ctx context.Context, request AppendRequest) (AppendResult, error) {
	call := &call{ctx: ctx, request: request, finishedSignal: make(chan struct{})}
	c.submitAppend(call, call.applyDefaults())
	return c.awaitCall(call)
}

// AppendAsync starts an append, and blocks only while its tenant's part of the client's buffer is full.
// Concurrent appends can be stored in any order; a Writer keeps their order.
//
// done receives what Append would return. It runs exactly once, on any goroutine, and before
// AppendAsync returns if the append is refused locally. It must not block, because it delays other
// results. A canceled ctx is noticed by a check that runs at least every 100 ms.
func (c *Client) AppendAsync(ctx context.Context, request AppendRequest, done func(AppendResult, error)) {
	call := callPool.Get()
	call.ctx, call.request, call.done, call.isPooled = ctx, request, done, true
	c.submitAppend(call, call.applyDefaults())
}

// applyDefaults sets the append's key and first send time, and returns the current time.
func (c *call) applyDefaults() time.Time {
	now := time.Now()
	if c.request.FirstSentTime.IsZero() {
		if creationTime, ok := fairlogv1.FindKeyCreationTime(c.request.Key); ok && creationTime.Before(now) {
			c.request.FirstSentTime = creationTime // An earlier process may have sent it.
		} else {
			c.request.FirstSentTime, c.hasDefaultFirstSent = now, true
		}
	}
	if c.request.Key == "" {
		c.request.Key = newKeyAt(now)
	}
	return now
}

func (c *Client) submitAppend(call *call, now time.Time) {
	c.prefetchSend()
	failure := c.prepareAppend(call)
	if failure == nil {
		tenant := c.findTenant(call.request.Tenant)
		if call.chargeBudget(tenant) {
			now = time.Now()
		}
		if call.chargedBytes > 0 && c.submitToInbox(call, tenant, now.Sub(c.startTime)) {
			return
		}
	}
	c.lockAt(now.Sub(c.startTime))
	if c.activateCall(call, failure) {
		c.dispatchCall(call)
	}
	c.unlockAndSend(call)
}

// prepareAppend classifies and validates an append.
func (c *Client) prepareAppend(call *call) *fairlogv1.Failure {
	costBytes, failure := computeAppendCost(&call.request)
	call.costBytes = costBytes
	call.request.TenantID = cmp.Or(call.request.TenantID, call.request.After.TenantID)
	if call.request.Bulk || costBytes > fairlogv1.MaxPointCost {
		call.class, call.run = classBulk, (&upload{client: c, call: call}).runAttempt
	}
	if callFailure := c.prepareCall(call); callFailure != nil {
		return callFailure
	}
	return failure
}

// findTenant is tenantCache.getTenant for a caller that does not hold the mutex.
func (c *Client) findTenant(name string) *tenant {
	if cached := c.tenants.peekTenant(name); cached != nil {
		return cached
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tenants.getTenant(name)
}

// chargeBudget acquires space for an append in its tenant's part of the buffer, and reports whether it
// had to wait. If the call's context ends first, nothing is acquired, and activateCall finishes the call.
func (c *call) chargeBudget(tenant *tenant) (hasWaited bool) {
	buffer, chargedBytes := &tenant.pointBuffer, c.costBytes
	if c.class == classBulk {
		buffer, chargedBytes = &tenant.uploadBuffer, max(chargedBytes, minUploadCharge)
	}
	hasWaited = !buffer.TryAcquire(chargedBytes)
	if !hasWaited || buffer.Acquire(c.ctx, chargedBytes) == nil {
		c.buffer, c.chargedBytes = buffer, chargedBytes
	}
	return hasWaited
}

// computeAppendCost checks the limits of an append, so that a bad one cannot break a shared stream.
func computeAppendCost(request *AppendRequest) (int, *fairlogv1.Failure) {
	const invalid, tooLarge = fairlogv1.Reason_INVALID_ARGUMENT, fairlogv1.Reason_TOO_LARGE
	payloadBytes, headerBytes := 0, 0
	for _, record := range request.Records {
		payloadBytes += len(record)
	}
	for name, value := range request.Headers {
		if !utf8.ValidString(name) || !utf8.ValidString(value) {
			return 0, fairlogv1.NewRefusal(invalid, "header %.64q has a name or value that is not UTF-8", name)
		}
		headerBytes += len(name) + len(value)
	}
	switch {
	case len(request.Key) == 0 || len(request.Key) > fairlogv1.MaxKeyBytes:
		return 0, fairlogv1.NewRefusal(invalid, "idempotency key has %d bytes, expected 1 to %d", len(request.Key), fairlogv1.MaxKeyBytes)
	case len(request.AfterKey) > fairlogv1.MaxKeyBytes:
		return 0, fairlogv1.NewRefusal(invalid, "after key has %d bytes, expected at most %d", len(request.AfterKey), fairlogv1.MaxKeyBytes)
	case len(request.Records) == 0:
		return 0, fairlogv1.NewRefusal(invalid, "append has 0 records, expected 1 to %d", fairlogv1.MaxRecordCount)
	case len(request.Records) > fairlogv1.MaxRecordCount:
		return 0, fairlogv1.NewRefusal(tooLarge, "append has %d records, expected at most %d", len(request.Records), fairlogv1.MaxRecordCount)
	case payloadBytes > fairlogv1.MaxPayloadBytes:
		return 0, fairlogv1.NewRefusal(tooLarge, "append has %d bytes of records, expected at most %d", payloadBytes, fairlogv1.MaxPayloadBytes)
	case len(request.Headers) > fairlogv1.MaxHeaderCount || headerBytes > fairlogv1.MaxHeaderBytes:
		return 0, fairlogv1.NewRefusal(tooLarge, "append has %d headers of %d bytes, expected at most %d headers and %d bytes",
			len(request.Headers), headerBytes, fairlogv1.MaxHeaderCount, fairlogv1.MaxHeaderBytes)
	}
	if hasStreams(request) {
		var buffer [4]string
		_, streamBytes, failure := fairlogv1.ValidateStreams(buffer[:0], len(request.Records), request.Streams, request.ExpectedVersions)
		if headerBytes += streamBytes; failure != nil {
			return 0, failure
		}
	}
	return fairlogv1.ComputeCost(payloadBytes+headerBytes, len(request.Records)), nil
}

func hasStreams(request *AppendRequest) bool {
	return len(request.Streams)+len(request.ExpectedVersions) > 0
}

// explainMissingKey replaces the refusal of stream_idempotency_key by a node that does not know that field.
func explainMissingKey(request *AppendRequest, failure *fairlogv1.Failure) *fairlogv1.Failure {
	if failure.Reason == fairlogv1.Reason_INVALID_ARGUMENT && hasStreams(request) && strings.HasPrefix(failure.Message, "idempotency_key is empty") {
		return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the tenant's leader runs a release without streams: upgrade every node first")
	}
	return failure
}

// ForwardAppend is Append for a protobuf request. It adds neither a key nor a first_sent_time.
func (c *Client) ForwardAppend(ctx context.Context, request *fairlogv1.AppendRequest) (*fairlogv1.AppendResponse, error) {
	call := &call{ctx: ctx, finishedSignal: make(chan struct{}), request: AppendRequest{
		Tenant:           request.Tenant,
		TenantID:         request.TenantId,
		Key:              joinKey(request.IdempotencyKey, request.BinaryIdempotencyKey),
		AfterKey:         joinKey(request.AfterKey, request.BinaryAfterKey),
		After:            Position{LogEpoch: request.AfterLogEpoch, Offset: request.AfterOffset},
		Records:          request.Records,
		Headers:          request.Headers,
		Streams:          request.Streams,
		ExpectedVersions: request.ExpectedVersions,
		ExpectedOffset:   request.ExpectedOffset,
		LogEpoch:         request.LogEpoch,
		FenceToken:       request.FenceToken,
		Bulk:             request.Bulk,
	}}
	call.forwardedTokenID, call.isForwarded = request.ForwardedTokenId, c.isForwarder
	if request.FirstSentTime != nil {
		call.request.FirstSentTime = request.FirstSentTime.AsTime()
	}
	c.submitAppend(call, time.Now())
	result, err := c.awaitCall(call)
	if err != nil {
		return nil, err
	}
	return &fairlogv1.AppendResponse{FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, Duplicate: result.Duplicate}, nil
}
