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
