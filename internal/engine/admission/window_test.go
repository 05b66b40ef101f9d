package admission

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestDelayLimitFollowsTheBaselineAndTheTarget(t *testing.T) {
	for _, test := range []struct{ latencyTarget, baseline, expected time.Duration }{
		{20 * ms, ms / 2, 4500 * time.Microsecond},
		{200 * ms, ms / 2, 45 * ms},
		{20 * ms, 5 * ms, 6500 * time.Microsecond},
		{20 * ms, 10 * ms, 13500 * time.Microsecond},
		{20 * ms, 100 * ms, 107100 * time.Microsecond},
	} {
		if actual := (timing{test.latencyTarget}).getDelayLimit(test.baseline, 0.1).Round(time.Microsecond); actual != test.expected {
			t.Errorf("%+v: delay limit = %v", test, actual)
		}
	}
}

// runInShareRounds fills the in-share window for roundCount round trips, whose delay depends on the load.
func runInShareRounds(s *Scheduler, roundCount int, getDelay func(loadBytes int) time.Duration) {
	for range roundCount {
		s.StartRound(s.now)
		proposedAt := s.now
		s.inShare.addOutstanding(int(s.inShare.sizeBytes))
		s.now += getDelay(s.inShare.outstandingBytes)
		s.inShare.recordCommit(s.timing, s.now, proposedAt)
	}
}

func TestInShareWindowAcceptsOnlyADelayThatItDoesNotCause(t *testing.T) {
	s := NewScheduler(Fair, 20*ms)
	runInShareRounds(s, 100, func(loadBytes int) time.Duration { return ms + time.Duration(loadBytes) })
	runInShareRounds(s, 12, func(loadBytes int) time.Duration { return ms + time.Duration(10*loadBytes) })
	if actual := s.inShare.getDelayLimit(s.timing); actual > 11*ms {
		t.Errorf("delay limit after a fall of the bandwidth = %v, expected at most 11ms", actual)
	}
	runInShareRounds(s, 20, func(int) time.Duration { return 30 * ms })
	if actual := s.inShare.getDelayLimit(s.timing); actual <= 30*ms {
		t.Errorf("delay limit on a path of 30ms = %v, expected more", actual)
	}
	runInShareRounds(s, 3000, func(int) time.Duration { return ms })
	if actual := s.inShare.getDelayLimit(s.timing); actual > 11*ms {
		t.Errorf("delay limit after the path has become fast again = %v, expected at most 11ms", actual)
	}
}

func TestOneLateRoundTripCutsLessThanALastingDelay(t *testing.T) {
	s, w := NewScheduler(Fair, 20*ms), NewWindow()
	band := &w.bands[Bulk]
	runRound := func(delay time.Duration) (sizeRatio float64) {
		band.sizeBytes, band.peakBytes = 1<<20, 1<<20
		s.now += delay
		w.recordAcknowledgment(s, s.now, s.now-delay)
		return band.sizeBytes / (1 << 20)
	}
	runRound(ms)
	if first, _, third := runRound(80*ms), runRound(80*ms), runRound(80*ms); first < 0.85 || third > 0.3 {
		t.Errorf("the first and third late round trip kept %.2f and %.2f of the window, expected 0.87 and 0.25", first, third)
	}
}

func TestDelayJustAboveTheLimitFirstHoldsTheOtherBandsAndThenRaisesItLittle(t *testing.T) {
	s := NewScheduler(Fair, 20*ms)
	runInShareRounds(s, 10, func(int) time.Duration { return ms })
	delay := s.inShare.getDelayLimit(s.timing) + ms/4
	getDelay := func(int) time.Duration { return delay }
	runInShareRounds(s, standingRoundCount-1, getDelay)
	sizeBytes := s.inShare.sizeBytes
	if runInShareRounds(s, 1, getDelay); !s.inShare.cut.isActive || s.inShare.sizeBytes != sizeBytes {
		t.Errorf("cut = %+v with a window of %.0f, expected an active cut and %.0f", s.inShare.cut, s.inShare.sizeBytes, sizeBytes)
	}
	runInShareRounds(s, 6, getDelay)
	if actual, expected := s.inShare.getDelayLimit(s.timing), delay+3*ms/4; actual != expected {
		t.Errorf("delay limit = %v, expected %v", actual, expected)
	}
}

func TestProbeOfAMinorityReplicaPausesTheGroup(t *testing.T) {
	g := NewScheduler(Fair, 20*ms).AddGroup(nil, 0)
	for range 3 {
		g.members = append(g.members, Member{Window: NewWindow(), IsVoter: true})
	}
	distant := g.members[2].Window
	distant.bands[Bulk].outstandingBytes = minWindowBytes
	hadRoom := g.hasSpareRoom(Bulk)
	if distant.probeEnd = ms; !hadRoom || g.hasSpareRoom(Bulk) {
		t.Errorf("room before and during the probe = %t and %t, expected true and false", hadRoom, g.hasSpareRoom(Bulk))
	}
}
