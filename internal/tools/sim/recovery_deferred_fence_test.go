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

// appendAsDeposedLeader isolates and pauses the leader c, and lets it propose w after beforeAppend. No archive can show
// that w was not committed, because it is newer than all that the successor has committed.
func (s *script) appendAsDeposedLeader(w *write, beforeAppend func()) {
	p := s.c.process
	s.c.setIsolated(true)
	p.isPaused = true
	beforeAppend()
	s.submitTo(s.c, w)
	s.advance(10 * time.Millisecond)
	p.resumeLoop()
	s.advance(3 * time.Second)
}

// archiveFenceInUnfinishedExport fences the key of c's uncommitted write w, and stops a and b once the bucket has that fence.
// The export is unfinished, so it does not show that w was never committed. After a long outage it goes to segments.
func (s *script) archiveFenceInUnfinishedExport(w *write, outage time.Duration) {
	s.advance(5 * archiveInterval)
	s.bucket.isDown = true
	s.resolveKey(w, s.c)
	for range 3000 {
		s.sendKeyQuery(routeTo(s.waitForLeader(s.c)), s.tenant, s.newWrite(s.tenant, 1, 1).key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.advance(100 * time.Microsecond)
	}
	s.advance(outage)
	s.bucket.isDown = false
	s.waitFor("the archived fence", func() bool { return s.findArchivedFences(s.tenant)[w.key] != 0 })
	s.a.stopNode(false)
	s.b.stopNode(false)
	s.assertTrue(s.findCompleteTime(s.tenant) < int64(w.key.fenceToken), "the export has ended")
}

func TestRecoveryOmitsAnArchivedFenceOfAKeptAppend(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{time.Second, 300 * archiveInterval} {
		t.Run(outage.String(), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.waitForArchive()
				kept := s.isolateWithUncommittedAppends(s.c, 1)[0]
				s.archiveFenceInUnfinishedExport(kept, outage)
				s.loseAllButC()
				s.submitTo(s.getTenantLeader(), kept).expectSuccess()
			})
		})
	}
}

// The uncommitted append is older than the fence, or follows it because c resumes as a deposed leader.
func TestRecoveryWithAnUncommittedAppendKeepsTheArchivedFenceOfAnotherKey(t *testing.T) {
	t.Parallel()
	for _, isOlder := range []bool{false, true} {
		for _, delay := range []time.Duration{5 * archiveInterval, 260 * archiveInterval} { // The fence is in a pack, or in a segment.
			t.Run(fmt.Sprintf("isOlder=%t,delay=%v", isOlder, delay), func(t *testing.T) {
				runArchiveScript(t, func(s *script) {
					s.moveLeader(s.c)
					s.advance(time.Second)
					uncommitted, fenced := s.newPayment(), s.newPayment()
					if s.c.setIsolated(true); isOlder {
						s.submitTo(s.c, uncommitted)
						s.resolveKey(fenced, s.c)
					} else {
						s.appendAsDeposedLeader(uncommitted, func() { s.resolveKey(fenced, s.c) })
					}
					s.advance(3*time.Second + delay)
					s.loseAllButC()
					s.assertTrue((uncommitted.key.stored == nil) == isOlder, "the uncommitted append is %v", uncommitted.key.stored)
					s.submitTo(s.getTenantLeader(), fenced).expectReason(fairlogv1.Reason_KEY_FENCED)
				})
			})
		}
	}
}
