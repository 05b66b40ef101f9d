package logstore

import (
	"errors"
	"syscall"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// maxUnreadableCount bounds the blocks of one batch that count as bad sectors. More is a failure of the disk.
const maxUnreadableCount = 4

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
		} else if unreadableCount++; !errors.Is(err, syscall.EIO) || unreadableCount > maxUnreadableCount {
			return false, err
		}
		for _, part := range block {
			clear(part.getDestination(buffer))
		}
	}
	return unreadableCount > 0, nil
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
