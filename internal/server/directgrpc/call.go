package directgrpc

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// messagePrefixBytes is the size of the compression flag and the length that precede a message.
const messagePrefixBytes = 5

// Call is a direct call. Its methods may have one caller at a time.
type Call struct {
	Request  []byte    // All DATA of the call, unchecked.
	Deadline time.Time // Zero without grpc-timeout.
	// HeaderBytes is the larger of the header's encoded size and its size by RFC 7541, which adds 32 bytes for each field.
	HeaderBytes int

	connection *Connection
	streamID   uint32
	header     Header // Nil unless it is held.
	hasEnded   bool   // The client has ended the stream.

	// Protected by connection.mutex.
	cancel            context.CancelFunc
	isReset           bool // It may send nothing more.
	windowOffsetBytes int  // Its send window, less Connection.streamWindowBytes.
	hasSentHeaders    bool
	unsentBytes       int // Of a message that has started.
}

// parseHeader sets c.Deadline. It returns false for an unusual call, which is refused or passed to the library.
func (c *Call) parseHeader() bool {
	contentType, encoding := c.header.GetValue("content-type"), c.header.GetValue("grpc-encoding")
	if text := c.header.GetValue("grpc-timeout"); text != "" {
		timeout, _ := parseTimeout(text)
		if timeout == 0 || timeout == math.MaxInt64 {
			return false
		}
		c.Deadline = time.Now().Add(timeout)
	}
	return c.header.GetValue(":method") == "POST" && c.header.GetValue(":authority") != "" &&
		(contentType == "application/grpc" || contentType == "application/grpc+proto") && (encoding == "" || encoding == "identity")
}

// takeHeader ends the call's reference to the fields, whose buffer the next call reuses.
func (c *Call) takeHeader() (header Header) {
	header, c.header = c.header, nil
	return header
}

// SetCancel registers what a reset of the stream or the end of the connection calls, even if that has happened already.
func (c *Call) SetCancel(cancel context.CancelFunc) {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if c.cancel = cancel; c.isReset {
		cancel()
	}
}

// reset requires connection.mutex.
func (c *Call) reset() {
	if c.isReset = true; c.cancel != nil {
		c.cancel()
	}
}

// encodeFields returns a header block without a reference to the dynamic table, or a change of it.
func encodeFields(fields ...hpack.HeaderField) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range fields {
		field.Sensitive = true
		_ = encoder.WriteField(field)
	}
	return block.Bytes()
}

func encodeResponseHeaders(httpStatus int) []byte {
	return encodeFields(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(httpStatus)}, hpack.HeaderField{Name: "content-type", Value: "application/grpc"})
}

var (
	responseHeaders = encodeResponseHeaders(http.StatusOK)
	successTrailers = encodeFields(hpack.HeaderField{Name: "grpc-status", Value: "0"})
)

// SendMessage copies the response to the connection's queue as the windows permit, or fails when ctx ends.
func (c *Call) SendMessage(ctx context.Context, message mem.BufferSlice) error {
	reader := message.Reader()
	defer func() { _ = reader.Close() }()
	var prefixBuffer [messagePrefixBytes]byte
	return c.sendData(ctx, binary.BigEndian.AppendUint32(prefixBuffer[:1], uint32(reader.Remaining())), reader, 0)
}

// SendPiece is SendMessage for the next bytes of the response, which includes its prefix, and has laterBytes more.
func (c *Call) SendPiece(ctx context.Context, piece []byte, laterBytes int) error {
	return c.sendData(ctx, piece, new(mem.Reader), laterBytes)
}

func (c *Call) sendData(ctx context.Context, prefix []byte, reader *mem.Reader, laterBytes int) error {
	connection := c.connection
	getSendableBytes := func() int {
		return min(c.unsentBytes-laterBytes, maxFrameBytes, connection.windowBytes, connection.streamWindowBytes+c.windowOffsetBytes)
	}
	isReady := func() bool { return c.isReset || getSendableBytes() > 0 && connection.hasRoom(c.unsentBytes) }

	connection.mutex.Lock()
	defer connection.unlock()
	for c.unsentBytes = len(prefix) + reader.Remaining() + laterBytes; c.unsentBytes > laterBytes; {
		if err := c.awaitSendable(ctx, isReady); err != nil {
			return err
		} else if c.isReset {
			return context.Canceled
		}
		output, sizeBytes := ensureBuffer(&connection.output), getSendableBytes()
		if !c.hasSentHeaders {
			connection.queueHeaderBlock(c.streamID, responseHeaders, false)
			c.hasSentHeaders = true
		}
		output.payload = slices.Grow(output.payload[:0], sizeBytes)[:sizeBytes]
		prefixBytes := copy(output.payload, prefix)
		prefix = prefix[prefixBytes:]
		_, _ = io.ReadFull(reader, output.payload[prefixBytes:])
		_ = output.framer.WriteData(c.streamID, false, output.payload)
		c.unsentBytes, c.windowOffsetBytes = c.unsentBytes-sizeBytes, c.windowOffsetBytes-sizeBytes
		connection.windowBytes, connection.withheldBytes = connection.windowBytes-sizeBytes, connection.withheldBytes+sizeBytes
	}
	return nil
}

// awaitSendable is Connection.await, but a timeout ends only the call if only its own window is exhausted.
func (c *Call) awaitSendable(ctx context.Context, isReady func() bool) error {
	connection := c.connection
	if connection.err != nil || isReady() {
		return connection.err
	}
	timeoutContext, cancel := context.WithTimeout(ctx, connection.config.SendTimeout)
	defer cancel()
	err := connection.await(timeoutContext, 0, isReady)
	isOnlyStreamStalled := connection.streamWindowBytes+c.windowOffsetBytes <= 0 && connection.windowBytes > 0
	if err != nil && ctx.Err() == nil && connection.err == nil && !isOnlyStreamStalled {
		connection.config.Go(func() { connection.closeSocket(errSendTimeout) })
	}
	return err
}

// End queues the status of err, which is nil after a response. Unless the client has stopped reading, release runs
// before the client can see the status. End can block on the socket afterwards.
func (c *Call) End(err error, release func()) {
	headers, trailers := responseHeaders, successTrailers
	if err != nil {
		trailers = encodeStatus(err)
		if invalid, ok := errors.AsType[*headerError](err); ok {
			headers = encodeResponseHeaders(invalid.httpStatus)
		}
	}
	connection := c.connection
	hasRoom := func() bool { return c.isReset || connection.hasRoom(len(trailers)) }
	connection.mutex.Lock()
	_ = connection.await(context.Background(), connection.config.SendTimeout, hasRoom)
	connection.unlock()
	release()

	connection.mutex.Lock()
	_ = connection.await(context.Background(), connection.config.SendTimeout, hasRoom) // Other calls can have taken the room.
	switch {
	case c.isReset:
	case c.unsentBytes > 0:
		_ = ensureBuffer(&connection.output).framer.WriteRSTStream(c.streamID, http2.ErrCodeCancel)
	case c.hasSentHeaders:
		connection.queueHeaderBlock(c.streamID, trailers, true)
	default:
		connection.queueHeaderBlock(c.streamID, slices.Concat(headers, trailers), true)
	}
	if !c.hasEnded { // It asks the client to stop sending the request.
		_ = ensureBuffer(&connection.output).framer.WriteRSTStream(c.streamID, http2.ErrCodeNo)
	}
	delete(connection.calls, c.streamID)
	connection.unlock()
	connection.flush()
}

// encodeStatus converts err as the library converts the error of a handler.
func encodeStatus(err error) []byte {
	converted, ok := status.FromError(err)
	if !ok {
		converted = status.FromContextError(err)
	}
	fields := []hpack.HeaderField{
		{Name: "grpc-status", Value: strconv.Itoa(int(converted.Code()))},
		{Name: "grpc-message", Value: escapeMessage(converted.Message())},
	}
	if details, err := proto.Marshal(converted.Proto()); err == nil && converted.Code() != codes.OK {
		fields = append(fields, hpack.HeaderField{Name: "grpc-status-details-bin", Value: base64.RawStdEncoding.EncodeToString(details)})
	}
	return encodeFields(fields...)
}

// escapeMessage escapes only the bytes that the protocol requires, because grpc-js decodes no escape of a reserved character.
func escapeMessage(message string) string {
	escaped := make([]byte, 0, len(message))
	for _, next := range []byte(message) {
		if next < ' ' || next > '~' || next == '%' {
			escaped = fmt.Appendf(escaped, "%%%02X", next)
		} else {
			escaped = append(escaped, next)
		}
	}
	return string(escaped)
}
