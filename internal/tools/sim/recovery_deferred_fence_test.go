package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// c resumes as a deposed leader, and proposes a fence for a key that its successor has stored and archived.
func TestRecoveryOmitsAnUncommittedFenceOfAnArchivedKey(t *testing.T) {
	t.Parallel()
	for _, sizeBytes := range []int{10, objectBytes} {
		t.Run(fmt.Sprintf("sizeBytes=%d", sizeBytes), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.moveLeader(s.c)
				s.advance(time.Second)
				s.c.setIsolated(true)
				s.c.process.isPaused = true
				archived, p := s.newWrite(s.tenant, 1, sizeBytes), s.c.process
				s.submitTo(s.waitForLeader(s.c), archived).expectSuccess()
				s.advance(time.Second)
				lastIndex := p.engine.GetReport().Replicas[scriptGroupID].AppliedIndex
				s.sendKeyQuery(routeTo(s.c), s.tenant, archived.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
				s.advance(10 * time.Millisecond)
				p.resumeLoop()
				s.advance(3 * time.Second)
				s.assertTrue(s.c.getReplicaReport().LastIndex > lastIndex, "node C has proposed no fence")
				s.loseAllButC()
				s.submitTo(s.getTenantLeader(), archived).expectSuccess()
			})
		})
	}
}

// c has not applied the acknowledged fence. It restarts while the recovery waits for the bucket.
func TestRecoveryKeepsAnUnappliedFence(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		fenced := s.newPayment()
		s.waitForArchive()
		s.b.stopForGood()
		s.sendKeyQuery(routeTo(s.waitForLeader()), s.tenant, fenced.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.waitFor("the fence", func() bool { return fenced.key.fenceToken != 0 })
		s.a.stopForGood()
		s.advance(2 * time.Second)
		s.bucket.isDown = true
		s.recoverLostGroups()
		s.advance(2 * time.Second)
		s.assertTrue(len(s.c.process.engine.GetGroupState(scriptGroupID).DeferredFences) == 1, "node C has applied the fence")
		s.c.stopNode(false)
		s.c.restartNode()
		s.bucket.isDown = false
		s.advance(3 * time.Second)
		s.submitTo(s.getTenantLeader(), fenced).expectReason(fairlogv1.Reason_KEY_FENCED)
	})
}

// The successor of c fences the key of an uncommitted append, and stores that fence and a trim in a segment.
func TestRecoveryOmitsAnArchivedFenceOfAKeptAppend(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.appendRecords(3)
		s.archiveSegments(1)
		kept := s.isolateWithUncommittedAppends(s.c, 1)[0]
		leader, segmentCount := s.waitForLeader(s.c), len(s.listSegments(s.tenant))
		s.sendKeyQuery(routeTo(leader), s.tenant, kept.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.waitFor("the fence", func() bool { return kept.key.fenceToken != 0 })
		s.trimAt(leader, 1).expectSuccess()
		for len(s.listSegments(s.tenant)) == segmentCount {
			s.advance(10 * time.Second)
		}
		s.loseAllButC()
		s.submitTo(s.getTenantLeader(), kept).expectSuccess()
	})
}
