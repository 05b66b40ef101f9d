package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	minBootCount = 1000
	// minRandomID keeps random disk IDs apart from those given to Initialize.
	minRandomID = 1 << 32
)

// Open locks and recovers a data directory, and durably records a new boot. It blocks.
//
// An empty directory gets a random disk ID and no state. A directory that is damaged or marked by
// Quarantine has its content moved aside, and then counts as empty.
func Open(options Options) (*Store, error) {
	if options.Loop == nil || options.FS == nil || options.Directory == "" || options.Random == nil || options.OnFatal == nil {
		return nil, errors.New("open data directory: the options Loop, FS, Directory, Random and OnFatal are required")
	}
	if len(options.ShardLoops) == 0 {
		options.ShardLoops = []eventloop.Loop{options.Loop}
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.SegmentBytes = cmp.Or(options.SegmentBytes, wal.DefaultSegmentBytes)
	options.CheckpointInterval = cmp.Or(options.CheckpointInterval, defaultCheckpointInterval)
	options.ScrubPeriod = cmp.Or(options.ScrubPeriod, DefaultScrubPeriod)
	if err := wal.ValidateSegmentBytes(options.SegmentBytes); err != nil {
		return nil, err
	}
	directory := dataDirectory{options.FS, options.Directory}
	lock, names, err := directory.acquireLock()
	if err != nil {
		return nil, err
	}
	var store *Store
	err = directory.retryWithoutReserves(func() (err error) {
		store, err = openContent(options, names)
		return err
	})
	if errors.Is(err, vfs.ErrCorrupt) {
		store, err = quarantineAndOpen(options, slices.Contains(names, markerName), err)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	store.lock = lock
	return store, nil
}

func quarantineAndOpen(options Options, isMarked bool, cause error) (store *Store, err error) {
	directory := dataDirectory{options.FS, options.Directory}
	if !isMarked {
		if err := directory.retryWithoutReserves(func() error { return Quarantine(options.FS, options.Directory, cause.Error()) }); err != nil {
			return nil, err
		}
	}
	destination, err := directory.moveContentAside()
	if err != nil {
		return nil, fmt.Errorf("quarantine data directory %q: %w", options.Directory, err)
	}
	options.Logger.Error("data directory quarantined; the node refills from its peers", "cause", cause, "moved_to", destination)
	err = directory.retryWithoutReserves(func() (err error) {
		store, err = openContent(options, []string{quarantinedName})
		return err
	})
	return store, err
}

// openContent opens a locked directory that holds names.
func openContent(options Options, names []string) (*Store, error) {
	timer := &readTimer{FS: options.FS, getTime: options.Loop.Now}
	store := &Store{
		options:        options,
		readTimer:      timer,
		loop:           eventloop.Exclusive{Loop: options.Loop},
		ioScheduler:    ioscheduler.New(options.Loop),
		directory:      dataDirectory{timer, options.Directory},
		hasQuarantined: slices.Contains(names, quarantinedName),
	}
	store.ioScheduler.SetLimits(options.DiskLimits)
	err := store.loadIdentity(names)
	for _, step := range []func() error{store.loadFiles, store.loadOptionalFiles, store.openWAL, store.openShards, store.recordBoot, store.initializeSpace} {
		if err == nil {
			err = step()
		}
	}
	if err != nil {
		return nil, errors.Join(err, store.closeContent(), store.checkFailedOpen())
	}
	return store, nil
}

func (s *Store) drawRandomID() uint64 {
	return minRandomID + s.options.Random.Uint64N(math.MaxUint64-minRandomID)
}

func (s *Store) loadIdentity(names []string) error {
	options, isMarked := &s.options, slices.Contains(names, markerName)
	if !isMarked && !slices.ContainsFunc(names, isContentName) {
		s.identity = Identity{ClusterID: options.ClusterID, NodeID: options.NodeID, DiskID: s.drawRandomID()}
		return s.directory.createContent(s.identity, nil)
	}
	err := s.directory.readFile(identityName, identityMagic, s.identity.decodeBody)
	switch {
	case err != nil:
		return err
	case s.identity.ClusterID != options.ClusterID:
		return fmt.Errorf("data directory %q belongs to cluster %x, but the cluster key is that of cluster %x",
			options.Directory, s.identity.ClusterID, options.ClusterID)
	case s.identity.NodeID != options.NodeID:
		return fmt.Errorf("data directory %q belongs to node %d, not node %d", options.Directory, s.identity.NodeID, options.NodeID)
	case isMarked:
		reason, err := vfs.ReadFile(options.FS, s.directory.getPath(markerName))
		return errors.Join(fmt.Errorf("%w: marked for quarantine: %.1000q", vfs.ErrCorrupt, reason), err)
	}
	return nil
}

func (s *Store) loadFiles() error {
	if err := s.directory.readFile(bootsName, bootsMagic, s.history.decodeBody); err != nil {
		return err
	}
	s.history.segmentBytes = cmp.Or(s.history.segmentBytes, s.options.SegmentBytes)
	if err := s.directory.readFile(checkpointName, checkpointMagic, s.durable.decodeBody); err != nil {
		return err
	}
	number := s.durable.metadataNumber
	if s.checkpoints.lastMetadataNumber = number; number == 0 {
		return nil
	}
	return s.directory.readFile(formatMetadataName(number), metadataMagic, func(reader *codec.Reader) {
		s.metadata = reader.ReadRaw(uint64(reader.Len()))
	})
}

func (s *Store) openWAL() (err error) {
	epochs := make([]wal.Epoch, len(s.history.boots))
	for index, boot := range s.history.boots {
		epochs[index] = boot.epoch
	}
	s.WAL, err = wal.Open(wal.Options{
		Loop: s.options.Loop, IOScheduler: s.ioScheduler, FS: s.directory.fs, Directory: s.directory.getPath(walName),
		SegmentBytes:   s.history.segmentBytes,
		Salt:           s.drawRandomID(),
		Epochs:         epochs,
		RetainPosition: s.durable.retainPosition,
		SyncedPosition: s.durable.endPosition,
		OnFatal:        s.stopWithError,
		OnNoSpace:      s.recordNoSpace,
	})
	return err
}

// recordBoot stores the recovered end of the previous boot and the start of this one.
func (s *Store) recordBoot() error {
	boots, number := s.history.boots, uint64(1)
	if len(boots) > 0 {
		number += boots[len(boots)-1].number
	}
	boots = append(boots, bootRecord{id: s.drawRandomID(), number: number})
	for index, epoch := range s.WAL.GetEpochs() {
		boots[index].epoch = epoch
	}
	var kept []bootRecord
	writingCount := 0 // Failed starts must not displace the boots that have written, which reveal a rollback.
	for index, boot := range slices.Backward(boots) {
		hasWritten := boot.epoch.EndPosition > boot.epoch.StartPosition
		if hasWritten {
			writingCount++
		}
		if len(boots)-index <= minBootCount || hasWritten && (writingCount <= minBootCount || boot.epoch.EndPosition > s.durable.retainPosition) {
			kept = append(kept, boot)
		}
	}
	slices.Reverse(kept)
	s.history.boots = kept
	return s.directory.writeFile(bootsName, bootsMagic, s.history.encodeBody())
}
