// Package memorylimit divides a node's memory among the components that hold much of it.
package memorylimit

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/hollowmere/fairlog/internal/platform/cgroup"
)

const (
	// MinBytes is the lowest limit with which a node serves the largest append and reads it back.
	MinBytes = 256 << 20

	// Up to a limit of baseBytes, every part scales with the limit. Above it, the scale is baseBytes or half
	// of the limit, and the key index gets the rest: it alone needs more memory as the history grows.
	baseBytes = 1 << 30
	// Queues stop growing at a scale of maxQueueScaleBytes, because longer queues only add delay.
	// Caches stop at maxCacheScaleBytes, and connections, calls and replication at maxClientScaleBytes.
	maxQueueScaleBytes  = 2 << 30
	maxCacheScaleBytes  = 4 << 30
	maxClientScaleBytes = 8 << 30

	// listedTenantBytes is a tenant's metadata, which every node has, and hostedTenantBytes the state of one that appends,
	// on each of its replicas, of which half lead. See docs/sizing.md.
	listedTenantBytes, hostedTenantBytes = 512, 4 << 10
	// A node takes one tenant for each tenantLimitBytes above the least memory for all else: nonTenantBytes, and shardBytes for
	// each shard after the first. See journal/memory-pressure.md.
	tenantLimitBytes = 2 * hostedTenantBytes
	nonTenantBytes   = MinBytes / 4 * 3
	shardBytes       = 3 << 20
	minTenantCount   = 1024
)

// Plan has the most memory that each component may hold, in bytes. The parts add up to 13/16 of
// TotalBytes, plus 1/32 of its first baseBytes. The rest is for garbage, the metadata and the program itself.
type Plan struct {
	TotalBytes int

	ConnectionBytes  int // Buffers and goroutines of client connections.
	CallBytes        int // Goroutines and small messages of open streams and running requests.
	RequestBytes     int // Requests from their arrival until their result, and responses until they are sent.
	ReplicationBytes int // Entries and index entries that are not yet durable, and frames queued for peers.
	CacheBytes       int // The WAL's cache, the offset index, read-ahead and compaction.
	ArchiveBytes     int // Objects that are being uploaded, and blocks that are being read.
	KeyIndexBytes    int // Takes all that the other parts leave.

	// LendableBytes is the part of KeyIndexBytes that connections and calls may borrow beyond their own parts.
	// A connection that has no memory is refused, while a key that has none only costs a disk read.
	LendableBytes int
}

// NewPlan divides totalBytes, which must be at least MinBytes.
func NewPlan(totalBytes int) Plan {
	plan := divideMemory(totalBytes)
	plan.LendableBytes = max(plan.KeyIndexBytes-divideMemory(baseBytes).KeyIndexBytes, 0) / 3 * 2 // The cache of streams keeps its third.
	return plan
}

func divideMemory(totalBytes int) Plan {
	scaleBytes := max(min(totalBytes, baseBytes), totalBytes/2)
	queueScale, clientScale := min(scaleBytes, maxQueueScaleBytes), min(scaleBytes, maxClientScaleBytes)
	plan := Plan{
		TotalBytes:       totalBytes,
		ConnectionBytes:  clientScale / 8,
		CallBytes:        clientScale / 8,
		RequestBytes:     queueScale / 16 * 5,
		ReplicationBytes: clientScale / 16,
		CacheBytes:       min(scaleBytes, maxCacheScaleBytes) / 8,
	}
	plan.KeyIndexBytes = totalBytes/16*13 + min(totalBytes, baseBytes)/32 -
		plan.ConnectionBytes - plan.CallBytes - plan.RequestBytes - plan.ReplicationBytes - plan.CacheBytes
	return plan
}

// GetMaxConnectionBytes returns ConnectionBytes and what connections may borrow.
func (p Plan) GetMaxConnectionBytes() int { return p.ConnectionBytes + p.LendableBytes/3*2 }

// GetMaxCallBytes returns CallBytes and what calls may borrow.
func (p Plan) GetMaxCallBytes() int { return p.CallBytes + p.LendableBytes/3 }

// ComputeTenantBytes returns the memory of a cluster's listedCount tenants on a node that has replicas of hostedCount.
func ComputeTenantBytes(listedCount, hostedCount int) int {
	return listedCount*listedTenantBytes + hostedCount*hostedTenantBytes
}

// ComputeLentBytes returns what the key index must give up while connections, calls and tenants use that much memory.
// It keeps its size at a limit of baseBytes.
func (p Plan) ComputeLentBytes(connectionBytes, callBytes, tenantBytes int) int {
	clientBytes := min(max(connectionBytes-p.ConnectionBytes, 0)+max(callBytes-p.CallBytes, 0), p.LendableBytes)
	return max(clientBytes, min(clientBytes+tenantBytes, p.KeyIndexBytes-divideMemory(baseBytes).KeyIndexBytes))
}

// WithArchive returns the plan of a node with an archive, which gets a fifth of RequestBytes.
func (p Plan) WithArchive() Plan {
	p.ArchiveBytes = p.RequestBytes / 5
	p.RequestBytes -= p.ArchiveBytes
	return p
}

// GetMaxTenantCount returns the number of tenants that may have a replica on the node. Their state has no part of
// its own: it borrows from the key index, and beyond that lowers ReadHeadroomBytes.
func (p Plan) GetMaxTenantCount(shardCount int) int {
	return max((p.TotalBytes-nonTenantBytes-(shardCount-1)*shardBytes)/tenantLimitBytes, minTenantCount)
}

// FindAvailableBytes returns the lower of the cgroup's memory.max and memory.high, or else the machine's memory.
// It fails if that is below MinBytes.
func FindAvailableBytes() (int, error) { return findAvailableBytes(cgroup.ReadLimits()) }

func findAvailableBytes(limits cgroup.Limits) (int, error) {
	availableBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("find the available memory: %w", err)
	}
	availableBytes = min(availableBytes, limits.MemoryHighBytes)
	if availableBytes < MinBytes {
		return 0, fmt.Errorf("the cgroup or the machine allows %d MiB of memory, expected at least %d MiB", availableBytes>>20, MinBytes>>20)
	}
	return int(availableBytes), nil
}
