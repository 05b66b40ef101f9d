package rollback

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// ClearanceHost connects a Clearance to its node.
type ClearanceHost interface {
	// SendEnvelope sends a question or an answer, which may be lost.
	SendEnvelope(nodeID uint32, envelope *peerpb.Envelope)
	// GetPeerMetadataVersion returns the metadata version in a node's last status.
	GetPeerMetadataVersion(nodeID uint32) uint64
	// IsMetadataCurrent reports whether the metadata is at least as new as the set of replicas on disk.
	IsMetadataCurrent() bool
	// SyncMetadata calls done with nil once the metadata includes all that was committed before the call.
	SyncMetadata(done func(*fairlogv1.Failure))
	// ProposeMetadata calls done with the result of command.
	ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure))
	// WaitUntilDurable calls done once the witnessed marks and the replicas' writes so far are durable,
	// and the continuity mark covers them.
	WaitUntilDurable(done func())
	// MayBeRecreated reports whether a group's replica was created after a recovery of the metadata that its ID precedes.
	MayBeRecreated(groupID uint32) bool
	// HandleStart follows the start of a group's replica.
	HandleStart(groupID uint32)
}

// Witnesses is the part of WitnessExchange that a Clearance uses.
type Witnesses interface {
	GetOwnMark() WitnessMark
	GetObservation(nodeID uint32) PeerObservation
	IsAdmitted(nodeID uint32, bootID uint64) bool
	DismissEarlierBoots()
}

// ClearanceConfig holds what a Clearance is built from.
type ClearanceConfig struct {
	NodeID       uint32
	Host         ClearanceHost
	Witnesses    Witnesses
	Mark         *ContinuityMark
	MarkLocation MarkLocation
	Metadata     *metadata.State
	Logger       *slog.Logger
	// AssumeNoRollback has the effect of ConfirmDisk at every boot.
	AssumeNoRollback bool
	// LacksSeeds is set if --join has the address of no other node.
	LacksSeeds bool
}

// Clearance starts the replicas of one node, and answers the questions of other nodes about them.
type Clearance struct {
	ClearanceConfig
	members []*member

	isDiskConfirmed      bool
	acceptsDataLoss      bool
	isSyncingMetadata    bool
	isRecordingFirstBoot bool
	firstBootFailure     *fairlogv1.Failure // Of the last proposal of recordFirstBoot.
	firstNewReplicaID    uint64             // The replica IDs from this one on were allocated during this boot. 0 if unknown.
	questionNumber       uint64             // Of the last questions.
	isAnswering          map[uint32]bool    // By the ID of the node that asked.
	nextLogTime          time.Duration      // 0 while there is no problem.

	// lostMarks has the last refutation by each node. It stays in the observation when that node's disk is replaced,
	// but says nothing about the replicas that were allocated after it.
	lostMarks map[uint32]WitnessMark
	// lostMarksBeforeSync has those that preceded the last successful call of SyncMetadata.
	lostMarksBeforeSync []WitnessMark

	mayStartNewReplicas, haveEarlierReplicasWitnesses bool // See hasWitnesses.
}

// member is one replica of this node.
type member struct {
	groupID uint32
	replica *replica.Replica
	stage   stage
	// answers is indexed by replica ID. All follow the admission of this boot.
	answers     map[uint64]answer
	quorumSince time.Duration // Since when a majority has returned its marks; 0 before.
	// reliesOnMark is set if the replica has started on the strength of an earlier boot's continuity mark.
	reliesOnMark bool
	// isDoubted is set if the operator has said that the disk may be old. That is no evidence, so the mark does not
	// keep it, and a confirmation revokes it.
	isDoubted bool
}

type stage int

const (
	waiting    stage = iota // The replica has not started.
	catchingUp              // Its log ends before its floor.
	syncing                 // Its log and term are becoming durable.
	cleared                 // The continuity mark covers it.
)

// NewClearance returns a Clearance without replicas.
func NewClearance(config ClearanceConfig) *Clearance {
	return &Clearance{ClearanceConfig: config, isDiskConfirmed: config.AssumeNoRollback, isAnswering: map[uint32]bool{}, lostMarks: map[uint32]WitnessMark{}}
}

// AddReplica adds a replica that has not started.
func (s *Clearance) AddReplica(groupID uint32, r *replica.Replica) {
	s.members = append(s.members, &member{groupID: groupID, replica: r, answers: map[uint64]answer{}})
}

// ReplaceReplica follows replica.Replica.Rehost.
func (s *Clearance) ReplaceReplica(groupID uint32, r *replica.Replica) {
	s.findMember(groupID).replica = r
}

// RemoveReplica removes the replica of a group.
func (s *Clearance) RemoveReplica(groupID uint32) {
	s.members = slices.DeleteFunc(s.members, func(m *member) bool { return m.groupID == groupID })
}

func (s *Clearance) findMember(groupID uint32) *member {
	if index := slices.IndexFunc(s.members, func(m *member) bool { return m.groupID == groupID }); index >= 0 {
		return s.members[index]
	}
	return nil
}

// AreAllCleared reports whether the continuity mark covers every replica.
func (s *Clearance) AreAllCleared() bool {
	return !slices.ContainsFunc(s.members, func(m *member) bool { return m.stage != cleared })
}

// Tick advances the replicas, and repeats the open questions.
func (s *Clearance) Tick(now time.Duration) {
	s.coverNewReplicas()
	s.recordFirstBoot()
	s.AdvanceReplicas(now)
	s.sendQuestions()
	s.logProblems(now)
}

// coverNewReplicas finds the replica IDs that are still to be allocated. No lost state of this disk can have had them.
func (s *Clearance) coverNewReplicas() {
	if s.isSyncingMetadata || s.CoversNewReplicas() {
		return
	}
	s.isSyncingMetadata = true
	lostMarks := slices.Collect(maps.Values(s.lostMarks))
	s.Host.SyncMetadata(func(failure *fairlogv1.Failure) {
		if s.isSyncingMetadata = false; failure != nil {
			return
		}
		var lastReplicaID uint64
		for _, group := range s.Metadata.GetGroups() {
			lastReplicaID = max(lastReplicaID, slices.Max(group.MemberReplicas))
		}
		s.setFirstNewReplica(lastReplicaID + 1)
		s.lostMarksBeforeSync = lostMarks
	})
}

// CoversNewReplicas reports whether a majority suffices for the replicas that are allocated from now on.
func (s *Clearance) CoversNewReplicas() bool {
	return s.firstNewReplicaID != 0 && s.Mark.CoversNewReplicas()
}

func (s *Clearance) setFirstNewReplica(replicaID uint64) {
	if s.firstNewReplicaID = cmp.Or(s.firstNewReplicaID, replicaID); !s.Mark.CoversNewReplicas() {
		s.Mark.CoverNewReplicas(replicaID)
	}
}

// HandleRecovery follows a recovery of the metadata group by this node, which had no quorum for coverNewReplicas.
func (s *Clearance) HandleRecovery() {
	s.setFirstNewReplica(s.Metadata.GetGroup(metadata.GroupID).GetRecovery().GetReplicaId())
}

// HandleObservation follows a change of a peer's observation. If that refutes the continuity mark on which a replica has
// started, the error wraps ErrSuperseded. The node must then stop, and its next boot asks every voter.
func (s *Clearance) HandleObservation(now time.Duration, nodeID uint32) error {
	if observation := s.Witnesses.GetObservation(nodeID); observation.ProvesRollback() && observation.LostMark != s.lostMarks[nodeID] {
		s.lostMarks[nodeID] = observation.LostMark
		s.Logger.Error("the data directory is an old copy, or has lost synced writes",
			"witness", nodeID, "boot", observation.LostMark.BootNumber, "position", observation.LostMark.Position)
		if !s.precedesNewReplicas(observation.LostMark) {
			s.revokeMark()
		}
		if slices.ContainsFunc(s.members, func(m *member) bool { return m.reliesOnMark }) {
			return fmt.Errorf("%w: node %d has witnessed its boot %d", ErrSuperseded, nodeID, observation.LostMark.BootNumber)
		}
	}
	s.AdvanceReplicas(now)
	return nil
}

// precedesNewReplicas reports whether the boot of lostMark had reached its position before the replicas that the mark
// covers were allocated. A vote or acknowledgment of one of them would have taken a later position to its witness.
func (s *Clearance) precedesNewReplicas(lostMark WitnessMark) bool {
	return slices.ContainsFunc(s.lostMarksBeforeSync, func(known WitnessMark) bool {
		return known.BootID == lostMark.BootID && known.Position >= lostMark.Position
	})
}

// revokeMark ends the trust in the replicas that have not been cleared by the answers of their groups.
func (s *Clearance) revokeMark() {
	s.Mark.ForgetOrigin()
	for _, m := range s.members {
		if (m.stage == waiting || m.reliesOnMark) && s.getDiskState(m) == Current {
			s.setDiskState(m, Unknown)
		}
	}
}

// DissolveReplica removes the replica of a group that this node rebuilds. If the disk was not known to be current, the
// recovery has given up what its earlier boots wrote, so a returning witness of those proves nothing.
func (s *Clearance) DissolveReplica(groupID uint32) {
	if m := s.findMember(groupID); m != nil && s.getDiskState(m) != Current {
		s.Witnesses.DismissEarlierBoots()
	}
	s.RemoveReplica(groupID)
}

// IsRolledBack reports whether the replica of a group has lost writes, and has not caught up.
func (s *Clearance) IsRolledBack(groupID uint32) bool {
	m := s.findMember(groupID)
	return m != nil && m.stage <= catchingUp && s.countsAsOld(m)
}

// HasOldDisk is IsRolledBack until the replica's catch-up is durable.
func (s *Clearance) HasOldDisk(groupID uint32) bool {
	m := s.findMember(groupID)
	return m != nil && s.countsAsOld(m)
}

// countsAsOld reports whether there is evidence that m has lost writes, or the operator assumes it.
func (s *Clearance) countsAsOld(m *member) bool {
	diskState := s.getDiskState(m)
	return diskState.IsOld() || diskState == Unknown && m.isDoubted
}

// ConfirmDisk records the operator's statement that this boot's disk is not an old copy, and fails if it is known to
// be one. With acceptsDataLoss, the statement is that it may be one: the waiting replicas then count as rolled back,
// so that a recovery can replace them. That includes those that know of no election, which a lost state may have held.
// It returns the groups whose replicas were waiting.
func (s *Clearance) ConfirmDisk(now time.Duration, acceptsDataLoss bool) (groupIDs []uint32, _ *fairlogv1.Failure) {
	isRolledBack := func(m *member) bool { return s.getDiskState(m).IsOld() }
	if !acceptsDataLoss && slices.ContainsFunc(s.members, isRolledBack) {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"the disk of node %d is an old copy: start the other nodes of its groups, or add --accept-data-loss", s.NodeID)
	}
	if !acceptsDataLoss && slices.ContainsFunc(s.members, s.mayHaveOriginal) {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the data directory of node %d may have moved from another machine, "+
			"where its original could still vote: start the other nodes of its groups, or see 'fairlog status'", s.NodeID)
	}
	if acceptsDataLoss { // The latest statement holds.
		s.isDiskConfirmed = false
	}
	for _, m := range s.members {
		if kind, _ := s.describeWait(m); kind == KindUnconfirmed || kind == KindRolledBack {
			groupIDs = append(groupIDs, m.groupID)
			m.isDoubted = acceptsDataLoss && !s.isOperatorConfirmed(m)
		}
	}
	slices.Sort(groupIDs)
	s.Logger.Warn("an operator has confirmed the disk", "accept_data_loss", acceptsDataLoss, "groups", groupIDs)
	s.isDiskConfirmed, s.acceptsDataLoss = s.isDiskConfirmed || !acceptsDataLoss, s.acceptsDataLoss || acceptsDataLoss
	s.AdvanceReplicas(now)
	return groupIDs, nil
}

// ConfirmMovedDisk is ConfirmDisk without data loss, with the further statement that no earlier mark of the directory remains.
func (s *Clearance) ConfirmMovedDisk(now time.Duration) ([]uint32, *fairlogv1.Failure) {
	wasMoved := s.MarkLocation.IsMoved
	s.MarkLocation.IsMoved = false
	groupIDs, failure := s.ConfirmDisk(now, false)
	s.MarkLocation.IsMoved = wasMoved && failure != nil
	return groupIDs, failure
}

func (s *Clearance) getDiskState(m *member) DiskState {
	if s.mayBeRecreated(m) {
		return RolledBack
	}
	return s.Mark.GetDiskState(m.groupID, m.replica.GetID())
}

func (s *Clearance) setDiskState(m *member, diskState DiskState) {
	s.Mark.SetDiskState(m.groupID, m.replica.GetID(), diskState)
}
