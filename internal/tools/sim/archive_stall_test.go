package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestReadsDoNotWaitForABucketThatHasStoppedAnswering(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		leader, request := s.getTenantLeader(), nodeapi.ReadRequest{MaxBytes: 1}
		s.bucket.isDown, s.bucket.fixedDelay = true, 20*time.Second
		expectPromptRefusal := func(request nodeapi.ReadRequest) {
			startedAt := s.now
			s.readFrom(leader, request).expectReason(fairlogv1.Reason_THROTTLED)
			s.assertTrue(s.now-startedAt < 100*time.Millisecond, "the refusal of %+v took %v", request, s.now-startedAt)
		}
		expectPromptRefusal(nodeapi.ReadRequest{MaxBytes: 1, SkipsArchive: true})
		s.readFrom(leader, request).expectReason(fairlogv1.Reason_THROTTLED)
		expectPromptRefusal(request)

		s.bucket.isDown, s.bucket.fixedDelay = false, 0
		s.advance(2 * time.Second)
		s.readFrom(leader, request).expectSuccess()
		s.readFrom(leader, request).expectSuccess()
	})
}
