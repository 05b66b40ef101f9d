package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	defaultCheckpointInterval = 3 * time.Second
	maxTickInterval           = 100 * time.Millisecond
	// maxTailSegments is the amount of WAL after the last checkpoint that starts the next one early.
	// It bounds the time of Replay. A disk that writes more in a third of the interval reads it as fast, so that is the least pause.
	maxTailSegments = 12
	// unflushedKeyBytes is the memory of a key in a memtable, with its sorted copy.
	unflushedKeyBytes = 100
)

// Capture is the engine's part of a checkpoint. The store keeps its slices.
type Capture struct {
	// State is called once, in a job, as is Metadata.
	State func() []byte
	// Metadata is nil if the metadata is unchanged since the last Capture.
	Metadata func() []byte
	// ReplayPosition is where Replay starts: a wal.Location.Position or an earlier end position.
	ReplayPosition uint64
	// RetainPosition is at most ReplayPosition. While this checkpoint is the durable one, no segment
	// from it on is reclaimed.
	RetainPosition uint64
	// ShardCount is the number of shards that State refers to. The checkpoint omits the last others if their indexes are empty.
	ShardCount int
}

// Source is the engine, as checkpoints and reclamation see it. It is called on the loop.
type Source interface {
	CaptureState() Capture
	// GetPinnedPosition returns the position from which segments should stay for lagging followers,
	// or math.MaxUint64. It is ignored while space is low.
	GetPinnedPosition() uint64
}

type checkpointState struct {
	source    Source
	isRunning bool
	dueTime   time.Duration // Of the next periodic checkpoint.
	tailTime  time.Duration // From when the size of the WAL can start one.
	retryTime time.Duration // No checkpoint starts earlier.
	// isUnsettled asks for another checkpoint without new writes, because the last one failed or
	// because the engine's RetainPosition was still advancing.
	isUnsettled bool
	requests    []func() // Waiting for the next capture.
	count       uint64

	unsavedMetadata    func() []byte
	lastMetadataNumber uint64
}

// checkpointTask is one running checkpoint.
type checkpointTask struct {
	manifest     manifest
	metadata     []byte
	requests     []func()
	shardCount   int // Of the file.
	pendingCount int
	err          error
}

// RequestCheckpoint calls done, which may be nil, once a checkpoint that is captured after this
// call is durable. Calls coalesce. The caller bounds the number of its outstanding calls.
func (s *Store) RequestCheckpoint(done func()) {
	if s.checkpoints.requests = append(s.checkpoints.requests, done); len(s.checkpoints.requests) == 1 {
		s.loop.Post(s.startCheckpointIfDue)
	}
}

// HasRoomForExtraCheckpoint reports whether a checkpoint leaves the space that votes and trims need. It takes less than an erasure.
func (s *Store) HasRoomForExtraCheckpoint() bool { return s.hasRoomForErasure() }

// IsCheckpointBehind reports whether a memtable exceeds twice its budget. The engine then applies
// no entries.
func (s *Shard) IsCheckpointBehind() bool {
	return (s.Logs.IsFlushBehind() || s.Keys.IsFlushBehind()) &&
		s.Logs.GetUnflushedBytes()+int(s.Keys.GetStats().MemtableKeyCount)*unflushedKeyBytes > s.store.options.IndexBacklogBytes/len(s.store.Shards)
}

// GetCheckpointCount returns the number of checkpoints since Open.
func (s *Store) GetCheckpointCount() uint64 { return s.checkpoints.count }

func (s *Store) scheduleNextCheckpoint() {
	jitter := 0.75 + s.options.Random.Float64()/2
	s.checkpoints.dueTime = s.loop.Now() + time.Duration(jitter*float64(s.options.CheckpointInterval))
	s.checkpoints.tailTime = s.loop.Now() + s.options.CheckpointInterval/3
}

func (s *Store) startCheckpointIfDue() {
	state, now := &s.checkpoints, s.loop.Now()
	if s.isStopped || state.source == nil || state.isRunning || now < state.retryTime {
		return
	}
	s.loop.PauseSiblings()
	tailBytes := s.WAL.GetEndPosition() - s.durable.endPosition
	switch {
	case len(state.requests) > 0 || s.containsShard((*Shard).needsFlush) || tailBytes > maxTailSegments*s.history.segmentBytes && now >= state.tailTime:
		s.startCheckpoint()
	case now < state.dueTime:
	case tailBytes > 0 || state.isUnsettled || s.containsShard((*Shard).hasChanges):
		s.startCheckpoint()
	default:
		s.scheduleNextCheckpoint()
		s.reclaimSegments()
	}
}

func (s *Shard) needsFlush() bool { return s.Logs.NeedsFlush() || s.Keys.NeedsFlush() }

func (s *Shard) hasChanges() bool {
	return s.Logs.HasChanges() || s.Keys.GetStats().MemtableKeyCount > 0
}

// startCheckpoint captures the engine and all indexes in one event.
func (s *Store) startCheckpoint() {
	state := &s.checkpoints
	state.isRunning = true
	s.scheduleNextCheckpoint()
	task := &checkpointTask{requests: state.requests, metadata: s.metadata, pendingCount: 2 + 2*len(s.Shards)}
	state.requests = nil
	capture := state.source.CaptureState()
	if capture.Metadata != nil {
		state.unsavedMetadata = capture.Metadata
	}
	first, end := s.WAL.GetFirstPosition(), s.WAL.GetEndPosition()
	isReclaimed := first > s.history.segmentBytes && capture.ReplayPosition < first
	if capture.RetainPosition > capture.ReplayPosition || capture.ReplayPosition > end || isReclaimed {
		panic(fmt.Sprintf("checkpoint has RetainPosition=%d and ReplayPosition=%d, but the WAL spans %d to %d",
			capture.RetainPosition, capture.ReplayPosition, first, end))
	}
	task.manifest = manifest{
		retainPosition: max(capture.RetainPosition, first), replayPosition: max(capture.ReplayPosition, first), endPosition: end,
		metadataNumber: s.durable.metadataNumber, shards: make([]shardManifests, len(s.Shards)),
	}
	for task.shardCount = len(s.Shards); task.shardCount > max(capture.ShardCount, 1) && s.Shards[task.shardCount-1].isEmpty(); {
		task.shardCount--
	}
	finishPart := func(err error) {
		// A fatal error must not be hidden by another index's ENOSPC.
		if err != nil && (task.err == nil || vfs.IsNoSpace(task.err)) {
			task.err = err
		}
		if task.pendingCount--; task.pendingCount == 0 {
			s.writeCheckpoint(task)
		}
	}
	for index, shard := range s.Shards {
		storeManifest := func(destination *[]byte) func([]byte, error) {
			return func(manifest []byte, err error) {
				shard.runOnControlLoop(func() { *destination = manifest; finishPart(err) })
			}
		}
		shard.Logs.Flush(storeManifest(&task.manifest.shards[index].logs))
		shard.Keys.Flush(storeManifest(&task.manifest.shards[index].keys))
	}
	var engineState []byte
	s.loop.Go(func() { engineState = capture.State() }, func() {
		task.manifest.engineState = engineState
		finishPart(nil)
	})
	s.WAL.FlushAndNotify(func() { finishPart(nil) })
}

func (s *Store) writeCheckpoint(task *checkpointTask) {
	if s.isStopped || task.err != nil {
		s.finishCheckpoint(task)
		return
	}
	task.manifest.shards = task.manifest.shards[:task.shardCount]
	costBytes, encodeMetadata := len(task.manifest.engineState), s.checkpoints.unsavedMetadata
	if encodeMetadata != nil {
		s.checkpoints.lastMetadataNumber++
		task.manifest.metadataNumber = s.checkpoints.lastMetadataNumber
		costBytes += len(s.metadata)
	}
	s.ioScheduler.Go(ioscheduler.Checkpoint, costBytes, func() {
		number := task.manifest.metadataNumber
		if encodeMetadata != nil {
			task.metadata = encodeMetadata()
			if task.err = s.directory.writeFile(formatMetadataName(number), metadataMagic, task.metadata); task.err != nil {
				return
			}
		}
		task.err = s.directory.writeFile(checkpointName, checkpointMagic, task.manifest.encodeBody())
		if task.err == nil && encodeMetadata != nil {
			task.err = s.directory.removeOtherMetadata(number)
		}
	}, func() { s.finishCheckpoint(task) })
}

func (s *Store) finishCheckpoint(task *checkpointTask) {
	s.loop.PauseSiblings()
	state := &s.checkpoints
	state.isRunning = false
	switch {
	case s.isStopped:
	case task.err == nil:
		s.commitCheckpoint(task)
	case vfs.IsNoSpace(task.err) && !errors.Is(task.err, vfs.ErrCorrupt):
		state.requests, state.isUnsettled = append(task.requests, state.requests...), true
		state.retryTime, state.dueTime = s.loop.Now()+s.options.CheckpointInterval/4, 0
		s.recordNoSpace(true)
	default:
		s.stopWithError(fmt.Errorf("checkpoint at WAL position %d: %w", task.manifest.endPosition, task.err))
	}
}

func (s *Store) commitCheckpoint(task *checkpointTask) {
	state, previous, current := &s.checkpoints, s.durable, task.manifest
	state.isUnsettled = current.retainPosition < current.endPosition &&
		(current.retainPosition != previous.retainPosition || current.endPosition != previous.endPosition)
	state.unsavedMetadata = nil
	state.count++
	s.durable, s.metadata = current, task.metadata
	for _, shard := range s.Shards {
		shard.Logs.CommitManifest()
		shard.Keys.CommitManifest()
	}
	s.divideKeyMemory()
	s.reclaimSegments()
	for _, done := range task.requests {
		if done != nil {
			done()
		}
	}
	s.loop.Post(s.startCheckpointIfDue)
}

// reclaimSegments must not run during a checkpoint, whose RetainPosition may be below the durable one's.
func (s *Store) reclaimSegments() {
	retainPosition := s.durable.retainPosition
	if s.space.Level == SpaceAvailable {
		pinnedPosition := s.checkpoints.source.GetPinnedPosition()
		if s.IsErasureOverdue() {
			pinnedPosition = max(pinnedPosition, s.erasure.walPosition)
		}
		retainPosition = min(retainPosition, pinnedPosition)
	}
	s.WAL.Reclaim(retainPosition, func(start, end uint64) bool {
		return s.containsShard(func(shard *Shard) bool { return shard.Logs.IsRangeLive(start, end) })
	})
}
