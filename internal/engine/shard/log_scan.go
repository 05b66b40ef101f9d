package shard

// maxScannedLogCount is about the most logs that one kind of logScan visits in a tick of a shard. A visit takes 1 to 3 µs,
// during which no append is served. With more logs, a pass takes longer. See journal/many-tenants.md.
const maxScannedLogCount = 512

// logScan is a pass over a group's logs that can span ticks. A log can be dropped before its visit.
type logScan struct {
	remainingIDs []uint64
	logCount     int
}

func newLogScan(logIDs []uint64) logScan { return logScan{logIDs, len(logIDs)} }

func (c *logScan) isRunning() bool { return len(c.remainingIDs) > 0 }

// takeLogIDs returns the logs of this tick. All groups together scan totalLogCount, so their passes take equally long.
func (c *logScan) takeLogIDs(totalLogCount int) []uint64 {
	count := min(c.logCount*maxScannedLogCount/max(totalLogCount, c.logCount, 1)+1, len(c.remainingIDs))
	logIDs := c.remainingIDs[:count]
	c.remainingIDs = c.remainingIDs[count:]
	return logIDs
}

func (s *Shard) countLogs() {
	s.logCount, s.ledLogCount = 0, 0
	for _, g := range s.groups {
		if s.logCount += len(g.State.Logs); g.leadership != nil {
			s.ledLogCount += len(g.State.Logs)
		}
	}
}
