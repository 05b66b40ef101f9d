package node

import (
	"math"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

const (
	// delayIntervalTicks is the interval over which commit delays are averaged.
	delayIntervalTicks = 5
	// Each stored append is a sample. An interval with fewer than minCommitSamples has no mean.
	minCommitSamples = 16
	// acknowledgmentSmoothingTicks is the time constant of acknowledgmentDelay.average.
	acknowledgmentSmoothingTicks = 20
	// lateHoldTime is how long a peer stays late, so that a stall of the fastest peer does not clear it.
	lateHoldTime = 3 * time.Second
)

// delayMeter measures the delays that reveal a slow processor or link, which no disk reports.
type delayMeter struct {
	commitDelaySum    time.Duration // Of this interval.
	commitSampleCount int
	acknowledgments   map[uint32]acknowledgmentDelay // By node ID.
}

// acknowledgmentDelay is the time from a proposal here to a peer's durable acknowledgment. It shows
// whether that peer is still slow while it leads nothing.
type acknowledgmentDelay struct {
	average   time.Duration
	lateUntil time.Duration
}

func getCommitDelay(p *peers.Peer) time.Duration {
	return time.Duration(p.Status.CommitDelayMicroseconds) * time.Microsecond
}

// RecordCommitDelay implements leader.Group. An append's own latency would include waits that its client controls.
func (l *leadership) RecordCommitDelay(delay time.Duration, operationCount int) {
	meter := &l.node.balance.delays
	meter.commitDelaySum += delay * time.Duration(operationCount)
	meter.commitSampleCount += operationCount
}

// tickDelays updates the measurements, and reports whether this node should give leaderships away because it is slow.
func (n *Node) tickDelays(now time.Duration) bool {
	meter := &n.balance.delays
	if getCommitDelay(n.self) > 0 { // Otherwise the windows' delays are stale.
		n.sampleAcknowledgmentDelays(now)
	}
	if !n.isTickDue(delayIntervalTicks, 0) {
		return false
	}
	n.self.Status.CommitDelayMicroseconds = 0
	if meter.commitSampleCount >= minCommitSamples {
		n.self.Status.CommitDelayMicroseconds = uint64(meter.commitDelaySum.Microseconds()) / uint64(meter.commitSampleCount)
	}
	meter.commitDelaySum, meter.commitSampleCount = 0, 0
	var peerDelays []time.Duration
	for _, p := range n.peers.ListPeers() {
		if p != n.self && p.SharesGroup && p.IsHeard(now, delayIntervalTicks*tickPeriod) {
			peerDelays = append(peerDelays, getCommitDelay(p))
		}
	}
	return n.balance.slowness.RecordInterval(now, getCommitDelay(n.self), peerDelays)
}

// sampleAcknowledgmentDelays marks the current followers' nodes that acknowledge much later than the fastest one.
func (n *Node) sampleAcknowledgmentDelays(now time.Duration) {
	meter := &n.balance.delays
	if meter.acknowledgments == nil {
		meter.acknowledgments = map[uint32]acknowledgmentDelay{}
	}
	var followers []*peers.Peer
	n.forEachFollower(func(g *group, follower *replica.Follower, p *peers.Peer) {
		if g.replica.IsCurrent(follower.ID) && !slices.Contains(followers, p) {
			followers = append(followers, p)
		}
	})
	lowest := time.Duration(math.MaxInt64)
	for _, p := range followers {
		measured := meter.acknowledgments[p.ID]
		delay, _ := p.Window.GetDelays()
		// The limit keeps one stall, or the end of a catch-up, from dominating the average.
		measured.average += min(delay-measured.average, measured.average+time.Millisecond) / acknowledgmentSmoothingTicks
		meter.acknowledgments[p.ID], lowest = measured, min(lowest, measured.average)
	}
	for _, p := range followers {
		if measured := meter.acknowledgments[p.ID]; placement.IsMuchSlower(measured.average, lowest) {
			meter.acknowledgments[p.ID] = acknowledgmentDelay{average: measured.average, lateUntil: now + lateHoldTime}
		}
	}
}

func (m *delayMeter) isAcknowledgingLate(now time.Duration, p *peers.Peer) bool {
	return now < m.acknowledgments[p.ID].lateUntil
}
