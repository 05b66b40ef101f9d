package admission

import (
	"cmp"
	"time"
)

const (
	// throttlePeriod is the time between two changes of a Throttle's rate.
	throttlePeriod = 2 * time.Second
	// throttleStartGrowth is the backlogTrend.growth that starts a throttle. Single uploads and sorts vary a backlog by less.
	throttleStartGrowth = 3.0
	// minThrottleGain is the least gain per period under a throttle, in the same unit. Without it the backlog would only stand.
	minThrottleGain = 0.2
	// throttleGrowthFactor raises the rate in each period in which a backlog shrinks faster than it has grown.
	throttleGrowthFactor = 1.03
	// throttlePause follows a throttle that has not helped.
	throttlePause = 5 * time.Minute
	// throttleBurstTime is the backlog at its guaranteed rate that a tenant may deliver at once, as after an election.
	throttleBurstTime = 5 * time.Second
)

// Backlog is the state of one kind of a node's background work.
type Backlog struct {
	// IsStarved is set while the work is behind and waits for the node's own disk or processors, which appends use too.
	IsStarved bool
	// SizeBytes is the work that is left. Only its changes matter.
	SizeBytes float64
}

// backlogTrend is what a Throttle has seen of one Backlog.
type backlogTrend struct {
	sizeBytes     float64 // At the end of the last period.
	starvedMargin int     // The updates of this period with IsStarved, minus those without.
	peakBytes     float64 // The highest growth in a period, since the work was neither starved nor helped by a throttle.
	// growth is that since the last halving, in units of peakBytes. So the rate falls more slowly once most of the load has
	// gone, and a long upload or compaction can end before further tenants are limited.
	growth float64
}

// Throttle is a node's last means against a starved backlog that grows although floods and imports have given way. It
// sets a cost per second and unit of weight. No tenant that writes to the node exceeds both that and its guaranteed rate,
// so those furthest above their guarantees are limited first. See journal/bugs/floods-starve-archive-and-sorting.md.
type Throttle struct {
	rate                   float64
	causeIndex             int
	trends                 []backlogTrend
	periodEnd, pausedUntil time.Duration
}

// GetRate returns the value for Window.ThrottleRate, and the index of the backlog that has last lowered it.
func (t *Throttle) GetRate() (rate float64, causeIndex int) { return t.rate, t.causeIndex }

// Update is called in each tick, with the same kinds of backlogs. getMinRate returns the rate at which no tenant may exceed
// its guaranteed rate.
func (t *Throttle) Update(now time.Duration, backlogs []Backlog, pointCapacity float64, getMinRate func() float64) {
	if t.trends == nil {
		t.trends = make([]backlogTrend, len(backlogs))
	}
	for index, backlog := range backlogs {
		if backlog.IsStarved {
			t.trends[index].starvedMargin++
		} else {
			t.trends[index].starvedMargin--
		}
	}
	if now < t.periodEnd {
		return
	}
	t.periodEnd = now + throttlePeriod
	factor := 2.0
	for index, backlog := range backlogs {
		backlogFactor := t.trends[index].finishPeriod(backlog.SizeBytes, t.rate > 0)
		if factor = min(factor, backlogFactor); backlogFactor < 1 {
			t.causeIndex = index
		}
	}
	// The first rate is above every share of a tenant of weight 1, so it pauses only the imports.
	maxRate := establishedRateFactor * pointCapacityFactor * pointCapacity
	switch {
	case now < t.pausedUntil:
	case factor >= 1:
		if t.rate *= factor; t.rate > maxRate {
			t.rate = 0
		}
	case t.rate == 0:
		t.rate = maxRate
	case t.rate > getMinRate():
		t.rate = max(factor*t.rate, getMinRate())
	default: // The backlog grows with all tenants at their guaranteed rates, so they are not its cause.
		t.rate, t.pausedUntil = 0, now+throttlePause
	}
}

// finishPeriod returns the factor for the Throttle's rate that the backlog asks for.
func (b *backlogTrend) finishPeriod(sizeBytes float64, isThrottling bool) float64 {
	addedBytes, isStarved := sizeBytes-b.sizeBytes, b.starvedMargin > 0
	b.sizeBytes, b.starvedMargin = sizeBytes, 0
	if !isStarved {
		if b.growth = 0; !isThrottling {
			b.peakBytes = 0
		}
		return 2
	}
	b.peakBytes = max(b.peakBytes, addedBytes, 1)
	b.growth = max(b.growth+addedBytes/b.peakBytes, -1)
	maxGrowth := throttleStartGrowth
	if isThrottling {
		b.growth, maxGrowth = b.growth+minThrottleGain, 1
	}
	switch {
	case b.growth >= maxGrowth:
		b.growth = 0
		return 0.5
	case addedBytes < -b.peakBytes:
		return throttleGrowthFactor
	default:
		return 1
	}
}

// readThrottleRate adopts the lowest Window.ThrottleRate of the reachable members.
func (g *Group) readThrottleRate() {
	rate := 0.0
	for _, member := range g.members {
		if member.Window.ThrottleRate > 0 && member.State != Unreachable {
			rate = min(cmp.Or(rate, unlimitedRate), member.Window.ThrottleRate)
		}
	}
	if rate != g.throttleRate {
		for _, entry := range g.limitedTenants { // This round applies the new rate. Equal tags are a valid heap.
			entry.tag = 0
		}
	}
	g.throttleRate = rate
}

func (g *Group) isThrottled() bool { return g.throttleRate > 0 }

// getThrottledRate returns the cost per second to which a Throttle limits the tenant's point appends.
func (t *Tenant) getThrottledRate() float64 {
	return max(t.weight*t.group.throttleRate, t.guaranteedRate)
}

// isLimitedByThrottle reports whether a Throttle, and not limit_rate, sets the rate of pointLimit.
func (t *Tenant) isLimitedByThrottle() bool {
	return t.group.isThrottled() && (t.limitRate == 0 || t.getThrottledRate() < t.limitRate)
}

// getPointLimitRate returns the rate of pointLimit, or 0 if the tenant has no limit.
func (t *Tenant) getPointLimitRate() float64 {
	if t.isLimitedByThrottle() {
		return t.getThrottledRate()
	}
	return t.limitRate
}

// getPointLimitBurstBytes returns the size of pointLimit.
func (t *Tenant) getPointLimitBurstBytes() float64 {
	if !t.isLimitedByThrottle() {
		return t.getLimitBurstBytes()
	}
	burstBytes := max(t.getThrottledRate()*limitBurstTime.Seconds(), t.guaranteedRate*throttleBurstTime.Seconds())
	if t.limitRate > 0 {
		return min(burstBytes, t.getLimitBurstBytes())
	}
	return burstBytes
}
