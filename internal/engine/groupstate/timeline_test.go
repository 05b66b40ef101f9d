package groupstate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

const (
	testStartTime = 1767225600 * int64(time.Second)
	testYear      = 365 * 24 * int64(time.Hour)
)

type testCommit struct{ commitTime, elapsed int64 }

func TestTimelineNeverOverstatesAnAge(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawInterval := func() int64 { return random.Int64N(1 << random.IntN(50)) }
		var timeline Timeline
		var commits []testCommit
		last := testCommit{testStartTime, testStartTime}
		for range 200 {
			interval := drawInterval()
			last.elapsed += interval
			last.commitTime += []int64{interval, interval, drawInterval()}[random.IntN(3)]
			commits = append(commits, last)
			timeline.addCommit(last.commitTime, last.elapsed)
		}
		// The log moves to a group whose clock is a year behind.
		reader := codec.NewReader(timeline.encode(nil, last.elapsed))
		timeline = decodeTimeline(&reader, last.elapsed-testYear)
		if reader.Err() != nil || len(timeline.earlier) > maxEarlierSpanCount {
			t.Fatalf("seed %d: error %v with %d earlier spans", seed, reader.Err(), len(timeline.earlier))
		}
		for _, commit := range commits {
			elapsed := commit.elapsed - testYear
			if actual := timeline.FindElapsed(commit.commitTime); actual < elapsed {
				t.Fatalf("seed %d: FindElapsed(%d) = %d, expected at least %d", seed, commit.commitTime, actual, elapsed)
			}
			if actual := timeline.FindCommitTime(elapsed - 1); actual > commit.commitTime {
				t.Fatalf("seed %d: FindCommitTime(%d) = %d, expected at most %d", seed, elapsed-1, actual, commit.commitTime)
			}
		}
	}
}

func TestTimelineStaysPreciseAcrossJumpsAndSlowCommitTimes(t *testing.T) {
	var timeline Timeline
	var commits []testCommit
	last := testCommit{testStartTime, testStartTime}
	for index := range 100_000 {
		last.elapsed += int64(time.Second)
		last.commitTime += int64(time.Second)
		if index == 10_000 {
			last.commitTime += testYear
		} else if index > 10_000 {
			last.commitTime -= int64(time.Second) / 64
		}
		commits = append(commits, last)
		timeline.addCommit(last.commitTime, last.elapsed)
	}
	for _, commit := range commits {
		age := last.elapsed - commit.elapsed
		if timeline.FindCommitTime(commit.elapsed+2*maxLagSpread+age/25) <= commit.commitTime {
			t.Fatalf("a commit of age %v expires over 4%% late", time.Duration(age))
		}
	}
}
