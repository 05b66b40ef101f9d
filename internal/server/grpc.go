package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/relaypb"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	// The windows are fixed, because gRPC's estimator starts at 64 KiB and sends pings to grow.
	streamWindowBytes     = 2 << 20
	connectionWindowBytes = 16 << 20
	// Each connection keeps its read buffer, and TLS has one of its own. Write buffers are pooled.
	readBufferBytes    = 32 << 10
	tlsReadBufferBytes = 2 << 10
	writeBufferBytes   = 64 << 10

	// idleWorkerCount goroutines keep their grown stacks between direct calls. A call that finds none idle gets a new goroutine.
	idleWorkerCount = 512

	maxRequestBytes  = 2 << 20 // Of every message but an AppendRequest.
	maxHeaderBytes   = 16 << 10
	handshakeTimeout = 10 * time.Second

	// watchOnlyHeader makes a node's Tail end, without records, as soon as its tenant has some.
	watchOnlyHeader = "fairlog-watch-only"
)

// reportMethods are the methods with callHeader.isReportCall.
var reportMethods = []string{
	fairlogv1.ClusterService_GetNodeReport_FullMethodName, fairlogv1.ClusterService_GetNodeUsage_FullMethodName,
	fairlogv1.ClusterService_StoreUsageBlock_FullMethodName,
}

func (s *Server) newGRPCServer() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(serverCodec{grpccodec.Codec{}}),
		grpc.InTapHandle(s.admitGRPCCall),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), // The directgrpc.Connection has the buffer.
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.MaxRecvMsgSize(maxRequestBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(uint32(s.limiter.DescribePools()[tenantlimit.Calls].Capacity)),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	transportCredentials := insecure.NewCredentials()
	if s.options.ServerTLS != nil {
		transportCredentials = credentials.NewTLS(s.options.ServerTLS)
	}
	options = append(options, grpc.Creds(dispatchingCredentials{transportCredentials, s}))
	server := streamRegistrar{grpc.NewServer(options...)}
	server.RegisterService(s.describeLogService(), nil)
	fairlogv1.RegisterClusterServiceServer(server, clusterService{Server: s})
	relaypb.RegisterRelayServiceServer(server, relayService{server: s})
	grpc_health_v1.RegisterHealthServer(server, healthService{server: s})
	reflection.Register(server)
	return server.Server
}

// admitGRPCCall runs before gRPC creates a stream, so the data of a refused call is never buffered.
// It runs on the goroutine that reads the connection.
func (s *Server) admitGRPCCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	getHeader := func(name string) string {
		if values := call.Header[name]; len(values) > 0 {
			return values[0]
		}
		return ""
	}
	remote, _ := peer.FromContext(ctx)
	source := remote.LocalAddr.(connectionAddress).connection
	admitted, failure := s.admitCall(ctx, describeGRPCCall(source, call.FullMethodName, getHeader))
	if failure != nil {
		return ctx, newStatusError(failure)
	}
	source.streams.Load().addStream(getCaller(admitted))
	return admitted, nil
}

var appendMethods = []string{
	fairlogv1.LogService_Append_FullMethodName, fairlogv1.LogService_AppendStream_FullMethodName, fairlogv1.LogService_Upload_FullMethodName,
}

// describeGRPCCall returns the callHeader of a gRPC call of the method path.
func describeGRPCCall(source *connection, path string, getHeader func(name string) string) callHeader {
	return callHeader{
		authorization:     getHeader("authorization"),
		clusterID:         getHeader(sdk.ClusterIDHeader),
		nodeID:            getHeader(sdk.NodeIDHeader),
		source:            source,
		isLogCall:         strings.Contains(path, fairlogv1.LogService_ServiceDesc.ServiceName),
		isAppendCall:      slices.Contains(appendMethods, path),
		isMultiplexed:     true,
		isUnbounded:       strings.HasPrefix(path, "/grpc.") && path != grpc_health_v1.Health_Check_FullMethodName,
		isReportCall:      slices.Contains(reportMethods, path),
		forbidsForwarding: getHeader(sdk.NoForwardHeader) == "1",
		watchOnly:         getHeader(watchOnlyHeader) == "1",

		forwardedClient: decodeClientIdentity(getHeader),
	}
}

// listGRPCMethods returns the paths of the methods of server.
func listGRPCMethods(server *grpc.Server) map[string]bool {
	paths := map[string]bool{}
	for name, service := range server.GetServiceInfo() {
		for _, method := range service.Methods {
			paths["/"+name+"/"+method.Name] = true
		}
	}
	return paths
}

// describeLogService registers every method with a stream handler, which is the same on the wire,
// so that the handlers control when a request is buffered and know when a response is written.
func (s *Server) describeLogService() *grpc.ServiceDesc {
	describe := func(name string, clientStreams, serverStreams bool, serve func(grpc.ServerStream) error) grpc.StreamDesc {
		return grpc.StreamDesc{
			StreamName: name, ClientStreams: clientStreams, ServerStreams: serverStreams,
			Handler: func(_ any, stream grpc.ServerStream) error { return serve(stream) },
		}
	}
	return &grpc.ServiceDesc{
		ServiceName: fairlogv1.LogService_ServiceDesc.ServiceName,
		Metadata:    fairlogv1.LogService_ServiceDesc.Metadata,
		Streams: []grpc.StreamDesc{
			describe("Append", false, false, s.serveAppend),
			describe("AppendStream", true, true, s.serveAppendStream),
			describe("Upload", true, true, s.serveUpload),
			describe("Read", false, false, s.serveReadOrImportScan),
			describe("ReadStream", false, false, s.serveReadStream),
			describe("Tail", false, true, s.serveTail),
			describe("Trim", false, false, adaptUnary(s.trimRecords)),
			describe("ResolveKey", false, false, adaptUnary(s.resolveKey)),
			describe("LookupKey", false, false, adaptUnary(s.lookUpKey)),
			describe("PutConsumer", false, false, adaptUnary(s.putConsumer)),
			describe("PutConsumers", false, false, adaptUnary(s.putConsumers)),
			describe("GetConsumer", false, false, adaptUnary(s.getConsumer)),
			describe("ListConsumers", false, false, adaptUnary(s.listConsumers)),
			describe("DeleteConsumer", false, false, adaptUnary(s.deleteConsumer)),
			describe("GetConsumerLag", false, false, adaptUnary(s.getConsumerLag)),
		},
	}
}

func adaptUnary[Request, Response any](serve func(context.Context, *Request) (Response, *fairlogv1.Failure)) func(grpc.ServerStream) error {
	return func(stream grpc.ServerStream) error {
		request := new(Request)
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		ctx, cancel := withDefaultTimeout(stream.Context(), defaultTimeout)
		defer cancel()
		response, failure := serve(ctx, request)
		if failure != nil {
			return newStatusError(failure)
		}
		return stream.SendMsg(response)
	}
}
