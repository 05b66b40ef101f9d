package client_test

import (
	"cmp"
	"context"
	"slices"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// GetConsumerLag lists every selected tenant in one page, as with include_missing.
func (n *mockNode) GetConsumerLag(_ context.Context, request *fairlogv1.GetConsumerLagRequest) (*fairlogv1.GetConsumerLagResponse, error) {
	response := &fairlogv1.GetConsumerLagResponse{}
	n.cluster.update(func() {
		for name, tenant := range n.cluster.tenants {
			if strings.HasPrefix(name, request.GetTenantPrefix()) && (len(request.Tenants) == 0 || slices.Contains(request.Tenants, name)) {
				consumer := cmp.Or(tenant.consumer.CloneVT(), new(fairlogv1.Consumer))
				consumer.Tenant, consumer.TenantId, consumer.Name, consumer.LogEpoch = name, tenant.id, request.Name, tenant.logEpoch
				response.Consumers = append(response.Consumers, consumer)
			}
		}
	})
	return response, nil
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
