package wal

import "time"

// GetDelay returns the age of the oldest unsynced record. On a slow disk, which is probed while it is idle, it
// returns at least the time of the last flush.
func (w *WAL) GetDelay() (delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isSlow() {
		delay = w.lastFlushTime
	}
	for _, frames := range [][]frame{w.rewrite.frames, w.sealedFrames, {w.openFrame}} {
		if len(frames) > 0 && frames[0].buffer != nil {
			delay = max(delay, w.loop.Now()-frames[0].openedAt)
		}
	}
	return delay
}
