package metadata

import fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"

// SetDiverged records whether this copy is from a history that the metadata group has lost.
func (s *State) SetDiverged(hasDiverged bool) { s.hasDiverged.Store(hasDiverged) }

// CheckDivergence refuses a request that would be answered from a diverged copy. It takes no lock.
func (s *State) CheckDivergence() *fairlogv1.Failure {
	if !s.hasDiverged.Load() {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the node's metadata is from a history that the cluster has lost: use another node, and refill this one")
}
