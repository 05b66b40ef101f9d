package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// A client discards the leader of the whole group after an UNAVAILABLE that names none.
func TestRefusalOfAnUnverifiedTenantNamesItsLeader(t *testing.T) {
	const targetGroupID = 4 // It is on the nodes of sourceGroupID, which keep their disks.
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 6
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.appendRecords(3)
		s.waitForRest()
		s.a = s.findLeader(metadata.GroupID)
		followers := slices.DeleteFunc(s.listMemberMachines(metadata.GroupID), func(m *machine) bool { return m == s.a })
		s.b, s.c = followers[0], followers[1]
		s.c.setIsolated(true)
		s.startMoveToGroup(targetGroupID)
		s.advance(5 * time.Second)
		s.recoverMetadataWithout(s.listMemberMachines(sourceGroupID))
		isRefused := false
		s.waitFor("a refusal of the unverified tenant", func() bool {
			if leader := s.findLeader(sourceGroupID); leader != nil {
				p := leader.process
				p.Post(func() {
					p.getShard().Read(nodeapi.ReadRequest{TenantID: s.tenant.id, MaxBytes: 1}, func(_ nodeapi.ReadResult, failure *fairlogv1.Failure) {
						if strings.Contains(failure.GetMessage(), "gets a new epoch") {
							isRefused = true
							s.assertTrue(failure.LeaderNodeId == leader.id, "leader_node_id = %d, expected %d", failure.LeaderNodeId, leader.id)
						}
					})
				})
			}
			return isRefused
		})
	})
}
