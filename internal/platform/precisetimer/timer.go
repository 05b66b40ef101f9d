// Package precisetimer provides a timer for delays below one millisecond.
//
// On Linux an idle Go process waits in epoll with a timeout in whole milliseconds, so a time.Timer
// expires up to 1 ms late. A timerfd that is registered with the runtime's poller ends that wait
// at the deadline, and the runtime then runs the expired time.Timer.
package precisetimer

import "time"

// Timer is a reusable time.Timer. It is not safe for concurrent use.
type Timer struct {
	// C receives a value when the delay of the last Reset has passed.
	C <-chan time.Time

	timer *time.Timer
	alarm pollerAlarm
}

// New returns a stopped Timer. The caller must call Close.
func New() *Timer {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &Timer{C: timer.C, timer: timer}
}

// Reset replaces the previous deadline.
func (t *Timer) Reset(delay time.Duration) {
	t.timer.Reset(delay)
	if delay > 0 {
		t.alarm.setDelay(delay)
	}
}

// Close stops the timer and releases its file descriptor.
func (t *Timer) Close() {
	t.timer.Stop()
	t.alarm.closeFile()
}
