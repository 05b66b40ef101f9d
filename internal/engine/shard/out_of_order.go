package shard

import (
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// maxSummaryReadCount bounds a shard's concurrent reads of summary blocks, which wait behind the writes of its catch-up.
const maxSummaryReadCount = 8

// needsOutOfOrderEntries reports whether follower would otherwise be sent the entries that commit now from this node's
// disk, although that already limits its catch-up, or after a snapshot.
func (g *Group) needsOutOfOrderEntries(follower *replica.Follower, p *peers.Peer) bool {
	s := g.Shard
	if g.ID == metadata.GroupID || !s.metadata.HasFormatVersion(metadata.FormatVersion5) || !follower.IsReachable() || !hasSpaceToBuffer(p) {
		return false
	}
	needsDisk := follower.IsAwaitingSnapshot() || g.Replica.GetLoadPosition(follower, s.wal.GetCacheStart()) != noPosition
	if s.isCatchUpLimitedByDisk(p.ID) {
		return needsDisk || follower.HasBufferedEntries()
	}
	return (follower.IsAwaitingSnapshot() || follower.HasBufferedEntries()) && !s.host.IsSlow(p.ID)
}

func hasSpaceToBuffer(p *peers.Peer) bool {
	return p.GetSpaceLevel() == storage.SpaceAvailable && !p.Status.SpaceNearlyLow
}

// sendOutOfOrder sends lagging followers the entries that have just committed. They precede the replays, which could
// not regain them, except those that a quorum waits for.
func (s *Shard) sendOutOfOrder() {
	s.forEachFollower(func(g *Group, follower *replica.Follower, p *peers.Peer) {
		if !follower.IsLive() && !follower.IsReceivingOutOfOrder() && g.needsOutOfOrderEntries(follower, p) {
			g.Replica.StartOutOfOrder(follower, s.wal.GetCacheStart())
		}
		if !follower.IsReceivingOutOfOrder() {
			return
		}
		budgetBytes := min(getFreeWindowBytes(p), p.Link.GetFreeBytes())
		if !hasSpaceToBuffer(p) || slices.ContainsFunc(s.lastReplays[p], func(r replay) bool { return r.isUrgent }) {
			budgetBytes = 0
		}
		sentBytes := g.Replica.SendOutOfOrder(follower, budgetBytes)
		p.InFlightBytes += sentBytes
		p.Link.AddSentBytes(sentBytes)
		s.getCatchUpCounts(p.ID).sentBytes += sentBytes
	})
}

// drainBuffers continues with the oldest block of buffered entries, so that the indexes get them in about the order of the WAL.
func (s *Shard) drainBuffers() {
	var oldest *Group
	readCount := 0
	for _, g := range s.groups {
		if g.isReadingSummaries {
			readCount++
		} else if g.Replica.CanDrainBuffer() && (oldest == nil || g.Replica.GetBufferPosition() < oldest.Replica.GetBufferPosition()) {
			oldest = g
		}
	}
	if oldest != nil && readCount < maxSummaryReadCount && !s.isStopped && !s.disk.IsCheckpointBehind() {
		oldest.drainBlock()
		s.loop.Post(func() {})
	}
}

// drainBlock does not pace its read, which is a small part of the entries. They keep arriving until the buffer is empty.
func (g *Group) drainBlock() {
	s, r := g.Shard, g.Replica
	location := r.GetNextSummaries()
	if record := make([]byte, location.Length); s.wal.ReadCached(location, record) {
		g.applySummaries(location, record) // In the same event, so that no entry follows the last block.
		return
	}
	g.isReadingSummaries = true
	s.wal.ReadRecords([]wal.Location{location}, true, func(records [][]byte, err error) {
		if g.isReadingSummaries = false; s.CheckStorageError(err) != nil {
			s.logger.Warn("cannot read buffered Raft entries; the leader sends them again", "group", g.ID, "error", err)
			records = [][]byte{nil}
		}
		if !s.isStopped && s.groupsByID[g.ID] == g && g.Replica == r {
			g.applySummaries(location, records[0])
		}
	})
}

func (g *Group) applySummaries(location wal.Location, record []byte) {
	previousBytes := g.Replica.CountBufferedBytes()
	g.Replica.DrainBuffer(location, record)
	g.Shard.Indexes.Logs.AddUnsortedBytes(previousBytes - g.Replica.CountBufferedBytes())
}

// limitBuffers discards the buffered entries that keep more of the WAL than a leader keeps for a follower.
func (s *Shard) limitBuffers() {
	minPosition := s.getMinPinnedPosition()
	if s.self.GetSpaceLevel() != storage.SpaceAvailable || s.disk.IsErasureOverdue() {
		minPosition = math.MaxUint64
	}
	for _, g := range s.groups {
		if g.Replica.GetBufferPosition() < minPosition || !g.Replica.IsStarted() {
			g.Replica.DiscardBuffer()
		}
	}
}

// FindBody implements replica.Host.
func (*Group) FindBody(payload []byte) (start, end int) { return groupstate.FindBody(payload) }

// ReadBlocking implements replica.Host.
func (g *Group) ReadBlocking(location wal.Location) ([]byte, error) {
	return g.Shard.wal.ReadBlocking(location)
}
