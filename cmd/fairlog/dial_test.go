package main

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestNodesCallEachOtherWithoutTheProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", newCommandRunner(t).findFreeAddresses(1)[0].(string))
	t.Setenv("NO_PROXY", "unused.invalid")
	c := startProcessCluster(t, localcluster.Options{GroupCount: 1})
	// Go exempts loopback addresses and the name "localhost" from a proxy, but not this spelling.
	c.checkCommand("node update 1 --grpc-address "+strings.Replace(c.describeNode(1).GRPCAddress, "127.0.0.1", "LOCALHOST", 1), "", 0, "")
	connection, err := localcluster.NewConnection(c.describeNode(2).GRPCAddress, c.GetAdminToken(), nil)
	c.requireNoError(err)
	defer func() { _ = connection.Close() }()
	c.applyToNodes(c.Terminate, 2)
	c.applyToNodes(c.Restart, 2)
	c.waitUntil(c.newContext(), "node 2 gets the report of node 1 at its new address", func() bool {
		status, err := fairlogv1.NewClusterServiceClient(connection).GetStatus(c.newContext(), &fairlogv1.GetStatusRequest{})
		return err == nil && strings.HasPrefix(status.Nodes[0].GrpcAddress, "LOCALHOST") && status.Nodes[0].Report != nil
	})
}

// newClientWithResolver returns a client whose gRPC connections dial the result of resolve.
func (c *processCluster) newClientWithResolver(ctx context.Context, resolve func(address string) string) (*client.Client, error) {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", resolve(address))
	}
	return client.New(ctx, client.Config{
		Endpoints: c.GetEndpoints(), Token: c.GetAdminToken(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
	})
}

func TestClientConnectsDespiteSlowNameLookups(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for three lookups")
	}
	const lookupTime = 5100 * time.Millisecond
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*lookupTime)
	defer cancel()
	slowClient, err := c.newClientWithResolver(ctx, func(address string) string {
		time.Sleep(lookupTime)
		return address
	})
	if err == nil {
		defer func() { _ = slowClient.Close() }()
		_, err = slowClient.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
	}
	knownissue.ExpectFailure(t, "slow-lookup-fails-every-dial", err != nil, "GetStatus = %v, expected a success", err)
}

func TestConnectionToTheWrongNodeIsReplaced(t *testing.T) {
	c := startProcessCluster(t, localcluster.Options{GroupCount: 1})
	var isNameUpdated atomic.Bool
	staleClient, err := c.newClientWithResolver(c.newContext(), func(address string) string {
		if address == c.describeNode(1).GRPCAddress && !isNameUpdated.Load() {
			return c.describeNode(2).GRPCAddress
		}
		return address
	})
	c.requireNoError(err)
	defer func() { _ = staleClient.Close() }()
	var answeringNodeID uint32
	for deadline := time.Now().Add(3 * time.Second); answeringNodeID != 1 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if connection, err := staleClient.ConnectNode(c.newContext(), 1); err == nil {
			report, _ := fairlogv1.NewClusterServiceClient(connection).GetNodeReport(c.newContext(), &fairlogv1.GetNodeReportRequest{})
			answeringNodeID = report.GetNodeId()
		}
		isNameUpdated.Store(true)
	}
	knownissue.ExpectFailure(t, "reused-ip-pins-connection-to-wrong-node", answeringNodeID == 2, "node %d answers, expected node 1", answeringNodeID)
}
