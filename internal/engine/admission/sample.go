package admission

import (
	"math"
	"time"
)

// sample describes the work of a scheduler during at least sampleTime.
type sample struct {
	duration               time.Duration
	pointBytes, totalBytes int // Committed.
	lowestDelay            time.Duration
	lateTime               time.Duration
	// The least point cost of any round that was outstanding, and that was outstanding or queued.
	lowestOutstanding, lowestBacklog int
}

var emptySample = sample{lowestDelay: math.MaxInt64, lowestOutstanding: math.MaxInt, lowestBacklog: math.MaxInt}

// merge returns one sample for the time of both.
func (s sample) merge(other sample) sample {
	return sample{
		duration: s.duration + other.duration, pointBytes: s.pointBytes + other.pointBytes, totalBytes: s.totalBytes + other.totalBytes,
		lowestDelay: min(s.lowestDelay, other.lowestDelay), lateTime: s.lateTime + other.lateTime,
		lowestOutstanding: min(s.lowestOutstanding, other.lowestOutstanding), lowestBacklog: min(s.lowestBacklog, other.lowestBacklog),
	}
}

func (s sample) getRate(cost int) float64 { return float64(cost) / max(s.duration, 1).Seconds() }

// getStandingDelay returns the delay that never went away, or 0 without a commit. On a device that alternates between
// bursts and stalls some commits are always fast, so it also takes the time that the least outstanding cost needs.
func (s sample) getStandingDelay(sustainedRate float64) time.Duration {
	if s.totalBytes == 0 || s.lowestOutstanding == math.MaxInt {
		return 0
	}
	return max(s.lowestDelay, convertToDuration(float64(s.lowestOutstanding)/max(s.getRate(s.totalBytes), sustainedRate)))
}

// sampler keeps the last four samples, newest first, and the one that is not finished.
type sampler struct {
	current   sample
	startTime time.Duration
	finished  [4]sample
}

// finishSample reports whether the current sample has lasted for minDuration, and then starts the next.
func (s *sampler) finishSample(now, minDuration time.Duration) bool {
	if s.current.duration = now - s.startTime; s.current.duration < minDuration {
		return false
	}
	copy(s.finished[1:], s.finished[:])
	s.finished[0], s.current, s.startTime = s.current, emptySample, now
	return true
}

// getHalves returns the later and the earlier two samples. Each pair covers a refill of a throttled volume.
func (s *sampler) getHalves() (later, earlier sample) {
	return s.finished[0].merge(s.finished[1]), s.finished[2].merge(s.finished[3])
}
