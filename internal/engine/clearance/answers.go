package clearance

import (
	"maps"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/continuity"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// sendQuestions asks all members, since any of them can have the newest configuration. A replica that is
// catching up without a leader asks too, because its floor may have to be lowered.
func (s *Set) sendQuestions() {
	groupIDsByNode := map[uint32][]uint32{}
	for _, m := range s.members {
		if m.stage > catchingUp || m.replica.GetLeaderID() != 0 || s.getVerdict(m) == continuity.Current {
			continue
		}
		others := s.listOtherMembers(m)
		maps.DeleteFunc(m.answers, func(replicaID uint64, _ *peerpb.ReplicaState) bool { return !slices.Contains(others, replicaID) })
		for _, replicaID := range others {
			if nodeID := metadata.GetNodeID(replicaID); s.hasReturnedMark(replicaID) && !s.getTestimony(replicaID).IsLegacy {
				groupIDsByNode[nodeID] = append(groupIDsByNode[nodeID], m.groupID)
			}
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(groupIDsByNode)) {
		question := &peerpb.ClearanceQuestion{BootId: s.Witnesses.GetOwnMark().BootID, GroupIds: groupIDsByNode[nodeID]}
		s.Host.SendEnvelope(nodeID, &peerpb.Envelope{ClearanceQuestion: question})
	}
}

// HandleQuestion answers a boot that has been admitted, so that no message of an earlier one is accepted after the
// answer. Replicas that wait answer too.
func (s *Set) HandleQuestion(nodeID uint32, question *peerpb.ClearanceQuestion) {
	if s.isAnswering[nodeID] || !s.Witnesses.IsAdmitted(nodeID, question.BootId) {
		return
	}
	answer := &peerpb.ClearanceAnswer{BootId: question.BootId}
	for _, groupID := range question.GroupIds {
		if m := s.findMember(groupID); m != nil {
			r, last := m.replica, m.replica.GetLastPosition()
			answer.Replicas = append(answer.Replicas, &peerpb.ReplicaState{
				GroupId: groupID, ReplicaId: r.GetID(), Term: r.GetTerm(), LastTerm: last.Term, LastIndex: last.Index,
				AppliedIndex: r.GetAppliedIndex(), Voters: r.ListPossibleVoters(),
				IsRolledBack: s.getVerdict(m).IsOld(),
			})
		}
	}
	s.isAnswering[nodeID] = true
	s.Host.WaitUntilDurable(func() {
		delete(s.isAnswering, nodeID)
		s.Host.SendEnvelope(nodeID, &peerpb.Envelope{ClearanceAnswer: answer})
	})
}

// HandleAnswer records an answer to a question of this boot.
func (s *Set) HandleAnswer(now time.Duration, answer *peerpb.ClearanceAnswer) {
	if answer.BootId != s.Witnesses.GetOwnMark().BootID {
		return
	}
	for _, state := range answer.Replicas {
		if m := s.findMember(state.GroupId); m != nil && m.stage <= catchingUp {
			m.answers[state.ReplicaId] = state
		}
	}
	s.AdvanceReplicas(now)
}

func (m *member) findHighestTerm() (term uint64) {
	for _, answer := range m.answers {
		term = max(term, answer.Term)
	}
	return term
}

func (m *member) findHighestPosition() (highest replica.Position) {
	for _, answer := range m.answers {
		if last := (replica.Position{Term: answer.LastTerm, Index: answer.LastIndex}); highest.IsBefore(last) {
			highest = last
		}
	}
	return highest
}

// listVoters returns the sorted voters of the newest applied configuration that m has heard of, and the possible
// voters of every log that continues beyond it.
func (m *member) listVoters() []uint64 {
	appliedIndex := m.replica.GetAppliedIndex()
	for _, answer := range m.answers {
		appliedIndex = max(appliedIndex, answer.AppliedIndex)
	}
	var voters []uint64
	if m.replica.GetLastIndex() >= appliedIndex {
		voters = m.replica.ListPossibleVoters()
	}
	for _, answer := range m.answers {
		if answer.LastIndex >= appliedIndex {
			voters = append(voters, answer.Voters...)
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}
