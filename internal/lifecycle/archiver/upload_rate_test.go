package archiver

import (
	"testing"
	"time"
)

func TestUploadRateFollowsThePeakOfAppends(t *testing.T) {
	const interval, sizeBytes = 10 * time.Second, 48e6
	var rate uploadRate
	checkUploadTime := func(now, expected time.Duration) {
		t.Helper()
		rate.updateRate(now, interval)
		if first, second := rate.reserveBytes(now, sizeBytes), rate.reserveBytes(now, 0); first != 0 ||
			second.Round(10*time.Millisecond) != expected {
			t.Errorf("delays at %v = %v and %v, expected 0 and %v", now, first, second, expected)
		}
	}
	checkUploadTime(interval, 3*time.Second)
	rate.appendedBytes = 1600e6
	checkUploadTime(2*interval, 100*time.Millisecond)
	checkUploadTime((2+maxLagIntervals)*interval, 270*time.Millisecond)
	checkUploadTime(time.Hour, 3*time.Second)
}
