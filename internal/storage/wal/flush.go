package wal

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	// maxFlushBytes bounds the writes of one flush, so that a backlog becomes durable in steps.
	maxFlushBytes = 4 << 20
	// Up to maxFlushCount flushes overlap, so that the disk writes during an fsync's latency. Another
	// starts when minOverlapBytes wait, or after overlapDelay on a disk whose every fsync takes that long.
	maxFlushCount   = 4
	minOverlapBytes = 160 << 10
	overlapDelay    = 2 * time.Millisecond
	// A flush of several writes is overlapped only after its time at backlogRate. A disk that recovers
	// from a fault then writes its backlog one write at a time, and leaves room in the device's queue.
	backlogRate     = 128 << 20
	minBacklogBytes = 2 * maxBufferBytes
	// What a busy WAL writes in usualFlushTime is no backlog. One job at a time could not copy and write that rate.
	usualFlushTime = 8 * time.Millisecond
	// Once they have all run for writeAheadDelay, later frames are written without a sync, in pieces
	// of minWriteAheadBytes to maxWriteAheadBytes. The next flush then has little left to write.
	writeAheadDelay    = 5 * time.Millisecond
	minWriteAheadBytes = 256 << 10
	maxWriteAheadBytes = 1 << 20
	// maxWriteAheadCount applies to such a busy WAL. Any other has one job.
	maxWriteAheadCount = 3
)

// Flush requests that all appended records become durable. If a flush is running, the next one
// starts when it ends, or earlier under the conditions at maxFlushCount.
func (w *WAL) Flush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.requestFlush()
}

// requestFlush requires the mutex.
func (w *WAL) requestFlush() {
	w.requestedPosition = w.endPosition.Load()
	if w.isOnFlushLoop() {
		w.startJobs()
	} else if !w.isStartPosted && w.requestedPosition > w.getFlushingPosition() {
		w.isStartPosted = true
		w.callerLoop.PostTo(w.options.Loop, w.startEvent)
	}
}

// getFlushingPosition returns the durable position after the running flushes. Records that were written ahead lie beyond it.
func (w *sharedLog) getFlushingPosition() uint64 {
	if len(w.flushes) == 0 {
		return w.durablePosition.Load()
	}
	return w.flushes[len(w.flushes)-1].position
}

type durableWaiter struct {
	position uint64
	loop     eventloop.Loop
	done     func()
}

// FlushAndNotify is like Flush, and calls done in a later event once the records appended so far
// are durable. The caller bounds the number of its outstanding calls.
func (w *WAL) FlushAndNotify(done func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiters = append(w.waiters, durableWaiter{w.endPosition.Load(), w.callerLoop, done})
	w.notifyWaiters()
	w.requestFlush()
}

func (w *sharedLog) notifyWaiters() {
	for len(w.waiters) > 0 && w.waiters[0].position <= w.durablePosition.Load() {
		w.waiters[0].loop.Post(w.waiters[0].done)
		w.waiters = slices.Delete(w.waiters, 0, 1)
	}
}

// startJobs starts a flush or a write-ahead job if one is due. A flush waits for the write-ahead
// jobs, because a sync covers only completed writes.
func (w *sharedLog) startJobs() {
	switch {
	case w.isStopped || w.rewrite.isNeeded || w.requestedPosition <= w.durablePosition.Load():
	case w.writeAheadCount > 0:
		if w.writeAheadCount < maxWriteAheadCount && w.getBacklogBytes() > minBacklogBytes && w.isWriteAheadDue(maxWriteAheadBytes) {
			w.startWriteAhead()
		}
	case w.isFlushTooEarly():
		w.scheduleSpacedFlush()
	case len(w.flushes) == 0:
		w.startFlush()
	case len(w.flushes) < maxFlushCount:
		pendingBytes := w.endPosition.Load() - min(w.submittedPosition, w.endPosition.Load())
		last := w.flushes[len(w.flushes)-1]
		age := w.loop.Now() - last.start
		isOverdue := w.health.monitor.GetBaseline() >= overlapDelay && age >= overlapDelay
		isWritingBacklog := last.writeBytes > w.getBacklogBytes() && age.Seconds()*backlogRate < float64(last.writeBytes)
		isLarge := pendingBytes >= minOverlapBytes && (pendingBytes >= maxBufferBytes/2 || !w.options.IOScheduler.IsContended())
		if !isWritingBacklog && (isLarge || pendingBytes > 0 && isOverdue) {
			w.startFlush()
		}
	case w.isWriteAheadDue(minWriteAheadBytes):
		w.startWriteAhead()
	}
}

// getBacklogBytes returns the size above which a flush is a backlog.
func (w *sharedLog) getBacklogBytes() uint64 {
	return max(minBacklogBytes, uint64(w.options.IOScheduler.GetWriteRate()*usualFlushTime.Seconds()))
}

func (w *sharedLog) isWriteAheadDue(minBytes uint64) bool {
	return len(w.flushes) == maxFlushCount && w.endPosition.Load()-w.submittedPosition >= minBytes &&
		w.loop.Now()-w.flushes[len(w.flushes)-1].start >= writeAheadDelay
}

// flush makes the WAL durable up to position, once every earlier flush has ended too.
type flush struct {
	position    uint64
	writeBytes  uint64
	queuedBytes uint64 // writeBytes of this flush and of those that were running at its start.
	start       time.Duration
	deviceTime  time.Duration // Of its longest job, without the waits for the event loop.
	handoffTime time.Duration // The rest of the time until its jobs had ended.
	jobCount    int           // One for each segment that it syncs.
}

// takeFrames removes and returns the oldest unsubmitted frames that can be written: at least one,
// and otherwise at most maxBytes. It marks their segments dirty.
func (w *sharedLog) takeFrames(maxBytes uint64) (frames []frame, totalBytes uint64) {
	for {
		next := w.openFrame
		if len(w.sealedFrames) > 0 {
			next = w.sealedFrames[0]
		}
		if next.buffer == nil || len(frames) > 0 && totalBytes+next.end-next.position > maxBytes {
			return frames, totalBytes
		}
		// Recovery relies on this rule to detect a missing last segment.
		number := w.layout.getNumber(next.position)
		if w.segments.findWritable(number+1) == nil {
			return frames, totalBytes
		}
		if len(w.sealedFrames) > 0 {
			w.sealedFrames = slices.Delete(w.sealedFrames, 0, 1)
		} else {
			w.openFrame = frame{}
		}
		w.segments.findWritable(number).isDirty = true
		frames, totalBytes = append(frames, next), totalBytes+next.end-next.position
		w.submittedPosition = next.end
		w.rewrite.frames = append(w.rewrite.frames, next)
	}
}

// startFlush writes the pending frames and syncs each dirty segment in a job of its own, so a
// flush that spans a rollover takes the time of one sync.
func (w *sharedLog) startFlush() {
	frames, totalBytes := w.takeFrames(maxFlushBytes)
	w.prepareSegments()
	if len(w.flushes) > 0 && len(frames) == 0 {
		return
	}
	if w.submittedPosition == w.durablePosition.Load() {
		w.recordStall()
		return
	}
	started := w.addFlush(w.submittedPosition, totalBytes, false)
	w.chargeFlush()
	for _, segment := range w.segments.writable {
		if segment.isDirty {
			segment.isDirty = false
			w.startSyncJob(started, segment, frames)
		}
	}
}

// startProbe syncs the current segment without writing, to measure an idle disk.
func (w *sharedLog) startProbe() {
	w.startSyncJob(w.addFlush(w.durablePosition.Load(), 0, true), w.segments.writable[0], nil)
}

func (w *sharedLog) addFlush(position, writeBytes uint64, isProbe bool) *flush {
	added := &flush{position: position, writeBytes: writeBytes, queuedBytes: writeBytes, start: w.loop.Now()}
	for _, running := range w.flushes {
		added.queuedBytes += running.writeBytes
	}
	if w.flushes = append(w.flushes, added); len(w.flushes) == 1 {
		w.recordFlushStart(added.start, writeBytes, isProbe)
	}
	return added
}

func (w *sharedLog) startSyncJob(owner *flush, segment *segmentFile, frames []frame) {
	owner.jobCount++
	syncedPosition, targetPosition := w.durablePosition.Load(), owner.position
	var err error
	var deviceTime time.Duration
	w.loop.Go(func() {
		start := w.loop.Now()
		if err = w.writeFrames(segment, frames, syncedPosition); err != nil {
			return
		}
		if err = segment.file.Sync(); err != nil {
			err = fmt.Errorf("fsync WAL segment %d up to position %d: %w", segment.number, targetPosition, err)
		}
		deviceTime = w.loop.Now() - start
	}, func() {
		owner.jobCount--
		owner.deviceTime = max(owner.deviceTime, deviceTime)
		owner.handoffTime = w.loop.Now() - owner.start - owner.deviceTime
		w.recordJobResult(err)
		w.finishEndedFlushes()
	})
}

func (w *sharedLog) finishEndedFlushes() {
	for len(w.flushes) > 0 && w.flushes[0].jobCount == 0 && !w.isStopped && !w.rewrite.isNeeded {
		w.finishFlush()
	}
}

// finishFlush ends the oldest flush.
func (w *sharedLog) finishFlush() {
	ended, position := w.flushes[0], w.flushes[0].position
	w.lastFlushTime = w.loop.Now() - w.flushes[0].start
	previousPosition := w.durablePosition.Swap(position)
	w.flushes = slices.Delete(w.flushes, 0, 1)
	w.wakeAppenders(previousPosition)
	w.rewrite.discardFrames(position)
	w.recordFlushEnd(ended, int(position-previousPosition))
	if len(w.flushes) > 0 {
		w.recordFlushStart(w.flushes[0].start, w.flushes[0].queuedBytes, false)
	}
	w.notifyWaiters()
	w.startJobs()
	w.cache.evictBuffers(position)
	w.closeSyncedSegments()
}

func (w *sharedLog) startWriteAhead() {
	frames, _ := w.takeFrames(maxWriteAheadBytes)
	w.prepareSegments()
	if len(frames) == 0 {
		return
	}
	w.writeAheadCount++
	segments, syncedPosition := slices.Clone(w.segments.writable), w.durablePosition.Load()
	var err error
	w.loop.Go(func() {
		for _, segment := range segments {
			if err = w.writeFrames(segment, frames, syncedPosition); err != nil {
				return
			}
		}
	}, func() {
		w.writeAheadCount--
		w.recordJobResult(err)
		w.startJobs()
	})
}

// writeFrames writes those of frames that lie in segment. It runs in a job.
func (w *sharedLog) writeFrames(segment *segmentFile, frames []frame, syncedPosition uint64) error {
	for _, frame := range frames {
		if w.layout.getNumber(frame.position) != segment.number {
			continue
		}
		frame.buffer.completeCopies(frame.end)
		offset := w.layout.getOffset(frame.position)
		for blocks := range slices.Chunk(frame.encodeFrame(w.options.Salt, syncedPosition), maxBufferBytes) {
			if _, err := segment.file.WriteAt(blocks, offset); err != nil {
				return fmt.Errorf("write WAL segment %d at offset %d: %w", segment.number, offset, err)
			}
			offset += int64(len(blocks))
		}
	}
	return nil
}
