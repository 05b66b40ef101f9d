package balance

import (
	"cmp"
	"math"
	"time"
)

// The tuned numbers of the health verdict. journal/leader-health.md has their effects.
const (
	// A delay is much slower than a reference above slowFactor times the reference plus slowMargin.
	slowFactor = 1.5
	slowMargin = 2 * time.Millisecond
	// slowScore is the time for which a node must be at twice that limit to be slow. At four times the limit it takes
	// half as long. It is also the least time for which the node then stays slow.
	slowScore = 2500 * time.Millisecond
	// An exclusion doubles if the node is slow again within maxExclusion of the last one.
	minExclusion = 8 * time.Second
	maxExclusion = 8 * time.Minute
)

// noReference is the reference delay of a node without which no group has a quorum.
const noReference = time.Duration(math.MaxInt64)

// getDelay estimates the delay that the node causes as a leader. PathDelay also contains the observer's link,
// so it counts only for a node that has no commits of its own.
func (n *Node) getDelay() time.Duration { return max(n.DiskDelay, cmp.Or(n.CommitDelay, n.PathDelay)) }

// findReference returns the delay of the group's fastest quorum without node. So at most one voter of three is
// much slower than its reference, and none is if all are equally slow.
func (g *Group) findReference(node *Node) time.Duration {
	lowest, second := noReference, noReference
	for _, voter := range g.Voters {
		if voter != node && voter.IsAvailable {
			second = min(second, max(lowest, voter.getDelay()))
			lowest = min(lowest, voter.getDelay())
		}
	}
	return second
}

// computeExcess returns the binary logarithm of the ratio of delay to the limit that reference sets, at least -1.
func computeExcess(delay, reference time.Duration) float64 {
	return math.Log2(max(float64(delay)/(slowFactor*float64(reference)+float64(slowMargin)), 0.5))
}

func isMuchSlower(delay, reference time.Duration) bool { return computeExcess(delay, reference) > 0 }

// verdict is a cumulative sum test of one node's delay. It turns slow at slowScore, and healthy again at 0.
type verdict struct {
	score  time.Duration
	isSlow bool
}

func (v *verdict) addSample(duration, delay, reference time.Duration) {
	v.score = min(max(v.score+time.Duration(computeExcess(delay, reference)*float64(duration)), 0), slowScore)
	v.isSlow = v.score == slowScore || v.isSlow && v.score > 0
}

// exclusion keeps a node that was slow from taking leaderships back, since it may be fast only without them.
type exclusion struct {
	duration, endsAt time.Duration
}

func (e *exclusion) extendFrom(now time.Duration) {
	if now > e.endsAt+maxExclusion {
		e.duration = 0
	}
	if now >= e.endsAt {
		e.duration = min(max(2*e.duration, minExclusion), maxExclusion)
	}
	e.endsAt = now + e.duration
}
