package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// The node retains the source of a move, because one replica of the target group is cut off.
func TestGroupLeavesASurplusShardThatRetainsALog(t *testing.T) {
	const waitDuration = 30 * time.Second
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.shardCounts = 6, 2, []int{3}
	blockedCount := 0
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.appendRecords(3)
		s.waitForRest()
		members := s.listMemberMachines(scriptGroupID)
		s.a, s.b, s.c = members[0], members[1], members[2]
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		s.startMoveToScriptGroup()
		s.advance(5 * time.Second)
		source := s.listSourceMembersWithZoneOfCLast()[0]
		s.assertTrue(source.process.engine.GetShardIndex(sourceGroupID) > 0, "the source group is in the first shard")
		s.restartWithShards(source, 1)
		s.advance(waitDuration)
		engine := source.process.engine
		s.assertTrue(len(engine.GetRetainedLogs()) == 1, "node %d has not retained the source", source.id)
		if engine.GetShardIndex(sourceGroupID) > 0 {
			blockedCount++
		}
		s.c.setIsolated(false)
		s.waitFor("the move to the first shard", func() bool { return engine.GetShardIndex(sourceGroupID) == 0 })
	})
	knownissue.ExpectFailure(t, "retained-log-blocks-shard-moves", blockedCount > 0,
		"groups in a surplus shard after %v = %d, expected 0", waitDuration, blockedCount)
}
