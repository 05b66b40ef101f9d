// Package daemon runs one node as a process: it connects the filesystem, storage, transport, engine
// and server, and stops them in order.
package daemon

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/platform/congestion"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/server"
	"github.com/hollowmere/fairlog/internal/server/certs"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/server/statuspage"
	"github.com/hollowmere/fairlog/internal/server/usagehistory"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// DefaultShutdownTimeout is the default of Config.ShutdownTimeout.
	DefaultShutdownTimeout = 10 * time.Second
	// DefaultShutdownDelay is the default of Config.ShutdownDelay.
	DefaultShutdownDelay = 5 * time.Second
	// redirectPeriod follows the handoff, so that active clients learn the new leaders from
	// NOT_LEADER instead of from a closed connection.
	redirectPeriod = 200 * time.Millisecond
	// exitTime covers the end of Server.Shutdown, and the exit of the process.
	exitTime = server.MaxShutdownOverrun + 400*time.Millisecond
	// lockTimeout covers a restart right after an exit: a process looks dead before its last thread
	// has ended and released the data directory's lock.
	lockTimeout       = time.Second
	lockRetryInterval = 10 * time.Millisecond
)

// ErrQuarantined means that the data directory is damaged and marked for quarantine. The caller
// starts the node again in a new process image, and the node then refills from its peers.
var ErrQuarantined = errors.New("the data directory is quarantined")

type daemon struct {
	config       Config
	key          clusterkey.Key // Only for the values that all keys of the cluster share.
	keys         *clusterkey.Store
	certificates *certs.Store // Nil without TLS.
	faulty       *vfs.Faulty  // Nil without fault injection.
	bucketFaults bucketFaults
	loop         *eventloop.Runner   // The control loop.
	runners      []*eventloop.Runner // By shard index. The first is loop.
	metadata     *metadata.State
	store        *storage.Store
	transport    *transport.TCP
	engine       *node.Node
	server       *server.Server
	usage        *usagehistory.History
	flushUsage   func(timeout time.Duration)
	fatalErrors  chan error

	continuityFile *rollback.MarkFile
	continuityMark *rollback.ContinuityMark
}

// Run serves until ctx ends, then shuts down gracefully and returns nil. The process must exit or
// re-execute when Run returns: a job may be blocked in disk I/O, so the data directory stays locked.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	d := &daemon{config: config, loop: eventloop.NewRunner(), metadata: metadata.NewState(), fatalErrors: make(chan error, 1)}
	d.loop.InjectClockOffset(config.ClockOffset)
	loopCount := max(config.ShardCount, storage.CountShards(vfs.NewOS(), config.DataDirectory))
	for d.runners = append(d.runners, d.loop); len(d.runners) < loopCount; {
		d.runners = append(d.runners, d.loop.NewSibling())
	}
	err := d.run(ctx)
	if !errors.Is(err, vfs.ErrCorrupt) || d.store == nil {
		return err
	}
	config.Logger.Error("the data directory is damaged; the node restarts and refills from its peers", "error", err)
	if quarantineErr := storage.Quarantine(vfs.NewOS(), config.DataDirectory, err.Error()); quarantineErr != nil {
		return fmt.Errorf("%w; its quarantine failed: %w", err, quarantineErr)
	}
	return fmt.Errorf("%w: %w", ErrQuarantined, err)
}

func (d *daemon) run(ctx context.Context) (err error) {
	// The loop and the certificate reload outlive ctx, because the shutdown needs them.
	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	defer stopBackground()
	if err := d.loadKeys(); err != nil {
		return err
	}
	if d.config.TLSDirectory != "" {
		if d.certificates, err = certs.Open(d.config.TLSDirectory); err != nil {
			return err
		}
	}
	startTime := time.Now()
	if err := d.openStore(ctx); err != nil {
		return err
	}
	if d.certificates != nil {
		go d.certificates.WatchDirectory(background, d.config.Logger, func() []string {
			own := d.metadata.GetNode(d.config.NodeID)
			return []string{own.GetPeerAddress(), own.GetGrpcAddress(), own.GetHttpAddress()}
		})
	}
	if err := d.openUsageHistory(); err != nil {
		return err
	}
	if err := d.openTransport(); err != nil {
		return err
	}
	if d.engine, err = d.newEngine(); err != nil {
		return err
	}
	if err := d.checkKeys(); err != nil {
		return err
	}
	// The client ports open after the replay, so that clients fail over instead of waiting for it.
	if err := d.startServer(); err != nil {
		return err
	}
	d.flushUsage = d.startUsageHistory(background)
	for _, runner := range d.runners {
		go runner.Run(background)
	}
	go d.server.LogProblems(ctx)
	go d.watchKeyFile(background)
	d.config.Logger.Info("node started", "grpc_address", d.config.GRPCAddress, "http_address", d.config.HTTPAddress,
		"peer_address", d.config.PeerAddress, "shards", len(d.runners), "tls", d.certificates != nil, "fault_injection", d.faulty != nil, "startup_time", time.Since(startTime))
	select {
	case err := <-d.fatalErrors:
		return err
	case <-ctx.Done():
		return d.shutDown()
	}
}

func (d *daemon) listLoops() (loops []eventloop.Loop) {
	for _, runner := range d.runners {
		loops = append(loops, runner)
	}
	return loops
}

// reportFatal ends Run with the first error.
func (d *daemon) reportFatal(err error) {
	if err == nil {
		return
	}
	select {
	case d.fatalErrors <- err:
	default:
	}
}

func newRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

func (d *daemon) openStore(ctx context.Context) (err error) {
	filesystem := vfs.NewOS()
	if d.config.EnableFaultInjection {
		d.faulty = vfs.NewFaulty(filesystem, d.config.DiskModel)
		filesystem = d.faulty
	}
	options := storage.Options{
		Loop: d.loop, FS: filesystem, Directory: d.config.DataDirectory, ClusterID: d.key.GetClusterID(), NodeID: d.config.NodeID,
		Random: newRandom(), Logger: d.config.Logger, OnFatal: d.reportFatal, Interrupt: ctx.Done(), ScrubPeriod: d.config.ScrubPeriod,
		Keys: keyindex.Options{MemoryBudgetBytes: uint64(d.config.PlanMemory().KeyIndexBytes)},
	}
	options.ShardLoops = d.listLoops()
	options.DiskLimits, options.IsCalibrated = d.config.DiskLimits, true
	options.IndexBacklogBytes = d.config.PlanMemory().ReplicationBytes
	options.Logs.CacheBytes = d.config.PlanMemory().CacheBytes
	if err := retryWhileLocked(func() (err error) { d.store, err = storage.Open(options); return err }); err != nil {
		return err
	}
	// The mark follows each boot at once, so that a start that fails later does not interrupt it.
	if err := d.openContinuityFile(); err != nil {
		return err
	}
	d.continuityMark = d.continuityFile.ResumeMark(d.store.GetDiskID(), d.store.GetBoots())
	return nil
}

// retryWhileLocked repeats open for up to lockTimeout while its error wraps vfs.ErrLocked.
func retryWhileLocked(open func() error) error {
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		if err := open(); !errors.Is(err, vfs.ErrLocked) || time.Now().After(deadline) {
			return err
		}
	}
}

func (d *daemon) openTransport() error {
	listener, err := congestion.ListenWithoutBBR(d.config.PeerAddress)
	if err != nil {
		return fmt.Errorf("--peer-address: %w", err)
	}
	options := transport.Options{
		Loops: d.listLoops(), NodeID: d.config.NodeID, ClusterID: d.key.GetClusterID(), Keys: d.keys,
		Listener: listener, Seeds: d.config.Join, Logger: d.config.Logger, OnDuplicate: d.reportFatal,
		MaxQueueBytes: d.config.PlanMemory().ReplicationBytes,
	}
	if d.certificates != nil {
		options.ServerTLS, options.ClientTLS = d.certificates.GetPeerServerConfig(), d.certificates.GetPeerClientConfig()
	}
	if d.config.ZoneRoundTrip > 0 {
		options.GetDelay = d.getZoneDelay
	}
	d.transport = transport.NewTCP(options)
	return nil
}

func (d *daemon) getZoneDelay(nodeID uint32) time.Duration {
	if d.metadata.GetNode(nodeID).GetZone() == d.metadata.GetNode(d.config.NodeID).GetZone() {
		return 0
	}
	return d.config.ZoneRoundTrip / 2
}

func (d *daemon) startServer() error {
	grpcListener, err := congestion.ListenWithoutBBR(d.config.GRPCAddress)
	if err != nil {
		return fmt.Errorf("--grpc-address: %w", err)
	}
	httpListener, err := congestion.ListenWithoutBBR(d.config.HTTPAddress)
	if err != nil {
		return fmt.Errorf("--http-address: %w", err)
	}
	options := server.Options{
		NodeID: d.config.NodeID, Engine: d.engine, Shards: d.engine.ListShards(), Metadata: d.metadata, Keys: d.keys, Logger: d.config.Logger,
		GetClusterTime: d.engine.GetClusterTime, HasClusterTime: d.engine.HasClusterTime,
		HasUnsavedRevocation: d.engine.HasUnsavedRevocation, CheckDivergence: d.engine.CheckDivergence, ConfirmMovedDisk: d.engine.ConfirmMovedDisk,
		Memory: d.config.PlanMemory(), Process: processMemory{d.config.PlanMemory(), d.transport}, MaxConnections: d.config.MaxConnections, MaxCalls: d.config.MaxCalls,
		GetProcessReport: d.getProcessReport, StatusPage: statuspage.Handler(), Usage: d.usage, BorrowKeyMemory: d.store.LendKeyMemory,
	}
	if d.certificates != nil {
		options.ServerTLS, options.ClientTLS = d.certificates.GetClientFacingConfig(), d.certificates.GetPeerClientConfig()
		options.GetCertificateExpireTime = d.certificates.GetExpireTime
	}
	if d.faulty != nil {
		options.SetFaults = d.setFaults
	}
	if d.server, err = server.New(options); err != nil {
		return err
	}
	go func() { d.reportFatal(d.server.ServeGRPC(grpcListener)) }()
	go func() { d.reportFatal(d.server.ServeHTTP1(httpListener)) }()
	return nil
}

func (d *daemon) setFaults(request *fairlogv1.SetFaultsRequest) {
	d.faulty.SetFaults(vfs.Faults{
		FsyncDelay: request.FsyncDelay.AsDuration(), FsyncStall: request.FsyncStall, DiskStall: request.DiskStall,
		BandwidthBytes: request.DiskBandwidth, FsyncError: request.FsyncError, DiskFull: request.DiskFull,
	})
	d.bucketFaults.isDown.Store(request.ArchiveOutage)
	d.bucketFaults.isUnreliable.Store(request.ArchiveErrors)
	d.loop.InjectClockOffset(request.ClockOffset.AsDuration())
	d.transport.SetPartition(request.Partition, request.PartitionNodeIds)
	keyCounts := make([]map[uint64]uint64, len(d.runners)) // By shard index and log ID.
	for name, keyCount := range request.SyntheticKeys {
		if tenant := d.metadata.GetTenantByName(name); tenant != nil {
			index := d.engine.GetShardIndex(tenant.GroupId)
			if keyCounts[index] == nil {
				keyCounts[index] = map[uint64]uint64{}
			}
			keyCounts[index][tenant.LogId] = keyCount
		}
	}
	for index, counts := range keyCounts {
		if len(counts) > 0 {
			d.runners[index].Post(func() { d.store.Shards[index].Keys.AddSyntheticKeys(counts) })
		}
	}
}

func (d *daemon) shutDown() error {
	d.config.Logger.Info("node stopping: handing off leadership")
	d.server.StartDraining()
	handedOff := make(chan struct{})
	d.loop.Post(func() { d.engine.Shutdown(func() { close(handedOff) }) })
	return d.finishShutdown(handedOff, func(ctx context.Context) {
		d.server.Shutdown(ctx)
		d.transport.Close()
	})
}

// finishShutdown gives half of the shutdown timeout to the leadership handoff, and the rest to stopServing.
// All steps share one deadline, which leaves time for the process to exit.
func (d *daemon) finishShutdown(handedOff <-chan struct{}, stopServing func(context.Context)) error {
	logger, stepTimeout := d.config.Logger, d.config.ShutdownTimeout/2
	ctx, cancel := context.WithTimeout(context.Background(), d.config.ShutdownTimeout-min(stepTimeout/2, exitTime))
	defer cancel()
	delayEnd := time.After(min(d.config.ShutdownDelay, stepTimeout))
	select {
	case <-handedOff:
		time.Sleep(min(redirectPeriod, stepTimeout/4))
	case <-time.After(stepTimeout):
		logger.Warn("the leadership handoff did not finish", "timeout", stepTimeout)
	case err := <-d.fatalErrors:
		return err
	}
	select {
	case <-delayEnd: // A load balancer has seen /readyz fail. The node has forwarded its requests meanwhile.
	case err := <-d.fatalErrors:
		return err
	}
	d.flushUsage(min(usageFlushTimeout, stepTimeout/4))
	stopServing(ctx)
	logger.Info("node stopped")
	select {
	case err := <-d.fatalErrors:
		return err
	default:
		return nil
	}
}
