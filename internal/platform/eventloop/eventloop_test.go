package eventloop

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestManualRunsTimersInOrderAtTheirDeadlines(t *testing.T) {
	loop, random := NewManual(), rand.New(rand.NewPCG(1, 1))
	var actual, expected [][2]int
	for index := range 1000 {
		delay := random.IntN(100)
		expected = append(expected, [2]int{delay, index})
		loop.After(time.Duration(delay), func() { actual = append(actual, [2]int{int(loop.Now()), index}) })
	}
	loop.After(101, func() { t.Error("a timer ran before its deadline") })
	loop.Advance(100)
	slices.SortStableFunc(expected, func(a, b [2]int) int { return a[0] - b[0] })
	if !slices.Equal(actual, expected) {
		t.Fatalf("timers ran as %v, expected %v", actual, expected)
	}
}

func TestManualRunsHookAfterEachBatch(t *testing.T) {
	loop := NewManual()
	var actual []string
	newRecorder := func(name string) func() { return func() { actual = append(actual, name) } }
	loop.SetBatchHook(newRecorder("hook"))
	loop.Go(newRecorder("work"), newRecorder("done"))
	loop.Post(newRecorder("event"))
	loop.RunUntilIdle()
	if expected := []string{"hook", "work", "event", "hook", "done", "hook"}; !slices.Equal(actual, expected) {
		t.Fatalf("order = %v, expected %v", actual, expected)
	}
}

func TestRunnerKeepsEachGoroutinesOrder(t *testing.T) {
	const posterCount, eventCount = 8, 10_000
	loop := NewRunner()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var nextIndexes [posterCount]int
	totalCount := 0
	loop.SetBatchHook(func() {
		if totalCount == posterCount*eventCount {
			cancel()
		}
	})
	for poster := range posterCount {
		go func() {
			for index := range eventCount {
				post := []func(func()){loop.Post, loop.PostAndRun}[(poster+index/100)%2]
				post(func() {
					if index != nextIndexes[poster] {
						t.Errorf("poster %d: event %d ran, expected %d", poster, index, nextIndexes[poster])
					}
					nextIndexes[poster]++
					totalCount++
				})
			}
		}()
	}
	loop.Run(ctx)
}

func TestRunnerRunsJobsConcurrentlyAndBoundsIdleWorkers(t *testing.T) {
	const jobCount = 2 * maxIdleWorkerCount
	loop := NewRunner()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var barrier sync.WaitGroup
	barrier.Add(jobCount)
	doneCount := 0
	for range jobCount {
		loop.Go(func() {
			barrier.Done()
			barrier.Wait()
		}, func() {
			if doneCount++; doneCount == jobCount {
				loop.Go(func() {}, cancel)
			}
		})
	}
	loop.Run(ctx)
	loop.WaitForJobs()
	if actual := len(loop.idleWorkers); actual != maxIdleWorkerCount {
		t.Fatalf("idle worker count = %d, expected %d", actual, maxIdleWorkerCount)
	}
}

func TestRunnerRunsEarlierTimerThatIsAddedWhileItSleeps(t *testing.T) {
	const delay = 2 * time.Millisecond
	loop := NewRunner()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	loop.After(time.Hour, cancel)
	loop.Go(func() { time.Sleep(delay) }, func() {
		startTime := loop.Now()
		loop.After(delay, func() {
			if actual := loop.Now() - startTime; actual < delay {
				t.Errorf("the timer ran after %v, expected at least %v", actual, delay)
			}
			cancel()
		})
	})
	loop.Run(ctx)
}

func BenchmarkJob(b *testing.B) {
	loop := NewRunner()
	ctx, cancel := context.WithCancel(b.Context())
	remainingCount := b.N
	var startJob func()
	startJob = func() {
		if remainingCount--; remainingCount < 0 {
			cancel()
			return
		}
		loop.Go(func() {}, startJob)
	}
	b.ReportAllocs()
	startJob()
	loop.Run(ctx)
}

func TestTimersAndJobsOfInlineBatchesRun(t *testing.T) {
	loop := NewRunner()
	go loop.Run(t.Context())
	for index := range 300 {
		done := make(chan struct{})
		loop.PostAndRun(func() {
			loop.After(time.Hour, func() {})
			loop.Go(func() {}, func() { loop.After(time.Duration(index)*time.Microsecond, func() { close(done) }) })
		})
		select {
		case <-done:
		case <-time.After(time.Minute):
			t.Fatalf("timer %d did not run", index)
		}
	}
}
