package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A delay is much slower than a reference above slowFactor times the reference plus slowMargin.
	slowFactor = 1.5
	slowMargin = 2 * time.Millisecond
	// slowScore is the score at which a node is slow. One interval adds at most 1, so a single stall never reaches it.
	slowScore = 6
	maxScore  = 8
	// A slow node takes no leaderships for an exclusion time, which doubles each time that it is slow again within maxExclusion.
	minExclusion = 8 * time.Second
	maxExclusion = 8 * time.Minute
)

// computeDelayExcess returns the fraction by which delay exceeds the limit that reference sets. It is at least -1.
func computeDelayExcess(delay, reference time.Duration) float64 {
	return float64(delay)/(slowFactor*float64(reference)+float64(slowMargin)) - 1
}

// IsMuchSlower reports whether delay is above the limit that reference sets.
func IsMuchSlower(delay, reference time.Duration) bool {
	return computeDelayExcess(delay, reference) > 0
}

// SlownessDetector decides whether a node commits persistently much slower than the nodes that share
// its groups. It is a cumulative sum test, so a large excess is detected sooner than a small one.
// The zero value is ready to use. See journal/scale.md.
type SlownessDetector struct {
	score         float64
	exclusion     time.Duration
	excludedUntil time.Duration
}

// RecordInterval takes the mean commit delays of one interval, of which 0 means unmeasured, and
// reports whether the node should give leaderships away now. It reorders peerDelays.
//
// The reference is the upper median of at least two peers. So at most one node of a cell is slow,
// and none if the whole cell is overloaded.
func (d *SlownessDetector) RecordInterval(now, ownDelay time.Duration, peerDelays []time.Duration) bool {
	peerDelays = slices.DeleteFunc(peerDelays, func(delay time.Duration) bool { return delay == 0 })
	slices.Sort(peerDelays)
	excess := -1.0
	if len(peerDelays) >= ReplicaCount-1 {
		excess = computeDelayExcess(ownDelay, peerDelays[len(peerDelays)/2])
	}
	d.score = min(max(d.score+min(excess, 1), 0), maxScore)
	if d.score < slowScore || excess <= 0 {
		return false
	}
	d.Exclude(now)
	return true
}

// Exclude records that the node gives leaderships away because it is slow.
func (d *SlownessDetector) Exclude(now time.Duration) {
	if now > d.excludedUntil+maxExclusion {
		d.exclusion = 0
	}
	if !d.IsExcluded(now) {
		d.exclusion = min(max(2*d.exclusion, minExclusion), maxExclusion)
	}
	d.excludedUntil = now + d.exclusion
}

// IsExcluded reports whether the node was slow too recently to take leaderships for balance.
func (d *SlownessDetector) IsExcluded(now time.Duration) bool { return now < d.excludedUntil }

// PlanEvacuation returns the transfers of a slow node's busiest groups, each to its least loaded
// candidate. It moves a third of the groups, because a node that only lacks CPU may serve the rest in time.
func PlanEvacuation(groups []GroupLoad) (transfers []Transfer) {
	groups = slices.Clone(groups)
	slices.SortStableFunc(groups, func(a, b GroupLoad) int { return cmp.Compare(b.Load, a.Load) })
	for _, group := range groups {
		if len(group.Candidates) == 0 || 3*len(transfers) >= len(groups) {
			continue
		}
		target := slices.MinFunc(group.Candidates, func(a, b NodeLoad) int { return cmp.Compare(a.Load, b.Load) })
		// A group that dominates its cell would make any leader the slowest.
		if group.Load <= 2*target.Load+idleLoad {
			transfers = append(transfers, Transfer{GroupID: group.GroupID, NodeID: target.NodeID})
			addToCandidates(groups, target.NodeID, group.Load, 1)
		}
	}
	return transfers
}
