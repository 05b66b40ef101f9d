package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/usagehistory"
)

const (
	// usageCallTimeout limits a call to one node's history. A query makes two rounds of calls within defaultTimeout,
	// and a third if a file is unreadable.
	usageCallTimeout = 4 * time.Second
	// usageQueryPauseFactor lets a tenant's queries at one node run for a tenth of the time.
	usageQueryPauseFactor = 9
)

func (s clusterService) GetUsageHistory(
	ctx context.Context, request *fairlogv1.GetUsageHistoryRequest,
) (*fairlogv1.GetUsageHistoryResponse, error) {
	c := getCaller(ctx)
	tenantID := c.TenantID
	if request.Tenant != "" {
		tenant, failure := s.authorizeTenant(ctx, auth.AllScopes|auth.ScopeConsume, request.Tenant, 0)
		if failure == nil && c.TenantID == 0 { // A tenant's token names the ID itself.
			tenant, failure = s.confirmTenantName(ctx, request.Tenant)
		}
		if failure != nil {
			return nil, newStatusError(failure)
		}
		tenantID = tenant.Id
	}
	query, err := usagehistory.NewQuery(request, tenantID, s.options.GetClusterTime())
	if err != nil {
		return nil, newStatusError(newInvalidArgument("%v", err))
	}
	if c.TenantID != 0 {
		release, failure := s.usageQueries.acquireTurn(ctx, c.TenantID)
		if failure != nil {
			return nil, newStatusError(failure)
		}
		defer release()
	}
	var nodeIDs []uint32
	for _, node := range s.listRegisteredNodes() {
		nodeIDs = append(nodeIDs, node.Id)
	}
	if len(nodeIDs) == 0 {
		return nil, newStatusError(newUnavailable("node %d has not received the cluster's metadata yet", s.options.NodeID))
	}
	response := query.CollectPage(ctx, nodeIDs, s.readNodeUsage)
	// A row without a name reports a deleted tenant, so this node must know every ID.
	if slices.ContainsFunc(response.Rows, func(row *fairlogv1.UsageRow) bool { return row.TenantId >= s.metadata.GetNextID() }) {
		if failure := s.awaitCurrentMetadata(ctx); failure != nil {
			return nil, newStatusError(failure)
		}
	}
	for _, row := range response.Rows {
		row.Tenant = s.metadata.GetTenant(row.TenantId).GetName()
	}
	return response, nil
}

// confirmTenantName returns the tenant that has name now. Without a metadata quorum, it fails only if another node
// knows another tenant of that name. IDs do not tell which is later, because a restored tenant can keep its ID.
func (s *Server) confirmTenantName(ctx context.Context, name string) (*metadatapb.Tenant, *fairlogv1.Failure) {
	ctx, cancelHalf := withHalfOfDeadline(ctx)
	defer cancelHalf()
	isCurrent := s.syncMetadata(ctx) == nil
	tenant, failure := s.lookUpTenant(getCaller(ctx), name, 0)
	if failure != nil || isCurrent {
		return tenant, failure
	}
	ctx, cancel := context.WithTimeout(ctx, fanOutTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var isReused atomic.Bool
	for _, node := range s.listRegisteredNodes() {
		calls.Go(func() {
			if connection, failure := s.peers.connectNode(ctx, node.Id); failure == nil {
				request := &fairlogv1.GetRoutesRequest{Tenants: []string{name}, LocalOnly: true}
				response, err := fairlogv1.NewClusterServiceClient(connection).GetRoutes(ctx, request)
				if err == nil && len(response.Routes) > 0 && response.Routes[0].TenantId != tenant.Id {
					isReused.Store(true)
				}
			}
		})
	}
	if calls.Wait(); isReused.Load() {
		return nil, newUnavailable("node %d could not update its metadata, and another node has a different tenant_id for %q", s.options.NodeID, name)
	}
	return tenant, s.checkCallToken(ctx)
}

// usageQueryTable limits the work that a tenant's own tokens cause on all nodes. It is safe for concurrent use.
type usageQueryTable struct {
	turns sync.Map // By tenant ID: a channel that is closed when the tenant's next query may start.
}

// acquireTurn waits until the tenant's previous query has ended, and then for usageQueryPauseFactor times its duration.
func (t *usageQueryTable) acquireTurn(ctx context.Context, tenantID uint64) (release func(), failure *fairlogv1.Failure) {
	turn := make(chan struct{})
	for {
		previous, isTaken := t.turns.LoadOrStore(tenantID, turn)
		if !isTaken {
			break
		}
		select {
		case <-previous.(chan struct{}):
		case <-ctx.Done():
			return nil, newThrottled("the tenant has too many usage queries")
		}
	}
	startTime := time.Now()
	return func() {
		time.AfterFunc(min(usageQueryPauseFactor*time.Since(startTime), usageCallTimeout), func() {
			t.turns.Delete(tenantID)
			close(turn)
		})
	}, nil
}

func (s *Server) listRegisteredNodes() []*metadatapb.Node {
	return slices.DeleteFunc(getMemberNodes(s.metadata), func(node *metadatapb.Node) bool { return !metadata.IsRegistered(node) })
}

func (s *Server) readNodeUsage(
	ctx context.Context, nodeID uint32, request *fairlogv1.GetNodeUsageRequest,
) (*fairlogv1.GetNodeUsageResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	if nodeID == s.options.NodeID {
		return s.options.Usage.ReadRecords(ctx, request)
	}
	connection, failure := s.peers.connectNode(ctx, nodeID)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	return fairlogv1.NewClusterServiceClient(connection).GetNodeUsage(ctx, request)
}

func requireNode(ctx context.Context) *fairlogv1.Failure {
	if getCaller(ctx).NodeID == 0 {
		return fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "only nodes may call this method")
	}
	return nil
}

func (s clusterService) GetNodeUsage(
	ctx context.Context, request *fairlogv1.GetNodeUsageRequest,
) (*fairlogv1.GetNodeUsageResponse, error) {
	if failure := requireNode(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	return s.options.Usage.ReadRecords(ctx, request)
}

func (s clusterService) StoreUsageBlock(ctx context.Context, block *fairlogv1.UsageBlock) (*fairlogv1.Empty, error) {
	failure := requireNode(ctx)
	if failure == nil {
		s.options.Usage.AddCopy(block)
	}
	return answerEmpty(failure)
}

// SendUsageBlock implements usagehistory.Peers.
func (s *Server) SendUsageBlock(ctx context.Context, nodeID uint32, block *fairlogv1.UsageBlock) error {
	if !metadata.IsRegistered(s.metadata.GetNode(nodeID)) {
		return nil // The node was removed, so no retry can succeed.
	}
	ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	connection, failure := s.peers.connectNode(ctx, nodeID)
	if failure != nil {
		return newStatusError(failure)
	}
	_, err := fairlogv1.NewClusterServiceClient(connection).StoreUsageBlock(ctx, block)
	return err
}

// ChooseUsageCopyNode implements usagehistory.Peers. It returns the next node of a group that this node belongs to,
// because a group's replicas are in different zones.
func (s *Server) ChooseUsageCopyNode() uint32 {
	for _, group := range s.metadata.GetGroups() {
		nodeIDs := getNodeIDs(group.DesiredReplicas)
		if hasMember(group, s.options.NodeID) && len(nodeIDs) > 1 {
			index, _ := slices.BinarySearch(nodeIDs, s.options.NodeID+1)
			return nodeIDs[index%len(nodeIDs)]
		}
	}
	// A drained node belongs to no group when its last period ends.
	var copyNodeID uint32
	for _, node := range s.listRegisteredNodes() {
		if node.Id != s.options.NodeID && node.Lifecycle == metadatapb.Node_ACTIVE {
			if copyNodeID = node.Id; node.Zone != s.metadata.GetNode(s.options.NodeID).GetZone() {
				break
			}
		}
	}
	return copyNodeID
}
