package logcopy

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// Staged chunks are written again once they pin pinnedSegmentCount segments and pinnedSizeFactor times the
	// size of all on the node, which bounds the extra writes. Half of both suffices while space is low.
	pinnedSegmentCount = 4
	pinnedSizeFactor   = 4
	// On a busy disk the copies would displace appends, so they wait until the chunks pin 1/pinnedSpaceDivisor
	// of the free space. So do the chunks of the last uploadTime of the WAL, which are usually about to be published.
	pinnedSpaceDivisor = 8
	uploadTime         = 10 * time.Second
	// relocationInterval separates the checks. relocationRetryDelay follows a chunk that could not be read.
	relocationInterval   = 250 * time.Millisecond
	relocationRetryDelay = 10 * time.Second
)

// relocateStagedChunks moves old staged chunks to the end of the WAL. No segment from the oldest chunk on can be
// reclaimed, and a replica that applies no entries, because it awaits a snapshot or a quorum, never releases them.
func (s *Service) relocateStagedChunks() {
	now, store := s.config.Loop.Now(), s.config.Store
	if s.isRelocating || now < s.nextRelocation {
		return
	}
	s.nextRelocation = now + relocationInterval
	var oldest *Group
	endPosition := store.WAL.GetEndPosition()
	oldestPosition, stagedBytes := endPosition, uint64(0)
	for _, g := range s.groups {
		for _, chunk := range g.member.GetState().ListStagedChunks() {
			if stagedBytes += uint64(chunk.Length); chunk.Record.Position < oldestPosition {
				oldest, oldestPosition = g, chunk.Record.Position
			}
		}
	}
	// The shards share the WAL. By their own sizes, the copies of each would make those of the others due, without end.
	stagedBytes, s.stagedBytes = s.nodeStagedBytes.Add(stagedBytes-s.stagedBytes), stagedBytes
	maxPinnedBytes := max(pinnedSegmentCount*store.WAL.GetSegmentBytes(), pinnedSizeFactor*stagedBytes)
	if store.GetSpace().Level != storage.SpaceAvailable {
		maxPinnedBytes /= 2
	}
	// The copies must not take the space that trims need. One segment is always allocated ahead.
	hasRoom := stagedBytes <= max(store.WAL.GetSegmentBytes(), store.GetSpace().FreeBytes/2)
	pinnedBytes := endPosition - oldestPosition
	isRecent := float64(pinnedBytes) < store.GetIOScheduler().GetWriteRate()*uploadTime.Seconds()
	isPostponed := (isRecent || store.GetIOScheduler().IsBusy()) && store.GetSpace().Level == storage.SpaceAvailable &&
		pinnedBytes < store.GetSpace().FreeBytes/pinnedSpaceDivisor
	if hasRoom && pinnedBytes > maxPinnedBytes && !isPostponed {
		s.isRelocating = true
		oldest.relocateChunksBelow(endPosition - maxPinnedBytes/2)
	}
}

// relocateChunksBelow copies the group's staged chunks below position, fetchChunkCount at a time. A chunk that
// is published or discarded meanwhile leaves an unused copy.
func (g *Group) relocateChunksBelow(position uint64) {
	var chunks []groupstate.Chunk
	var locations []wal.Location
	for _, chunk := range g.member.GetState().ListStagedChunks() {
		if chunk.Record.Position < position && len(chunks) < fetchChunkCount {
			chunks, locations = append(chunks, *chunk), append(locations, chunk.Record)
		}
	}
	if _, isListed := g.service.findGroup(g.id); len(chunks) == 0 || !isListed {
		g.service.isRelocating = false
		return
	}
	g.member.ReadRecords(locations, func(records [][]byte) {
		if records == nil {
			g.service.isRelocating, g.service.nextRelocation = false, g.Loop.Now()+relocationRetryDelay
			return
		}
		copies := map[groupstate.Chunk]groupstate.Chunk{}
		for index, chunk := range chunks {
			copies[chunk] = g.appendChunk(records[index][chunk.Offset:][:chunk.Length])
		}
		g.Store.WAL.FlushAndNotify(func() {
			for _, chunk := range g.member.GetState().ListStagedChunks() {
				if copied, isCopied := copies[*chunk]; isCopied {
					*chunk = copied
				}
			}
			g.relocateChunksBelow(position)
		})
	})
}

// appendChunk writes data to this node's WAL as a staged chunk, which only a checkpoint makes reachable after a restart.
func (g *Group) appendChunk(data []byte) groupstate.Chunk {
	location := g.Host.AppendCopiedData(data)
	return groupstate.Chunk{Record: location, Offset: location.Length - uint32(len(data)), Length: uint32(len(data))}
}
