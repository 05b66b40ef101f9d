package ioscheduler

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

func TestJobThatAnotherLoopStartsCallsBackOnItsSubmittersLoop(t *testing.T) {
	firstLoop, secondLoop := eventloop.NewManual(), eventloop.NewManual()
	first := New(firstLoop)
	for range maxJobCount {
		first.Go(Read, 1, func() {}, func() {})
	}
	var calls []string
	recordCall := func(name string) func() { return func() { calls = append(calls, name) } }
	first.ForLoop(secondLoop).Submit(Read, Job{Prepare: recordCall("prepare"), Work: recordCall("work"), Done: recordCall("done")})
	secondLoop.RunUntilIdle()
	firstLoop.RunUntilIdle()
	if len(calls) > 0 {
		t.Fatalf("calls = %v, expected none while the job is queued or another loop runs", calls)
	}
	secondLoop.RunUntilIdle()
	if expected := []string{"prepare", "work", "done"}; !slices.Equal(calls, expected) {
		t.Errorf("calls = %v, expected %v", calls, expected)
	}
}
