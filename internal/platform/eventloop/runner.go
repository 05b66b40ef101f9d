package eventloop

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/precisetimer"
)

// maxIdleWorkerCount bounds the goroutines that are kept for later jobs.
const maxIdleWorkerCount = 64

// Runner is the Loop of a real process. Its methods may be called before Run by the goroutine that
// sets the node up. Post, Go, Now and UnixNano are safe for concurrent use.
//
// One goroutine at a time owns the loop and runs its events: that of Run, or that of a Dispatch.
// Post never blocks, so each source of events bounds how many it has in the queue.
type Runner struct {
	siblings      *siblings
	hasStarted    bool // Run has been called.
	timers        timerHeap
	batchHook     func()
	workerGroup   sync.WaitGroup
	batch         []func()
	dispatch      *Dispatch // Set during a short batch of one of several loops.
	meanBatchTime atomic.Int64
	alarm         *precisetimer.Timer
	alarmDeadline time.Duration
	handoff       chan struct{} // Makes the goroutine of Run the owner.
	stopped       chan struct{}

	mutex       sync.Mutex
	events      []func()
	isIdle      bool // The loop has no owner.
	isStopped   bool
	idleWorkers []chan job // A stack, so that the most recently used goroutine runs the next job.
}

// NewRunner returns a Runner whose clock starts now.
func NewRunner() *Runner { return newRunner(&siblings{startTime: time.Now()}) }

// NewSibling returns another loop with the clocks of r. It must precede Run, of any of them.
func (r *Runner) NewSibling() *Runner { return newRunner(r.siblings) }

func newRunner(shared *siblings) *Runner {
	r := &Runner{siblings: shared,
		alarm: precisetimer.New(), alarmDeadline: math.MaxInt64,
		handoff: make(chan struct{}, 1), stopped: make(chan struct{})}
	shared.runners = append(shared.runners, r)
	return r
}

// Now implements Loop. It is safe for concurrent use.
func (r *Runner) Now() time.Duration { return time.Since(r.siblings.startTime) }

// UnixNano implements Loop.
func (r *Runner) UnixNano() int64 { return time.Now().UnixNano() + r.siblings.clockOffset.Load() }

// InjectClockOffset makes UnixNano differ from the system's clock by offset. It is safe for concurrent use.
func (r *Runner) InjectClockOffset(offset time.Duration) { r.siblings.clockOffset.Store(int64(offset)) }

// After implements Loop.
func (r *Runner) After(delay time.Duration, event func()) {
	r.timers.addTimer(r.Now()+max(delay, 0), event)
}

// SetBatchHook implements Loop.
func (r *Runner) SetBatchHook(hook func()) { r.batchHook = hook }

// AssertOwner implements Loop.
func (r *Runner) AssertOwner() {}

// Post implements Loop. It discards event once the context of Run has ended.
func (r *Runner) Post(event func()) {
	if isOwner := r.addEvent(event); isOwner {
		r.handOff()
	}
}

// PostAndRun implements Loop.
func (r *Runner) PostAndRun(event func()) {
	d := NewDispatch()
	d.Post(r, event)
	d.Run()
}

// PostTo implements Loop.
func (r *Runner) PostTo(target Loop, event func()) {
	if r.dispatch != nil {
		r.dispatch.Post(target, event)
	} else {
		target.Post(event)
	}
}

// DeferWakeup implements Loop.
func (r *Runner) DeferWakeup(wake func()) {
	if r.dispatch != nil {
		r.dispatch.wakeups = append(r.dispatch.wakeups, wake)
	} else {
		wake()
	}
}

// handOff passes the caller's ownership of the loop to the goroutine of Run.
func (r *Runner) handOff() { r.handoff <- struct{}{} }

// addEvent queues event, and reports whether the caller has become the owner of the loop.
func (r *Runner) addEvent(event func()) (isOwner bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isStopped {
		r.events = append(r.events, event)
		isOwner, r.isIdle = r.isIdle, false
	}
	return isOwner
}

// releaseIfIdle ends the caller's ownership of the loop if nothing is due, and reports whether it did.
func (r *Runner) releaseIfIdle() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isIdle = len(r.events) == 0 && !r.isStopped
	return r.isIdle
}

// runNextBatch runs the queued events and expired timers, unless the loop has stopped, which it reports.
func (r *Runner) runNextBatch(d *Dispatch) (isStopped bool) {
	r.mutex.Lock()
	r.batch, r.events, isStopped = r.events, r.batch[:0], r.isStopped
	r.mutex.Unlock()
	if isStopped {
		return true
	}
	r.acquireLock()
	if len(r.siblings.runners) > 1 && r.hasShortBatches() {
		r.dispatch = d
	}
	startTime := r.Now()
	r.batch = r.timers.popExpired(startTime, r.batch)
	for index, event := range r.batch {
		r.batch[index] = nil
		event()
		r.finishEvent()
	}
	if r.batchHook != nil {
		r.batchHook()
	}
	r.dispatch = nil
	r.recordBatchTime(r.Now() - startTime)
	if deadline, hasTimer := r.timers.getNextDeadline(); hasTimer && deadline < r.alarmDeadline {
		r.alarm.Reset(deadline - r.Now())
		r.alarmDeadline = deadline
	}
	r.releaseLock()
	return false
}

// Run runs events until ctx ends, and may be called once. It discards the events that remain, and
// does not wait for running jobs, which may be blocked on a stalled disk.
func (r *Runner) Run(ctx context.Context) {
	defer close(r.stopped)
	defer r.alarm.Close()
	defer context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		wasIdle := r.isIdle
		r.isStopped, r.isIdle, r.events = true, false, nil
		r.mutex.Unlock()
		if wasIdle {
			r.handOff()
		}
	})()
	r.hasStarted = true
	clearAlarm := func() { r.alarmDeadline = math.MaxInt64 }
	for isOwner := true; ; {
		for isOwner {
			d := NewDispatch()
			isStopped := r.runNextBatch(d)
			if isOwner = !r.releaseIfIdle(); isOwner {
				d.handOffLoops() // The events of this loop must not wait for another.
			}
			if d.Run(); isStopped {
				return
			}
		}
		select {
		case <-r.handoff:
			isOwner = true
		case <-r.alarm.C:
			isOwner = r.addEvent(clearAlarm)
		}
	}
}

// WaitForJobs blocks until the work of every job has returned. Call it after Run has returned and
// before closing the files that jobs use.
func (r *Runner) WaitForJobs() { r.workerGroup.Wait() }

// job is the arguments of Go.
type job struct{ work, done func() }

// Go implements Loop.
func (r *Runner) Go(work, done func()) {
	var jobs chan job
	r.mutex.Lock()
	if last := len(r.idleWorkers) - 1; last >= 0 {
		jobs, r.idleWorkers = r.idleWorkers[last], r.idleWorkers[:last]
	}
	r.mutex.Unlock()
	if jobs == nil {
		jobs = make(chan job, 1)
		r.workerGroup.Go(func() { r.runWorker(jobs) })
	}
	jobs <- job{work, done}
}

func (r *Runner) runWorker(jobs chan job) {
	for isKept := true; isKept; {
		select {
		case next := <-jobs:
			next.work()
			r.PostAndRun(next.done)
		case <-r.stopped:
			return
		}
		r.mutex.Lock()
		if isKept = len(r.idleWorkers) < maxIdleWorkerCount; isKept {
			r.idleWorkers = append(r.idleWorkers, jobs)
		}
		r.mutex.Unlock()
	}
}
