package control

import (
	"fmt"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// The kinds of background work for which a node throttles its tenants.
const (
	catchUpBacklog = iota
	archiveBacklog
	sortBacklog
	backlogKindCount
)

// maxQueuedReadAge is the longest read that a saturated disk explains. Fewer appends would not end a longer one.
const maxQueuedReadAge = 2 * time.Second

var backlogDescriptions = [backlogKindCount]string{
	catchUpBacklog: "a replica that catches up from its disk", archiveBacklog: "its archive", sortBacklog: "the sorting of its WAL",
}

// updateThrottle returns the node's Status.ThrottleRate. It is called in each tick, while the loops are paused.
func (n *Node) updateThrottle(now time.Duration) float64 {
	var backlogs [backlogKindCount]admission.Backlog
	catchUp, archive, sorting := &backlogs[catchUpBacklog], &backlogs[archiveBacklog], &backlogs[sortBacklog]
	growthRate, isStarved := shard.MeasureCatchUpGrowth(n.shards, now)
	n.catchUpLagBytes += growthRate * shard.TickPeriod.Seconds()
	catchUp.SizeBytes, catchUp.IsStarved = n.catchUpLagBytes, isStarved
	var unsortedBytes uint64
	for _, s := range n.shards {
		unsortedBytes += s.Indexes.Logs.GetUnsortedBytes()
		archive.SizeBytes += float64(s.Archiver.GetBacklogGrowth())
		archive.IsStarved = archive.IsStarved || s.Archiver.IsStarved()
		sorting.SizeBytes = max(sorting.SizeBytes, float64(s.Indexes.Logs.GetPinnedWALBytes())) // The shards share the WAL.
		sorting.IsStarved = sorting.IsStarved || s.Indexes.Logs.HasBacklog()
	}
	// Uploads wait for the compaction of skipped runs, so what that gains under the throttle is their gain too.
	if n.peakUnsortedBytes = max(n.peakUnsortedBytes, unsortedBytes); n.self.Status.ThrottleRate == 0 {
		n.peakUnsortedBytes = unsortedBytes
	}
	archive.SizeBytes -= float64(n.peakUnsortedBytes - unsortedBytes)
	// A late sort harms nobody until it starves the archive or fills the disk. A slow disk must not limit the other replicas.
	sorting.IsStarved = sorting.IsStarved && !n.self.Status.Slow && n.store.GetSpace().IsFilledBy(uint64(sorting.SizeBytes))
	if n.store.GetStalledReadAge() > maxQueuedReadAge {
		catchUp.IsStarved, archive.IsStarved, sorting.IsStarved = false, false, false
	}
	n.throttle.Update(now, backlogs[:], float64(n.metadata.GetPointCapacity()), n.findMinThrottleRate)
	rate, _ := n.throttle.GetRate()
	return rate
}

// findMinThrottleRate returns the lowest guaranteed rate of a unit of weight in the node's groups.
func (n *Node) findMinThrottleRate() float64 {
	rate := n.metadata.GetPointCapacity()
	for _, g := range n.groups {
		if g.ID != metadata.GroupID {
			rate = min(rate, n.metadata.GetGuaranteedRate(&metadatapb.Tenant{GroupId: g.ID, Weight: 1}))
		}
	}
	return float64(max(rate, 1))
}

func (n *Node) listThrottleProblems() []*fairlogv1.Problem {
	rate, causeIndex := n.throttle.GetRate()
	if rate == 0 {
		return nil
	}
	return []*fairlogv1.Problem{{Kind: "backlog_throttling", Severity: "warning", Message: fmt.Sprintf(
		"Node %d throttles its groups, because %s fell further behind. Imports pause, and each tenant gets its guaranteed rate or %.0f KB/s for each unit of weight.",
		n.id, backlogDescriptions[causeIndex], rate/1000)}}
}
