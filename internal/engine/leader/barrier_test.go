package leader_test

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// isAnsweredWithoutBarrier reads tenant a, whose appends are cached, and confirms no read round.
func isAnsweredWithoutBarrier(f *leadertest.Fixture, request nodeapi.ReadRequest) bool {
	isAnswered := false
	request.TenantID, request.MaxBytes = f.Metadata.GetTenantByName("a").Id, 1000
	f.Set.Read(request, func(_ nodeapi.ReadResult, failure *fairlogv1.Failure) { isAnswered = failure == nil })
	f.Loop.Advance(0)
	return isAnswered
}

func TestReadSharesAConfirmationThatStartedWhileItWasQueued(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	confirmations := map[string]func(*leadertest.Fixture){
		"proposal": func(f *leadertest.Fixture) { submitAppend(f, "a", "second") },
		"barrier":  func(f *leadertest.Fixture) { isAnsweredWithoutBarrier(f, nodeapi.ReadRequest{}) },
	}
	for name, startConfirmation := range confirmations {
		for queueTime, expected := range map[time.Duration]bool{0: false, roundTrip: false, roundTrip + 1: true} {
			f := leadertest.New(t, "a")
			submitAppend(f, "a", "first")
			f.Commit()
			f.Loop.Advance(time.Second)
			startConfirmation(f)
			f.Set.RunRound(f.Loop.Now())
			f.Loop.Advance(roundTrip)
			f.ApplyProposals()
			f.ConfirmReadRounds()
			if actual := isAnsweredWithoutBarrier(f, nodeapi.ReadRequest{QueueTime: queueTime}); actual != expected {
				t.Errorf("after a %s with QueueTime=%v: answered = %t, expected %t", name, queueTime, actual, expected)
			}
		}
	}
}

func TestNewLeadershipConfirmsEvenALongQueuedRead(t *testing.T) {
	if isAnsweredWithoutBarrier(leadertest.New(t, "a"), nodeapi.ReadRequest{QueueTime: time.Hour}) {
		t.Error("the read was answered, expected it to wait for a barrier")
	}
}

func TestBarrierLetsTailsProceedBesideSlowCommits(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "key")
	f.Set.RunRound(f.Loop.Now())
	f.Loop.Advance(150 * time.Millisecond)
	f.ApplyProposals()
	for _, step := range []struct {
		delay    time.Duration
		expected bool
	}{{0, false}, {99 * time.Millisecond, true}, {time.Millisecond, false}} {
		f.Loop.Advance(step.delay)
		if actual := isAnsweredWithoutBarrier(f, nodeapi.ReadRequest{Tailing: true}); actual != step.expected {
			t.Errorf("after a further %v: answered = %t, expected %t", step.delay, actual, step.expected)
		}
		f.Commit()
	}
}
