package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// The survivor is a replaced leader. The lost members have committed other records than its last entries hold.
func TestRecoveryRefusesAPositionAmongTheSurvivorsUncommittedRecords(t *testing.T) {
	t.Parallel()
	for _, crashDelay := range []time.Duration{0, 50 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second} {
		t.Run(crashDelay.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				position := nodeapi.ReadRequest{Offset: s.tenant.endOffset, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}
				s.a.setIsolated(true)
				uncommitted := s.newPayment()
				s.submitTo(s.a, uncommitted)
				s.submitTo(s.waitForLeader(s.a), s.newPayment()).expectSuccess()
				s.b.stopForGood()
				s.c.stopForGood()
				s.advance(2 * time.Second)
				s.recoverLostGroups()
				s.advance(crashDelay)
				s.a.process.crash(false)
				s.appendRecords(1)
				s.assertTrue(uncommitted.key.stored != nil, "the recovery has dropped the survivor's last entry")
				s.readFrom(s.a, position).expectSuccess()
				position.Offset++
				s.readFrom(s.a, position).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
			})
		})
	}
}

// The lost members have fenced the key of the survivor's last entry, and have archived that fence.
func TestRestoreAfterARecoveryKeepsTheKeyOfAnAppendThatTheLostMembersFenced(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.moveLeader(s.c)
		s.waitForArchive()
		s.c.setIsolated(true)
		uncommitted := s.newPayment()
		s.submitTo(s.c, uncommitted)
		s.sendKeyQuery(routeTo(s.waitForLeader(s.c)), s.tenant, uncommitted.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.waitFor("the fence", func() bool { return uncommitted.key.fenceToken != 0 })
		s.advance(5 * time.Second)
		s.a.stopForGood()
		s.b.stopForGood()
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		s.advance(5 * time.Second)
		_, keys := s.openBucketView().restoreTenant(s.tenant)
		actual, expected := keys[s.tenant.hashKey(uncommitted.key)], uncommitted.key.stored.getKeyValue()
		s.assertTrue(actual == expected, "a restore gives %+v for the key, expected %+v", actual, expected)
	})
}
