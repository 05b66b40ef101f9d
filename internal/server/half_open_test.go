package server

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// startHalfOpenProxy relays to targetAddress. After dropConnections, the earlier connections stay open and discard all bytes.
func startHalfOpenProxy(t *testing.T, targetAddress string) (address string, dropConnections func()) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	var generation atomic.Int32
	relayBytes := func(target io.WriteCloser, source io.Reader, ownGeneration int32) {
		defer func() { _ = target.Close() }()
		buffer := make([]byte, 32<<10)
		for byteCount, err := source.Read(buffer); err == nil; byteCount, err = source.Read(buffer) {
			if generation.Load() == ownGeneration {
				_, _ = target.Write(buffer[:byteCount])
			}
		}
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			if target, err := net.Dial("tcp", targetAddress); err != nil {
				_ = source.Close()
			} else {
				go relayBytes(target, source, generation.Load())
				go relayBytes(source, target, generation.Load())
			}
		}
	}()
	return listener.Addr().String(), func() { generation.Add(1) }
}

func TestHalfOpenConnectionOfWatchesAndClusterCallsIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	proxyAddress, dropConnections := startHalfOpenProxy(t, f.leader.grpcAddress)
	state := metadata.NewState()
	state.Restore(must(metadata.NewCluster(metadata.Spec{GroupCount: 1, Nodes: []metadata.NodeSpec{
		{ID: 1, Zone: "a", PeerAddress: "a.invalid:1", GRPCAddress: proxyAddress, HTTPAddress: f.leader.httpAddress},
	}})))
	peers := newPeerClient(Options{Keys: clusterkey.NewFixedStore(f.key), NodeID: 2, Metadata: state})
	defer peers.close()
	isAnswering := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		connection, failure := peers.connectNode(ctx, 1)
		return failure == nil && getError(fairlogv1.NewClusterServiceClient(connection).GetRoutes(ctx, &fairlogv1.GetRoutesRequest{LocalOnly: true})) == nil
	}
	f.waitUntil("node 1 answers", isAnswering)
	dropConnections()
	f.waitUntil("node 1 answers on a new connection", isAnswering)
}

func TestCallOnAReplacedConnectionContinuesAtTheNextReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	proxyAddress, dropConnections := startHalfOpenProxy(t, f.leader.grpcAddress)
	state := metadata.NewState()
	state.Restore(must(metadata.NewCluster(metadata.Spec{GroupCount: 1, Nodes: []metadata.NodeSpec{
		{ID: 1, Zone: "a", PeerAddress: "127.0.0.1:1", GRPCAddress: proxyAddress, HTTPAddress: "127.0.0.1:2"},
		{ID: 2, Zone: "b", PeerAddress: "127.0.0.1:3", GRPCAddress: f.follower.grpcAddress, HTTPAddress: "127.0.0.1:4"},
		{ID: 3, Zone: "c", PeerAddress: "127.0.0.1:5", GRPCAddress: f.leader.grpcAddress, HTTPAddress: "127.0.0.1:6"},
	}})))
	forwarder := &Server{metadata: state, peers: newPeerClient(Options{Keys: clusterkey.NewFixedStore(f.key), NodeID: 2, Metadata: state})}
	defer forwarder.peers.close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	requestRoutes := func(_ uint32, connection grpc.ClientConnInterface) error {
		return getError(fairlogv1.NewClusterServiceClient(connection).GetRoutes(ctx, &fairlogv1.GetRoutesRequest{LocalOnly: true}))
	}
	f.waitUntil("node 1 answers", func() bool { return forwarder.callLeader(ctx, 1, 1, requestRoutes) == nil })
	time.Sleep(time.Second) // Above SilenceTimeout, so the next call probes the connection.
	dropConnections()
	if failure := forwarder.callLeader(ctx, 1, 1, requestRoutes); failure != nil {
		t.Errorf("callLeader failed with %v, expected the response of another replica", failure)
	}
}
