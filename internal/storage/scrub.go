package storage

import (
	"errors"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// DefaultScrubPeriod is the default of Options.ScrubPeriod.
	DefaultScrubPeriod = 7 * 24 * time.Hour
	// A scrubber earns its budget scrubTicksPerPeriod times in a period, but at most every minScrubInterval.
	scrubTicksPerPeriod = DefaultScrubPeriod / time.Second
	minScrubInterval    = 50 * time.Millisecond
	// minScrubCostBytes is the least that a step costs. A larger step makes the budget negative.
	minScrubCostBytes = vfs.BlockBytes
)

// scrubber paces the verification of one index, so that a pass over its disk space takes ScrubPeriod.
type scrubber struct {
	shard        *Shard
	getDiskBytes func() uint64
	scrubNext    func(done func(sizeBytes int, err error))

	budgetBytes float64
	lastTick    time.Duration
}

// startScrubbers counts the whole WAL for each shard, since any part of it can be that shard's.
func (s *Shard) startScrubbers() {
	for _, started := range []*scrubber{
		{getDiskBytes: func() uint64 { return s.WAL.GetDiskBytes() + s.Logs.GetStats().CompactedBytes }, scrubNext: s.Logs.ScrubNext},
		{getDiskBytes: func() uint64 { return s.Keys.GetStats().DiskBytes }, scrubNext: func(done func(int, error)) { s.Keys.ScrubNext(s.random, done) }},
	} {
		started.shard, started.lastTick = s, s.loop.Now()
		started.scheduleTick()
	}
}

// GetScrubbedBytes returns the bytes that the scrub has verified since Open.
func (s *Store) GetScrubbedBytes() (sum uint64) {
	s.loop.PauseSiblings()
	for _, shard := range s.Shards {
		sum += shard.scrubbedBytes
	}
	return sum
}

func (c *scrubber) scheduleTick() {
	s := c.shard
	interval := max(s.store.options.ScrubPeriod/scrubTicksPerPeriod, minScrubInterval)
	s.loop.After(interval, func() {
		// The limit keeps a pause or a slow disk from being followed by a burst.
		elapsed := min(s.loop.Now()-c.lastTick, 4*interval)
		c.budgetBytes += float64(c.getDiskBytes()) * float64(elapsed) / float64(s.store.options.ScrubPeriod)
		c.lastTick = s.loop.Now()
		c.spendBudget()
	})
}

func (c *scrubber) spendBudget() {
	s := c.shard
	if s.store.isStopped {
		return
	}
	if c.budgetBytes < minScrubCostBytes {
		c.scheduleTick()
		return
	}
	c.scrubNext(func(sizeBytes int, err error) {
		c.budgetBytes -= float64(max(sizeBytes, minScrubCostBytes))
		switch {
		case err == nil:
			s.scrubbedBytes += uint64(sizeBytes)
		case errors.Is(err, vfs.ErrCorrupt):
			s.stopWithError(err)
		default:
			s.store.options.Logger.Warn("the scrub skips a range that it cannot read", "error", err)
		}
		c.spendBudget()
	})
}
