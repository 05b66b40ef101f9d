package admission

import "time"

// pacer is the token bucket of a band.
type pacer struct{ rate, tokens float64 }

// refill adds the tokens of elapsedSeconds. The bucket holds burstSeconds of the rate.
func (p *pacer) refill(rate, elapsedSeconds, burstSeconds float64) {
	p.rate, p.tokens = rate, min(p.tokens+rate*elapsedSeconds, rate*burstSeconds)
}

// getDelay returns the time until the tokens cover cost.
func (p *pacer) getDelay(cost float64) time.Duration {
	if p.tokens >= cost {
		return 0
	}
	return convertToDuration((cost-p.tokens)/p.rate) + 1
}
