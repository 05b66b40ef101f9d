package server

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

// lingerTimeout is how long a client has to read the end of its stream. Closing a socket that has unread data
// resets it, which discards the results that the client has not read.
const lingerTimeout = time.Second

// progressInterval is the period of the responses to a request that is still arriving, behind which a client's probe
// is queued. It is below half of the SDK's default SilenceTimeout.
const progressInterval = 100 * time.Millisecond

// dispatchingCredentials takes the connections that start with framed.Preface away from gRPC.
type dispatchingCredentials struct {
	credentials.TransportCredentials
	server *Server
}

// ServerHandshake implements credentials.TransportCredentials. gRPC has set handshakeTimeout as the socket's deadline.
func (d dispatchingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, information, err := d.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	preface := make([]byte, len(framed.Preface))
	if _, err := io.ReadFull(secured, preface); err != nil {
		return nil, nil, err
	}
	if string(preface) != framed.Preface {
		rewound := &rewoundConnection{secured, io.MultiReader(bytes.NewReader(preface), secured)}
		return d.server.newGRPCSocket(rewound), information, nil
	}
	d.server.ownHandlers.Go(func() { d.server.serveFramedStream(framed.NewConnection(secured)) })
	return nil, nil, credentials.ErrConnDispatched
}

// rewoundConnection returns bytes that were already read once more.
type rewoundConnection struct {
	net.Conn
	reader io.Reader
}

func (c *rewoundConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (s *Server) serveFramedStream(socket *framed.Connection) {
	ctx, cancel := context.WithCancel(s.stopped)
	defer cancel()
	source := socket.LocalAddr().(connectionAddress).connection
	context.AfterFunc(ctx, func() { _ = source.Close() })
	var reading sync.WaitGroup
	failure, _ := s.runFramedStream(ctx, socket, source, &reading).MarshalVT()
	defer time.AfterFunc(lingerTimeout, cancel).Stop()
	if socket.WriteFrame(framed.End, failure) == nil {
		reading.Wait()
		_, _ = io.Copy(io.Discard, source)
	}
}

// runFramedStream returns the failure that ends the stream, or nil if the client has ended it.
func (s *Server) runFramedStream(connectionContext context.Context, socket *framed.Connection, source *connection, reading *sync.WaitGroup) *fairlogv1.Failure {
	kind, sizeBytes, err := socket.ReadHeader()
	if err != nil || kind != framed.Open || sizeBytes > maxHeaderBytes {
		return newInvalidArgument("the first frame must be Open, of at most %d bytes", maxHeaderBytes)
	}
	authorization, err := socket.AppendPayload(nil, sizeBytes)
	if err != nil {
		return convertReceiveError(err)
	}
	ctx, failure := s.admitCall(connectionContext, callHeader{authorization: string(authorization), source: source, isLogCall: true, isAppendCall: true})
	if failure == nil {
		context.AfterFunc(connectionContext, getCaller(ctx).finish)
		failure = getCaller(ctx).requireScope(auth.ScopeAppend)
	}
	if failure != nil {
		return failure
	}
	if err = socket.SetDeadline(time.Time{}); err == nil {
		err = socket.WriteFrame(framed.Open, []byte(s.formatNodeID()))
	}
	if err == nil {
		socket.ProgressInterval = progressInterval
		reader := newBatchReader(ctx, s.newAppendStream(getCaller(ctx)))
		s.adoptStream(socket, reader)
		err = reader.runStream(frameReader{socket, source, reader.account}, socket, reading)
	}
	return sdk.GetFailure(err)
}

// frameReader is the messageSource of a framed stream.
type frameReader struct {
	socket  *framed.Connection
	source  *connection
	account *tenantlimit.Account
}

func (r frameReader) readSize(maxBytes int) (int, error) {
	for {
		if r.socket.Polled != nil && !r.source.mustWait() && r.socket.ParkIfIdle() {
			continue
		}
		kind, sizeBytes, err := r.socket.ReadHeader()
		switch {
		case err != nil:
			return 0, err
		case kind == framed.Message && sizeBytes <= maxBytes:
			return sizeBytes, nil
		case kind == framed.End:
			return 0, io.EOF
		case kind != framed.Ping || sizeBytes > 0:
			return 0, newStatusError(newInvalidArgument("unexpected frame of kind %d with %d bytes", kind, sizeBytes))
		}
		r.source.chargeWork(r.account, tenantlimit.SocketReadWork)
		if err := r.socket.WriteFrame(framed.Ping, nil); err != nil {
			return 0, err
		}
	}
}

func (r frameReader) appendBytes(buffer []byte, byteCount int) ([]byte, error) {
	return r.socket.AppendPayload(buffer, byteCount)
}
