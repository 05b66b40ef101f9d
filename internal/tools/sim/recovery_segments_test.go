package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// fenceKeyWithoutC returns once the chain has the fence of w's key.
func (s *script) fenceKeyWithoutC(w *write) {
	s.sendKeyQuery(routeTo(s.waitForLeader(s.c)), s.tenant, w.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
	s.waitFor("the fence", func() bool { return w.key.fenceToken != 0 })
	s.waitForChainWithoutC()
}

func (s *script) waitForChainWithoutC() {
	logID := s.metadata.GetTenant(s.tenant.id).LogId
	log := s.waitForLeader(s.c).process.engine.GetGroupState(scriptGroupID).Logs[logID]
	s.advance(300 * archiveInterval)
	s.assertTrue(log.GetArchive().Chained.Covers(log), "the chain has %+v, expected all of %+v", log.GetArchive().Chained, log)
}

func TestRecoveryKeepsTheFenceOfASegmentWithoutLaterAppends(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.isolateWithUncommittedAppends(s.c, 0)
		fenced := s.newPayment()
		s.fenceKeyWithoutC(fenced)
		s.loseAllButC()
		s.submitTo(s.getTenantLeader(), fenced).expectReason(fairlogv1.Reason_KEY_FENCED)
	})
}

// The second recovery replaces the log of c, and thus imports the keys of every segment.
func TestSecondRecoveryOmitsAFenceThatTheFirstHasOmitted(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.moveLeader(s.c)
		s.advance(time.Second)
		s.dropMessages(s.a, raftpb.MsgAppResp)
		s.dropMessages(s.b, raftpb.MsgAppResp)
		s.submitTo(s.c, s.newPayment()) // c does not learn of its commit, so the first recovery adopts the chain.
		s.advance(20 * time.Millisecond)
		s.newPayment() // The hash of the next key is in an early page of an export.
		kept := s.newPayment()
		s.healNetwork()
		s.c.setIsolated(true)
		s.submitTo(s.c, kept)
		s.advance(3 * time.Second)
		s.waitForChainWithoutC()
		s.archiveFenceInUnfinishedExport(kept, 300*archiveInterval)
		s.loseAllButC()
		s.archiveSegments(1)
		s.advance(10 * time.Second)

		s.isolateWithUncommittedAppends(s.c, 1)
		s.appendRecords(1)
		s.waitForChainWithoutC()
		s.loseAllButC()
		s.submitTo(s.getTenantLeader(), kept).expectSuccess()
	})
}

func TestRecoveryDoesNotWaitForDamagedContentThatTheSurvivorHas(t *testing.T) {
	t.Parallel()
	for description, c := range map[string]struct {
		damagedIndex int // From the newest segment.
		missesAppend bool
	}{
		"known head":                     {2, false},
		"known head before later append": {2, true},
		"append of a missed segment":     {1, false},
	} {
		t.Run(description, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(2)
				s.appendRecords(1)
				s.isolateWithUncommittedAppends(s.c, 0)
				s.waitForChainWithoutC()
				if c.missesAppend {
					s.appendRecords(1)
				}
				s.trimAt(s.waitForLeader(s.c), 1).expectSuccess()
				s.waitForChainWithoutC()
				for _, m := range []*machine{s.a, s.b} {
					m.eraseDisk()
					m.restartNode()
				}
				s.c.setIsolated(false)
				s.advance(3 * time.Second)
				s.metadata = s.c.process.metadata
				s.recoverLostGroups()
				name := fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, s.listSegments(s.tenant)[c.damagedIndex])
				original, err := s.bucket.GetSuffix(name, 4*objectBytes)
				mustSucceed(err)
				damaged := slices.Clone(original)
				damaged[20] ^= 1
				mustSucceed(s.bucket.Memory.Put(name, damaged))
				s.waitFor("the recovery", func() bool {
					return s.metadata.GetGroup(scriptGroupID).Recovery == nil && len(s.metadata.GetTenant(s.tenant.id).Epochs) > 0
				})
				mustSucceed(s.bucket.Memory.Put(name, original))
				s.expectStartOffset(1)
				s.repeatAppends(nil)
			})
		})
	}
}

// c does not learn of the commit of its last append, so the recovery adopts the chain.
func TestRecoveryEvictsNothingOfALogThatReachesTheEndOfItsChain(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		expected := s.getLocalStartOffset()
		s.settings.archive.LocalAge = time.Hour
		s.restartAllNodes()
		s.appendRecords(2)
		s.moveLeader(s.c)
		s.advance(time.Second)
		s.dropMessages(s.a, raftpb.MsgAppResp)
		s.dropMessages(s.b, raftpb.MsgAppResp)
		s.submitTo(s.c, s.newPayment())
		s.advance(20 * time.Millisecond)
		s.healNetwork()
		s.c.setIsolated(true)
		s.waitForChainWithoutC()
		s.loseAllButC()
		s.assertTrue(s.getLocalStartOffset() == expected, "local start = %d, expected %d", s.getLocalStartOffset(), expected)
	})
}

// archiveLocalSegments adds three segments whose appends stay on the disks, and returns the name of the first.
func (s *script) archiveLocalSegments() string {
	s.settings.archive.LocalAge = time.Hour
	s.restartAllNodes()
	for range 3 {
		s.store(s.newWrite(s.tenant, 1, objectBytes))
		s.waitForArchive()
	}
	return fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, s.listSegments(s.tenant)[2])
}

// damageObject deletes or truncates the object with name.
func (s *script) damageObject(name string, isDeleted bool) (repair func()) {
	original, err := s.bucket.GetSuffix(name, 4*objectBytes)
	mustSucceed(err)
	s.tenant.hasDamagedArchive = true // The audit would report the object.
	if mustSucceed(s.bucket.Delete(name)); !isDeleted {
		mustSucceed(s.bucket.Memory.Put(name, original[:len(original)/2]))
	}
	return func() { mustSucceed(s.bucket.Memory.Put(name, original)) }
}

func TestRecoveryKeepsTheStoredAppendsOfAnUnreadableSegment(t *testing.T) {
	t.Parallel()
	for description, c := range map[string]struct {
		evictedCount, missedCount int // Of segments.
		isDeleted                 bool
	}{
		"first segment is missing":             {0, 0, true},
		"longer chain lacks first segment":     {0, 3, true},
		"longer chain lacks middle segment":    {2, 3, true},
		"longer chain has a truncated segment": {2, 3, false},
	} {
		t.Run(description, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.trimAt(s.a, s.tenant.endOffset).expectSuccess()
				startOffset := s.tenant.endOffset
				if c.evictedCount > 0 {
					s.archiveSegments(c.evictedCount)
				}
				name := s.archiveLocalSegments()
				s.isolateWithUncommittedAppends(s.c, 0)
				for range c.missedCount {
					s.store(s.newWrite(s.tenant, 1, objectBytes))
				}
				s.waitForChainWithoutC()
				endOffset, repair := s.tenant.endOffset, s.damageObject(name, c.isDeleted)
				s.recoverFromC()
				s.expectReadable(startOffset, endOffset+1)
				repair()
			})
		})
	}
}

// The last append of c contradicts the chain.
func TestRecoveryReplacesNoLogByAnUnreadableChain(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		localOffset, name := s.tenant.endOffset, s.archiveLocalSegments()
		s.isolateWithUncommittedAppends(s.c, 1)
		s.appendRecords(1)
		s.waitForChainWithoutC()
		repair := s.damageObject(name, true)
		s.loseAllButC()
		s.advance(3 * time.Second)
		logs, logID := s.c.process.getGroupStore(scriptGroupID).Logs, s.metadata.GetTenant(s.tenant.id).LogId
		s.assertTrue(logs.GetStartOffset(logID) <= localOffset && localOffset < logs.GetEndOffset(logID),
			"node C stores offsets %d to %d, expected offset %d", logs.GetStartOffset(logID), logs.GetEndOffset(logID), localOffset)
		repair()
		s.appendRecords(1)
	})
}
