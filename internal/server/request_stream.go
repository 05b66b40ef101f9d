package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/framed"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	// maxFieldCount limits the top-level fields of a request, because a 2-byte element of a repeated
	// field can decode to decodedFieldBytes.
	maxFieldCount     = 2 * max(maxRouteCount, maxPositionsPerTail)
	decodedFieldBytes = 128
	// queuedMessageBytes is the memory of a message in gRPC's queue, beyond its encoding.
	queuedMessageBytes = 256
)

var errUnstartedCall = newStatusError(newTimeoutRefusal())

// streamRegistrar registers every unary method with a stream handler, which is the same on the wire,
// so that a requestStream sees each request before it is buffered.
type streamRegistrar struct{ *grpc.Server }

// RegisterService implements grpc.ServiceRegistrar.
func (r streamRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	converted := *service
	converted.Methods, converted.Streams = nil, nil
	for _, method := range service.Methods {
		serve := func(implementation any, stream grpc.ServerStream) error {
			ctx, cancel := withDefaultTimeout(stream.Context(), defaultTimeout)
			defer cancel()
			response, err := method.Handler(implementation, ctx, stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
		converted.Streams = append(converted.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: serve})
	}
	converted.Streams = append(converted.Streams, service.Streams...)
	for index, stream := range converted.Streams {
		converted.Streams[index].Handler = wrapHandler(stream)
	}
	r.Server.RegisterService(&converted, implementation)
}

func wrapHandler(method grpc.StreamDesc) grpc.StreamHandler {
	return func(implementation any, stream grpc.ServerStream) error {
		c := getCaller(stream.Context())
		if c.stream != nil {
			if !c.stream.startHandler() {
				return context.Canceled
			}
			defer c.stream.endHandler()
		}
		if !c.awaitUnpaidWork(stream.Context()) {
			return errUnstartedCall
		}
		wrapped := &requestStream{ServerStream: stream, caller: c, account: c.account, isClientStream: method.ClientStreams, isServerStream: method.ServerStreams}
		defer wrapped.finishCall()
		return method.Handler(implementation, wrapped)
	}
}

// requestStream charges the requests that a handler takes with RecvMsg to the token's account, and bounds its unwritten responses.
// The handlers of appends use a messageReader themselves.
type requestStream struct {
	grpc.ServerStream
	caller                         *caller
	account                        *tenantlimit.Account
	isClientStream, isServerStream bool
	releaseWindow                  func()         // Of the requests that arrive while the handler works. It may be nil.
	memory                         *requestMemory // Of the last request, whose decoded fields alias all of it.
	unwrittenBytes                 int            // At least the memory of the responses that gRPC has queued without a reservation.
}

func (s *requestStream) finishCall() {
	if s.memory.release(); s.releaseWindow != nil {
		s.releaseWindow()
	}
}

// SendMsg implements grpc.ServerStream. It lets gRPC queue up to smallResponseBytes, and otherwise returns once message is written.
func (s *requestStream) SendMsg(message any) error {
	sizeBytes := 0
	switch message := message.(type) {
	case *trackedMessage: // Its sender pays for it, and waits until it is written.
		s.unwrittenBytes = 0
		return s.ServerStream.SendMsg(message)
	case grpccodec.Encoded: // The same, with the trackedMessage that follows it.
		return s.ServerStream.SendMsg(message)
	case framed.Buffer: // Its sender pays for it, and gRPC queues at most 64 KiB of them.
	case sizedMessage:
		sizeBytes = s.chargeResponse(message.SizeVT())
	case proto.Message:
		sizeBytes = s.chargeResponse(proto.Size(message))
	}
	if s.unwrittenBytes += sizeBytes + queuedMessageBytes; s.unwrittenBytes <= smallResponseBytes || s.caller.NodeID != 0 {
		return s.ServerStream.SendMsg(message)
	}
	s.unwrittenBytes = 0
	return s.sendReserved(message, sizeBytes)
}

// chargeResponse returns sizeBytes.
func (s *requestStream) chargeResponse(sizeBytes int) int {
	work := time.Duration(sizeBytes) * tenantlimit.ResponseByteWork
	if s.isServerStream {
		work += tenantlimit.MessageWork
	}
	s.caller.account.ChargeWork(work)
	return sizeBytes
}

// sendReserved returns once gRPC has written message, or once the messages up to it have a reservation.
func (s *requestStream) sendReserved(message any, sizeBytes int) error {
	release, failure := s.caller.reserveResponse(message, sizeBytes)
	if failure != nil {
		return newStatusError(failure)
	}
	defer release()
	encoded, err := grpccodec.Codec{}.Marshal(message)
	if err != nil {
		return newStatusError(fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "encode the response: %v", err))
	}
	tracked := &trackedMessage{data: make([]byte, encoded.Len(), max(encoded.Len(), minTrackedBytes)), written: make(chan struct{}, 1)}
	encoded.CopyTo(tracked.data)
	encoded.Free()
	if !s.isServerStream { // It is the last response.
		defer time.AfterFunc(sendTimeout, s.caller.resetCall).Stop()
	}
	if err := s.ServerStream.SendMsg(tracked); err != nil {
		return err
	}
	// A client may send many appends before it reads their results.
	if _, isResult := message.(framed.Buffer); isResult && s.account.GetHolder(tenantlimit.UnreadBytes).TryAcquire(smallResponseBytes) {
		go func() {
			_ = tracked.awaitWritten(s.Context())
			s.account.Release(tenantlimit.UnreadBytes, smallResponseBytes)
		}()
		return nil
	}
	return tracked.awaitWritten(s.Context())
}

// RecvMsg implements grpc.ServerStream.
func (s *requestStream) RecvMsg(request any) error {
	// Only a token for all tenants has a method that works for long between two requests.
	if s.isClientStream && s.account.IsShared() && s.releaseWindow == nil {
		release, failure := s.caller.stream.reserveWindow(s.account, streamWindowBytes)
		if failure != nil {
			return newStatusError(failure)
		}
		s.releaseWindow = release
	}
	s.memory.release()
	s.memory = nil
	if s.isClientStream && s.caller.NodeID == 0 && !s.caller.isOperator() { // Each request of such a stream is like a call.
		s.account.AwaitWork(s.Context().Done(), 0)
		s.caller.connection.chargeWork(s.account, tenantlimit.CallWork)
	}
	messages, receiver := newMessageReader(s.Context()), (*requestReceiver)(nil)
	if !s.isClientStream { // A client stream may be idle between its requests.
		receiver = s.caller.startGRPCReceive()
	}
	sizeBytes, err := messages.readSize(maxRequestBytes)
	if s.isClientStream {
		receiver = s.caller.startGRPCReceive()
	}
	if err != nil {
		return cmp.Or(newStatusError(receiver.finish(nil)), err)
	}
	if s.isClientStream && s.caller.isOperator() {
		s.caller.attributeWork(s.account, 0, sizeBytes)
	}
	s.memory = newMessageMemory(s.account, sizeBytes)
	data, failure := receiver.receiveBytes(messages, sizeBytes, s.memory)
	if failure == nil && !s.isClientStream {
		failure = messages.readEnd()
	}
	if failure = cmp.Or(receiver.finish(failure), s.caller.server.checkToken(s.caller)); failure != nil {
		return newStatusError(failure)
	}
	return newStatusError(decodeMessage(data, s.memory, s.account, request))
}

// decodeMessage decodes data, whose reservation is memory, into request.
func decodeMessage(data []byte, memory *requestMemory, account *tenantlimit.Account, request any) *fairlogv1.Failure {
	fieldCount, ok := countFields(data)
	account.ChargeWork(time.Duration(fieldCount) * tenantlimit.AppendWork)
	if !ok {
		return newInvalidArgument("malformed request: the field at index %d is invalid", fieldCount)
	}
	if fieldCount > maxFieldCount {
		return newTooLarge("the request has more than %d fields", maxFieldCount)
	}
	if memory != nil {
		if failure := memory.growTo(memory.sizeBytes + min(len(data)/2, maxFieldCount)*decodedFieldBytes); failure != nil {
			return failure
		}
		defer memory.shrinkTo(memory.sizeBytes)
	}
	if err := grpccodec.UnmarshalInPlace(data, request); err != nil {
		return newInvalidArgument("malformed request: %s", formatError(err))
	}
	return nil
}

// countFields counts the fields of a message, up to one above maxFieldCount. ok is false if it met an invalid one.
func countFields(data []byte) (fieldCount int, ok bool) {
	for ; len(data) > 0 && fieldCount <= maxFieldCount; fieldCount++ {
		if startsWithGroup(data) {
			return fieldCount, false
		}
		_, _, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			return fieldCount, false
		}
		data = data[fieldBytes:]
	}
	return fieldCount, true
}

// readEnd checks that the client has closed its side, so that nothing more can be buffered for the call.
func (r *messageReader) readEnd() *fairlogv1.Failure {
	_, err := r.readSize(maxAppendRequestBytes)
	switch {
	case err == nil:
		return newInvalidArgument("the call has a second request, expected one")
	case errors.Is(err, io.EOF):
		return nil
	}
	return convertReceiveError(err)
}
