package client

import "sync/atomic"

// maxLockSpinCount lets a goroutine outwait a batch's critical section, which is shorter than parking and waking it.
const maxLockSpinCount = 20000

// spinMutex is a mutex that a running goroutine can always take ahead of a parked one. Once a waiter
// of a sync.Mutex is a millisecond old, each Unlock passes the lock to a parked goroutine, and all
// callers then wait for a series of wake-ups. See journal/sdk-batching.md.
type spinMutex struct {
	isLocked    atomic.Bool
	waiterCount atomic.Int32
	wakeup      chan struct{} // Has capacity 1.
}

func (m *spinMutex) Lock() {
	if m.spinUntilLocked() {
		return
	}
	m.waiterCount.Add(1)
	for !m.spinUntilLocked() {
		<-m.wakeup
	}
	m.waiterCount.Add(-1)
}

func (m *spinMutex) spinUntilLocked() bool {
	for range maxLockSpinCount {
		if !m.isLocked.Load() && m.isLocked.CompareAndSwap(false, true) {
			return true
		}
	}
	return false
}

func (m *spinMutex) Unlock() {
	m.isLocked.Store(false)
	if m.waiterCount.Load() > 0 {
		select {
		case m.wakeup <- struct{}{}:
		default:
		}
	}
}
