package rollback

import (
	"maps"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// answer is what another replica has said in reply to the latest question of this boot that it has answered.
type answer struct {
	*peerpb.ReplicaState
	questionNumber uint64
	// firstReceivedNumber is the number of the last question that had been sent when the replica's first answer arrived.
	firstReceivedNumber uint64
}

// sendQuestions asks all members, since any of them can have the newest configuration. A replica that is
// catching up without a leader asks too, because its floor may have to be lowered.
func (s *Clearance) sendQuestions() {
	groupIDsByNode := map[uint32][]uint32{}
	for _, m := range s.members {
		mayHaveSoleVoter := m.stage == waiting && m.quorumSince == 0 && len(m.replica.GetConfiguration().Voters) == 0 // See hasQuorum.
		needsNoAnswer := s.getDiskState(m) == Current && !s.isUnfounded(m) && !mayHaveSoleVoter &&
			(m.stage != waiting || m.quorumSince == 0 || s.hasWitnesses(m))
		if m.stage > catchingUp || m.replica.GetLeaderID() != 0 || needsNoAnswer {
			continue
		}
		others := s.listOtherMembers(m)
		maps.DeleteFunc(m.answers, func(replicaID uint64, _ answer) bool { return !slices.Contains(others, replicaID) })
		for _, replicaID := range others {
			if nodeID := metadata.GetNodeID(replicaID); s.hasReturnedMark(replicaID) {
				groupIDsByNode[nodeID] = append(groupIDsByNode[nodeID], m.groupID)
			}
		}
	}
	s.questionNumber++
	for _, nodeID := range slices.Sorted(maps.Keys(groupIDsByNode)) {
		question := &peerpb.ClearanceQuestion{BootId: s.Witnesses.GetOwnMark().BootID, GroupIds: groupIDsByNode[nodeID], Number: s.questionNumber}
		s.Host.SendEnvelope(nodeID, &peerpb.Envelope{ClearanceQuestion: question})
	}
}

// HandleQuestion answers a boot that has been admitted, so that no message of an earlier one is accepted after the
// answer. Replicas that wait answer too.
func (s *Clearance) HandleQuestion(nodeID uint32, question *peerpb.ClearanceQuestion) {
	if s.isAnswering[nodeID] || !s.Witnesses.IsAdmitted(nodeID, question.BootId) {
		return
	}
	answer := &peerpb.ClearanceAnswer{BootId: question.BootId, QuestionNumber: question.Number}
	for _, groupID := range question.GroupIds {
		if m := s.findMember(groupID); m != nil {
			r, last := m.replica, m.replica.GetLastPosition()
			answer.Replicas = append(answer.Replicas, &peerpb.ReplicaState{
				GroupId: groupID, ReplicaId: r.GetID(), Term: r.GetTerm(), LastTerm: last.Term, LastIndex: last.Index,
				AppliedIndex: r.GetAppliedIndex(), Voters: r.ListVoters(), PendingVoters: r.ListPendingVoters(),
				IsRolledBack: s.countsAsOld(m), AwaitsObservation: s.awaitsObservation(m),
			})
		}
	}
	s.isAnswering[nodeID] = true
	s.Host.WaitUntilDurable(func() {
		delete(s.isAnswering, nodeID)
		s.Host.SendEnvelope(nodeID, &peerpb.Envelope{ClearanceAnswer: answer})
	})
}

// awaitsObservation reports whether the mark of a voter can still change the disk state of m from Unknown to old.
func (s *Clearance) awaitsObservation(m *member) bool {
	voters := m.listVoters()
	return m.stage == waiting && s.getDiskState(m) == Unknown &&
		slices.ContainsFunc(s.listOtherMembers(m), func(replicaID uint64) bool {
			return slices.Contains(voters, replicaID) && (!s.hasReturnedMark(replicaID) || s.getObservation(replicaID).ProvesRollback())
		})
}

// HandleAnswer records an answer to a question of this boot.
func (s *Clearance) HandleAnswer(now time.Duration, received *peerpb.ClearanceAnswer) {
	if received.BootId != s.Witnesses.GetOwnMark().BootID {
		return
	}
	questionNumber := received.QuestionNumber
	for _, state := range received.Replicas {
		m := s.findMember(state.GroupId)
		if m == nil || m.stage > catchingUp {
			continue
		}
		if previous, exists := m.answers[state.ReplicaId]; !exists {
			m.answers[state.ReplicaId] = answer{state, questionNumber, s.questionNumber}
		} else if questionNumber >= previous.questionNumber {
			m.answers[state.ReplicaId] = answer{state, questionNumber, previous.firstReceivedNumber}
		}
	}
	s.AdvanceReplicas(now)
}

func (m *member) hasAnswer(replicaID uint64) bool { return m.answers[replicaID].ReplicaState != nil }

// listStaleAnswers returns those of replicaIDs whose answer is to a question from before the first answer of another one.
//
// A leader can commit an entry with the acknowledgment of an earlier boot of m, before the entry is on its own disk.
// If the leader's boot survives until its first answer, the entry is in that answer. Otherwise that boot has committed
// all that it ever will, and the entry is in every later answer of the voter that completed the quorum.
func (m *member) listStaleAnswers(replicaIDs []uint64) (staleIDs []uint64) {
	for _, replicaID := range replicaIDs {
		if slices.ContainsFunc(replicaIDs, func(otherID uint64) bool {
			return otherID != replicaID && m.answers[replicaID].questionNumber <= m.answers[otherID].firstReceivedNumber
		}) {
			staleIDs = append(staleIDs, replicaID)
		}
	}
	return staleIDs
}

func (m *member) findHighestTerm() (term uint64) {
	for _, answer := range m.answers {
		term = max(term, answer.Term)
	}
	return term
}

// findFloor returns the highest log position of a voter. A learner's can be uncommitted, and no leader could reach it.
func (m *member) findFloor() (floor replica.Position) {
	voters, _ := m.findNewestVoters()
	if m.isSoleVoter() { // Nobody else need know that it has committed a promotion.
		voters = m.listVoters()
	}
	for _, replicaID := range voters {
		answer := m.answers[replicaID]
		if last := (replica.Position{Term: answer.GetLastTerm(), Index: answer.GetLastIndex()}); floor.IsBefore(last) {
			floor = last
		}
	}
	return floor
}

// findNewestVoters returns the voters at the highest applied index that m has heard of.
func (m *member) findNewestVoters() (voters []uint64, appliedIndex uint64) {
	voters, appliedIndex = m.replica.ListVoters(), m.replica.GetAppliedIndex()
	for _, answer := range m.answers {
		if answer.AppliedIndex > appliedIndex {
			voters, appliedIndex = answer.Voters, answer.AppliedIndex
		}
	}
	return voters, appliedIndex
}

// isSoleVoter reports whether m is the only one of the newest voters.
func (m *member) isSoleVoter() bool {
	voters, _ := m.findNewestVoters()
	return len(voters) == 1 && voters[0] == m.replica.GetID()
}

// listVoters returns, sorted, the newest voters and the pending voters of every log that continues beyond them.
func (m *member) listVoters() []uint64 {
	newest, appliedIndex := m.findNewestVoters()
	voters := slices.Clone(newest)
	if m.replica.GetLastIndex() > appliedIndex {
		voters = append(voters, m.replica.ListPendingVoters()...)
	}
	for _, answer := range m.answers {
		if answer.LastIndex > appliedIndex {
			voters = append(voters, answer.PendingVoters...)
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}
