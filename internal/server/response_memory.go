package server

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// reserveResponse reserves the sizeBytes of an encoded response other than a page, until release is called. The response
// exists already, so it cannot wait for memory. While it is reserved, a slow client loses its call if others need that memory.
func (c *caller) reserveResponse(response any, sizeBytes int) (release func(), failure *fairlogv1.Failure) {
	if sizeBytes <= smallResponseBytes {
		return func() {}, nil
	}
	account := c.account
	// The tenant's own reads can queue for ResponseBytes without a pause.
	for _, resource := range []tenantlimit.Resource{tenantlimit.ResponseBytes, tenantlimit.MessageBytes} {
		if holder := account.GetHolder(resource); holder.TryAcquire(sizeBytes) {
			stopWatch := c.watchForEviction(resource, sizeBytes)
			return func() {
				stopWatch()
				holder.Release(sizeBytes)
			}, nil
		}
	}
	if c.isOperator() { // An operator can see and end the cause of a full pool.
		return func() {}, nil
	}
	failure = newThrottled("the response has %d bytes, and the tenant or token holds all of its part of response_bytes and message_bytes", sizeBytes)
	if _, hasEffect := response.(*fairlogv1.PutConsumersResponse); hasEffect {
		failure.Outcome = fairlogv1.Outcome_UNKNOWN
	}
	return nil, failure
}

// watchForEviction resets the call if its client receives a message of sizeBytes at under 1 MB/s while resource is scarce.
// gRPC has no other way to discard a queued message.
func (c *caller) watchForEviction(resource tenantlimit.Resource, sizeBytes int) (stop func()) {
	return watchCondition(evictionDelay+time.Duration(sizeBytes)*time.Microsecond, c.account.GetHolder(resource).Pool.IsScarce, c.resetCall)
}

// isOperator reports whether the token may administer the cluster.
func (c *caller) isOperator() bool { return c.TenantID == 0 && c.HasScope(auth.ScopeAdmin) }
