package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Configuration is a group's membership, as sorted replica IDs.
type Configuration struct {
	Voters         []uint64
	OutgoingVoters []uint64 // Set in a joint configuration.
	Learners       []uint64
}

// IsVoter reports whether replicaID votes in either half of the configuration.
func (c Configuration) IsVoter(replicaID uint64) bool {
	return slices.Contains(c.Voters, replicaID) || slices.Contains(c.OutgoingVoters, replicaID)
}

// ListMembers returns the sorted IDs of all voters and learners.
func (c Configuration) ListMembers() []uint64 {
	members := slices.Concat(c.Voters, c.OutgoingVoters, c.Learners)
	slices.Sort(members)
	return slices.Compact(members)
}

// HasQuorum reports whether the voters that satisfy accept are a majority of both halves.
func (c Configuration) HasQuorum(accept func(replicaID uint64) bool) bool {
	for _, voters := range [][]uint64{c.Voters, c.OutgoingVoters} {
		acceptedCount := 0
		for _, replicaID := range voters {
			if accept(replicaID) {
				acceptedCount++
			}
		}
		if len(voters) > 0 && 2*acceptedCount <= len(voters) {
			return false
		}
	}
	return true
}

func (c Configuration) encode(buffer []byte) []byte {
	return codec.AppendList(codec.AppendList(codec.AppendList(buffer, c.Voters), c.OutgoingVoters), c.Learners)
}

func decodeConfiguration(reader *codec.Reader) Configuration {
	return Configuration{Voters: reader.ReadList(), OutgoingVoters: reader.ReadList(), Learners: reader.ReadList()}
}

func (c Configuration) convertToRaft() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: c.Voters, VotersOutgoing: c.OutgoingVoters, Learners: c.Learners, AutoLeave: new(false)}
}

// ProposeNextChange proposes one step from the current configuration toward the voters in desired:
// add learners, swap voters by joint consensus once the learners are current, leave the joint
// configuration. context is applied as the entry's payload. It reports whether the step must wait
// for this replica to hand off leadership, because it removes this replica.
func (r *Replica) ProposeNextChange(desired []uint64, context []byte) (needsTransfer bool) {
	r.catchUpRaft()
	current := r.log.configuration
	if r.HasPendingChange() {
		return false
	}
	change := &raftpb.ConfChangeV2{Context: context}
	addChange := func(changeType raftpb.ConfChangeType, replicaID uint64) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(replicaID)})
	}
	members := current.ListMembers()
	absentIndex := slices.IndexFunc(desired, func(id uint64) bool { return !slices.Contains(members, id) })
	obsoleteIndex := slices.IndexFunc(current.Learners, func(id uint64) bool { return !slices.Contains(desired, id) })
	switch {
	case len(current.OutgoingVoters) > 0:
		if !slices.Contains(current.Voters, r.id) {
			return true
		}
	case obsoleteIndex >= 0:
		addChange(raftpb.ConfChangeRemoveNode, current.Learners[obsoleteIndex])
	case absentIndex >= 0:
		addChange(raftpb.ConfChangeAddLearnerNode, desired[absentIndex])
	default:
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		// A group with too few voters does not wait for a learner whose node may never return. A sole voter that leaves
		// stays until two voters can replace it.
		currentIDs := slices.DeleteFunc(slices.Clone(desired), func(id uint64) bool { return !r.IsCurrent(id) })
		keepsVoter := len(current.Voters) == 1 && len(desired) > 1 && len(currentIDs) == 1
		isPartial := keepsVoter || len(current.Voters) < len(desired) && len(currentIDs) >= 2
		for _, replicaID := range members {
			switch {
			case !slices.Contains(desired, replicaID) && !keepsVoter:
				addChange(raftpb.ConfChangeRemoveNode, replicaID)
			case !current.IsVoter(replicaID) && (!isPartial || r.IsCurrent(replicaID)):
				addChange(raftpb.ConfChangeAddNode, replicaID)
			}
		}
		if len(change.Changes) == 0 || !isPartial && !r.canSwitchTo(desired) {
			return false
		}
	}
	r.proposeChange(change)
	return false
}

// ProposeSwap enters a joint configuration in which the current learner learnerID replaces the voter voterID, if a
// majority of the new voters is current. The other learners stay. ProposeNextChange leaves that configuration.
// A sole voter is not swapped, because its successor would commit on one disk too.
func (r *Replica) ProposeSwap(learnerID, voterID uint64, context []byte) {
	r.catchUpRaft()
	current := r.log.configuration
	voters := append(slices.DeleteFunc(slices.Clone(current.Voters), func(id uint64) bool { return id == voterID }), learnerID)
	if r.HasPendingChange() || len(current.OutgoingVoters) > 0 || len(voters) == 1 || !(Configuration{Voters: voters}).HasQuorum(r.IsCurrent) {
		return
	}
	r.proposeChange(&raftpb.ConfChangeV2{
		Context: context, Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &learnerID}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &voterID},
		},
	})
}

func (r *Replica) proposeChange(change *raftpb.ConfChangeV2) {
	if r.getRaft().ProposeConfChange(change) == nil {
		r.processReady()
		r.changeIndex = r.log.getLastIndex()
	}
}

// canSwitchTo reports whether every learner and a majority of desired are current, so that the
// joint configuration commits without waiting for a catch-up.
func (r *Replica) canSwitchTo(desired []uint64) bool {
	for _, learnerID := range r.log.configuration.Learners {
		if !r.IsCurrent(learnerID) {
			return false
		}
	}
	return Configuration{Voters: desired}.HasQuorum(r.IsCurrent)
}

// HasPendingChange reports whether the leader's log may hold an unapplied configuration change.
func (r *Replica) HasPendingChange() bool { return r.log.appliedIndex < r.changeIndex }

func (r *Replica) decodeChange(data []byte) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(data, change); err != nil {
		panic(fmt.Sprintf("group %d: decode configuration change: %v", r.groupID, err))
	}
	return change
}

// applyChange applies an encoded configuration change, and returns its context.
func (r *Replica) applyChange(data []byte) []byte {
	change := r.decodeChange(data)
	node := r.getRaft()
	if node == nil { // During replay.
		node = r.newRawNode()
	}
	state := node.ApplyConfChange(change)
	r.log.configuration = Configuration{Voters: state.Voters, OutgoingVoters: state.VotersOutgoing, Learners: state.Learners}
	if r.IsLeader() {
		r.trackFollowers()
	}
	return change.Context
}
