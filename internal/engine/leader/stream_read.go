package leader

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// streamReadWidth is the number of versions that a read looks up, and then reads, concurrently.
	streamReadWidth = 16
	// A page of a stream starts no further reads once it has maxStreamPageAppends, or has taken maxStreamPageTime.
	maxStreamPageAppends = 1024
	maxStreamPageTime    = time.Second
	// maxCopiedAppendBytes bounds a copy on the loop. A smaller append would keep its whole block or page in memory.
	maxCopiedAppendBytes = 256 << 10
	// In one round of the loop, a tenant starts to read at most maxCopiedAppendBytes plus one append, and each counts as at least this.
	minAppendReadBytes = 4 << 10
)

// streamRead collects the appends with the records of one stream, from the log as it was at the read's barrier.
type streamRead struct {
	tenant  *tenant
	request nodeapi.ReadRequest
	done    func(nodeapi.ReadResult, *fairlogv1.Failure)
	key     keyindex.StreamKey

	result      nodeapi.ReadResult
	nextVersion uint64
	bodyBytes   int // Of the appends that have been read or requested, with the keys and headers of the former.
	isFull      bool
	endTime     time.Duration
}

// readStream follows the read barrier.
func (t *tenant) readStream(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	streams, failure := t.getStreams()
	if failure != nil {
		done(nodeapi.ReadResult{}, failure)
		return
	}
	log := t.getApplied()
	r := &streamRead{
		tenant: t, request: request, done: done, key: t.makeStreamKey(request.Stream.Name), endTime: t.set.loop.Now() + maxStreamPageTime,
		result: nodeapi.ReadResult{
			StartOffset: log.Start.Offset, EndOffset: log.EndOffset, LogEpoch: metadata.GetClientLogEpoch(t.record), TimeCuts: log.Timeline.Cuts,
		},
	}
	if version, isCached := t.set.keys.GetStreamCache().GetVersion(streams.cacheOwner, r.key); isCached {
		r.start(version, 0, nil)
	} else {
		t.findStreamVersion(r.key, 0, maxLookupQueueTime, func() keyindex.Pacing { return keyindex.Paced }, r.start)
	}
}

func (r *streamRead) start(version uint64, diskLookupCount int, failure *fairlogv1.Failure) {
	r.result.StreamVersion, r.result.LookupCount = version, diskLookupCount
	switch selection := r.request.Stream; {
	case failure != nil:
		r.finish(failure)
	case selection.IsBackward:
		r.readFrom(min(cmp.Or(selection.FromVersion, version), version))
	case selection.FromVersion != 0 || r.result.StartOffset == 0:
		r.readFrom(max(selection.FromVersion, 1))
	default:
		r.findFirstRetained(0, version+1)
	}
}

// findFirstRetained bisects between a version that is trimmed or 0, and one that is retained or the next.
func (r *streamRead) findFirstRetained(low, high uint64) {
	if low+1 >= high {
		r.readFrom(high)
		return
	}
	middle := low + (high-low)/2
	r.locateVersion(middle, func(location keyindex.StreamLocation, failure *fairlogv1.Failure) {
		switch {
		case failure != nil:
			r.finish(failure)
		case r.isRetained(location):
			r.findFirstRetained(low, middle)
		default:
			r.findFirstRetained(middle, high)
		}
	})
}

func (r *streamRead) isRetained(location keyindex.StreamLocation) bool {
	return location.BodyBytes > 0 && location.FirstOffset >= r.tenant.getApplied().Start.Offset
}

func (r *streamRead) locateVersion(version uint64, done func(keyindex.StreamLocation, *fairlogv1.Failure)) {
	t := r.tenant
	r.result.LookupCount++
	t.set.keys.LoadStreamLocation(t.set.loop.Now()+maxLookupQueueTime, t.logID, r.key, version, func(location keyindex.StreamLocation, err error) {
		done(location, t.checkLookupResult(err))
	})
}

func (r *streamRead) readFrom(version uint64) {
	r.result.FromVersion, r.nextVersion = version, version
	r.locateNext()
}

// streamReadStep is one version of a streamRead.
type streamReadStep struct {
	version  uint64
	location keyindex.StreamLocation
	stored   record.Append
	failure  *fairlogv1.Failure
}

// runSteps calls start for each of steps, and done once all have called their finish.
func runSteps(steps []streamReadStep, start func(step *streamReadStep, finish func()), done func()) {
	runningCount := len(steps) + 1
	finish := func() {
		if runningCount--; runningCount == 0 {
			done()
		}
	}
	for index := range steps {
		start(&steps[index], finish)
	}
	finish()
}

func (r *streamRead) locateNext() {
	var steps []streamReadStep
	// The lookups that a small max_bytes wastes grow only with the page.
	width := min(streamReadWidth, len(r.result.Appends)+1+r.request.MaxBytes/fairlogv1.MaxPointCost)
	for version := r.nextVersion; len(steps) < width && version > 0 && version <= r.result.StreamVersion; version = r.skipVersion(version) {
		steps = append(steps, streamReadStep{version: version})
	}
	isLate := len(r.result.Appends) > 0 && r.tenant.set.loop.Now() >= r.endTime
	if len(steps) == 0 || r.isFull || isLate || r.bodyBytes >= r.request.MaxBytes || len(r.result.Appends) >= maxStreamPageAppends {
		r.finish(nil)
		return
	}
	runSteps(steps, func(step *streamReadStep, finish func()) {
		r.locateVersion(step.version, func(location keyindex.StreamLocation, failure *fairlogv1.Failure) {
			step.location, step.failure = location, failure
			finish()
		})
	}, func() {
		steps = r.selectSteps(steps)
		runSteps(steps, r.queueRead, func() { r.addAppends(steps) })
	})
}

func (r *streamRead) skipVersion(version uint64) uint64 {
	if r.request.Stream.IsBackward {
		return version - 1
	}
	return version + 1
}

// selectSteps returns one step for each append that fits the page, up to the first that has failed.
func (r *streamRead) selectSteps(steps []streamReadStep) []streamReadStep {
	steps = slices.CompactFunc(steps, func(a, b streamReadStep) bool { return a.location == b.location })
	for index := range steps {
		step := &steps[index]
		if step.failure == nil && !r.isRetained(step.location) {
			step.failure = r.tenant.refuseOffset(0, r.tenant.getApplied())
			step.failure.Reason = fairlogv1.Reason_OFFSET_TRIMMED
		}
		if step.failure != nil {
			return steps[:index+1]
		}
		if r.isFull = r.bodyBytes > 0 && r.bodyBytes+int(step.location.BodyBytes) > r.request.MaxBytes; r.isFull {
			return steps[:index]
		}
		r.bodyBytes += int(step.location.BodyBytes)
	}
	return steps
}

// queuedAppendRead has the arguments of readAppend.
type queuedAppendRead struct {
	read   *streamRead
	step   *streamReadStep
	finish func()
}

// queueRead defers readAppend. A recent append is copied on the loop, so concurrent pages would otherwise add up in one round.
func (r *streamRead) queueRead(step *streamReadStep, finish func()) {
	t := r.tenant
	if t.streams.queuedReads = append(t.streams.queuedReads, queuedAppendRead{r, step, finish}); len(t.streams.queuedReads) == 1 {
		t.set.loop.Post(t.startQueuedReads)
	}
}

func (t *tenant) startQueuedReads() {
	streams, startedCount := t.streams, 0
	for sizeBytes := 0; startedCount < len(streams.queuedReads) && sizeBytes < maxCopiedAppendBytes; startedCount++ {
		queued := streams.queuedReads[startedCount]
		sizeBytes += max(int(queued.step.location.BodyBytes), minAppendReadBytes)
		queued.read.readAppend(queued.step, queued.finish)
	}
	clear(streams.queuedReads[:startedCount])
	if streams.queuedReads = streams.queuedReads[startedCount:]; len(streams.queuedReads) > 0 {
		t.set.loop.Post(t.startQueuedReads)
	}
}

func (r *streamRead) readAppend(step *streamReadStep, finish func()) {
	if step.failure = cmp.Or(step.failure, r.tenant.closed); step.failure != nil {
		finish()
		return
	}
	request := nodeapi.ReadRequest{
		LogEpoch: metadata.GetClientLogEpoch(r.tenant.record), Offset: step.location.FirstOffset, MaxBytes: 1, ReadAccount: r.request.ReadAccount,
		SkipsArchive: r.request.SkipsArchive,
	}
	r.tenant.readApplied(request, func(result nodeapi.ReadResult, failure *fairlogv1.Failure) {
		if step.failure = failure; len(result.Appends) > 0 {
			step.stored = result.Appends[0]
		}
		if stored := &step.stored; stored.BodyBytes <= maxCopiedAppendBytes {
			stored.Key, stored.Headers, stored.Body = bytes.Clone(stored.Key), bytes.Clone(stored.Headers), bytes.Clone(stored.Body)
		}
		finish()
	})
}

func (r *streamRead) addAppends(steps []streamReadStep) {
	for index := range steps {
		step := &steps[index]
		ranges, _, _ := step.stored.DecodeStreams(nil)
		found := slices.IndexFunc(ranges, func(stored record.StreamRange) bool {
			return bytes.Equal(stored.Name, r.request.Stream.Name) && step.version-stored.FirstVersion < stored.RecordCount
		})
		if step.failure == nil && found < 0 {
			step.failure = fairlogv1.NewRefusal(fairlogv1.Reason_INTERNAL, "the append at offset %d lacks version %d of stream %q, which the index names",
				step.location.FirstOffset, step.version, r.request.Stream.Name)
		}
		if step.failure != nil {
			r.handleFailure(step.failure)
			return
		}
		lastVersion := ranges[found].FirstVersion
		if !r.request.Stream.IsBackward {
			lastVersion += ranges[found].RecordCount - 1
		}
		r.result.Appends, r.nextVersion = append(r.result.Appends, step.stored), r.skipVersion(lastVersion)
		r.bodyBytes += len(step.stored.Key) + len(step.stored.Headers)
	}
	r.locateNext()
}

// handleFailure ends the page before nextVersion. The next page reports the failure, if this one has records.
func (r *streamRead) handleFailure(failure *fairlogv1.Failure) {
	selection, isTrimmed := r.request.Stream, failure.Reason == fairlogv1.Reason_OFFSET_TRIMMED
	switch {
	case failure == nodeapi.ArchiveSkipped:
		r.finish(failure)
	case len(r.result.Appends) > 0 || isTrimmed && selection.IsBackward:
		r.finish(nil)
	case isTrimmed && selection.FromVersion == 0: // A trim has overtaken the read.
		r.bodyBytes, r.isFull = 0, false
		r.findFirstRetained(r.nextVersion, r.result.StreamVersion+1)
	case isTrimmed:
		trimmed := fairlogv1.NewRefusal(failure.Reason, "version %d of stream %q is trimmed; from_version 0 starts at the oldest retained one",
			r.nextVersion, selection.Name)
		trimmed.StartOffset, trimmed.EndOffset, trimmed.LogEpoch = failure.StartOffset, failure.EndOffset, failure.LogEpoch
		r.finish(trimmed)
	default:
		r.finish(failure)
	}
}

func (r *streamRead) finish(failure *fairlogv1.Failure) {
	r.done(r.result, cmp.Or(r.tenant.closed, failure))
}
