package keyindex

import (
	"math/rand/v2"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// scrubCursor is the next block that the scrub reads.
type scrubCursor struct {
	runID      uint64
	blockIndex int
}

// ScrubNext reads and verifies the next 256 KiB of blocks. The calls cycle through the runs. The
// first call starts at a block that is drawn from random. done receives the bytes read, and an
// error that wraps vfs.ErrCorrupt for damage. Only one call may run at a time.
func (x *Index) ScrubNext(random *rand.Rand, done func(sizeBytes int, err error)) {
	source := x.advanceScrub(random)
	if source == nil {
		x.loop.Post(func() { done(0, nil) })
		return
	}
	firstBlock := x.scrub.blockIndex
	blockCount := min(stepBytes/blockBytes, source.blockCount-firstBlock)
	x.scrub.blockIndex += blockCount
	source.referenceCount++
	var err error
	x.ioScheduler.Go(ioscheduler.Maintenance, blockCount*blockBytes, func() {
		err = newRunReader(source, blockCount).fillBuffer(firstBlock, blockCount)
	}, func() {
		x.releaseRun(source)
		done(blockCount*blockBytes, err)
	})
}

// skipReplacedRuns moves the cursor past runs[start:end], if it is there. Their merge has verified what it keeps.
func (x *Index) skipReplacedRuns(start, end int) {
	if x.scrub != nil && slices.ContainsFunc(x.runs[start:end], func(r *run) bool { return r.id == x.scrub.runID }) {
		x.scrub = &scrubCursor{runID: x.runs[end%len(x.runs)].id}
	}
}

// advanceScrub moves the cursor to an existing block and returns its run, or nil if there is no block.
func (x *Index) advanceScrub(random *rand.Rand) *run {
	totalBlockCount, blockIndex := 0, -1 // Both count the blocks of all runs, in order.
	for _, r := range x.runs {
		if x.scrub != nil && r.id == x.scrub.runID {
			blockIndex = totalBlockCount + x.scrub.blockIndex
		}
		totalBlockCount += r.blockCount
	}
	if totalBlockCount == 0 {
		return nil
	}
	if blockIndex < 0 {
		blockIndex = random.IntN(totalBlockCount)
	}
	blockIndex %= totalBlockCount
	source := x.runs[slices.IndexFunc(x.runs, func(r *run) bool {
		blockIndex -= r.blockCount
		return blockIndex < 0
	})]
	x.scrub = &scrubCursor{runID: source.id, blockIndex: blockIndex + source.blockCount}
	return source
}
