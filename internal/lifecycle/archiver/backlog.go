package archiver

import "time"

// HasBacklog reports whether floods and imports must give way to the uploads, because they would otherwise fill the disk,
// or because the uploads are starved. That would not help while the bucket is unavailable. The wait for a slow bucket does not count: it would
// throttle each tenant whose rate rises beside a flood. See journal/bugs/slow-bucket-refuses-new-payers.md.
func (s *Service) HasBacklog() bool {
	excessBytes := 0
	for _, g := range s.groups {
		excessBytes += g.excessBytes
	}
	fillsDisk := s.config.Store.GetSpace().IsFilledBy(uint64(excessBytes * s.uploadDivisor))
	return (fillsDisk || s.uploads.starvation.isStarved) && s.acceptsLogs()
}

// IsStarved reports whether overdue logs wait for this node's processors or disk, and an upload does so now.
func (s *Service) IsStarved() bool {
	return s.uploads.starvation.isStarved && s.uploads.runningCount > s.uploads.countWaitingUploads() && s.acceptsLogs()
}

// GetBacklogGrowth returns the bytes by which the logs have outgrown their uploads so far. A change of leader does not count.
func (s *Service) GetBacklogGrowth() int { return s.uploads.growthBytes }

// recordPendingBytes ends a scan of the group's logs.
func (g *Group) recordPendingBytes(pendingBytes int) {
	if g.isScanned {
		g.service.uploads.growthBytes += pendingBytes - g.pendingBytes
	}
	g.pendingBytes, g.isScanned = pendingBytes, true
}

// countWaitingUploads returns the running uploads that wait for the bucket or for their rate.
func (q *uploadQueue) countWaitingUploads() int { return len(q.putJobs) + q.pausedCount }

// overdueIntervals is the lag from which a log's pending bytes are overdue.
const overdueIntervals = maxLagIntervals / 2

// starvationMeter detects uploads that do not gain on their overdue bytes for a lack of this node's processors or disk.
type starvationMeter struct {
	isStarved bool
	periodEnd time.Duration
	// lowestBytes is the least that was overdue at the end of a period, since nothing was.
	lowestBytes int
	// Each tick of the period adds the uploads that are being built, and those that wait for the bucket or for their rate.
	buildingCount, waitingCount int
}

func (s *Service) measureStarvation(now time.Duration) {
	q, m := &s.uploads, &s.uploads.starvation
	waitingCount := q.countWaitingUploads()
	m.buildingCount, m.waitingCount = m.buildingCount+max(q.runningCount-waitingCount, 0), m.waitingCount+waitingCount
	if now < m.periodEnd {
		return
	}
	overdueBytes := 0
	for _, g := range s.groups {
		overdueBytes += g.overdueBytes
	}
	next := starvationMeter{periodEnd: now + s.config.Interval/roundsPerInterval, lowestBytes: overdueBytes}
	if m.lowestBytes > 0 && overdueBytes >= m.lowestBytes {
		next.isStarved, next.lowestBytes = m.buildingCount > m.waitingCount, m.lowestBytes
	}
	*m = next
}
