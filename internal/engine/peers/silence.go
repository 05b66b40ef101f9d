package peers

import "math/bits"

// A peer is silent after minSilentTicks whole ticks without a frame, plus gapFactor times its longest recent gap.
// journal/failure-detection.md has the measurements.
const (
	minSilentTicks = 3
	gapFactor      = 2
)

// arrivalHistory has a bit for each of the last 32 ticks, which is set if a frame arrived in it. The lowest bit is the
// running tick. Ticks are counted, so that a pause of this node is not the peer's silence.
//
// A loaded leader has no gaps, so its failure shows soonest. An idle, stalling or returning one is given more time.
type arrivalHistory uint32

func (h *arrivalHistory) recordFrame() { *h |= 1 }

// finishTick reports whether the peer was heard within the history and is silent now, and starts the next tick.
func (h *arrivalHistory) finishTick() (isSilent bool) {
	arrivals := uint32(*h)
	*h <<= 1
	silentTicks, longestGapTicks := bits.TrailingZeros32(arrivals), 0
	for gaps := ^arrivals >> silentTicks; gaps != 0; gaps &= gaps >> 1 {
		longestGapTicks++
	}
	return arrivals != 0 && silentTicks >= minSilentTicks+gapFactor*longestGapTicks
}

// DetectSilence is called in each tick. It calls handleSilence for each peer that has recently become silent.
func (s *Set) DetectSilence(handleSilence func(nodeID uint32)) {
	for _, p := range s.peers {
		for _, shardPeer := range p.shardPeers {
			if shardPeer.hasSentFrame {
				p.arrivals.recordFrame()
			}
			shardPeer.hasSentFrame = false
		}
		if p.arrivals.finishTick() {
			handleSilence(p.ID)
		}
	}
}
