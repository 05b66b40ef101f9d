package metadata

import (
	"cmp"
	"math"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// The rules of Apply below MinFormatVersion. This program proposes no command under them, but a WAL from an earlier
// release has such commands, and its replay must get the state that the other replicas have.

// rule is a change of Apply's results. Its value is the format version that introduced it.
type rule uint32

// Each comment says what Apply does without the rule.
const (
	ruleTombstones = rule(FormatVersion2) // A deletion ignores tenant_id, and leaves no tombstone or erasure.
	ruleMoveStates = rule(FormatVersion2) // A move has no MoveState, so it cannot be canceled.

	ruleArchiveLocations  = rule(FormatVersion3) // An archive is never provisional, and has no location.
	ruleCatalogTime       = rule(FormatVersion3) // catalog_time is ignored.
	ruleEpochAliases      = rule(FormatVersion3) // A deleted tenant's namesake has no first_epoch_alias.
	ruleIDSkips           = rule(FormatVersion3) // Only a recovery of the metadata group skips IDs, and fewer.
	ruleKeyProgress       = rule(FormatVersion3) // A move's key_progress is ignored.
	ruleLastingQuorums    = rule(FormatVersion3) // A group must replace a removed node before a second one is removed.
	ruleLogSearches       = rule(FormatVersion3) // A lost log continues under its ID, without a search.
	rulePlacement         = rule(FormatVersion3) // A new node is filled regardless of reservations, and a lost one's return spreads no groups.
	ruleRedirections      = rule(FormatVersion3) // The commit of a move does not redirect the tenant.
	ruleRestoreOrigins    = rule(FormatVersion3) // A restore records neither its settings nor its log, suspends no retention, and any repetition succeeds.
	ruleRetainedSources   = rule(FormatVersion3) // A move records no source_log_id, and a recovery no metadata_version.
	ruleRetentionVersions = rule(FormatVersion3) // An update records no retention_version.
	ruleSurvivingTargets  = rule(FormatVersion3) // The recovery of a move's source restarts the move at its start, not at its end.
	ruleUpdateChecksID    = rule(FormatVersion3) // An update ignores tenant_id.

	ruleRestoredStart = rule(FormatVersion5) // The repetition of a restore succeeds although the tenant starts above the archive's log.
	ruleErasedIDs     = rule(FormatVersion5) // A completed erasure is forgotten after maxCompletedDeletionCount later ones.
)

func (s *State) hasRule(r rule) bool { return s.HasFormatVersion(uint32(r)) }

// checkOperationExists refuses the operations that format version 1 or 2 lacks.
func (s *State) checkOperationExists(command *metadatapb.Command) *fairlogv1.Failure {
	switch command.GetOperation().(type) {
	case *metadatapb.Command_StartMoves, *metadatapb.Command_CancelMove, *metadatapb.Command_UpdateCluster, *metadatapb.Command_UpdateNode,
		*metadatapb.Command_StartArchive, *metadatapb.Command_StartRestore, *metadatapb.Command_FinishRestore, *metadatapb.Command_ConfirmErasure:
		return s.CheckFormatVersion(FormatVersion2, "the operation")
	case *metadatapb.Command_RestoreClusterState:
		return s.CheckFormatVersion(FormatVersion3, "a restore")
	default:
		return nil
	}
}

// clearUnsupportedFields removes from command what a node of the cluster's format version would ignore. Such a node
// copied the unknown fields of a client's request into the command that it proposed.
func (s *State) clearUnsupportedFields(command *metadatapb.Command) {
	if s.HasFormatVersion(FormatVersion2) {
		return
	}
	if update := command.GetUpdateTenant(); update != nil {
		update.Hold, update.MaxKeyAge = nil, nil
	}
	for _, creation := range command.GetCreateTenants().GetTenants() {
		creation.MaxKeyAge = nil
	}
}

// leaveFormatVersion1 precedes a recovery, which that version lacks.
func (s *State) leaveFormatVersion1() {
	s.formatVersion.Store(max(s.formatVersion.Load(), FormatVersion2))
}

// migrateToFormatVersion3 supplies what the earlier rules have not recorded.
func (s *State) migrateToFormatVersion3() {
	s.coverUnrecordedDeletions()
	if s.archiveID != "" { // Its URL is unknown, so the first one that a node announces counts as a change.
		s.archiveLocation = &metadatapb.ArchiveLocation{}
	}
	layout := s.buildLayout()
	layout.SpreadGroups()
	s.setGroups(s.buildGroups(layout))
}

// coverUnrecordedDeletions counts every name as used before if a tenant may have been deleted at format version 1,
// which kept neither its name nor its end offset. Only a cluster that was created at that version has no founding groups.
func (s *State) coverUnrecordedDeletions() {
	if s.foundingGroupCount == 0 && s.hasUnexplainedIDPair() {
		s.deletedNames = []*metadatapb.DeletedName{{HashSpan: math.MaxUint64, EndOffset: unknownEndOffset}}
	}
}

// hasUnexplainedIDPair reports whether two consecutive allocated IDs, as of a tenant and its first log, have no known owner.
func (s *State) hasUnexplainedIDPair() bool {
	ownedIDs := []uint64{0, s.nextID}
	for _, tenant := range s.tenantsByID {
		ownedIDs = append(ownedIDs, tenant.Id, tenant.Id+1, tenant.LogId, tenant.TargetLogId)
	}
	for _, deletion := range slices.Concat(s.erasures.GetCompleted(), s.erasures.GetPending()) {
		ownedIDs = append(ownedIDs, deletion.TenantId, deletion.TenantId+1)
	}
	for _, node := range s.nodes {
		ownedIDs = append(ownedIDs, node.FirstReplicaId>>nodeIDBits)
	}
	for _, group := range s.groups {
		for _, replicaID := range slices.Concat(group.InitialReplicas, group.MemberReplicas) {
			ownedIDs = append(ownedIDs, replicaID>>nodeIDBits)
		}
	}
	slices.Sort(ownedIDs)
	for index, id := range ownedIDs[1:] {
		if id-ownedIDs[index] > 2 {
			return true
		}
	}
	return false
}

// getRestoredSettings returns Origin.Settings. For a restore that began in format version 2, it infers them.
func getRestoredSettings(tenant *metadatapb.Tenant) *metadatapb.Tenant {
	if tenant.Origin.Settings != nil {
		return tenant.Origin.Settings
	}
	settings := selectSettings(tenant)
	settings.LimitRate = cmp.Or(tenant.Origin.LimitRate, tenant.LimitRate)
	if index := findRestoreEpoch(tenant); index >= 0 {
		settings.Epochs = tenant.Epochs[:index]
	}
	return settings
}
