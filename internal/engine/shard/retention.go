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

// scanLogs selects the logs that the replica's pass visits in this tick period. isDue starts the next pass.
func (g *Group) scanLogs(isDue bool) {
	if isDue && !g.logScan.isRunning() {
		if g.logScan, g.scannedSizes = newLogScan(g.State.ListLogIDs()), (logSizes{}); !g.logScan.isRunning() {
			g.logSizes = logSizes{}
		}
	}
	g.logScan.startPeriod(g.Shard.logCount)
}

// scanLogs is Group.scanLogs for the leader's duties.
func (l *Leadership) scanLogs(isDue bool) {
	if isDue && !l.logScan.isRunning() {
		l.logScan = newLogScan(l.ListLogIDs())
	}
	l.logScan.startPeriod(l.shard.ledLogCount)
}

// publishRetention tells the log store which records are trimmed, and which are about to expire, so that it does not rewrite them.
func (g *Group) publishRetention(logIDs []uint64) {
	for _, logID := range logIDs {
		log := g.State.Logs[logID]
		if log == nil {
			continue
		}
		sizeBytes := log.GetLocalBytes() + log.EstimateStreamIndexBytes(g.Shard.Indexes.Keys, logID)
		g.scannedSizes = g.scannedSizes.add(logSizes{sizeBytes, sizeBytes, 1})
		if record := g.Shard.metadata.GetTenantByLog(logID); record != nil {
			ageNs, sizeBytes := metadata.GetRetention(record)
			g.Shard.Indexes.Logs.SetRetention(logID, time.Duration(ageNs), sizeBytes)
		}
		g.Shard.Indexes.Logs.SetGroup(logID, g.ID)
		g.Shard.Indexes.Logs.SetStartBoundary(logID, log.GetLocalStart())
		if log.Archive != nil {
			g.Shard.Indexes.Logs.SetEviction(logID, g.Shard.Archiver.GetLocalAge())
		}
	}
}

// logSizes summarizes the local bytes of some logs, with their stream indexes.
type logSizes struct{ totalBytes, maxBytes, logCount uint64 }

func (a logSizes) add(b logSizes) logSizes {
	return logSizes{a.totalBytes + b.totalBytes, max(a.maxBytes, b.maxBytes), a.logCount + b.logCount}
}

// sumLogSizes adds the last complete scan of each group.
func (s *Shard) sumLogSizes() (sizes logSizes) {
	for _, g := range s.groups {
		sizes = sizes.add(g.logSizes)
	}
	return sizes
}

// ShareLogSizes passes each of a node's shards the sizes of all their logs. Their loops must be paused.
func ShareLogSizes(shards []*Shard) {
	var sizes logSizes
	for _, s := range shards {
		sizes = sizes.add(s.sumLogSizes())
	}
	for _, s := range shards {
		s.nodeLogSizes = sizes
	}
}

// getLargeLogBytes returns the size from which a log is among the largest of the node: 1.5 times the mean, or the maximum.
func (s *Shard) getLargeLogBytes() uint64 {
	sizes := s.nodeLogSizes
	return max(min(sizes.totalBytes*3/2/max(sizes.logCount, 1), sizes.maxBytes), 1)
}
