package server

import (
	"cmp"
	"context"
	"crypto/rand"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

// consumerReadScopes permit the calls that read consumers.
const consumerReadScopes = auth.ScopeRead | auth.ScopeConsume

// checkConsumerFormat refuses consumers while a leader can be of a release without them.
func (s *Server) checkConsumerFormat(ctx context.Context) *fairlogv1.Failure {
	if s.metadata.HasFormatVersion(metadata.FormatVersion5) {
		return nil
	}
	return cmp.Or(s.syncMetadata(ctx), metadata.CheckConsumerFormat(s.metadata.GetFormatVersion()))
}

// authorizeConsumer is authorizeTenant for a request with a consumer's name.
func (s *Server) authorizeConsumer(ctx context.Context, scopes auth.Scopes, request interface {
	GetTenant() string
	GetTenantId() uint64
	GetName() string
},
) (*metadatapb.Tenant, *fairlogv1.Failure) {
	tenant, failure := s.authorizeTenant(ctx, scopes, request.GetTenant(), request.GetTenantId())
	if failure != nil {
		return nil, failure
	}
	return tenant, cmp.Or(fairlogv1.ValidateConsumerName(request.GetName()), s.checkConsumerFormat(ctx))
}

func (s *Server) putConsumer(ctx context.Context, request *fairlogv1.PutConsumerRequest) (*fairlogv1.Consumer, *fairlogv1.Failure) {
	tenant, failure := s.authorizeConsumer(ctx, auth.ScopeConsume, request)
	if failure != nil {
		return nil, failure
	}
	if failure = s.preparePut(ctx, tenant, request); failure != nil {
		return nil, s.convertLocalFailure(ctx, request.Tenant, failure)
	}
	return s.changeConsumer(ctx, request.Tenant, convertPut(request), func() (*fairlogv1.Consumer, *fairlogv1.Failure) {
		return forwardRequest(ctx, s, (*sdk.Client).ForwardPutConsumer, request)
	})
}

// preparePut checks the key and the position of request, and completes both.
func (s *Server) preparePut(ctx context.Context, tenant *metadatapb.Tenant, request *fairlogv1.PutConsumerRequest) *fairlogv1.Failure {
	if len(request.IdempotencyKey) > fairlogv1.MaxKeyBytes {
		return newInvalidArgument("idempotency_key has %d bytes: expected at most %d", len(request.IdempotencyKey), fairlogv1.MaxKeyBytes)
	}
	if request.IdempotencyKey == "" { // For the attempts of this node.
		request.IdempotencyKey = rand.Text()
	}
	request.LogEpoch = omitAmbiguousEpoch(request.TenantId, request.LogEpoch, metadata.GetAmbiguousLogEpoch(tenant))
	request.TenantId = tenant.Id
	return s.checkBareOffset(ctx, tenant.Id, request.LogEpoch, request.Offset)
}

func convertPut(request *fairlogv1.PutConsumerRequest) nodeapi.ConsumerChange {
	return nodeapi.ConsumerChange{
		TenantID: request.TenantId, Name: request.Name, ExpectedGeneration: request.ExpectedGeneration,
		LogEpoch: request.LogEpoch, Offset: request.Offset, IdempotencyKey: request.IdempotencyKey,
	}
}

func (s *Server) deleteConsumer(ctx context.Context, request *fairlogv1.DeleteConsumerRequest) (*fairlogv1.DeleteConsumerResponse, *fairlogv1.Failure) {
	tenant, failure := s.authorizeConsumer(ctx, auth.ScopeConsume, request)
	if failure != nil {
		return nil, failure
	}
	request.TenantId = tenant.Id
	change := nodeapi.ConsumerChange{TenantID: tenant.Id, Name: request.Name, ExpectedGeneration: request.ExpectedGeneration, IsDeletion: true}
	_, failure = s.changeConsumer(ctx, request.Tenant, change, func() (*fairlogv1.Consumer, *fairlogv1.Failure) {
		_, failure := forwardRequest(ctx, s, (*sdk.Client).ForwardDeleteConsumer, request)
		return nil, failure
	})
	return new(fairlogv1.DeleteConsumerResponse), failure
}

// changeConsumer calls forward if another node leads the tenant, unless the change could then take effect twice.
func (s *Server) changeConsumer(
	ctx context.Context, tenantName string, change nodeapi.ConsumerChange, forward func() (*fairlogv1.Consumer, *fairlogv1.Failure),
) (*fairlogv1.Consumer, *fairlogv1.Failure) {
	consumer, failure := callTenantShard(ctx, s, change.TenantID, func(shard nodeapi.Shard, done func(*fairlogv1.Consumer, *fairlogv1.Failure)) {
		shard.ChangeConsumer(change, done)
	})
	if !shouldForward(ctx, failure) || failure.Outcome == fairlogv1.Outcome_UNKNOWN && change.ExpectedGeneration == 0 {
		return consumer, s.convertLocalFailure(ctx, tenantName, failure)
	}
	consumer, forwardedFailure := forward()
	return consumer, mergeFailures(failure, forwardedFailure)
}

func (s *Server) getConsumer(ctx context.Context, request *fairlogv1.GetConsumerRequest) (*fairlogv1.Consumer, *fairlogv1.Failure) {
	tenant, failure := s.authorizeConsumer(ctx, consumerReadScopes, request)
	if failure != nil {
		return nil, failure
	}
	request.TenantId = tenant.Id
	switch consumers, failure := s.readConsumers(ctx, nodeapi.ConsumerQuery{TenantID: tenant.Id, Name: request.Name}); {
	case shouldForward(ctx, failure):
		return forwardRequest(ctx, s, (*sdk.Client).ForwardGetConsumer, request)
	case failure != nil:
		return nil, s.convertLocalFailure(ctx, request.Tenant, failure)
	case consumers[0].Generation == 0:
		return nil, metadata.RefuseAsMissingConsumer(request.Tenant, request.Name)
	default:
		return consumers[0], nil
	}
}

func (s *Server) listConsumers(ctx context.Context, request *fairlogv1.ListConsumersRequest) (*fairlogv1.ListConsumersResponse, *fairlogv1.Failure) {
	tenant, failure := s.authorizeTenant(ctx, consumerReadScopes, request.Tenant, request.TenantId)
	if failure == nil {
		failure = s.checkConsumerFormat(ctx)
	}
	if failure != nil {
		return nil, failure
	}
	request.TenantId = tenant.Id
	consumers, failure := s.readConsumers(ctx, nodeapi.ConsumerQuery{TenantID: tenant.Id, IsList: true})
	if shouldForward(ctx, failure) {
		return forwardRequest(ctx, s, (*sdk.Client).ForwardListConsumers, request)
	}
	awaitWork(ctx, estimateConsumerWork(len(consumers)))
	return &fairlogv1.ListConsumersResponse{Consumers: consumers}, s.convertLocalFailure(ctx, request.Tenant, failure)
}

func (s *Server) readConsumers(ctx context.Context, query nodeapi.ConsumerQuery) ([]*fairlogv1.Consumer, *fairlogv1.Failure) {
	return callTenantShard(ctx, s, query.TenantID, func(shard nodeapi.Shard, done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
		shard.ReadConsumers(query, done)
	})
}
