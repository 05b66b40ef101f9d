package node

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

func (n *Node) getRetention(logID uint64) (age time.Duration, sizeBytes uint64) {
	record := n.metadata.GetTenantByLog(logID)
	if record == nil {
		return 0, 0
	}
	ageNs, sizeBytes := metadata.GetRetention(record)
	return time.Duration(ageNs), sizeBytes
}

// publishRetention tells the log store which records are trimmed, and which are about to expire, so that it does not rewrite them.
func (g *group) publishRetention() {
	for _, logID := range g.state.ListLogIDs() {
		if record := g.node.metadata.GetTenantByLog(logID); record != nil {
			ageNs, sizeBytes := metadata.GetRetention(record)
			g.node.store.Logs.SetRetention(logID, time.Duration(ageNs), sizeBytes)
		}
		g.node.store.Logs.SetStartBoundary(logID, g.state.Logs[logID].GetLocalStart())
		if g.state.Logs[logID].Archive != nil {
			g.node.store.Logs.SetEviction(logID, g.node.archiver.GetLocalAge())
		}
	}
}

// largeLogThreshold is the last result of findLargeLogBytes.
type largeLogThreshold struct {
	sizeBytes uint64
	expiresAt time.Duration
}

// getLargeLogBytes shares one scan of all logs in each second between the groups that the node leads.
func (n *Node) getLargeLogBytes(now time.Duration) uint64 {
	if now >= n.largeLog.expiresAt {
		n.largeLog = largeLogThreshold{sizeBytes: n.findLargeLogBytes(), expiresAt: now + time.Second}
	}
	return n.largeLog.sizeBytes
}

// findLargeLogBytes returns the size from which a log is among the largest on this node's disk: 1.5 times the mean, or the maximum.
func (n *Node) findLargeLogBytes() uint64 {
	var totalBytes, maxBytes, logCount uint64
	for _, g := range n.groups {
		for _, log := range g.state.Logs {
			sizeBytes := log.GetLocalBytes()
			totalBytes, maxBytes, logCount = totalBytes+sizeBytes, max(maxBytes, sizeBytes), logCount+1
		}
	}
	return max(min(totalBytes*3/2/max(logCount, 1), maxBytes), 1)
}
