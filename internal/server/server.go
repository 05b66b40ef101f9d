// Package server serves the gRPC and HTTP APIs of one node. It authenticates, authorizes and
// validates each request off the event loop, passes it through its tenant's tenantlimit.Account to a
// nodeapi.Engine, and forwards it if another node leads the tenant's group.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/platform/workerpool"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/server/directhttp"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/server/usagehistory"
)

const (
	defaultTimeout        = 10 * time.Second // Of a request without a deadline.
	defaultBulkTimeout    = 2 * time.Minute
	receiveTimeout        = time.Minute // For a client to send the next piece of a request.
	tokenCheckInterval    = 500 * time.Millisecond
	throttledRetryDelay   = 500 * time.Millisecond
	unavailableRetryDelay = 100 * time.Millisecond
)

// MaxShutdownOverrun is how long Shutdown waits for the handlers of the connections that it has closed.
const MaxShutdownOverrun = 100 * time.Millisecond

// Options configures a Server.
type Options struct {
	NodeID   uint32
	Engine   nodeapi.Engine
	Shards   []nodeapi.Shard // By index.
	Metadata *metadata.State
	Keys     *clusterkey.Store
	Logger   *slog.Logger
	Usage    *usagehistory.History

	// ServerTLS and ClientTLS are nil for plaintext. ClientTLS is for calls to other nodes.
	ServerTLS, ClientTLS *tls.Config
	Memory               memorylimit.Plan
	// BorrowKeyMemory, if set, is called twice a second with the result of Memory.ComputeLentBytes.
	BorrowKeyMemory func(sizeBytes uint64)
	// Process, if set, makes the server keep its clients within the memory that the process has left.
	Process ProcessMemory
	// MaxConnections limits the gRPC and HTTP connections together; 0 for DefaultMaxConnections.
	MaxConnections int
	// MaxCalls limits the open streams and running requests; 0 for DefaultMaxCalls.
	MaxCalls int

	// GetClusterTime decides the expiry of tokens. The default is time.Now.
	GetClusterTime func() time.Time
	// HasClusterTime is false while GetClusterTime has only this node's clock. The default is true.
	HasClusterTime func() bool
	// HasUnsavedRevocation reports whether Metadata has a revocation that a restart would lose. The default is never.
	HasUnsavedRevocation func() bool
	// CheckDivergence returns a refusal while Metadata is from a history that the cluster has lost. The default is never.
	CheckDivergence func() *fairlogv1.Failure
	// ConfirmMovedDisk replaces Engine.ConfirmDisk for a request with no_earlier_mark.
	ConfirmMovedDisk func() ([]uint32, *fairlogv1.Failure)
	// GetProcessReport may be nil.
	GetProcessReport func() *fairlogv1.ProcessReport
	// GetCertificateExpireTime is nil without TLS.
	GetCertificateExpireTime func() time.Time
	// SetFaults is nil unless fault injection is enabled.
	SetFaults func(*fairlogv1.SetFaultsRequest)
	// StatusPage serves the paths outside the API without authentication. It may be nil.
	StatusPage http.Handler
}

// Server is the API of one node.
type Server struct {
	options   Options
	engine    nodeapi.Engine
	metadata  *metadata.State
	verifier  *auth.Verifier
	peers     *peerClient
	counters  *counters
	clusterID string
	// largePagePeers forwards the reads of tenants with large pages, so that no small response queues behind one.
	largePagePeers *peerClient
	relays         relayTable

	connections *connectionTable
	limiter     *tenantlimit.Limiter

	expiringTokens expiringTokens
	keyUses        keyUseTable
	denials        denialTable
	usageQueries   usageQueryTable
	// reportedRevocations has the IDs of the tokens that another node has refused as revoked.
	reportedRevocations sync.Map
	// lastSuspendedToken is the last one that checkSuspension has refused.
	lastSuspendedToken atomic.Pointer[auth.Claims]
	sweepMutex         sync.Mutex
	lastAbortLogTime   time.Time // Of abortConnections.

	readiness struct {
		sync.Mutex
		report    *fairlogv1.NodeReport
		checkTime time.Time
	}

	grpcServer  *grpc.Server
	httpServer  *http.Server
	directHTTP  *directhttp.Server
	draining    atomic.Bool
	stopping    context.Context // Canceled when streams must end.
	stop        context.CancelFunc
	stopped     context.Context // Canceled when the connections of framed streams must close.
	markStopped context.CancelFunc
	ownHandlers sync.WaitGroup // Of the framed streams and direct calls, for which no library waits.

	workers        *workerpool.Pool
	directHandlers map[string]grpc.StreamHandler // By path.
	grpcMethods    map[string]bool               // The paths of all methods.
}

// New returns a Server that is not yet listening.
func New(options Options) (*Server, error) {
	if options.GetClusterTime == nil {
		options.GetClusterTime = time.Now
	}
	if options.HasClusterTime == nil {
		options.HasClusterTime = func() bool { return true }
	}
	if options.CheckDivergence == nil {
		options.CheckDivergence = func() *fairlogv1.Failure { return nil }
	}
	if options.HasUnsavedRevocation == nil {
		options.HasUnsavedRevocation = func() bool { return false }
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	s := &Server{
		options:   options,
		engine:    options.Engine,
		metadata:  options.Metadata,
		counters:  newCounters(),
		clusterID: formatClusterID(options.Keys),
	}
	err := s.createLimits()
	if err != nil {
		return nil, err
	}
	s.verifier = auth.NewVerifier(options.Keys, options.GetClusterTime, cachedTokensPerSocket*s.connections.maxCount)
	s.peers = newPeerClient(options)
	s.largePagePeers = s.peers.clone()
	s.relays = relayTable{peers: s.peers.clone(), byNodeID: map[uint32]*relayClient{}}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.stopped, s.markStopped = context.WithCancel(context.Background())
	s.workers, s.directHandlers = workerpool.New(idleWorkerCount), s.listDirectHandlers()
	s.grpcServer = s.newGRPCServer()
	s.grpcMethods = listGRPCMethods(s.grpcServer)
	s.httpServer, s.directHTTP = s.newHTTPServer()
	go func() { _ = s.httpServer.Serve(s.directHTTP) }() // It ends with Shutdown.
	go s.runSweeps()
	if options.Process != nil {
		go s.runMemoryChecks(options.Process)
	}
	return s, nil
}

// ServeGRPC accepts connections until Shutdown, and then returns nil.
func (s *Server) ServeGRPC(listener net.Listener) error {
	if err := s.grpcServer.Serve(s.newPacedListener(listener)); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
		return fmt.Errorf("serve gRPC on %s: %w", listener.Addr(), err)
	}
	return nil
}

// ServeHTTP1 accepts HTTP/1.1 connections until Shutdown, and then returns nil.
func (s *Server) ServeHTTP1(listener net.Listener) error {
	var limited net.Listener = s.newPacedListener(listener)
	if s.options.ServerTLS != nil {
		limited = tls.NewListener(limited, s.options.ServerTLS)
	}
	if err := s.httpServer.Serve(limited); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

// StartDraining makes the node report that it is not ready. It still serves every request.
func (s *Server) StartDraining() { s.draining.Store(true) }

// Shutdown stops accepting requests, answers those in flight and ends the streams. When ctx ends,
// it closes the remaining connections, and returns within MaxShutdownOverrun. The event loop must run until Shutdown returns.
func (s *Server) Shutdown(ctx context.Context) {
	s.StartDraining()
	s.stop()
	var servers sync.WaitGroup
	servers.Go(func() {
		s.grpcServer.GracefulStop()
		s.ownHandlers.Wait()
	})
	_ = s.directHTTP.Close()
	if s.httpServer.Shutdown(ctx) != nil {
		_ = s.httpServer.Close()
	}
	servers.Go(s.directHTTP.Wait)
	ended := make(chan struct{})
	go func() {
		servers.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
		// Stop waits for each handshake, and for each handler.
		for _, remaining := range s.connections.listConnections() {
			_ = remaining.Close()
		}
		go s.grpcServer.Stop()
		s.markStopped()
		select {
		case <-ended:
		case <-time.After(MaxShutdownOverrun):
		}
	}
	s.markStopped()
	s.auditOmittedDenials(time.Now())
	s.workers.Close()
	s.peers.close()
	s.largePagePeers.close()
	s.relays.peers.close()
}

// withDefaultTimeout applies timeout if ctx has no deadline.
func withDefaultTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}

// signalWakeup wakes the receiver of a channel with capacity 1, without blocking.
func signalWakeup(wakeup chan struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
