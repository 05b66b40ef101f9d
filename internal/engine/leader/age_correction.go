package leader

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// CorrectAges adds the time that the elapsed clock has omitted since observedElapsed to the ages of the commits up to that
// value. Both arguments come from a replica's groupstate.ClockObservation, so a delayed report adds less. The clock itself
// does not advance, because later commits would expire early.
func (leadership *Leadership) CorrectAges(observedElapsed, extrapolatedElapsed int64, done func(*fairlogv1.Failure)) {
	c := &leadership.clock
	omittedTime := extrapolatedElapsed - leadership.getElapsed() - c.correctedTime
	if c.origin == 0 || observedElapsed < c.minCorrectableElapsed || omittedTime <= groupstate.MinAgeCorrection {
		done(nil)
		return
	}
	if failure := leadership.CheckCommitting(); failure != nil {
		done(failure)
		return
	}
	leadership.takeReading() // Later leaders must continue from this term's clock, to which omittedTime is relative.
	// This term's earlier corrections can have mapped commits that follow the observation to lower values than observedElapsed.
	correction := groupstate.AgeCorrection{EndElapsed: observedElapsed - c.correctedTime, OmittedTime: omittedTime, ClusterTime: c.clusterTime}
	c.isCurrent, c.correctedTime = false, c.correctedTime+omittedTime
	leadership.AddCommands(groupstate.Batch{}.CorrectAges(correction), done)
}
