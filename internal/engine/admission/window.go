package admission

import "time"

// Window is what a node knows of one replica's disk.
type Window struct {
	// Slow is set while the disk's fsync service time is far above normal.
	Slow bool
	// IsCatchUpStarved is set while the disk is too congested for the reads of another replica's catch-up.
	IsCatchUpStarved bool
	// Grant is this node's part of the disk.
	Grant Grant

	pacers    [bandCount]grantPacer // Of OverShare and Bulk.
	sizeBytes int
	// laggingBytes is the elastic cost that a majority has flushed and this disk has not, as of the last
	// Scheduler.StartRound. It is 0 for a disk that is slow, stalled or catching up, so that none can stop the others.
	laggingBytes int

	// The times from a proposal to the disk's acknowledgment, in the round trip since roundStart and in the one before it.
	roundStart       time.Duration
	round, lastRound delaySamples
}

type delaySamples struct {
	total, lowest time.Duration
	count         int
}

func (s *delaySamples) addSample(delay time.Duration) {
	if s.count == 0 || delay < s.lowest {
		s.lowest = delay
	}
	s.total += delay
	s.count++
}

// NewWindow returns the window of an idle disk.
func NewWindow() *Window { return &Window{} }

// GetSize returns the elastic cost that this node's leaders may have outstanding.
func (w *Window) GetSize() int { return w.sizeBytes }

// GetDelays returns the mean and the lowest delay of the last round trip. Each is 0 until it has been measured.
func (w *Window) GetDelays() (mean, lowest time.Duration) {
	return w.lastRound.total / time.Duration(max(w.lastRound.count, 1)), w.lastRound.lowest
}

// GetDelaySince returns the mean delay of the last round trip if that ended at or after since, and otherwise 0.
func (w *Window) GetDelaySince(since time.Duration) time.Duration {
	if w.roundStart < since {
		return 0
	}
	mean, _ := w.GetDelays()
	return mean
}

func (w *Window) recordDelay(now, proposedAt time.Duration) {
	if w.round.addSample(now - proposedAt); proposedAt >= w.roundStart {
		w.roundStart, w.lastRound, w.round = now, w.round, delaySamples{}
	}
}
