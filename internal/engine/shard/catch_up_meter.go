package shard

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
)

// minGainFactor is the least ratio of what a catch-up gains to what floods and imports write. Each byte of those must
// be read back, and displaces a read, so they about double the time of the catch-up.
const minGainFactor = 2

// catchUpCounts is a shard's work for one peer's catch-up.
type catchUpCounts struct {
	sentBytes  int // Entries and snapshot pages, since the last tick.
	fetchCount int // The fetches for snapshots that are being read.
}

// catchUpMeter measures the catch-up of one peer from all of a node's shards.
type catchUpMeter struct {
	sentRate, appendedRate admission.Rate // The latter is that of the groups in which the peer lags.
	readingTicks           admission.Rate // The ticks in which the peer waited for this node's disk.
	readingAt              time.Duration  // The last of them.
}

// isLimitedByDisk reports whether the catch-up mostly waits for this node's disk, and not for the peer or its link.
func (m *catchUpMeter) isLimitedByDisk(now time.Duration) bool {
	return m.readingTicks.Get(now) > float64(TicksPerSecond)/2
}

func (s *Shard) isCatchUpLimitedByDisk(nodeID uint32) bool {
	return s.catchUpMeters[nodeID] != nil && s.catchUpMeters[nodeID].isLimitedByDisk(s.loop.Now())
}

func (s *Shard) getCatchUpCounts(nodeID uint32) *catchUpCounts {
	if s.catchUpCounts[nodeID] == nil {
		s.catchUpCounts[nodeID] = &catchUpCounts{}
	}
	return s.catchUpCounts[nodeID]
}

// countSnapshotFetch returns a Responder that passes its answer to respond.
func (s *Shard) countSnapshotFetch(callerID uint32, respond peers.Responder) peers.Responder {
	counts := s.getCatchUpCounts(callerID)
	counts.fetchCount++
	return func(response *peerpb.Response, failure *fairlogv1.Failure) {
		counts.fetchCount--
		counts.sentBytes += len(response.GetData())
		respond(response, failure)
	}
}

// meterCatchUps adds the shard's work since the last tick to the node's meters.
func (s *Shard) meterCatchUps(now time.Duration) {
	for nodeID, counts := range s.catchUpCounts {
		if s.catchUpMeters[nodeID] == nil {
			s.catchUpMeters[nodeID] = &catchUpMeter{}
		}
		s.catchUpMeters[nodeID].sentRate.Add(now, counts.sentBytes)
		counts.sentBytes = 0
	}
	s.forEachFollower(func(g *Group, follower *replica.Follower, p *peers.Peer) {
		counts, m := s.catchUpCounts[p.ID], s.catchUpMeters[p.ID]
		if counts == nil || follower.IsLive() || !follower.IsReachable() || p.GetSpaceLevel() == storage.SpaceFull {
			return
		}
		m.appendedRate.Add(now, g.Replica.CountBytesAfter(g.meteredIndex))
		if (follower.IsLoading() || counts.fetchCount > 0) && m.readingAt != now {
			m.readingAt = now
			m.readingTicks.Add(now, 1)
		}
	})
	for _, g := range s.groups {
		g.meteredIndex = g.Replica.GetLastIndex()
	}
}

// DetectStalledCatchUp reports whether a catch-up that waits for the disk of shards gains too little on its groups' logs.
// elasticRate is what floods and imports write to that disk. It is called in each tick, while the loops are paused.
func DetectStalledCatchUp(shards []*Shard, now time.Duration, elasticRate float64) (isStalled bool) {
	for _, s := range shards {
		s.meterCatchUps(now)
	}
	for _, m := range shards[0].catchUpMeters {
		isStalled = isStalled || m.isLimitedByDisk(now) && m.sentRate.Get(now)-m.appendedRate.Get(now) < minGainFactor*elasticRate
	}
	return isStalled
}
