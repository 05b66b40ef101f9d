package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

// sinkNode acknowledges every append at once. Node N leads group N.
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

// BenchmarkAppendAsync drives one client with 1 KB appends of 2,700 tenants.
// Its allocations include those of the 12 servers.
func BenchmarkAppendAsync(b *testing.B) {
	routes := &fairlogv1.GetRoutesResponse{}
	var servers []func()
	for id := uint32(1); id <= 12; id++ {
		listener := listenLocally(b, "127.0.0.1:0")
		routes.Nodes = append(routes.Nodes, &fairlogv1.GetRoutesResponse_Node{Id: id, GrpcAddress: listener.Addr().String()})
		routes.Groups = append(routes.Groups, &fairlogv1.GetRoutesResponse_Group{Id: id, LeaderNodeId: id, ReplicaNodeIds: []uint32{id}})
		server := grpc.NewServer(grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.StaticStreamWindowSize(2<<20), grpc.StaticConnWindowSize(16<<20))
		fairlogv1.RegisterLogServiceServer(server, &sinkNode{routes: routes})
		fairlogv1.RegisterClusterServiceServer(server, &sinkNode{routes: routes})
		b.Cleanup(server.Stop)
		servers = append(servers, func() { _ = server.Serve(listener) })
	}
	for id := range uint64(2700) {
		routes.Routes = append(routes.Routes, &fairlogv1.GetRoutesResponse_Route{Tenant: fmt.Sprint(id), TenantId: id + 1, GroupId: uint32(id%12 + 1)})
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
	records := slices.Collect(slices.Chunk(bytes.Repeat([]byte{1}, 64e6), 1000))
	for _, producerCount := range []int{1, 4} {
		b.Run(fmt.Sprint("producers=", producerCount), func(b *testing.B) {
			b.ReportAllocs()
			pending.Add(b.N)
			for producer := range producerCount {
				go func() {
					for index := producer; index < b.N; index += producerCount {
						tenant := routes.Routes[rand.IntN(len(routes.Routes))].Tenant
						c.AppendAsync(ctx, client.AppendRequest{Tenant: tenant, Records: records[rand.IntN(len(records)):][:1]}, done)
					}
				}()
			}
			pending.Wait()
		})
	}
}
