package sdk

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/dialer"
	"github.com/hollowmere/fairlog/internal/platform/tlshost"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

// maxResultFrameBytes limits a frame from a node.
const maxResultFrameBytes = 4 << 20

// messageStream is the part of a grpc.ClientStream that an appendStream uses.
type messageStream interface {
	messageSender
	RecvMsg(message any) error
	CloseSend() error
}

type messageSender interface{ SendMsg(message any) error }

// framedStream is a messageStream on a connection of its own.
type framedStream struct {
	*framed.Connection
	socket  *streamSocket // Below TLS.
	echoes  chan struct{}
	pinging chan struct{} // Has an element while a Ping is being written.
	payload []byte        // Of the last frame.

	unechoedCount atomic.Int32 // The Pings that the node has not echoed.
	// arrivalTime is that of the last Ping that was no echo, since processStartTime. The node sends those while a message arrives.
	arrivalTime atomic.Int64
}

// openFramedStream returns a stream that the node has accepted, and that is closed when ctx ends. Its
// error has a Failure only if the node refused it.
func (s *appendStream) openFramedStream(ctx context.Context, token string) (*framedStream, error) {
	defer handshakeSlots.acquireSlot(handshakeSlotTime)()
	c, node := s.client, s.node
	c.mutex.Lock()
	timeout := reconnectFactor * c.getSilenceTimeout(node)
	c.mutex.Unlock()
	plain, err := dialer.Default.DialAddress(ctx, node.address, timeout)
	if err != nil {
		return nil, err
	}
	socket := newStreamSocket(plain.(*net.TCPConn), s)
	stopClosing := context.AfterFunc(ctx, socket.closeSocket)
	defer time.AfterFunc(timeout, socket.closeSocket).Stop()
	secured := net.Conn(socket)
	if c.config.TLS != nil {
		host, _, _ := net.SplitHostPort(node.address)
		config := tlshost.BindHost(c.config.TLS, host)
		config.NextProtos = []string{"h2"} // The port requires it.
		secured = tls.Client(socket, config)
	}
	stream := &framedStream{Connection: framed.NewConnection(secured), socket: socket, echoes: make(chan struct{}, 1), pinging: make(chan struct{}, 1)}
	stream.Polled = socket.polled
	if err := stream.exchangeOpenFrames(token, node.id.Load()); err != nil {
		stopClosing()
		socket.closeSocket()
		return nil, err
	}
	stream.FindRegions()
	return stream, nil
}

func (s *framedStream) exchangeOpenFrames(token string, nodeID uint32) error {
	if _, err := io.WriteString(s, framed.Preface); err != nil {
		return err
	}
	if err := s.WriteFrame(framed.Open, []byte("Bearer "+token)); err != nil {
		return err
	}
	answeringID, err := s.readFrame(framed.Open)
	if err != nil {
		return err
	}
	if len(answeringID) > 0 && string(answeringID) != strconv.FormatUint(uint64(nodeID), 10) {
		return fmt.Errorf("the address leads to node %.10s, expected node %d", answeringID, nodeID)
	}
	return nil
}

// readFrame returns the payload of the next frame, which the next call overwrites.
// For End it returns the node's failure, or else io.EOF.
func (s *framedStream) readFrame(expectedKind framed.Kind) ([]byte, error) {
	kind, sizeBytes, err := s.ReadHeader()
	for ; err == nil && kind == framed.Ping && sizeBytes == 0; kind, sizeBytes, err = s.ReadHeader() {
		if signalChannel(s.echoes); s.unechoedCount.Add(-1) < 0 {
			s.unechoedCount.Add(1)
			s.arrivalTime.Store(int64(time.Since(processStartTime)))
		}
	}
	if err != nil {
		return nil, err
	}
	if kind != expectedKind && kind != framed.End || sizeBytes > maxResultFrameBytes {
		return nil, fmt.Errorf("received a frame of kind %d with %d bytes, expected kind %d", kind, sizeBytes, expectedKind)
	}
	payload, err := s.AppendPayload(s.payload[:0], sizeBytes)
	s.payload = payload
	if err != nil || kind == expectedKind {
		return payload, err
	}
	if sizeBytes == 0 {
		return nil, io.EOF
	}
	failure := new(fairlogv1.Failure)
	if err := failure.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	return nil, NewError(failure)
}

// RecvMsg implements messageStream for a *resultBatch.
func (s *framedStream) RecvMsg(message any) error {
	for s.Polled != nil && s.ParkIfIdle() {
	}
	payload, err := s.readFrame(framed.Message)
	if err != nil {
		return err
	}
	return message.(*resultBatch).UnmarshalVTUnsafe(payload)
}

// CloseSend implements messageStream.
func (s *framedStream) CloseSend() error { return s.WriteFrame(framed.End, nil) }

// pingNode waits until the node echoes a Ping.
func (s *framedStream) pingNode(ctx context.Context) error {
	select {
	case <-s.echoes: // Of an earlier call that timed out.
	default:
	}
	if signalChannel(s.pinging) {
		s.unechoedCount.Add(1)
		go func() {
			_ = s.WriteFrame(framed.Ping, nil) // The stream's receiver reports a broken connection.
			<-s.pinging
		}()
	}
	select {
	case <-s.echoes:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("ping on the append stream: %w", ctx.Err())
	}
}

// signalChannel adds an element to signal unless it is full, and reports whether it did.
func signalChannel(signal chan struct{}) bool {
	select {
	case signal <- struct{}{}:
		return true
	default:
		return false
	}
}
