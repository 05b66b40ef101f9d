package eventloop

import (
	"sync"
	"time"
)

// manualEpochNanoseconds is the wall clock of a new Manual: 2026-01-01T00:00:00Z.
const manualEpochNanoseconds = 1767225600 * int64(time.Second)

// Manual is a Loop for unit tests. It has virtual time, and runs events and jobs only inside
// RunUntilIdle and Advance, on the caller's goroutine. A job takes no virtual time.
type Manual struct {
	now       time.Duration
	timers    timerHeap
	batchHook func()

	mutex  sync.Mutex
	events []func()
}

// NewManual returns a Manual at time 0.
func NewManual() *Manual { return &Manual{} }

// Now implements Loop.
func (m *Manual) Now() time.Duration { return m.now }

// UnixNano implements Loop.
func (m *Manual) UnixNano() int64 { return manualEpochNanoseconds + int64(m.now) }

// Post implements Loop.
func (m *Manual) Post(event func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.events = append(m.events, event)
}

// PostAndRun implements Loop.
func (m *Manual) PostAndRun(event func()) { m.Post(event) }

// PostTo implements Loop.
func (m *Manual) PostTo(target Loop, event func()) { target.Post(event) }

// DeferWakeup implements Loop.
func (m *Manual) DeferWakeup(wake func()) { wake() }

// After implements Loop.
func (m *Manual) After(delay time.Duration, event func()) {
	m.timers.addTimer(m.now+max(delay, 0), event)
}

// Go implements Loop. work runs in the next batch, and done in the batch after that.
func (m *Manual) Go(work, done func()) {
	m.Post(func() {
		work()
		m.Post(done)
	})
}

// SetBatchHook implements Loop.
func (m *Manual) SetBatchHook(hook func()) { m.batchHook = hook }

// PauseSiblings implements Loop.
func (m *Manual) PauseSiblings() {}

// SetSerial implements Loop.
func (m *Manual) SetSerial(bool) {}

// AssertOwner implements Loop.
func (m *Manual) AssertOwner() {}

// RunUntilIdle runs batches until no event, job or expired timer remains. It first runs the batch
// hook, since the caller's own calls into the code under test count as a batch.
func (m *Manual) RunUntilIdle() {
	if m.batchHook != nil {
		m.batchHook()
	}
	m.runBatches()
}

// Advance moves the time forward by duration, and runs everything that is due at its exact time.
func (m *Manual) Advance(duration time.Duration) {
	end := m.now + duration
	m.RunUntilIdle()
	for {
		deadline, ok := m.timers.getNextDeadline()
		if !ok || deadline > end {
			m.now = end
			return
		}
		m.now = deadline
		m.runBatches()
	}
}

func (m *Manual) runBatches() {
	for {
		m.mutex.Lock()
		batch := m.events
		m.events = nil
		m.mutex.Unlock()
		batch = m.timers.popExpired(m.now, batch)
		if len(batch) == 0 {
			return
		}
		for _, event := range batch {
			event()
		}
		if m.batchHook != nil {
			m.batchHook()
		}
	}
}
