package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	maxBackupCount = 4 // Of one machine.
	// confirmationPeriod is how often the operator looks for nodes that wait for a lost disk.
	confirmationPeriod = 3 * time.Second
	// rollbackOnlyChance is the fraction of runs without other faults, which rarely let a losing schedule complete.
	rollbackOnlyChance = 0.2
	firstProposedIndex = 2 // Index 1 is a group's initial configuration.
)

func (s *simulation) listRollbackFaults() []fault {
	return []fault{
		{"backup and later restore", 6, s.scheduleRollback},
		{"restore of any backup", 3, s.restoreAnyBackup},
		{"membership change with a restore", 3, s.rollBackDuringMembershipChange},
		{"tenant move with a restore", 3, s.rollBackDuringMove},
		{"restore with entries in flight", 3, s.rollBackWithEntriesInFlight},
		{"repeated restarts", 2, alwaysPossible(s.restartRepeatedly)},
		{"confirmed disk", 1, s.confirmOrDoubtDisk},
	}
}

// backup is an earlier content of a machine's disk. Nothing in it shows that it is a copy.
type backup struct {
	memory     *vfs.Memory
	diskID     uint64
	attemptIDs []uint64 // Unsynced in the original, and durable in the copy.
}

func (m *machine) takeBackup() *backup {
	return &backup{
		memory: m.disk.memory.Clone(), diskID: m.diskID,
		attemptIDs: slices.Concat(slices.Collect(maps.Values(m.disk.unsyncedAttempts))...),
	}
}

// keepBackup adds a backup to those that restoreAnyBackup draws from, and returns it. It returns nil for a directory
// that is empty or damaged.
func (m *machine) keepBackup() *backup {
	if m.diskID == 0 || m.isDamaged {
		return nil
	}
	if len(m.backups) == maxBackupCount {
		index := m.simulation.random.IntN(maxBackupCount)
		m.backups = slices.Delete(m.backups, index, index+1)
	}
	b := m.takeBackup()
	m.backups = append(m.backups, b)
	return b
}

// rollBackDisk stops the node, and replaces its disk by b. Without a reboot, the runtime directory survives.
func (m *machine) rollBackDisk(b *backup, isReboot bool) {
	m.stopNode(isReboot)
	m.disk.setMemory(b.memory.Clone())
	m.simulation.model.recordSynced(m.id, b.attemptIDs)
	m.simulation.model.raft.forgetCandidacies(m)
	m.isDamaged = m.isDamaged || b.diskID != m.diskID // The node must quarantine a directory that has been replaced.
	m.diskID, m.isRolledBack, m.hasForked, m.hasWrongLineage = b.diskID, true, true, false
	m.watchCatchUp()
}

// watchCatchUp clears isRolledBack as soon as the node is ready, after which another disk may fail.
func (m *machine) watchCatchUp() {
	if m.isRolledBack = m.isRolledBack && !m.isRetired && !m.isReadyInAllGroups(); m.isRolledBack {
		m.simulation.after(10*time.Millisecond, m.watchCatchUp)
	} else {
		m.firstUnhealedID = m.simulation.metadata.GetNextID() * (metadata.MaxNodeID + 1)
	}
}

// hasUnhealedReplica reports whether a replica without a leader was allocated after the node's last catch-up from a
// rollback. Until it has synchronized its metadata, the node must assume that its lost state had that replica.
func (m *machine) hasUnhealedReplica() bool {
	return m.hasForked && m.hasMember(func(replicaID uint64) bool {
		hasLeader := func(r *fairlogv1.ReplicaReport) bool { return r.ReplicaId == replicaID && r.LeaderNodeId != 0 }
		return replicaID >= m.firstUnhealedID && !slices.ContainsFunc(m.process.engine.GetReport().Replicas, hasLeader)
	})
}

func (m *machine) isReadyInAllGroups() bool {
	if !m.process.isServing() {
		return false
	}
	report := m.process.engine.GetReport()
	return report.Ready && !m.hasMember(func(replicaID uint64) bool {
		return !slices.ContainsFunc(report.Replicas, func(r *fairlogv1.ReplicaReport) bool { return r.ReplicaId == replicaID })
	})
}

// restoreBackup rolls m back to b and restarts it, if no other machine has lost data.
func (s *simulation) restoreBackup(m *machine, b *backup) bool {
	if m.isRetired || !m.mayLoseData() {
		return false
	}
	isReboot := s.drawChance(0.6)
	m.rollBackDisk(b, isReboot)
	if isReboot {
		s.recordEvent("rollback with a reboot", m.id)
	} else {
		s.recordEvent("rollback without a reboot", m.id)
	}
	if m.hasMember(s.isInChangingGroup) {
		s.recordEvent("rollback during a membership change", m.id)
	}
	generation := s.injector.generation
	restart := func() {
		if m.restartNode(); s.injector.generation == generation && s.drawChance(0.4) {
			s.restartRepeatedly(m)
		}
	}
	if s.drawChance(0.7) {
		s.after(s.drawDuration(0, 20*time.Millisecond), restart)
	} else {
		s.scheduleRepair(restart)
	}
	return true
}

func (s *simulation) isInChangingGroup(replicaID uint64) bool {
	for _, group := range s.metadata.GetGroups() {
		if slices.Contains(group.MemberReplicas, replicaID) {
			return len(group.MemberReplicas) != len(group.DesiredReplicas)
		}
	}
	return false
}

// restoreAnyBackup restores a backup of any age, which can be from a history that an earlier restore abandoned.
func (s *simulation) restoreAnyBackup(m *machine) bool {
	return len(m.backups) > 0 && s.restoreBackup(m, drawElement(s.random, m.backups...))
}

// backUpAllDisks gives restoreAnyBackup its backups.
func (s *simulation) backUpAllDisks() {
	for _, m := range s.listMachines() {
		if s.drawChance(0.5) {
			m.keepBackup()
		}
	}
}

// scheduleRollback takes a backup of m, and restores it later. Meanwhile it often cuts one other zone off, so that
// commits and elections depend on what m will lose. It then often stops the third zone, which has witnessed them.
func (s *simulation) scheduleRollback(m *machine) bool {
	b := m.keepBackup()
	if b == nil {
		return false
	}
	otherZones := slices.DeleteFunc(slices.Clone(zones), func(zone string) bool { return zone == m.zone })
	staleZone, isCutOff := drawElement(s.random, otherZones...), s.drawChance(0.8)
	s.setZoneIsolated(staleZone, isCutOff)
	s.scheduleRepair(func() {
		isRestored := s.restoreBackup(m, b)
		s.setZoneIsolated(staleZone, false)
		for _, witness := range s.listMachines() {
			switch {
			case !isRestored || witness.zone == m.zone || witness.zone == staleZone || s.drawChance(0.2):
			case s.drawChance(0.3):
				s.isolateNode(witness)
			default:
				s.crashNode(witness, s.drawChance(0.5))
			}
		}
	})
	return true
}

// rollBackDuringMembershipChange moves replicas within the zone of m. At one of the configuration changes, it either
// restores a member at once, or takes a backup of it that will lack the remaining changes.
func (s *simulation) rollBackDuringMembershipChange(m *machine) bool {
	s.injector.trigger = &trigger{messageType: raftpb.MsgApp, skipCount: s.random.IntN(8), inject: func(member *machine) {
		if s.drawChance(0.5) {
			s.restoreAnyBackup(member)
		} else {
			s.scheduleRollback(member)
		}
	}}
	return s.drawChance(0.7) && s.addRandomNode(m) || s.retireNode(m)
}

// rollBackDuringMove restores m while it may be the source or the target of a move.
func (s *simulation) rollBackDuringMove(m *machine) bool {
	generation := s.injector.generation
	s.after(s.drawDuration(0, 500*time.Millisecond), func() {
		if s.injector.generation == generation {
			s.restoreAnyBackup(m)
		}
	})
	return s.moveRandomTenant(m)
}

// rollBackWithEntriesInFlight restores m while a leader's stalled disk and slow links keep the entries that m has
// acknowledged from the other disks. While m asks for clearance, links to it fail and other nodes are killed, at random times.
func (s *simulation) rollBackWithEntriesInFlight(m *machine) bool {
	leader := s.findLeader(s.drawGroupID())
	if leader == nil || leader == m {
		return false
	}
	b, generation, window := m.keepBackup(), s.injector.generation, s.drawDuration(100*time.Millisecond, 600*time.Millisecond)
	if b == nil {
		return false
	}
	scheduleStep := func(minDelay, maxDelay time.Duration, step func()) {
		s.after(s.drawDuration(minDelay, maxDelay), func() {
			if s.injector.generation == generation {
				step()
			}
		})
	}
	leader.disk.isStalled = true
	for _, other := range s.listMachines() {
		if other != m && other != leader {
			slowLink := s.getLink(leader.id, other.id)
			slowLink.extraDelay = window
			scheduleStep(0, 2*window, func() { slowLink.extraDelay = 0 })
			scheduleStep(0, 2*window, func() { s.cutLink(s.getLink(other.id, m.id)) })
		}
	}
	scheduleStep(0, window/2, func() { s.restoreBackup(m, b) })
	scheduleStep(0, 3*window, func() {
		for _, other := range s.listMachines() {
			if other != m && s.drawChance(0.8) {
				s.crashNode(other, s.drawChance(0.1))
			}
		}
		leader.disk.isStalled = false
	})
	return true
}

func (s *simulation) setZoneIsolated(zone string, isCut bool) {
	for _, m := range s.listMachines() {
		if m.zone == zone {
			m.setIsolated(isCut)
		}
	}
}

// restartRepeatedly ends several consecutive processes of m, each while its replicas are likely to wait or catch up.
func (s *simulation) restartRepeatedly(m *machine) {
	generation := s.injector.generation
	s.after(s.drawDuration(0, drawElement(s.random, 20*time.Millisecond, 150*time.Millisecond, time.Second)), func() {
		if s.injector.generation != generation {
			return
		}
		if m.process != nil {
			s.recordEvent("repeated restart", m.id)
			m.process.crash(s.drawChance(0.3))
		}
		if s.drawChance(0.7) {
			s.restartRepeatedly(m)
		}
	})
}

// confirmDisk runs 'fairlog node confirm-disk' for m, if the statement is true.
func (s *simulation) confirmDisk(m *machine) bool {
	p := m.process
	if !p.isServing() || m.hasLostData() {
		return false
	}
	p.Post(func() {
		if _, failure := p.engine.ConfirmDisk(false); failure != nil {
			if !m.hasUnhealedReplica() {
				s.fail(checkRecovery, "node %d calls its disk an old copy, although it is current", m.id)
			}
			s.recordEvent("refused confirmation of a disputed disk", m.id)
			if s.drawChance(0.5) { // The replica must heal with and without it.
				s.acceptDataLoss(m)
			}
			return
		}
		lacksFounder := func(problem *fairlogv1.Problem) bool { return strings.Contains(problem.Message, "first two zones") }
		if slices.ContainsFunc(s.machines, (*machine).hasLostDisk) && slices.ContainsFunc(p.engine.GetReport().Problems, lacksFounder) {
			s.recordEvent("confirmation without a founder", m.id)
			s.acceptDataLoss(m)
		}
	})
	return true
}

// confirmOrDoubtDisk is confirmDisk, but adds --accept-data-loss for a restored disk.
func (s *simulation) confirmOrDoubtDisk(m *machine) bool {
	if !m.process.isServing() || !m.isRolledBack || m.hasLostDisk() {
		return s.confirmDisk(m)
	}
	m.process.Post(func() { s.acceptDataLoss(m) })
	return true
}

// acceptDataLoss is the first step of 'confirm-disk --accept-data-loss'. Without the recovery that can follow it, no append
// may be lost. It runs on m's event loop.
func (s *simulation) acceptDataLoss(m *machine) {
	s.recordEvent("accepted data loss", m.id)
	if _, failure := m.process.engine.ConfirmDisk(true); failure != nil {
		s.fail(checkRecovery, "node %d refuses --accept-data-loss: %v", m.id, failure)
	}
}

// confirmWaitingDisks follows the runbook while a disk is lost, or the cluster has one node. An old disk must heal
// without the operator.
func (s *simulation) confirmWaitingDisks() {
	if len(s.metadata.GetNodes()) > 1 && !slices.ContainsFunc(s.machines, (*machine).hasLostDisk) {
		return
	}
	s.recoverUnfoundedGroups()
	for _, m := range s.listMachines() {
		if m.process.isServing() && len(m.process.engine.GetReport().Problems) > 0 && s.confirmDisk(m) {
			s.recordEvent("confirmation beside a lost disk", m.id)
		}
	}
}

// recoverUnfoundedGroups is the second step of 'confirm-disk --accept-data-loss', for groups that have never committed an
// entry. The model discards nothing, because one failed disk must lose no append.
func (s *simulation) recoverUnfoundedGroups() {
	lostGroups := s.surveyCluster().ListLostGroups()
	if len(lostGroups) == 0 || len(lostGroups[0].RolledBackNodeIDs) == 0 || slices.ContainsFunc(lostGroups, func(lost *recovery.LostGroup) bool {
		_, isFounded := s.model.raft.appliedHashes[entryKey{groupID: lost.ID, index: firstProposedIndex}]
		return isFounded || !lost.HasRunningMajority
	}) {
		return
	}
	source := s.getMachine(lostGroups[0].GetSourceNodeID())
	if command, p := s.planRecovery(source), source.process; command != nil {
		s.model.recordRecovery(command)
		s.recordEvent("recovery without a founder", source.id)
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, func(*fairlogv1.Failure) {}) })
	}
}

func (s *simulation) surveyCluster(unreachable ...*machine) *recovery.Survey {
	reports := map[uint32]*fairlogv1.NodeReport{}
	for _, m := range s.machines {
		isRemoved := s.metadata.GetNode(m.id).GetLifecycle() == metadatapb.Node_REMOVED
		if m.process.isServing() && !isRemoved && !slices.Contains(unreachable, m) {
			reports[m.id] = m.process.engine.GetReport()
		}
	}
	return recovery.NewSurvey(s.metadata.GetNodes(), s.metadata.GetGroups(), reports)
}

// planRequest returns what 'fairlog node recover' on m plans, while the unreachable machines do not answer.
func (s *simulation) planRequest(m *machine, request *fairlogv1.RecoverNodeRequest, unreachable ...*machine) (*recovery.Plan, *fairlogv1.Failure) {
	request.NodeId, request.AllowSingleVoter = m.id, !s.omitsAllowSingleVoter
	plan, _, failure := s.surveyCluster(unreachable...).PlanRequest(request, s.metadata, func(command *metadatapb.RecoverGroups) (*metadata.State, *fairlogv1.Failure) {
		return m.process.engine.SalvageMetadata(command), nil
	})
	if plan != nil && s.recoversBesideDownNodes {
		plan.Command.DownNodeIds = slices.DeleteFunc(plan.MissingNodeIDs, func(id uint32) bool { return s.getMachine(id).process.isServing() })
		return plan, nil
	}
	return plan, failure
}

// planRecovery returns the command that rebuilds lost groups on m, or nil. If the command asks for further nodes, the
// operator names those whose disks are lost.
func (s *simulation) planRecovery(m *machine) *metadatapb.RecoverGroups {
	plan, failure := s.planRequest(m, &fairlogv1.RecoverNodeRequest{})
	if failure != nil && plan != nil {
		lostNodeIDs := slices.DeleteFunc(plan.MissingNodeIDs, func(id uint32) bool { return !s.getMachine(id).hasLostDisk() })
		plan, failure = s.planRequest(m, &fairlogv1.RecoverNodeRequest{LostNodeIds: lostNodeIDs})
	}
	if failure != nil || len(plan.Command.Groups) == 0 {
		return nil
	}
	return plan.Command
}
