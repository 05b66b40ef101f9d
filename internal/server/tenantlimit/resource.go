package tenantlimit

import (
	"context"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
)

// Resource names a pool.
type Resource uint8

// The resources. Those that end in Bytes divide Options.RequestBytes.
const (
	AppendBytes   Resource = iota // Point appends from their arrival until their result.
	KeyChecks                     // Throttled appends whose key is looked up.
	MessageBytes                  // Received messages, other than bulk appends.
	BulkBytes                     // Unary and HTTP bulk appends.
	UnreadBytes                   // What gRPC buffers, or may buffer, for calls that do not read.
	ResponseBytes                 // Large Read and Tail responses that the client has not received.
	DeliveryBytes                 // New records that live tails have not sent. Nothing waits for it.
	Connections
	Calls
	Reads          // Running reads, whose size is not yet known.
	ForwardedReads // They can wait for an election, or for a node that is forwarding to this one.
	// A read that can wait for the bucket holds one of these instead, so that it delays no read of local records.
	ArchivedReads
	ForwardedArchivedReads
	TailPositions
	RemoteWatches
	resourceCount
)

// ByteResources are those that divide Options.RequestBytes.
var ByteResources = [...]Resource{AppendBytes, MessageBytes, BulkBytes, UnreadBytes, ResponseBytes, DeliveryBytes}

// poolRetryDelay is the retry hint of a request that a pool refuses.
const poolRetryDelay = 250 * time.Millisecond

type pool struct {
	*fairpool.Pool
	name         string
	refusal      *fairlogv1.Failure
	refusalCount atomic.Uint64
	// Of the last refusal of an Account's method. The time is of ReadClock.
	refusedTenantID atomic.Uint64
	refusalTime     atomic.Int64
}

func (l *Limiter) createPools() {
	tenthBytes := l.options.RequestBytes / 10
	for resource, described := range [resourceCount]struct {
		name     string
		capacity int
	}{
		AppendBytes:            {"append_bytes", 2 * tenthBytes},
		KeyChecks:              {"key_checks", 8 * roundWork},
		MessageBytes:           {"message_bytes", 2 * tenthBytes},
		BulkBytes:              {"bulk_bytes", 3 * tenthBytes},
		UnreadBytes:            {"unread_bytes", tenthBytes},
		ResponseBytes:          {"response_bytes", 3 * tenthBytes / 2},
		DeliveryBytes:          {"delivery_bytes", tenthBytes / 2},
		Connections:            {"connections", l.options.ConnectionCount},
		Calls:                  {"calls", l.options.CallCount},
		Reads:                  {"reads", 256},
		ForwardedReads:         {"forwarded_reads", 32},
		ArchivedReads:          {"archived_reads", 256},
		ForwardedArchivedReads: {"forwarded_archived_reads", 32},
		TailPositions:          {"tail_positions", 1 << 18},
		RemoteWatches:          {"remote_watches", 1024},
	} {
		created := &l.pools[resource]
		created.Pool, created.name = fairpool.New(described.capacity), described.name
		created.refusal = newThrottled(poolRetryDelay, "the tenant or token holds all of its part of the node's "+described.name+", or too little of that pool is free")
	}
}

func newThrottled(retryAfter time.Duration, message string) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "%s", message).WithRetryAfter(retryAfter)
}

// DescribePools returns a report of each pool, indexed by Resource.
func (l *Limiter) DescribePools() []*fairlogv1.PoolReport {
	reports := make([]*fairlogv1.PoolReport, resourceCount)
	for resource := range l.pools {
		p := &l.pools[resource]
		reports[resource] = &fairlogv1.PoolReport{
			Name: p.name, Used: uint64(p.GetUsed()), Capacity: uint64(p.GetCapacity()), RefusalCount: p.refusalCount.Load(),
		}
	}
	return reports
}

// LimitGrowth is fairpool.Pool.LimitGrowth for the pool of resource.
func (l *Limiter) LimitGrowth(resource Resource, amount int) { l.pools[resource].LimitGrowth(amount) }

// GetHolder returns the account's part of a pool.
func (a *Account) GetHolder(resource Resource) *fairpool.Holder { return &a.holders[resource] }

// TryAcquire reserves amount of resource, or returns THROTTLED.
func (a *Account) TryAcquire(resource Resource, amount int) *fairlogv1.Failure {
	if a.holders[resource].TryAcquire(amount) {
		return nil
	}
	return a.refuseResource(resource)
}

// TryAcquireTailCall reserves one of Calls from the part for the tenant's tails and returns its holder, or returns THROTTLED.
func (a *Account) TryAcquireTailCall() (*fairpool.Holder, *fairlogv1.Failure) {
	if a.tailCalls.TryAcquire(1) {
		return &a.tailCalls, nil
	}
	return nil, a.refuseResource(Calls)
}

// TryGrow turns a reservation of amount, which may be 0, into one of newAmount, or returns THROTTLED.
func (a *Account) TryGrow(resource Resource, amount, newAmount int) *fairlogv1.Failure {
	if a.holders[resource].TryGrow(amount, newAmount) {
		return nil
	}
	return a.refuseResource(resource)
}

// Acquire waits for amount of resource, and returns THROTTLED if ctx ends first.
func (a *Account) Acquire(ctx context.Context, resource Resource, amount int) *fairlogv1.Failure {
	if a.holders[resource].Acquire(ctx, amount) == nil {
		return nil
	}
	return a.refuseResource(resource)
}

// Release ends one reservation.
func (a *Account) Release(resource Resource, amount int) { a.holders[resource].Release(amount) }

func (a *Account) refuseResource(resource Resource) *fairlogv1.Failure {
	p := &a.limiter.pools[resource]
	p.refusedTenantID.Store(a.tenantID)
	p.refusalTime.Store(int64(max(ReadClock(), 1)))
	return p.countRefusal()
}

// FindRecentRefusal returns the tenant that resource was last refused to, if that was within maxAge. 0 is the shared account.
func (l *Limiter) FindRecentRefusal(resource Resource, maxAge time.Duration) (tenantID uint64, found bool) {
	p := &l.pools[resource]
	refusalTime := time.Duration(p.refusalTime.Load())
	return p.refusedTenantID.Load(), refusalTime != 0 && ReadClock()-refusalTime < maxAge
}

func (p *pool) countRefusal() *fairlogv1.Failure {
	p.refusalCount.Add(1)
	return p.refusal
}
