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
	if g.ID == metadata.GroupID || p.Status.MaxFormatVersion < metadata.FormatVersion5 || !follower.IsReachable() || !hasSpaceToBuffer(p) {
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
	var urgentPeers []*peers.Peer
	for p, replays := range s.lastReplays {
		if slices.ContainsFunc(replays, func(r replay) bool { return r.isUrgent }) {
			urgentPeers = append(urgentPeers, p)
		}
	}
	s.forEachFollower(func(g *Group, follower *replica.Follower, p *peers.Peer) {
		if !follower.IsLive() && !follower.IsReceivingOutOfOrder() && g.needsOutOfOrderEntries(follower, p) {
			g.Replica.StartOutOfOrder(follower, s.wal.GetCacheStart())
		}
		if !follower.IsReceivingOutOfOrder() {
			return
		}
		budgetBytes := min(getFreeWindowBytes(p), p.Link.GetFreeBytes())
		if !hasSpaceToBuffer(p) || slices.Contains(urgentPeers, p) {
			budgetBytes = 0
		}
		sentBytes := g.Replica.SendOutOfOrder(follower, budgetBytes)
		p.InFlightBytes += sentBytes
		p.Link.AddSentBytes(sentBytes)
		s.getCatchUpCounts(p.ID).sentBytes += sentBytes
	})
}

// drainBuffers continues with the block of buffered entries that has the lowest GetDrainRank.
func (s *Shard) drainBuffers() {
	var next *Group
	readCount := 0
	for _, g := range s.groups {
		if g.isReadingSummaries {
			readCount++
		} else if g.Replica.CanDrainBuffer() && (next == nil || g.Replica.GetDrainRank() < next.Replica.GetDrainRank()) {
			next = g
		}
	}
	if next != nil && readCount < maxSummaryReadCount && !s.isStopped && !s.disk.IsCheckpointBehind() {
		next.drainBlock()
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

// limitBuffers discards the buffered entries whose WAL the disk has no space for, or an erasure cannot wait for. The
// catch-up then starts again with a longer gap, so an earlier limit could prevent its end.
func (s *Shard) limitBuffers() {
	minPosition := s.disk.GetErasureDeadlinePosition()
	if !hasSpaceToBuffer(s.self) {
		minPosition = math.MaxUint64
	}
	for _, g := range s.groups {
		if g.Replica.GetBufferPosition() < minPosition {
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
