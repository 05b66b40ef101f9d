package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// Config configures a node. docs/configuration.md describes the flag of each field.
type Config struct {
	NodeID         uint32
	DataDirectory  string
	ClusterKeyFile string

	RuntimeDirectory string // Empty selects rollback.GetDefaultMarkDirectory.
	// AssumeNoRollback lets two zones resume after a reboot without an operator. It is off by default, because a
	// restored disk then loses acknowledged writes. Set it only where no disk can be restored. See journal/restart-rule.md.
	AssumeNoRollback bool

	// The listen addresses.
	GRPCAddress, HTTPAddress, PeerAddress string
	// Join has peer addresses, which a node without metadata dials.
	Join []string

	TLSDirectory string
	Insecure     bool

	// ShardCount is the number of event loops. See placement.ComputeShardCount.
	ShardCount       int
	MemoryLimitBytes uint64
	DiskLimits       ioscheduler.Limits

	// ArchiveURL bounds the local disk use and gives the cluster a backup. It is empty by default, because it needs a bucket
	// that all nodes share. Set it for any log that is to last. See journal/archive.md.
	ArchiveURL                       string
	ArchiveInterval, ArchiveLocalAge time.Duration

	Admission       admission.Policy
	MaxConnections  int
	MaxCalls        int
	ShutdownTimeout time.Duration
	ShutdownDelay   time.Duration // For which a stopping node serves while it is not ready. At most half of ShutdownTimeout applies.
	ScrubPeriod     time.Duration

	EnableFaultInjection bool
	DiskModel            vfs.DiskModel
	ZoneRoundTrip        time.Duration
	ClockOffset          time.Duration

	Logger *slog.Logger
}

// maxShardCount is well above the loops that one WAL can serve.
const maxShardCount = 16

// A lower limit of a disk would stall the node, and is most likely a number without its unit.
const (
	minDiskBandwidth = 1e6
	minDiskIOPS      = 100
)

// PlanMemory divides MemoryLimitBytes among the node's components.
func (c *Config) PlanMemory() memorylimit.Plan {
	plan := memorylimit.NewPlan(int(c.MemoryLimitBytes))
	memtableBytes, streamCacheBytes := keyindex.ComputeFixedBytes(plan.KeyIndexBytes, max(c.ShardCount, 1))
	plan.LendableBytes = min(plan.LendableBytes, plan.KeyIndexBytes-memtableBytes-streamCacheBytes)
	if c.ArchiveURL != "" {
		return plan.WithArchive()
	}
	return plan
}

// Validate names the first flag whose value is missing, invalid or unsafe.
func (c *Config) Validate() error {
	switch {
	case c.NodeID == 0 || c.NodeID > metadata.MaxNodeID:
		return fmt.Errorf("--node-id is %d: expected 1 to %d", c.NodeID, metadata.MaxNodeID)
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.ClusterKeyFile == "":
		return errors.New("--cluster-key-file is required")
	case c.Insecure && c.TLSDirectory != "":
		return errors.New("--insecure and --tls-dir exclude each other")
	case c.MaxConnections < 1 || c.MaxCalls < 1:
		return fmt.Errorf("--max-connections is %d and --max-calls is %d: expected at least 1", c.MaxConnections, c.MaxCalls)
	case c.ShardCount < 1 || c.ShardCount > maxShardCount:
		return fmt.Errorf("--shards is %d: expected 1 to %d", c.ShardCount, maxShardCount)
	case c.MemoryLimitBytes < memorylimit.MinBytes || c.MemoryLimitBytes > math.MaxInt:
		return fmt.Errorf("--memory-limit is %d bytes: expected %d MiB to 8 EiB", c.MemoryLimitBytes, memorylimit.MinBytes>>20)
	case c.ArchiveURL != "" && (c.ArchiveInterval < minArchiveInterval || c.ArchiveInterval > maxArchiveInterval):
		return fmt.Errorf("--archive-interval is %v: expected %v to %v", c.ArchiveInterval, minArchiveInterval, maxArchiveInterval)
	case c.DiskLimits.BytesPerSecond != 0 && c.DiskLimits.BytesPerSecond < minDiskBandwidth:
		return fmt.Errorf("--disk-bandwidth is %d bytes per second: expected at least 1MB, such as 125MiB", c.DiskLimits.BytesPerSecond)
	case c.DiskLimits.OperationsPerSecond != 0 && c.DiskLimits.OperationsPerSecond < minDiskIOPS:
		return fmt.Errorf("--disk-iops is %d: expected at least %d", c.DiskLimits.OperationsPerSecond, minDiskIOPS)
	case c.ShutdownTimeout <= 0:
		return fmt.Errorf("--shutdown-timeout is %v: expected a positive duration", c.ShutdownTimeout)
	case c.ShutdownDelay < 0:
		return fmt.Errorf("--shutdown-delay is %v: expected 0 or more", c.ShutdownDelay)
	case c.ScrubPeriod < time.Second:
		return fmt.Errorf("--scrub-period is %v: expected at least 1s", c.ScrubPeriod)
	case c.DiskModel.FsyncLatency < 0 || c.ZoneRoundTrip < 0:
		return fmt.Errorf("--model-fsync-latency is %v and --model-zone-rtt is %v: expected 0 or more", c.DiskModel.FsyncLatency, c.ZoneRoundTrip)
	case c.DiskModel.RefillInterval < 0:
		return fmt.Errorf("--model-disk-refill-interval is %v: expected 0 or more", c.DiskModel.RefillInterval)
	case !c.EnableFaultInjection && (c.DiskModel != vfs.DiskModel{} || c.ZoneRoundTrip != 0 || c.ClockOffset != 0):
		return errors.New("--inject-clock-offset and the --model flags require --enable-fault-injection")
	}
	for _, listen := range []struct{ flag, address string }{
		{"--grpc-address", c.GRPCAddress}, {"--http-address", c.HTTPAddress}, {"--peer-address", c.PeerAddress},
	} {
		host, err := parseHost(listen.address)
		if err != nil {
			return fmt.Errorf("%s is %q: expected HOST:PORT: %w", listen.flag, listen.address, err)
		}
		if host != "localhost" && !net.ParseIP(host).IsLoopback() && c.TLSDirectory == "" && !c.Insecure {
			return fmt.Errorf("%s %s is not a loopback address: give --tls-dir, or --insecure to send tokens and records in plaintext", listen.flag, listen.address)
		}
	}
	for _, address := range c.Join {
		if _, err := parseHost(address); err != nil {
			return fmt.Errorf("--join has %q: expected HOST:PORT: %w", address, err)
		} else if strings.HasSuffix(address, ":0") {
			return fmt.Errorf("--join has %q: expected a port from 1 to 65535", address)
		}
	}
	if _, err := c.getArchiveOptions(); err != nil {
		return err
	}
	return c.validateRuntimeDirectory()
}

// parseHost returns the host of an address with a valid port.
func parseHost(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err == nil && port == "" { // The net package would select a random one.
		err = errors.New("the port is empty")
	} else if err == nil {
		_, err = net.DefaultResolver.LookupPort(context.Background(), "tcp", port)
	}
	return host, err
}
