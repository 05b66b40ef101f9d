package eventloop

import (
	"sync"
	"time"
)

const (
	// maxInlinePassCount bounds how long a Dispatch keeps its goroutine: one batch of each loop, and what those post.
	maxInlinePassCount = 2
	// shortBatchTime is about the delay of a thread's wake-up. A loop whose batches take longer gains from a thread of its own.
	shortBatchTime = 100 * time.Microsecond
	// A loop's mean batch time covers about batchTimeSampleCount batches.
	batchTimeSampleCount = 16
)

// Dispatch posts events to several loops of a node, and runs the idle ones on the calling goroutine. Lightly loaded
// shards so cost the thread wake-ups of one loop, and busy ones run in parallel. See journal/shards.md.
type Dispatch struct {
	owned, busy []*Runner // In this pass, and in the next.
	wakeups     []func()
}

var dispatchPool = sync.Pool{New: func() any { return new(Dispatch) }}

// NewDispatch returns an empty Dispatch. The caller must call Run, without blocking before it.
func NewDispatch() *Dispatch { return dispatchPool.Get().(*Dispatch) }

// Post is target.Post, but may leave the loop to Run.
func (d *Dispatch) Post(target Loop, event func()) {
	r, isRunner := target.(*Runner)
	if !isRunner {
		target.Post(event)
		return
	}
	if isOwner := r.addEvent(event); !isOwner {
		return
	}
	// The first condition ends a pass whose loops keep posting to each other.
	if loopCount := len(r.siblings.runners); len(d.owned) >= 2*loopCount || loopCount > 1 && !r.hasShortBatches() {
		r.handOff()
	} else {
		d.owned = append(d.owned, r)
	}
}

// Run ends the use of d. The caller must hold no lock.
func (d *Dispatch) Run() {
	for range maxInlinePassCount {
		for index := 0; index < len(d.owned); index++ {
			r := d.owned[index]
			if r.runNextBatch(d); !r.releaseIfIdle() {
				d.busy = append(d.busy, r)
			}
		}
		for _, wake := range d.wakeups {
			wake()
		}
		clear(d.wakeups)
		d.owned, d.busy, d.wakeups = d.busy, d.owned[:0], d.wakeups[:0]
	}
	d.handOffLoops()
	dispatchPool.Put(d)
}

func (d *Dispatch) handOffLoops() {
	for _, r := range d.owned {
		r.handOff()
	}
	d.owned = d.owned[:0]
}

func (r *Runner) hasShortBatches() bool { return r.meanBatchTime.Load() < int64(shortBatchTime) }

// recordBatchTime limits each sample, so that a tick or a pause does not outweigh the usual batches.
func (r *Runner) recordBatchTime(duration time.Duration) {
	mean := r.meanBatchTime.Load()
	r.meanBatchTime.Store(mean + (int64(min(duration, 4*shortBatchTime))-mean)/batchTimeSampleCount)
}
