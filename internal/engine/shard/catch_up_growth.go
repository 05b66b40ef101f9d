package shard

import "time"

// MeasureCatchUpGrowth returns the bytes per second by which the lag grows in the catch-ups that wait for the disk of
// shards, and whether there is one. It follows DetectStalledCatchUp.
func MeasureCatchUpGrowth(shards []*Shard, now time.Duration) (growthRate float64, isLimitedByDisk bool) {
	var growthBytes int64 // Unlike a sum of floats, it does not depend on the order of the map.
	for _, m := range shards[0].catchUpMeters {
		if m.isLimitedByDisk(now) {
			growthBytes, isLimitedByDisk = growthBytes+int64(m.appendedRate.Get(now)-m.sentRate.Get(now)), true
		}
	}
	return float64(growthBytes), isLimitedByDisk
}
