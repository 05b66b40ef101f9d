package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

var errTailDone = errors.New("the tail has delivered the expected records")

// freezeRoutes makes a node answer route lookups from the present tenants, like a node that is partitioned from its peers.
func (m *mockCluster) freezeRoutes(nodeID uint32) {
	m.update(func() {
		node := m.nodes[nodeID]
		node.omitsLeaders, node.frozenTenants = true, map[string]*mockTenant{}
		for name, tenant := range m.tenants {
			node.frozenTenants[name] = &mockTenant{id: tenant.id, groupID: tenant.groupID}
		}
	})
}

func (m *mockCluster) storeRecord(tenant, key string, data []byte) {
	m.update(func() {
		m.tenants[tenant].storeAppend(&fairlogv1.AppendRequest{IdempotencyKey: key, Records: [][]byte{data}})
	})
}

// tailFirstKey returns the key of the first record that a tail from position delivers.
func tailFirstKey(t *testing.T, c *client.Client, tenant string, position client.Position) (key string) {
	t.Helper()
	err := c.Tail(newContext(t), client.TailRequest{Positions: map[string]client.Position{tenant: position}}, func(batch client.TailBatch) error {
		if batch.Err != nil {
			return batch.Err
		}
		key = batch.Records[0].Key
		return errTailDone
	})
	requireEqual(t, "error of Tail", err, errTailDone)
	return key
}

func TestCallByNameReachesARecreatedTenantAfterARedirect(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{})
	requireAppend(t, c, "a", "deleted")
	cluster.setIntercept(func(*fairlogv1.AppendRequest) fault {
		cluster.intercept = nil
		cluster.tenants["a"].id += 100
		return refuseWith(fairlogv1.Reason_NOT_LEADER, 0)
	})
	requireAppend(t, c, "a", "stored")
}

func TestStaleNodeDoesNotHideARecreatedOrMovedTenant(t *testing.T) {
	for name, changeTenant := range map[string]func(*mockCluster){
		"recreated":                  func(m *mockCluster) { m.createTenant("a", 1) },
		"recreated in another group": func(m *mockCluster) { m.createTenant("a", 2) },
		"moved":                      func(m *mockCluster) { m.update(func() { m.tenants["a"].groupID = 2 }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			cluster.freezeRoutes(3)
			changeTenant(cluster)
			requireAppend(t, cluster.newClient(client.Config{}), "a", "first")
			requireAppend(t, cluster.newClient(client.Config{}), "a", "second")
			page, err := cluster.newClient(client.Config{}).Read(newContext(t), client.ReadRequest{Tenant: "a"})
			requireNoError(t, err)
			requireEqual(t, "end offset", page.EndOffset, 2)
			requireEqual(t, "first key", tailFirstKey(t, cluster.newClient(client.Config{}), "a", client.Position{}), "first")
			position := client.Position{LogEpoch: 1, Offset: 1}
			requireEqual(t, "second key", tailFirstKey(t, cluster.newClient(client.Config{}), "a", position), "second")
		})
	}
}

func TestUnknownTenantDoesNotBlockOtherRoutesWithoutAMetadataQuorum(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	cluster.setUnaryHook(func(_ context.Context, _ uint32, request any) error {
		lookup, _ := request.(*fairlogv1.GetRoutesRequest)
		for _, name := range lookup.GetTenants() {
			if name == "absent" && !lookup.LocalOnly {
				cluster.update(func() { cluster.eventCounts["failed lookups"]++ })
				return newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "no metadata quorum"))
			}
		}
		return nil
	})
	c := cluster.newClient(client.Config{})
	unknown := startAppend(ctx, c, newRequest("absent", "key"))
	cluster.waitUntil("a lookup fails", func() bool { return cluster.eventCounts["failed lookups"] > 0 })
	requireAppend(t, c, "a", "stored")
	cluster.setUnaryHook(nil)
	requireFailure(t, <-unknown, client.ErrNotStored, fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestClusterCallsLeaveANodeThatTimesOut(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	c := cluster.newClient(client.Config{Retry: client.RetryPolicy{Timeout: 300 * time.Millisecond}})
	requireNoError(t, c.LoadRoutes(ctx, "a"))
	cluster.setUnaryHook(func(ctx context.Context, nodeID uint32, request any) error {
		if _, isLookup := request.(*fairlogv1.GetRoutesRequest); nodeID == 3 && !isLookup {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	_, err := c.Cluster().GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{})
	requireNoError(t, err)
}

// ListTenants returns one tenant.
func (n *mockNode) ListTenants(context.Context, *fairlogv1.ListTenantsRequest) (*fairlogv1.ListTenantsResponse, error) {
	return &fairlogv1.ListTenantsResponse{Tenants: []*fairlogv1.Tenant{{Name: fmt.Sprint("from node ", n.id)}}}, nil
}

// RecoverNode succeeds after the default timeout of an attempt.
func (n *mockNode) RecoverNode(ctx context.Context, _ *fairlogv1.RecoverNodeRequest) (*fairlogv1.RecoverNodeResponse, error) {
	select {
	case <-time.After(5500 * time.Millisecond):
	case <-ctx.Done():
	}
	return &fairlogv1.RecoverNodeResponse{}, ctx.Err()
}

func TestClusterChangeMayUseTheTotalTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t).newClient(client.Config{SilenceTimeout: time.Minute})
	_, err := c.Cluster().RecoverNode(newContext(t), &fairlogv1.RecoverNodeRequest{})
	requireNoError(t, err)
}

func TestRetriedClusterQueryReturnsOnlyItsLastResponse(t *testing.T) {
	attemptCount := 0
	loseTrailers := grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, response any,
		connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if method == fairlogv1.ClusterService_ListTenants_FullMethodName {
			if attemptCount++; attemptCount == 1 {
				return status.Error(codes.Unavailable, "connection reset before the trailers")
			}
		}
		return err
	})
	c := startCluster(t).newClient(client.Config{DialOptions: []grpc.DialOption{loseTrailers}})
	response, err := c.Cluster().ListTenants(newContext(t), &fairlogv1.ListTenantsRequest{})
	requireNoError(t, err)
	requireEqual(t, "tenant count", len(response.Tenants), 1)
}

// GetTenant describes the tenant with the ID that the node has.
func (n *mockNode) GetTenant(_ context.Context, request *fairlogv1.GetTenantRequest) (tenant *fairlogv1.Tenant, err error) {
	n.cluster.update(func() {
		switch {
		case n.frozenTenants == nil:
			tenant = &fairlogv1.Tenant{TenantId: n.cluster.tenants[request.Name].id}
		case request.RequireCurrent:
			err = newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "no metadata leader"))
		default:
			tenant = &fairlogv1.Tenant{TenantId: n.frozenTenants[request.Name].id}
		}
	})
	return tenant, err
}

func TestGetTenantIsStaleOnlyIfNoNodeHasCurrentMetadata(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.freezeRoutes(3)
	cluster.createTenant("a", 1)
	c := cluster.newClient(client.Config{})
	requireNoError(t, c.LoadRoutes(newContext(t), "b"))
	tenant, err := c.Cluster().GetTenant(newContext(t), &fairlogv1.GetTenantRequest{Name: "a"})
	requireNoError(t, err)
	requireEqual(t, "tenant ID", tenant.TenantId, 3)
	cluster.freezeRoutes(1)
	cluster.freezeRoutes(2)
	_, err = c.Cluster().GetTenant(newContext(t), &fairlogv1.GetTenantRequest{Name: "a"})
	requireNoError(t, err)
}

func TestGetTenantStaysWithinItsTotalTimeout(t *testing.T) {
	t.Parallel()
	const totalTimeout = 4 * time.Second
	cluster := startCluster(t)
	var currentTimeout, staleTimeout time.Duration
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		query, ok := request.(*fairlogv1.GetTenantRequest)
		deadline, _ := ctx.Deadline()
		if ok && query.RequireCurrent {
			cluster.update(func() { currentTimeout = max(currentTimeout, time.Until(deadline)) })
			<-ctx.Done()
			return ctx.Err()
		} else if ok {
			cluster.update(func() { staleTimeout = max(staleTimeout, time.Until(deadline)) })
		}
		return nil
	})
	c := cluster.newClient(client.Config{Retry: client.RetryPolicy{TotalTimeout: totalTimeout}, SilenceTimeout: time.Minute})
	_, err := c.Cluster().GetTenant(newContext(t), &fairlogv1.GetTenantRequest{Name: "a"})
	requireNoError(t, err)
	cluster.update(func() {
		if currentTimeout > totalTimeout/2 || staleTimeout > totalTimeout*3/4 {
			t.Errorf("the requests had timeouts of %v and %v, expected each to have about half of %v", currentTimeout, staleTimeout, totalTimeout)
		}
	})
}

// startTail returns the error of the first batch, or errTailDone if it has records.
func startTail(t *testing.T, c *client.Client, offsets map[string]uint64) <-chan error {
	ctx, result := newContext(t), make(chan error, 1)
	go func() {
		result <- c.Tail(ctx, client.TailRequest{Offsets: offsets}, func(batch client.TailBatch) error { return cmp.Or(batch.Err, errTailDone) })
	}()
	return result
}

func TestIdleTailDoesNotContinueInARecreatedTenant(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.createTenant("refused", 1)
	cluster.setUnaryHook(func(_ context.Context, _ uint32, request any) (err error) {
		if lookup, ok := request.(*fairlogv1.KeyRequest); ok {
			cluster.update(func() {
				if cluster.eventCounts[lookup.Tenant]++; lookup.Tenant == "refused" || cluster.eventCounts["a"] == 1 {
					err = newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "too many calls"))
				}
			})
		}
		return err
	})
	result := startTail(t, cluster.newClient(client.Config{}), map[string]uint64{"a": 0, "refused": 0})
	// One lookup can be of a first stream that lacked "a". The third round follows the results of the second.
	cluster.waitUntil("the third round of lookups", func() bool { return cluster.eventCounts["refused"] >= 4 })
	cluster.createTenant("a", 1)
	cluster.storeRecord("a", "new", nil)
	requireEqual(t, "reason", client.GetFailure(<-result).Reason, fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestTailConfirmsTenantIDsConcurrently(t *testing.T) {
	cluster, offsets := startCluster(t), map[string]uint64{}
	for index := range 200 {
		cluster.createTenant(fmt.Sprint(index), 1)
		offsets[fmt.Sprint(index)] = 0
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, ok := request.(*fairlogv1.KeyRequest); ok {
			cluster.update(func() { cluster.eventCounts["open lookups"]++ })
			<-ctx.Done()
			cluster.update(func() { cluster.eventCounts["open lookups"]-- })
		}
		return nil
	})
	startTail(t, cluster.newClient(client.Config{}), offsets)
	cluster.waitUntil("64 open lookups", func() bool { return cluster.eventCounts["open lookups"] >= 64 })
}
