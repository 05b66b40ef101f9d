package server

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

const (
	// revocationSaveTimeout limits how long RevokeToken waits for one node.
	revocationSaveTimeout      = 2 * time.Second
	revocationSavePollInterval = 5 * time.Millisecond

	suspensionAdvice = "an operator must repeat the last revocations, holds and retention changes, and then run 'fairlog token accept-earlier'"
)

func describeRevocation(tokenID string) string { return fmt.Sprintf("token %s is revoked", tokenID) }

// checkTokenID returns UNAUTHENTICATED only for a revocation that survives a restart, and until then UNAVAILABLE.
func (s *Server) checkTokenID(tokenID string) *fairlogv1.Failure {
	if !s.metadata.IsTokenRevoked(tokenID) {
		if _, isReported := s.reportedRevocations.Load(tokenID); !isReported {
			return nil
		}
	} else if s.options.HasUnsavedRevocation() {
		return newUnavailable("%s, and node %d is saving its revocations", describeRevocation(tokenID), s.options.NodeID)
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "%s", describeRevocation(tokenID))
}

// newTokenSuspension covers every existing token but that of the call of ctx.
func (s *Server) newTokenSuspension(ctx context.Context) *metadatapb.TokenSuspension {
	return &metadatapb.TokenSuspension{IssuedBefore: s.options.GetClusterTime().Unix(), ExemptTokenId: getCaller(ctx).getClientTokenID()}
}

// checkSuspension refuses a token whose revocation a recovery or a restore may have lost. Its client can retry until an operator accepts it.
func (s *Server) checkSuspension(claims *auth.Claims) *fairlogv1.Failure {
	if claims.NodeID != 0 || !s.metadata.IsTokenSuspended(claims.TokenID, claims.IssueTime, s.options.GetClusterTime) {
		return nil
	}
	s.lastSuspendedToken.Store(claims)
	return newUnavailable("token %s is suspended, because a recovery or a restore may have lost its revocation: %s", claims.TokenID, suspensionAdvice)
}

func (s *Server) listSuspensionProblems() (problems problemList) {
	problems = s.listSuspendedKeyProblems()
	if claims := s.lastSuspendedToken.Load(); claims != nil && s.metadata.IsTokenSuspended(claims.TokenID, claims.IssueTime, s.options.GetClusterTime) {
		problems.add("tokens_suspended", severityCritical, "Clients are refused whose tokens are older than a recovery of group 0 or a restore: %s.", suspensionAdvice)
	}
	if s.metadata.HasSuspendedTokens() {
		problems.add("retention_suspended", severityWarning, "No record or key has expired since a recovery of group 0 or a restore: %s.", suspensionAdvice)
	} else if s.metadata.HasTokenSuspension() {
		problems.add("retention_suspended", severityWarning, "The records and keys of restored tenants do not expire, and their appends stop before a disk is low on space: "+
			"an operator must repeat the last holds and retention changes, and then run 'fairlog token accept-earlier'.")
	}
	return problems
}

// recordRemoteRevocation remembers the token of the call of ctx if failure, which another node returned, reports its revocation.
func (s *Server) recordRemoteRevocation(ctx context.Context, failure *fairlogv1.Failure) {
	if isClientTokenRevoked(ctx, failure) {
		s.reportedRevocations.Store(getCaller(ctx).getClientTokenID(), struct{}{})
	}
}

func isClientTokenRevoked(ctx context.Context, failure *fairlogv1.Failure) bool {
	c, ok := ctx.Value(callerKey{}).(*caller)
	return ok && failure != nil && strings.HasPrefix(failure.Message, describeRevocation(c.getClientTokenID()))
}

// awaitSavedRevocations waits until this node has saved the revocations of its metadata. It fails if ctx ends first.
func (s *Server) awaitSavedRevocations(ctx context.Context) *fairlogv1.Failure {
	for s.options.HasUnsavedRevocation() {
		if ctx.Err() != nil {
			return newUnavailable("node %d is still saving its revocations", s.options.NodeID)
		}
		time.Sleep(revocationSavePollInterval)
	}
	return nil
}

// spreadRevocation asks each node to save a committed revocation, and returns those that have not confirmed it in time.
// They fetch it once they reach a peer.
func (s *Server) spreadRevocation(ctx context.Context, request *fairlogv1.RevokeTokenRequest) (unconfirmedNodeIDs []uint32) {
	// The calls do not name the caller's token, which may be the revoked one.
	spreadContext, cancel := context.WithTimeout(context.Background(), revocationSaveTimeout)
	defer cancel()
	if deadline, ok := ctx.Deadline(); ok {
		defer time.AfterFunc(time.Until(deadline)/2, cancel).Stop()
	}
	nodes := s.listRegisteredNodes()
	isConfirmed := make([]bool, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { isConfirmed[index] = s.confirmRevocation(spreadContext, node.Id, request) })
	}
	calls.Wait()
	for index, node := range nodes {
		if !isConfirmed[index] {
			unconfirmedNodeIDs = append(unconfirmedNodeIDs, node.Id)
		}
	}
	return unconfirmedNodeIDs
}

func (s *Server) confirmRevocation(ctx context.Context, nodeID uint32, request *fairlogv1.RevokeTokenRequest) bool {
	if nodeID == s.options.NodeID {
		return s.awaitSavedRevocations(ctx) == nil
	}
	connection, failure := s.peers.connectNode(ctx, nodeID)
	if failure != nil {
		return false
	}
	_, err := fairlogv1.NewClusterServiceClient(connection).RevokeToken(ctx, request)
	return err == nil
}
