package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// After a restart of all nodes, the creation is an unapplied entry of the metadata leader. The only evidence of its
// commit is the tenant's log, which is on other nodes or in an unapplied entry.
func TestRecoveryKeepsTheIDOfATenantThatHasALog(t *testing.T) {
	t.Parallel()
	for _, groupID := range []uint32{1, 2} {
		for _, appendCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("groupID=%d,appendCount=%d", groupID, appendCount), func(t *testing.T) {
				sizes := makeScriptSettings()
				sizes.nodeCount, sizes.groupCount, sizes.storage.CheckpointInterval = 6, 2, time.Minute
				runScriptWith(t, sizes, func(s *script) {
					s.advance(5*time.Second - s.now) // The nodes save their metadata near each multiple of 2 s, and must not save the creation.
					survivor := s.findLeader(metadata.GroupID)
					lost := slices.DeleteFunc(s.listMemberMachines(metadata.GroupID), func(m *machine) bool { return m == survivor })
					created := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID})
					s.assertTrue(s.findLeader(metadata.GroupID) == survivor, "the metadata leader has changed")
					for range appendCount {
						s.store(s.newWrite(created, 1, 10))
					}
					s.advance(5 * time.Millisecond)
					for _, m := range lost {
						m.stopForGood()
					}
					running := slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return slices.Contains(lost, m) })
					for _, m := range running {
						m.stopNode(false)
					}
					for _, m := range running {
						m.restartNode()
					}
					s.advance(2 * time.Second)
					s.assertTrue(survivor.process.metadata.GetTenant(created.id) == nil, "the survivor has applied the creation")
					s.recoverLostGroups()
					s.assertTrue(survivor.process.metadata.GetTenant(created.id) != nil, "the recovery has changed tenant ID %d", created.id)
					s.store(s.newWrite(created, 1, 10))
					s.assertTrue(created.endOffset == uint64(appendCount+1), "end offset = %d, expected %d", created.endOffset, appendCount+1)
				})
			})
		}
	}
}
