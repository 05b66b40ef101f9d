package server

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/cgroup"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// Defaults of Options. The memory limit and the descriptor limit can lower them.
const (
	DefaultMaxConnections = 16384
	DefaultMaxCalls       = 32768
)

const (
	// The memory of an open connection and of an open call. See journal/many-tenants.md.
	connectionBytes = 64 << 10
	callBytes       = 32 << 10
	// The sockets beyond the pool tenantlimit.Connections are 1/spareSocketDivisor of it, and at least minSpareSockets.
	spareSocketDivisor = 4
	minSpareSockets    = 32
	// cachedTokensPerSocket leaves room for a proxy's tokens. connectionBytes covers their memory.
	cachedTokensPerSocket = 8
	// clientLimitReportTime is how long a refusal by a pool stays a problem, as long as one for a quota.
	clientLimitReportTime = 20 * time.Second
)

// createLimits sizes the limiter and the connection table. Clients get at most half of the process's file
// descriptors, because a node that cannot open a file must exit.
func (s *Server) createLimits() error {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return fmt.Errorf("get the file descriptor limit: %w", err)
	}
	options := &s.options
	maxConnections := cmp.Or(options.MaxConnections, DefaultMaxConnections)
	maxSockets := min(int(min(descriptors.Cur/2, math.MaxInt32)), options.Memory.GetMaxConnectionBytes()/connectionBytes)
	connectionCount := max(min(maxConnections, maxSockets*spareSocketDivisor/(spareSocketDivisor+1)), 1)
	if connectionCount < maxConnections {
		options.Logger.Info("the memory limit or the file descriptor limit lowers --max-connections",
			"max_connections", connectionCount, "memory_limit", options.Memory.TotalBytes, "descriptor_limit", descriptors.Cur)
	}
	s.connections = &connectionTable{maxCount: connectionCount + max(connectionCount/spareSocketDivisor, minSpareSockets)}
	growDescriptorTable(min(2*s.connections.maxCount, int(min(descriptors.Cur, math.MaxInt32))))
	s.limiter = tenantlimit.New(tenantlimit.Options{
		Shards: options.Shards, GetShardIndex: options.Engine.GetShardIndex, Metadata: options.Metadata,
		CoreCount:       min(float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU())), cgroup.ReadLimits().CoreCount),
		ConnectionCount: connectionCount,
		CallCount:       min(cmp.Or(options.MaxCalls, DefaultMaxCalls), options.Memory.GetMaxCallBytes()/callBytes),
		RequestBytes:    options.Memory.RequestBytes,
	})
	s.connections.anonymous = s.limiter.GetFrameAccount()
	return nil
}

// borrowKeyMemory reports what the open connections, the calls and the tenants take from the key index.
func (s *Server) borrowKeyMemory() {
	if s.options.BorrowKeyMemory != nil {
		callCount := int(s.limiter.DescribePools()[tenantlimit.Calls].Used)
		tenantBytes := memorylimit.ComputeTenantBytes(s.metadata.CountTenants(), s.metadata.CountTenantsByNode()[s.options.NodeID])
		s.options.BorrowKeyMemory(uint64(s.options.Memory.ComputeLentBytes(s.connections.getCount()*connectionBytes, callCount*callBytes, tenantBytes)))
	}
}

// growDescriptorTable sizes the kernel's table for descriptorCount. Linux doubles it on demand, and each doubling
// blocks every thread that opens a file or a socket for about 25 ms. An error only leaves the table as it is.
func growDescriptorTable(descriptorCount int) {
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, descriptorCount-1); err == nil {
		_ = unix.Close(highest)
	}
}

// addPools adds the pools to report, and a problem for each that clients hold for long and that is nearly full or has just refused one.
func (s *Server) addPools(report *fairlogv1.NodeReport) {
	report.Pools = s.limiter.DescribePools()
	for _, resource := range []tenantlimit.Resource{tenantlimit.Connections, tenantlimit.Calls, tenantlimit.TailPositions} {
		if pool := report.Pools[resource]; pool.Used*5 >= pool.Capacity*4 {
			report.Problems = append(report.Problems, newProblem("client_limit", severityWarning,
				"Node %d is at or near its limit of %s: %d of %d are in use, and it has refused %d requests.",
				report.NodeId, pool.Name, pool.Used, pool.Capacity, pool.RefusalCount))
		} else if tenantID, found := s.limiter.FindRecentRefusal(resource, clientLimitReportTime); found {
			holder := "a token for all tenants"
			if tenantID != 0 {
				holder = fmt.Sprintf("tenant %q", s.metadata.GetTenant(tenantID).GetName())
			}
			report.Problems = append(report.Problems, newProblem("client_limit", severityWarning,
				"Node %d has refused requests of %s, which was at its part of the node's %s: %d of %d are in use.",
				report.NodeId, holder, pool.Name, pool.Used, pool.Capacity))
		}
	}
}
