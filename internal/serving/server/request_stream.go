package server

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hollowmere/fairlog/internal/serving/gate"
	"github.com/hollowmere/fairlog/internal/serving/grpccodec"
)

const (
	// maxFieldCount limits the top-level fields of a request, because a 2-byte element of a repeated
	// field can decode to decodedFieldBytes.
	maxFieldCount     = 2 * max(maxRouteCount, maxPositionsPerTail)
	decodedFieldBytes = 128
	// smallRequestBytes is the size up to which the memory of its call covers a request.
	smallRequestBytes = 1 << 10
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
		wrapped := &requestStream{
			ServerStream: stream, caller: c, account: c.account, isClientStream: method.ClientStreams, unsent: new(unsentMessages),
		}
		err := method.Handler(implementation, wrapped)
		wrapped.finishCall(c)
		return err
	}
}

// requestStream charges the requests that a handler takes with RecvMsg to the token's account.
// The handlers of appends use a messageReader themselves.
type requestStream struct {
	grpc.ServerStream
	caller         *caller
	account        *gate.Account
	isClientStream bool
	hasWindow      bool // Of gate.UnreadBytes, for the requests that arrive while the handler sends.
	retainedBytes  int  // Of gate.MessageBytes, for the last request. Its decoded fields alias all of it.
	unsent         *unsentMessages
}

// SendMsg implements grpc.ServerStream.
func (s *requestStream) SendMsg(response any) error {
	if s.account.IsShared() { // Its connection can carry the calls of many tenants, and so is never closed for one.
		return s.ServerStream.SendMsg(response)
	}
	return s.ServerStream.SendMsg(countedMessage{response, s.unsent})
}

// finishCall exchanges the reservations of the handler, which has returned, for that of what gRPC still holds.
func (s *requestStream) finishCall(c *caller) {
	s.releaseRequest()
	if s.hasWindow {
		s.account.Release(gate.UnreadBytes, streamWindowBytes)
	}
	if s.isClientStream {
		s.unsent.reserveUntilSent(c, gate.UnreadBytes, streamWindowBytes)
	} else {
		s.unsent.reserveUntilSent(c, gate.Calls, 1)
	}
}

func (s *requestStream) releaseRequest() {
	if s.retainedBytes > 0 {
		s.account.Release(gate.MessageBytes, s.retainedBytes)
		s.retainedBytes = 0
	}
}

// RecvMsg implements grpc.ServerStream.
func (s *requestStream) RecvMsg(request any) error {
	if s.isClientStream && !s.hasWindow {
		if failure := s.account.TryAcquire(gate.UnreadBytes, streamWindowBytes); failure != nil {
			return newStatusError(failure)
		}
		s.hasWindow = true
	}
	s.releaseRequest()
	messages := newMessageReader(s.Context())
	sizeBytes, err := messages.readSize(maxRequestBytes)
	if err != nil {
		return err
	}
	if sizeBytes > smallRequestBytes {
		reservedBytes := 2*sizeBytes + min(sizeBytes/2, maxFieldCount)*decodedFieldBytes
		if failure := s.account.TryAcquire(gate.MessageBytes, reservedBytes); failure != nil {
			return newStatusError(failure)
		}
		s.retainedBytes = 2 * sizeBytes
		defer s.account.GetHolder(gate.MessageBytes).Shrink(reservedBytes, s.retainedBytes)
	}
	data, err := messages.appendBytes(nil, sizeBytes)
	if err == nil && !s.isClientStream {
		err = messages.readEnd()
	}
	if err != nil {
		return err
	}
	if failure := s.caller.server.checkToken(s.caller); failure != nil {
		return newStatusError(failure)
	}
	fieldCount, ok := countFields(data)
	s.account.ChargeWork(time.Duration(fieldCount) * gate.AppendWork)
	if !ok {
		return newStatusError(newInvalidArgument("malformed request: the field at index %d is invalid", fieldCount))
	}
	if fieldCount > maxFieldCount {
		return newStatusError(newTooLarge("the request has more than %d fields", maxFieldCount))
	}
	if err := (grpccodec.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, request); err != nil {
		return newStatusError(newInvalidArgument("malformed request: %s", formatError(err)))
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
func (r *messageReader) readEnd() error {
	_, err := r.readSize(maxAppendRequestBytes)
	switch {
	case err == nil:
		return newStatusError(newInvalidArgument("the call has a second request, expected one"))
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}
