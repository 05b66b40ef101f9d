package sim

import "time"

const (
	dayDuration  = 24 * time.Hour
	yearDuration = 365 * dayDuration
)

func (s *simulation) drawClockOffset() time.Duration {
	limit := drawElement(s.random, 2*time.Second, 20*time.Minute, 3*dayDuration, 20*yearDuration)
	return s.drawDuration(-limit, limit)
}

// skewClock sets the wall clock of m wrong, briefly or for the rest of the run.
func (s *simulation) skewClock(m *machine) {
	m.clockOffset = s.drawClockOffset()
	mayLast := s.injector.wrongClock == nil || s.injector.wrongClock == m
	if mayLast && s.drawChance(0.5) {
		s.injector.wrongClock = m
		return
	}
	s.scheduleRepair(func() { m.clockOffset = 0 })
}

// skewAllClocks briefly sets every wall clock to the same wrong time.
func (s *simulation) skewAllClocks(*machine) {
	s.setAllClocks(s.drawClockOffset())
	s.scheduleRepair(func() { s.setAllClocks(0) })
}

// restartWithSkewedClocks leaves no running node that knows the right time.
func (s *simulation) restartWithSkewedClocks(m *machine) {
	s.crashAllNodes()
	s.skewAllClocks(m)
}

func (s *simulation) setAllClocks(offset time.Duration) {
	for _, m := range s.machines {
		m.clockOffset = offset
	}
}

// correctBriefSkews corrects every wall clock but the one that may stay wrong.
func (s *simulation) correctBriefSkews() {
	for _, m := range s.machines {
		if m != s.injector.wrongClock {
			m.clockOffset = 0
		}
	}
}

// skipIdleTime advances the true time and every clock, monotonic ones included. It first ends the brief skews,
// and lets the nodes notice that.
func (s *simulation) skipIdleTime(duration time.Duration) {
	s.correctBriefSkews()
	s.advance(300 * time.Millisecond)
	s.idleTime += duration
}
