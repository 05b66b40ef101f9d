package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/daemon"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/platform/gctuner"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server"
	"github.com/hollowmere/fairlog/internal/storage"
)

// The bounds of what a node allocates between two collections. See journal/batching.md.
const minNodeGarbageBytes, maxNodeGarbageBytes = 96 << 20, 256 << 20

// A busy node may allocate more for each core after the first, within a part of its memory limit. See journal/append-cost.md.
const busyGarbageBytesPerCore, busyGarbageDivisor = 256 << 20, 16

// The kernel can fill huge pages that the runtime counts as released, so they stay within what its limit leaves of the node's.
const hugePageDivisor, maxHugePageBytes = 16, 2 << 30

func init() { rootCommand.AddCommand(newServeCommand()) }

func newServeCommand() *cobra.Command {
	config := daemon.Config{ArchiveLocalAge: archiver.DefaultLocalAge}
	var policyName, logLevel, logFormat string
	command := &cobra.Command{
		Use:         "serve",
		Short:       "Run one node",
		Annotations: map[string]string{overridesAnnotation: ""},
		Long: `Run one node until SIGTERM or SIGINT, then hand off its leaderships and exit.

Each flag can also be set by a variable, such as FAIRLOG_DATA_DIR, or by a key in the --config
file, such as data_dir. A flag overrides its variable, which overrides the file.`,
		Example: `  fairlog serve --node-id 1 --data-dir /var/lib/fairlog --cluster-key-file cluster.key
  fairlog serve --config /etc/fairlog/node.yaml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := applySettings(command.LocalNonPersistentFlags()); err != nil {
				return newUsageError("%w", err)
			}
			if config.Admission, err = admission.ParsePolicy(policyName); err != nil {
				return newUsageError("--admission: %w", err)
			}
			logger, err := newNodeLogger(command.ErrOrStderr(), logLevel, logFormat)
			if err != nil {
				return err
			}
			config.Logger = logger.With("node_id", config.NodeID)
			if config.MemoryLimitBytes == 0 {
				availableBytes, err := memorylimit.FindAvailableBytes()
				if err != nil {
					return newUsageError("default of --memory-limit: %w", err)
				}
				config.MemoryLimitBytes = uint64(availableBytes)
			}
			var descriptors syscall.Rlimit
			if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
				return fmt.Errorf("get the file descriptor limit: %w", err)
			}
			maxShardCount := placement.ComputeMaxShardCount(descriptors.Cur)
			if config.ShardCount == 0 {
				config.ShardCount = min(placement.ComputeShardCount(runtime.GOMAXPROCS(0), config.MemoryLimitBytes), maxShardCount)
			}
			if err := config.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			if config.ShardCount > maxShardCount {
				return newUsageError("--shards is %d, and the file descriptor limit is %d: expected %d descriptors for each shard",
					config.ShardCount, descriptors.Cur, placement.DescriptorsPerShard)
			}
			raiseProcessorCount()
			gctuner.ReserveHugePages(int(min(config.MemoryLimitBytes/hugePageDivisor, maxHugePageBytes)))
			config.PlanMemory().LimitRuntime()
			coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
			busyGarbageBytes := min(uint64(coreCount-1)*busyGarbageBytesPerCore, config.MemoryLimitBytes/busyGarbageDivisor)
			gctuner.StartWithBusyBudget(minNodeGarbageBytes, maxNodeGarbageBytes, busyGarbageBytes, coreCount)
			err = daemon.Run(command.Context(), config)
			if errors.Is(err, daemon.ErrQuarantined) && command.Context().Err() == nil {
				return fmt.Errorf("%w; the restart failed: %w", err, reexecuteProcess())
			}
			return err
		},
	}
	flags := command.Flags()
	flags.String(configFlagName, "", "YAML file with values for the other flags")
	flags.Uint32Var(&config.NodeID, "node-id", 0, "this node's ID, as in the cluster spec or in 'fairlog node add' (required)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory from 'fairlog init', or an empty one for a node that joins (required)")
	flags.StringVar(&config.ClusterKeyFile, "cluster-key-file", "", "file from 'fairlog key create' (required)")
	flags.StringVar(&config.RuntimeDirectory, "runtime-dir", "", "directory on tmpfs that outlives the process, for the continuity mark; restoring it or the machine's memory with a disk loses writes (default: one in /dev/shm)")
	flags.BoolVar(&config.AssumeNoRollback, "assume-no-rollback", false, "trust the disk after a reboot once a majority answers; a restored disk then loses writes")
	flags.StringVar(&config.GRPCAddress, "grpc-address", "127.0.0.1:7400", "listen address for gRPC clients")
	flags.StringVar(&config.HTTPAddress, "http-address", "127.0.0.1:7401", "listen address for HTTP clients, metrics and the status page")
	flags.StringVar(&config.PeerAddress, "peer-address", "127.0.0.1:7402", "listen address for other nodes")
	flags.StringSliceVar(&config.Join, "join", nil, "peer addresses of other nodes; omit it only in a one-node cluster")
	flags.StringVar(&config.TLSDirectory, "tls-dir", "", "directory with ca.crt, node.crt and node.key; enables TLS on every listener")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow non-loopback addresses without TLS")
	flags.StringVar(&policyName, "admission", "fair", "'fair', or 'none' to measure what admission control gains")
	flags.Var((*byteCountValue)(&config.MemoryLimitBytes), "memory-limit",
		"limit of the node's memory, without the page cache (default: the cgroup's limit, or else the machine's memory)")
	flags.Var((*byteCountValue)(&config.DiskLimits.BytesPerSecond), "disk-bandwidth", "bytes per second that the data directory's volume is provisioned for, such as 125MiB/s")
	flags.Var((*decimalValue)(&config.DiskLimits.OperationsPerSecond), "disk-iops", "operations per second that the data directory's volume is provisioned for")
	flags.StringVar(&config.ArchiveURL, "archive-url", "", "s3://BUCKET/PREFIX or file:///DIRECTORY of the archive, the same on every node")
	flags.DurationVar(&config.ArchiveInterval, "archive-interval", archiver.DefaultInterval, "age at which a change is uploaded to the archive")
	flags.Var((*longDurationValue)(&config.ArchiveLocalAge), "archive-local-age", "age up to which archived records also stay on the disks")
	flags.IntVar(&config.ShardCount, "shards", 0, "number of event loops among which the node divides its groups (default: about one for every two cores)")
	flags.IntVar(&config.MaxConnections, "max-connections", server.DefaultMaxConnections, "limit of gRPC and HTTP connections")
	flags.IntVar(&config.MaxCalls, "max-calls", server.DefaultMaxCalls, "limit of open streams and running requests")
	flags.DurationVar(&config.ShutdownTimeout, "shutdown-timeout", daemon.DefaultShutdownTimeout, "limit of a graceful shutdown")
	flags.DurationVar(&config.ShutdownDelay, "shutdown-delay", daemon.DefaultShutdownDelay,
		"time for which a stopping node fails /readyz and still serves; at most half of --shutdown-timeout")
	flags.DurationVar(&config.ScrubPeriod, "scrub-period", storage.DefaultScrubPeriod, "time in which the background scrub verifies all stored data")
	flags.StringVar(&logLevel, "log-level", "info", "'debug', 'info', 'warn' or 'error'")
	flags.StringVar(&logFormat, "log-format", "text", "'text' or 'json'")
	flags.BoolVar(&config.EnableFaultInjection, "enable-fault-injection", false, "let administrators inject disk and network faults; for tests only")
	flags.DurationVar(&config.DiskModel.FsyncLatency, "model-fsync-latency", 0, "modelled latency of each fsync")
	flags.Var((*byteCountValue)(&config.DiskModel.BandwidthBytes), "model-disk-bandwidth", "modelled disk bandwidth per second")
	flags.Uint32Var(&config.DiskModel.OperationsPerSecond, "model-disk-iops", 0, "modelled disk operations per second")
	flags.DurationVar(&config.DiskModel.RefillInterval, "model-disk-refill-interval", 0, "modelled disk limits grant each such interval's budget at once, and then stall")
	flags.DurationVar(&config.ZoneRoundTrip, "model-zone-rtt", 0, "modelled round-trip time between zones")
	flags.DurationVar(&config.ClockOffset, "inject-clock-offset", 0, "error of the wall clock, until SetFaults replaces it")
	return command
}

func newNodeLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, newUsageError("--log-level is %q: expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, newUsageError("--log-format is %q: expected text or json", format)
	}
}

// reexecuteProcess replaces the process image and keeps the PID, so that a supervisor sees no
// exit. It returns only on failure.
func reexecuteProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
