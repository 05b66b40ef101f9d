package server

import (
	"context"
	"encoding/binary"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// messageReader reads the messages of a gRPC call in two steps, unlike RecvMsg, so that a handler
// can check a message's size and reserve its memory before it is buffered.
type messageReader struct {
	stream transportStream // Nil for a direct call.
	caller *caller
	header [5]byte // Compression flag, and big-endian size.
}

// transportStream is implemented by grpc-go's grpc.ServerTransportStream.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// errNoTransportStream can follow only from an upgrade of grpc-go, and then fails every test of a call.
var errNoTransportStream = newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_INTERNAL,
	"the server stream of grpc-go %s lacks ReadMessageHeader or Read", grpc.Version))

func newMessageReader(ctx context.Context) *messageReader {
	reader := &messageReader{caller: getCaller(ctx)}
	if reader.caller.stream != nil {
		reader.stream, _ = grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	}
	return reader
}

func (r *messageReader) readHeader() error {
	switch {
	case r.caller.stream == nil && len(r.caller.directRequest) == 0:
		return io.EOF
	case r.caller.stream == nil:
		_, err := r.Read(r.header[:])
		return err
	case r.stream == nil:
		return errNoTransportStream
	}
	err := r.stream.ReadMessageHeader(r.header[:])
	if err == nil {
		r.caller.stream.recordRead(len(r.header))
	}
	return err
}

// readSize returns the size of the next message, or io.EOF after the last one.
func (r *messageReader) readSize(maxBytes int) (int, error) {
	if err := r.readHeader(); err != nil {
		return 0, err
	}
	if r.header[0] != 0 {
		return 0, newStatusError(newInvalidArgument("compressed messages are not supported"))
	}
	sizeBytes := int(binary.BigEndian.Uint32(r.header[1:]))
	if sizeBytes > maxBytes {
		return 0, newStatusError(newTooLarge("message has %d bytes, above the limit of %d", sizeBytes, maxBytes))
	}
	return sizeBytes, nil
}

// Len implements arrivedSource. It returns 0 unless the call is direct.
func (r *messageReader) Len() int { return len(r.caller.directRequest) }

// Next implements arrivedSource.
func (r *messageReader) Next(byteCount int) (data []byte) {
	data, r.caller.directRequest = r.caller.directRequest[:byteCount:byteCount], r.caller.directRequest[byteCount:]
	return data
}

// Read fills buffer with the next bytes of the message, which must have that many.
func (r *messageReader) Read(buffer []byte) (int, error) {
	if r.caller.stream == nil {
		if len(buffer) > r.Len() {
			return 0, io.ErrUnexpectedEOF
		}
		return copy(buffer, r.Next(len(buffer))), nil
	}
	for piece := range slices.Chunk(buffer, pieceBytes) {
		frames, err := r.stream.Read(len(piece))
		if err == io.EOF { //nolint:errorlint // The transport returns it unwrapped.
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		frames.CopyTo(piece)
		frames.Free()
		r.caller.stream.recordRead(len(piece))
	}
	return len(buffer), nil
}

// appendBytes appends the next byteCount bytes of the message to buffer.
func (r *messageReader) appendBytes(buffer []byte, byteCount int) ([]byte, error) {
	grown := slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
	_, err := r.Read(grown[len(buffer):])
	return grown, err
}

// convertReceiveError returns the refusal of a request that was not received completely.
func convertReceiveError(err error) *fairlogv1.Failure {
	if failure := sdk.GetFailure(err); failure.Outcome == fairlogv1.Outcome_NOT_STORED {
		return failure
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_CONNECTION_LOST, "the request was not received completely: %s", formatError(err))
}
