// Package storage owns one data directory: its identity, boot history, checkpoints, quarantine and
// free space, the WAL, and each shard's offset index and key index.
//
// Its own files (identity, boots, checkpoint, metadata-N) are replaced atomically, so any mismatch
// in them is corruption. Each is, little-endian:
//
//	magic     4 bytes
//	version   4 bytes
//	body      see docs/formats/data-directory.md
//	checksum  4 bytes  CRC-32C of all before it
//
// All methods of Store run on the control loop. It changes what a Shard reads, and uses the indexes of a Shard, only
// while the other loops are paused.
package storage

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Options configures Open. Loop, FS, Directory, Random and OnFatal are required. Zero sizes and
// durations select the defaults.
type Options struct {
	Loop eventloop.Loop
	// ShardLoops has the loop of each Shard. The first is Loop, which is also the default.
	ShardLoops []eventloop.Loop
	FS         vfs.FS
	Directory  string
	ClusterID  [16]byte
	NodeID     uint32
	// Random supplies disk IDs, boot IDs and WAL salts, so it must differ between boots.
	Random *rand.Rand
	Logger *slog.Logger
	// OnFatal is called once on the loop, for a failed write or sync or for damage, which wraps
	// vfs.ErrCorrupt.
	OnFatal func(error)
	// Interrupt may be nil. Once it is closed, Open returns the error of an unreadable index without a wait or a quarantine.
	Interrupt <-chan struct{}

	// SegmentBytes is the WAL segment size of a new directory. Default 32 MiB, at least 16 KiB. The
	// reserve and the WAL's buffers scale with it.
	SegmentBytes uint64
	// CheckpointInterval is the mean time between checkpoints while there are changes. Default 3 s.
	CheckpointInterval time.Duration
	// IndexBacklogBytes is the memory that unflushed index entries may take during a slow checkpoint, if that is more than
	// the indexes' own limits.
	IndexBacklogBytes int
	// ScrubPeriod is the time in which the scrub verifies all appends and index blocks. Default 7 days.
	ScrubPeriod time.Duration
	// DiskLimits are those of the volume, if they are known.
	DiskLimits ioscheduler.Limits
	// IsCalibrated makes the store measure the limits of the volume. See ioscheduler.Scheduler.EnableCalibration.
	IsCalibrated bool
	// Logs and Keys hold the sizes of the indexes of all shards together. Open sets their other fields.
	Logs logstore.Options
	Keys keyindex.Options
}

// Boot is one Open of a directory.
type Boot struct {
	ID            uint64 // Random, never zero.
	Number        uint64 // Counts up from 1.
	StartPosition uint64 // In the WAL.
	// EndPosition is the durable WAL end that the next boot recovered. For the current boot it is
	// the durable position now.
	EndPosition uint64
	// IsEmpty is set for an earlier boot that left no record in the WAL.
	IsEmpty bool
}

// Store is an open data directory.
type Store struct {
	WAL    *wal.WAL
	Shards []*Shard

	options     Options
	loop        eventloop.Loop // Its events pause the other loops.
	ioScheduler *ioscheduler.Scheduler
	directory   dataDirectory
	lock        io.Closer
	isStopped   bool // Closed or failed.

	identity              Identity
	lineage, markLocation optionalFile
	history               bootHistory
	hasQuarantined        bool
	isListingQuarantined  bool
	isDeletingQuarantined bool

	// lentKeyBytes follows requestedKeyBytes. See LendKeyMemory.
	lentKeyBytes      uint64
	requestedKeyBytes atomic.Uint64

	durable     manifest // The last durable checkpoint.
	metadata    []byte   // Of that checkpoint.
	checkpoints checkpointState
	space       spaceState
	erasure     erasureState

	keyLoadCount atomic.Int64 // See keyindex.Options.LoadCount.
	indexReads   indexReadMonitor
	readTimer    *readTimer

	calibrationFile vfs.File // Nil without Options.IsCalibrated.
}

// GetIOScheduler returns the budget for background I/O on this disk.
func (s *Store) GetIOScheduler() *ioscheduler.Scheduler { return s.ioScheduler }

// GetDiskID returns the ID of the directory's content.
func (s *Store) GetDiskID() uint64 { return s.identity.DiskID }

// GetBoots returns at least the last 1,000 boots and the last 1,000 that have written, oldest first and the current one last.
func (s *Store) GetBoots() []Boot {
	boots := make([]Boot, len(s.history.boots))
	for index, boot := range s.history.boots {
		boots[index] = Boot{ID: boot.id, Number: boot.number, StartPosition: boot.epoch.StartPosition, EndPosition: boot.epoch.EndPosition}
		boots[index].IsEmpty = index < len(boots)-1 && boot.epoch.EndPosition == boot.epoch.StartPosition
	}
	boots[len(boots)-1].EndPosition = s.WAL.GetDurablePosition()
	return boots
}

// GetCheckpoint returns the parts of the last durable checkpoint. A part that was never stored is nil.
func (s *Store) GetCheckpoint() (engineState, metadata []byte) {
	return s.durable.engineState, s.metadata
}

// Replay calls visit for each WAL record from the checkpoint's ReplayPosition on. visit owns
// payload. Replay blocks, and is called once, between Open and Start. After an error that wraps
// vfs.ErrCorrupt, the caller closes the store, calls Quarantine and opens it again.
func (s *Store) Replay(visit func(payload []byte, location wal.Location) error) error {
	return s.WAL.Replay(s.durable.replayPosition, func(payload []byte, location wal.Location) error {
		if len(payload) == 0 { // Written by wal.WAL.LeaveRetiredSegment.
			return nil
		}
		return visit(payload, location)
	})
}

// Start begins checkpoints, reclamation and the other background work.
func (s *Store) Start(source Source) {
	s.checkpoints.source = source
	s.scheduleNextCheckpoint()
	if s.space.Level != SpaceAvailable { // A crash can restore removed segments, and the next checkpoint may need their space.
		s.reclaimSegments()
	}
	s.WAL.Start()
	for _, shard := range s.Shards {
		shard.Logs.Start()
		shard.startScrubbers()
	}
	if s.options.IsCalibrated {
		s.enableCalibration()
	}
	s.runTick()
}

// runTick polls the free space, the WAL position and the reasons for a checkpoint.
func (s *Store) runTick() {
	if s.isStopped {
		return
	}
	s.refreshSpace()
	s.updateLentKeyMemory()
	s.advanceErasure()
	s.checkFailedRead()
	s.startCheckpointIfDue()
	s.loop.After(s.getTickInterval(), s.runTick)
}

func (s *Store) getTickInterval() time.Duration {
	return min(maxTickInterval, s.options.CheckpointInterval/4)
}

func (s *Store) stopWithError(err error) {
	if s.loop.PauseSiblings(); !s.isStopped {
		s.isStopped = true
		s.options.OnFatal(err)
	}
}

// Close releases the files and the lock, and writes nothing. It may be called after the loop has
// stopped. The directory must not be opened again while a job of that loop is running.
func (s *Store) Close() error {
	s.isStopped = true
	err := s.closeContent()
	if s.lock != nil {
		err, s.lock = errors.Join(err, s.lock.Close()), nil
	}
	return err
}

func (s *Store) closeContent() (err error) {
	for _, shard := range s.Shards {
		err = errors.Join(err, shard.closeIndexes())
	}
	if s.calibrationFile != nil {
		err, s.calibrationFile = errors.Join(err, s.calibrationFile.Close()), nil
	}
	if s.WAL != nil {
		err = errors.Join(err, s.WAL.Close())
	}
	return err
}
