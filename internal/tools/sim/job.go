package sim

import (
	"iter"
	"slices"
)

// worker is a coroutine that runs the work of one job at a time. It yields in each disk operation,
// so jobs interleave with each other and with the event loop as threads do, but reproducibly.
type worker struct {
	process    *process // Nil while the worker is idle.
	loop       *loop    // Runs done.
	work, done func()
	jobNumber  uint64

	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

// jobPool reuses the workers of a simulation.
type jobPool struct {
	all, idle []*worker
	current   *worker // The one that is running, or nil.
	jobCount  uint64
}

func (j *jobPool) takeWorker() *worker {
	if count := len(j.idle); count > 0 {
		w := j.idle[count-1]
		j.idle = j.idle[:count-1]
		return w
	}
	w := &worker{}
	w.resume, w.stop = iter.Pull(func(yield func(struct{}) bool) {
		for w.yield = yield; ; {
			w.work()
			if w.work = nil; !yield(struct{}{}) {
				return
			}
		}
	})
	j.all = append(j.all, w)
	return w
}

func (j *jobPool) startJob(l *loop, work, done func()) {
	p, w := l.owner, j.takeWorker()
	j.jobCount++
	w.process, w.loop, w.work, w.done, w.jobNumber = p, l, work, done, j.jobCount
	p.workers = append(p.workers, w)
	j.runWorker(w)
}

// runWorker runs a job up to its next disk operation or its end.
func (j *jobPool) runWorker(w *worker) {
	j.current = w
	w.resume()
	j.current = nil
	if w.work == nil {
		p := w.process
		p.workers = slices.DeleteFunc(p.workers, func(other *worker) bool { return other == w })
		w.loop.Post(w.done)
		w.process, w.loop, w.done, w.jobNumber = nil, nil, nil, 0
		j.idle = append(j.idle, w)
	}
}

// makeWakeup returns a function that resumes the current job, unless that job has ended.
func (j *jobPool) makeWakeup() func() {
	w, jobNumber := j.current, j.current.jobNumber
	return func() {
		if w.jobNumber == jobNumber {
			j.runWorker(w)
		}
	}
}

// stopWorkers ends every coroutine. The disk operations of unfinished jobs fail.
func (j *jobPool) stopWorkers() {
	for _, w := range j.all {
		if w.process != nil {
			w.process.isDead = true
		}
	}
	for _, w := range j.all {
		j.current = w
		w.stop()
	}
}
