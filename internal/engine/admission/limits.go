package admission

import "time"

const (
	// MaxQueueTime bounds the wait of a point append before its proposal.
	MaxQueueTime = time.Second
	// maxExpectedWait is the expected wait above which a point append is refused on arrival.
	maxExpectedWait = MaxQueueTime * 3 / 4

	// limitBurstTime sizes the token buckets of limit_rate, which is a cap whatever the latency target.
	limitBurstTime = 250 * time.Millisecond

	// A tenant may queue an eighth of what is free of maxNodeQueueBytes, so some space is always free for the others.
	maxNodeQueueBytes   = 96 << 20
	minTenantQueueBytes = 64 << 10
)

// Refusal is why an append is THROTTLED. The zero value accepts it.
type Refusal struct {
	Message    string
	RetryAfter time.Duration
}

// IsRefused reports whether r is not the zero value.
func (r Refusal) IsRefused() bool { return r.Message != "" }

// MayRefusePoint reports whether CheckPoint can refuse at tenantBytes. It saves most appends a reading of the clock.
func (t *Tenant) MayRefusePoint(tenantBytes int) bool {
	return t.getPointLimitRate() > 0 || tenantBytes > minTenantQueueBytes
}

// CheckPoint decides whether a point append may wait behind tenantBytes of its tenant's appends that are not yet proposed.
// shardBytes is the sum of those over all tenants of the scheduler. Each other shard is assumed to have as much.
func (t *Tenant) CheckPoint(now time.Duration, tenantBytes, shardBytes int) Refusal {
	if rate := t.getPointLimitRate(); rate > 0 {
		t.pointLimit.refill(now, rate)
		if delay := t.estimateLimitDelay(tenantBytes); delay > maxExpectedWait {
			message := "the tenant is over its limit_rate"
			if t.isLimitedByThrottle() {
				message = "the tenant is over its guaranteed rate while a node's background work falls behind; see backlog_throttling in the status"
			}
			return Refusal{message, delay - maxExpectedWait/2}
		}
	}
	if tenantBytes <= minTenantQueueBytes {
		return Refusal{}
	}
	// The rate of a new backlog is unknown, because the windows are still growing.
	minWaitTime := MaxQueueTime - maxExpectedWait
	if !t.group.scheduler.hasLastingBacklog() {
		minWaitTime = MaxQueueTime / 2
	}
	hasWaited := t.IsBacklogged() && now-t.points.GetFirst().ArrivedAt > minWaitTime
	isTooSlow := hasWaited && t.estimateDrainTime(now, tenantBytes) > maxExpectedWait
	if isTooSlow || tenantBytes > (maxNodeQueueBytes-shardBytes*t.group.scheduler.shardCount)/8 {
		return Refusal{"the tenant is over its share, and its queue is full", t.EstimateRetryDelay(now, tenantBytes)}
	}
	return Refusal{}
}

// EstimateRetryDelay returns the time in which half of queuedBytes of the tenant's point appends leave its queue.
func (t *Tenant) EstimateRetryDelay(now time.Duration, queuedBytes int) time.Duration {
	return min(t.estimateDrainTime(now, queuedBytes), MaxQueueTime) / 2
}

func (t *Tenant) estimateDrainTime(now time.Duration, queuedBytes int) time.Duration {
	fairRate := &t.group.scheduler.fairRate
	rate := max(t.GetShareRate(now), t.weight*max(fairRate.average, fairRate.latest))
	if limitRate := t.getPointLimitRate(); limitRate > 0 {
		rate = min(rate, limitRate)
	}
	return convertToDuration(float64(queuedBytes) / rate)
}

// estimateLimitDelay returns how long pointLimit delays a point append behind queuedBytes.
func (t *Tenant) estimateLimitDelay(queuedBytes int) time.Duration {
	return convertToDuration((t.pointLimit.spent + float64(queuedBytes) - t.getPointLimitBurstBytes()) / t.getPointLimitRate())
}

func (t *Tenant) getLimitBurstBytes() float64 { return t.limitRate * limitBurstTime.Seconds() }

func convertToDuration(seconds float64) time.Duration {
	return scaleDuration(time.Second, min(seconds, time.Hour.Seconds()))
}
