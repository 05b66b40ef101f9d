package metadata

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestFirstBootOfAnAddedReplicaStaysUntilARecoveryOfTheMetadata(t *testing.T) {
	s := newTestState(t, 3, 1)
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_AddGroups{AddGroups: &fairlogv1.AddGroupsRequest{Count: 1}}})
	founded, added := s.GetGroup(1).InitialReplicas, s.GetGroup(2).InitialReplicas
	expectFirstBoot := func(groupID uint32, replicaID, expected uint64, isExpectedTracked bool) {
		t.Helper()
		if actual, isTracked := GetFirstBootID(s.GetGroup(groupID), replicaID); actual != expected || isTracked != isExpectedTracked {
			t.Errorf("first boot of replica %d = %d, %t, expected %d, %t", replicaID, actual, isTracked, expected, isExpectedTracked)
		}
	}
	for _, bootID := range []uint64{7, 8} {
		request := &metadatapb.RecordFirstBoot{BootId: bootID, ReplicaIds: []uint64{founded[0], added[0]}}
		applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecordFirstBoot{RecordFirstBoot: request}})
	}
	expectFirstBoot(1, founded[0], 0, false)
	expectFirstBoot(2, added[0], 7, true)
	expectFirstBoot(2, added[1], 0, true)

	lost := &metadatapb.RecoverGroups_LostGroup{Id: GroupID, MemberReplicas: s.GetGroup(GroupID).MemberReplicas}
	request := &metadatapb.RecoverGroups{NodeId: 1, Groups: []*metadatapb.RecoverGroups_LostGroup{lost}}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}})
	expectFirstBoot(2, added[1], 0, false)
}
