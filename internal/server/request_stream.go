package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	// maxFieldCount limits the top-level fields of a request, because a 2-byte element of a repeated
	// field can decode to decodedFieldBytes.
	maxFieldCount     = 2 * max(maxRouteCount, maxPositionsPerTail)
	decodedFieldBytes = 128
)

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
		c.awaitUnpaidWork(stream.Context())
		wrapped := &requestStream{ServerStream: stream, caller: c, account: c.account, isClientStream: method.ClientStreams}
		defer wrapped.finishCall()
		return method.Handler(implementation, wrapped)
	}
}

// requestStream charges the requests that a handler takes with RecvMsg to the token's account.
// The handlers of appends use a messageReader themselves.
type requestStream struct {
	grpc.ServerStream
	caller         *caller
	account        *tenantlimit.Account
	isClientStream bool
	releaseWindow  func()         // Of the requests that arrive while the handler works. It may be nil.
	memory         *requestMemory // Of the last request, whose decoded fields alias all of it.
}

func (s *requestStream) finishCall() {
	if s.memory.release(); s.releaseWindow != nil {
		s.releaseWindow()
	}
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
	if s.isClientStream {
		s.caller.addAllowance(0, sizeBytes)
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
