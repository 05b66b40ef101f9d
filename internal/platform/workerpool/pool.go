// Package workerpool runs tasks on goroutines that keep their grown stacks.
package workerpool

import "sync"

// Pool starts a goroutine for each task that finds none idle. It is safe for concurrent use.
type Pool struct {
	maxIdleCount int

	mutex sync.Mutex
	idle  []chan func() // The last has the stack that was used last.
}

// New returns a Pool that keeps up to maxIdleCount goroutines between tasks.
func New(maxIdleCount int) *Pool { return &Pool{maxIdleCount: maxIdleCount} }

// Go runs task on another goroutine. It does not block.
func (p *Pool) Go(task func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(task)
		return
	}
	tasks := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	tasks <- task
}

func (p *Pool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		p.mutex.Lock()
		if len(p.idle) < p.maxIdleCount {
			p.idle = append(p.idle, tasks)
		} else {
			close(tasks)
		}
		p.mutex.Unlock()
	}
}

// Close ends the idle goroutines. Go still works, and keeps none.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.maxIdleCount = nil, 0
}
