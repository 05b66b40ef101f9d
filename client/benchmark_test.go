package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/serving/grpccodec"
)

// sinkNode acknowledges every append at once. Node N leads group N, and tenant "N" is in that group.
type sinkNode struct {
	fairlogv1.UnimplementedLogServiceServer
	fairlogv1.UnimplementedClusterServiceServer
	routes *fairlogv1.GetRoutesResponse
}

func (s *sinkNode) GetRoutes(context.Context, *fairlogv1.GetRoutesRequest) (*fairlogv1.GetRoutesResponse, error) {
	return s.routes, nil
}

func (s *sinkNode) AppendStream(stream fairlogv1.LogService_AppendStreamServer) error {
	err := stream.SendHeader(nil)
	for err == nil {
		var batch *fairlogv1.AppendBatch
		if batch, err = stream.Recv(); err == nil {
			results := &fairlogv1.AppendResultBatch{}
			for _, request := range batch.Appends {
				results.Results = append(results.Results, &fairlogv1.AppendResult{RequestId: request.RequestId, RecordCount: 1})
			}
			err = stream.Send(results)
		}
	}
	return err
}

// BenchmarkAppendAsync drives one client with 1 KB appends. Its allocations include those of the 12 servers.
func BenchmarkAppendAsync(b *testing.B) {
	routes := &fairlogv1.GetRoutesResponse{}
	var servers []func()
	for id := uint32(1); id <= 12; id++ {
		listener := listenLocally(b, "127.0.0.1:0")
		routes.Nodes = append(routes.Nodes, &fairlogv1.GetRoutesResponse_Node{Id: id, GrpcAddress: listener.Addr().String()})
		routes.Groups = append(routes.Groups, &fairlogv1.GetRoutesResponse_Group{Id: id, LeaderNodeId: id, ReplicaNodeIds: []uint32{id}})
		routes.Routes = append(routes.Routes, &fairlogv1.GetRoutesResponse_Route{Tenant: fmt.Sprint(id), TenantId: uint64(id), GroupId: id})
		server := grpc.NewServer(grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.StaticStreamWindowSize(2<<20), grpc.StaticConnWindowSize(16<<20))
		fairlogv1.RegisterLogServiceServer(server, &sinkNode{routes: routes})
		fairlogv1.RegisterClusterServiceServer(server, &sinkNode{routes: routes})
		b.Cleanup(server.Stop)
		servers = append(servers, func() { _ = server.Serve(listener) })
	}
	for _, serve := range servers {
		go serve()
	}
	ctx := context.Background()
	c, err := client.New(ctx, client.Config{Endpoints: []string{routes.Nodes[0].GrpcAddress}, MaxBufferedBytes: 16 << 20})
	requireNoError(b, err)
	b.Cleanup(func() { _ = c.Close() })

	var pending sync.WaitGroup
	done := func(_ client.AppendResult, err error) {
		if err != nil {
			b.Error(err)
		}
		pending.Done()
	}
	records := [][]byte{make([]byte, 1000)}
	b.SetBytes(1000)
	b.ReportAllocs()
	b.ResetTimer()
	pending.Add(b.N)
	for index := range b.N {
		c.AppendAsync(ctx, client.AppendRequest{Tenant: routes.Routes[index%len(routes.Routes)].Tenant, Records: records}, done)
	}
	pending.Wait()
}
