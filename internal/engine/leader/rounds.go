package leader

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	// A round waits for its predecessor for at most the latency target divided by roundTimeoutDivisor.
	roundTimeoutDivisor = 20
	// A shard may join a round during the first 1/joinTimeDivisor of that timeout, since one request can have work for several.
	joinTimeDivisor = 8

	// Busy processors make timers late. The timeout is then latenessFactor times their mean lateness, and at most
	// maxTimeoutFactor times as long as usual, because larger rounds cost less per append. See journal/overload.md.
	latenessFactor   = 5
	maxTimeoutFactor = 3
	// latenessSampleCount is the number of timers over which that mean is taken.
	latenessSampleCount = 64
)

// RoundClock decides when the shards of a node propose next. A round starts as soon as an entry of the previous one has
// committed, so an idle node never waits, and a busy one makes larger entries. Where commits take longer than the timeout,
// as between distant zones or in a stalled group, rounds overlap.
//
// All shards take part in the same rounds, so that they share socket writes and flushes. The zero value is ready to use.
type RoundClock struct {
	mutex             sync.Mutex
	number            uint64 // Of the last round.
	hasCommitted      bool   // An entry of that round.
	startedAt         time.Duration
	joinEnd, deadline time.Duration
	waiters           []*shardRounds // Each gets an event when the next round can start.
	hasTimer          bool
	timerDeadline     time.Duration
	timerLateness     time.Duration // A mean.
}

// shardRounds is one shard's use of a RoundClock.
type shardRounds struct {
	clock *RoundClock
	loop  eventloop.Loop

	lastNumber    uint64 // Of the last round in which the shard has proposed.
	awaitedNumber uint64 // Of a round that the shard may join however late, or 0.

	startedAt, deadline time.Duration // Of the shard's last round.
	maxWait             time.Duration // Of a round for its predecessor.
	hasBusyProcessors   bool          // They have doubled maxWait.
}

// canJoin requires the clock's mutex.
func (r *shardRounds) canJoin(now time.Duration) bool {
	c := r.clock
	return r.lastNumber < c.number && (now < c.joinEnd || r.awaitedNumber != 0 && r.awaitedNumber <= c.number)
}

// awaitRound reports whether the shard may propose now. Otherwise its loop gets an event when it may.
func (r *shardRounds) awaitRound(now time.Duration) (mayPropose bool) {
	c := r.clock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasCommitted || now >= c.deadline || r.canJoin(now) {
		return true
	}
	if r.awaitedNumber = c.number + 1; !slices.Contains(c.waiters, r) {
		c.waiters = append(c.waiters, r)
	}
	if !c.hasTimer {
		c.hasTimer, c.timerDeadline = true, c.deadline
		r.loop.After(c.deadline-now, r.handleTimer)
	}
	return false
}

func (r *shardRounds) handleTimer() {
	c, now := r.clock, r.loop.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lateness := min(now-c.timerDeadline, c.deadline-c.startedAt) // A pause counts as one round.
	c.timerLateness += (lateness - c.timerLateness) / latenessSampleCount
	c.timerDeadline = c.deadline
	if c.hasTimer = now < c.deadline && len(c.waiters) > 0; c.hasTimer { // It was set for an earlier round.
		r.loop.After(c.deadline-now, r.handleTimer)
	} else {
		r.wakeWaiters()
	}
}

// recordRound follows the shard's proposals, which join the last round or start the next.
func (r *shardRounds) recordRound(now, latencyTarget time.Duration) {
	c := r.clock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	minWait := latencyTarget / roundTimeoutDivisor
	r.maxWait = min(max(minWait, latenessFactor*c.timerLateness), maxTimeoutFactor*minWait)
	r.hasBusyProcessors = r.maxWait >= 2*minWait
	if c.hasCommitted || now >= c.deadline || !r.canJoin(now) {
		c.number, c.hasCommitted = c.number+1, false
		c.startedAt, c.joinEnd, c.deadline = now, now+r.maxWait/joinTimeDivisor, now+r.maxWait
		r.wakeWaiters()
	}
	r.lastNumber, r.awaitedNumber, r.deadline = c.number, 0, c.deadline
}

func (r *shardRounds) recordCommit(proposedAt time.Duration) {
	c := r.clock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if proposedAt >= c.startedAt {
		c.hasCommitted = true
		r.wakeWaiters()
	}
}

// wakeWaiters requires the clock's mutex. The caller's own batch hook follows anyway.
func (r *shardRounds) wakeWaiters() {
	for _, waiter := range r.clock.waiters {
		if waiter != r {
			r.loop.PostTo(waiter.loop, func() {})
		}
	}
	r.clock.waiters = r.clock.waiters[:0]
}
