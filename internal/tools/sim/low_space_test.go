package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func runTwoGroupScript(t *testing.T, body func(s *script)) {
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, body)
}

// lowerSpace brings every disk to storage.SpaceLow, although the nodes free their spare segments.
func (s *script) lowerSpace() {
	for range 30 {
		for _, m := range s.machines {
			m.disk.setFreeBytes(3 << 20)
		}
		s.advance(100 * time.Millisecond)
	}
}

func TestLowSpaceEndsASlowUpload(t *testing.T) {
	runScript(t, func(s *script) {
		upload := s.submit(route{machine: s.a, timeout: time.Hour}, s.newWrite(s.tenant, 64, 64<<10), attemptOptions{chunkInterval: time.Second})
		s.advance(2 * time.Second)
		s.lowerSpace()
		upload.expectReason(fairlogv1.Reason_DISK_FULL)
	})
}

func TestLowSpaceDoesNotLeaveAMovingTenantSealed(t *testing.T) {
	runTwoGroupScript(t, func(s *script) {
		moved := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.lowerSpace()
		s.moveTenant(moved, 2)
		s.waitFor("the move", func() bool { return s.metadata.GetTenant(moved.id).GroupId == 2 })
	})
}

func TestLowSpaceRefusesTheLargestTenantOfAllGroups(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 3} {
		t.Run(fmt.Sprint("shardCount=", shardCount), func(t *testing.T) { checkRefusalOfLargestTenant(t, shardCount) })
	}
}

func checkRefusalOfLargestTenant(t *testing.T, shardCount int) {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts = 2, []int{shardCount}
	runScriptWith(t, sizes, func(s *script) {
		small, smallest := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2}), s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.store(s.newWrite(s.tenant, 1, 50000))
		s.store(s.newWrite(small, 1, 1000))
		s.store(s.newWrite(smallest, 1, 10))
		s.lowerSpace()
		s.submitTo(s.findLeader(scriptGroupID), s.newPayment()).expectReason(fairlogv1.Reason_DISK_FULL)
		s.submitTo(s.findLeader(2), s.newWrite(small, 1, 10)).expectSuccess()
	})
}
