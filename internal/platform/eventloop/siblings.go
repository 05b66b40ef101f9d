package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
)

// siblings is the state that the Runners of one node share.
//
// Each loop but the first holds lock for reading during a batch, and releases it between two events if the first loop
// waits. In serial mode, every loop holds it for writing during a batch.
type siblings struct {
	startTime   time.Time
	clockOffset atomic.Int64
	runners     []*Runner

	lock             sync.RWMutex
	isPauseRequested atomic.Bool
	isSerial         atomic.Bool
	isExclusive      bool // lock is held for writing.
	pausedAt         time.Duration

	pauseCount, waitTime, pausedTime atomic.Int64
}

// PauseStats has the totals of the calls of PauseSiblings since the start.
type PauseStats struct {
	Count int64
	// WaitTime is how long the first loop has waited for running events, and PausedTime how long it has then run alone.
	WaitTime, PausedTime time.Duration
}

// GetPauseStats is safe for concurrent use.
func (r *Runner) GetPauseStats() PauseStats {
	s := r.siblings
	return PauseStats{Count: s.pauseCount.Load(), WaitTime: time.Duration(s.waitTime.Load()), PausedTime: time.Duration(s.pausedTime.Load())}
}

func (r *Runner) isFirst() bool { return r == r.siblings.runners[0] }

// PauseSiblings implements Loop.
func (r *Runner) PauseSiblings() {
	s := r.siblings
	if len(s.runners) == 1 || s.isExclusive || !r.hasStarted {
		return
	}
	if !r.isFirst() {
		panic("PauseSiblings was called on another loop than the node's first")
	}
	requestedAt := r.Now()
	s.isPauseRequested.Store(true)
	s.lock.Lock()
	s.isPauseRequested.Store(false)
	s.isExclusive, s.pausedAt = true, r.Now()
	s.pauseCount.Add(1)
	s.waitTime.Add(int64(s.pausedAt - requestedAt))
}

// SetSerial implements Loop.
func (r *Runner) SetSerial(isSerial bool) {
	if s := r.siblings; len(s.runners) > 1 && isSerial != s.isSerial.Load() {
		r.PauseSiblings()
		s.isSerial.Store(isSerial)
	}
}

// acquireLock precedes the use of the loop's timers and events.
func (r *Runner) acquireLock() {
	for s := r.siblings; ; {
		switch {
		case s.isSerial.Load():
			if s.lock.Lock(); s.isSerial.Load() {
				s.isExclusive, s.pausedAt = true, r.Now()
				return
			}
			s.lock.Unlock()
		case r.isFirst():
			return
		default:
			if s.lock.RLock(); !s.isSerial.Load() {
				return
			}
			s.lock.RUnlock()
		}
	}
}

func (r *Runner) releaseLock() {
	s := r.siblings
	if !s.isExclusive {
		if !r.isFirst() {
			s.lock.RUnlock()
		}
		return
	}
	s.pausedTime.Add(int64(r.Now() - s.pausedAt))
	s.isExclusive = false
	s.lock.Unlock()
	if r.isFirst() {
		for _, sibling := range s.runners[1:] {
			sibling.Post(func() {})
		}
	}
}

// finishEvent ends a pause of the siblings, or lets one begin.
func (r *Runner) finishEvent() {
	if s := r.siblings; s.isPauseRequested.Load() && !s.isExclusive || s.isExclusive && !s.isSerial.Load() {
		r.releaseLock()
		r.acquireLock()
	}
}
