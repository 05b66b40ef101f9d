package ioscheduler

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// timedLoop gives each job a duration, and counts those that run at once.
type timedLoop struct {
	*eventloop.Manual
	jobTime                       time.Duration
	runningCount, maxRunningCount int
}

func (l *timedLoop) Go(_, done func()) {
	l.runningCount++
	l.maxRunningCount = max(l.maxRunningCount, l.runningCount)
	l.After(l.jobTime, func() {
		l.runningCount--
		done()
	})
}

func TestComputeBoundJobsOverlapOnlyWhileTheyWaitForTheDisk(t *testing.T) {
	for _, test := range []struct {
		priority           Priority
		sizeBytes          int
		jobTime            time.Duration
		expectedMaxRunning int
	}{
		{Checkpoint, OperationBytes, maxComputeTime / 2, 1},
		{Maintenance, OperationBytes, maxComputeTime / 2, 1},
		{Checkpoint, OperationBytes, 10 * maxComputeTime, maxJobCount},
		{Checkpoint, OperationBytes / 8, maxComputeTime / 2, maxJobCount},
		{Read, OperationBytes, maxComputeTime / 2, maxJobCount},
	} {
		loop := &timedLoop{Manual: eventloop.NewManual(), jobTime: test.jobTime}
		s, doneCount := New(loop), 0
		for range maxJobCount {
			s.Go(test.priority, test.sizeBytes, func() {}, func() { doneCount++ })
		}
		if loop.Advance(time.Second); loop.maxRunningCount != test.expectedMaxRunning || doneCount != maxJobCount {
			t.Errorf("%+v: %d jobs ran at once and %d ended, expected %d to end", test, loop.maxRunningCount, doneCount, maxJobCount)
		}
	}
}
