package report

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// getMedianRSSBytes returns 0 if the node has no sample in window.
func (n *Node) getMedianRSSBytes(window workload.Window) uint64 {
	var sizes []uint64
	for _, sample := range n.Timeline {
		if window.Contains(time.Duration(sample.Second) * time.Second) {
			sizes = append(sizes, sample.RSSBytes)
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return sizes[len(sizes)/2]
}

// checkMemoryGrowth does nothing if expected is nil.
func (r *Report) checkMemoryGrowth(expected *workload.MemoryGrowth) {
	if expected == nil {
		return
	}
	for _, node := range r.Nodes {
		before, after := node.getMedianRSSBytes(expected.Before), node.getMedianRSSBytes(expected.After)
		ratio := float64(after) / float64(before)
		r.addCheck(after > 0 && ratio <= expected.MaxRatio, "memory_growth of node %d is %.3f (%s before, %s after), expected at most %v",
			node.ID, ratio, humanize.IBytes(before), humanize.IBytes(after), expected.MaxRatio)
	}
}

func (r *Report) checkLeaderChanges(minCount int) {
	if minCount == 0 {
		return
	}
	count := 0
	for _, node := range r.Nodes {
		count += node.LeaderChangeCount
	}
	r.addCheck(count >= minCount, "min_leader_changes is %d, expected at least %d", count, minCount)
}
