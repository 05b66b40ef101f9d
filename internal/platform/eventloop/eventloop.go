// Package eventloop runs a node's state machines on one goroutine at a time, and their blocking I/O on others.
//
// Code that uses a Loop starts no goroutine, reads no clock and depends on no map iteration order,
// so a simulator can replace the Loop and replay a run from its seed.
package eventloop

import "time"

// Loop is a clock and a scheduler. Only Post, PostAndRun, Go and Now are safe for concurrent use.
// The loops of one node must have the same Now.
type Loop interface {
	// Now returns the monotonic time since the loop started.
	Now() time.Duration
	// UnixNano returns the wall clock, which can jump.
	UnixNano() int64
	// Post runs event on the loop, after the events posted before it.
	Post(event func())
	// PostAndRun is Post, but if the loop is idle the calling goroutine may run its next events, which saves a thread
	// wake-up. The caller must hold no lock.
	PostAndRun(event func())
	// PostTo is target.Post for a caller on this loop. The running Dispatch may take target, and run it next.
	PostTo(target Loop, event func())
	// DeferWakeup calls wake now, or once the running Dispatch has run a batch of each of its loops. wake must be safe for
	// concurrent use. The goroutine that it wakes then finds the work of all those loops.
	DeferWakeup(wake func())
	// After runs event on the loop once delay has passed. It cannot be canceled.
	After(delay time.Duration, event func())
	// Go runs work off the loop and then done on the loop. Jobs run concurrently and end in any
	// order. work may block on file I/O, but never on another job or on the loop. The caller
	// bounds the number of its jobs.
	Go(work, done func())
	// SetBatchHook sets the function that runs on the loop after each batch of events.
	SetBatchHook(hook func())
	// PauseSiblings waits until each other loop of the node is between two events, and keeps it there until the
	// running event or batch hook ends. The caller may use their state meanwhile, and each of them then runs a batch.
	// Only the node's first loop has this right, so state that changes only during a pause needs no lock.
	// It has no effect before the loops run, or while they are paused or serial.
	PauseSiblings()
	// SetSerial makes the loops of the node run one at a time, so that each may use the state of all, or ends that.
	// A change must be made on the first loop.
	SetSerial(isSerial bool)
	// AssertOwner states that the caller may use the state of this loop. Only the simulator can check that.
	AssertOwner()
}
