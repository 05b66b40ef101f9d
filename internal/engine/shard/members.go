package shard

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// reconcileMembers moves the group's configuration one step toward its desired replicas.
func (l *Leadership) reconcileMembers() {
	s, r := l.shard, l.group.Replica
	record := s.metadata.GetGroup(l.group.ID)
	if record == nil || l.transfer != nil || r.HasPendingChange() || l.CheckCommitting() != nil {
		return
	}
	desired, configuration := slices.Sorted(slices.Values(record.DesiredReplicas)), r.GetConfiguration()
	if slices.Equal(configuration.Voters, desired) && len(configuration.Learners)+len(configuration.OutgoingVoters) == 0 {
		if len(record.MemberReplicas) != len(desired) && !l.settling {
			l.settleMembers(desired)
		}
		return
	}
	l.ProposeEntry()
	context := groupstate.Batch(nil).RequireMetadata(s.metadata.GetVersion())
	if r.ProposeNextChange(desired, context) {
		l.requireTransfer()
	} else if learnerID, voterID := l.findEarlySwap(desired); voterID != 0 {
		r.ProposeSwap(learnerID, voterID, context)
	}
}

// findEarlySwap returns a current learner and the leaving voter of its zone, or zeros. That swap need not wait for
// another learner, whose node may be dead.
func (l *Leadership) findEarlySwap(desired []uint64) (learnerID, voterID uint64) {
	r := l.group.Replica
	configuration := r.GetConfiguration()
	getZone := func(replicaID uint64) string {
		return l.shard.metadata.GetNode(metadata.GetNodeID(replicaID)).GetZone()
	}
	for _, learnerID := range configuration.Learners {
		if !r.IsCurrent(learnerID) || !slices.Contains(desired, learnerID) {
			continue
		}
		for _, id := range configuration.Voters {
			if !slices.Contains(desired, id) && getZone(id) == getZone(learnerID) && (voterID == 0 || !r.IsCurrent(id)) {
				voterID = id
			}
		}
		if voterID != 0 {
			return learnerID, voterID
		}
	}
	return 0, 0
}

// settleMembers reports that the voters are the desired ones. It first commits one more entry: only
// an entry stores the commit index, and replicas that do not know that the change has committed
// would still need the outgoing voters if this leader's disk were lost.
func (l *Leadership) settleMembers(voters []uint64) {
	s := l.shard
	l.settling = true
	l.AddCommands(groupstate.Batch{}.RequireMetadata(s.metadata.GetVersion()), func(failure *fairlogv1.Failure) {
		if failure != nil {
			l.settling = false
			return
		}
		report := &metadatapb.SettleGroup{GroupId: l.group.ID, Replicas: voters}
		s.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_SettleGroup{SettleGroup: report}}, func(*fairlogv1.Failure) { l.settling = false })
	})
}
