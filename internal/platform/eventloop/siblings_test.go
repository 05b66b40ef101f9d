package eventloop

import (
	"context"
	"sync"
	"testing"
	"time"
)

// startSiblings runs count loops until the end of the test.
func startSiblings(t *testing.T, count int) []*Runner {
	loops := []*Runner{NewRunner()}
	for len(loops) < count {
		loops = append(loops, loops[0].NewSibling())
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { loop.Run(ctx) })
	}
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	return loops
}

// Each event of a sibling moves one unit between two counters without a lock, so a reader that overlaps it sees another
// sum, or is reported by the race detector.
func TestPausedAndSerialLoopsSeeOnlyWholeEvents(t *testing.T) {
	const loopCount, roundCount = 4, 2000
	loops := startSiblings(t, loopCount)
	var counters [loopCount][2]int
	isSerial, serialEventCount := false, 0
	checkCounters := func() {
		for index, pair := range counters {
			if pair[0]+pair[1] != 0 {
				t.Errorf("the counters of loop %d are %v, expected a sum of 0", index, pair)
			}
		}
	}
	for index, loop := range loops[1:] {
		var moveUnit func()
		moveUnit = func() {
			counters[index][0]++
			time.Sleep(time.Microsecond)
			counters[index][1]--
			if isSerial {
				checkCounters()
				serialEventCount++
			}
			loop.Go(func() {}, moveUnit)
		}
		loop.Post(moveUnit)
		loop.Post(moveUnit)
	}
	control, hasRunSerially := Exclusive{loops[0]}, false
	for round := 0; round < roundCount || !hasRunSerially; round++ {
		done := make(chan struct{})
		control.PostAndRun(func() {
			checkCounters()
			isSerial, hasRunSerially = round%16 >= 8, serialEventCount > 0
			control.SetSerial(isSerial)
			close(done)
		})
		<-done
	}
	if stats := loops[0].GetPauseStats(); stats.Count == 0 || stats.WaitTime == 0 || stats.PausedTime == 0 {
		t.Errorf("GetPauseStats() = %+v, expected positive values", stats)
	}
}

func TestTimerThatIsSetDuringAPauseRunsOnAnIdleSibling(t *testing.T) {
	loops, done := startSiblings(t, 2), make(chan struct{})
	time.Sleep(10 * time.Millisecond) // Lets the sibling become idle.
	Exclusive{loops[0]}.Post(func() { loops[1].After(time.Millisecond, func() { close(done) }) })
	<-done
}

func TestPauseBeginsBetweenTwoEventsOfABatch(t *testing.T) {
	loops, hasPaused, result := startSiblings(t, 2), false, make(chan bool)
	loops[1].Post(func() {
		loops[1].Post(func() {
			Exclusive{loops[0]}.Post(func() { hasPaused = true })
			for lock := &loops[0].siblings.lock; lock.TryRLock(); time.Sleep(time.Millisecond) {
				lock.RUnlock()
			}
		})
		loops[1].Post(func() { result <- hasPaused })
	})
	if !<-result {
		t.Error("the second event of the batch ran before the requested pause")
	}
}
