package server

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/directgrpc"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// metadataWaitTimeout outlasts an election of the metadata group.
	metadataWaitTimeout = 5 * time.Second
	metadataRetryDelay  = 20 * time.Millisecond
)

// caller is the authenticated sender of one gRPC call or HTTP request.
type caller struct {
	*auth.Claims
	server     *Server
	connection *connection
	// account pays for the call: the token's, or the tenant's once a token for all tenants has named one.
	account *tenantlimit.Account
	// callHolder has the call's reservation of tenantlimit.Calls, if there is one.
	callHolder atomic.Pointer[fairpool.Holder]
	listIndex  int // In connection.calls, whose mutex protects it.
	mayForward bool
	watchOnly  bool               // A node's Tail that only waits for records.
	abort      context.CancelFunc // Cancels the call's context, and with it a blocked receive or send.

	unpaidWork    atomic.Int64                    // A time.Duration. See payForCall.
	stream        *trackedStream                  // Nil unless the gRPC library serves the call.
	directCall    *directgrpc.Call                // Nil unless it is a direct gRPC call.
	directRequest []byte                          // What no messageReader has read of a direct gRPC call.
	receiver      atomic.Pointer[requestReceiver] // Nil unless a request is arriving. Otherwise it is &ownReceiver.

	ownReceiver requestReceiver
	context     callContext

	forwardedClient clientIdentity // The client for which a node calls. Empty for other callers.
	isReportCall    bool           // As in callHeader.
	isAppendCall    bool           // Likewise.
	// tokenEnded is closed once sweepCall has found the token invalid, which was at tokenEndTime.
	tokenEnded   chan struct{}
	tokenEndTime time.Time
}

// hasHeadroom reports whether the accounts of the call and of its token are far from their limits of calls and connections.
func (c *caller) hasHeadroom() bool {
	holder := c.callHolder.Load()
	return holder != nil && holder.HasHeadroom() &&
		c.server.limiter.GetAccount(c.TenantID).GetHolder(tenantlimit.Connections).HasHeadroom()
}

type callerKey struct{}

// callContext is the context of an admitted call. Few calls are forwarded, so it adds their headers only on demand.
type callContext struct {
	context.Context
	caller *caller

	once        sync.Once
	withHeaders context.Context
}

func (c *callContext) Value(key any) any {
	if _, ok := key.(callerKey); ok {
		return c.caller
	}
	c.once.Do(func() { c.withHeaders = c.caller.addForwardedHeaders(c.Context) })
	return c.withHeaders.Value(key)
}

// getCaller returns the caller that admitCall put in ctx.
func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// authenticateCall returns the caller that has a valid token in header.
func (s *Server) authenticateCall(header callHeader) (*caller, *fairlogv1.Failure) {
	scheme, token, _ := strings.Cut(header.authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, `the request has no "Authorization: Bearer TOKEN" header`)
	}
	hasClusterTime := s.options.HasClusterTime()
	claims, err := s.verifier.Verify(token)
	if failure := s.checkRecipient(header, err == nil); failure != nil {
		return nil, failure
	}
	if unknownKey, ok := errors.AsType[*auth.UnknownKeyError](err); ok {
		return nil, s.refuseUnknownKey(unknownKey)
	}
	// A node that reaches no peer still serves an operator, by its own clock.
	if !hasClusterTime && (errors.Is(err, auth.ErrExpired) || err == nil && header.isLogCall && claims.NodeID == 0) {
		return nil, s.refuseWithoutClusterTime(err)
	} else if err != nil {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "%v", err)
	}
	c := &caller{
		Claims: claims, server: s, connection: header.source, account: s.limiter.GetAccount(claims.TenantID),
		mayForward: claims.NodeID == 0 && !header.forbidsForwarding, watchOnly: claims.NodeID != 0 && header.watchOnly,
		directCall: header.directCall, isReportCall: header.isReportCall, isAppendCall: header.isAppendCall, tokenEnded: make(chan struct{}),
	}
	if claims.NodeID != 0 {
		c.forwardedClient = header.forwardedClient
	}
	return c, s.checkToken(c)
}

// refuseWithoutClusterTime takes the result of a check of the token by this node's clock.
func (s *Server) refuseWithoutClusterTime(err error) *fairlogv1.Failure {
	failure := newUnavailable("node %d cannot check the token's expiry until it has the cluster's time from a peer", s.options.NodeID)
	if err != nil {
		failure.Message += "; by its own clock the " + err.Error()
	}
	return failure
}

// checkToken refuses a token that has expired, was revoked, or has a retired key. Call it again after each wait that precedes an effect.
func (s *Server) checkToken(c *caller) *fairlogv1.Failure {
	now := s.options.GetClusterTime()
	s.expiringTokens.recordUse(c.Claims, now)
	if c.NodeID == 0 {
		failure := s.checkClaims(c.Claims, now)
		if failure == nil && s.isRotatingKeys() {
			s.keyUses.recordUse(c.Claims, now)
		}
		return failure
	}
	if failure := s.checkMembership(c.NodeID); failure != nil && !c.isReportCall {
		return failure
	}
	return cmp.Or(s.checkClaims(c.Claims, now), s.checkForwardedToken(c.forwardedClient.tokenID, c.forwardedClient.keyID))
}

// checkMembership refuses a removed node. Its metadata may be frozen, so its checks of tokens and holds prove nothing.
func (s *Server) checkMembership(nodeID uint32) *fairlogv1.Failure {
	if s.metadata.GetNode(nodeID).GetLifecycle() == metadatapb.Node_REMOVED {
		return newUnavailable("node %d has been removed from the cluster: use another node", nodeID)
	}
	return nil
}

func (s *Server) checkClaims(claims *auth.Claims, now time.Time) *fairlogv1.Failure {
	if !now.Before(claims.ExpireTime) {
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "token expired at %s", claims.ExpireTime.UTC().Format(time.RFC3339))
	}
	if failure := cmp.Or(s.checkKey(claims), s.checkTokenID(claims.TokenID)); failure != nil {
		return failure
	}
	return s.checkSuspension(claims)
}

// checkCallToken is checkToken for the call of ctx. It returns nil outside a call.
func (s *Server) checkCallToken(ctx context.Context) *fairlogv1.Failure {
	if c, ok := ctx.Value(callerKey{}).(*caller); ok {
		return s.checkToken(c)
	}
	return nil
}

// checkStream returns the failure that ends an open stream, or nil.
func (s *Server) checkStream(c *caller) *fairlogv1.Failure {
	if s.stopping.Err() != nil {
		return newUnavailable("node %d is stopping", s.options.NodeID)
	}
	return s.checkToken(c)
}

// describeEndedToken returns the failure of a call whose tokenEnded is closed. A suspension can have ended since then.
func (s *Server) describeEndedToken(c *caller) *fairlogv1.Failure {
	return cmp.Or(s.checkToken(c), newUnavailable("the token was invalid during the call"))
}

// requireScope refuses a caller that has none of scopes.
func (c *caller) requireScope(scopes auth.Scopes) *fairlogv1.Failure {
	if c.HasScope(scopes) {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "token lacks the scope %s", strings.Join(scopes.GetNames(), " or "))
}

// requireClusterScope also refuses a token for one tenant.
func (c *caller) requireClusterScope(scopes auth.Scopes) *fairlogv1.Failure {
	if c.TenantID != 0 {
		return fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "token is for one tenant, and this request needs a token for all tenants")
	}
	if c.HasScope(scopes) { // An operator does not wait behind the connections that it may have to end.
		c.attributeWork(c.account, callAllowance, 0)
	}
	return c.requireScope(scopes)
}

// lookUpTenant finds and authorizes a tenant in this node's metadata, which may be stale.
// tenantID is 0 or must match. For a token of one tenant, the result does not depend on whether
// another tenant exists.
func (s *Server) lookUpTenant(c *caller, name string, tenantID uint64) (*metadatapb.Tenant, *fairlogv1.Failure) {
	if name == "" {
		return nil, newInvalidArgument("tenant is empty")
	}
	if failure := s.options.CheckDivergence(); failure != nil {
		return nil, failure
	}
	var tenant *metadatapb.Tenant
	if c.TenantID == 0 {
		tenant = s.metadata.GetTenantByName(name)
	} else if tenant = s.metadata.GetTenant(c.TenantID); tenant == nil {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the token's tenant, with tenant_id %d, does not exist", c.TenantID)
	} else if tenant.Name != name {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "token is for tenant %q, not for %.128q", tenant.Name, name)
	}
	if tenant == nil {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant %.128q does not exist", name)
	}
	if tenantID != 0 && tenantID != tenant.Id {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant %q has tenant_id %d, not %d", name, tenant.Id, tenantID)
	}
	return tenant, nil
}

// authorizeTenant is lookUpTenant with a scope check, and makes the tenant pay for the call.
// It updates the metadata before it reports TENANT_NOT_FOUND.
func (s *Server) authorizeTenant(ctx context.Context, scopes auth.Scopes, name string, tenantID uint64) (*metadatapb.Tenant, *fairlogv1.Failure) {
	c := getCaller(ctx)
	if failure := c.requireScope(scopes); failure != nil {
		return nil, failure
	}
	tenant, failure := s.lookUpTenant(c, name, tenantID)
	if isTenantMissing(failure) {
		if failure = s.syncMetadata(ctx); failure == nil {
			tenant, failure = s.lookUpTenant(c, name, tenantID)
		}
	}
	if isTenantMissing(failure) {
		c.awaitMissingTenantWork(ctx, tenantlimit.Calls, 1, tenantlimit.CallWork)
	}
	if failure != nil {
		return nil, failure
	}
	if failure = s.chargeTenant(ctx, tenant.Id); failure != nil {
		return nil, failure
	}
	return tenant, s.checkToken(c)
}

func isTenantMissing(failure *fairlogv1.Failure) bool {
	return failure.GetReason() == fairlogv1.Reason_TENANT_NOT_FOUND
}

// syncMetadata brings this node's metadata up to date, and checks the call's token against it.
// Its failure is always a refusal.
func (s *Server) syncMetadata(ctx context.Context) *fairlogv1.Failure {
	failure := s.runEngine(ctx, s.engine.SyncMetadata)
	if failure != nil {
		failure = newUnavailable("node %d could not update its metadata: %s", s.options.NodeID, failure.Message)
	}
	return cmp.Or(s.checkCallToken(ctx), failure)
}

// awaitCurrentMetadata repeats syncMetadata for up to metadataWaitTimeout.
func (s *Server) awaitCurrentMetadata(ctx context.Context) *fairlogv1.Failure {
	timeout := metadataWaitTimeout
	if deadline, ok := ctx.Deadline(); ok { // The refusal must reach the client before its deadline.
		timeout = min(timeout, time.Until(deadline)/10*9)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for failure := s.syncMetadata(ctx); ; {
		if failure.GetReason() != fairlogv1.Reason_UNAVAILABLE {
			return failure
		}
		select {
		case <-time.After(metadataRetryDelay):
		case <-s.stopping.Done():
			return failure
		case <-ctx.Done():
			return failure
		}
		if next := s.syncMetadata(ctx); next == nil || ctx.Err() == nil { // A timeout would hide the cause.
			failure = next
		}
	}
}
