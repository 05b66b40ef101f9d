package admission

import "time"

// Rate is an exponentially weighted cost per second. The zero value is ready to use.
type Rate struct {
	perSecond float64
	updatedAt time.Duration
}

// Get returns the rate at now.
func (r *Rate) Get(now time.Duration) float64 {
	if now <= r.updatedAt {
		return r.perSecond
	}
	// A rational approximation of exp(-elapsed), which is exact enough and cheaper.
	elapsed := float64(now-r.updatedAt) * (1 / float64(rateTimeConstant))
	if elapsed > 20 {
		return 0
	}
	return r.perSecond / (1 + elapsed*(1+elapsed*(0.5+elapsed*elapsed/4)))
}

// Add counts cost at now.
func (r *Rate) Add(now time.Duration, cost int) {
	r.perSecond = r.Get(now) + float64(cost)*(float64(time.Second)/float64(rateTimeConstant))
	r.updatedAt = max(now, r.updatedAt)
}

// Bucket is a token bucket that can go into debt, so it admits a request of any size. The zero value is full.
type Bucket struct {
	spent     float64
	updatedAt time.Duration
}

// Take spends cost and returns 0, unless the bucket is empty. Then it returns the time until it is not.
func (b *Bucket) Take(now time.Duration, cost int, rate, burst float64) time.Duration {
	b.refill(now, rate)
	if b.spent >= burst {
		return time.Duration((b.spent-burst)/max(rate, 1)*float64(time.Second)) + 1
	}
	b.spent += float64(cost)
	return 0
}

func (b *Bucket) refill(now time.Duration, rate float64) {
	if now > b.updatedAt {
		b.refund(rate * float64(now-b.updatedAt) * (1 / float64(time.Second)))
		b.updatedAt = now
	}
}

func (b *Bucket) refund(cost float64) { b.spent = max(0, b.spent-cost) }
