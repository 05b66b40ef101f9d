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
			g.Replica.StartOutOfOrder(follower)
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

// drainBuffers applies one block of buffered entries. It takes the oldest, so that the indexes get them in about the
// order of the WAL. The read is not paced: it is a small part of the entries, which arrive meanwhile.
func (s *Shard) drainBuffers() {
	if s.isReadingSummaries {
		return
	}
	var oldest *replica.Replica
	for _, g := range s.groups {
		if g.Replica.CanDrainBuffer() && (oldest == nil || g.Replica.GetBufferPosition() < oldest.GetBufferPosition()) {
			oldest = g.Replica
		}
	}
	if oldest == nil || s.isStopped || s.disk.IsCheckpointBehind() {
		return
	}
	location := oldest.GetNextSummaries()
	record := make([]byte, location.Length)
	if s.wal.ReadCached(location, record) { // No entry arrives meanwhile, so the last block leaves the buffer empty.
		oldest.DrainBuffer(location, record)
		s.loop.Post(func() {})
		return
	}
	s.isReadingSummaries = true
	s.wal.ReadRecords([]wal.Location{location}, true, func(records [][]byte, err error) {
		if s.isReadingSummaries = false; err != nil {
			s.logger.Warn("cannot read buffered Raft entries; the leader sends them again", "error", s.CheckStorageError(err))
			records = [][]byte{nil}
		}
		if !s.isStopped && slices.ContainsFunc(s.groups, func(g *Group) bool { return g.Replica == oldest }) {
			oldest.DrainBuffer(location, records[0])
		}
	})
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
