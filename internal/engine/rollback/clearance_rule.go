package rollback

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// minorityTimeout is how long a replica for which a majority suffices waits for the other members nevertheless.
const minorityTimeout = 300 * time.Millisecond

// AdvanceReplicas starts the replicas that may start, and extends the continuity mark to those that have caught up.
func (s *Clearance) AdvanceReplicas(now time.Duration) {
	if slices.ContainsFunc(s.members, func(m *member) bool { return m.stage == waiting }) {
		s.assessEarlierReplicas()
	}
	for _, m := range s.members {
		if m.stage == waiting && s.Host.IsMetadataCurrent() && !s.awaitsUpgrade(m) && !s.awaitsFirstBoot(m) {
			s.startIfCleared(now, m)
		}
		if m.stage == catchingUp {
			s.coverIfCaughtUp(m)
		}
	}
}

// awaitsUpgrade keeps the data groups from starting below metadata.MinFormatVersion, so no code in them checks for it.
func (s *Clearance) awaitsUpgrade(m *member) bool {
	return m.groupID != metadata.GroupID && !s.Metadata.HasFormatVersion(metadata.MinFormatVersion)
}

func (s *Clearance) startIfCleared(now time.Duration, m *member) {
	others := s.listOtherMembers(m)
	if s.evaluateObservations(m, others); s.isFirstBoot(m) {
		s.setDiskState(m, Current)
	}
	if m.quorumSince == 0 && s.hasQuorum(m, s.hasReturnedMark) {
		m.quorumSince = max(now, 1)
	}
	hasMajority := m.quorumSince != 0
	hasWaited := hasMajority && now-m.quorumSince >= minorityTimeout
	isSoleMember := len(others) == 0 && m.isSoleVoter() // Nobody can say whether the group has grown since.
	hasAllMarks := hasMajority && len(slices.DeleteFunc(others, s.hasReturnedMark)) == 0
	diskState := s.getDiskState(m)
	switch {
	case diskState == Current && (hasAllMarks || hasWaited && s.hasWitnesses(m)):
		m.reliesOnMark = !s.isNew(m)
	case (diskState != Current || hasWaited) && !isSoleMember && s.hasAllAnswers(m), s.mayBeRecreated(m) && s.isKnownNonvoter(m):
		m.replica.AbstainThrough(m.findHighestTerm())
		m.replica.SetFloor(m.findFloor())
	case hasWaited && s.isOperatorConfirmed(m):
		m.replica.SkipTerms()
	case !diskState.IsOld() && (hasAllMarks || hasWaited) && s.isFounding(m):
	default:
		return
	}
	if s.mayBeRecreated(m) { // The mark can still have the disk state of the deleted replica.
		s.setDiskState(m, RolledBack)
	}
	m.stage = catchingUp
	m.replica.Start()
	s.coverIfCaughtUp(m)
	s.Host.HandleStart(m.groupID)
}

// mayBeRecreated reports whether this node can have deleted the waiting replica m, with its votes and entries, on
// metadata that a recovery has lost. The recovered metadata then lists it again.
func (s *Clearance) mayBeRecreated(m *member) bool {
	return m.stage == waiting && m.replica.GetLastIndex() <= 1 &&
		s.Host.MayBeRecreated(m.groupID) && s.Metadata.GetNode(s.NodeID).GetMayHaveLostAppends()
}

// isKnownNonvoter reports whether every other member has answered, and no log that reaches the floor has m as a voter.
func (s *Clearance) isKnownNonvoter(m *member) bool {
	others := s.listOtherMembers(m)
	_, appliedIndex := m.findNewestVoters()
	hasAllAnswers := len(m.listStaleAnswers(others)) == 0 && len(slices.DeleteFunc(others, m.hasAnswer)) == 0
	return hasAllAnswers && appliedIndex > 1 && m.findFloor().Index >= appliedIndex && !slices.Contains(m.listVoters(), m.replica.GetID())
}

// evaluateObservations changes the disk state of m if another member has witnessed writes that its disk lacks.
func (s *Clearance) evaluateObservations(m *member, others []uint64) {
	for _, replicaID := range others {
		if !s.getObservation(replicaID).ProvesRollback() {
			continue
		}
		if s.getDiskState(m) == Unknown {
			s.setDiskState(m, Disputed)
		}
		failedNodeID := s.findSecondFailedNode(m)
		isWitnessSound := failedNodeID != 0 && failedNodeID != metadata.GetNodeID(replicaID) && !m.answers[replicaID].GetIsRolledBack()
		if s.getDiskState(m) == Disputed && isWitnessSound {
			s.setDiskState(m, RolledBack)
		}
	}
}

// coverIfCaughtUp gives a replica that has reached its floor the disk state Current. The floor is not persisted:
// a node that restarts before that asks again.
func (s *Clearance) coverIfCaughtUp(m *member) {
	if s.getDiskState(m) == Disputed { // A second old disk must not lower the floor.
		s.evaluateObservations(m, s.listOtherMembers(m))
	}
	if s.isOperatorConfirmed(m) {
		m.replica.SetFloor(replica.Position{})
	} else if floor := m.findFloor(); floor.IsBefore(m.replica.GetFloor()) && s.hasAllAnswers(m) {
		m.replica.SetFloor(floor) // The earlier floor was uncommitted, and has been truncated or lost.
	}
	if m.replica.IsBelowFloor() {
		return
	}
	m.replica.SetFloor(replica.Position{})
	m.stage, m.answers = syncing, nil
	cover := func() {
		if m.stage = cleared; s.findMember(m.groupID) == m {
			s.setDiskState(m, Current)
		}
	}
	if s.getDiskState(m) == Current {
		cover()
	} else {
		s.Witnesses.DismissEarlierBoots()
		s.Host.WaitUntilDurable(cover)
	}
}

// isOperatorConfirmed reports whether the operator's statement lets m start beside a majority. That never holds for an old
// disk: its history would fork with the IDs, log epochs and metadata versions of the lost one.
func (s *Clearance) isOperatorConfirmed(m *member) bool {
	switch diskState := s.getDiskState(m); {
	case diskState.IsOld():
		return false
	case s.acceptsDataLoss && diskState == Current:
		return true
	default:
		return s.isDiskConfirmed && len(s.listMissingFounders(m)) == 0 && !s.mayHaveOriginal(m)
	}
}

// mayHaveOriginal reports whether m must be answered by every voter, so that each can refute the mark of the
// directory from which this one was copied.
func (s *Clearance) mayHaveOriginal(m *member) bool {
	return s.MarkLocation.IsMoved && m.stage == waiting && s.getDiskState(m) != Current && len(s.listOtherMembers(m)) > 0
}

// isNew reports whether the replica's ID was allocated during this boot, or isFirstBoot, so that no copy of the disk can have used it.
func (s *Clearance) isNew(m *member) bool {
	return s.firstNewReplicaID != 0 && m.replica.GetID() >= s.firstNewReplicaID || s.isFirstBoot(m)
}

// hasWitnesses reports whether the returned marks would show the use of a copy of this disk on another machine.
// That copy needed the answers of the voters that this disk knows, and not those of members that joined later.
//
// A replica that knows no election can have been new to the copy. The copy therefore starts a new replica beside a
// majority only after an earlier one, and the original only if all its earlier ones have witnesses.
func (s *Clearance) hasWitnesses(m *member) bool {
	switch {
	case s.isNew(m):
		return s.mayStartNewReplicas || m.isSoleVoter()
	case m.knowsVoters():
		return m.replica.GetConfiguration().HasQuorum(s.hasReturnedMark)
	default:
		return s.haveEarlierReplicasWitnesses
	}
}

func (m *member) knowsVoters() bool {
	return m.replica.GetTerm() > 1 && len(m.replica.GetConfiguration().Voters) > 0
}

// assessEarlierReplicas describes the replicas from before this boot that know their voters.
func (s *Clearance) assessEarlierReplicas() {
	var earlierCount, startedCount, witnessedCount int
	for _, m := range s.members {
		if s.isNew(m) || !m.knowsVoters() {
			continue
		}
		if earlierCount++; m.stage != waiting {
			startedCount++
		}
		if m.stage != waiting || s.hasWitnesses(m) {
			witnessedCount++
		}
	}
	s.mayStartNewReplicas = earlierCount == 0 || startedCount > 0
	s.haveEarlierReplicasWitnesses = earlierCount > 0 && witnessedCount == earlierCount
}

// hasAllAnswers reports whether the answers bound every vote and acknowledgment that m can have forgotten.
func (s *Clearance) hasAllAnswers(m *member) bool {
	// An entry that only failed disks have committed is in no answer.
	haveTwoFailed := s.getDiskState(m) == RolledBack && s.findSecondFailedNode(m) != 0 && s.mayBeVoter(m)
	hasSoleVoterFailed := s.countsAsOld(m) && m.isSoleVoter()
	hasLostVoter := s.findLostVoterNode(m) != 0 || s.votesWithUnlistedReplica(m)
	return len(s.listMissingAnswers(m)) == 0 && !haveTwoFailed && !hasSoleVoterFailed && !hasLostVoter
}

// votesWithUnlistedReplica reports whether the newest voters include m and a replica that a recovery of the metadata has
// lost. Its node deletes such a replica, with what the two have committed.
func (s *Clearance) votesWithUnlistedReplica(m *member) bool {
	voters, members := m.listVoters(), s.Metadata.GetGroup(m.groupID).GetMemberReplicas()
	return slices.Contains(voters, m.replica.GetID()) && slices.ContainsFunc(voters, func(replicaID uint64) bool {
		return !slices.Contains(members, replicaID) && s.Metadata.PrecedesMetadataRecovery(replicaID)
	})
}

// mayBeVoter reports whether m can have been part of a quorum. If it is in no known configuration, its promotion
// needed a voter that would have answered with it, unless that voter has been deleted.
func (s *Clearance) mayBeVoter(m *member) bool {
	members := s.Metadata.GetGroup(m.groupID).GetMemberReplicas()
	return slices.ContainsFunc(m.listVoters(), func(replicaID uint64) bool {
		return replicaID == m.replica.GetID() || !slices.Contains(members, replicaID)
	})
}

// findLostVoterNode returns another node whose lost voter can have been a quorum with m, or 0. What the two have
// committed is in no answer, so it is lost if the disk of m is an old copy.
func (s *Clearance) findLostVoterNode(m *member) uint32 {
	for _, replicaID := range m.listVoters() {
		if nodeID := metadata.GetNodeID(replicaID); nodeID != s.NodeID && s.isLost(replicaID) && s.mayBeVoter(m) {
			return nodeID
		}
	}
	return 0
}

// listMissingAnswers returns the replicas that must answer and have not or, once all have, those that must answer again.
func (s *Clearance) listMissingAnswers(m *member) []uint64 {
	voters, members := m.listVoters(), s.Metadata.GetGroup(m.groupID).GetMemberReplicas()
	hasLeft := func(replicaID uint64) bool {
		return !slices.Contains(members, replicaID) && slices.ContainsFunc(members, func(id uint64) bool { return id > replicaID })
	}
	// Only the members know the successor of a configuration that is empty, that m could change alone, or whose
	// voters have been deleted.
	if len(voters) == 0 || m.isSoleVoter() || slices.ContainsFunc(voters, hasLeft) {
		voters = append(slices.DeleteFunc(voters, hasLeft), members...)
	} else if slices.ContainsFunc(voters, s.isLost) {
		// A lost voter can still have been running, so it and m can have promoted any member.
		voters = append(voters, slices.DeleteFunc(slices.Clone(members), s.awaitsRegistration)...)
	}
	voters = slices.DeleteFunc(voters, func(replicaID uint64) bool { return replicaID == m.replica.GetID() || s.isLost(replicaID) })
	if silentIDs := slices.DeleteFunc(slices.Clone(voters), m.hasAnswer); len(silentIDs) > 0 {
		return silentIDs
	}
	// An old disk must know whether a second one is old.
	isDecided := func(replicaID uint64) bool { return !m.answers[replicaID].GetAwaitsObservation() }
	if undecidedIDs := slices.DeleteFunc(slices.Clone(voters), isDecided); len(undecidedIDs) > 0 && s.getDiskState(m).IsOld() {
		return undecidedIDs
	}
	return m.listStaleAnswers(voters)
}

// findSecondFailedNode returns another node whose voter is lost or old, or 0.
func (s *Clearance) findSecondFailedNode(m *member) uint32 {
	voters := m.listVoters()
	for _, replicaID := range s.Metadata.GetGroup(m.groupID).GetMemberReplicas() {
		hasFailed := s.isLost(replicaID) || m.answers[replicaID].GetIsRolledBack()
		if nodeID := metadata.GetNodeID(replicaID); hasFailed && nodeID != s.NodeID && slices.Contains(voters, replicaID) {
			return nodeID
		}
	}
	return 0
}

// isLost reports whether the metadata has given up the disk that held a replica.
func (s *Clearance) isLost(replicaID uint64) bool {
	return metadata.IsReplicaLost(s.Metadata.GetNode(metadata.GetNodeID(replicaID)), replicaID)
}

// awaitsRegistration reports whether a replica's node runs and knows of no registered disk of its own. Such a node
// cannot answer, and its registration needs the metadata group.
func (s *Clearance) awaitsRegistration(replicaID uint64) bool {
	nodeID := metadata.GetNodeID(replicaID)
	diskID := s.Metadata.GetNode(nodeID).GetDiskId()
	isUnregistered, isRunning := diskID == 0 || diskID == metadata.LostDiskID, s.getObservation(replicaID).DiskID != 0
	return isUnregistered && isRunning && s.Host.GetPeerMetadataVersion(nodeID) <= s.Metadata.GetVersion()
}

// listOtherMembers returns the group's other replicas that are not lost.
func (s *Clearance) listOtherMembers(m *member) []uint64 {
	return slices.DeleteFunc(slices.Clone(s.Metadata.GetGroup(m.groupID).GetMemberReplicas()), func(replicaID uint64) bool {
		return replicaID == m.replica.GetID() || s.isLost(replicaID)
	})
}

func (s *Clearance) getObservation(replicaID uint64) PeerObservation {
	return s.Witnesses.GetObservation(metadata.GetNodeID(replicaID))
}

// hasReturnedMark reports whether the disk that holds replicaID has returned its mark of this node. A node with
// a new disk has forgotten what it witnessed.
func (s *Clearance) hasReturnedMark(replicaID uint64) bool {
	nodeID, diskID := metadata.GetNodeID(replicaID), s.getObservation(replicaID).DiskID
	owner := s.Metadata.GetNode(nodeID)
	return nodeID == s.NodeID || diskID != 0 && diskID == owner.GetDiskId() && replicaID >= owner.GetFirstReplicaId()
}

// hasQuorum accepts a majority of the desired replicas too, because the applied voters can be gone. An empty replica
// also accepts the sole voter that a recovery has rebuilt outside those.
func (s *Clearance) hasQuorum(m *member, accept func(replicaID uint64) bool) bool {
	desired := replica.Configuration{Voters: s.Metadata.GetGroup(m.groupID).GetDesiredReplicas()}
	applied := m.replica.GetConfiguration()
	if newest, _ := m.findNewestVoters(); len(applied.Voters) == 0 && len(newest) == 1 {
		applied.Voters = newest
	}
	return desired.HasQuorum(accept) || len(applied.Voters) > 0 && applied.HasQuorum(accept)
}
