package leader

import (
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// A round waits for its predecessor for at most the latency target divided by roundTimeoutDivisor.
const roundTimeoutDivisor = 20

// roundClock decides when a node proposes next. A round starts as soon as an entry of the previous one has committed,
// so an idle node never waits, and a busy one makes larger entries. Where commits take longer than the timeout,
// as between distant zones or in a stalled group, rounds overlap.
type roundClock struct {
	startedCount, committedCount uint64 // Invariant: committedCount <= startedCount.
	startedAt, deadline          time.Duration
	maxWait                      time.Duration // Of a round for its predecessor.
	hasTimer                     bool
}

func (c *roundClock) canStart(now time.Duration) bool {
	return c.committedCount == c.startedCount || now >= c.deadline
}

func (c *roundClock) recordRound(now, latencyTarget time.Duration) {
	c.startedCount++
	c.maxWait = latencyTarget / roundTimeoutDivisor
	c.deadline = now + c.maxWait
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
