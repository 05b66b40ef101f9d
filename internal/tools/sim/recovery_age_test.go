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

func TestRecoveryDoesNotAgeArchivedRecordsByAClockStep(t *testing.T) {
	t.Parallel()
	for name, knownRecordCount := range map[string]int{"idle log": 1, "unknown log": 0} {
		t.Run(name, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.useTenantWithRetention()
				s.appendRecords(knownRecordCount)
				s.skipIdleTime(2 * clockTestRetention)
				s.advance(3 * time.Second)
				s.c.setIsolated(true)
				s.submitTo(s.waitForLeader(s.c), s.newPayment()).expectSuccess()
				s.setAllClocks(2 * dayDuration)
				s.skipWithWrongClocks(11 * time.Minute)
				s.submitTo(s.waitForLeader(s.c), s.newPayment()).expectSuccess()
				s.waitForChainWithoutC()
				s.loseAllButC()
				s.expectStartOffset(uint64(knownRecordCount))
			})
		})
	}
}

func TestRecoveryKeepsTheDateOfAnArchivedKeyHorizon(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.useTenantWithRetention()
		s.store(s.newPayment())
		s.setAllClocks(yearDuration)
		s.restartAllNodes()
		s.store(s.newPayment())
		s.setAllClocks(0)
		s.restartAllNodes()
		s.skipIdleTime(11 * time.Minute)
		old := s.newPayment()
		s.store(old)
		s.c.setIsolated(true)
		s.waitForLeader(s.c)
		s.skipIdleTime(26 * time.Hour)
		s.waitForChainWithoutC()
		s.loseAllButC()
		s.expectOnlyOldKeyExpired(old)
	})
}
