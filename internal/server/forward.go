package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// remoteWatchTimeout limits how long a forwarded Tail waits at a leader that has gone silent.
const remoteWatchTimeout = 2 * time.Second

// maxResponseMargin limits the part of a deadline that a forwarded request leaves for its response.
const maxResponseMargin = 500 * time.Millisecond

// peerClient calls other nodes with this node's credential. The calls have been
// authorized here. The receiver checks the client's token for a revocation, and never forwards them again.
type peerClient struct {
	config    sdk.Config
	metadata  *metadata.State
	nodeID    uint32
	clusterID string

	tailReadSlots leaderSlots // Only those of Server.peers are used.

	mutex  sync.Mutex
	client *sdk.Client // Created on first use, because an added node starts without metadata.
	closed bool
}

func newPeerClient(options Options) *peerClient {
	return &peerClient{metadata: options.Metadata, nodeID: options.NodeID, clusterID: formatClusterID(options.Keys), config: sdk.Config{
		GetToken: auth.NewNodeTokenSource(options.Keys, options.NodeID), TLS: options.ClientTLS,
		Retry: sdk.RetryPolicy{Attempts: 1, IgnoreRetryAfter: true},
		// HTTPS_PROXY is meant for the bucket. Peer connections and append streams do not use it either.
		DialOptions: []grpc.DialOption{grpc.WithNoProxy()},
	}}
}

// clone returns a client with its own connections.
func (p *peerClient) clone() *peerClient {
	return &peerClient{config: p.config, metadata: p.metadata, nodeID: p.nodeID, clusterID: p.clusterID}
}

func (p *peerClient) getClient() (*sdk.Client, *fairlogv1.Failure) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		return nil, newUnavailable("the node is stopping")
	}
	if p.client == nil {
		config := p.config
		for _, node := range getMemberNodes(p.metadata) {
			index := len(config.Endpoints)
			if node.Id == p.nodeID {
				index = 0
			}
			config.Endpoints = slices.Insert(config.Endpoints, index, node.GrpcAddress)
		}
		created, err := sdk.NewForwarder(config, p.clusterID)
		if err != nil {
			return nil, newUnavailable("the node cannot reach the cluster yet: %v", err)
		}
		p.client = created
	}
	return p.client, nil
}

// getCachedLeader returns the node to which the next call of tenant would go, or 0.
func (p *peerClient) getCachedLeader(tenant string) uint32 {
	core, failure := p.getClient()
	if failure != nil {
		return 0
	}
	return core.GetCachedLeader(tenant)
}

func (p *peerClient) connectNode(ctx context.Context, nodeID uint32) (grpc.ClientConnInterface, *fairlogv1.Failure) {
	core, failure := p.getClient()
	if failure != nil {
		return nil, failure
	}
	if node := p.metadata.GetNode(nodeID); node != nil {
		core.SetNodeAddress(nodeID, node.GrpcAddress)
	}
	connection, err := core.ConnectNode(ctx, nodeID)
	if err != nil {
		return nil, newUnavailable("connect to node %d: %v", nodeID, err)
	}
	core.ProbeConnection(nodeID)
	return connection, nil
}

func (p *peerClient) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed = true; p.client != nil {
		_ = p.client.Close()
	}
}

// getMemberNodes returns the nodes that have not been removed.
func getMemberNodes(state *metadata.State) []*metadatapb.Node {
	return slices.DeleteFunc(slices.Clone(state.GetNodes()), func(node *metadatapb.Node) bool {
		return node.Lifecycle == metadatapb.Node_REMOVED
	})
}

// shouldForward reports whether a request that failed here goes on to the leader.
func shouldForward(ctx context.Context, failure *fairlogv1.Failure) bool {
	return isMisrouted(failure) && getCaller(ctx).mayForward && ctx.Err() == nil
}

// forwardRequest calls one of the Forward methods.
func forwardRequest[Request, Response any](
	ctx context.Context, s *Server, method func(*sdk.Client, context.Context, Request) (*Response, error), request Request,
) (*Response, *fairlogv1.Failure) {
	return forwardThrough(ctx, s, s.peers, method, request, false)
}

func forwardThrough[Request, Response any](
	ctx context.Context, s *Server, peers *peerClient,
	method func(*sdk.Client, context.Context, Request) (*Response, error), request Request, isSingleAttempt bool,
) (*Response, *fairlogv1.Failure) {
	core, failure := peers.getClient()
	if failure = cmp.Or(s.checkMembership(s.options.NodeID), failure); failure != nil {
		return nil, failure
	}
	s.counters.forwardedRequests.Inc()
	// The attempts end before the deadline, so that a refusal still reaches a gRPC client.
	attemptContext := ctx
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline {
		var cancel context.CancelFunc
		deadline = deadline.Add(-min(time.Until(deadline)/10, maxResponseMargin))
		attemptContext, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	for {
		startTime := time.Now()
		response, err := method(core, attemptContext, request)
		failure := sdk.GetFailure(err)
		// Only a client that is closed returns at once.
		mayRepeat := !isSingleAttempt && hasDeadline && ctx.Err() == nil && min(time.Until(deadline), time.Since(startTime)) >= unavailableRetryDelay
		if _, isRead := any(request).(*fairlogv1.ReadRequest); isRead && mayRepeat && failure.GetReason() == fairlogv1.Reason_TIMEOUT {
			continue // It has no effect, and can wait at the leader for longer than an attempt.
		}
		if !isMisrouted(failure) || failure.Outcome != fairlogv1.Outcome_NOT_STORED || failure == sdk.LeaderUnknown {
			return response, s.convertRemoteFailure(ctx, failure)
		}
		if !mayRepeat { // The attempt has ended without a leader.
			return nil, failure.CloneVT().WithRetryAfter(max(failure.RetryAfter.AsDuration(), unavailableRetryDelay))
		}
	}
}

// convertLocalFailure returns the failure for the client of a request that this node's engine has refused. The
// name may have been resolved from stale metadata, so TENANT_NOT_FOUND is final only if no tenant has it now.
func (s *Server) convertLocalFailure(ctx context.Context, name string, failure *fairlogv1.Failure) *fairlogv1.Failure {
	c := getCaller(ctx)
	if !isTenantMissing(failure) || failure.Outcome != fairlogv1.Outcome_NOT_STORED || c.NodeID != 0 || c.TenantID != 0 {
		return failure
	}
	if syncFailure := s.syncMetadata(ctx); syncFailure != nil || s.metadata.GetTenantByName(name) == nil {
		return cmp.Or(syncFailure, failure)
	}
	return newUnavailable("tenant %q was created again while node %d served the request", name, s.options.NodeID)
}

// isAddressedByName reports whether a request of c with tenantID is for whichever tenant has its name.
func (c *caller) isAddressedByName(tenantID uint64) bool {
	return tenantID == 0 && c.TenantID == 0 && c.NodeID == 0
}

// convertStaleNameFailure is convertLocalFailure for a stream's request by name, and does not wait.
// The retry resolves the name again.
func convertStaleNameFailure(failure *fairlogv1.Failure) *fairlogv1.Failure {
	if isTenantMissing(failure) && failure.Outcome == fairlogv1.Outcome_NOT_STORED {
		return newUnavailable("the tenant was deleted during the request, and another may have its name")
	}
	return failure
}

// convertRemoteFailure learns from the failure of a forwarded request, and returns the one for the client.
func (s *Server) convertRemoteFailure(ctx context.Context, failure *fairlogv1.Failure) *fairlogv1.Failure {
	s.recordRemoteRevocation(ctx, failure)
	failure = s.convertCredentialFailure(ctx, failure)
	if isTenantMissing(failure) && failure.Outcome == fairlogv1.Outcome_NOT_STORED {
		// This node resolved the name from stale metadata, and another tenant may have it now.
		return cmp.Or(s.syncMetadata(ctx), newUnavailable("node %d had stale metadata: %s", s.options.NodeID, failure.Message))
	}
	return failure
}

// callLeader calls the hinted leader of a group and then its replicas, until one of them leads it.
func (s *Server) callLeader(ctx context.Context, groupID, leaderHint uint32, call func(nodeID uint32, connection grpc.ClientConnInterface) error) *fairlogv1.Failure {
	candidates := []uint32{leaderHint}
	for _, replicaID := range s.metadata.GetGroup(groupID).GetMemberReplicas() {
		candidates = append(candidates, metadata.GetNodeID(replicaID))
	}
	tried := map[uint32]bool{0: true}
	for len(candidates) > 0 && ctx.Err() == nil {
		nodeID := candidates[0]
		if candidates = candidates[1:]; tried[nodeID] {
			continue
		}
		tried[nodeID] = true
		connection, failure := s.peers.connectNode(ctx, nodeID)
		if failure == nil {
			err := call(nodeID, connection)
			if failure = sdk.GetFailure(err); status.Code(err) == codes.Canceled && ctx.Err() == nil {
				failure = fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "the connection to node %d has been replaced", nodeID)
			}
			s.recordRemoteRevocation(ctx, failure)
			failure = s.convertCredentialFailure(ctx, failure)
		}
		if !isMisrouted(failure) {
			return failure
		}
		candidates = slices.Insert(candidates, 0, failure.LeaderNodeId)
	}
	return newUnavailable("no leader of group %d could be reached", groupID)
}

// watchRemoteTenant waits at the tenant's leader, for a position that has no relay. It returns when a read at position
// would return records or fail for good, when ctx ends, or when the leader has no room for the watch.
// No records travel, so a client that does not read holds no memory in the connection between the nodes.
// With awaitsLeader, it instead returns once a leader answers, and outlasts silent nodes.
func (s *Server) watchRemoteTenant(ctx context.Context, position *fairlogv1.TailPosition, awaitsLeader bool) (isRefused bool) {
	if awaitsLeader {
		position.Offset = math.MaxUint64 // No log ends there, so a leader answers at once.
	}
	ctx = grpcmetadata.AppendToOutgoingContext(ctx, watchOnlyHeader, "1")
	watchNode := func(_ uint32, connection grpc.ClientConnInterface) error {
		watchContext, cancel := context.WithTimeout(ctx, remoteWatchTimeout)
		defer cancel()
		stream, err := fairlogv1.NewLogServiceClient(connection).Tail(watchContext, &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{position}})
		if err == nil {
			_, err = stream.Recv()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if awaitsLeader && sdk.GetFailure(err).GetReason() == fairlogv1.Reason_TIMEOUT {
			return sdk.NewError(newUnavailable("the node has not answered within %v", remoteWatchTimeout))
		}
		return err
	}
	for ctx.Err() == nil {
		tenant := s.metadata.GetTenant(position.TenantId)
		if tenant == nil {
			return false
		}
		groupID := metadata.GetServingGroupID(tenant)
		leaders, _ := s.getLeaders(ctx, []uint32{groupID})
		failure := s.callLeader(ctx, groupID, leaders[groupID], watchNode)
		if failure == nil || failure.Reason == fairlogv1.Reason_THROTTLED {
			return failure != nil
		}
		if failure.Reason != fairlogv1.Reason_TIMEOUT {
			time.Sleep(unavailableRetryDelay)
		}
		// After a timeout, the read finds out whether the leader is idle or has been replaced.
		if !isMisrouted(failure) {
			return false
		}
	}
	return false
}

// getLeaders returns the leaders that this node knows, by group.
func (s *Server) getLeaders(ctx context.Context, groupIDs []uint32) (map[uint32]uint32, *fairlogv1.Failure) {
	groupIDsByInbox := map[*tenantlimit.Inbox][]uint32{}
	for _, groupID := range groupIDs {
		inbox := s.limiter.FindGroupInbox(groupID)
		groupIDsByInbox[inbox] = append(groupIDsByInbox[inbox], groupID)
	}
	leaders := make(map[uint32]uint32, len(groupIDs))
	for inbox, shardGroupIDs := range groupIDsByInbox {
		if failure := s.runShard(ctx, inbox, func(shard nodeapi.Shard, done func(*fairlogv1.Failure)) {
			for _, groupID := range shardGroupIDs {
				leaders[groupID] = shard.GetLeader(groupID)
			}
			done(nil)
		}); failure != nil {
			return nil, failure
		}
	}
	return leaders, nil
}
