package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	tenantBatchSize = 1000
	cleanupTimeout  = time.Minute
)

// createTenants tells the cluster each tenant's settings, and nothing else of the workload.
func (r *run) createTenants(ctx context.Context) error {
	status, err := r.cluster.client.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
	if err != nil {
		return fmt.Errorf("list the groups: %w", err)
	}
	groupIDsByNode := map[uint32][]uint32{}
	for _, group := range status.Groups {
		for _, nodeID := range group.ReplicaNodeIds {
			groupIDsByNode[nodeID] = append(groupIDsByNode[nodeID], group.Id)
		}
	}
	createdCount := 0
	for batch := range slices.Chunk(r.tenants, tenantBatchSize) {
		request := new(fairlogv1.CreateTenantsRequest)
		for _, t := range batch {
			settings := &fairlogv1.CreateTenantRequest{
				Name: t.name, Weight: uint32(t.owner.Weight), RetentionBytes: uint64(t.retention.Bytes),
				ReservedRate: uint64(t.owner.ReservedRate), LimitRate: uint64(t.owner.LimitRate),
			}
			if t.retention.Age > 0 {
				settings.RetentionAge = durationpb.New(t.retention.Age)
			}
			if r.options.PinGroups {
				settings.GroupId = choosePinnedGroup(createdCount, r.options.ShardIndex, r.options.ShardCount, r.cluster.setup.GroupCount)
			}
			if nodeID := t.owner.OnNode; nodeID != 0 {
				groupIDs := groupIDsByNode[nodeID]
				if len(groupIDs) == 0 {
					return fmt.Errorf("population %q has on_node %d, and that node has no group", t.owner.Name, nodeID)
				}
				settings.GroupId = groupIDs[createdCount%len(groupIDs)]
			}
			request.Tenants = append(request.Tenants, settings)
			createdCount++
		}
		response, err := r.cluster.client.Cluster().CreateTenants(ctx, request)
		if err != nil {
			return fmt.Errorf("create %d tenants from %s: %w", len(batch), batch[0].name, err)
		}
		groupIDs := map[string]uint32{}
		for _, created := range response.GetTenants() {
			groupIDs[created.GetName()] = created.GetGroupId()
		}
		for _, t := range batch {
			if groupIDs[t.name] == 0 {
				return fmt.Errorf("create tenant %s: the response has no group for it", t.name)
			}
			r.setGroup(t, groupIDs[t.name])
		}
	}
	return nil
}

// choosePinnedGroup rotates over every shardCount-th group. Shards beyond groupCount share groups.
func choosePinnedGroup(tenantIndex, shardIndex, shardCount, groupCount int) uint32 {
	firstIndex := shardIndex % groupCount
	ownCount := getPartSize(groupCount, firstIndex, shardCount)
	return uint32(1 + firstIndex + tenantIndex%ownCount*shardCount)
}

// deleteTenants deletes the tenants that createTenants created, even if ctx has ended.
func (r *run) deleteTenants(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err := runConcurrently(ctx, 32, r.tenants, func(ctx context.Context, t *tenant) (err error) {
		if t.groupID != 0 {
			_, err = r.cluster.client.Cluster().DeleteTenant(ctx, &fairlogv1.DeleteTenantRequest{Name: t.name})
		}
		return err
	}); err != nil {
		r.printf("some tenants named %s* remain: %v", r.cluster.tenantPrefix, err)
	}
}
