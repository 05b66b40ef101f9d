package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Window is what a scheduler knows of one replica's disk, and its part of that disk's capacity.
type Window struct {
	// Slow is set while the disk's fsync service time is far above normal.
	Slow bool
	// IsCatchUpStarved is set while the disk is too congested for the reads of another replica's catch-up.
	IsCatchUpStarved bool
	// Grant is the disk's last answer to GetDemand.
	Grant Grant

	capacity                           capacityMeter
	peakRate                           peak // Of all leaders.
	demand                             Demand
	averageElasticRate                 Rate
	lanes                              [bandCount]lane
	backlogBytes, previousBacklogBytes int           // The point appends that wait beyond the shares, at this tick and the last.
	steadyBacklogBytes                 int           // The part of backlogBytes that is new, and of tenants that were writing before.
	isUrgent                           bool          // backlogBytes is near the refusals or delays steady tenants, and has grown at each tick since.
	slowTime                           time.Duration // For how long Slow has been set. One stall of a throttled volume sets it briefly.
	pausedUntil                        time.Duration // Of elastic work.
	creditBytes                        int           // The most elastic cost that a lane may have outstanding.

	// The delay until the disk has flushed an entry: its sum since the last tick, and the last mean.
	totalDelay, meanDelay, meanDelayAt time.Duration
	delayCount                         int

	// As of the last Scheduler.readGroups.
	isListed  bool          // It is in Scheduler.windows.
	commitLag time.Duration // The age of the oldest entry that neither the disk nor a majority has flushed.
	// isCatchingUp covers all groups, since those that have caught up would take the capacity that the others leave.
	isCatchingUp, starvesCatchUp, needsSlowDisk bool
	// laggingBytes is the elastic cost that a majority has flushed and this disk has not. It is 0 for a disk that is slow,
	// stalled or catching up, so that none can stop the others.
	laggingBytes int
}

// lane is the work of one band on one disk.
type lane struct {
	admittedBytes int // Since the last tick.

	// The other fields apply to the elastic bands.
	bucket           Bucket
	rate             float64
	outstandingBytes int
	waitingWeight    float64    // At this tick.
	recentWeights    [5]float64 // At the ticks of the last settlingTime, newest first.
}

// NewWindow returns the window of an idle disk.
func NewWindow() *Window { return &Window{capacity: capacityMeter{rate: initialCapacity}} }

// GetSize returns the elastic cost that this scheduler may have outstanding on the disk.
func (w *Window) GetSize() int { return w.creditBytes }

// GetDelays returns the recent mean delay until the disk has flushed an entry, and the baseline of the commits.
// Each is 0 until it has been measured.
func (w *Window) GetDelays() (delay, baseline time.Duration) { return w.meanDelay, w.capacity.baseline }

// GetDelaySince returns the delay of GetDelays if it was measured at or after since, and otherwise 0.
func (w *Window) GetDelaySince(since time.Duration) time.Duration {
	if w.meanDelayAt < since {
		return 0
	}
	return w.meanDelay
}

// GetDemand returns what this scheduler asks of the disk.
func (w *Window) GetDemand() Demand { return w.demand }

// Capacity is the cost per second that a disk commits on time, and what all leaders use of it.
type Capacity struct {
	Rate, InShareRate, ElasticRate float64
	// Source is "declared" or "measured", or "lower bound" if the disk has not been saturated.
	Source string
}

// GetCapacity returns the disk's current Capacity.
func (w *Window) GetCapacity() Capacity {
	u := w.getUsage()
	capacity := Capacity{u.inShareRate + w.getElasticRate(), u.inShareRate, u.elasticRate, "measured"}
	if w.getElasticRate() == w.Grant.ElasticRate {
		capacity.Source = "declared"
	} else if w.capacity.safeRate == 0 && w.Grant.Others.Capacity == 0 {
		capacity.Rate, capacity.Source = max(u.peakRate, u.inShareRate+u.elasticRate), "lower bound"
	}
	return capacity
}

func (w *Window) getUsage() usage {
	d, others := &w.demand, &w.Grant.Others
	return usage{d.InShareRate + others.InShareRate, d.ElasticRate + others.ElasticRate, w.peakRate.rate, d.PointWeight+d.BulkWeight == 0}
}

// getElasticRate returns the cost per second for the floods and imports of all leaders. They all use the lowest
// capacity, so that weights hold across them.
func (w *Window) getElasticRate() float64 {
	u, rate := w.getUsage(), min(w.capacity.rate, cmp.Or(w.Grant.Others.Capacity, math.Inf(1)))
	return min(max(rate-u.inShareRate, u.getFloorRate()), cmp.Or(w.Grant.ElasticRate, math.Inf(1)))
}

// isSuppressed reports whether late flushes keep the elastic rate at under half of what the disk has taken.
// That is the mark of noise: at a real limit, the lateness ends after a small decrease.
func (w *Window) isSuppressed(t timing, now time.Duration) bool {
	m, rate := &w.capacity, w.getElasticRate()
	isLate := now-m.episode.startedAt < MaxQueueTime || m.isNoisy(t)
	return isLate && now >= m.queuedUntil && rate != w.Grant.ElasticRate && headroomFactor*rate < max(w.peakRate.get(now), initialCapacity)
}

func (w *Window) getPointWeight() float64 { return w.demand.PointWeight + w.Grant.Others.PointWeight }

// recordFlush adds the sample of one entry. After a stall, elastic work pauses for as long again: the backlog has spent
// a throttled volume's next budget, so the stall would repeat.
func (w *Window) recordFlush(t timing, now, delay time.Duration) {
	if delay > w.capacity.getLateDelay(t)-t.getTime(shortDelay) && delay > headroomFactor*w.capacity.tickLowestDelay {
		w.pausedUntil = max(w.pausedUntil, now+min(delay-w.capacity.baseline, t.getTime(maxLagTime)))
	}
	u := w.getUsage()
	if now-w.capacity.idleAt < rateTimeConstant && (w.isPaced(t, OverShare) || w.isPaced(t, Bulk) || w.demand.PointWeight+w.demand.BulkWeight > 0) {
		u.elasticRate, u.isOnlyOthers = max(u.elasticRate, w.getElasticRate()), false // The usage of work that has just started lags.
	}
	w.capacity.recordFlush(t, now, delay, u)
}

// tick updates the demand and the capacity. It reports whether in-share work alone keeps a growing queue.
func (w *Window) tick(t timing, now, period time.Duration) (isOverloaded bool) {
	if w.delayCount > 0 {
		w.meanDelay, w.meanDelayAt = w.totalDelay/time.Duration(w.delayCount), now
		w.totalDelay, w.delayCount = 0, 0
	}
	if w.slowTime += period; !w.Slow {
		w.slowTime = 0
	}
	servedBytes, rate := float64(w.lanes[OverShare].admittedBytes), w.lanes[OverShare].rate
	isLong := float64(w.backlogBytes) > rate*rateTimeConstant.Seconds() || float64(w.steadyBacklogBytes) > rate*t.getSeconds(shortDelay)
	w.isUrgent = (w.isUrgent || isLong) && w.backlogBytes > w.previousBacklogBytes
	w.previousBacklogBytes, w.backlogBytes, w.steadyBacklogBytes = w.backlogBytes, 0, 0
	w.updateDemand(now, period)
	u, total := w.getUsage(), w.demand.Add(w.Grant.Others)
	w.peakRate.raise(now, u.inShareRate+u.elasticRate)
	w.capacity.recordOtherNoise(t, w.Grant.Others.NoiseDelay)
	w.demand.NoiseDelay = w.capacity.getNoiseDelay()
	growthRate := 0.0
	if total.PointWeight+total.BulkWeight == 0 {
		w.capacity.recordIdleTime(now, w.peakRate.rate)
	} else if w.commitLag < w.capacity.getLateDelay(t) {
		growthRate = w.capacity.getGrowthRate(w.isUrgent && headroomFactor*servedBytes > rate*period.Seconds())
	}
	isOverloaded, w.demand.Capacity = w.capacity.tick(t, now, period, u, growthRate), 0
	if m := &w.capacity; u.isOnlyOthers || now-m.sampledAt > rateTimeConstant { // Only the others measure.
		if rate := w.Grant.Others.Capacity; rate > 0 {
			m.rate, m.safeRate = rate, rate
		}
	} else if m.safeRate > 0 {
		w.demand.Capacity = m.rate
	}
	w.divideElasticRate(t, now)
	if isOverloaded {
		w.peakRate = peak{}
	}
	return isOverloaded
}

func (w *Window) updateDemand(now, period time.Duration) {
	point, bulk, d := &w.lanes[OverShare], &w.lanes[Bulk], &w.demand
	d.PointWeight, d.BulkWeight = average(d.PointWeight, point.waitingWeight, period), average(d.BulkWeight, bulk.waitingWeight, period)
	d.InShareRate = average(d.InShareRate, float64(w.lanes[InShare].admittedBytes)/period.Seconds(), period)
	d.ElasticRate = average(d.ElasticRate, float64(point.admittedBytes+bulk.admittedBytes)/period.Seconds(), period)
	w.averageElasticRate.Add(now, point.admittedBytes+bulk.admittedBytes)
	d.AverageElasticRate = w.averageElasticRate.Get(now)
	for band, weight := range [bandCount]float64{OverShare: d.PointWeight, Bulk: d.BulkWeight} {
		l := &w.lanes[band]
		copy(l.recentWeights[1:], l.recentWeights[:])
		l.recentWeights[0], l.waitingWeight, l.admittedBytes = weight, 0, 0
	}
}

// divideElasticRate sets the rates of the elastic lanes, by the weights that wait here and at the other leaders.
func (w *Window) divideElasticRate(t timing, now time.Duration) {
	rate, total := w.getElasticRate(), w.demand.Add(w.Grant.Others)
	if floorRate := w.getUsage().getFloorRate(); w.starvesCatchUp {
		rate = min(rate, floorRate)
	} else if w.isCatchingUp {
		rate = min(rate, max(minorFraction*rate, floorRate))
	}
	// A sum below 1, the least weight of a tenant, means that the class waits for only a part of the time.
	classRates := [bandCount]float64{
		OverShare: rate * (1 - minorFraction*min(total.BulkWeight, 1)), Bulk: rate * (1 - (1-minorFraction)*min(total.PointWeight, 1)),
	}
	otherWeights := [bandCount]float64{OverShare: w.Grant.Others.PointWeight, Bulk: w.Grant.Others.BulkWeight}
	for band := OverShare; band < bandCount; band++ {
		l := &w.lanes[band]
		// Floods start together, and the others' weights arrive late. Until then, each is assumed to have risen as this one has.
		weight := max(l.recentWeights[0], 1)
		otherWeight := max(otherWeights[band], float64(w.Grant.OtherCount)*(weight-slices.Min(l.recentWeights[:])))
		l.bucket.refill(now, l.rate)
		l.rate = classRates[band] * weight / (weight + otherWeight)
	}
	w.creditBytes = int(max(w.lanes[OverShare].rate, w.lanes[Bulk].rate) * w.capacity.getLateDelay(t).Seconds())
}

// isPaced reports whether band has spent most of its burst.
func (w *Window) isPaced(t timing, band Band) bool {
	return w.lanes[band].bucket.spent > w.lanes[band].rate*t.getSeconds(shortDelay)/2
}

// getReleaseTime returns the time from which the rate of band pays for an item.
func (w *Window) getReleaseTime(t timing, band Band) time.Duration {
	l := &w.lanes[band]
	return max(l.bucket.updatedAt+convertToDuration(l.bucket.spent/l.rate)-t.getTime(shortDelay), w.pausedUntil)
}

// hasCredit reports whether band may have more outstanding. Its credit lasts until an entry is late, so a stall stops it.
func (w *Window) hasCredit(t timing, band Band) bool {
	l := &w.lanes[band]
	if w.needsSlowDisk && w.slowTime > rateTimeConstant { // The queue of a shared device looks like a long path.
		return l.outstandingBytes == 0
	}
	return float64(l.outstandingBytes) < l.rate*w.capacity.getLateDelay(t).Seconds() && w.laggingBytes < diskCreditBytes/(1+w.Grant.elasticSiblingCount)
}
