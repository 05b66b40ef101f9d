package metadata

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestLogSearchChoosesNoLogOfAGroupThatIsRecoveredAfterItsReport(t *testing.T) {
	for _, isTargetRecovered := range []bool{false, true} {
		s := newTestState(t, 3, 3)
		s.formatVersion.Store(FormatVersion3)
		applyCommands(t, s, newCreate(&tenantRequest{Name: "payments", GroupId: 1}))
		listed := s.GetTenantByName("payments")
		target := &metadatapb.FoundLog{TenantId: listed.Id, GroupId: 2, LogId: s.GetNextID(), EndOffset: 100}
		recoverAndVerify := func(groupID uint32) {
			lost := &metadatapb.RecoverGroups_LostGroup{Id: groupID, MemberReplicas: s.GetGroup(groupID).MemberReplicas}
			request := &metadatapb.RecoverGroups{NodeId: 1, Groups: []*metadatapb.RecoverGroups_LostGroup{lost}}
			applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}})
			verify := &metadatapb.VerifyLogs{GroupId: 1, MetadataVersion: s.GetVersion(), EndedLogs: []*metadatapb.VerifyLogs_EndedLog{{Id: listed.LogId}}}
			applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_VerifyLogs{VerifyLogs: verify}})
		}
		reportLogs := func(groupID uint32, version uint64, logs ...*metadatapb.FoundLog) {
			report := &metadatapb.ReportUnlistedLogs{GroupId: groupID, MetadataVersion: version, Logs: logs}
			applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_ReportUnlistedLogs{ReportUnlistedLogs: report}})
		}
		recoverAndVerify(GroupID)
		firstVersion, laterLogID := s.GetVersion(), s.GetNextID()
		reportLogs(2, firstVersion, target)
		expectedGroupID, expectedOffset := target.GroupId, target.EndOffset
		if isTargetRecovered {
			recoverAndVerify(2)
			recoverAndVerify(GroupID)
			reportLogs(3, firstVersion) // Outdated.
			reportLogs(2, s.GetVersion())
			expectedGroupID, expectedOffset = listed.GroupId, 0
		}
		reportLogs(1, s.GetVersion())
		if actual := s.GetTenant(listed.Id); !AwaitsLogReport(actual, 3) || keepsPositionsInLog(s, actual, laterLogID) {
			t.Fatalf("tenant = {%v}, expected a search that waits for group 3 and keeps no position in log %d", actual, laterLogID)
		}
		reportLogs(3, s.GetVersion())
		actual := s.GetTenant(listed.Id)
		if actual.SurvivingVersion != 0 || actual.GroupId != expectedGroupID || GetEpochEndOffset(actual, FirstLogEpoch) != expectedOffset {
			t.Errorf("tenant = {%v}, expected a verified one in group %d with an epoch at offset %d", actual, expectedGroupID, expectedOffset)
		}
	}
}

// keepsPositionsInLog reports whether tenant can continue in the log logID of group 3 with a valid position of its first epoch.
func keepsPositionsInLog(s *State, tenant *metadatapb.Tenant, logID uint64) bool {
	copied := NewState()
	copied.Restore(s.Snapshot())
	copied.continueInLog(copied.GetTenant(tenant.Id), &metadatapb.FoundLog{GroupId: 3, LogId: logID, EndOffset: 100})
	return MayContinueInLog(tenant, logID) && GetEpochEndOffset(copied.GetTenant(tenant.Id), FirstLogEpoch) > 0
}

func recoverTestGroup(t *testing.T, s *State, groupID uint32) {
	t.Helper()
	group := &metadatapb.RecoverGroups_LostGroup{Id: groupID, MemberReplicas: s.GetGroup(groupID).MemberReplicas}
	request := &metadatapb.RecoverGroups{NodeId: 1, Groups: []*metadatapb.RecoverGroups_LostGroup{group}}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}})
}

func TestLogSearchKeepsNoPositionAfterALostRecoveryOfADataGroup(t *testing.T) {
	lost, survivor := newTestState(t, 3, 3), NewState()
	lost.formatVersion.Store(FormatVersion3)
	applyCommands(t, lost, newCreate(&tenantRequest{Name: "payments", GroupId: 1}))
	survivor.Restore(lost.Snapshot())
	earlierLogID := lost.allocateID()
	recoverTestGroup(t, lost, 2)
	laterLogID := lost.allocateID()
	renumbered, cluster := NewState(), survivor.Snapshot()
	cluster.FirstLostId, cluster.NextId = cluster.NextId, cluster.NextId+skippedIDCount
	renumbered.Restore(cluster)
	for _, s := range []*State{survivor, renumbered} {
		recoverTestGroup(t, s, GroupID)
		if tenant := s.GetTenantByName("payments"); !keepsPositionsInLog(s, tenant, earlierLogID) || keepsPositionsInLog(s, tenant, laterLogID) {
			t.Errorf("tenant = {%v}, expected valid positions in log %d and none in log %d", tenant, earlierLogID, laterLogID)
		}
	}
}

func TestLogSearchIncludesALogAfterTheIDSkipOfALostRestore(t *testing.T) {
	lost, survivor := newTestState(t, 3, 3), NewState()
	lost.formatVersion.Store(FormatVersion3)
	applyCommands(t, lost, newCreate(&tenantRequest{Name: "payments", GroupId: 1}))
	survivor.Restore(lost.Snapshot())
	if failure := lost.createTenantsAfterSkip([]*tenantRequest{{Name: "restored", GroupId: 1}}, lost.GetNextID()+1, skippedIDCount); failure != nil {
		t.Fatalf("createTenantsAfterSkip = %v, expected nil", failure)
	}
	targetLogID := lost.allocateID()
	recoverTestGroup(t, lost, 2)
	laterLogID := lost.allocateID()
	recoverTestGroup(t, survivor, GroupID)
	tenant := survivor.GetTenantByName("payments")
	if !keepsPositionsInLog(survivor, tenant, targetLogID) || keepsPositionsInLog(survivor, tenant, laterLogID) {
		t.Fatalf("log_search = {%v}, expected valid positions in log %d and none in log %d", tenant.LogSearch, targetLogID, laterLogID)
	}
	survivor.continueInLog(tenant, &metadatapb.FoundLog{GroupId: 2, LogId: targetLogID})
	if actual := GetLogEpoch(survivor.GetTenant(tenant.Id)); actual <= laterLogID {
		t.Errorf("log epoch = %d, expected more than the lost ID %d", actual, laterLogID)
	}
}
