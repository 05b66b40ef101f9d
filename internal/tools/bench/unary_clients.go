package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/unary"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// These bound an open loop's HTTP connections to each node. Without a bound, each call that arrives during a pause
// starts a TLS handshake, and the handshakes take the CPU that would end the pause.
const populationConnectionCount, minClientConnectionCount = 1024, 2

// unaryClient is the logClient of a population with the protocol grpc or http, which only appends, reads and looks up keys.
type unaryClient struct{ *unary.Client }

func (unaryClient) Tail(context.Context, client.TailRequest, func(client.TailBatch) error) error {
	return errors.ErrUnsupported
}

func (unaryClient) ResolveKey(context.Context, client.KeyRequest) (client.KeyResult, error) {
	return client.KeyResult{}, errors.ErrUnsupported
}

func (c *cluster) newUnaryClient(ctx context.Context, tenantNames []string, token string, p *workload.Population) (logClient, error) {
	config := unary.Config{
		IsHTTP: p.Protocol == workload.ProtocolHTTP, Token: token, TLS: c.config.TLS, LeaderIDs: map[string]uint32{},
		MaxHTTPConnectionCount: max(minClientConnectionCount, populationConnectionCount/p.Clients, getPartSize(p.Tenants*p.Concurrency, 0, p.Clients)),
	}
	for _, n := range c.nodes {
		config.Nodes = append(config.Nodes, unary.Node{ID: n.id, GRPCAddress: n.grpcAddress, HTTPAddress: n.httpAddress})
	}
	for batch := range slices.Chunk(tenantNames, tenantBatchSize) {
		response, err := c.client.Cluster().GetRoutes(ctx, &fairlogv1.GetRoutesRequest{Tenants: batch})
		if err != nil {
			return nil, fmt.Errorf("get the routes of %d tenants: %w", len(batch), err)
		}
		leaderIDs := map[uint32]uint32{}
		for _, group := range response.GetGroups() {
			leaderIDs[group.GetId()] = group.GetLeaderNodeId()
		}
		for _, route := range response.GetRoutes() {
			config.LeaderIDs[route.GetTenant()] = leaderIDs[route.GetGroupId()]
		}
	}
	if len(config.LeaderIDs) != len(tenantNames) {
		return nil, fmt.Errorf("found routes for %d tenants, expected %d", len(config.LeaderIDs), len(tenantNames))
	}
	connected, err := unary.New(config, requestTimeout)
	if err != nil {
		return nil, err
	}
	return unaryClient{connected}, nil
}
