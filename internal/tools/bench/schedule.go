package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/precisetimer"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// never is later than every instant of a run.
const never = time.Duration(math.MaxInt64)

// clock measures the time since the start of the load.
type clock struct {
	start time.Time
}

func (c *clock) getElapsed() time.Duration { return time.Since(c.start) }

// sleepUntil waits for instant, and reports false if ctx ended first.
func (c *clock) sleepUntil(ctx context.Context, instant time.Duration) bool {
	if delay := instant - c.getElapsed(); delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return ctx.Err() == nil
}

// sleepPreciselyUntil is sleepUntil without the runtime's delay of up to 1 ms in an idle process.
func (c *clock) sleepPreciselyUntil(ctx context.Context, timer *precisetimer.Timer, instant time.Duration) bool {
	if delay := instant - c.getElapsed(); delay > 0 {
		timer.Reset(delay)
		select {
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return ctx.Err() == nil
}

// withDeadline returns a context that ends at instant.
func (c *clock) withDeadline(ctx context.Context, instant time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, c.start.Add(instant))
}

// findActiveInstant returns the first instant, from instant on, at which the population sends, or never.
func findActiveInstant(p *workload.Population, instant time.Duration) time.Duration {
	for _, window := range p.Active {
		candidate := max(instant, window.From)
		if burst := p.Arrival.Burst; burst != nil && candidate < window.To {
			if phase := candidate % burst.Period; float64(phase) >= burst.Duty*float64(burst.Period) {
				candidate += burst.Period - phase
			}
		}
		if candidate < window.To {
			return candidate
		}
	}
	return never
}

// arrivals is a Poisson process that runs while its population is active.
type arrivals struct {
	population         *workload.Population
	random             *rand.Rand
	meanGapNanoseconds float64
	instant            time.Duration
}

// newArrivals returns a process with that mean rate per second.
func newArrivals(p *workload.Population, rate float64, random *rand.Rand) *arrivals {
	if p.Arrival.Burst != nil {
		rate /= p.Arrival.Burst.Duty
	}
	return &arrivals{population: p, random: random, meanGapNanoseconds: 1e9 / rate, instant: findActiveInstant(p, 0)}
}

// drawNext returns the next scheduled time, or never.
func (a *arrivals) drawNext() time.Duration {
	const maxGapNanoseconds = 1e18
	for a.instant != never {
		candidate := a.instant + time.Duration(min(a.random.ExpFloat64()*a.meanGapNanoseconds, maxGapNanoseconds)+0.5)
		// The process is memoryless, so after an inactive interval it restarts with a new draw.
		if a.instant = findActiveInstant(a.population, candidate); a.instant != candidate {
			continue
		}
		// During the ramp, the process is thinned to the elapsed fraction of it.
		ramp, elapsed := a.population.Ramp, candidate-a.population.Active[0].From
		if elapsed >= ramp || a.random.Int64N(int64(ramp)) < int64(elapsed) {
			break
		}
	}
	return a.instant
}
