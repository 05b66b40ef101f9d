package shard

import (
	"cmp"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// The entries of a range of the WAL are loaded for one peer at a time. It has at least minReplayRangeBytes, and
	// 1/replayRangeDivisor of the receive window, which is what the disk writes in a second.
	minReplayRangeBytes = 4 << 20
	replayRangeDivisor  = 50
	// replayJobCount jobs divide a range. The I/O scheduler always admits four if their reads are small.
	replayJobCount = 4
)

// shardLoad is a Load, and the shard on whose loop it must end.
type shardLoad struct {
	replica.Load
	shard *Shard
}

func (s *Shard) getReplayRangeBytes() uint64 {
	return max(minReplayRangeBytes, s.host.GetReceiveWindowBytes()/replayRangeDivisor)
}

// advanceReplays takes part in the pass for each peer. replays has the shard's lagging followers.
func (s *Shard) advanceReplays(replays map[*peers.Peer][]replay) {
	for _, p := range s.peers.ListPeers() {
		if len(replays[p])+len(s.lastReplays[p]) == 0 {
			continue
		}
		if round := s.replayPasses.advancePass(s, p.ID, replays[p]); round != nil && len(round.loads) > 0 {
			s.readRound(round)
		}
	}
	s.lastReplays = replays
}

// readRound reads the records of round in the order of the WAL, so that adjacent ones share a disk read.
func (s *Shard) readRound(round *replayRound) {
	loads, readRecords := round.loads, s.wal.ReadRecords
	if round.spansGaps {
		readRecords = s.wal.ScanRecords
	}
	var locations []wal.Location
	for _, load := range loads {
		locations = append(locations, load.Locations...)
	}
	slices.SortFunc(locations, func(a, b wal.Location) int { return cmp.Compare(a.Position, b.Position) })
	recordsByPosition, pendingCount := make(map[uint64][]byte, len(locations)), len(locations)
	for _, part := range splitIntoJobs(locations, round.spansGaps && !round.isUrgent) {
		readRecords(part, round.isUrgent, func(records [][]byte, err error) {
			_ = s.CheckStorageError(err) // finishLoad handles the missing records.
			for index, record := range records {
				recordsByPosition[part[index].Position] = record
			}
			if pendingCount -= len(part); pendingCount == 0 {
				for _, load := range loads {
					load.shard.loop.Post(func() { finishLoad(load.Load, recordsByPosition) })
				}
			}
		})
	}
}

// splitIntoJobs divides ascending locations. With isPaced, each part is one large read, so flushes can pass between them.
func splitIntoJobs(locations []wal.Location, isPaced bool) (parts [][]wal.Location) {
	if !isPaced {
		return slices.Collect(slices.Chunk(locations, (len(locations)+replayJobCount-1)/replayJobCount))
	}
	for len(locations) > 0 {
		count, limit := 1, locations[0].Position+wal.ReadStepBytes-2*vfs.BlockBytes
		for count < len(locations) && locations[count].End() <= limit {
			count++
		}
		parts, locations = append(parts, locations[:count]), locations[count:]
	}
	return parts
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
