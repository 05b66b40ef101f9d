package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// keyUseTimeout is the time after the last use of its tokens from which a key is retired without force.
const keyUseTimeout = time.Minute

func (s clusterService) ListClusterKeys(ctx context.Context, _ *fairlogv1.ListClusterKeysRequest) (*fairlogv1.ListClusterKeysResponse, error) {
	if failure := requireAdmin(ctx, "list_keys", ""); failure != nil {
		return nil, newStatusError(failure)
	}
	view, failure := s.collectView(ctx)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	response := &fairlogv1.ListClusterKeysResponse{Keys: view.listKeys(s.options.NodeID)}
	for _, node := range view.nodes {
		if len(view.reports[node.Id].GetKeys()) == 0 {
			response.SilentNodeIds = append(response.SilentNodeIds, node.Id)
		}
	}
	return response, nil
}

func (s clusterService) ActivateClusterKey(ctx context.Context, request *fairlogv1.ChangeClusterKeyRequest) (*fairlogv1.ChangeClusterKeyResponse, error) {
	change := new(metadatapb.ChangeKey)
	return s.changeKey(ctx, request, change, &metadatapb.Command{Operation: &metadatapb.Command_ActivateKey{ActivateKey: change}}, s.checkActivation)
}

func (s clusterService) RetireClusterKey(ctx context.Context, request *fairlogv1.ChangeClusterKeyRequest) (*fairlogv1.ChangeClusterKeyResponse, error) {
	change := new(metadatapb.ChangeKey)
	return s.changeKey(ctx, request, change, &metadatapb.Command{Operation: &metadatapb.Command_RetireKey{RetireKey: change}}, s.checkRetirement)
}

// changeKey sets change, which is part of command, and commits that unless check refuses it.
func (s *Server) changeKey(
	ctx context.Context, request *fairlogv1.ChangeClusterKeyRequest, change *metadatapb.ChangeKey, command *metadatapb.Command,
	check func(context.Context, clusterkey.ID, *fairlogv1.ChangeClusterKeyRequest) *fairlogv1.Failure,
) (*fairlogv1.ChangeClusterKeyResponse, error) {
	operation, _ := nameCommand(command)
	if failure := requireAdmin(ctx, operation, ""); failure != nil {
		return nil, newStatusError(failure)
	}
	keyID, err := clusterkey.ParseID(request.KeyId)
	if err != nil {
		return nil, newStatusError(newInvalidArgument("%v", err))
	}
	change.KeyId = uint64(keyID)
	failure := cmp.Or(s.awaitCurrentMetadata(ctx), s.metadata.CheckFormatVersion(metadata.FormatVersion5, metadata.KeyRotationFeature))
	if failure == nil {
		failure = check(ctx, keyID, request)
	}
	if failure != nil {
		s.writeAudit(ctx, s.describeRequest(operation, change), failure)
	} else {
		failure = s.proposeCommand(ctx, command)
	}
	if failure != nil {
		return nil, newStatusError(failure)
	}
	// A node answers this request once it has saved the current metadata, whatever the token ID.
	unconfirmedIDs := s.spreadRevocation(ctx, new(fairlogv1.RevokeTokenRequest))
	isDown := func(nodeID uint32) bool { return slices.Contains(request.DownNodeIds, nodeID) }
	return &fairlogv1.ChangeClusterKeyResponse{UnconfirmedNodeIds: slices.DeleteFunc(unconfirmedIDs, isDown)}, nil
}

func newPreconditionFailure(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, format, arguments...)
}

func (s *Server) checkActivation(ctx context.Context, keyID clusterkey.ID, request *fairlogv1.ChangeClusterKeyRequest) *fairlogv1.Failure {
	ring := s.options.Keys.GetRing()
	switch {
	case ring.IsRetired(keyID):
		return newPreconditionFailure("key %s is retired: run 'fairlog key add' for a new one", keyID)
	case ring.IsAccepted(keyID) && ring.IsSuperseded(keyID):
		return newPreconditionFailure("key %s is older than the active key %s: run 'fairlog key add' for a new one", keyID, ring.GetActiveKey().GetID())
	}
	view, failure := s.collectKeyView(ctx, request.DownNodeIds)
	if failure != nil {
		return failure
	}
	if nodeIDs := view.listNodesWithoutKey(keyID, keyAdded, keyActive); len(nodeIDs) > 0 {
		return newPreconditionFailure("key %s is missing on nodes %v: check the ID, and copy the file from 'fairlog key add' to them", keyID, nodeIDs)
	}
	if callerKeyID := getCaller(ctx).KeyID; callerKeyID != keyID {
		return newPreconditionFailure("the activation of key %s needs a token of that key, and this one has key %s: %s", keyID, callerKeyID, offlineTokenAdvice)
	}
	return nil
}

func (s *Server) checkRetirement(ctx context.Context, keyID clusterkey.ID, request *fairlogv1.ChangeClusterKeyRequest) *fairlogv1.Failure {
	ring, callerKeyID := s.options.Keys.GetRing(), getCaller(ctx).KeyID
	activeID := ring.GetActiveKey().GetID()
	switch {
	case slices.Contains(s.metadata.GetKeyStates().GetRetiredIds(), uint64(keyID)):
		return nil
	case keyID == activeID:
		return newPreconditionFailure("key %s is active: run 'fairlog key activate' for a newer key first", keyID)
	case keyID == callerKeyID || ring.IsSuperseded(callerKeyID):
		return newPreconditionFailure("this token has key %s, and the retirement needs one of the active key %s: %s", callerKeyID, activeID, offlineTokenAdvice)
	}
	view, failure := s.collectKeyView(ctx, request.DownNodeIds)
	if failure != nil {
		return failure
	}
	if nodeIDs := view.listNodesWithoutKey(activeID, keyActive); len(nodeIDs) > 0 {
		return newPreconditionFailure("nodes %v do not use key %s yet, and would be cut off: repeat 'fairlog key activate %[2]s'", nodeIDs, activeID)
	}
	key := findKey(view.listKeys(s.options.NodeID), keyID.String())
	if key == nil && !ring.HasRetired(keyID) {
		return fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "no node has key %s: see 'fairlog key list'", keyID)
	}
	if request.Force || ring.IsSuspended(keyID) { // A suspended key has no client that its retirement could end.
		return nil
	}
	if idleTime := s.options.GetClusterTime().Sub(key.GetLastUseTime().AsTime()); idleTime < keyUseTimeout {
		return newPreconditionFailure("token %s of key %s was used %v ago: give its client a new token and wait %v, or end it now with --force",
			key.GetLastTokenId(), keyID, max(idleTime, 0).Round(time.Second), keyUseTimeout)
	}
	return nil
}

// collectKeyView fails unless each node is down and in downNodeIDs, or reports a usable key file.
func (s *Server) collectKeyView(ctx context.Context, downNodeIDs []uint32) (*clusterView, *fairlogv1.Failure) {
	view, failure := s.collectConfirmedView(ctx)
	if failure != nil {
		return nil, failure
	}
	var silentIDs []uint32
	for _, node := range view.nodes {
		switch report := view.reports[node.Id]; {
		case report.GetKeyFileError() != "":
			return nil, newPreconditionFailure("node %d could not start again: %s", node.Id, report.KeyFileError)
		case report != nil:
		case view.isHeardByPeers(node.Id):
			return nil, newUnavailable("node %d is running, but has not reported its keys to node %d: %s",
				node.Id, s.options.NodeID, view.failures[node.Id].GetMessage())
		case !slices.Contains(downNodeIDs, node.Id):
			silentIDs = append(silentIDs, node.Id)
		}
	}
	if len(silentIDs) > 0 {
		return nil, newPreconditionFailure("nodes %v do not answer, and could be cut off: start them, "+
			"or name them in --down-nodes and give them the current key file before they start", silentIDs)
	}
	return view, nil
}
