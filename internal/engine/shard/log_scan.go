package shard

const (
	// maxScannedLogCount is about the most logs that one kind of logScan visits in a tick period of a shard. With more
	// logs, a pass takes longer. See journal/many-tenants.md.
	maxScannedLogCount = 256
	// maxEventLogCount is the most logs that one event visits. A visit takes 1 to 5 µs, during which no append is served.
	maxEventLogCount = 64
)

// logScan is a pass over a group's logs that can span ticks. A log can be dropped before its visit.
type logScan struct {
	remainingIDs []uint64
	logCount     int
	dueCount     int // The first of remainingIDs, which belong to this tick period.
}

func newLogScan(logIDs []uint64) logScan { return logScan{remainingIDs: logIDs, logCount: len(logIDs)} }

func (c *logScan) isRunning() bool { return len(c.remainingIDs) > 0 }

// startPeriod selects the logs of a tick period. All groups together scan totalLogCount, so their passes take equally long.
func (c *logScan) startPeriod(totalLogCount int) {
	c.dueCount = min(c.logCount*maxScannedLogCount/max(totalLogCount, c.logCount, 1)+1, len(c.remainingIDs))
}

// takeLogIDs returns up to maxCount of the logs that are due.
func (c *logScan) takeLogIDs(maxCount int) []uint64 {
	logIDs := c.remainingIDs[:min(c.dueCount, maxCount)]
	c.remainingIDs, c.dueCount = c.remainingIDs[len(logIDs):], c.dueCount-len(logIDs)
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

// continueLogScans visits the logs that are due, in as many events as that takes.
func (s *Shard) continueLogScans() {
	if !s.isStopped && s.visitDueLogs() == maxEventLogCount {
		s.loop.Post(s.continueLogScans)
	}
}

func (s *Shard) visitDueLogs() (visitCount int) {
	for _, g := range s.groups {
		if logIDs := g.logScan.takeLogIDs(maxEventLogCount - visitCount); len(logIDs) > 0 {
			if g.publishRetention(logIDs); !g.logScan.isRunning() {
				g.logSizes = g.scannedSizes
			}
			visitCount += len(logIDs)
		}
		if l := g.leadership; l != nil && l.logScan.dueCount > 0 && l.CheckCommitting() == nil {
			logIDs := l.logScan.takeLogIDs(maxEventLogCount - visitCount)
			l.MaintainLogs(logIDs, s.getLargeLogBytes())
			visitCount += len(logIDs)
		}
	}
	return visitCount
}
