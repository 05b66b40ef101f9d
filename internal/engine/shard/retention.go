package shard

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

func (s *Shard) getRetention(logID uint64) (age time.Duration, sizeBytes uint64) {
	record := s.metadata.GetTenantByLog(logID)
	if record == nil {
		return 0, 0
	}
	ageNs, sizeBytes := metadata.GetRetention(record)
	return time.Duration(ageNs), sizeBytes
}

// publishRetention tells the log store which records are trimmed, and which are about to expire, so that it does not rewrite them.
func (g *Group) publishRetention() {
	for _, logID := range g.State.ListLogIDs() {
		if record := g.Shard.metadata.GetTenantByLog(logID); record != nil {
			ageNs, sizeBytes := metadata.GetRetention(record)
			g.Shard.Indexes.Logs.SetRetention(logID, time.Duration(ageNs), sizeBytes)
		}
		g.Shard.Indexes.Logs.SetGroup(logID, g.ID)
		g.Shard.Indexes.Logs.SetStartBoundary(logID, g.State.Logs[logID].GetLocalStart())
		if g.State.Logs[logID].Archive != nil {
			g.Shard.Indexes.Logs.SetEviction(logID, g.Shard.Archiver.GetLocalAge())
		}
	}
}

// logSizes summarizes the local bytes of some logs.
type logSizes struct{ totalBytes, maxBytes, logCount uint64 }

func (a logSizes) add(b logSizes) logSizes {
	return logSizes{a.totalBytes + b.totalBytes, max(a.maxBytes, b.maxBytes), a.logCount + b.logCount}
}

// largeLogThreshold has the last scans of this shard's logs, and of those of the node's other shards.
type largeLogThreshold struct {
	own, others logSizes
	expiresAt   time.Duration
}

// scanLogSizes scans the shard's logs at most once in a second.
func (s *Shard) scanLogSizes(now time.Duration) {
	if now < s.largeLog.expiresAt {
		return
	}
	s.largeLog.own, s.largeLog.expiresAt = logSizes{}, now+time.Second
	for _, g := range s.groups {
		for _, log := range g.State.Logs {
			s.largeLog.own = s.largeLog.own.add(logSizes{log.GetLocalBytes(), log.GetLocalBytes(), 1})
		}
	}
}

// ShareLogSizes passes each of a node's shards the last scans of the others. Their loops must be paused.
func ShareLogSizes(shards []*Shard) {
	for _, s := range shards {
		s.largeLog.others = logSizes{}
		for _, other := range shards {
			if other != s {
				s.largeLog.others = s.largeLog.others.add(other.largeLog.own)
			}
		}
	}
}

// getLargeLogBytes returns the size from which a log is among the largest of the node: 1.5 times the mean, or the maximum.
func (s *Shard) getLargeLogBytes(now time.Duration) uint64 {
	s.scanLogSizes(now)
	sizes := s.largeLog.own.add(s.largeLog.others)
	return max(min(sizes.totalBytes*3/2/max(sizes.logCount, 1), sizes.maxBytes), 1)
}
