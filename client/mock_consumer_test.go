package client_test

import (
	"cmp"
	"context"
	"slices"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// GetConsumerLag lists every selected tenant in one page, as with include_missing. Its default leader timeout is infinite.
func (n *mockNode) GetConsumerLag(ctx context.Context, request *fairlogv1.GetConsumerLagRequest) (response *fairlogv1.GetConsumerLagResponse, err error) {
	m := n.cluster
	err = m.awaitState(ctx, func() bool {
		response = &fairlogv1.GetConsumerLagResponse{}
		if m.usesMarkers {
			response.NextMarker = m.lastTenantID + 1
		}
		for name, tenant := range m.tenants {
			if len(request.Tenants) > 0 {
				tenant = cmp.Or(m.outdatedTenants[name], tenant)
			}
			switch {
			case !strings.HasPrefix(name, request.GetTenantPrefix()) || len(request.Tenants) > 0 && !slices.Contains(request.Tenants, name):
			case tenant.id < request.SinceMarker:
			case m.usesMarkers && m.leaders[tenant.groupID] == 0:
				response.Failures = append(response.Failures, &fairlogv1.GetConsumerLagResponse_TenantFailure{
					Tenant: name, TenantId: tenant.id, Failure: fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "no leader"),
				})
			default:
				consumer := cmp.Or(tenant.consumer.CloneVT(), new(fairlogv1.Consumer))
				consumer.Tenant, consumer.TenantId, consumer.Name, consumer.LogEpoch = name, tenant.id, request.Name, tenant.logEpoch
				response.Consumers = append(response.Consumers, consumer)
			}
		}
		return len(response.Failures) == 0 || request.LeaderTimeoutMs != 0
	})
	return response, err
}

func (n *mockNode) PutConsumer(ctx context.Context, request *fairlogv1.PutConsumerRequest) (*fairlogv1.Consumer, error) {
	var stored *fairlogv1.Consumer
	err := n.serveTenant(ctx, request.Tenant, request.TenantId, func(tenant *mockTenant) *fairlogv1.Failure {
		generation := tenant.consumer.GetGeneration()
		if generation != request.ExpectedGeneration {
			failure := fairlogv1.NewRefusal(fairlogv1.Reason_GENERATION_MISMATCH, "refused by the mock")
			failure.CurrentGeneration = &generation
			return failure
		}
		stored = &fairlogv1.Consumer{
			Tenant: request.Tenant, TenantId: tenant.id, Name: request.Name, LogEpoch: tenant.logEpoch, Offset: request.Offset, Generation: generation + 1,
		}
		tenant.consumer = stored
		return nil
	})
	return stored, err
}
