package metadata

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestMetadataRecoveryCompletesALostMoveUnlessAnEpochCanPrecedeIt(t *testing.T) {
	for name, c := range map[string]struct {
		recoveredGroupIDs []uint32 // Their recoveries are unfinished in the surviving metadata.
		logIDOffsets      []int64  // From the next ID. The first log is in group 2, and the second in group 3.
		expectedGroupID   uint32
	}{
		"one move":                     {nil, []int64{0}, 2},
		"two moves":                    {nil, []int64{0, 1}, 3},
		"an allocated ID":              {nil, []int64{-1}, 1},
		"after a lost recovery":        {nil, []int64{searchedIDCount}, 1},
		"the source is being rebuilt":  {[]uint32{1}, []int64{0}, 1},
		"the target is being rebuilt":  {[]uint32{2}, []int64{0}, 1},
		"the source is to be verified": {[]uint32{GroupID}, []int64{0}, 1},
	} {
		s := newTestState(t, 3, 3)
		s.formatVersion.Store(FormatVersion3)
		applyCommands(t, s, newCreate(&tenantRequest{Name: "payments", GroupId: 1}))
		for _, groupID := range c.recoveredGroupIDs {
			recoverTestGroup(t, s, groupID)
		}
		tenant := s.GetTenantByName("payments")
		lost := &metadatapb.RecoverGroups_LostGroup{Id: GroupID, MemberReplicas: s.GetGroup(GroupID).MemberReplicas}
		request := &metadatapb.RecoverGroups{NodeId: 1, Groups: []*metadatapb.RecoverGroups_LostGroup{lost}}
		logIDsByGroup := map[uint32]uint64{1: tenant.LogId}
		for index, offset := range c.logIDOffsets {
			target := &metadatapb.FoundLog{TenantId: tenant.Id, GroupId: uint32(2 + index), LogId: uint64(int64(s.GetNextID()) + offset)}
			request.MoveTargets, logIDsByGroup[target.GroupId] = append(request.MoveTargets, target), target.LogId
		}
		applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}})
		actual := s.GetTenant(tenant.Id)
		if actual.GroupId != c.expectedGroupID || actual.LogId != logIDsByGroup[c.expectedGroupID] || actual.LogSearch == nil {
			t.Errorf("%s: tenant = {%v}, expected log %d in group %d, with a log search", name, actual, logIDsByGroup[c.expectedGroupID], c.expectedGroupID)
		}
	}
}
