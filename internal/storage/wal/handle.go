package wal

import (
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// WAL is one event loop's handle of an open log. Its methods must be called on that loop, and call back there.
//
// The handle that Open returns is on the flush loop, Options.Loop, which starts every flush and manages the segment
// files. Only that handle may start, replay, reclaim, retire or close the log, or set its space level or latency target.
type WAL struct {
	*sharedLog
	callerLoop eventloop.Loop
	scheduler  *ioscheduler.Scheduler // For callerLoop.
	startEvent func()                 // What Flush posts to the flush loop.

	// The mutex protects the following.
	appendedPosition uint64 // The end of this handle's last record.
	cacheLimitBytes  int
	keepsCache       bool
}

// ForLoop returns a handle for another loop. That loop gets an event whenever a flush ends while the handle has
// unsynced records, so that its batch hook sees the new durable position.
func (w *WAL) ForLoop(loop eventloop.Loop) *WAL {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.addHandle(loop)
}

func (w *sharedLog) addHandle(loop eventloop.Loop) *WAL {
	added := &WAL{sharedLog: w, callerLoop: loop, scheduler: w.options.IOScheduler.ForLoop(loop)}
	added.startEvent = w.loop.lockEvent(func() {
		w.isStartPosted = false
		w.startJobs()
	})
	w.handles = append(w.handles, added)
	return added
}

func (w *WAL) isOnFlushLoop() bool { return w.callerLoop == w.options.Loop }

// runOnFlushLoop runs event with the mutex, which the caller must not hold. From another loop it only posts event.
func (w *WAL) runOnFlushLoop(event func()) {
	if locked := w.loop.lockEvent(event); w.isOnFlushLoop() {
		locked()
	} else {
		w.options.Loop.Post(locked)
	}
}

// wakeAppenders posts an event to each other loop that has appended beyond position.
func (w *sharedLog) wakeAppenders(position uint64) {
	for _, handle := range w.handles[1:] {
		if handle.appendedPosition > position {
			w.options.Loop.PostTo(handle.callerLoop, func() {})
		}
	}
}

// callUnlocked releases the mutex during call, which may use the WAL. Other loops can append and read meanwhile.
func (w *sharedLog) callUnlocked(call func()) {
	w.mutex.Unlock()
	defer w.mutex.Lock()
	call()
}

// lockingLoop is the flush loop. Its events hold mutex, and its jobs do not.
type lockingLoop struct {
	loop  eventloop.Loop
	mutex *sync.Mutex
}

func (l lockingLoop) Now() time.Duration { return l.loop.Now() }

func (l lockingLoop) After(delay time.Duration, event func()) {
	l.loop.After(delay, l.lockEvent(event))
}

func (l lockingLoop) Go(work, done func()) { l.loop.Go(work, l.lockEvent(done)) }

func (l lockingLoop) lockEvent(event func()) func() {
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		event()
	}
}
