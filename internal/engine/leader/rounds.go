package leader

import (
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/knob"
)

var maxOpenRounds, roundTimeoutDivisor = uint64(knob.Get("SLOTS", 1)), time.Duration(knob.Get("DIV", 20))

// roundClock decides when the next round of proposals starts.
type roundClock struct {
	startedCount, committedCount uint64
	startedAt, deadline          time.Duration
	hasTimer                     bool
}

func (c *roundClock) canStart(now time.Duration) bool {
	return c.startedCount-c.committedCount < maxOpenRounds || now >= c.deadline
}

func (c *roundClock) recordRound(now, latencyTarget time.Duration) {
	c.startedCount++
	c.deadline = now + latencyTarget/roundTimeoutDivisor
}

func (c *roundClock) recordCommit(round uint64) {
	c.committedCount = max(c.committedCount, min(round, c.startedCount))
}

func (c *roundClock) scheduleWakeup(loop eventloop.Loop) {
	if !c.hasTimer {
		c.hasTimer = true
		loop.After(c.deadline-loop.Now(), func() { c.hasTimer = false })
	}
}
