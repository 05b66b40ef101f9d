package metadata

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestNewNameCountsAsReusedOnlyAfterARecoveryOfTheMetadataGroup(t *testing.T) {
	for groupID, expected := range map[uint32]uint64{GroupID: unknownEndOffset, 1: 0} {
		s := newTestState(t, 3, 1)
		lost := &metadatapb.RecoverGroups_LostGroup{Id: groupID, MemberReplicas: s.GetGroup(groupID).MemberReplicas}
		request := &metadatapb.RecoverGroups{NodeId: 1, Groups: []*metadatapb.RecoverGroups_LostGroup{lost}}
		applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}})
		createWithEntropy(t, s, "payments", 1)
		actual := s.GetTenantByName("payments")
		if actual.AmbiguousEndOffset != expected || (GetClientLogEpoch(actual) == FirstLogEpoch) != (expected == 0) {
			t.Errorf("tenant after a recovery of group %d = {%v}, expected ambiguous_end_offset %d, and its own first epoch unless that is 0", groupID, actual, expected)
		}
	}
}

func registerTestLog(t *testing.T, s *State, log *metadatapb.FoundLog) *metadatapb.Tenant {
	t.Helper()
	request := &metadatapb.RegisterLostTenants{Logs: []*metadatapb.FoundLog{log}}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RegisterLostTenants{RegisterLostTenants: request}})
	return s.GetTenant(log.TenantId)
}

func TestIntactLogOfALostFirstTenantIsServed(t *testing.T) {
	lost, survivor := newTestState(t, 3, 2), newTestState(t, 3, 2)
	tenantID := createWithEntropy(t, lost, "payments", 1<<30+1<<22)
	recoverTestGroup(t, survivor, GroupID)
	log := &metadatapb.FoundLog{TenantId: tenantID, GroupId: 1, LogId: tenantID + 1, ArchivedEpoch: 1 << 40}
	actual := registerTestLog(t, survivor, log)
	if GetEpochEndOffset(actual, FirstLogEpoch) != 0 || GetLogEpoch(actual) <= log.ArchivedEpoch || !MayContinueInLog(actual, log.LogId+1) {
		t.Errorf("tenant = {%v}, expected an epoch above %d at offset 0, and a search that includes log %d", actual, log.ArchivedEpoch, log.LogId+1)
	}
}

func TestLostTenantWithAReusedNameKeepsItsFirstEpoch(t *testing.T) {
	lost, survivor := newTestState(t, 3, 2), NewState()
	createWithEntropy(t, lost, "native", 1)
	survivor.Restore(lost.Snapshot())
	lost.raiseDeletedEndOffset("payments", 5)
	tenant := lost.GetTenant(createWithEntropy(t, lost, "payments", 1))
	recoverTestGroup(t, survivor, GroupID)
	actual := registerTestLog(t, survivor, &metadatapb.FoundLog{TenantId: tenant.Id, GroupId: tenant.GroupId, LogId: tenant.LogId, FirstEpochAlias: tenant.FirstEpochAlias})
	if GetClientLogEpoch(actual) != GetClientLogEpoch(tenant) {
		t.Errorf("log epoch = %d, expected %d", GetClientLogEpoch(actual), GetClientLogEpoch(tenant))
	}
}

func TestLostRestoredTenantKeepsItsKeyHasherAndRetiresItsID(t *testing.T) {
	lost, survivor, archived := newTestState(t, 3, 2), NewState(), newArchivedTenant()
	createWithEntropy(t, lost, "native", 1)
	survivor.Restore(lost.Snapshot())
	archived.Origin.TenantId, archived.Origin.HashTenantId, archived.Origin.HashSecret[3] = 1<<39, 9, 7
	restore := newStartRestore(archived, 1)
	restore.GetStartRestore().NextId = 1 << 40
	applyAndReload(t, lost, restore)
	restored := finishTestRestore(t, lost)
	recoverTestGroup(t, survivor, GroupID)
	hasher := NewKeyHasher(restored)
	actual := registerTestLog(t, survivor, &metadatapb.FoundLog{
		TenantId: restored.Id, GroupId: 1, LogId: restored.LogId, HashSecret: hasher.Hasher.GetSecret(), HashTenantId: hasher.TenantID,
	})
	if actual == nil || *NewKeyHasher(actual) != *hasher || GetEpochEndOffset(actual, FirstLogEpoch) != 0 {
		t.Fatalf("tenant = {%v}, expected the hasher of {%v} and an epoch at offset 0", actual, restored)
	}
	survivor.removeTenant(actual)
	if applyAndReload(t, survivor, restore); survivor.GetTenant(restored.Id) != nil {
		t.Errorf("a second restore has used tenant ID %d again", restored.Id)
	}
}

func TestSearchKeepsASealedLogThatIsLongerThanItsRecoveredTarget(t *testing.T) {
	lost, survivor := newTestState(t, 3, 2), NewState()
	createWithEntropy(t, lost, "native", 1)
	survivor.Restore(lost.Snapshot())
	tenant := lost.GetTenant(createWithEntropy(t, lost, "payments", 1))
	recoverTestGroup(t, survivor, GroupID)
	recoverTestGroup(t, survivor, 2)
	registerTestLog(t, survivor, &metadatapb.FoundLog{TenantId: tenant.Id, GroupId: 1, LogId: tenant.LogId})
	version := survivor.GetVersion() + 1
	ended := &metadatapb.VerifyLogs_EndedLog{Id: tenant.LogId, EndOffset: 10, Sealed: true}
	survivor.verifyLogs(&metadatapb.VerifyLogs{GroupId: 1, MetadataVersion: version, EndedLogs: []*metadatapb.VerifyLogs_EndedLog{ended}})
	target := &metadatapb.FoundLog{TenantId: tenant.Id, GroupId: 2, LogId: tenant.LogId + 1, EndOffset: 5}
	survivor.reportUnlistedLogs(&metadatapb.ReportUnlistedLogs{GroupId: 1, MetadataVersion: version})
	survivor.reportUnlistedLogs(&metadatapb.ReportUnlistedLogs{GroupId: 2, MetadataVersion: version, Logs: []*metadatapb.FoundLog{target}})
	if actual := survivor.GetTenant(tenant.Id); actual.LogId != tenant.LogId || GetEpochEndOffset(actual, FirstLogEpoch) != 10 {
		t.Errorf("tenant = {%v}, expected log %d and an epoch at offset 10", actual, tenant.LogId)
	}
}
