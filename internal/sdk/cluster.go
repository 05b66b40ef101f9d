package sdk

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Cluster returns the administration API. Its calls go to any node that is up, and return this
// package's errors. A call that changes the cluster is not repeated once it may have had an effect:
// its error then matches ErrOutcomeUnknown.
func (c *Client) Cluster() fairlogv1.ClusterServiceClient {
	return fairlogv1.NewClusterServiceClient(administrationConnection{anyNodeConnection{client: c}})
}

// discoveryInterval is the minimum time between the node lookups of administration calls.
const discoveryInterval = time.Second

// administrationConnection keeps the list of nodes current. Other calls do that with their route lookups.
type administrationConnection struct{ anyNodeConnection }

func (a administrationConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if err := a.invokePreferringCurrent(ctx, method, request, response, options...); err != nil {
		return err
	}
	c := a.client
	c.lock()
	isDue := c.now >= c.nextDiscoveryTime
	if isDue {
		c.nextDiscoveryTime = c.now + discoveryInterval
	}
	c.mutex.Unlock()
	if isDue {
		_ = c.discoverNodes(ctx, &RetryPolicy{Attempts: 1, Timeout: c.config.SilenceTimeout}) // A later call repeats it.
	}
	return nil
}

// currentTenantTimeout limits the search for a node that can update its metadata.
const currentTenantTimeout = 3 * time.Second

// invokePreferringCurrent accepts a stale answer to GetTenant only if no node gives a current one in time. A node
// that is partitioned from its peers would otherwise keep answering.
func (a administrationConnection) invokePreferringCurrent(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	query, ok := request.(*fairlogv1.GetTenantRequest)
	if !ok || query == nil || query.RequireCurrent {
		return a.anyNodeConnection.Invoke(ctx, method, request, response, options...)
	}
	startTime, policy := time.Now(), a.client.config.Retry
	limits := policy.withDefaults(classRead)
	timeout := min(currentTenantTimeout, cmp.Or(limits.TotalTimeout, limits.Timeout)/2)
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	current := anyNodeConnection{a.client, &RetryPolicy{Attempts: 1, Timeout: max(timeout, 1)}}
	err := current.Invoke(ctx, method, &fairlogv1.GetTenantRequest{Name: query.Name, RequireCurrent: true}, response, options...)
	if !IsTransient(GetFailure(err).GetReason()) {
		return err
	}
	if limits.TotalTimeout != 0 {
		policy.TotalTimeout = max(limits.TotalTimeout-time.Since(startTime), 1)
	}
	return anyNodeConnection{a.client, &policy}.Invoke(ctx, method, request, response, options...)
}

func (c *Client) discoverNodes(ctx context.Context, policy *RetryPolicy) error {
	response, err := c.fetchRoutes(ctx, &fairlogv1.GetRoutesRequest{}, policy)
	if err == nil {
		c.lock()
		c.applyTopology(response)
		c.mutex.Unlock()
	}
	return err
}

// SetNodeAddress records a node's address as a route lookup does.
func (c *Client) SetNodeAddress(nodeID uint32, address string) {
	c.lock()
	defer c.mutex.Unlock()
	c.applyTopology(&fairlogv1.GetRoutesResponse{Nodes: []*fairlogv1.GetRoutesResponse_Node{{Id: nodeID, GrpcAddress: address}}})
}

// ConnectNode returns the client's connection to one node, for calls such as GetNodeReport. The
// connection has no retries, and returns plain gRPC errors, which GetFailure accepts. It can be
// replaced while the node is down, so call ConnectNode again for each use.
func (c *Client) ConnectNode(ctx context.Context, nodeID uint32) (grpc.ClientConnInterface, error) {
	c.lock()
	node := c.nodesByID[nodeID]
	c.mutex.Unlock()
	if node == nil {
		if err := c.discoverNodes(ctx, nil); err != nil {
			return nil, err
		}
		c.lock()
		node = c.nodesByID[nodeID]
		c.mutex.Unlock()
	}
	if node == nil {
		return nil, NewError(fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "node %d does not exist", nodeID))
	}
	connection, err := c.getConnection(node, laneMain)
	if err != nil {
		return nil, err
	}
	return connection, nil
}

// anyNodeConnection sends unary calls to any node that is up.
type anyNodeConnection struct {
	client *Client
	policy *RetryPolicy // Nil for the client's.
}

func (a anyNodeConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	name := path.Base(method)
	isReadOnly := strings.HasPrefix(name, "Get") || strings.HasPrefix(name, "List") || strings.HasPrefix(name, "Check")
	call := &call{
		ctx:            ctx,
		request:        AppendRequest{Retry: a.policy},
		class:          classControl,
		isAnyNode:      true,
		isReadOnly:     isReadOnly,
		finishedSignal: make(chan struct{}),
		run: func(ctx context.Context, connection *grpc.ClientConn, _ uint64) (bool, error) {
			if message, ok := response.(proto.Message); ok {
				proto.Reset(message) // An earlier attempt may have decoded its response, and the codec merges.
			}
			return invokeMethod(withAnyNode(ctx), connection, method, request, response, options...)
		},
	}
	if method == fairlogv1.ClusterService_GetRoutes_FullMethodName {
		call.class = classLookup
	} else if isReadOnly {
		call.class = classRead // It does not wait in the hold of a refused change.
	}
	a.client.submitCall(call)
	_, err := a.client.awaitCall(call)
	return err
}

func (anyNodeConnection) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, fmt.Errorf("method %s is a stream, expected a unary method", method)
}
