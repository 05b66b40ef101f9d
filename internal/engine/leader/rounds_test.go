package leader

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

func TestShardsProposeInTheSameRounds(t *testing.T) {
	const latencyTarget, timeout = 20 * time.Millisecond, time.Millisecond
	var clock RoundClock
	loop := eventloop.NewManual()
	shards := []*shardRounds{{clock: &clock, loop: loop}, {clock: &clock, loop: loop}, {clock: &clock, loop: loop}}
	expectProposal := func(shardIndex int, expected bool, expectedNumber uint64) {
		t.Helper()
		actual := shards[shardIndex].awaitRound(loop.Now())
		if actual {
			shards[shardIndex].recordRound(loop.Now(), latencyTarget)
		}
		if actual != expected || clock.number != expectedNumber {
			t.Fatalf("at %v shard %d proposes = %t in round %d, expected %t in round %d", loop.Now(), shardIndex, actual, clock.number, expected, expectedNumber)
		}
	}
	batchCount := 0
	loop.SetBatchHook(func() { batchCount++ })
	countWakeups := func(duration time.Duration) int {
		batchCount = -1 // Advance runs the hook once without an event.
		loop.Advance(duration)
		return batchCount
	}
	expectProposal(0, true, 1)
	expectProposal(1, true, 1)
	expectProposal(0, false, 1)
	loop.Advance(timeout / 2)
	expectProposal(2, false, 1)

	shards[1].recordCommit(0)
	if actual := countWakeups(0); actual != 1 {
		t.Fatalf("batches after the commit = %d, expected 1", actual)
	}
	expectProposal(0, true, 2)
	loop.Advance(timeout / 4)
	expectProposal(2, true, 2) // It has waited for this round.
	shards[0].recordCommit(0)  // Of the previous round.
	expectProposal(1, false, 2)
	if loop.Advance(timeout / 2); countWakeups(timeout/4) == 0 {
		t.Fatal("the timeout of round 2 has caused no batch")
	}
	expectProposal(1, true, 3)
}

func TestLateTimersLengthenTheRoundsAndAPauseDoesNot(t *testing.T) {
	const latencyTarget = 20 * time.Millisecond
	loop := eventloop.NewManual()
	rounds := &shardRounds{clock: &RoundClock{}, loop: loop}
	runRounds := func(roundCount int, lateness, expectedWait time.Duration) {
		t.Helper()
		for range roundCount {
			rounds.recordRound(loop.Now(), latencyTarget)
			rounds.awaitRound(loop.Now())
			rounds.clock.timerDeadline -= lateness // A manual loop's timers are never late.
			loop.Advance(rounds.maxWait)
		}
		rounds.recordRound(loop.Now(), latencyTarget)
		if isBusy := expectedWait > time.Millisecond; rounds.maxWait != expectedWait || rounds.hasBusyProcessors != isBusy {
			t.Errorf("after %d timers that are %v late, maxWait = %v and hasBusyProcessors = %t, expected %v and %t",
				roundCount, lateness, rounds.maxWait, rounds.hasBusyProcessors, expectedWait, isBusy)
		}
	}
	runRounds(300, 100*time.Microsecond, time.Millisecond)
	runRounds(1, time.Second, time.Millisecond)
	runRounds(300, time.Millisecond, 3*time.Millisecond)
	runRounds(300, 0, time.Millisecond)
}
