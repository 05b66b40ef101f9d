package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var (
	runsCatchUpMatrix = flag.Bool("catch-up-matrix", false, "run TestCatchUpMatrix, which takes half an hour of processor time")
	catchUpSeedCount  = flag.Uint64("catch-up-seeds", 6, "number of runs of TestLagReachesZeroAtRandomLoadsAndFaults")
)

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
	s.c.stopNode(false)
	previousBytes := payments.storedBytes
	s.advance(c.outageDuration)
	s.c.restartNode()
	startTime, missingBytes := s.now, payments.storedBytes-previousBytes
	limit = time.Duration(float64(missingBytes) / (c.bandwidth - usedBandwidth) * float64(time.Second))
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

func TestCatchUpTakesUnderTwiceItsLimitOnDisksThatAreMostlyUsed(t *testing.T) {
	catchUpCase{
		limitedDisks: limitedDisks{groupCount: 16, shardCount: 4, bandwidth: 10e6, readsPerSecond: 80},
		utilization:  0.8, recordBytes: 16_000, retentionAge: time.Minute, outageDuration: 4 * time.Second,
	}.expectCatchUpWithinTwiceTheLimit(t)
}

// A replay of the outage would take 80 s, and a snapshot without out-of-order entries would need another.
func TestCatchUpWithAShortRetentionTakesOneSnapshotOfEachGroup(t *testing.T) {
	c := catchUpCase{
		limitedDisks: limitedDisks{groupCount: 6, shardCount: 2, bandwidth: 10e6, readsPerSecond: 80},
		utilization:  0.8, recordBytes: 16_000, retentionAge: 4 * time.Second, outageDuration: 20 * time.Second,
	}
	runLimitedDiskScript(t, c.limitedDisks, func(s *script) {
		elapsed, _ := c.measureCatchUp(s, 0.5)
		s.assertTrue(elapsed < 4*c.retentionAge, "catch-up time = %v, expected under 4 times the retention", elapsed)
		s.assertTrue(s.counts[copiedSnapshotLog] == c.groupCount, "snapshot count = %d, expected %d", s.counts[copiedSnapshotLog], c.groupCount)
	})
}

// injectCatchUpFault interrupts the catch-up of s.c.
func (s *script) injectCatchUpFault() {
	switch groupID := uint32(1 + s.random.IntN(s.settings.groupCount)); s.random.IntN(4) {
	case 0:
		if leader := s.findLeader(groupID); leader != nil {
			s.transferLeader(leader, groupID, drawElement(s.random, s.a, s.b).id)
		}
	case 1: // While it drains its buffers, if that begins soon.
		for end, count := s.now+10*time.Second, s.counts[bufferedEntryEvent]; s.now < end && s.counts[bufferedEntryEvent] == count; {
			s.advance(10 * time.Millisecond)
		}
		s.advance(s.drawDuration(0, 300*time.Millisecond))
		s.c.stopNode(true)
		s.c.restartNode()
	case 2:
		source := drawElement(s.random, s.a, s.b)
		source.stopNode(false)
		s.advance(s.drawDuration(0, time.Second))
		source.restartNode()
	default:
		s.c.disk.isStalled = true
		s.advance(s.drawDuration(0, 2*time.Second))
		s.c.disk.isStalled = false
	}
}

// The load goes on until the end. After the last fault, three times the limit remain for what is missing then.
func TestLagReachesZeroAtRandomLoadsAndFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	t.Parallel()
	for seed := range *catchUpSeedCount {
		random := newRandom(seed)
		c := catchUpCase{
			limitedDisks: limitedDisks{
				groupCount: 1 + random.IntN(16), shardCount: drawElement(random, 1, 2, 4, 9), bandwidth: 10e6, readsPerSecond: drawElement(random, 0, 40, 200),
			},
			utilization: 0.2 + 0.6*random.Float64(), recordBytes: drawElement(random, 4000, 16_000, 50_000),
			retentionAge: drawElement(random, 0, 2*time.Second, 30*time.Second), outageDuration: time.Duration(2+random.IntN(7)) * time.Second,
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSeededScript(t, c.makeSettings(), seed, func(s *script) {
				s.workload.isRunning = true
				_, usedBandwidth := c.startLoad(s)
				startTime := s.now
				s.restartAfterOutage(c.outageDuration)
				for range s.random.IntN(4) {
					s.advance(s.drawDuration(500*time.Millisecond, 3*time.Second))
					s.injectCatchUpFault()
				}
				timeout := 10*time.Second + time.Duration(3*float64(s.now-startTime)*usedBandwidth/(c.bandwidth-usedBandwidth))
				isLagging := func(m *machine) bool { return !m.process.isServing() || !m.process.engine.GetReport().Ready }
				for deadline := s.now + timeout; slices.ContainsFunc(s.listMachines(), isLagging); s.advance(250 * time.Millisecond) {
					s.assertTrue(s.now < deadline, "%+v, %v: a node lags %v after the last fault\n%s", c.limitedDisks, c, timeout, s.describeCluster())
				}
				s.removeDiskLimits()
			})
		})
	}
}

// With an archive, that size keeps the node from taking leaderships whose uploads would wait for a compaction.
func TestDrainedEntriesCountAsUnsortedWhenTheNodeBecomesReady(t *testing.T) {
	c := catchUpCase{
		limitedDisks: limitedDisks{groupCount: 4, shardCount: 1, bandwidth: 20e6, readsPerSecond: 20},
		utilization:  0.6, recordBytes: 16_000, outageDuration: 6 * time.Second,
	}
	runLimitedDiskScript(t, c.limitedDisks, func(s *script) {
		elapsed, _ := c.measureCatchUp(s, 10)
		logs, _ := s.c.process.store.GetIndexStats()
		actual, expected := s.c.process.store.Shards[0].Logs.GetUnsortedBytes(), logs.UnsortedBytes+uint64(4e6*elapsed.Seconds())
		s.assertTrue(actual > expected, "unsorted bytes = %d, expected over %d: those of the last plan, and most of what arrived out of order", actual, expected)
	})
}
