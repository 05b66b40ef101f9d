package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestUploadWhosePausesAddUpToTwoMinutesIsEnded(t *testing.T) {
	runScript(t, func(s *script) {
		leader, options := route{machine: s.a, timeout: time.Hour}, attemptOptions{chunkInterval: 3 * time.Second}
		short := s.submit(leader, s.newWrite(s.tenant, 8, 64<<10), options)
		long := s.submit(leader, s.newWrite(s.tenant, 64, 64<<10), options)
		s.advance(125 * time.Second)
		short.expectSuccess()
		long.expectReason(fairlogv1.Reason_TIMEOUT)
	})
}
