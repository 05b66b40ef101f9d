package node

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// publishRetention tells the log store which records are about to expire, so that it does not rewrite them.
func (g *group) publishRetention() {
	for _, logID := range g.state.ListLogIDs() {
		if record := g.node.metadata.GetTenantByLog(logID); record != nil {
			ageNs, sizeBytes := metadata.GetRetention(record)
			g.node.store.Logs.SetRetention(logID, time.Duration(ageNs), sizeBytes)
		}
	}
}

// getAgreedTime returns this node's wall clock, but no later than that of some follower, so that one
// clock that jumps ahead does not expire records and keys.
func (l *leadership) getAgreedTime() int64 {
	n := l.node
	followers := l.group.replica.GetFollowers()
	if len(followers) == 0 {
		return n.loop.UnixNano()
	}
	var latest int64
	for _, follower := range followers {
		latest = max(latest, n.getPeer(metadata.GetNodeID(follower.ID)).status.UnixNano)
	}
	return min(n.loop.UnixNano(), latest)
}

// findLargeLogBytes returns the size from which a log is among the largest on this node's disk: 1.5 times the mean, or the maximum.
func (n *Node) findLargeLogBytes() uint64 {
	var totalBytes, maxBytes, logCount uint64
	for _, g := range n.groups {
		for _, log := range g.state.Logs {
			sizeBytes := log.EndByte - log.Start.Byte
			totalBytes, maxBytes, logCount = totalBytes+sizeBytes, max(maxBytes, sizeBytes), logCount+1
		}
	}
	return max(min(totalBytes*3/2/max(logCount, 1), maxBytes), 1)
}
