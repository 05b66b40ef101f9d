package metadata

import (
	"fmt"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// Two reservations of halfRate fit DefaultPointCapacity, but not the three quarters that format version 4 permits.
const halfRate = 30_000_000

func TestLowerPointCapacityKeepsAQuarterUnreserved(t *testing.T) {
	for pointCapacity, expectedText := range map[uint64]string{39_000_000: "permits reservations of 29250000", 40_000_000: ""} {
		s := newTestState(t, 3, 2)
		applyCommands(t, s, newCreate(&tenantRequest{Name: "a", ReservedRate: halfRate}))
		request := &fairlogv1.UpdateClusterRequest{PointCapacity: &pointCapacity}
		expectFailureText(t, s.Apply(s.GetVersion()+1, &metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: request}}), expectedText)
	}
}

func TestDrainKeepsAQuarterUnreserved(t *testing.T) {
	for formatVersion, expectedText := range map[uint32]string{FormatVersion3: "", FormatVersion4: "would reserve 60000000"} {
		s := newTestStateOfVersion(t, formatVersion, newSpec(6, 2))
		applyCommands(t, s, newCreate(&tenantRequest{Name: "a", GroupId: 1, ReservedRate: halfRate}, &tenantRequest{Name: "b", GroupId: 2, ReservedRate: halfRate}))
		expectFailureText(t, s.Apply(s.GetVersion()+1, newDrain(1)), expectedText)
	}
}

func TestAddedNodeKeepsAQuarterUnreserved(t *testing.T) {
	unreserved := newTestState(t, 6, 6)
	applyCommands(t, unreserved, newAddNode(7, "a"), newRegister(7, 9, 0))
	for formatVersion, expected := range map[uint32]int64{FormatVersion3: 2 * halfRate, FormatVersion4: halfRate} {
		s := newTestStateOfVersion(t, formatVersion, newSpec(6, 6))
		for _, group := range unreserved.GetGroups()[1:] {
			if hasReplicaOn(group.DesiredReplicas, 7) {
				applyCommands(t, s, newCreate(&tenantRequest{Name: fmt.Sprint("t", group.Id), GroupId: group.Id, ReservedRate: halfRate}))
			}
		}
		applyCommands(t, s, newAddNode(7, "a"), newRegister(7, 9, 0))
		var actual int64
		for _, group := range s.GetGroups()[1:] {
			if hasReplicaOn(group.DesiredReplicas, 7) {
				actual += s.shares[group.Id].reservedRate
			}
		}
		if actual != expected {
			t.Errorf("at format version %d, the reserved rate of node 7 = %d, expected %d", formatVersion, actual, expected)
		}
	}
}
