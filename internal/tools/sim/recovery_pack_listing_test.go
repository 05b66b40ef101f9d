package sim

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

func TestRecoveryOfAllGroupsSendsBoundedBucketRequestsPerGroup(t *testing.T) {
	const groupCount, maxRequestsPerGroup = 64, 50
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.archive = groupCount, archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
	runScriptWith(t, sizes, func(s *script) {
		for groupID := uint32(1); groupID <= groupCount; groupID++ {
			s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID})
			s.store(s.newPayment())
		}
		s.advance(3 * archiveInterval)
		initialStepCount := s.bucket.stepCount
		s.loseAllButC()
		s.waitFor("the end of the recovery", func() bool { return !s.isRecovering() })
		actual := (s.bucket.stepCount - initialStepCount) / 2 / groupCount
		s.assertTrue(actual <= maxRequestsPerGroup, "requests per group = %d, expected at most %d", actual, maxRequestsPerGroup)
	})
}
