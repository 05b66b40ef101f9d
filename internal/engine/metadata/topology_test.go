package metadata

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func newTestStateOfVersion(t *testing.T, formatVersion uint32, spec Spec) *State {
	cluster, err := NewCluster(spec)
	if err != nil {
		t.Fatal(err)
	}
	cluster.FormatVersion = formatVersion
	s := NewState()
	s.Restore(cluster)
	return s
}

func TestReplacementOfARemovedNodeCanBeRemovedButNoOtherMember(t *testing.T) {
	for _, hasOneZone := range []bool{false, true} {
		for _, formatVersion := range []uint32{FormatVersion2, FormatVersion3} {
			spec := newSpec(9, 3)
			for index := 0; hasOneZone && index < len(spec.Nodes); index++ {
				spec.Nodes[index].Zone = "a"
			}
			s := newTestStateOfVersion(t, formatVersion, spec)
			applyCommands(t, s, newRemove(GetNodeID(s.GetGroup(1).DesiredReplicas[0])))
			desired := s.GetGroup(1).DesiredReplicas
			expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newRemove(GetNodeID(desired[1])), newRemove(GetNodeID(desired[2])))
			if formatVersion == FormatVersion2 {
				expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newRemove(GetNodeID(desired[0])))
				continue
			}
			applyCommands(t, s, newRemove(GetNodeID(desired[0])))
			expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newRemove(GetNodeID(desired[1])))
		}
	}
}

func TestAddedNodeReceivesNoReservationsAboveTheCapacity(t *testing.T) {
	const reservedRate = 50_000_000
	unreserved := newTestState(t, 6, 6)
	applyCommands(t, unreserved, newAddNode(7, "a"), newRegister(7, 9, 0))
	// Version 2 keeps the result of its release.
	for formatVersion, expectedRate := range map[uint32]int64{FormatVersion2: 2 * reservedRate, FormatVersion3: reservedRate} {
		s := newTestStateOfVersion(t, formatVersion, newSpec(6, 6))
		for _, group := range unreserved.GetGroups()[1:] {
			if hasReplicaOn(group.DesiredReplicas, 7) {
				applyCommands(t, s, newCreate(&tenantRequest{Name: string('a' + rune(group.Id)), GroupId: group.Id, ReservedRate: reservedRate}))
			}
		}
		applyCommands(t, s, newAddNode(7, "a"), newRegister(7, 9, 0))
		var actualRate, groupCount int64
		for _, group := range s.GetGroups()[1:] {
			if hasReplicaOn(group.DesiredReplicas, 7) {
				actualRate, groupCount = actualRate+s.shares[group.Id].reservedRate, groupCount+1
			}
		}
		if actualRate != expectedRate || groupCount != 2 {
			t.Errorf("version %d: node 7 has %d groups that reserve %d, expected 2 and %d", formatVersion, groupCount, actualRate, expectedRate)
		}
	}
}

func TestDrainingNodeIsNotRegisteredWhileItsGroupRefillsAnother(t *testing.T) {
	s := newTestState(t, 6, 4)
	replicas := s.GetGroup(1).MemberReplicas
	drainedID, refillingID := GetNodeID(replicas[0]), GetNodeID(replicas[1])
	applyCommands(t, s, newDrain(drainedID), newRegister(refillingID, 21, s.GetNode(refillingID).DiskId))
	if failure := s.CheckDiskRegistration(drainedID); failure.GetReason() != fairlogv1.Reason_FAILED_PRECONDITION {
		t.Fatalf("registration = %v, expected FAILED_PRECONDITION", failure)
	}
}
