package vfs

import "time"

// Throttle schedules work under a rate limit, in FIFO order. Its zero value is an idle queue. It is not safe for
// concurrent use.
type Throttle struct {
	usedUntil time.Duration // The budget up to this instant is spent.
}

// Reserve returns when work ends that arrives at now and takes cost at the limit's rate. Instants count from any origin.
//
// With a refillInterval of 0, the work takes its cost, so the delay grows with the queue. Otherwise a token bucket
// gets the budget of each interval at its start, and loses what remains at its end, as with Linux's blk-throttle:
// work has no delay until the bucket is empty, and then stalls until a refill.
func (t *Throttle) Reserve(now, cost, refillInterval time.Duration) time.Duration {
	if refillInterval == 0 {
		t.usedUntil = max(t.usedUntil, now) + cost
		return t.usedUntil
	}
	t.usedUntil = max(t.usedUntil, now.Truncate(refillInterval)) + cost
	return max(now, (t.usedUntil - 1).Truncate(refillInterval))
}
