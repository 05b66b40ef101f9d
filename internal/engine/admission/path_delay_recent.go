package admission

import "time"

// GetDelaySince returns the mean delay of the last round trip if that ended at or after since, and otherwise 0.
func (p *PathDelay) GetDelaySince(since time.Duration) time.Duration {
	if p.roundStart < since {
		return 0
	}
	return p.roundDelays[0]
}
