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

// Each loop passes the event on, from an event and from its batch hook, and a pause must be possible in any of them.
func TestPostToDeliversEachEventOnceOnItsTarget(t *testing.T) {
	const loopCount, chainCount, hopCount = 3, 4, 5000
	loops := startSiblings(t, loopCount)
	var eventCounts [loopCount]int // Each is used on its loop, so the race detector reports an event on another.
	var fromHook [loopCount][]func()
	var chains sync.WaitGroup
	var passOn func(index, remainingCount int)
	passOn = func(index, remainingCount int) {
		if eventCounts[index]++; remainingCount == 0 {
			chains.Done()
			return
		}
		if index == 0 {
			loops[0].PauseSiblings()
		}
		next := (index + 1) % loopCount
		post := func() { loops[index].PostTo(loops[next], func() { passOn(next, remainingCount-1) }) }
		if remainingCount%2 == 0 {
			post()
		} else {
			fromHook[index] = append(fromHook[index], post)
		}
	}
	for index, loop := range loops {
		loop.Post(func() {
			loop.SetBatchHook(func() {
				for _, post := range fromHook[index] {
					post()
				}
				fromHook[index] = nil
			})
		})
	}
	chains.Add(chainCount)
	for range chainCount {
		loops[0].PostAndRun(func() { passOn(0, hopCount*loopCount-1) })
	}
	chains.Wait()
	for index, actual := range eventCounts {
		if expected := chainCount * hopCount; actual != expected {
			t.Errorf("loop %d ran %d events, expected %d", index, actual, expected)
		}
	}
}
