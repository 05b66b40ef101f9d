package sdk

import (
	"context"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Read returns committed records. It includes every append that was acknowledged before it began.
func (c *Client) Read(ctx context.Context, request ReadRequest) (ReadResult, error) {
	position := request.Position
	if request.Offset != 0 {
		if position != (Position{}) {
			return ReadResult{}, newArgumentError("read has both Position %v and Offset %d", position, request.Offset)
		}
		position.Offset = request.Offset
	}
	message := &fairlogv1.ReadRequest{
		Tenant: request.Tenant, TenantId: position.TenantID, LogEpoch: position.LogEpoch, Offset: position.Offset,
		MaxBytes: clampMaxBytes(request.MaxBytes),
	}
	if !request.Since.IsZero() {
		message.Since = timestamppb.New(request.Since)
	}
	response, err := invokeLeader[readPage](ctx, c, fairlogv1.LogService_Read_FullMethodName, message.Tenant, message,
		&message.TenantId, &message.LogEpoch, request.Retry)
	if err == nil && message.Since != nil && response.LogEpoch == 0 {
		err = newArgumentError("the node has format version 1, and ignores Since")
	}
	if err != nil {
		return ReadResult{}, err
	}
	return ReadResult{
		Records:      response.records,
		NextPosition: Position{TenantID: message.TenantId, LogEpoch: response.LogEpoch, Offset: response.NextOffset},
		NextOffset:   response.NextOffset, StartOffset: response.StartOffset, EndOffset: response.EndOffset,
	}, nil
}

func newArgumentError(format string, arguments ...any) error {
	return NewError(fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, format, arguments...))
}

// ResolveKey gives the final outcome of a key. If it is KeyNotStored, no earlier attempt can be
// stored any more, and a new attempt must carry the result's FenceToken.
func (c *Client) ResolveKey(ctx context.Context, request KeyRequest) (KeyResult, error) {
	return c.queryKey(ctx, fairlogv1.LogService_ResolveKey_FullMethodName, request)
}

// LookupKey reports whether a key is stored now. After KeyNotFound, a delayed attempt can still be stored.
func (c *Client) LookupKey(ctx context.Context, request KeyRequest) (KeyResult, error) {
	return c.queryKey(ctx, fairlogv1.LogService_LookupKey_FullMethodName, request)
}

// ForwardRead is Read for a protobuf request.
func (c *Client) ForwardRead(ctx context.Context, request *fairlogv1.ReadRequest) (*fairlogv1.ReadResponse, error) {
	request = request.CloneVT()
	return invokeLeader[fairlogv1.ReadResponse](ctx, c, fairlogv1.LogService_Read_FullMethodName, request.Tenant, request,
		&request.TenantId, &request.LogEpoch, nil)
}

// ForwardTrim is Trim for a protobuf request.
func (c *Client) ForwardTrim(ctx context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, error) {
	request = request.CloneVT()
	return invokeLeader[fairlogv1.TrimResponse](ctx, c, fairlogv1.LogService_Trim_FullMethodName, request.Tenant, request, &request.TenantId, &request.LogEpoch, nil)
}

// ForwardCheckDeletion is CheckDeletion at the tenant's leader.
func (c *Client) ForwardCheckDeletion(ctx context.Context, request *fairlogv1.CheckDeletionRequest) (*fairlogv1.CheckDeletionResponse, error) {
	request = request.CloneVT()
	return invokeLeader[fairlogv1.CheckDeletionResponse](
		ctx, c, fairlogv1.ClusterService_CheckDeletion_FullMethodName, request.Name, request, &request.TenantId, new(uint64), nil)
}

// ForwardResolveKey is ResolveKey for a protobuf request.
func (c *Client) ForwardResolveKey(ctx context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, error) {
	return c.sendKeyRequest(ctx, fairlogv1.LogService_ResolveKey_FullMethodName, request.CloneVT(), nil)
}

// ForwardLookupKey is LookupKey for a protobuf request.
func (c *Client) ForwardLookupKey(ctx context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, error) {
	return c.sendKeyRequest(ctx, fairlogv1.LogService_LookupKey_FullMethodName, request.CloneVT(), nil)
}

func (c *Client) sendKeyRequest(ctx context.Context, method string, request *fairlogv1.KeyRequest, policy *RetryPolicy) (*fairlogv1.KeyResponse, error) {
	return invokeLeader[fairlogv1.KeyResponse](ctx, c, method, request.Tenant, request, &request.TenantId, new(uint64), policy)
}

func (c *Client) queryKey(ctx context.Context, method string, request KeyRequest) (KeyResult, error) {
	message := &fairlogv1.KeyRequest{Tenant: request.Tenant, TenantId: request.TenantID}
	message.IdempotencyKey, message.BinaryIdempotencyKey = splitKey(request.Key)
	if !request.FirstSentTime.IsZero() {
		message.FirstSentTime = timestamppb.New(request.FirstSentTime)
	}
	response, err := c.sendKeyRequest(ctx, method, message, request.Retry)
	if err != nil {
		return KeyResult{}, err
	}
	return KeyResult{
		State: response.State, FirstOffset: response.FirstOffset, RecordCount: response.RecordCount,
		FenceToken: response.FenceToken, TenantID: message.TenantId,
	}, nil
}

// invokeLeader calls a unary method on the leader of tenantName. tenantIDField and logEpochField
// point into request, and are set before each send.
func invokeLeader[Response any](ctx context.Context, c *Client, method, tenantName string, request any,
	tenantIDField, logEpochField *uint64, policy *RetryPolicy,
) (*Response, error) {
	var response *Response
	call := &call{
		ctx:            ctx,
		request:        AppendRequest{Tenant: tenantName, TenantID: *tenantIDField, Retry: policy},
		class:          classRead,
		isReadOnly:     true,
		skipsSearch:    ctx.Value(skipSearchKey{}) != nil,
		finishedSignal: make(chan struct{}),
	}
	logEpoch := *logEpochField
	call.run = func(ctx context.Context, connection *grpc.ClientConn, tenantID uint64) (bool, error) {
		*tenantIDField, *logEpochField, response = tenantID, call.omitAmbiguousEpoch(logEpoch), new(Response)
		return invokeMethod(withoutForwarding(ctx), connection, method, request, response)
	}
	call.isForwarded = c.isForwarder
	switch method {
	case fairlogv1.LogService_LookupKey_FullMethodName, fairlogv1.ClusterService_CheckDeletion_FullMethodName:
		call.class = classControl
	case fairlogv1.LogService_ResolveKey_FullMethodName, fairlogv1.LogService_Trim_FullMethodName:
		call.class, call.isReadOnly = classControl, false
	case fairlogv1.LogService_PutConsumer_FullMethodName, fairlogv1.LogService_DeleteConsumer_FullMethodName:
		// Without an expected generation, a repeated change could take effect twice.
		call.class, call.isReadOnly = classControl, false
		call.isForwarded = c.isForwarder && request.(interface{ GetExpectedGeneration() uint64 }).GetExpectedGeneration() != 0
	}
	c.submitCall(call)
	if _, err := c.awaitCall(call); err != nil {
		return nil, err
	}
	if trimmed, ok := any(response).(*fairlogv1.TrimResponse); ok && call.isUnknown {
		trimmed.PreviousStartOffset = nil // An earlier send may have deleted the records, which the audit log must not omit.
	}
	return response, nil
}

// invokeMethod performs one unary RPC. gRPC sets the peer only once the RPC has a stream.
func invokeMethod(ctx context.Context, connection *grpc.ClientConn, method string, request, response any, options ...grpc.CallOption) (isSent bool, err error) {
	var server peer.Peer
	err = connection.Invoke(ctx, method, request, response, append([]grpc.CallOption{grpc.Peer(&server)}, options...)...)
	return server.Addr != nil, explainMissingMethod(method, err)
}

func withoutForwarding(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, NoForwardHeader, "1")
}

// clampMaxBytes converts without wrapping around. The server checks the range.
func clampMaxBytes(maxBytes int) uint32 {
	return uint32(min(max(int64(maxBytes), 0), math.MaxUint32))
}
