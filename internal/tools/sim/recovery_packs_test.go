package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// c lags behind the packs. As a deposed leader, it also has appends that were never committed.
func TestRecoveryKeepsAppendsThatOnlyPacksHave(t *testing.T) {
	t.Parallel()
	for _, segmentCount := range []int{0, 1} {
		for _, uncommittedCount := range []int{0, 1, 20} {
			t.Run(fmt.Sprintf("segmentCount=%d,uncommittedCount=%d", segmentCount, uncommittedCount), func(t *testing.T) {
				runArchiveScript(t, func(s *script) {
					if segmentCount > 0 {
						s.archiveSegments(segmentCount)
					}
					s.appendRecords(1)
					uncommitted := s.isolateWithUncommittedAppends(s.c, uncommittedCount)
					s.appendRecords(2)
					s.advance(time.Second)
					expected := s.tenant.endOffset
					s.assertTrue(len(s.listSegments(s.tenant)) == segmentCount, "segments = %v, expected %d", s.listSegments(s.tenant), segmentCount)
					s.loseAllButC()
					s.expectEpochStart(expected)
					s.expectReadable(0, expected)
					s.repeatAppends(uncommitted)
				})
			})
		}
	}
}

func TestRestartedRecoveryStartsTheEpochAtTheEndOfThePacks(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.appendRecords(1)
		s.isolateWithUncommittedAppends(s.c, 0)
		s.appendRecords(2)
		s.advance(time.Second)
		expected := s.tenant.endOffset
		for _, m := range []*machine{s.a, s.b} {
			m.eraseDisk()
			m.restartNode()
		}
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		s.crashAfterSalvage()
		s.advance(10 * time.Second)
		s.metadata = s.c.process.metadata
		s.expectReadable(0, expected)
		s.expectEpochStart(expected)
	})
}

// The trim passes the end of c's log, and appends that were never uploaded.
func TestRecoveryKeepsTheTrimAndTheFenceThatOnlyPacksHave(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.isolateWithUncommittedAppends(s.c, 0)
		s.bucket.isDown = true
		s.appendRecords(3)
		leader, fenced, startOffset := s.waitForLeader(s.c), s.newPayment(), s.tenant.endOffset-1
		s.trimAt(leader, startOffset).expectSuccess()
		s.sendKeyQuery(routeTo(leader), s.tenant, fenced.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.waitFor("the fence", func() bool { return fenced.key.fenceToken != 0 })
		s.bucket.isDown = false
		s.advance(3 * time.Second)
		s.loseAllButC()
		s.expectEpochStart(startOffset + 1)
		s.expectStartOffset(startOffset)
		s.submitTo(s.getTenantLeader(), fenced).expectReason(fairlogv1.Reason_KEY_FENCED)
		s.repeatAppends(nil)
	})
}

// loseAllButCWithoutPacks is loseAllButC, with packs that are damaged until the recovery ends.
func (s *script) loseAllButCWithoutPacks() {
	for _, m := range []*machine{s.a, s.b} {
		m.eraseDisk()
		m.restartNode()
	}
	s.c.setIsolated(false)
	s.advance(2 * time.Second)
	s.metadata = s.c.process.metadata
	s.recoverLostGroups()
	directory, originals := s.metadata.GetArchiveID()+"/packs/1/", map[string][]byte{}
	for _, name := range s.listObjects("packs/1/") {
		original, err := s.bucket.GetSuffix(directory+name, 4*objectBytes)
		mustSucceed(err)
		mustSucceed(s.bucket.Memory.Put(directory+name, []byte("damaged")))
		originals[directory+name] = original
	}
	s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(scriptGroupID).Recovery == nil })
	for name, original := range originals {
		mustSucceed(s.bucket.Memory.Put(name, original))
	}
	s.advance(time.Second)
}

// c has been cut off for longer than the retention, and the archived records are new.
func TestRecoveryDoesNotAgeAdoptedRecordsByTheSurvivorsOutage(t *testing.T) {
	const retentionAge = 30 * time.Second
	runArchiveScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(retentionAge)})
		s.appendRecords(1)
		s.isolateWithUncommittedAppends(s.c, 0)
		s.advance(retentionAge)
		s.appendRecords(2)
		s.advance(time.Second)
		s.loseAllButC()
		s.expectStartOffset(1)
		s.advance(retentionAge + 2*time.Second)
		s.expectStartOffset(3)
	})
}
