package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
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
	t.Parallel()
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
	c.requireNoError(err)
}

func TestConnectionToTheWrongNodeIsReplaced(t *testing.T) {
	t.Parallel()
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
	if answeringNodeID != 1 {
		t.Fatalf("node %d answers, expected node 1", answeringNodeID)
	}
}

// startSwitchableProxy relays each connection to the address that target has when it arrives, as a name does.
func startSwitchableProxy(t *testing.T, target *atomic.Value) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	relayBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			if destination, err := net.Dial("tcp", target.Load().(string)); err != nil {
				_ = source.Close()
			} else {
				go relayBytes(destination, source)
				go relayBytes(source, destination)
			}
		}
	}()
	return listener.Addr().String()
}

func TestAppendStreamLeavesTheWrongNodeOrCluster(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{GroupCount: 1})
	other := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
	var target atomic.Value
	target.Store(c.describeNode(1).GRPCAddress)
	c.checkCommand("node update 1 --grpc-address "+startSwitchableProxy(t, &target), "", 0, "")
	c.checkCommand("tenant create payments", "", 0, "")
	for wrongAddress, expected := range map[string]string{
		c.describeNode(2).GRPCAddress: "leads to node 2, expected node 1", other.describeNode(1).GRPCAddress: "leads to cluster",
	} {
		request := client.AppendRequest{Tenant: "payments", Records: [][]byte{{1}}, Retry: &client.RetryPolicy{Attempts: 1, Timeout: 700 * time.Millisecond}}
		// A client's first call must name the cause. On a busy machine, it can end before the wrong node has answered.
		var staleClient *client.Client
		c.waitUntil(c.newContext(), fmt.Sprintf("UNAVAILABLE with %q", expected), func() bool {
			var err error
			c.runInOneTerm(c.Cluster, 1, 1, func() {
				target.Store(wrongAddress)
				defer target.Store(c.describeNode(1).GRPCAddress)
				newClient, newErr := client.New(c.newContext(), client.Config{Endpoints: c.GetEndpoints()[2:], Token: c.GetAdminToken()})
				c.requireNoError(newErr)
				t.Cleanup(func() { _ = newClient.Close() })
				staleClient = newClient
				_, err = staleClient.Append(c.newContext(), request)
			})
			if t.Logf("Append = %v", err); err == nil {
				t.Fatal("the append through the wrong address succeeded")
			}
			return client.GetFailure(err).GetReason() == fairlogv1.Reason_UNAVAILABLE && strings.Contains(err.Error(), expected)
		})
		request.Retry = nil
		_, err := staleClient.Append(c.newContext(), request)
		c.requireNoError(err)
	}
}
