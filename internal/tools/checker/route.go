package checker

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// maxResponseBytes has room for a read at its size limit.
const maxResponseBytes = 128 << 20

// logService is the unary part of fairlogv1.LogServiceClient.
type logService interface {
	consumerService
	Append(context.Context, *fairlogv1.AppendRequest, ...grpc.CallOption) (*fairlogv1.AppendResponse, error)
	Read(context.Context, *fairlogv1.ReadRequest, ...grpc.CallOption) (*fairlogv1.ReadResponse, error)
	ReadStream(context.Context, *fairlogv1.ReadStreamRequest, ...grpc.CallOption) (*fairlogv1.ReadStreamResponse, error)
	Trim(context.Context, *fairlogv1.TrimRequest, ...grpc.CallOption) (*fairlogv1.TrimResponse, error)
	ResolveKey(context.Context, *fairlogv1.KeyRequest, ...grpc.CallOption) (*fairlogv1.KeyResponse, error)
	LookupKey(context.Context, *fairlogv1.KeyRequest, ...grpc.CallOption) (*fairlogv1.KeyResponse, error)
}

// route is one way to send a request to the cluster.
type route struct {
	name     string
	nodeID   uint32 // 0 if the SDK chooses the node.
	mayRetry bool
	service  logService
}

func newSDKRoute(sdk *client.Client, policy client.RetryPolicy) route {
	return route{name: "sdk", mayRetry: policy.Attempts != 1, service: sdkService{sdk, &policy}}
}

// newGRPCRoute sends requests to one node, which answers from its own replica unless mayForward is set.
func newGRPCRoute(sdk *client.Client, nodeID uint32, mayForward bool) route {
	return route{name: "grpc", nodeID: nodeID, mayRetry: mayForward,
		service: fairlogv1.NewLogServiceClient(nodeConnection{sdk: sdk, nodeID: nodeID, mayForward: mayForward})}
}

// nodeConnection carries unary calls only.
type nodeConnection struct {
	grpc.ClientConnInterface
	sdk        *client.Client
	nodeID     uint32
	mayForward bool
}

func (n nodeConnection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	connection, err := n.sdk.ConnectNode(ctx, n.nodeID)
	if err != nil {
		return client.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "connect to node %d: %v", n.nodeID, err))
	}
	if !n.mayForward {
		ctx = metadata.AppendToOutgoingContext(ctx, client.NoForwardHeader, "1")
	}
	return connection.Invoke(ctx, method, request, response, grpc.MaxCallRecvMsgSize(maxResponseBytes))
}

// sdkService implements logService with the methods that applications call.
type sdkService struct {
	sdk    *client.Client
	policy *client.RetryPolicy
}

func convertAppendRequest(request *fairlogv1.AppendRequest, policy *client.RetryPolicy) client.AppendRequest {
	return client.AppendRequest{
		Tenant: request.Tenant, Key: request.IdempotencyKey + string(request.BinaryIdempotencyKey),
		Records: request.Records, Headers: request.Headers, ExpectedOffset: request.ExpectedOffset, LogEpoch: request.LogEpoch,
		AfterKey: request.AfterKey + string(request.BinaryAfterKey), FenceToken: request.FenceToken, Bulk: request.Bulk, Retry: policy,
		Streams: request.Streams, ExpectedVersions: request.ExpectedVersions,
	}
}

func convertAppendResult(result client.AppendResult) *fairlogv1.AppendResponse {
	return &fairlogv1.AppendResponse{FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, Duplicate: result.Duplicate}
}

func convertRecords(records []client.Record) []*fairlogv1.Record {
	messages := make([]*fairlogv1.Record, len(records))
	for index, record := range records {
		messages[index] = &fairlogv1.Record{
			Offset: record.Offset, Data: record.Data, IdempotencyKey: record.Key, CommitTime: timestamppb.New(record.CommitTime),
			AppendFirstOffset: record.AppendFirstOffset, AppendRecordCount: record.AppendRecordCount, Headers: record.Headers,
			Stream: record.Stream, StreamVersion: record.StreamVersion,
		}
	}
	return messages
}

func (s sdkService) Append(ctx context.Context, request *fairlogv1.AppendRequest, _ ...grpc.CallOption) (*fairlogv1.AppendResponse, error) {
	result, err := s.sdk.Append(ctx, convertAppendRequest(request, s.policy))
	return convertAppendResult(result), err
}

func (s sdkService) Read(ctx context.Context, request *fairlogv1.ReadRequest, _ ...grpc.CallOption) (*fairlogv1.ReadResponse, error) {
	position := client.Position{LogEpoch: request.LogEpoch, Offset: request.Offset}
	result, err := s.sdk.Read(ctx, client.ReadRequest{Tenant: request.Tenant, Position: position, MaxBytes: int(request.MaxBytes), Retry: s.policy})
	return &fairlogv1.ReadResponse{
		Records: convertRecords(result.Records), NextOffset: result.NextOffset, StartOffset: result.StartOffset, EndOffset: result.EndOffset,
	}, err
}

func (s sdkService) Trim(ctx context.Context, request *fairlogv1.TrimRequest, _ ...grpc.CallOption) (*fairlogv1.TrimResponse, error) {
	position := client.Position{LogEpoch: request.LogEpoch, Offset: request.Offset}
	startOffset, err := s.sdk.TrimToPosition(ctx, request.Tenant, position)
	return &fairlogv1.TrimResponse{StartOffset: startOffset}, err
}

func (s sdkService) ResolveKey(ctx context.Context, request *fairlogv1.KeyRequest, _ ...grpc.CallOption) (*fairlogv1.KeyResponse, error) {
	return convertKeyResult(s.sdk.ResolveKey(ctx, s.convertKeyRequest(request)))
}

func (s sdkService) LookupKey(ctx context.Context, request *fairlogv1.KeyRequest, _ ...grpc.CallOption) (*fairlogv1.KeyResponse, error) {
	return convertKeyResult(s.sdk.LookupKey(ctx, s.convertKeyRequest(request)))
}

func (s sdkService) convertKeyRequest(request *fairlogv1.KeyRequest) client.KeyRequest {
	return client.KeyRequest{Tenant: request.Tenant, Key: request.IdempotencyKey + string(request.BinaryIdempotencyKey),
		FirstSentTime: request.FirstSentTime.AsTime(), Retry: s.policy}
}

func convertKeyResult(result client.KeyResult, err error) (*fairlogv1.KeyResponse, error) {
	return &fairlogv1.KeyResponse{State: result.State, FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, FenceToken: result.FenceToken}, err
}
