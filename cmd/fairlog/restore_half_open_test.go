package main

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// halfOpenConnection discards all bytes while isHalfOpen returns true.
type halfOpenConnection struct {
	net.Conn
	isHalfOpen func() bool
}

func (c halfOpenConnection) Read(buffer []byte) (int, error) {
	for {
		if byteCount, err := c.Conn.Read(buffer); err != nil || !c.isHalfOpen() {
			return byteCount, err
		}
	}
}

func (c halfOpenConnection) Write(data []byte) (int, error) {
	if c.isHalfOpen() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestRestoreReplacesAHalfOpenConnection(t *testing.T) {
	t.Parallel()
	_, address := startSourceWithOneRecord(t)
	target := startProcessCluster(t, localcluster.Options{GroupCount: 1})
	target.checkCommand("tenant create other", "", 0, "")
	routes, err := target.sdk.Cluster().GetRoutes(target.newContext(), &fairlogv1.GetRoutesRequest{Tenants: []string{"other"}})
	target.requireNoError(err)
	follower := target.describeNode(routes.Groups[0].LeaderNodeId%3 + 1) // The SDK probes the connection of its own calls.
	var droppedAddress atomic.Value                                      // The local address of the first RestoreLog call.
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return halfOpenConnection{connection, func() bool { return droppedAddress.Load() == connection.LocalAddr().String() }}, err
	})
	interceptor := grpc.WithChainStreamInterceptor(func(
		ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := openStream(ctx, description, connection, method, options...)
		if err == nil {
			endpoints, _ := peer.FromContext(stream.Context())
			droppedAddress.CompareAndSwap(nil, endpoints.LocalAddr.String())
		}
		return stream, err
	})
	sdk, err := client.New(t.Context(), client.Config{
		Endpoints: []string{follower.GRPCAddress}, Token: target.GetAdminToken(), DialOptions: []grpc.DialOption{dialer, interceptor},
	})
	target.requireNoError(err)
	defer func() { _ = sdk.Close() }()
	target.sdk = sdk
	result := target.restoreIntercepted(address, 16*time.Second, func(string, bool) error { return nil })
	if result.Error != "" || result.EndOffset != 1 {
		t.Errorf("result = %+v, expected end offset 1", result)
	}
}
