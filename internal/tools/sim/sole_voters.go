package sim

import (
	"math"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// soleVoterHistory has the last recovery of each group, after which it commits on one disk until it has a second voter.
type soleVoterHistory map[uint32]*soleVoterPeriod

type soleVoterPeriod struct {
	nodeID uint32
	// attemptIDLimit exceeds the ID of every attempt that may commit on one disk. Without --allow-single-voter, those are the
	// earlier ones, which the survivor can have in its log.
	attemptIDLimit uint64
	// endTime is when the node applied the promotion of a second voter, or 0 before that. The entries that it applies in the
	// same instant were committed before that.
	endTime time.Duration
}

func (m *model) recordRecovery(command *metadatapb.RecoverGroups) {
	attemptIDLimit := uint64(len(m.attempts))
	if command.AllowSingleVoter {
		attemptIDLimit = math.MaxUint64
	}
	for _, group := range command.Groups {
		m.soleVoters[group.Id] = &soleVoterPeriod{nodeID: command.NodeId, attemptIDLimit: attemptIDLimit}
	}
}

// detectPromotion runs when a replica applies an entry of groupID. A sole voter leaves its role through a joint configuration.
func (s *simulation) detectPromotion(groupID uint32) {
	period := s.model.soleVoters[groupID]
	if period == nil || period.endTime != 0 {
		return
	}
	if p := s.getMachine(period.nodeID).process; p.isServing() && p.engine != nil {
		for _, r := range p.getReportAsChecker().Replicas {
			if r.GroupId == groupID && len(r.OutgoingVoters) == 1 && p.metadata.GetGroup(groupID).GetRecovery() == nil {
				period.endTime = s.now
			}
		}
	}
}

func (s *simulation) mayCommitOnOneDisk(groupID uint32, a *attempt) bool {
	period := s.model.soleVoters[groupID]
	return period != nil && (period.endTime == 0 || period.endTime == s.now) &&
		a.syncedNodes&(1<<period.nodeID) != 0 && a.id < period.attemptIDLimit
}
