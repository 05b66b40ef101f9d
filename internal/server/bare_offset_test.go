package server

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestStaleNodeReportsADeletionInsteadOfAnAmbiguousOffset(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() { f.cluster.deletedEndOffset = 5 })
	deletion := &fairlogv1.DeleteTenantRequest{Name: "alpha"}
	must(f.leader.cluster.DeleteTenant(f.admin, deletion))
	f.createTenant(f.leader, "alpha")
	f.runOnLoop(func() { f.follower.mock.applyCommands() })
	request := &fairlogv1.ReadRequest{Tenant: "alpha", Offset: 3}
	f.expectRefusal("read in the successor", getError(f.follower.log.Read(f.admin, request)), fairlogv1.Reason_POSITION_DISCARDED)
	must(f.leader.cluster.DeleteTenant(f.admin, deletion))
	f.expectRefusal("read after the deletion", getError(f.follower.log.Read(f.admin, request)), fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestAmbiguousTrimAtAStaleNodeCanBeRepeatedInTheSuccessor(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() { f.cluster.deletedEndOffset = 5 })
	for range 2 {
		f.runOnLoop(func() { f.follower.mock.applyCommands() })
		must(f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "alpha"}))
		f.createTenant(f.leader, "alpha")
	}
	f.expectRefusal("trim", getError(f.follower.log.Trim(f.admin, &fairlogv1.TrimRequest{Tenant: "alpha", Offset: 3})), fairlogv1.Reason_UNAVAILABLE)
}
