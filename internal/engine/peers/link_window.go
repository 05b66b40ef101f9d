package peers

import (
	"cmp"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// journal/link-priority.md has the measurements of these numbers.
const (
	// linkQueueFraction is the part of the latency target that spare traffic may add to a link's delay.
	linkQueueFraction      = 0.25
	minLinkWindowBytes     = 16 << 10
	initialLinkWindowBytes = 256 << 10
	// minGrowthFraction lets a window grow while the delay is just below its limit.
	minGrowthFraction = 1.0 / 32
	// Spare bytes may also add noiseFactor times the link's noise, which is averaged over noiseRoundCount rounds.
	noiseFactor     = 3
	noiseRoundCount = 8
	// The usual excess and its deviation are means over usualRoundCount rounds. A delay within deviationFactor deviations is usual.
	usualRoundCount = 64
	deviationFactor = 8
	// maxSlowStartFraction is the growth in a round without a queue on a path whose round trip exceeds the allowed queue.
	maxSlowStartFraction = 0.5
	// The path itself may have become longer, so that allowance moves into the baseline with the time constant noiseMemory.
	// The next shorter delay undoes that.
	noiseMemory = 10 * time.Second
	// A full window would keep a queue of that allowance after the noise has ended. While the noise exceeds
	// minNoiseFraction of the latency target, one round in each noiseProbePeriod, and at most one of noiseProbeRoundTrips
	// round trips, therefore has the minimum window.
	noiseProbePeriod     = 500 * time.Millisecond
	minNoiseFraction     = 0.01
	noiseProbeRoundTrips = 40
	meanDelayPingCount   = 16
)

// LinkWindow limits the spare bytes that are in the network to one peer. Spare bytes are pages, and entries for which no
// commit waits. The quorum's traffic is not limited, so a window that shrinks under a standing queue gets what that leaves.
//
// A ping follows the bytes on their connection. The peer answers it on arrival, so its disk has no part in the delay.
type LinkWindow struct {
	sizeBytes     int
	inFlightBytes int // Sent, and not followed by an answered ping.
	unpingedBytes int // Sent after the last ping.
	baseline      time.Duration
	meanDelay     time.Duration // Of about the last meanDelayPingCount pings.
	// noise is the mean delay above the limit in rounds with next to no spare bytes. A smaller window cannot lower it.
	noise           time.Duration
	noiseMeasuredAt time.Duration
	// usualExcess is the mean delay above the baseline in rounds without spare bytes, so it outlasts a catch-up and the outage before it. On a link
	// with jitter, most delays are far above the baseline, and would cut the window faster than it grows.
	usualExcess, usualDeviation time.Duration
	usualSampleCount            int // At most usualRoundCount.
	suspendedBytes              int // The sizeBytes before a round that probes the noise, or 0.

	quorumBytes int // Sent outside the window since the last queue probe began.

	// A round lasts for the latency target, and at least a round trip. Its lowest delay ignores stalls, and
	// decides a cut. Its highest delay limits the growth.
	roundStart     time.Duration
	roundDelay     time.Duration
	roundPeakDelay time.Duration
	roundPeakBytes int
}

// GetFreeBytes returns how many more spare bytes may be sent. It can be negative.
func (w *LinkWindow) GetFreeBytes() int { return w.sizeBytes - w.inFlightBytes }

// GetRoundTrip returns the recent mean time from sending bytes until the peer has confirmed their arrival.
func (w *LinkWindow) GetRoundTrip() time.Duration { return w.meanDelay }

// AddSentBytes counts spare bytes that have been passed to SendMessage.
func (w *LinkWindow) AddSentBytes(sentBytes int) {
	w.inFlightBytes += sentBytes
	w.unpingedBytes += sentBytes
	w.roundPeakBytes = max(w.roundPeakBytes, w.inFlightBytes)
}

// AddQuorumBytes counts entries that have been sent outside the window.
func (w *LinkWindow) AddQuorumBytes(sentBytes int) { w.quorumBytes += sentBytes }

// recordQuorumRate follows a ping behind the quorum's bytes. If the link has carried bytesPerSecond without a queue, the window
// permits that rate too. A follower whose disk turns slow would otherwise fall behind while its window grows.
func (w *LinkWindow) recordQuorumRate(bytesPerSecond float64, delay, latencyTarget time.Duration) {
	if quietLimit := w.baseline + time.Duration(linkQueueFraction*float64(latencyTarget)); delay <= quietLimit {
		w.sizeBytes = max(w.sizeBytes, int(bytesPerSecond*quietLimit.Seconds()))
	}
}

func (w *LinkWindow) needsPing() bool {
	return w.unpingedBytes >= min(w.sizeBytes, initialLinkWindowBytes)/2
}

func (w *LinkWindow) recordPing(now, sentAt, latencyTarget time.Duration) {
	delay := max(now-sentAt, 1)
	w.baseline = min(cmp.Or(w.baseline, delay), delay)
	w.meanDelay += (min(delay, w.baseline+congestionFactor*latencyTarget) - w.meanDelay) / meanDelayPingCount
	w.roundDelay = min(cmp.Or(w.roundDelay, delay), delay)
	w.roundPeakDelay = max(w.roundPeakDelay, delay)
	if sentAt < w.roundStart+latencyTarget {
		return
	}
	drift := time.Duration(float64(w.noise) * min(float64(now-w.roundStart)/float64(noiseMemory), 1))
	w.baseline, w.noise = min(w.baseline+noiseFactor*drift, w.roundDelay), w.noise-drift
	quietLimit := w.baseline + time.Duration(linkQueueFraction*float64(latencyTarget))
	if w.sizeBytes == minLinkWindowBytes || w.roundPeakBytes < minLinkWindowBytes {
		w.noise += (min(max(w.roundDelay-quietLimit, 0), latencyTarget) - w.noise) / noiseRoundCount
		w.noiseMeasuredAt = now
	}
	if w.roundPeakBytes == 0 {
		w.updateUsualExcess(latencyTarget)
	}
	delayLimit := float64(quietLimit + max(noiseFactor*w.noise, w.usualExcess+deviationFactor*w.usualDeviation))
	ratio := delayLimit / float64(w.roundDelay)
	if ratio >= 1 {
		headroom := (delayLimit - float64(w.roundPeakDelay)) / (delayLimit - float64(w.baseline))
		ratio = max(delayLimit/float64(w.roundPeakDelay), 1+maxSlowStartFraction*headroom, 1) + minGrowthFraction
	}
	desiredBytes := int(float64(min(w.roundPeakBytes, w.sizeBytes)) * min(ratio, 2))
	if ratio >= 1 || w.roundPeakBytes < minLinkWindowBytes {
		w.sizeBytes = max(w.sizeBytes, desiredBytes)
	} else {
		w.sizeBytes = max(desiredBytes, minLinkWindowBytes)
	}
	w.sizeBytes, w.suspendedBytes = max(w.sizeBytes, w.suspendedBytes), 0
	if float64(w.noise) > minNoiseFraction*float64(latencyTarget) && now-w.noiseMeasuredAt >= max(noiseProbePeriod, noiseProbeRoundTrips*w.baseline) {
		w.sizeBytes, w.suspendedBytes = minLinkWindowBytes, w.sizeBytes
	}
	w.roundStart, w.roundDelay, w.roundPeakDelay, w.roundPeakBytes = now, 0, 0, w.inFlightBytes
}

// updateUsualExcess ignores a round of a congested link or an outage.
func (w *LinkWindow) updateUsualExcess(latencyTarget time.Duration) {
	if excess := w.roundDelay - w.baseline; excess <= congestionFactor*latencyTarget {
		w.usualSampleCount = min(w.usualSampleCount+1, usualRoundCount)
		change := excess - w.usualExcess
		w.usualExcess += change / usualRoundCount
		w.usualDeviation += (change.Abs() - w.usualDeviation) / usualRoundCount
	}
}

// adoptUsualExcess takes the estimate of another shard's window on the same link, if that has more samples. The means
// start at 0, and a shard that leads no group gets only one sample a second.
func (w *LinkWindow) adoptUsualExcess(other *LinkWindow) {
	if other.usualSampleCount > w.usualSampleCount {
		w.usualExcess, w.usualDeviation, w.usualSampleCount = other.usualExcess, other.usualDeviation, other.usualSampleCount
	}
}

// ConfirmSpareBytes sends the pings that follow spare bytes, and probes each busy link. It is called after FlushOutboxes.
func (s *Set) ConfirmSpareBytes() {
	for _, p := range s.peers {
		if p.InFlightBytes >= minLinkWindowBytes {
			s.startQueueProbe(s.config.Loop.Now(), p)
		}
		if p.Link.needsPing() {
			s.sendPing(p, func() {})
		}
	}
}

// MeasureLinks pings each node that shares a group, so that a link's baseline is known before it has a queue.
// The catch-up of a node that was silent starts from the minimum window. The loops must be paused.
func (s *Set) MeasureLinks(now time.Duration) {
	for _, p := range s.peers {
		for _, other := range p.shardPeers {
			p.Link.adoptUsualExcess(&other.Link)
		}
		if !p.IsHeard(now, calleeSilenceTimeout) && p.heardAt > 0 {
			p.Link.sizeBytes, p.Link.suspendedBytes = minLinkWindowBytes, 0
		} else if p.heardAt > 0 && p.SharesGroup {
			s.startQueueProbe(now, p)
		}
	}
}

// sendPing takes any answer for the echo, including the refusal of a node that does not know the method.
func (s *Set) sendPing(p *Peer, done func()) {
	sentAt, coveredBytes := s.config.Loop.Now(), p.Link.unpingedBytes
	p.Link.unpingedBytes = 0
	s.Call(p.ID, &peerpb.Request{Method: peerpb.Request_PING}, calleeSilenceTimeout, func(echo *peerpb.Response) {
		p.Link.inFlightBytes -= coveredBytes
		p.Link.recordPing(s.config.Loop.Now(), sentAt, s.config.Metadata.GetLatencyTarget())
		if echo.Failure != nil {
			p.dropExpiredPages(s.config.Loop.Now())
			p.Link.noise = 0 // An outage is no noise.
		}
		done()
	})
}
