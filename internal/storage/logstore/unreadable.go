package logstore

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// maxUnreadableCount bounds the blocks of one batch that count as bad sectors without further evidence. More are a
// failure of the disk, unless the start of one of probedFileCount files is readable.
const (
	maxUnreadableCount = 4
	probedFileCount    = 8
)

// readAroundBadSectors is readFragments, but fills the blocks that fail with EIO twice with zeros, and
// reports whether there were any. Their appends then fail verification and are repaired. It runs in a job.
func readAroundBadSectors(walReader *wal.Reader, files *fileCache, fragments []fragment, buffer []byte) (hasUnreadable bool, err error) {
	if err := readFragments(walReader, files, fragments, buffer); !errors.Is(err, syscall.EIO) {
		return false, err
	}
	// The parts of a block are adjacent in this order, so one failed read covers them all.
	var parts []fragment
	for _, whole := range fragments {
		parts = appendBlockParts(parts, whole)
	}
	unreadableCount := 0
	for len(parts) > 0 {
		count := 1
		for count < len(parts) && vfs.AlignDown(parts[count].position) == vfs.AlignDown(parts[0].position) {
			count++
		}
		block := parts[:count]
		parts = parts[count:]
		if err := readFragments(walReader, files, block, buffer); err == nil {
			continue
		} else if unreadableCount++; !errors.Is(err, syscall.EIO) || unreadableCount == maxUnreadableCount+1 && !files.directory.isReadable() {
			return false, err
		}
		for _, part := range block {
			clear(part.getDestination(buffer))
		}
	}
	return unreadableCount > 0, nil
}

// isReadable reports whether the disk can read the first block of one of the newest files. It runs in a job.
func (d storeDirectory) isReadable() bool {
	names, _ := d.fs.List(d.path)
	return slices.ContainsFunc(names[max(len(names)-probedFileCount, 0):], func(name string) bool {
		return vfs.ProbeRange(d.fs, d.getPath(name), 0, 1) == nil
	})
}

// recheckUnreadable reads an append that is too many for a repair again after a minute. If it is still
// on a bad sector, the directory is damaged beyond repair.
func (s *Store) recheckUnreadable(damage Damage) {
	if s.repairs.isRechecking {
		return
	}
	s.repairs.isRechecking = true
	rules := s.makePolicy()
	s.loop.After(rules.getMergeAge(), func() {
		request := &readRequest{log: s.logsByID.Get(damage.LogID), offset: damage.Start.Offset, endOffset: damage.End.Offset, isScrub: true}
		request.done = func(_ []byte, err error) {
			_, isQueued := s.repairs.damages[damage.getID()]
			if s.repairs.isRechecking = false; errors.Is(err, ErrDamaged) && request.hasUnreadable && !isQueued {
				s.reportDamage(fmt.Errorf("%w: more than %d stored appends are unreadable or damaged: %w", vfs.ErrCorrupt, maxDamagedAppendCount/2, err))
			}
		}
		s.reads.startRead(request)
	})
}

// appendBlockParts appends the parts of whole that each lie in one block.
func appendBlockParts(parts []fragment, whole fragment) []fragment {
	for whole.length > 0 {
		length := min(whole.length, uint32(vfs.BlockBytes-whole.position%vfs.BlockBytes))
		parts = append(parts, fragment{whole.position, length, whole.bufferOffset})
		whole = fragment{whole.position + uint64(length), whole.length - length, whole.bufferOffset + length}
	}
	return parts
}
