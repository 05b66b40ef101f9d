package peers

import "time"

// congestionFactor times the latency target is the queue at which a link is congested. It exceeds the lag that
// admission allows floods to cause.
const congestionFactor = 3

// queueProbe measures a link's queue with one ping at a time, so each is sent after the previous one has left the queue.
type queueProbe struct {
	isRunning     bool
	sentAt        time.Duration
	previousQueue time.Duration // The last answered ping's delay above the baseline.
}

func (s *Set) startQueueProbe(now time.Duration, p *Peer) {
	probe := &p.queueProbe
	if probe.isRunning || now < probe.sentAt+s.config.Metadata.GetLatencyTarget() {
		return
	}
	probe.isRunning, probe.sentAt = true, now
	s.sendPing(p, func() {
		probe.isRunning, probe.previousQueue = false, s.config.Loop.Now()-now-p.Link.baseline
	})
}

// HasQueue reports whether the link to p last delayed a ping by more than the latency target.
func (s *Set) HasQueue(p *Peer) bool {
	return p.queueProbe.previousQueue > s.config.Metadata.GetLatencyTarget()
}

// IsCongested reports whether the link to p carries less than it is offered: its queue is long, and has grown during
// a round trip. The queue that a stall leaves behind shrinks.
func (s *Set) IsCongested(p *Peer) bool {
	probe := &p.queueProbe
	if !probe.isRunning || !s.HasQueue(p) {
		return false
	}
	queue := s.config.Loop.Now() - probe.sentAt - p.Link.baseline
	return queue > max(probe.previousQueue, congestionFactor*s.config.Metadata.GetLatencyTarget())
}
