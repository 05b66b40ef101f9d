package wal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// The number of prepared segments after the current one is minPreparedCount, plus one for each
	// rollover within rolloverWindow. It is also at least two for each unsynced segment, up to twice maxPreparedCount,
	// because a preparation waits for two syncs.
	minPreparedCount = 2
	maxPreparedCount = 8
	rolloverWindow   = 2 * time.Second
	busyWindow       = 10 * time.Second

	maxAllocationJobs = 8
	noSpaceRetryDelay = 200 * time.Millisecond

	maxSpareCount = 32
	// spareLifetime is how long the pool of an idle WAL keeps spares. A busy one keeps them: on a
	// filesystem with online discard, freeing blocks delays writes.
	spareLifetime = 30 * time.Second
	// busyRemovalInterval separates the removals of a busy WAL's spares above maxSpareCount.
	busyRemovalInterval = 2 * time.Second
)

// sparePool holds files of the segment size, freed or newly allocated. Preparing a spare renames
// it to a future segment number and syncs the directory, so a rollover needs no I/O.
type sparePool struct {
	paths []string
	// unsyncedCount is the number of spares that have the next segment numbers, but no durable name yet.
	unsyncedCount   int
	lastSpareNumber uint64
	rolloverExpiry  [maxPreparedCount - minPreparedCount]time.Duration
	rolloverCount   int
	busyUntil       time.Duration

	allocatingCount int
	renamingCount   int // Includes unsyncedCount, which is 0 during the job.
	isRemoving      bool
	nextRemoval     time.Duration // Earliest time for a busy WAL.
	isBackingOff    bool          // Waiting to retry after ENOSPC.
	isSpaceLow      bool
	isSpaceFull     bool

	hasExpiryTimer bool
	unusedCount    int // Minimum of len(paths) since the expiry timer was set.
	expiredCount   int // Spares that are due for removal.
}

func (p *sparePool) recordRollover(now time.Duration) {
	p.rolloverExpiry[p.rolloverCount%len(p.rolloverExpiry)] = now + rolloverWindow
	p.rolloverCount++
	p.busyUntil = now + busyWindow
}

func (p *sparePool) getPreparedTarget(now time.Duration, unsyncedCount int) int {
	if p.isSpaceLow {
		return minPreparedCount
	}
	target := minPreparedCount
	for _, expiry := range p.rolloverExpiry {
		if now < expiry {
			target++
		}
	}
	return max(target, 2*min(unsyncedCount, maxPreparedCount))
}

func (p *sparePool) takeSpares(count int) []string {
	taken := slices.Clone(p.paths[:count])
	p.paths = slices.Delete(p.paths, 0, count)
	p.unusedCount, p.expiredCount = min(p.unusedCount, len(p.paths)), max(p.expiredCount-count, 0)
	return taken
}

// Start begins to prepare segments. Otherwise the first Flush does, and waits for them.
func (w *WAL) Start() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.prepareSegments()
}

// SetSpaceLow makes the WAL keep as few spare and prepared segments as possible.
func (w *WAL) SetSpaceLow(isLow bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.spares.isSpaceLow = isLow
	w.removeExcessSpares()
}

// SetSpaceFull makes the WAL allocate a segment only if it cannot write without one, which leaves the
// last free space to checkpoints.
func (w *WAL) SetSpaceFull(isFull bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.spares.isSpaceFull = isFull
}

// prepareSegments starts the jobs that bring the number of prepared segments to its target.
func (w *sharedLog) prepareSegments() {
	spares := &w.spares
	if w.isStopped || spares.isBackingOff {
		return
	}
	nextNumber := w.segments.writable[len(w.segments.writable)-1].number + 1
	preparedCount := int(nextNumber-w.layout.getNumber(w.submittedPosition)) - 1 + spares.renamingCount + spares.unsyncedCount
	unsyncedCount := int((w.endPosition.Load() - w.durablePosition.Load()) / w.layout.segmentBytes)
	missingCount := spares.getPreparedTarget(w.loop.Now(), unsyncedCount) - preparedCount
	neededCount := missingCount
	if spares.isSpaceFull {
		neededCount = int(w.layout.getNumber(w.endPosition.Load())-w.layout.getNumber(w.submittedPosition)) + 1 - preparedCount
		neededCount = min(neededCount, missingCount)
	}
	for len(spares.paths)+spares.allocatingCount < neededCount && spares.allocatingCount < maxAllocationJobs {
		w.allocateSpare()
	}
	if count := min(max(missingCount, 0), len(spares.paths)); count+spares.unsyncedCount > 0 && spares.renamingCount == 0 {
		w.renameSpares(spares.takeSpares(count), nextNumber)
	}
}

func (w *sharedLog) allocateSpare() {
	w.spares.allocatingCount++
	w.spares.lastSpareNumber++
	path := w.layout.getPath(w.spares.lastSpareNumber, spareSuffix)
	var err error
	w.loop.Go(func() { err = vfs.AllocateFile(w.layout.fs, path, int64(w.layout.segmentBytes)) }, func() {
		w.spares.allocatingCount--
		if err == nil {
			w.spares.paths = append(w.spares.paths, path)
		}
		w.finishPreparation(err)
	})
}

// renameSpares makes the spares of unsyncedCount, and then paths, the segments from firstNumber on.
func (w *sharedLog) renameSpares(paths []string, firstNumber uint64) {
	spares, namedCount := &w.spares, w.spares.unsyncedCount
	spares.renamingCount, spares.unsyncedCount = namedCount+len(paths), 0
	var prepared []*segmentFile
	firstIndex, sources := namedCount, paths
	var renameErr, err error
	w.loop.Go(func() {
		for ; len(paths) > 0; paths, namedCount = paths[1:], namedCount+1 {
			segmentPath := w.layout.getPath(firstNumber+uint64(namedCount), segmentSuffix)
			if renameErr = w.layout.fs.Rename(paths[0], segmentPath); renameErr != nil {
				break
			}
		}
		prepared, err = w.layout.openNamedSegments(firstNumber, namedCount)
	}, func() {
		if err != nil || w.isStopped {
			_ = closeSegments(prepared) // Nothing was written to them.
			prepared = nil
		}
		for index := firstIndex; index < len(prepared); index++ {
			prepared[index].isRecycled = strings.HasSuffix(sources[index-firstIndex], segmentSuffix)
		}
		spares.renamingCount, spares.unsyncedCount = 0, namedCount-len(prepared)
		spares.paths = append(spares.paths, paths...)
		w.removeRetiredSpares()
		w.segments.writable = append(w.segments.writable, prepared...)
		w.finishPreparation(cmp.Or(err, renameErr))
		w.startJobs()
	})
}

// openNamedSegments makes the names of count segments durable, and opens them. It runs in a job.
func (l layout) openNamedSegments(firstNumber uint64, count int) (opened []*segmentFile, err error) {
	for index := range uint64(count) {
		segment, err := l.openSegment(firstNumber + index)
		if err != nil {
			return opened, err
		}
		opened = append(opened, segment)
	}
	return opened, l.fs.SyncDirectory(l.directory)
}

func (w *sharedLog) finishPreparation(err error) {
	switch {
	case w.isStopped:
	case err == nil:
		w.prepareSegments()
	case !vfs.IsNoSpace(err):
		w.stopWithError(fmt.Errorf("prepare WAL segment: %w", err))
	case !w.spares.isBackingOff:
		w.spares.isBackingOff = true
		w.loop.After(noSpaceRetryDelay, func() {
			w.spares.isBackingOff = false
			w.prepareSegments()
		})
		w.reportNoSpace(w.requestedPosition > w.durablePosition.Load() && len(w.flushes) == 0)
	}
}

// removeExcessSpares removes, one at a time, the spares that are expired or above the pool's bound.
func (w *sharedLog) removeExcessSpares() {
	spares := &w.spares
	if w.isStopped || spares.isRemoving || len(spares.paths) == 0 {
		return
	}
	limit := maxSpareCount
	if spares.isSpaceLow {
		limit = 1
	}
	if len(spares.paths) <= limit && spares.expiredCount == 0 {
		w.scheduleSpareExpiry()
		return
	}
	if now := w.loop.Now(); w.isBusy() && !spares.isSpaceLow {
		if now < spares.nextRemoval {
			return
		}
		spares.nextRemoval = now + busyRemovalInterval
		w.loop.After(busyRemovalInterval, w.removeExcessSpares)
	}
	spares.isRemoving = true
	w.removeFile(spares.takeSpares(1)[0], func(err error) {
		if err != nil {
			w.stopWithError(fmt.Errorf("remove spare WAL segment: %w", err))
		}
		spares.isRemoving = false
		w.removeExcessSpares()
	})
}

// removeFile calls done with the mutex, in a later event.
func (w *sharedLog) removeFile(path string, done func(error)) {
	w.callUnlocked(func() {
		w.options.IOScheduler.RemoveFile(w.layout.fs, path, func(err error) { w.loop.lockEvent(func() { done(err) })() })
	})
}

// isBusy reports whether the WAL has filled a segment within busyWindow.
func (w *sharedLog) isBusy() bool {
	return w.loop.Now() < w.spares.busyUntil
}

func (w *sharedLog) scheduleSpareExpiry() {
	spares := &w.spares
	if spares.hasExpiryTimer {
		return
	}
	spares.hasExpiryTimer, spares.unusedCount = true, len(spares.paths)
	w.loop.After(spareLifetime, func() {
		spares.hasExpiryTimer = false
		if !w.isBusy() {
			spares.expiredCount = spares.unusedCount
		}
		w.removeExcessSpares()
	})
}
