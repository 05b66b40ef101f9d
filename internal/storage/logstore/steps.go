package logstore

import (
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// steppedTask is background work that is divided into jobs.
type steppedTask interface {
	// prepareStep runs on the loop and returns the cost of the next step. The other methods run in jobs.
	prepareStep(s *Store) ioscheduler.Cost
	runStep() (isDone bool, err error)
	closeFiles()
}

// delayedTask is a steppedTask that can pause between two steps.
type delayedTask interface {
	getStepDelay(s *Store) time.Duration
}

// classifyingTask is a steppedTask whose importance can change between two steps.
type classifyingTask interface {
	classifyStep(s *Store) (priority ioscheduler.Priority, isRequired bool)
}

// waitingTask is a steppedTask whose next step can need memory, or the shared scan.
type waitingTask interface {
	// awaitStep reports whether the step must wait, in which case it calls resume later.
	awaitStep(s *Store, resume func()) bool
}

// runSteps runs the steps of task through the I/O scheduler, one at a time, until it is done or fails.
// It then makes the names of the new files durable.
func (s *Store) runSteps(priority ioscheduler.Priority, task steppedTask, done func(error)) {
	if waiting, ok := task.(waitingTask); ok && waiting.awaitStep(s, func() { s.runSteps(priority, task, done) }) {
		return
	}
	var isDone bool
	var err error
	isRequired := false
	if classifying, ok := task.(classifyingTask); ok {
		priority, isRequired = classifying.classifyStep(s)
	}
	s.ioScheduler.Submit(priority, ioscheduler.Job{Cost: task.prepareStep(s), IsRequired: isRequired, IsLate: s.sorting.isLate, Work: func() {
		if isDone, err = task.runStep(); isDone || err != nil {
			task.closeFiles()
		}
		if isDone && err == nil {
			err = s.directory.syncNames()
		}
	}, Done: func() {
		switch delayed, canPause := task.(delayedTask); {
		case isDone || err != nil:
			done(err)
		case s.isClosed:
			s.loop.Go(task.closeFiles, func() { done(errClosed) })
		case canPause && delayed.getStepDelay(s) > 0:
			s.loop.After(delayed.getStepDelay(s), func() { s.runSteps(priority, task, done) })
		default:
			s.runSteps(priority, task, done)
		}
	}})
}
