package peers

import "time"

// congestionFactor times the latency target is the queue at which a link is congested. It exceeds the lag that
// admission allows floods to cause.
const congestionFactor = 3

// queueMemory is how long a link counts as having a queue. If this node's own link is the limit, queues come and go on
// the paths to all its peers, and it must hand off its leaderships instead of leaving a healthy follower behind.
const queueMemory = 3 * time.Second

// queueProbe measures a link's queue with one ping at a time, so each is sent after the previous one has left the queue.
type queueProbe struct {
	isRunning     bool
	sentAt        time.Duration
	previousQueue time.Duration // The last answered ping's delay above the baseline.
	queueExpiry   time.Duration // queueMemory after the last previousQueue above the latency target.
}

func (s *Set) startQueueProbe(now time.Duration, p *Peer) {
	probe := &p.queueProbe
	if probe.isRunning || now < probe.sentAt+s.config.Metadata.GetLatencyTarget() {
		return
	}
	quorumRate := float64(p.Link.quorumBytes) / max(now-probe.sentAt, time.Millisecond).Seconds()
	probe.isRunning, probe.sentAt, p.Link.quorumBytes = true, now, 0
	s.sendPing(p, func() {
		p.Link.recordQuorumRate(quorumRate, s.config.Loop.Now()-now, s.config.Metadata.GetLatencyTarget())
		probe.isRunning, probe.previousQueue = false, s.config.Loop.Now()-now-p.Link.baseline
		if probe.previousQueue > s.config.Metadata.GetLatencyTarget() {
			probe.queueExpiry = s.config.Loop.Now() + queueMemory
		}
	})
}

// HasQueue reports whether the link to p has recently delayed a ping by more than the latency target.
func (s *Set) HasQueue(p *Peer) bool {
	return p.queueProbe.queueExpiry > s.config.Loop.Now()
}

// IsCongested reports whether the link to p carries less than it is offered: its queue is long, and has grown during
// a round trip. The queue that a stall leaves behind shrinks.
func (s *Set) IsCongested(p *Peer) bool {
	probe := &p.queueProbe
	if !probe.isRunning || probe.previousQueue <= s.config.Metadata.GetLatencyTarget() {
		return false
	}
	queue := s.config.Loop.Now() - probe.sentAt - p.Link.baseline
	return queue > max(probe.previousQueue, congestionFactor*s.config.Metadata.GetLatencyTarget())
}
