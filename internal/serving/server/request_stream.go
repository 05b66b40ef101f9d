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
		wrapped := &requestStream{
			ServerStream: stream, account: getCaller(stream.Context()).account, isClientStream: method.ClientStreams,
		}
		err := method.Handler(implementation, wrapped)
		if wrapped.hasWindow {
			wrapped.account.Release(gate.UnreadBytes, streamWindowBytes)
		}
		return err
	}
}

// requestStream charges the requests that a handler takes with RecvMsg to the token's account.
// The handlers of appends use a messageReader themselves.
type requestStream struct {
	grpc.ServerStream
	account        *gate.Account
	isClientStream bool
	hasWindow      bool // Of gate.UnreadBytes, for the requests that arrive while the handler sends.
}

// RecvMsg implements grpc.ServerStream.
func (s *requestStream) RecvMsg(request any) error {
	if s.isClientStream && !s.hasWindow {
		if failure := s.account.TryAcquire(gate.UnreadBytes, streamWindowBytes); failure != nil {
			return newStatusError(failure)
		}
		s.hasWindow = true
	}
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
		defer s.account.Release(gate.MessageBytes, reservedBytes)
	}
	data, err := messages.appendBytes(nil, sizeBytes)
	if err == nil && !s.isClientStream {
		err = messages.readEnd()
	}
	if err != nil {
		return err
	}
	fieldCount := countFields(data)
	s.account.ChargeWork(time.Duration(fieldCount) * gate.AppendWork)
	if fieldCount > maxFieldCount {
		return newStatusError(newTooLarge("the request has more than %d fields", maxFieldCount))
	}
	if err := (grpccodec.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, request); err != nil {
		return newStatusError(newInvalidArgument("malformed request: %s", formatError(err)))
	}
	return nil
}

// countFields returns the number of well-formed fields at the start of a message, up to one above maxFieldCount.
func countFields(data []byte) (fieldCount int) {
	for ; len(data) > 0 && fieldCount <= maxFieldCount; fieldCount++ {
		_, _, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			break
		}
		data = data[fieldBytes:]
	}
	return fieldCount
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
