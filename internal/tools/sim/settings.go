package sim

import (
	"math/rand/v2"
	"time"

	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

var zones = []string{"a", "b", "c"}

// settings are the sizes and rates of one run.
type settings struct {
	nodeCount, groupCount, tenantCount int
	storage                            storage.Options  // Only its sizes, intervals and limits are set.
	archive                            archiver.Options // Without the bucket. The zero value is no archive.
	losesObjects                       bool             // The bucket can lose segments and packs.
	hasStreams                         bool             // Most writes have streams.
	hasConsumers                       bool             // The workload changes and reads consumers.
	shardCounts                        []int            // See drawShardCounts. Nil is one shard.
	assumesNoRollback                  bool
	replicationBytes, maxTenantCount   int // See node.Config.

	networkDelay  time.Duration // One way, between half and all of this.
	linkBandwidth float64       // Bytes per second of each connection.
	syncTime      time.Duration // Of a healthy disk, between half and all of this.
	diskBandwidth float64       // Bytes per second.
	diskReadTime  time.Duration // The least time between the starts of two reads. 0 is no limit.
	// diskRefillInterval, if not 0, makes diskBandwidth a token bucket that is refilled at this interval.
	diskRefillInterval time.Duration

	requestInterval time.Duration // Mean time between client operations.
	faultInterval   time.Duration // Mean time between faults.
	faultTime       time.Duration
}

// drawSettings makes the storage small, so that a short run recycles segments, merges and compacts.
func drawSettings(random *rand.Rand) settings {
	const millisecond = time.Millisecond
	drawn := settings{
		nodeCount:   drawElement(random, 3, 3, 3, 4, 4, 5, 6, 7),
		groupCount:  1 + random.IntN(3),
		tenantCount: 1 + random.IntN(4),
		storage: storage.Options{
			SegmentBytes:       drawElement[uint64](random, 512<<10, 512<<10, 1<<20),
			CheckpointInterval: drawElement(random, 200*millisecond, time.Second, 3*time.Second),
			ScrubPeriod:        drawElement(random, 0, 0, 0, 20*time.Second),
			Logs: logstore.Options{
				CacheBytes:    drawElement(random, 256<<10, 1<<20, 0),
				MemtableBytes: drawElement(random, 16<<10, 1<<20),
				CompactionAge: drawElement(random, time.Second, 5*time.Second, time.Minute),
			},
			Keys: keyindex.Options{
				MemtableKeys:      drawElement(random, 32, 256, 4096),
				MergeFanout:       drawElement(random, 2, 8),
				MemoryBudgetBytes: drawElement[uint64](random, 1, 60_000, 0),
			},
		},
		networkDelay:    drawElement(random, millisecond/10, millisecond/2, 3*millisecond),
		linkBandwidth:   drawElement(random, 20e6, 1e9),
		syncTime:        drawElement(random, millisecond/5, millisecond/5, millisecond, millisecond, 8*millisecond, 50*millisecond),
		diskBandwidth:   drawElement(random, 100e6, 1e9),
		requestInterval: drawElement(random, 10*millisecond, 20*millisecond, 60*millisecond),
		faultInterval:   drawElement(random, 150*millisecond, 400*millisecond, time.Second),
		faultTime:       drawElement(random, 5*time.Second, 10*time.Second, 20*time.Second),
	}
	if drawn.faultTime == 10*time.Second { // A third of the runs, without a draw that would change the others.
		drawn.storage.DiskLimits = ioscheduler.Limits{BytesPerSecond: uint64(drawn.diskBandwidth), OperationsPerSecond: 3000}
	}
	drawn.storage.IsCalibrated = drawn.faultTime == 5*time.Second && drawn.diskBandwidth < 1e9 // A sixth. A faster disk would take more writes.
	return drawn
}
