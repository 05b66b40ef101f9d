package admission

// A tenant's steady rate is what it has been writing for seconds without a backlog. On a noisy path, a second token
// bucket at twice that rate covers its appends: they pass no rate and no window, and count as within the share. The
// bucket only adds to the other ways of service, so a tenant whose steady rate is too low loses nothing.

// refillSteadyBucket moves steadyRate toward the established rate. It grows by a bounded factor per time, so a flood
// is backlogged before it has one. It falls slowly, so it outlasts the backlog of a slow period.
func (t *Tenant) refillSteadyBucket() {
	now := t.group.scheduler.now
	elapsed := now - t.steadyBucket.updatedAt
	if elapsed <= 0 {
		return
	}
	targetRate, timeConstant := 0.0, maxNoiseTime
	if !t.wasBacklogged {
		maxRate := min(max(t.shareRate/establishedRateFactor, t.steadyRate), steadyGrowthFactor*t.steadyRate+t.guaranteedRate)
		targetRate = min(t.establishedRate.perSecond, maxRate)
	}
	if targetRate > t.steadyRate || t.wasBacklogged && !t.group.path.isNoisy { // No stall explains that backlog.
		timeConstant = steadyRateTimeConstant
	}
	t.steadyRate += (targetRate - t.steadyRate) * divideDurations(elapsed, elapsed+timeConstant)
	t.steadyBucket.refill(now, establishedRateFactor*t.steadyRate)
}

func (t *Tenant) getSteadyBurstBytes() float64 {
	return establishedRateFactor * t.steadyRate * MaxQueueTime.Seconds()
}

// isSteady reports whether the path is noisy, and steadyBucket covers all of the tenant's queued point appends.
func (t *Tenant) isSteady() bool {
	p := t.group.path
	return p != nil && p.isNoisy && t.steadyBucket.spent+float64(t.points.SizeBytes) <= t.getSteadyBurstBytes()
}

// scheduleSteady makes the oldest append due once steadyBucket covers it. Covered appends keep their order of arrival,
// but those of tenants within their guaranteed rates go first.
func (t *Tenant) scheduleSteady() {
	g, first := t.group, t.points.GetFirst()
	if !g.path.isNoisy || t.getSteadyBurstBytes() < float64(first.Cost) {
		t.steadyEntry.leaveQueue()
		return
	}
	dueTime := min(first.ArrivedAt, g.scheduler.now)
	if debtBytes := t.steadyBucket.spent + float64(first.Cost) - t.getSteadyBurstBytes(); debtBytes > 0 {
		dueTime = g.scheduler.now + convertToDuration(debtBytes/(establishedRateFactor*t.steadyRate))
	} else if t.steadyRate < t.guaranteedRate {
		dueTime -= MaxQueueTime
	}
	g.schedule(steadyQueue, &t.steadyEntry, float64(dueTime))
}
