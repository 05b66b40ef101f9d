package eventloop

import (
	"slices"
	"testing"
	"time"
)

// waitUntilIdle returns once no loop has an owner, and gives each the mean batch time.
func waitUntilIdle(loops []*Runner, meanBatchTime time.Duration) {
	for _, loop := range loops {
		for isIdle := false; !isIdle; time.Sleep(time.Millisecond) {
			loop.mutex.Lock()
			isIdle = loop.isIdle
			loop.mutex.Unlock()
		}
		loop.meanBatchTime.Store(int64(meanBatchTime))
	}
}

func TestDispatchRunsShortBatchesBeforeTheirWakeups(t *testing.T) {
	loops := startSiblings(t, 3)
	waitUntilIdle(loops, 0)
	var actual []string // Without a lock, so the race detector reports an event on another goroutine.
	record := func(name string) func() { return func() { actual = append(actual, name) } }
	dispatch := NewDispatch()
	dispatch.Post(loops[1], func() {
		loops[1].DeferWakeup(record("wakeup"))
		loops[1].PostTo(loops[0], record("loop 0"))
	})
	dispatch.Post(loops[2], record("loop 2"))
	dispatch.Run()
	if expected := []string{"loop 2", "loop 0", "wakeup"}; !slices.Equal(actual, expected) {
		t.Errorf("order = %q, expected %q", actual, expected)
	}
}

// Each event waits for the other and for the caller, so the test hangs unless all three run in parallel.
func TestDispatchRunsLongBatchesInParallel(t *testing.T) {
	loops := startSiblings(t, 3)
	waitUntilIdle(loops, 2*shortBatchTime)
	started, released := make(chan struct{}), make(chan struct{})
	dispatch := NewDispatch()
	for _, loop := range loops[1:] {
		dispatch.Post(loop, func() {
			started <- struct{}{}
			<-released
		})
	}
	dispatch.Run()
	<-started
	<-started
	close(released)
}
