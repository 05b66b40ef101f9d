package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestRecoveryKeepsTheAgesOfAnIdleLog(t *testing.T) {
	const retentionAge = time.Minute
	runArchiveScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(retentionAge)})
		s.appendRecords(1)
		expiryTime := s.now + retentionAge
		s.advance(retentionAge * 3 / 4)
		s.loseAllButC()
		s.expectStartOffset(0)
		s.advance(expiryTime + 3*time.Second - s.now)
		s.expectStartOffset(1)
	})
}
