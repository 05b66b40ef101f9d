package server

import (
	"context"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const (
	offlineTokenAdvice  = "sign one with 'fairlog token create --all-tenants --scopes admin --cluster-key-file FILE'"
	keySuspensionAdvice = "an operator must repeat the last 'fairlog key activate' and 'fairlog key retire', if any, and then run 'fairlog token accept-earlier'"
)

// checkKey refuses a token whose key this node no longer accepts.
func (s *Server) checkKey(claims *auth.Claims) *fairlogv1.Failure {
	switch ring := s.options.Keys.GetRing(); {
	case ring.IsAccepted(claims.KeyID):
		return nil
	case !ring.IsRetired(claims.KeyID) && !ring.IsSuspended(claims.KeyID):
		return s.refuseUnknownKey(&auth.UnknownKeyError{KeyID: claims.KeyID})
	case claims.NodeID != 0: // This reason makes its SDK repeat the call with its new token.
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "the token's key %s is retired or suspended", claims.KeyID)
	case ring.IsSuspended(claims.KeyID):
		return newUnavailable("key %s is suspended, because a recovery may have lost its retirement: %s", claims.KeyID, keySuspensionAdvice)
	default:
		return s.refuseRetiredKey(claims.TokenID, claims.KeyID)
	}
}

// checkForwardedToken is the part of checkClaims that a node repeats for another, whose metadata may be stale.
func (s *Server) checkForwardedToken(tokenID string, keyID clusterkey.ID) *fairlogv1.Failure {
	if keyID != 0 && s.options.Keys.GetRing().IsRetired(keyID) {
		return s.refuseRetiredKey(tokenID, keyID)
	}
	return s.checkTokenID(tokenID)
}

// checkRevocation is checkForwardedToken for a result of getTokenReference.
func (s *Server) checkRevocation(reference string) *fairlogv1.Failure {
	return s.checkForwardedToken(parseTokenReference(reference))
}

func (s *Server) isRotatingKeys() bool { return len(s.options.Keys.GetRing().ListKeys()) > 1 }

// refuseRetiredKey has the reasons and the message prefix of checkTokenID.
func (s *Server) refuseRetiredKey(tokenID string, keyID clusterkey.ID) *fairlogv1.Failure {
	if s.options.HasUnsavedRevocation() {
		return newUnavailable("%s with its key %s, and node %d is saving that", describeRevocation(tokenID), keyID, s.options.NodeID)
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "%s, because its key %s is retired", describeRevocation(tokenID), keyID)
}

// refuseUnknownKey lets the client use another node, because this one can have an old key file.
func (s *Server) refuseUnknownKey(err *auth.UnknownKeyError) *fairlogv1.Failure {
	return newUnavailable("node %d: %v", s.options.NodeID, err)
}

// convertCredentialFailure lets the client use another node if the refused credential is this node's, which has missed a rotation.
func (s *Server) convertCredentialFailure(ctx context.Context, failure *fairlogv1.Failure) *fairlogv1.Failure {
	if failure.GetReason() != fairlogv1.Reason_UNAUTHENTICATED || isClientTokenRevoked(ctx, failure) {
		return failure
	}
	converted := newUnavailable("another node refused the credential of node %d: %s", s.options.NodeID, failure.Message)
	converted.Outcome = failure.Outcome
	return converted
}

// getSigningKey returns the key of a token for the caller of ctx. A superseded key must not lead to a token that outlasts its retirement.
func (s *Server) getSigningKey(ctx context.Context) (clusterkey.Key, *fairlogv1.Failure) {
	ring, callerKeyID := s.options.Keys.GetRing(), getCaller(ctx).KeyID
	key := ring.GetActiveKey()
	if ring.IsSuperseded(callerKeyID) {
		return key, fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED,
			"this token has the superseded key %s, and only one of the active key %s can create tokens: %s", callerKeyID, key.GetID(), offlineTokenAdvice)
	}
	return key, nil
}

// listDoubtfulKeys returns the keys whose retirement a recovery of the metadata group can lose: all but the newest.
// It fails unless the caller of ctx and each node in view have the newest, because no other key is accepted afterwards.
func (s *Server) listDoubtfulKeys(ctx context.Context, view *clusterView) (keyIDs []uint64, _ *fairlogv1.Failure) {
	ring := s.options.Keys.GetRing()
	for _, key := range ring.ListKeys() {
		if !ring.IsRetired(key.GetID()) {
			keyIDs = append(keyIDs, uint64(key.GetID()))
		}
	}
	if len(keyIDs) < 2 {
		return nil, nil
	}
	const refusal = "the recovery can lose a key's retirement, so only key %s stays valid, "
	newestID := clusterkey.ID(keyIDs[len(keyIDs)-1])
	if callerKeyID := getCaller(ctx).getClientKeyID(); callerKeyID != newestID {
		return nil, newPreconditionFailure(refusal+"and this token has key %s: copy the current key file to the running nodes, and %s",
			newestID, callerKeyID, offlineTokenAdvice)
	}
	if nodeIDs := view.listNodesWithoutKey(newestID, keyAdded, keyActive); len(nodeIDs) > 0 {
		return nil, newPreconditionFailure(refusal+"and nodes %v lack it: copy the current key file to them", newestID, nodeIDs)
	}
	return keyIDs[:len(keyIDs)-1], nil
}

func (s *Server) listSuspendedKeyProblems() (problems problemList) {
	ring := s.options.Keys.GetRing()
	for _, key := range ring.ListKeys() {
		if ring.IsSuspended(key.GetID()) {
			problems.add("key_suspended", severityCritical,
				"A recovery of group 0 may have lost the retirement of key %s, so its tokens and peers are refused: %s.", key.GetID(), keySuspensionAdvice)
		}
	}
	return problems
}

// checkArchivedRetirements refuses to restore an archive into a cluster that accepts one of its retired keys.
func (s *Server) checkArchivedRetirements(retiredKeyIDs []uint64) *fairlogv1.Failure {
	for _, key := range s.options.Keys.GetRing().ListAcceptedKeys() {
		if slices.Contains(retiredKeyIDs, uint64(key.GetID())) {
			return newPreconditionFailure("this cluster accepts key %s, which the archived cluster has retired: "+
				"retire it here too, or create the cluster with the current key file or a new one", key.GetID())
		}
	}
	return nil
}
