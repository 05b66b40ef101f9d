package sim

import (
	"fmt"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
)

func TestMovesOfAllGroupsShareTheMemoryOfTheirNode(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("shards=%d", shardCount), func(t *testing.T) { checkMoveMemory(t, shardCount) })
	}
}

func checkMoveMemory(t *testing.T, shardCount int) {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts = 7, []int{shardCount}
	sizes.storage.Logs.CacheBytes = memorylimit.NewPlan(memorylimit.MinBytes).CacheBytes
	runScriptWith(t, sizes, func(s *script) {
		for range 12 {
			s.store(s.newWrite(s.addTenant(&fairlogv1.CreateTenantRequest{}), 1, 1000))
		}
		for index, moved := range s.model.tenants[1:] {
			s.moveTenant(moved, uint32(2+index%6))
		}
		s.waitFor("the end of the moves", func() bool {
			for _, m := range s.machines {
				actual := m.process.engine.Audit().CopyCount
				s.assertTrue(actual <= 1, "node %d runs %d moves, expected at most 1", m.id, actual)
			}
			return len(s.metadata.ListGroupTenants(scriptGroupID)) == 1
		})
	})
}
