package node

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/metadata"
	"github.com/hollowmere/fairlog/internal/placement"
	"github.com/hollowmere/fairlog/internal/replica"
)

const (
	// delayIntervalTicks is the interval over which commit delays are averaged.
	delayIntervalTicks = 5
	// One stored append in commitSamplePeriod is a sample. An interval with fewer than minCommitSamples has no mean.
	commitSamplePeriod = 4
	minCommitSamples   = 4
	// acknowledgmentSmoothingTicks is the time constant of delayMeter.acknowledgmentDelays.
	acknowledgmentSmoothingTicks = 20
)

// delayMeter measures the delays that reveal a slow processor or link, which no disk reports.
type delayMeter struct {
	commitDelaySum    time.Duration // Of this interval.
	commitSampleCount int
	// acknowledgmentDelays has each peer's moving average of the time from a proposal here to its
	// durable acknowledgment. It shows whether a node is still slow while it leads nothing.
	acknowledgmentDelays map[uint32]time.Duration
}

func (p *peer) getCommitDelay() time.Duration {
	return time.Duration(p.status.CommitDelayMicroseconds) * time.Microsecond
}

// sampleCommitDelay records the time since the proposal of the entry that is being applied. An append's
// own latency would include waits that its client controls.
func (l *leadership) sampleCommitDelay(now time.Duration) {
	meter := &l.node.balance.delays
	meter.commitDelaySum += l.credits.GetLag(now, l.group.replica.GetAppliedIndex()-1)
	meter.commitSampleCount++
}

// tickDelays updates the measurements, and reports whether this node should give leaderships away because it is slow.
func (n *Node) tickDelays(now time.Duration) bool {
	meter := &n.balance.delays
	if n.self.getCommitDelay() == 0 {
		meter.acknowledgmentDelays = nil // The windows' delays are stale.
	} else {
		meter.sampleAcknowledgmentDelays(n.peers)
	}
	if !n.isTickDue(delayIntervalTicks, 0) {
		return false
	}
	n.self.status.CommitDelayMicroseconds = 0
	if meter.commitSampleCount >= minCommitSamples {
		n.self.status.CommitDelayMicroseconds = uint64(meter.commitDelaySum.Microseconds()) / uint64(meter.commitSampleCount)
	}
	meter.commitDelaySum, meter.commitSampleCount = 0, 0
	var peerDelays []time.Duration
	for _, p := range n.peers {
		if p != n.self && p.sharesGroup && p.isHeard(now, delayIntervalTicks*tickPeriod) {
			peerDelays = append(peerDelays, p.getCommitDelay())
		}
	}
	return n.balance.slowness.RecordInterval(now, n.self.getCommitDelay(), peerDelays)
}

func (m *delayMeter) sampleAcknowledgmentDelays(peers []*peer) {
	if m.acknowledgmentDelays == nil {
		m.acknowledgmentDelays = map[uint32]time.Duration{}
	}
	for _, p := range peers {
		if delay, _ := p.window.GetDelays(); p.sharesGroup {
			m.acknowledgmentDelays[p.id] += (delay - m.acknowledgmentDelays[p.id]) / acknowledgmentSmoothingTicks
		}
	}
}

// isAcknowledgingLate reports whether p acknowledges much later than another current follower of the group.
func (l *leadership) isAcknowledgingLate(p *peer) bool {
	delays, r := l.node.balance.delays.acknowledgmentDelays, l.group.replica
	return slices.ContainsFunc(r.GetFollowers(), func(other *replica.Follower) bool {
		return r.IsCurrent(other.ID) && placement.IsMuchSlower(delays[p.id], delays[metadata.GetNodeID(other.ID)])
	})
}
