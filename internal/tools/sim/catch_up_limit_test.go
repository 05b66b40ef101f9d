package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var runsCatchUpMatrix = flag.Bool("catch-up-matrix", false, "run TestCatchUpMatrix, which takes minutes")

// catchUpCase is an outage of one node under a steady load.
type catchUpCase struct {
	limitedDisks
	utilization    float64 // Of the disks' bandwidth, sorts included.
	recordBytes    int
	retentionAge   time.Duration // 0 is unlimited.
	outageDuration time.Duration
}

func (c catchUpCase) String() string {
	return fmt.Sprintf("utilization=%.2f,outage=%v,shards=%d,retention=%v", c.utilization, c.outageDuration, c.shardCount, c.retentionAge)
}

// startLoad returns the bytes per second that the load then transfers on a disk.
func (c catchUpCase) startLoad(s *script) (payments *load, usedBandwidth float64) {
	const framingBandwidth, warmUpTime, measurementTime = 0.4e6, 4 * time.Second, 6 * time.Second
	payloadRate := c.utilization*c.bandwidth - framingBandwidth
	if c.retentionAge == 0 {
		payloadRate /= 2 // Each byte is sorted too.
	}
	payments = s.startSpreadPayments(payloadRate, c.recordBytes, c.retentionAge)
	s.advance(warmUpTime)
	previousBytes := s.a.disk.transferredBytes
	s.advance(measurementTime)
	return payments, float64(s.a.disk.transferredBytes-previousBytes) / measurementTime.Seconds()
}

// measureLag returns the payload that the followers of all groups lack.
func (s *script) measureLag() (lagBytes uint64) {
	for _, m := range []*machine{s.a, s.b} {
		for _, report := range m.process.engine.GetReport().Replicas {
			for _, progress := range report.Progress {
				lagBytes += progress.LagBytes
			}
		}
	}
	return lagBytes
}

// measureCatchUp returns the time until s.c is ready again, or timeoutFactor times the limit: the time of the missing
// bytes at a disk's spare bandwidth.
func (c catchUpCase) measureCatchUp(s *script, timeoutFactor float64) (elapsed, limit time.Duration) {
	payments, usedBandwidth := c.startLoad(s)
	s.restartAfterOutage(c.outageDuration)
	startTime, missingBytes := s.now, s.measureLag()
	limit = time.Duration(float64(missingBytes) / (c.bandwidth - usedBandwidth) * float64(time.Second))
	payments.latencies = nil
	for s.advance(time.Second); !s.c.process.engine.GetReport().Ready && (s.now-startTime).Seconds() < timeoutFactor*limit.Seconds(); {
		s.advance(250 * time.Millisecond)
	}
	elapsed, payments.isStopped = s.now-startTime, true
	s.t.Logf("%v: measured utilization = %.2f, limit = %.1f s, catch-up time = %.1f s, ratio = %.2f, snapshot count = %d",
		c, usedBandwidth/c.bandwidth, limit.Seconds(), elapsed.Seconds(), elapsed.Seconds()/limit.Seconds(), s.counts[copiedSnapshotLog])
	return elapsed, limit
}

func (c catchUpCase) expectCatchUpWithinTwiceTheLimit(t *testing.T) {
	runLimitedDiskScript(t, c.limitedDisks, func(s *script) {
		elapsed, limit := c.measureCatchUp(s, 3)
		s.assertTrue(elapsed <= 2*limit, "catch-up time = %v, expected at most twice %v", elapsed, limit)
		s.assertTrue(s.counts[copiedSnapshotLog] <= c.groupCount, "snapshot count = %d, expected at most one for each group", s.counts[copiedSnapshotLog])
	})
}

// The disks have the ratio of spare operations to bandwidth of a volume with 125 MB/s and 3,000 IOPS.
func TestCatchUpMatrix(t *testing.T) {
	if !*runsCatchUpMatrix {
		t.Skip("needs -catch-up-matrix")
	}
	for _, outageDuration := range []time.Duration{10 * time.Second, 40 * time.Second} {
		for _, retentionAge := range []time.Duration{10 * time.Second, 0} {
			for _, utilization := range []float64{0.4, 0.6, 0.8} {
				for _, shardCount := range []int{1, 4, 9} {
					c := catchUpCase{
						limitedDisks: limitedDisks{groupCount: 16, shardCount: shardCount, bandwidth: 20e6, readsPerSecond: 160},
						utilization:  utilization, recordBytes: 8000, retentionAge: retentionAge, outageDuration: outageDuration,
					}
					t.Run(c.String(), c.expectCatchUpWithinTwiceTheLimit)
				}
			}
		}
	}
}
