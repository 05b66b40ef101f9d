package server

import (
	"cmp"
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/directgrpc"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

// holdTimeout is how long a direct path waits for the rest of a request, before the library gets it.
const holdTimeout = 5 * time.Millisecond

// usualHeaderBytes is the directgrpc.Call.HeaderBytes that tenantlimit.CallWork covers.
const usualHeaderBytes = 2 << 10

var (
	errUnsentRefusals = newStatusError(newThrottled("the connection has too many unsent refusals, which wait for the client's WINDOW_UPDATE"))
	errUnknownMethod  = status.Error(codes.Unimplemented, "unknown method")
)

// listDirectHandlers returns the handlers of the unary methods of LogService by their paths.
func (s *Server) listDirectHandlers() map[string]grpc.StreamHandler {
	handlers, service := map[string]grpc.StreamHandler{}, s.describeLogService()
	for _, method := range service.Streams {
		if !method.ClientStreams && !method.ServerStreams {
			handlers["/"+service.ServiceName+"/"+method.StreamName] = wrapHandler(method)
		}
	}
	return handlers
}

// newGRPCSocket returns what gRPC gets of a connection from which http2.ClientPreface is read next.
func (s *Server) newGRPCSocket(socket net.Conn) net.Conn {
	if s.options.ServerTLS != nil {
		socket = newBatchingSession(socket)
	}
	meter := newFrameMeter(socket, s.limiter.GetFrameAccount())
	table := newStreamTable(meter.source)
	config := directgrpc.Config{
		ReadBufferBytes: readBufferBytes, MaxHeaderBytes: maxHeaderBytes, HoldTimeout: holdTimeout, SendTimeout: sendTimeout,
		Refusal:   errUnsentRefusals,
		IsDirect:  s.isDirectCall,
		StartCall: func(call *directgrpc.Call, header directgrpc.Header) { s.startDirectCall(meter.source, call, header) },
		CheckCall: func(call *directgrpc.Call, header directgrpc.Header, refusal error) bool {
			return s.checkLibraryCall(meter.source, call, header, refusal)
		},
		ReportHeaderBlock: table.recordHeaderBlock,
		PassWindowUpdate:  table.passWindowUpdate,
		ReserveBytes:      meter.source.reserveUnreadBytes,
		Go:                s.workers.Go,
	}
	if s.options.ServerTLS != nil {
		config.ReadBufferBytes = tlsReadBufferBytes
	}
	table.setSocket(directgrpc.NewConnection(meter, config))
	return table
}

// reserveUnreadBytes is directgrpc.Config.ReserveBytes.
func (c *connection) reserveUnreadBytes(byteCount int) (release func()) {
	payer := c.payer.Load()
	if payer == nil || payer.TryAcquire(tenantlimit.UnreadBytes, byteCount) != nil {
		return nil
	}
	return func() { payer.Release(tenantlimit.UnreadBytes, byteCount) }
}

// isDirectCall excludes the calls with a header that needs gRPC's metadata or its decoding of binary values.
func (s *Server) isDirectCall(header directgrpc.Header) bool {
	return s.directHandlers[header.GetValue(":path")] != nil && header.GetValue(sdk.ImportIDHeader) == "" && header.GetValue(forwardedSubjectHeader) == ""
}

func estimateExcessHeaderWork(call *directgrpc.Call) time.Duration {
	return time.Duration(max(call.HeaderBytes-usualHeaderBytes, 0)) * tenantlimit.TextByteWork
}

// checkLibraryCall is directgrpc.Config.CheckCall. It leaves the admission of a call that it passes to admitGRPCCall.
func (s *Server) checkLibraryCall(source *connection, call *directgrpc.Call, header directgrpc.Header, refusal error) (isPassed bool) {
	path := header.GetValue(":path")
	described := describeGRPCCall(source, path, header.GetValue)
	described.headerWork = estimateExcessHeaderWork(call)
	c, failure := s.authenticateCall(described)
	if failure == nil && refusal == nil && s.grpcMethods[path] {
		source.chargeWork(c.account, described.headerWork)
		return true
	}
	if failure != nil && s.tryDelayRefusal(described, call, failure, refusal) {
		return false
	}
	if _, failure = s.admitCaller(context.Background(), described, c, failure); failure == nil {
		c.finish()
	}
	call.End(cmp.Or(refusal, newStatusError(failure), errUnknownMethod), func() {})
	return false
}

// tryDelayRefusal lets a call without a valid token wait for its processor time, instead of a connection that tenants use too.
// refusal, if it is not nil, replaces failure.
func (s *Server) tryDelayRefusal(header callHeader, call *directgrpc.Call, failure *fairlogv1.Failure, refusal error) (isDelayed bool) {
	source, work, anonymous := header.source, tenantlimit.CallWork+header.headerWork, s.limiter.GetAnonymousAccount()
	if source.payer.Load() == nil || !anonymous.HasDebt() || !anonymous.GetHolder(tenantlimit.Calls).TryAcquire(1) {
		return false
	}
	s.counters.authenticationFailures.Inc()
	go func() {
		anonymous.AwaitWork(s.stopping.Done(), work)
		call.End(cmp.Or(refusal, newStatusError(failure)), func() { anonymous.Release(tenantlimit.Calls, 1) })
	}()
	return true
}

// startDirectCall runs on the goroutine that reads the connection, as admitGRPCCall does.
func (s *Server) startDirectCall(source *connection, call *directgrpc.Call, header directgrpc.Header) {
	s.counters.directGRPCCalls.Inc()
	path := header.GetValue(":path")
	described := describeGRPCCall(source, path, header.GetValue)
	described.getDeadline = func() time.Time { return call.Deadline }
	described.directCall, described.headerWork = call, estimateExcessHeaderWork(call)
	c, failure := s.authenticateCall(described)
	if failure != nil && s.tryDelayRefusal(described, call, failure, nil) {
		return
	}
	ctx, failure := s.admitCaller(context.Background(), described, c, failure)
	if failure != nil {
		call.End(newStatusError(failure), func() {})
		return
	}
	c.directRequest = call.Request
	call.SetCancel(c.abort)
	s.ownHandlers.Add(1)
	s.workers.Go(func() {
		defer s.ownHandlers.Done()
		call.End(s.directHandlers[path](nil, &directStream{ctx: ctx, call: call}), c.finish)
	})
}

// directStream is the part of grpc.ServerStream that a unary handler uses. A messageReader reads its request.
type directStream struct {
	grpc.ServerStream
	ctx  context.Context
	call *directgrpc.Call
}

func (s *directStream) Context() context.Context { return s.ctx }

func (s *directStream) SendMsg(message any) error {
	encoded, err := serverCodec{grpccodec.Codec{}}.Marshal(message)
	if err != nil {
		return newStatusError(fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "encode the response: %v", err))
	}
	defer encoded.Free()
	return s.call.SendMessage(s.ctx, encoded)
}
