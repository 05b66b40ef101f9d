package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

const (
	recoveryRetryDelay = 200 * time.Millisecond
	// maxRecoveryDelay limits the time from a request to its command.
	maxRecoveryDelay = 30 * time.Second
)

// RecoverGroups implements nodeapi.Engine. A checkpoint first saves the records that the command lists as committed.
// Otherwise a restart could apply uncommitted entries at their offsets.
func (n *Node) RecoverGroups(ctx context.Context, request *metadatapb.RecoverGroups, done func(*fairlogv1.Failure)) {
	n.loop.PauseSiblings()
	state, rebuiltGroupIDs := n.selectRecoveryMetadata(request), map[uint32]bool{}
	for _, lost := range request.Groups {
		rebuiltGroupIDs[lost.Id] = true
	}
	isRebuilt := func(groupID uint32) bool { return rebuiltGroupIDs[groupID] }
	for _, lost := range request.Groups {
		if g := n.groupsByID[lost.Id]; g != nil {
			lost.CommittedEnds = g.listCommittedEnds(state.GetGroup(g.ID).GetRecovery())
			lost.CommittedEnds = append(lost.CommittedEnds, g.newSourceCopy(state.ListGroupTenants(g.ID), isRebuilt).ListCommittedEnds()...)
		}
	}
	requestedAt := n.loop.Now()
	n.store.RequestCheckpoint(func() {
		if ctx.Err() != nil { // The operator can have started the lost nodes again.
			done(fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "the call has ended during the checkpoint before the recovery"))
			return
		}
		n.submitRecovery(request, requestedAt, func(failure *fairlogv1.Failure) {
			if failure == nil && request.AllowSingleVoter {
				n.AllowSingleVoter(done)
			} else {
				done(failure)
			}
		})
	})
}

// selectRecoveryMetadata returns the metadata to which request applies.
func (n *Node) selectRecoveryMetadata(request *metadatapb.RecoverGroups) *metadata.State {
	if request.Groups[0].Id == metadata.GroupID {
		return n.SalvageMetadata(request)
	}
	return n.metadata
}

// listCommittedEnds omits the records that an unfinished recovery, which may be nil, has applied without a new epoch.
func (g *group) listCommittedEnds(unfinished *metadatapb.Recovery) []*metadatapb.LogEnd {
	ends := recovery.ListCommittedEnds(g.Shard.Indexes.Logs, append(g.State.ListLogIDs(), g.Copies.ListCopiedLogs()...))
	if unfinished == nil {
		return ends
	}
	committedOffsets := recovery.MapCommittedOffsets(unfinished)
	if progress := g.recoveryProgress; progress != nil && progress.ReplicaID == unfinished.ReplicaId {
		committedOffsets = progress.CommittedOffsets
	}
	for _, end := range ends {
		end.Offset = min(end.Offset, committedOffsets[end.LogId])
	}
	return ends
}

// submitRecovery refuses if a lost node has run at any time since requestedAt, because it can have acknowledged appends.
func (n *Node) submitRecovery(request *metadatapb.RecoverGroups, requestedAt time.Duration, done func(*fairlogv1.Failure)) {
	state, now := n.selectRecoveryMetadata(request), n.loop.Now()
	failure := state.CheckRecovery(request)
	if delay := now - requestedAt; delay > maxRecoveryDelay {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the checkpoint before the recovery took %v, above the limit of %v", delay, maxRecoveryDelay)
	}
	for _, lost := range request.LostNodes {
		if p := n.getPeer(lost.Id); p.IsHeard(now, now-requestedAt+shard.MinLostSilence) && p.Status.DiskId == lost.DiskId {
			failure = fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
				"node %d does not answer at its grpc_address, but is running on its disk", lost.Id).WithRetryAfter(recoveryRetryDelay)
		}
	}
	switch command := (&metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}}); {
	case failure != nil:
		done(failure)
	case request.Groups[0].Id != metadata.GroupID && !n.clearance.CoversNewReplicas():
		// The rebuilt replicas would wait for the answers of the lost nodes.
		done(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
			"node %d has not reached the metadata leader since its start", n.id).WithRetryAfter(recoveryRetryDelay))
	case request.Groups[0].Id != metadata.GroupID:
		n.ProposeMetadata(command, done)
	default: // Nothing can commit the command. Its version makes every other node fetch it, the lost members too.
		start := recovery.SkipLostHistory(replica.Position{Term: state.GetTerm(), Index: state.GetVersion()}, n.random)
		n.metadataCache.ReplaceMetadata(recovery.RecoverMetadata(state, n.metadata.GetVersion(), command.CloneVT(), start))
		n.clearance.HandleRecovery()
		n.store.RequestCheckpoint(func() { done(nil) })
	}
}

// SalvageMetadata implements nodeapi.Engine.
func (n *Node) SalvageMetadata(request *metadatapb.RecoverGroups) *metadata.State {
	var r *replica.Replica
	if g := n.groupsByID[metadata.GroupID]; g != nil {
		r = g.Replica
	}
	return recovery.SalvageMetadata(n.metadata, r, groupstate.Creations{MaxLogID: request.MaxLogId, Term: request.CreationTerm})
}

// findCreations describes the group's logs. A replica without a leader cannot apply its last entries, so the logs that
// they create count too.
func (g *group) findCreations() groupstate.Creations {
	creations := g.State.GetCreations()
	if g.GetLeaderNodeID() == 0 {
		g.Replica.VisitEntriesAfter(replica.Position{}, func(_ uint64, entry replica.Entry) { creations.AddEntry(entry.Data) })
	}
	return creations
}

func (n *Node) getMetadataPosition() replica.Position {
	return replica.Position{Term: n.metadata.GetTerm(), Index: n.metadata.GetVersion()}
}

// isRecoveredHere reports whether group is being rebuilt on the present disk of this node, whose record is own.
func isRecoveredHere(own *metadatapb.Node, group *metadatapb.Group) bool {
	return group.GetRecovery() != nil && findOwnReplica(own, group) == group.Recovery.ReplicaId
}

// startRecovery starts or, after a restart, continues to rebuild a group.
func (n *Node) startRecovery(record *metadatapb.Group, metadataVersion uint64) {
	g, replicaID := n.groupsByID[record.Id], record.Recovery.ReplicaId
	if g != nil && g.RecoveredReplicaID == replicaID {
		return
	}
	if g == nil {
		g = n.addPlaceholderGroup(record.Id, n.chooseShard(record.Id))
	}
	isNew := g.recoveryProgress == nil || g.recoveryProgress.ReplicaID != replicaID
	if isNew {
		g.recoveryProgress = &recovery.Progress{ReplicaID: replicaID, CommittedOffsets: recovery.MapCommittedOffsets(record.Recovery)}
	}
	g.RecoveredReplicaID = replicaID
	if g.Replica.GetID() == replicaID {
		g.awaitEarlierCommands(func() { g.awaitAdoptions(g.finishRecovery) })
		return
	}
	n.logger.Warn("rebuilding a group from its last replica", "group", g.ID, "last_index", g.Replica.GetLastIndex())
	n.startSerialWork()
	g.EndLeadership()
	n.membership.requiredVersion = metadataVersion
	n.clearance.DissolveReplica(g.ID)
	g.Replica.Dissolve()
	g.Copies.AbandonSnapshot()
	if isNew {
		g.prepareDissolvedState()
	}
	progress := g.recoveryProgress
	g.awaitEarlierCommands(func() { g.runRecoverySteps(progress, metadataVersion) })
}

// prepareDissolvedState applies the Raft entries that the recovery keeps, and drops the logs that a snapshot has freed.
func (g *group) prepareDissolvedState() {
	appliesWholeLog := g.followsSnapshots() || !g.hasSnapshotData()
	sourceEnds := g.listMoveSourceEnds()
	if !g.node.metadata.HasFormatVersion(metadata.FormatVersion5) { // An earlier node takes a whole source for committed.
		g.retainMoveSources(sourceEnds)
	}
	if appliesWholeLog {
		g.applyWholeLog()
	}
	g.retainMoveSources(sourceEnds)
	for _, logID := range g.Copies.ListFreedLogs() {
		delete(g.State.Logs, logID)
		delete(g.recoveryProgress.CommittedOffsets, logID)
		g.Shard.Indexes.DropLog(logID)
	}
	g.Copies.SetFreedLogs(nil)
}

// awaitEarlierCommands calls done once the metadata has every command that an earlier boot has proposed for the recovery.
// Such a command can make a log current that the salvage would drop. The metadata group cannot wait for its own command.
func (g *group) awaitEarlierCommands(done func()) {
	n := g.node
	if g.ID == metadata.GroupID || !slices.Contains(n.persistence.resumedReplicaIDs, g.RecoveredReplicaID) {
		done()
		return
	}
	// No tenant has log 0. Unlike SyncMetadata, a command also waits for the leader's uncommitted entries.
	barrier := &metadatapb.AdoptLogs{Adoptions: []*metadatapb.AdoptLogs_Adoption{{CurrentLogId: 0}}}
	n.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_AdoptLogs{AdoptLogs: barrier}}, func(failure *fairlogv1.Failure) {
		if failure == nil {
			done()
		} else {
			n.loop.After(recoveryRetryDelay, func() { g.awaitEarlierCommands(done) })
		}
	})
}

// runRecoverySteps continues at the step that progress names.
func (g *group) runRecoverySteps(progress *recovery.Progress, metadataVersion uint64) {
	startSalvage := func() {
		progress.Step = recovery.StepSalvage
		g.salvageLogs(progress.ReplicaID, metadataVersion)
	}
	startAdoption := func() {
		progress.Step = recovery.StepAdoption
		g.node.store.RequestCheckpoint(func() { g.awaitAdoptions(startSalvage) })
	}
	switch progress.Step {
	case recovery.StepCopy:
		g.awaitRedirections(func() { g.copyMovedLogs(startAdoption) })
	case recovery.StepAdoption:
		startAdoption()
	case recovery.StepSalvage:
		startSalvage()
	}
}

// findRecoveryProgress returns nil unless the metadata names the group's last recovery as unfinished.
func (g *group) findRecoveryProgress() *recovery.Progress {
	if progress := g.recoveryProgress; progress != nil && progress.ReplicaID == g.node.metadata.GetGroup(g.ID).GetRecovery().GetReplicaId() {
		return progress
	}
	return nil
}

func (g *group) applyWholeLog() {
	g.State.KeepsLogs, g.State.OmittedTrimOffsets = true, g.node.omittedTrimOffsets
	g.Replica.ApplyWholeLog()
	g.State.KeepsLogs, g.State.OmittedTrimOffsets = false, nil
}

// ListOmittedChanges implements nodeapi.Engine. It omits a trim that the tenant's log on this node has, or may get from its recovery.
func (n *Node) ListOmittedChanges(state *metadata.State) []*fairlogv1.OmittedChange {
	n.loop.PauseSiblings()
	changes := slices.Clone(state.ListOmittedChanges())
	for _, tenantID := range slices.Sorted(maps.Keys(n.omittedTrimOffsets)) {
		tenant, offset := state.GetTenant(tenantID), n.omittedTrimOffsets[tenantID]
		if tenant == nil || n.rebuildsGroup(tenant.GroupId) {
			continue
		}
		if g := n.groupsByID[tenant.GroupId]; g == nil || g.State.Logs[tenant.LogId] == nil || g.State.Logs[tenant.LogId].Start.Offset < offset {
			changes = append(changes, &fairlogv1.OmittedChange{Tenant: tenant.Name, TrimOffset: offset})
		}
	}
	return changes
}

// followsSnapshots reports whether the last entry is from the sender of the last accepted snapshot, or a later leader.
func (g *group) followsSnapshots() bool {
	return g.Replica.GetLastPosition().Term >= cmp.Or(g.OfferedTerm, g.Replica.GetTerm())
}

// hasSnapshotData reports whether an uninstalled snapshot has taken a log beyond the applied state. What it has
// stored is committed, and unapplied entries can contradict it, unless they are from its sender or a later leader.
func (g *group) hasSnapshotData() bool {
	return len(g.Copies.ListCopiedLogs()) > 0 || slices.ContainsFunc(g.State.ListLogIDs(), func(logID uint64) bool {
		logs, log := g.Shard.Indexes.Logs, g.State.Logs[logID]
		needsChain := g.node.metadata.GetArchiveID() != "" && logs.GetStartOffset(logID) > log.GetLocalStart().Offset
		return needsChain || logs.GetEndOffset(logID) > log.EndOffset
	})
}

// adoptionWaiter is a call of adoptLogs.
type adoptionWaiter struct {
	groupID uint32
	done    func()
}

// adoptLogs calls done once the metadata names the best log that this node has of each tenant with a log in groupID.
func (n *Node) adoptLogs(groupID uint32, done func()) {
	if n.adoptionWaiters = append(n.adoptionWaiters, adoptionWaiter{groupID, done}); len(n.adoptionWaiters) == 1 {
		n.loop.Post(n.checkAdoptions)
	}
}

// checkAdoptions serves all adoptionWaiters at once, because ListAdoptions visits the logs of every rebuilt group.
func (n *Node) checkAdoptions() {
	waiters := n.adoptionWaiters
	n.adoptionWaiters = nil
	getLogs := func(groupID uint32) *logstore.Store { return n.findShard(groupID).Indexes.Logs }
	survivor := recovery.Survivor{Metadata: n.metadata, States: map[uint32]*groupstate.State{}, GetLogs: getLogs}
	survivor.ContradictedLogIDs = n.contradictedLogIDs
	for _, g := range n.groups {
		if record := n.metadata.GetGroup(g.ID); isRecoveredHere(n.metadata.GetNode(n.id), record) {
			survivor.States[g.ID] = g.State
			switch progress := g.findRecoveryProgress(); {
			case g.Replica.GetID() == record.Recovery.ReplicaId:
			case progress == nil || progress.Step == recovery.StepCopy:
				survivor.CopyingGroupIDs = append(survivor.CopyingGroupIDs, g.ID)
			case progress.Step == recovery.StepSalvage:
				survivor.SalvagingGroupIDs = append(survivor.SalvagingGroupIDs, g.ID)
			}
		}
	}
	var remaining, ready []adoptionWaiter
	blockedGroupIDs := survivor.ListGroupsAwaitingSalvage()
	for _, waiter := range waiters {
		if survivor.AwaitsCopy(waiter.groupID) || slices.Contains(blockedGroupIDs, waiter.groupID) {
			remaining = append(remaining, waiter)
		} else {
			ready = append(ready, waiter)
		}
	}
	if n.retryAdoptions(remaining); len(ready) == 0 {
		return
	}
	request := &metadatapb.AdoptLogs{Adoptions: survivor.ListAdoptions()}
	if len(request.Adoptions) == 0 {
		for _, waiter := range ready {
			waiter.done()
		}
		return
	}
	survivor.FindContradictedSource(request.Adoptions, func(logID uint64, err error) {
		if logID != 0 {
			n.contradictedLogIDs = append(n.contradictedLogIDs, logID)
		}
		// A concurrent comparison can have let the target's salvage start.
		isContradicted := func(adoption *metadatapb.AdoptLogs_Adoption) bool {
			return slices.Contains(n.contradictedLogIDs, adoption.LogId)
		}
		if slices.ContainsFunc(request.Adoptions, isContradicted) || n.getMetadataShard().CheckStorageError(err) != nil {
			n.retryAdoptions(ready)
			return
		}
		command := &metadatapb.Command{Operation: &metadatapb.Command_AdoptLogs{AdoptLogs: request}}
		n.ProposeMetadata(command, func(*fairlogv1.Failure) { n.retryAdoptions(ready) })
	})
}

func (n *Node) retryAdoptions(waiters []adoptionWaiter) {
	n.loop.After(recoveryRetryDelay, func() {
		for _, waiter := range waiters {
			n.adoptLogs(waiter.groupID, waiter.done)
		}
	})
}

// awaitAdoptions calls done once the group's tenants are final. The metadata group cannot wait for its own command.
func (g *group) awaitAdoptions(done func()) {
	if g.ID == metadata.GroupID {
		done()
	} else {
		g.node.adoptLogs(g.ID, done)
	}
}

// awaitRedirections calls done once no tenant is redirected from or to the group. Such a target can have acknowledged
// appends, so its group decides: it completes the move if the target was activated, and otherwise ends the redirection.
func (g *group) awaitRedirections(done func()) {
	n := g.node
	var waitError, choiceError error
	pendingCount := 1
	endStep := func() {
		if pendingCount--; pendingCount == 0 && !g.retryRecoveryStep(cmp.Or(choiceError, waitError), func() { g.awaitRedirections(done) }) {
			done()
		}
	}
	for _, record := range n.metadata.GetMovingTenants() {
		if !metadata.IsRedirected(record) || record.GroupId != g.ID && record.TargetGroupId != g.ID {
			continue
		}
		waitError = fmt.Errorf("group %d has not ended the last round of a move from group %d: start its nodes, or recover it",
			record.TargetGroupId, record.GroupId)
		if record.TargetGroupId != g.ID {
			continue
		}
		pendingCount++
		redirection := recovery.Redirection{
			Metadata: n.metadata, Copies: g.Copies, Archive: g.getRecoveryArchive(), Tenant: record, Target: g.State.Logs[record.TargetLogId],
		}
		redirection.ChooseCommand(func(command *metadatapb.Command, err error) {
			if choiceError = cmp.Or(choiceError, err); err == nil {
				n.ProposeMetadata(command, func(*fairlogv1.Failure) {})
			}
			endStep()
		})
	}
	endStep()
}

// getRecoveryArchive returns nil if the cluster has no archive.
func (g *group) getRecoveryArchive() recovery.Archive {
	if g.node.metadata.GetArchiveID() == "" {
		return nil
	}
	return g.Shard.Archiver
}

// retryRecoveryStep records the result of a step, and reports whether it has scheduled retry.
func (g *group) retryRecoveryStep(err error, retry func()) bool {
	n := g.node
	if g.recoveryError = g.Shard.CheckStorageError(err); err != nil {
		n.logger.Error("the recovery of a group is waiting", "group", g.ID, "error", err)
		n.loop.After(time.Second, retry)
	}
	return err != nil
}

func (n *Node) listRecoveryProblems() (problems []*fairlogv1.Problem) {
	for _, g := range n.groups {
		if g.recoveryError != nil {
			message := fmt.Sprintf("The recovery of group %d on node %d is waiting: %v.", g.ID, n.id, g.recoveryError)
			problems = append(problems, &fairlogv1.Problem{Kind: "recovery_waiting", Severity: "critical", Message: message})
		}
		if n.metadata.GetGroup(g.ID) == nil && len(g.State.Logs) > 0 {
			message := fmt.Sprintf("Node %d keeps %d logs of group %d, which a recovery of the metadata has lost: they are not served, "+
				"and a 'fairlog group add' that reaches this group ID deletes them.", n.id, len(g.State.Logs), g.ID)
			problems = append(problems, &fairlogv1.Problem{Kind: "replica_unlisted", Severity: "warning", Message: message})
		}
	}
	return append(problems, n.listLogSearchProblems()...)
}

func (g *group) salvageLogs(replicaID, metadataVersion uint64) {
	retry := func() { g.salvageLogs(replicaID, metadataVersion) }
	g.findLostEntries(func(archived map[uint64]*metadatapb.Tenant, err error) {
		if err != nil {
			g.retryRecoveryStep(err, retry)
			return
		}
		g.adoptLostEpochs(archived, func(err error) {
			if err != nil {
				g.retryRecoveryStep(err, retry)
			} else {
				g.runSalvage(replicaID, metadataVersion, g.selectLostTenants(archived))
			}
		})
	})
}

func (g *group) runSalvage(replicaID, metadataVersion uint64, lostTenants map[uint64]*metadatapb.Tenant) {
	n, tenants := g.node, g.listSalvagedTenants()
	for _, tenantID := range slices.Sorted(maps.Keys(lostTenants)) {
		tenants = append(tenants, lostTenants[tenantID])
	}
	getTenant := func(tenantID uint64) *metadatapb.Tenant {
		return cmp.Or(lostTenants[tenantID], n.metadata.GetTenant(tenantID))
	}
	salvage := recovery.Salvage{
		Indexes: g.Shard.Indexes, State: g.State, Tenants: tenants, GetTenant: getTenant, CopiedLogIDs: g.Copies.ListCopiedLogs(),
		Archive: g.getRecoveryArchive(), CommittedOffsets: g.recoveryProgress.CommittedOffsets, RequestCheckpoint: n.store.RequestCheckpoint,
		CopiedTrimOffsets: g.Copies.TrimOffsets,
		GetKeyExpiryTime: func(tenantID uint64) int64 {
			return n.clock.GetTrustedTime() - leader.GetKeyExpiryAge(getTenant(tenantID))
		},
	}
	salvage.Run(func(err error) {
		if g.retryRecoveryStep(err, func() { g.salvageLogs(replicaID, metadataVersion) }) {
			return
		}
		g.recoveryProgress.KeptFenceTimes = salvage.KeptFenceTimes
		g.Copies.SetCopiedLogs(nil)
		g.RestoreHorizons()
		g.becomeSoleVoter(replicaID, metadataVersion, replica.Position{Term: g.Replica.GetTerm(), Index: g.Replica.GetLastIndex()})
	})
}

func (g *group) becomeSoleVoter(replicaID, metadataVersion uint64, last replica.Position) {
	n, known := g.node, g.node.getMetadataPosition() // The metadata group must continue beyond it.
	last = replica.Position{Term: max(last.Term, known.Term), Index: max(last.Index, known.Index)}
	start := recovery.SkipLostHistory(last, n.random)
	g.ReplaceReplica(replica.NewSoleVoter(g.GetReplicaOptions(), replicaID, start))
	g.NeedsSecondVoter = g.ID != metadata.GroupID && len(n.metadata.GetGroup(g.ID).GetDesiredReplicas()) > 1
	g.State.MetadataVersion = metadataVersion
	g.State.ForgetDrops()
	n.membership.requiredVersion = max(n.membership.requiredVersion, metadataVersion)
	n.store.RequestCheckpoint(func() {
		n.finishSerialWork()
		n.clearance.AddReplica(g.ID, g.Replica)
		g.awaitAdoptions(g.finishRecovery)
	})
}

// finishRecovery reports the end of each log to the metadata group, until that has recorded it.
func (g *group) finishRecovery() {
	n := g.node
	if n.failed || n.metadata.GetGroup(g.ID).GetRecovery().GetReplicaId() != g.Replica.GetID() {
		return
	}
	report := &metadatapb.FinishRecovery{GroupId: g.ID, ReplicaId: g.Replica.GetID(), LogIds: g.State.ListLogIDs(), LostTenantLogs: g.ListLostTenantLogs()}
	report.EndOffsets = recovery.ListEpochStarts(g.State, g.recoveryProgress.CommittedOffsets)
	if n.metadata.GetArchiveID() != "" {
		report.LostFenceTimes = recovery.ListLostFenceTimes(g.State, g.recoveryProgress.KeptFenceTimes)
	}
	command := &metadatapb.Command{Operation: &metadatapb.Command_FinishRecovery{FinishRecovery: report}}
	n.ProposeMetadata(command, func(*fairlogv1.Failure) { n.loop.After(recoveryRetryDelay, g.finishRecovery) })
}
