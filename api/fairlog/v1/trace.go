package fairlogv1

import (
	"math"
	"time"
)

// ToMicroseconds converts duration to a phase of an AppendTrace, and clamps it to that range.
func ToMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

// ListPhases returns the microseconds of each phase, in their order.
func (t *AppendTrace) ListPhases() [9]uint32 {
	return [...]uint32{t.GetDecodeUs(), t.GetLoopWaitUs(), t.GetCheckUs(), t.GetAdmissionUs(), t.GetReplicationUs(),
		t.GetFollowerFlushUs(), t.GetLeaderFlushUs(), t.GetApplyUs(), t.GetResultUs()}
}

// SumPhases returns the append's time at its leader.
func (t *AppendTrace) SumPhases() (sum time.Duration) {
	for _, microseconds := range t.ListPhases() {
		sum += time.Duration(microseconds) * time.Microsecond
	}
	return sum
}
