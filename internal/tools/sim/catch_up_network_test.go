package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// networkCase is an outage of one node in a cluster whose links, and not its disks, limit the catch-up.
type networkCase struct {
	roundTrip, meanJitter time.Duration // The jitter is added in each direction.
	linkBandwidth         float64       // The appends take half of it.
	shardCount            int
	hasSecondFailure      bool
}

func (c networkCase) expectCatchUpWithinTwiceTheLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated links")
	}
	const outageDuration = 8 * time.Second
	linkBandwidth, payloadRate := c.linkBandwidth, c.linkBandwidth/2
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts, sizes.networkDelay = 8, []int{c.shardCount}, c.roundTrip*2/3
	sizes.diskBandwidth, sizes.linkBandwidth = 1e9, linkBandwidth
	sizes.storage.SegmentBytes, sizes.storage.CheckpointInterval = 8<<20, 0
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		probes, payments := s.addTenantToEachGroup(), s.startSpreadPayments(payloadRate, 50_000, 30*time.Second)
		for _, m := range s.listMachines() {
			s.repeatRandomly(100*time.Millisecond, func() { s.delayLinks(m, s.drawExponential(c.meanJitter)) })
		}
		s.advance(4 * time.Second)
		s.restartAfterOutage(outageDuration)
		startTime, spareBandwidth := s.now, 2*linkBandwidth-payloadRate
		if c.hasSecondFailure {
			payments.isStopped, spareBandwidth = true, linkBandwidth
			s.advance(300 * time.Millisecond)
			s.measureOutages(probes, time.Minute)
		}
		isLagging := func(m *machine) bool { return m.process.isServing() && !m.process.engine.GetReport().Ready }
		for s.advance(250 * time.Millisecond); slices.ContainsFunc(s.listMachines(), isLagging) && s.now-startTime < 30*time.Second; {
			s.advance(100 * time.Millisecond)
		}
		elapsed, limit := s.now-startTime, time.Duration(float64(outageDuration)*payloadRate/spareBandwidth)
		s.t.Logf("%+v: limit = %v, catch-up time = %v, ratio = %.2f, snapshot count = %d", c, limit, elapsed, float64(elapsed)/float64(limit), s.counts[copiedSnapshotLog])
		s.assertTrue(elapsed <= 2*limit, "catch-up time = %v, expected at most twice %v", elapsed, limit)
	})
}

// Most round trips exceed the shortest one by more than the queue that spare bytes may cause.
func TestCatchUpUsesTheBandwidthOfLinksWithJitter(t *testing.T) {
	networkCase{roundTrip: 15 * time.Millisecond, meanJitter: 4 * time.Millisecond, linkBandwidth: 60e6, shardCount: 4}.expectCatchUpWithinTwiceTheLimit(t)
}

func TestCatchUpMatrixOfNetworks(t *testing.T) {
	if !*runsCatchUpMatrix {
		t.Skip("needs -catch-up-matrix")
	}
	for _, hasSecondFailure := range []bool{false, true} {
		for _, roundTrip := range []time.Duration{5 * time.Millisecond, 30 * time.Millisecond} {
			for _, meanJitter := range []time.Duration{0, 4 * time.Millisecond} {
				for _, shardCount := range []int{1, 4} {
					c := networkCase{roundTrip, meanJitter, 100e6, shardCount, hasSecondFailure}
					t.Run(fmt.Sprintf("%+v", c), c.expectCatchUpWithinTwiceTheLimit)
				}
			}
		}
	}
}
