package storage

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// A reserve is an allocated file that is removed when required work gets ENOSPC. Each has one purpose,
// so that other work cannot use up the space that ends a full disk. They are restored in this order.
const (
	restartReserve = iota // For Open, which records the boot.
	trimReserve           // For the WAL flush and the checkpoint after a trim, which then free space.
	generalReserve        // For any WAL flush or checkpoint, and a compaction that frees space.
	reserveCount
)

const maxRestartReserveBytes = 4 << 20

var reserveNames = [reserveCount]string{"restart-reserve", "trim-reserve", "reserve"}

type reserveSet struct {
	sizes  [reserveCount]uint64 // Of the files. 0 for a missing one.
	isBusy bool                 // A job creates or removes a file.
}

func (s *Store) getReserveTargets() [reserveCount]uint64 {
	segmentBytes := s.history.segmentBytes
	return [...]uint64{min(maxRestartReserveBytes, segmentBytes), segmentBytes, 2 * segmentBytes}
}

func isReserveName(name string) bool { return slices.Contains(reserveNames[:], name) }

// retryWithoutReserves calls write. After each ENOSPC, it removes a reserve file and calls write again. It blocks.
func (d dataDirectory) retryWithoutReserves(write func() error) error {
	err := write()
	for _, reserve := range []int{restartReserve, generalReserve, trimReserve} {
		if vfs.IsNoSpace(err) {
			if err = d.removeReserve(reserve); err == nil {
				err = write()
			}
		}
	}
	return err
}

// removeReserve frees a reserve's space. If the removal itself needs space, it truncates the file, which then counts as missing.
func (d dataDirectory) removeReserve(reserve int) error {
	path := d.getPath(reserveNames[reserve])
	removalErr := d.fs.Remove(path)
	if !vfs.IsNoSpace(removalErr) {
		return removalErr
	}
	file, err := d.fs.Open(path, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return errors.Join(removalErr, err)
	}
	return errors.Join(file.Truncate(0), file.Close())
}

// loadReserves finds the reserve files. It takes back as much of a released restart reserve as fits,
// before other work can use that space. It blocks.
func (s *Store) loadReserves() error {
	sizes := &s.space.reserves.sizes
	for reserve, name := range reserveNames {
		sizeBytes, _ := vfs.GetFileSize(s.directory.fs, s.directory.getPath(name))
		sizes[reserve] = uint64(sizeBytes)
	}
	path, sizeBytes := s.directory.getPath(reserveNames[restartReserve]), s.getReserveTargets()[restartReserve]
	for ; sizes[restartReserve] == 0 && sizeBytes > 0; sizeBytes = vfs.AlignDown(sizeBytes - sizeBytes/8) {
		err := vfs.AllocateFile(s.directory.fs, path, int64(sizeBytes))
		if err == nil { // Without the sync, a power loss leaves the space to other programs. It can need space itself.
			err = s.directory.fs.SyncDirectory(s.directory.path)
		}
		if err == nil {
			sizes[restartReserve] = sizeBytes
		} else if vfs.IsNoSpace(err) {
			err = s.directory.removeReserve(restartReserve)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreReserve allocates the first reserve that is below its target, if the disk would not be full
// afterwards. A trim reserve that has served its checkpoint is taken back in any case, as far as it fits.
func (s *Store) restoreReserve() {
	sizes, targets := s.space.reserves.sizes, s.getReserveTargets()
	// The last block stays free for the file's own metadata.
	fittingBytes := vfs.AlignDown(s.space.FreeBytes - min(s.space.FreeBytes, vfs.BlockBytes))
	if sizes[trimReserve] == 0 && fittingBytes > 0 && !s.canFreeSpace() {
		s.resizeReserve(trimReserve, min(targets[trimReserve], fittingBytes))
		return
	}
	for reserve, targetBytes := range targets {
		if sizes[reserve] < targetBytes && s.space.Level != SpaceFull && s.space.FreeBytes > 2*s.getFullBytes()+targetBytes {
			s.resizeReserve(reserve, targetBytes)
			return
		}
	}
}

// isSpaceReserved reports whether the free space is for the checkpoint that ends a full disk.
func (s *Shard) isSpaceReserved() bool {
	space := &s.store.space
	return space.Level == SpaceFull && (space.canFreeSpace || s.Logs.CanFreeSpace())
}

func (s *Store) canFreeSpace() bool {
	return s.containsShard(func(shard *Shard) bool { return shard.Logs.CanFreeSpace() })
}

// releaseReserve frees space for a WAL flush or a checkpoint that cannot proceed.
func (s *Store) releaseReserve() {
	switch sizes := s.space.reserves.sizes; {
	case sizes[generalReserve] > 0:
		s.resizeReserve(generalReserve, 0)
	case sizes[trimReserve] > 0 && s.canFreeSpace():
		s.resizeReserve(trimReserve, 0)
	}
}

// releaseGeneralReserve frees space for a task of the offset index that returns more than it takes.
func (s *Store) releaseGeneralReserve() {
	if s.recordNoSpace(false); s.space.reserves.sizes[generalReserve] > 0 {
		s.resizeReserve(generalReserve, 0)
	}
}

// resizeReserve allocates a reserve file in a job, or removes it if sizeBytes is 0.
func (s *Store) resizeReserve(reserve int, sizeBytes uint64) {
	reserves := &s.space.reserves
	if reserves.isBusy {
		return
	}
	reserves.isBusy = true
	var err error
	s.loop.Go(func() {
		if sizeBytes > 0 {
			err = vfs.AllocateFile(s.directory.fs, s.directory.getPath(reserveNames[reserve]), int64(sizeBytes))
		} else {
			err = s.directory.removeReserve(reserve)
		}
	}, func() {
		reserves.isBusy = false
		switch {
		case err == nil:
			reserves.sizes[reserve] = sizeBytes
			s.refreshSpace()
			if sizeBytes == 0 { // Another program may take the space.
				s.checkpoints.retryTime = 0
				s.startCheckpointIfDue()
			}
		case !vfs.IsNoSpace(err):
			s.stopWithError(err)
		case sizeBytes > 0:
			reserves.sizes[reserve] = 0 // AllocateFile has removed the file.
			s.recordNoSpace(false)
		}
	})
}
