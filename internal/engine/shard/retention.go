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

// largeLogThreshold is the last result of findLargeLogBytes.
type largeLogThreshold struct {
	sizeBytes uint64
	expiresAt time.Duration
}

// getLargeLogBytes shares one scan of all logs in each second between the groups that the shard leads.
func (s *Shard) getLargeLogBytes(now time.Duration) uint64 {
	if now >= s.largeLog.expiresAt {
		s.largeLog = largeLogThreshold{sizeBytes: s.findLargeLogBytes(), expiresAt: now + time.Second}
	}
	return s.largeLog.sizeBytes
}

// findLargeLogBytes returns the size from which a log is among the largest in the shard: 1.5 times the mean, or the maximum.
func (s *Shard) findLargeLogBytes() uint64 {
	var totalBytes, maxBytes, logCount uint64
	for _, g := range s.groups {
		for _, log := range g.State.Logs {
			sizeBytes := log.GetLocalBytes()
			totalBytes, maxBytes, logCount = totalBytes+sizeBytes, max(maxBytes, sizeBytes), logCount+1
		}
	}
	return max(min(totalBytes*3/2/max(logCount, 1), maxBytes), 1)
}
