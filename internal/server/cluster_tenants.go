package server

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

const (
	maxRouteCount = 10000
	maxPageSize   = 1000
	// routeWork is the processor time of one name in GetRoutes, with its refusal or its route.
	routeWork = time.Microsecond
)

// clusterService implements fairlogv1.ClusterServiceServer, for gRPC and HTTP.
type clusterService struct {
	fairlogv1.UnimplementedClusterServiceServer
	*Server
}

// requireAdmin refuses a caller that may not manage the cluster, and audits that. tenant may be empty.
func requireAdmin(ctx context.Context, operation, tenant string) *fairlogv1.Failure {
	c := getCaller(ctx)
	failure := c.requireClusterScope(auth.ScopeAdmin)
	c.server.auditDenial(ctx, operation, tenant, failure)
	return failure
}

// proposeCommand commits a command of an administrator.
func (s *Server) proposeCommand(ctx context.Context, command *metadatapb.Command) *fairlogv1.Failure {
	operation, tenantName := nameCommand(command)
	if failure := requireAdmin(ctx, operation, tenantName); failure != nil {
		return failure
	}
	if failure := cmp.Or(metadata.ValidateCommand(command), checkEncodable(command)); failure != nil {
		return failure
	}
	// The token may be revoked, and the audit log needs the current values.
	failure := s.awaitCurrentMetadata(ctx)
	// With the ID, a proposal that is delayed cannot delete a later tenant of the same name.
	if deletion := command.GetDeleteTenant(); failure == nil && deletion != nil && deletion.TenantId == 0 {
		var tenant *metadatapb.Tenant
		tenant, failure = s.lookUpTenant(getCaller(ctx), deletion.Name, 0)
		deletion.TenantId = tenant.GetId()
	}
	entries := s.describeCommand(command)
	command.Time, command.Entropy = s.options.GetClusterTime().UnixNano(), rand.Uint64()
	command.StoreCommitIndex = command.GetCreateTenants() != nil || command.GetAddGroups() != nil
	if failure = cmp.Or(failure, s.metadata.CheckCommandFields(command)); failure == nil {
		for _, entry := range entries {
			s.writeAuditStart(ctx, entry)
		}
		failure = s.runEngine(ctx, func(done func(*fairlogv1.Failure)) { s.engine.ProposeMetadata(command, done) })
	}
	for _, entry := range entries {
		s.writeAudit(ctx, entry, failure)
	}
	return failure
}

// changeTenant commits command and returns the tenant as it then is.
func (s *Server) changeTenant(ctx context.Context, name string, command *metadatapb.Command) (*fairlogv1.Tenant, error) {
	if failure := s.proposeCommand(ctx, command); failure != nil {
		return nil, newStatusError(failure)
	}
	return s.describeTenant(ctx, name)
}

// describeTenant follows a committed change, so its failure is never a refusal.
func (s *Server) describeTenant(ctx context.Context, name string) (*fairlogv1.Tenant, error) {
	tenant, failure := s.lookUpTenant(getCaller(ctx), name, 0)
	if failure != nil {
		return nil, newStatusError(fairlogv1.NewUnknown(failure.Reason, "the change was committed, but %s any more", failure.Message))
	}
	return s.metadata.DescribeTenant(tenant), nil
}

func (s clusterService) GetRoutes(ctx context.Context, request *fairlogv1.GetRoutesRequest) (*fairlogv1.GetRoutesResponse, error) {
	if len(request.Tenants) > maxRouteCount {
		return nil, newStatusError(newTooLarge("tenants has %d names, above the limit of %d", len(request.Tenants), maxRouteCount))
	}
	awaitWork(ctx, time.Duration(len(request.Tenants))*routeWork)
	response, replicasByGroup := &fairlogv1.GetRoutesResponse{ClusterId: s.clusterID}, map[uint32][]uint32{}
	isSynced := false
	slices.Sort(request.Tenants)
	for _, name := range slices.Compact(request.Tenants) {
		tenant, failure := s.lookUpTenant(getCaller(ctx), name, 0)
		if isTenantMissing(failure) && !isSynced && !request.LocalOnly {
			if failure := s.syncMetadata(ctx); failure != nil {
				return nil, newStatusError(failure)
			}
			isSynced = true
			tenant, failure = s.lookUpTenant(getCaller(ctx), name, 0)
		}
		if failure.GetReason() == fairlogv1.Reason_UNAVAILABLE {
			return nil, newStatusError(failure)
		} else if failure != nil {
			continue
		}
		groupID := metadata.GetServingGroupID(tenant)
		response.Routes = append(response.Routes, &fairlogv1.GetRoutesResponse_Route{
			Tenant: tenant.Name, TenantId: tenant.Id, GroupId: groupID, AmbiguousLogEpoch: metadata.GetAmbiguousLogEpoch(tenant),
		})
		if replicasByGroup[groupID] == nil {
			replicasByGroup[groupID] = getNodeIDs(s.metadata.GetGroup(groupID).GetMemberReplicas())
		}
	}
	groupIDs := slices.Sorted(maps.Keys(replicasByGroup))
	leaders, failure := s.getLeaders(ctx, groupIDs)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	for _, groupID := range groupIDs {
		response.Groups = append(response.Groups, &fairlogv1.GetRoutesResponse_Group{
			Id: groupID, LeaderNodeId: leaders[groupID], ReplicaNodeIds: replicasByGroup[groupID],
		})
	}
	for _, node := range getMemberNodes(s.metadata) {
		response.Nodes = append(response.Nodes, &fairlogv1.GetRoutesResponse_Node{Id: node.Id, GrpcAddress: node.GrpcAddress})
	}
	if len(response.Nodes) == 0 {
		return nil, newStatusError(newUnavailable("node %d has not received the cluster's metadata yet", s.options.NodeID))
	}
	return response, nil
}

// getNodeIDs returns the sorted, distinct nodes of replicaIDs.
func getNodeIDs(replicaIDs []uint64) []uint32 {
	nodeIDs := make([]uint32, len(replicaIDs))
	for index, replicaID := range replicaIDs {
		nodeIDs[index] = metadata.GetNodeID(replicaID)
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

func (s clusterService) CreateTenant(ctx context.Context, request *fairlogv1.CreateTenantRequest) (*fairlogv1.Tenant, error) {
	response, err := s.CreateTenants(ctx, &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{request}})
	if err != nil {
		return nil, err
	}
	return response.Tenants[0], nil
}

func (s clusterService) CreateTenants(ctx context.Context, request *fairlogv1.CreateTenantsRequest) (*fairlogv1.ListTenantsResponse, error) {
	if failure := s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: request}}); failure != nil {
		return nil, newStatusError(failure)
	}
	response := new(fairlogv1.ListTenantsResponse)
	for _, created := range request.Tenants {
		tenant, err := s.describeTenant(ctx, created.Name)
		if err != nil {
			return nil, err
		}
		response.Tenants = append(response.Tenants, tenant)
	}
	return response, nil
}

func (s clusterService) GetTenant(ctx context.Context, request *fairlogv1.GetTenantRequest) (*fairlogv1.Tenant, error) {
	c := getCaller(ctx)
	var syncFailure *fairlogv1.Failure
	if c.NodeID == 0 {
		// Without a metadata quorum, a known tenant is described from this node's copy.
		syncContext, cancel := withHalfOfDeadline(ctx)
		defer cancel()
		syncFailure = s.syncMetadata(syncContext)
	}
	tenant, failure := s.lookUpTenant(c, request.Name, 0)
	if syncFailure != nil && (isTenantMissing(failure) || failure == nil && request.RequireCurrent) {
		failure = syncFailure
	}
	if failure = cmp.Or(s.checkToken(c), failure); failure != nil {
		return nil, newStatusError(failure)
	}
	described := s.metadata.DescribeTenant(tenant)
	described.Usage, failure = s.getLocalUsage(ctx, tenant.Id)
	if failure != nil && c.NodeID != 0 {
		return nil, newStatusError(failure)
	}
	if shouldForward(ctx, failure) {
		ctx, cancelHalf := withHalfOfDeadline(ctx)
		defer cancelHalf()
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		_ = s.callLeader(ctx, metadata.GetServingGroupID(tenant), failure.LeaderNodeId, func(_ uint32, connection grpc.ClientConnInterface) error {
			remote, err := fairlogv1.NewClusterServiceClient(connection).GetTenant(ctx, request)
			if remote.GetTenantId() == tenant.Id {
				described.Usage = remote.Usage
			}
			return err
		})
	}
	return described, newStatusError(s.checkToken(c))
}

// withHalfOfDeadline returns the context of a step whose timeout must leave time for an answer.
func withHalfOfDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		return context.WithTimeout(ctx, time.Until(deadline)/2)
	}
	return ctx, func() {}
}

func (s *Server) getLocalUsage(ctx context.Context, tenantID uint64) (*fairlogv1.TenantUsage, *fairlogv1.Failure) {
	return callTenantShard(ctx, s, tenantID, func(shard nodeapi.Shard, done func(*fairlogv1.TenantUsage, *fairlogv1.Failure)) {
		done(shard.GetTenantUsage(tenantID))
	})
}

func (s clusterService) ListTenants(ctx context.Context, request *fairlogv1.ListTenantsRequest) (*fairlogv1.ListTenantsResponse, error) {
	if failure := s.syncMetadata(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	response := new(fairlogv1.ListTenantsResponse)
	if tenantID := getCaller(ctx).TenantID; tenantID != 0 {
		if tenant := s.metadata.GetTenant(tenantID); tenant != nil && tenant.Name > request.PageToken {
			response.Tenants = append(response.Tenants, s.metadata.DescribeTenant(tenant))
		}
		return response, nil
	}
	pageSize := int(request.PageSize)
	if pageSize == 0 || pageSize > maxPageSize {
		pageSize = maxPageSize
	}
	tenants := s.metadata.ListTenants(request.PageToken, pageSize+1)
	if len(tenants) > pageSize {
		tenants = tenants[:pageSize]
		response.NextPageToken = tenants[pageSize-1].Name
	}
	for _, tenant := range tenants {
		response.Tenants = append(response.Tenants, s.metadata.DescribeTenant(tenant))
	}
	return response, nil
}

func (s clusterService) UpdateTenant(ctx context.Context, request *fairlogv1.UpdateTenantRequest) (*fairlogv1.Tenant, error) {
	return s.changeTenant(ctx, request.Name, &metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: request}})
}

func (s clusterService) MoveTenant(ctx context.Context, request *fairlogv1.MoveTenantRequest) (*fairlogv1.Tenant, error) {
	return s.changeTenant(ctx, request.Name, &metadatapb.Command{Operation: &metadatapb.Command_MoveTenant{MoveTenant: request}})
}

func (s clusterService) DeleteTenant(ctx context.Context, request *fairlogv1.DeleteTenantRequest) (*fairlogv1.Empty, error) {
	return answerEmpty(s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_DeleteTenant{DeleteTenant: request}}))
}

func (s clusterService) CheckDeletion(
	ctx context.Context, request *fairlogv1.CheckDeletionRequest,
) (*fairlogv1.CheckDeletionResponse, error) {
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeTrim, request.Name, request.TenantId)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	request.TenantId = tenant.Id
	response, failure := callTenantShard(ctx, s.Server, tenant.Id, func(shard nodeapi.Shard, done func(*fairlogv1.CheckDeletionResponse, *fairlogv1.Failure)) {
		shard.CheckDeletion(tenant.Id, request, done)
	})
	if shouldForward(ctx, failure) {
		response, failure = forwardRequest(ctx, s.Server, (*sdk.Client).ForwardCheckDeletion, request)
	}
	return response, newStatusError(failure)
}

func answerEmpty(failure *fairlogv1.Failure) (*fairlogv1.Empty, error) {
	if failure != nil {
		return nil, newStatusError(failure)
	}
	return &fairlogv1.Empty{}, nil
}
