package server

import (
	"sync"
	"time"
)

// watchCondition evaluates condition after each interval, and calls action once it is true. Neither runs after stop has returned.
func watchCondition(interval time.Duration, condition func() bool, action func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer // Nil once stopped.
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(interval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case condition():
			action()
		default:
			timer.Reset(interval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
