package shard

import (
	"math"
	"time"
)

// replayStrategy is a way to read the entries of a peer's groups. The fastest one depends on the disk's price of an
// operation, which is unknown, so their rates are measured. See journal/bugs/catch-up-cycles-through-snapshots.md.
type replayStrategy int

const (
	// sparsePass reads the entries of all groups together, and skips the large gaps between them.
	sparsePass replayStrategy = iota
	// densePass reads those gaps too, which takes the fewest operations.
	densePass
	// serialReplays finishes one group after another, the shortest first. A pass must outrun all logs together, and this
	// only one, because a group that has caught up needs no more reads.
	serialReplays
	strategyCount
)

const (
	// strategyPeriod is the least time for which one strategy is measured.
	strategyPeriod = time.Second
	// Another strategy is tried if the replays would take over minTrialSeconds, and its rate is older than rateLifetime.
	minTrialSeconds = 10
	rateLifetime    = 20 * time.Second
	// endlessSeconds exceeds the duration of any replays that end in practice.
	endlessSeconds = 1e6
)

// replayBacklog is what the replays have to read.
type replayBacklog struct {
	spanBytes    uint64 // Of the WAL.
	payloadBytes int
}

// strategySelector chooses the strategy of replays that wait for the disk. The zero value has measured nothing.
type strategySelector struct {
	strategy replayStrategy
	// A rate is in bytes per second: of the WAL for a pass, and of payload for serialReplays.
	rates     [strategyCount]float64
	expiresAt [strategyCount]time.Duration

	// Of the current period.
	startTime   time.Duration
	startWALEnd uint64
	readBytes   int
}

// prefersSerialReplays reports whether serialReplays is in use, and not as a trial.
func (c *strategySelector) prefersSerialReplays(now time.Duration) bool {
	return c.strategy == serialReplays && now < c.expiresAt[serialReplays]
}

// recordRound counts a round that has covered spanBytes of the WAL.
func (c *strategySelector) recordRound(spanBytes, payloadBytes int) {
	if c.strategy == serialReplays {
		c.readBytes += payloadBytes
	} else {
		c.readBytes += spanBytes
	}
}

// updateStrategy is called between two rounds.
func (c *strategySelector) updateStrategy(now time.Duration, walEnd uint64, backlog replayBacklog) {
	if c.readBytes > 0 {
		elapsed := now - c.startTime
		if elapsed < strategyPeriod {
			return
		}
		c.rates[c.strategy], c.expiresAt[c.strategy] = float64(c.readBytes)/elapsed.Seconds(), now+rateLifetime
		c.strategy = c.chooseStrategy(now, max(float64(walEnd-c.startWALEnd)/elapsed.Seconds(), 1), backlog)
	}
	c.startTime, c.startWALEnd, c.readBytes = now, walEnd, 0
}

func (c *strategySelector) chooseStrategy(now time.Duration, writeRate float64, backlog replayBacklog) replayStrategy {
	best, bestSeconds := c.strategy, math.Inf(1)
	for strategy := range strategyCount {
		if seconds := backlog.estimateSeconds(strategy, c.rates[strategy], writeRate); now < c.expiresAt[strategy] && seconds < bestSeconds {
			best, bestSeconds = strategy, seconds
		}
	}
	for strategy := range strategyCount {
		if now >= c.expiresAt[strategy] && bestSeconds > minTrialSeconds {
			return strategy
		}
	}
	return best
}

// estimateSeconds returns the time that strategy takes at rate, while the WAL grows at writeRate.
func (b replayBacklog) estimateSeconds(strategy replayStrategy, rate, writeRate float64) float64 {
	lagSeconds := float64(max(b.spanBytes, 1)) / writeRate
	switch {
	case strategy == serialReplays: // The lag of each group grows until its turn.
		return lagSeconds * math.Expm1(float64(b.payloadBytes)/rate/lagSeconds)
	case rate > writeRate:
		return min(float64(b.spanBytes)/(rate-writeRate), endlessSeconds)
	default:
		return endlessSeconds * writeRate / rate
	}
}
