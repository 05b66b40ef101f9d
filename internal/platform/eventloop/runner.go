package eventloop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/precisetimer"
)

// maxIdleWorkerCount bounds the goroutines that are kept for later jobs.
const maxIdleWorkerCount = 64

// Runner is the Loop of a real process. Its methods may be called before Run by the goroutine that
// sets the node up. Post, Now and UnixNano are safe for concurrent use.
//
// Post never blocks, so each source of events bounds how many it has in the queue.
type Runner struct {
	startTime   time.Time
	clockOffset atomic.Int64
	timers      timerHeap
	batchHook   func()
	idleWorkers []*worker // A stack, so that the most recently used goroutine runs the next job.
	workerGroup sync.WaitGroup
	wakeup      chan struct{}
	stopped     chan struct{}

	mutex      sync.Mutex
	events     []func()
	isSleeping bool // The next Post must signal wakeup.
	isStopped  bool
}

// NewRunner returns a Runner whose clock starts now.
func NewRunner() *Runner {
	return &Runner{startTime: time.Now(), wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// Now implements Loop. It is safe for concurrent use.
func (r *Runner) Now() time.Duration { return time.Since(r.startTime) }

// UnixNano implements Loop.
func (r *Runner) UnixNano() int64 { return time.Now().UnixNano() + r.clockOffset.Load() }

// InjectClockOffset makes UnixNano differ from the system's clock by offset. It is safe for concurrent use.
func (r *Runner) InjectClockOffset(offset time.Duration) { r.clockOffset.Store(int64(offset)) }

// After implements Loop.
func (r *Runner) After(delay time.Duration, event func()) {
	r.timers.addTimer(r.Now()+max(delay, 0), event)
}

// SetBatchHook implements Loop.
func (r *Runner) SetBatchHook(hook func()) { r.batchHook = hook }

// Post implements Loop. It discards event once the context of Run has ended.
func (r *Runner) Post(event func()) {
	r.mutex.Lock()
	if !r.isStopped {
		r.events = append(r.events, event)
	}
	r.wakeAndUnlock()
}

func (r *Runner) wakeAndUnlock() {
	wasSleeping := r.isSleeping
	r.isSleeping = false
	r.mutex.Unlock()
	if wasSleeping {
		select {
		case r.wakeup <- struct{}{}:
		default:
		}
	}
}

// Run runs events until ctx ends, and may be called once. It discards the events that remain, and
// does not wait for running jobs, which may be blocked on a stalled disk.
func (r *Runner) Run(ctx context.Context) {
	defer close(r.stopped)
	defer context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		r.isStopped, r.events = true, nil
		r.wakeAndUnlock()
	})()
	alarm := precisetimer.New()
	defer alarm.Close()
	alarmDeadline := time.Duration(-1)

	runBatch(nil, &r.batchHook) // The calls before Run count as a batch.
	var batch []func()
	for {
		now := r.Now()
		deadline, hasTimer := r.timers.getNextDeadline()
		hasExpiredTimer := hasTimer && deadline <= now

		r.mutex.Lock()
		batch, r.events = r.events, batch[:0]
		isIdle, isStopped := len(batch) == 0 && !hasExpiredTimer, r.isStopped
		r.isSleeping = isIdle
		r.mutex.Unlock()

		switch {
		case isStopped:
			return
		case !isIdle:
			batch = r.timers.popExpired(now, batch)
			runBatch(batch, &r.batchHook)
		default:
			if hasTimer && deadline != alarmDeadline {
				alarm.Reset(deadline - now)
				alarmDeadline = deadline
			}
			select {
			case <-r.wakeup:
			case <-alarm.C:
				alarmDeadline = -1
			}
		}
	}
}

// WaitForJobs blocks until the work of every job has returned. Call it after Run has returned and
// before closing the files that jobs use.
func (r *Runner) WaitForJobs() { r.workerGroup.Wait() }

// worker is a goroutine that runs one job at a time.
type worker struct {
	work chan func()
	done func() // Accessed on the loop only.
}

// Go implements Loop.
func (r *Runner) Go(work, done func()) {
	var selected *worker
	if last := len(r.idleWorkers) - 1; last >= 0 {
		selected, r.idleWorkers = r.idleWorkers[last], r.idleWorkers[:last]
	} else {
		selected = &worker{work: make(chan func(), 1)}
		r.workerGroup.Go(func() { r.runWorker(selected) })
	}
	selected.done = done
	selected.work <- work
}

func (r *Runner) runWorker(w *worker) {
	completeJob := func() {
		done := w.done
		w.done = nil
		if len(r.idleWorkers) < maxIdleWorkerCount {
			r.idleWorkers = append(r.idleWorkers, w)
		} else {
			close(w.work)
		}
		done()
	}
	for {
		select {
		case work, ok := <-w.work:
			if !ok {
				return
			}
			work()
			r.Post(completeJob)
		case <-r.stopped:
			return
		}
	}
}
