// Package usagehistory keeps each tenant's usage by minute, off the event loop and outside the replicated logs.
//
// A node stores what its own leaders measured, and sends a copy of each block to one other node. Records are
// additive, so a query adds up the parts of all nodes, whichever of them led a tenant. The history is not needed
// for any other answer: if the disk or the other node does not take a block, the node carries on.
// See journal/usage-history.md.
package usagehistory

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// DefaultMinuteCount is 8 days.
	DefaultMinuteCount = 8 * 24 * 60
	// At maxQueuedPeriodCount, further periods are dropped. Their consumer never waits for I/O.
	maxQueuedPeriodCount = 256
	maxScanCount         = 2
)

// Options configures a History.
type Options struct {
	FS        vfs.FS
	Directory string
	Source    Source
	Logger    *slog.Logger
	// MinuteCount is the number of minutes with measurements that are kept; 0 for DefaultMinuteCount.
	MinuteCount int
}

// Peers stores copies of blocks on other nodes.
type Peers interface {
	// ChooseUsageCopyNode returns the node that is to keep the copy of a new block, or 0 if there is none.
	ChooseUsageCopyNode() uint32
	// SendUsageBlock has that node call AddCopy, within a bounded time.
	SendUsageBlock(ctx context.Context, nodeID uint32, block *fairlogv1.UsageBlock) error
}

// History is one node's part of the usage history. It is safe for concurrent use.
type History struct {
	source            Source
	logger            *slog.Logger
	directory         directory
	unsaved, uncopied outbox
	periods           chan usage.Period
	scanSlots         chan struct{}

	// Only Run's goroutine uses these.
	openMinute  int64
	openBlocks  []*openBlock
	openTenants map[uint64]*usage.Counts
}

// openBlock is a block of the current minute.
type openBlock struct {
	blockID, revision uint64
	// copyNodeID never changes, so that no two nodes have copies of one block, and a query counts it once.
	copyNodeID uint32
	tenants    []*usage.Counts
	coverage   usage.Coverage // Empty except in the first block.
}

// Open lists the existing blocks. It writes nothing, so it succeeds on a full disk.
func Open(options Options) (*History, error) {
	h := &History{
		source: options.Source, logger: options.Logger,
		directory: directory{
			fs: options.FS, path: options.Directory, maxMinuteCount: cmp.Or(options.MinuteCount, DefaultMinuteCount),
		},
		unsaved:     outbox{logger: options.Logger, failureMessage: "the usage history cannot be saved; retrying"},
		uncopied:    outbox{logger: options.Logger, failureMessage: "the usage history cannot be copied; retrying"},
		periods:     make(chan usage.Period, maxQueuedPeriodCount),
		scanSlots:   make(chan struct{}, maxScanCount),
		openTenants: map[uint64]*usage.Counts{},
	}
	h.unsaved.deliver = h.directory.saveBlock
	if err := h.directory.loadNames(); vfs.IsNoSpace(err) { // A copy-on-write filesystem needs space to remove a file.
		options.Logger.Warn("cannot remove obsolete files of the usage history; the next start retries", "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("open the usage history in %q: %w", options.Directory, err)
	}
	return h, nil
}

// AddPeriod adds the measurements of an event loop. It never blocks.
func (h *History) AddPeriod(period usage.Period) {
	select {
	case h.periods <- period:
	default:
	}
}

// AddCopy stores a block of another node.
func (h *History) AddCopy(block *fairlogv1.UsageBlock) {
	h.unsaved.addDelivery(&delivery{block: block})
}

// Run stores and copies the added periods until ctx ends, and then the remaining ones. A stalled disk can block it.
func (h *History) Run(ctx context.Context, peers Peers) {
	h.uncopied.deliver = func(ctx context.Context, d *delivery) error { return peers.SendUsageBlock(ctx, d.copyNodeID, d.block) }
	deliveryContext, stopDeliveries := context.WithCancel(context.WithoutCancel(ctx))
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	defer stopDeliveries()
	deliveries.Go(func() { h.unsaved.runDeliveries(deliveryContext) })
	deliveries.Go(func() { h.uncopied.runDeliveries(deliveryContext) })
	for ctx.Err() == nil {
		select {
		case period := <-h.periods:
			h.mergePeriod(period, peers)
		case <-ctx.Done():
		}
	}
	for len(h.periods) > 0 {
		h.mergePeriod(<-h.periods, peers)
	}
}

// GetMinute returns the number of the minute that contains instant.
func GetMinute(instant time.Time) int64 { return instant.Truncate(time.Minute).Unix() / 60 }

// mergePeriod adds period to the blocks of its minute, and publishes them.
func (h *History) mergePeriod(period usage.Period, peers Peers) {
	if minute := GetMinute(time.Unix(0, period.StartUnixNano)); minute != h.openMinute {
		h.openMinute, h.openBlocks = minute, nil
		clear(h.openTenants)
	}
	if len(h.openBlocks) == 0 {
		h.addOpenBlock(peers)
	}
	h.openBlocks[0].coverage.AddPeriod(h.source.NodeID, period)
	builder := new(usage.RecordBuilder)
	for _, counts := range period.Tenants {
		h.openTenant(counts.GetTenantID(), peers).AddRecord(builder.Build(counts))
	}
	for _, open := range slices.Backward(h.openBlocks) { // The coverage claims that the counts are stored, so its block is last.
		open.revision++
		block := &fairlogv1.UsageBlock{
			Minute: h.openMinute, NodeId: h.source.NodeID, DiskId: h.source.DiskID, BlockId: open.blockID,
			Data: appendCoverage(encodeBlock(open.tenants), open.coverage), Revision: open.revision,
		}
		h.unsaved.addDelivery(&delivery{block: block})
		if open.copyNodeID != 0 {
			h.uncopied.addDelivery(&delivery{block: block, copyNodeID: open.copyNodeID})
		}
	}
}

func (h *History) addOpenBlock(peers Peers) {
	h.openBlocks = append(h.openBlocks, &openBlock{blockID: rand.Uint64(), copyNodeID: peers.ChooseUsageCopyNode()})
}

// openTenant returns the tenant's counts in the current minute, which it adds to a block if they are new.
func (h *History) openTenant(tenantID uint64, peers Peers) *usage.Counts {
	if h.openTenants[tenantID] == nil {
		if len(h.openTenants) == len(h.openBlocks)*maxRecordCount {
			h.addOpenBlock(peers)
		}
		h.openTenants[tenantID] = new(usage.Counts)
		block := h.openBlocks[len(h.openBlocks)-1]
		block.tenants = append(block.tenants, h.openTenants[tenantID])
	}
	return h.openTenants[tenantID]
}
