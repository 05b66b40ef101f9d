package control

import (
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// minReceiveWindowBytes lets a disk that has been idle take two flushes of 150 ms at 300 MB/s.
const minReceiveWindowBytes = 96 << 20

// receiveWindow sizes the unsynced payload that the disk accepts from all its leaders together. It is what the disk has
// synced in the last second. So a long fsync does not limit a disk's rate, and a disk that lacks bandwidth has no long queue.
type receiveWindow struct {
	maxBytes uint64
	// durablePositions has the WAL's at each tick of the last second, or 0 before the first tick.
	durablePositions [shard.TicksPerSecond]uint64
	tickCount        int
}

// recordTick returns the size of the window.
func (w *receiveWindow) recordTick(durablePosition uint64) uint64 {
	oldest := &w.durablePositions[w.tickCount%len(w.durablePositions)]
	syncedBytes := uint64(0)
	if *oldest != 0 {
		syncedBytes = durablePosition - *oldest
	}
	*oldest, w.tickCount = durablePosition, w.tickCount+1
	return min(max(syncedBytes, minReceiveWindowBytes), w.maxBytes)
}
