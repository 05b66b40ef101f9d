package admission

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func newTestPath() (*Scheduler, *path) {
	s := NewScheduler(Fair, 20*ms)
	s.now, s.pointCapacity = time.Second, 3e6
	return s, s.getPath(nil)
}

// runRoundTrips commits one entry per round trip of getDelay, and keeps both windows full.
func (p *path) runRoundTrips(s *Scheduler, duration time.Duration, getDelay func() time.Duration) {
	for end := s.now + duration; s.now < end; {
		p.startRound(s, 0)
		for band := range p.windows {
			p.windows[band].peakBytes = int(p.windows[band].sizeBytes)
		}
		entry := ledgerEntry{proposedAt: s.now}
		s.now += getDelay()
		p.recordCommit(s, s.now, &entry)
	}
}

func TestProbeSamplesOnlyAfterALongQueueHasDrained(t *testing.T) {
	s, p := newTestPath()
	p.runRoundTrips(s, 499*ms, func() time.Duration { return ms })
	for range 150 {
		s.now, p.commitLag = s.now+ms, p.commitLag+ms
		p.startRound(s, ms)
	}
	if p.sampleStart < s.now || p.probeEnd <= s.now {
		t.Errorf("the probe samples from %v to %v, expected from %v on", p.sampleStart, p.probeEnd, s.now)
	}
}

func TestStallDoesNotLowerTheInShareRate(t *testing.T) {
	s, p := newTestPath()
	p.inShare.commitRate.Add(s.now, 50e6)
	for commitLag := time.Duration(0); commitLag < 150*ms; commitLag, s.now = commitLag+ms, s.now+ms {
		p.inShare.refillTokens(s, commitLag, false)
	}
	if actual, expected := p.inShare.rate, 98e6; actual < expected {
		t.Errorf("rate after 150ms without a commit = %.0f, expected at least %.0f", actual, expected)
	}
}

func TestOnlyAStandingQueueStopsTheGrowthOfTheInShareRate(t *testing.T) {
	for lowestDelay, expected := range map[time.Duration]float64{ms: 150e6, 10 * ms: 100e6} {
		s, p := newTestPath()
		p.inShare.usualRate, p.inShare.lowestDelay = 100e6, lowestDelay
		if p.inShare.refillTokens(s, 15*ms, false); p.inShare.rate != expected {
			t.Errorf("rate after a round trip whose lowest delay is %v = %.0f, expected %.0f", lowestDelay, p.inShare.rate, expected)
		}
	}
}

func TestOutageDoesNotLowerTheInShareRate(t *testing.T) {
	s, p := newTestPath()
	g := s.AddGroup(nil, 0)
	g.path = p
	p.inShare.commitRate.Add(s.now, 50e6)
	g.RecordProposal(s.now, 1)
	s.now += time.Second
	g.RecordCommit(s.now, 1)
	for range 2 {
		p.inShare.refillTokens(s, 0, false)
	}
	if actual, expected := p.inShare.rate, 150e6; actual != expected {
		t.Errorf("rate after a second without a commit = %.0f, expected %.0f", actual, expected)
	}
}

func TestStallInAFullProbeIsForgottenAtTheNextProbe(t *testing.T) {
	s, p := newTestPath()
	p.inShare.provenDelay = 40 * ms
	p.runRoundTrips(s, time.Second, func() time.Duration { return ms })
	if !p.inShare.isDelayed(s.timing, 10*ms) {
		t.Errorf("provenDelay on a path of 1ms = %v, expected a lag of 10ms to count as delayed", p.inShare.provenDelay)
	}
}

func TestImportsGiveWayBeforeFloodsWhenTheBaselineRises(t *testing.T) {
	s, p := newTestPath()
	p.runRoundTrips(s, 3*time.Second, func() time.Duration { return 9 * ms })
	p.probeDelays[probeCount-1] = 4 * ms
	p.windows[OverShare].sizeBytes, p.windows[Bulk].sizeBytes = 100e3, 1e6
	p.windows[OverShare].peakBytes, p.windows[Bulk].peakBytes = 100e3, 1e6
	p.resizeWindows(s)
	if overShare, bulk := p.windows[OverShare].sizeBytes, p.windows[Bulk].sizeBytes; overShare <= 100e3 || bulk >= 1e6 {
		t.Errorf("over-share and bulk windows = %.0f and %.0f, expected over 100000 and under 1000000", overShare, bulk)
	}
}

func TestWindowsOfOneDiskConverge(t *testing.T) {
	windows := []window{{sizeBytes: 50e3, maxBytes: maxWindowBytes}, {sizeBytes: 500e3, maxBytes: maxWindowBytes}}
	var delays PathDelay
	for now := time.Duration(0); now < 3*time.Second; {
		delay := time.Duration(10 * (windows[0].sizeBytes + windows[1].sizeBytes)) // At 100 MB/s.
		now += delay
		delays.recordDelay(now, now-delay)
		for index := range windows {
			windows[index].peakBytes = int(windows[index].sizeBytes)
			windows[index].resize(timing{latencyTarget: 20 * ms}, &delays, 5*ms, 0)
		}
	}
	if ratio := windows[1].sizeBytes / windows[0].sizeBytes; ratio > 1.2 {
		t.Errorf("ratio of the windows after 3s = %.2f, expected at most 1.2", ratio)
	}
}

func TestFloodsGetNoAllowanceInProportionToALongQueue(t *testing.T) {
	s, p := newTestPath()
	s.uncontendedAt = s.now - 2*MaxQueueTime
	p.baseline, p.inShare.provenDelay, p.inShare.usualRate, p.inShare.rate = 100*ms, 40*ms, 80e6, 120e6
	p.floor.fraction = minFloorFraction
	for index := range p.rounds {
		p.rounds[index].addSample(130 * ms)
	}
	overShare := &p.windows[OverShare]
	overShare.sizeBytes, overShare.peakBytes = 1e6, 1e6
	if p.resizeWindows(s); overShare.sizeBytes >= 1e6 {
		t.Errorf("over-share window at 30ms above the baseline = %.0f, expected under 1000000", overShare.sizeBytes)
	}
}

func TestCommitsAreLateSoonerOnALongBaseline(t *testing.T) {
	const millisecond = time.Millisecond
	for _, c := range []struct{ baseline, peakDelay, expected time.Duration }{
		{3 * millisecond, 4 * millisecond, 14 * millisecond},
		{5 * millisecond, 6 * millisecond, 10 * millisecond},
		{5 * millisecond, 8 * millisecond, 12 * millisecond},
	} {
		s, p := newTestPath()
		p.baseline, p.peakDelay, p.floor.fraction = c.baseline, c.peakDelay, 1
		if actual := p.getLateDelay(s.timing); actual != c.expected || p.isSlow(s.timing) {
			t.Errorf("%+v: late delay = %v and isSlow = %t, expected a path that is not slow", c, actual, p.isSlow(s.timing))
		}
	}
}

// A throttled volume reports its overload only while it stalls.
func TestStallsOfAnOverloadedVolumeLeaveNoNoise(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		s, p := newTestPath()
		p.runRoundTrips(s, time.Second, func() time.Duration { return ms })
		p.inShare.commitRate.Add(s.now, 1e6)
		p.runRoundTrips(s, ms, func() time.Duration { return 80 * ms })
		p.inShare.hasOverloadedDisk = isOverloaded
		p.startRound(s, 0)
		p.inShare.hasOverloadedDisk = false
		if p.startRound(s, 0); p.isNoisy == isOverloaded {
			t.Errorf("isNoisy after a stall with hasOverloadedDisk %t = %t, expected the opposite", isOverloaded, p.isNoisy)
		}
	}
}
