package metadata

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestLogSearchWaitsForTheGroupsOfEveryDownNode(t *testing.T) {
	lost, s := newTestState(t, 3, 1), NewState()
	applyCommands(t, lost, newCreate(&tenantRequest{Name: "payments", GroupId: 1}))
	s.Restore(lost.Snapshot())
	tenant, firstLostID := s.GetTenantByName("payments"), s.GetNextID()
	expectFailureText(t, lost.addGroups(2), "")
	voters := lost.GetGroup(3).InitialReplicas
	recovery := &metadatapb.RecoverGroups{
		NodeId: 1, DownNodeIds: []uint32{2, 3}, Groups: []*metadatapb.RecoverGroups_LostGroup{{MemberReplicas: s.GetGroup(GroupID).MemberReplicas}},
	}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: recovery}})
	verify := &metadatapb.VerifyLogs{GroupId: 1, MetadataVersion: s.GetVersion(), EndedLogs: []*metadatapb.VerifyLogs_EndedLog{{Id: tenant.LogId}}}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_VerifyLogs{VerifyLogs: verify}})
	registration := &metadatapb.RegisterDisk{NodeId: 3, DiskId: 7, PreviousDiskId: InitialDiskID}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RegisterDisk{RegisterDisk: registration}})
	logs := &metadatapb.ReportUnlistedLogs{GroupId: 1, MetadataVersion: s.GetVersion()}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_ReportUnlistedLogs{ReportUnlistedLogs: logs}})
	expectFailureText(t, s.CheckGroupAddition(), "nodes [2] can have groups")

	groups := &metadatapb.ReportUnlistedGroups{NodeId: 2, FirstLostId: firstLostID, Groups: []*metadatapb.UnlistedGroup{{Id: 3, Voters: voters}}}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_ReportUnlistedGroups{ReportUnlistedGroups: groups}})
	expectFailureText(t, s.CheckGroupAddition(), "")
	for _, replicaID := range voters {
		if actual := s.GetGroup(3).GetDesiredReplicas(); slices.Contains(actual, replicaID) == (GetNodeID(replicaID) == 3) {
			t.Errorf("desired replicas = %v, expected %v with a new one on node 3", actual, voters)
		}
	}
	verify.MetadataVersion = s.GetVersion()
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_VerifyLogs{VerifyLogs: verify}})
	if actual := s.GetTenant(tenant.Id); !AwaitsLogReport(actual, 3) {
		t.Errorf("tenant = {%v}, expected a search that waits for group 3", actual)
	}
}

func TestGroupAfterALostIDSkipHasNoVoterOnALaterDisk(t *testing.T) {
	for _, isReplacedFirst := range []bool{false, true} {
		lost, s := newTestState(t, 3, 1), NewState()
		s.Restore(lost.Snapshot())
		firstLostID := s.GetNextID()
		lost.skipThroughID(1 << 40)
		expectFailureText(t, lost.addGroups(1), "")
		voters := lost.GetGroup(2).InitialReplicas
		s.requireGroupReports([]uint32{2, 3}, nil, firstLostID)
		registration := &metadatapb.RegisterDisk{NodeId: 3, DiskId: 7, PreviousDiskId: InitialDiskID}
		report := &metadatapb.ReportUnlistedGroups{NodeId: 2, FirstLostId: firstLostID, Groups: []*metadatapb.UnlistedGroup{{Id: 2, Voters: voters}}}
		commands := []*metadatapb.Command{
			{Operation: &metadatapb.Command_ReportUnlistedGroups{ReportUnlistedGroups: report}},
			{Operation: &metadatapb.Command_RegisterDisk{RegisterDisk: registration}},
		}
		if isReplacedFirst {
			slices.Reverse(commands)
		}
		applyCommands(t, s, commands...)
		isOnLaterDisk := func(replicaID uint64) bool { return GetNodeID(replicaID) == 3 && slices.Contains(voters, replicaID) }
		if actual := s.GetGroup(2); (actual == nil) != isReplacedFirst || slices.ContainsFunc(actual.GetDesiredReplicas(), isOnLaterDisk) {
			t.Errorf("group with isReplacedFirst=%t is {%v}, expected none or a new replica on node 3", isReplacedFirst, actual)
		}
	}
}
