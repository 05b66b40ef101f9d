package server

import (
	"context"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
	"github.com/hollowmere/fairlog/internal/server/directgrpc"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// handshakeWork is the processor time of a new connection, which its first call pays.
const handshakeWork = time.Millisecond

// callHeader is what is known of a call before its request is read.
type callHeader struct {
	clusterID, nodeID string // The expected recipient. Either can be empty.
	authorization     string
	source            *connection
	directCall        *directgrpc.Call // Nil unless it is a direct gRPC call.
	// getDeadline runs once the call is paid for. It may be nil, or return the zero time.
	getDeadline   func() time.Time
	isLogCall     bool // A method of LogService, or its HTTP route.
	isAppendCall  bool // It carries appends.
	isMultiplexed bool // Its connection can have other calls at the same time.
	isUnbounded   bool // A stream outside fairlog's services, which can stay open for any time.
	isReportCall  bool // It exchanges measurements between nodes, and acts for no client.

	forbidsForwarding, watchOnly bool // It has sdk.NoForwardHeader, and watchOnlyHeader.
	// headerWork is the processor time of its headers, beyond tenantlimit.CallWork.
	headerWork time.Duration

	forwardedClient clientIdentity
}

// admitCall authenticates a call, waits for its account's processor time, and counts it until caller.finish.
// The caller of admitCall calls that, or leaves it to a trackedStream.
func (s *Server) admitCall(ctx context.Context, header callHeader) (context.Context, *fairlogv1.Failure) {
	c, failure := s.authenticateCall(header)
	return s.admitCaller(ctx, header, c, failure)
}

// admitCaller is admitCall for the results of authenticateCall.
func (s *Server) admitCaller(ctx context.Context, header callHeader, c *caller, failure *fairlogv1.Failure) (context.Context, *fairlogv1.Failure) {
	work := tenantlimit.CallWork + header.headerWork
	if failure != nil {
		s.counters.authenticationFailures.Inc()
		if header.isMultiplexed {
			// tenantlimit.CallWork covers them.
			header.source.freeFrameCount = min(header.source.freeFrameCount+handshakeFrameCount, handshakeFrameCount)
		}
		if !header.isMultiplexed || header.source.payer.Load() != s.limiter.GetAccount(0) {
			s.payAnonymously(header.source, work)
		} else {
			header.source.unattributed.addWork(work)
		}
		return nil, failure
	}
	if c.NodeID == 0 {
		c.connection.unattributed.payer.Store(s.limiter.GetUnattributedAccount())
	}
	if !c.account.IsShared() { // The shared account has paid for the headers of an HTTP request.
		c.attributeWork(c.account, callAllowance, 0)
	}
	s.payForCall(c, work, header.isMultiplexed)
	if c.NodeID != 0 {
		c.connection.markPeer()
	}
	var deadline time.Time
	if header.getDeadline != nil {
		deadline = header.getDeadline()
	}
	if deadline.IsZero() {
		ctx, c.abort = context.WithCancel(ctx)
	} else {
		ctx, c.abort = context.WithDeadline(ctx, deadline)
	}
	if failure = c.connection.addCall(c); failure == nil {
		failure = c.account.TryAcquire(tenantlimit.Calls, 1)
	}
	// An operator can see and end the cause of a full pool.
	if isAdministration := c.account.IsShared() && !header.isLogCall && !header.isUnbounded; failure != nil && !isAdministration {
		c.countRefusal(c.account, failure)
		c.connection.markRefused()
		c.finish()
		return nil, failure
	}
	if failure == nil {
		c.callHolder.Store(c.account.GetHolder(tenantlimit.Calls))
	}
	c.context.Context, c.context.caller = ctx, c
	return &c.context, nil
}

// countRefusal adds a call of appends that a pool has refused to the usage of account, as one attempt.
func (c *caller) countRefusal(account *tenantlimit.Account, failure *fairlogv1.Failure) {
	if c.isAppendCall && failure.Reason == fairlogv1.Reason_THROTTLED {
		account.CountThrottled()
	}
}

// payAnonymously stops source until the work of a request without a valid token is paid. That covers the reads of a small one.
func (s *Server) payAnonymously(source *connection, work time.Duration) {
	s.limiter.GetAnonymousAccount().AwaitWork(s.selectWaitEnd(source), work)
	source.unpaidReadWork.Store(max(source.unpaidReadWork.Load()-int64(work), 0))
}

// finish releases what admitCall has reserved for the call.
func (c *caller) finish() {
	c.abort()
	c.chargeUnstartedCall(time.Duration(c.unpaidWork.Swap(0)))
	c.connection.removeCall(c)
	if holder := c.callHolder.Swap(nil); holder != nil {
		holder.Release(1)
	}
}

// replaceReservation releases the call's reservation of tenantlimit.Calls, in favor of the one that holder has just made.
func (c *caller) replaceReservation(holder *fairpool.Holder) {
	if previous := c.callHolder.Load(); previous != nil && c.callHolder.CompareAndSwap(previous, holder) {
		previous.Release(1)
	} else { // The call has ended, or is not counted.
		holder.Release(1)
	}
}

// chargeTail moves the call of a tenant's Tail to a part of its own, so that open tails never cause the refusal of an append.
func (c *caller) chargeTail() *fairlogv1.Failure {
	if c.account.IsShared() {
		return nil
	}
	holder, failure := c.account.TryAcquireTailCall()
	if failure == nil {
		c.replaceReservation(holder)
	}
	return failure
}

// payForCall makes the caller's account the payer of its connection, and stops that connection while the account is
// in debt. If the connection multiplexes the calls of several accounts, the call waits instead, in awaitUnpaidWork.
func (s *Server) payForCall(c *caller, work time.Duration, isMultiplexed bool) {
	previousPayer := c.connection.payer.Swap(c.account)
	if previousPayer == nil {
		work += handshakeWork
	} else if isMultiplexed && previousPayer != c.account {
		c.connection.hasSeveralPayers.Store(true)
	}
	if c.connection.hasSeveralPayers.Load() {
		c.unpaidWork.Store(int64(work))
		work = 0
	}
	c.connection.awaitWork(c.account, s.selectWaitEnd(c.connection), work)
}

// awaitUnpaidWork precedes the handler of a gRPC call. It returns false if ctx ends first.
func (c *caller) awaitUnpaidWork(ctx context.Context) (isPaid bool) {
	if work := time.Duration(c.unpaidWork.Swap(0)); work > 0 {
		if c.account.AwaitWork(ctx.Done(), work); ctx.Err() != nil {
			c.chargeUnstartedCall(work)
			return false
		}
	}
	return true
}

// chargeUnstartedCall takes the unpaidWork of a call that ends before its handler.
func (c *caller) chargeUnstartedCall(unpaidWork time.Duration) {
	if unpaidWork > 0 {
		c.connection.chargeWork(c.server.limiter.GetAccount(c.TenantID), unpaidWork-tenantlimit.CallWork+tenantlimit.UnstartedCallWork)
	}
}

// selectWaitEnd returns what ends a call's wait for processor time. A connection that the table replaces
// must stop waiting, or its buffers would outlive the limit on connections.
func (s *Server) selectWaitEnd(source *connection) <-chan struct{} {
	if source.isKept.Load() {
		return s.stopping.Done()
	}
	return source.closed
}

// chargeTenant moves a call from the shared account to that of its tenant. The call's connection does
// not wait for that tenant's processor time, so the call does.
func (s *Server) chargeTenant(ctx context.Context, tenantID uint64) *fairlogv1.Failure {
	c := getCaller(ctx)
	if c.account.IsShared() {
		account := s.limiter.GetAccount(tenantID)
		c.attributeWork(account, callAllowance, 0)
		if failure := account.TryAcquire(tenantlimit.Calls, 1); failure != nil {
			c.countRefusal(account, failure)
			return failure
		}
		c.replaceReservation(account.GetHolder(tenantlimit.Calls))
		c.account = account
		account.AwaitWork(ctx.Done(), tenantlimit.CallWork)
	}
	return nil
}

// awaitWork precedes work of the call of ctx. Hundreds of a tenant's calls can be admitted before any of them is
// charged, so more work than that of a socket read waits, even if the call is canceled, until the node stops.
func awaitWork(ctx context.Context, work time.Duration) {
	if c := getCaller(ctx); work > tenantlimit.SocketReadWork {
		c.account.AwaitWork(c.server.stopping.Done(), work)
	} else {
		c.account.ChargeWork(work)
	}
}

// getAccount returns the account that pays for the call of ctx, or the shared one outside a call.
func (s *Server) getAccount(ctx context.Context) *tenantlimit.Account {
	if c, ok := ctx.Value(callerKey{}).(*caller); ok {
		return c.account
	}
	return s.limiter.GetAccount(0)
}

// resetCall ends a call that cannot send its status, and frees its buffers. It closes only a connection that has no other calls.
func (c *caller) resetCall() {
	if c.directCall != nil {
		c.directCall.Reset()
	} else if streams := c.connection.streams.Load(); streams != nil {
		streams.resetCall(c)
	} else {
		_ = c.connection.Close()
	}
}
