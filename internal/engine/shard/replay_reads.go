package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// The entries of all groups are interleaved in the WAL. A replay of one group takes a disk read for nearly each entry,
// which can be slower than new entries arrive. The replays for one peer therefore share one pass over the WAL.
// See journal/bugs/catch-up-never-ends-with-few-iops.md.

const (
	// The entries of a range of the WAL are loaded for one peer at a time. It has at least minReplayRangeBytes, and
	// 1/replayRangeDivisor of the receive window, which is what the disk writes in a second.
	minReplayRangeBytes = 4 << 20
	replayRangeDivisor  = 50
	// replayJobCount jobs divide a range. The I/O scheduler always admits four if their reads are small.
	replayJobCount = 4
)

// replay is a lagging follower of a group that commits without it.
type replay struct {
	group    *Group
	follower *replica.Follower
}

// loadReplayRange loads the entries of replays, which are those of one peer, from the lowest position that one of them
// needs. It is at most one range ahead of the one that is being sent, so that they advance together.
func (s *Shard) loadReplayRange(replays []replay) {
	startPosition, cacheStart := uint64(math.MaxUint64), s.wal.GetCacheStart()
	for _, r := range replays {
		if !r.follower.CanStartLoad() {
			return
		}
		startPosition = min(startPosition, r.group.Replica.GetLoadPosition(r.follower, cacheStart))
	}
	if startPosition == math.MaxUint64 {
		return
	}
	var loads []replica.Load
	endPosition := startPosition + max(minReplayRangeBytes, s.host.GetReceiveWindowBytes()/replayRangeDivisor)
	for _, r := range replays {
		if r.group.Replica.GetLoadPosition(r.follower, cacheStart) < endPosition {
			loads = append(loads, r.group.Replica.StartLoad(r.follower, endPosition))
		}
	}
	s.readMergedLoads(loads)
}

// readMergedLoads reads the records of loads in the order of the WAL, so that adjacent ones share a disk read.
func (s *Shard) readMergedLoads(loads []replica.Load) {
	var locations []wal.Location
	for _, load := range loads {
		locations = append(locations, load.Locations...)
	}
	slices.SortFunc(locations, func(a, b wal.Location) int { return cmp.Compare(a.Position, b.Position) })
	recordsByPosition, pendingCount := make(map[uint64][]byte, len(locations)), len(locations)
	for part := range slices.Chunk(locations, (len(locations)+replayJobCount-1)/replayJobCount) {
		s.wal.ReadRecords(part, false, func(records [][]byte, err error) {
			_ = s.CheckStorageError(err) // finishLoad handles the missing records.
			for index, record := range records {
				recordsByPosition[part[index].Position] = record
			}
			if pendingCount -= len(part); pendingCount == 0 {
				for _, load := range loads {
					s.loop.Post(func() { finishLoad(load, recordsByPosition) })
				}
			}
		})
	}
}

// finishLoad passes load its records. If one is missing, load is read again alone, so that a damaged record causes a
// snapshot of its own group only.
func finishLoad(load replica.Load, recordsByPosition map[uint64][]byte) {
	records := make([][]byte, len(load.Locations))
	for index, location := range load.Locations {
		if records[index] = recordsByPosition[location.Position]; records[index] == nil {
			load.ReadRecords()
			return
		}
	}
	load.SetRecords(records)
}
