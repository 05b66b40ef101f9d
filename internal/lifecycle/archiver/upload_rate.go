package archiver

import (
	"math"
	"time"
)

const (
	// uploadRateFactor covers a pack and a segment for each byte, and leaves as much again as is appended for a backlog.
	uploadRateFactor = 3
	// minUploadRate is in bytes per second.
	minUploadRate = 16e6
)

// uploadRate spreads a shard's uploads evenly, at a small multiple of the rate at which its groups grow. Without it,
// logs that are due together, and the backlog of an outage, would take all of the disk and the network.
type uploadRate struct {
	appendedBytes uint64 // Since measuredAt.
	measuredAt    time.Duration
	// peakRate is the highest recent rate of appends, in bytes per second. It decays slowly, so that it outlasts the
	// upload of a burst.
	peakRate  float64
	paidUntil time.Duration
	// otherShardCount other shards divide minUploadRate with this one.
	otherShardCount int
}

// updateRate ends a measurement once it covers several scans of each group.
func (r *uploadRate) updateRate(now, interval time.Duration) {
	elapsed := now - r.measuredAt
	if elapsed < interval/roundsPerInterval {
		return
	}
	decayedRate := r.peakRate * math.Exp(-float64(elapsed)/float64(maxLagIntervals*interval))
	r.peakRate, r.appendedBytes, r.measuredAt = max(decayedRate, float64(r.appendedBytes)/elapsed.Seconds()), 0, now
}

// reserveBytes returns the delay after which sizeBytes may be added to an upload.
func (r *uploadRate) reserveBytes(now time.Duration, sizeBytes int) time.Duration {
	start := max(r.paidUntil, now)
	seconds := float64(sizeBytes) / max(uploadRateFactor*r.peakRate, minUploadRate/float64(1+r.otherShardCount))
	r.paidUntil = start + time.Duration(seconds*float64(time.Second))
	return start - now
}
