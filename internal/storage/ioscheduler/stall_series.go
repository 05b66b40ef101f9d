package ioscheduler

import "time"

const (
	// A stall takes at least stallFactor times as long as the operation before it, which a growing queue does not cause.
	stallFactor = 4
	// tolerance is the relative difference up to which two periods, or two rates, count as equal.
	tolerance = 0.1
)

// stallSeries recognizes a volume that serves everything quickly until its token bucket is empty, and then nothing until
// the next refill. Such stalls end at equal intervals, which tells them from those of a noisy host.
type stallSeries struct {
	start, end           time.Duration // The ends of the first and of the last stall.
	startTotal, endTotal load          // capacity.total at those times.
	periodCount          int
	stallTime            time.Duration // Of the last stall.
	stalledTime          time.Duration // Of the stalls that end the periods.
	operationTime        time.Duration // Of the last operation.
}

// recordOperation adds an operation that has ended, and reports whether it was a new stall of at least minStallTime.
func (s *stallSeries) recordOperation(start, end, minStallTime time.Duration, total load) bool {
	duration, previousDuration := end-start, s.operationTime
	if start < s.end { // It has waited for the same refill as the last stall.
		return false
	}
	if s.operationTime = duration; duration < max(minStallTime, stallFactor*previousDuration) {
		return false
	}
	periodRatio := 1.0
	if s.periodCount > 0 {
		periodRatio = float64(end-s.end) * float64(s.periodCount) / float64(s.end-s.start)
	}
	switch {
	case periodRatio < 1-tolerance && duration < s.stallTime/2: // A stall of another cause between two of the bucket.
		return false
	case s.stallTime == 0:
		s.start, s.startTotal = end, total
	case periodRatio < 1-tolerance || periodRatio > 1+tolerance:
		s.start, s.startTotal, s.periodCount, s.stalledTime = s.end, s.endTotal, 1, duration
	default:
		s.periodCount, s.stalledTime = s.periodCount+1, s.stalledTime+duration
	}
	s.end, s.endTotal, s.stallTime = end, total, duration
	return true
}

// isSparse reports whether the stalls are too short and too far apart for a saturated disk, like those of a periodic job.
func (s *stallSeries) isSparse() bool {
	duration := s.end - s.start
	return duration > maxBurstTime*time.Duration(s.periodCount) && float64(s.stalledTime) < tolerance*float64(duration)
}

// getRates returns what the disk has delivered per second between the stalls.
func (s *stallSeries) getRates() rates {
	delivered := s.endTotal.add(s.startTotal.scale(-1)).scale(1 / (s.end - s.start).Seconds())
	return rates{byteResource: delivered.bytes, operationResource: delivered.operations}
}
