package workerpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestTasksRunAtOnceAndIdleGoroutinesAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // It fails if a goroutine remains.
		pool := New(2)
		defer pool.Close()
		for range 2 {
			var startedCount atomic.Int32
			unblock := make(chan struct{})
			for range 5 {
				pool.Go(func() {
					startedCount.Add(1)
					<-unblock
				})
			}
			synctest.Wait()
			close(unblock)
			if synctest.Wait(); startedCount.Load() != 5 || len(pool.idle) != 2 {
				t.Errorf("%d started tasks and %d idle goroutines, expected 5 and 2", startedCount.Load(), len(pool.idle))
			}
		}
	})
}
