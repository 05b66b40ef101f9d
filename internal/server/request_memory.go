package server

import (
	"context"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// smallRequestBytes is the size up to which the memory of its call covers a request other than an append.
const smallRequestBytes = 1 << 10

// requestMemory is the reservation of one request. Bulk appends have their own pool, so that a tenant's
// imports never delay its point appends.
type requestMemory struct {
	account        *tenantlimit.Account
	resource       tenantlimit.Resource
	sizeBytes      int // What the complete request needs.
	reservedBytes  int
	referenceCount atomic.Int32
}

// newRequestMemory describes the memory of a request of requestBytes, and of its decoded copy. It reserves nothing.
func newRequestMemory(account *tenantlimit.Account, resource tenantlimit.Resource, requestBytes int) *requestMemory {
	memory := &requestMemory{account: account, resource: resource, sizeBytes: 2 * requestBytes}
	memory.referenceCount.Store(1)
	return memory
}

func newAppendMemory(account *tenantlimit.Account, requestBytes int) *requestMemory {
	if requestBytes > maxPointRequestBytes {
		return newRequestMemory(account, tenantlimit.BulkBytes, requestBytes)
	}
	return newRequestMemory(account, tenantlimit.MessageBytes, requestBytes)
}

// newMessageMemory is for a request other than an append. It returns nil for a small one.
func newMessageMemory(account *tenantlimit.Account, requestBytes int) *requestMemory {
	if requestBytes <= smallRequestBytes {
		return nil
	}
	return newRequestMemory(account, tenantlimit.MessageBytes, requestBytes)
}

// reserveAppendMemory waits for the memory of a request that has not been read. It leaves a tenth of the time until
// the deadline of ctx, so that a refusal reaches the client.
func (r *requestReceiver) reserveAppendMemory(ctx context.Context, account *tenantlimit.Account, requestBytes int) (*requestMemory, *fairlogv1.Failure) {
	memory, timeout := newAppendMemory(account, requestBytes), defaultTimeout
	if account.GetHolder(memory.resource).TryAcquire(memory.sizeBytes) {
		memory.reservedBytes = memory.sizeBytes
		return memory, nil
	}
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline) / 10 * 9
	} else if memory.resource == tenantlimit.BulkBytes {
		timeout = defaultBulkTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(r.caller.server.stopping, cancel)()
	pool := account.GetHolder(memory.resource).Pool
	defer r.startWait(cancel, func() bool { return pool.IsAmongFirstWaiters(ctx, keptWaiterCount) })()
	if failure := account.Acquire(ctx, memory.resource, memory.sizeBytes); failure != nil {
		return nil, failure
	}
	memory.reservedBytes = memory.sizeBytes
	return memory, nil
}

// reserveUnknownAppendMemory is reserveAppendMemory for a request of at most maxBytes. Most are far smaller, so if the
// eviction of slow requests has not made room for that much, it reserves nothing, and the request grows as it arrives.
func reserveUnknownAppendMemory(ctx context.Context, account *tenantlimit.Account, maxBytes int) *requestMemory {
	ctx, cancel := context.WithTimeout(ctx, evictionDelay)
	defer cancel()
	memory := newAppendMemory(account, maxBytes)
	if account.GetHolder(memory.resource).Acquire(ctx, memory.sizeBytes) == nil {
		memory.reservedBytes = memory.sizeBytes
	}
	return memory
}

// reserveGRPCAppendMemory waits only with a reservation for what gRPC buffers meanwhile.
func (r *requestReceiver) reserveGRPCAppendMemory(ctx context.Context, account *tenantlimit.Account, requestBytes int) (*requestMemory, *fairlogv1.Failure) {
	if memory := newAppendMemory(account, requestBytes); account.GetHolder(memory.resource).TryAcquire(memory.sizeBytes) {
		memory.reservedBytes = memory.sizeBytes
		return memory, nil
	}
	release, failure := getCaller(ctx).stream.reserveWindow(account, min(requestBytes, streamWindowBytes))
	if failure != nil {
		return nil, failure
	}
	defer release()
	return r.reserveAppendMemory(ctx, account, requestBytes)
}

func (m *requestMemory) growTo(reservedBytes int) *fairlogv1.Failure {
	if reservedBytes <= m.reservedBytes {
		return nil
	}
	failure := m.account.TryGrow(m.resource, m.reservedBytes, reservedBytes)
	if failure == nil {
		m.reservedBytes = reservedBytes
	}
	return failure
}

func (m *requestMemory) shrinkTo(reservedBytes int) {
	if reservedBytes < m.reservedBytes {
		m.account.GetHolder(m.resource).Shrink(m.reservedBytes, reservedBytes)
		m.reservedBytes = reservedBytes
	}
}

// completeReservation reserves the memory of a request that has arrived, and is unusedBytes shorter than expected.
func (m *requestMemory) completeReservation(unusedBytes int) *fairlogv1.Failure {
	m.sizeBytes -= 2 * unusedBytes
	m.shrinkTo(m.sizeBytes)
	return m.growTo(m.sizeBytes)
}

// moveToBulk moves the reservation to the pool of the bulk class.
func (m *requestMemory) moveToBulk(ctx context.Context) *fairlogv1.Failure {
	if m.resource == tenantlimit.BulkBytes {
		return nil
	}
	if failure := m.account.Acquire(ctx, tenantlimit.BulkBytes, m.reservedBytes); failure != nil {
		return failure
	}
	m.account.Release(m.resource, m.reservedBytes)
	m.resource = tenantlimit.BulkBytes
	return nil
}

// release accepts a nil m.
func (m *requestMemory) release() {
	if m != nil && m.referenceCount.Add(-1) == 0 {
		m.shrinkTo(0)
	}
}
