package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// expectViolation ends the test of an open bug, whose step violates check with a message that contains text.
// Any other violation fails the test.
func (s *script) expectViolation(slug string, check Check, text string, step func()) {
	s.t.Helper()
	var actual *Violation
	func() {
		defer func() {
			cause := recover()
			if actual, _ = cause.(*Violation); cause != nil && (actual == nil || actual.Check != check || !strings.Contains(actual.Message, text)) {
				panic(cause)
			}
		}()
		step()
	}()
	knownissue.ExpectFailure(s.t, slug, actual != nil, "violation = %v, expected none", actual)
}

// expectLostAppends ends the test of a bug that lets a leader without the acknowledged appends answer a read.
func (s *script) expectLostAppends(slug string) {
	s.t.Helper()
	clear(s.model.raft.appliedHashes) // Otherwise the raft check precedes the client's wrong answer.
	s.expectViolation(slug, checkRead, "the log was", func() {
		if s.advance(5 * time.Second); s.findLeader(scriptGroupID) != nil {
			s.readFrom(s.findLeader(scriptGroupID), nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
		}
	})
}

func TestFalseConfirmationLosesNoAppend(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseCommitsOnB(true)
		s.expectNoLeader(3 * time.Second)
		s.requestConfirmation(s.b, false)
		s.expectLostAppends("false-confirmation")
	})
}

func TestRestoreUnderAssumeNoRollbackLosesNoAppend(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.assumesNoRollback = true
	runScriptWith(t, sizes, func(s *script) {
		s.loseCommitsOnB(true)
		s.expectLostAppends("false-confirmation")
	})
}

// restoreDiskAndMark stops a, and starts b beside c from an earlier disk and runtime directory.
func (s *script) restoreDiskAndMark(disk *backup, restoreMark func()) {
	s.a.stopNode(false)
	s.b.rollBackDisk(disk, false)
	restoreMark()
	s.c.setIsolated(false)
	s.b.restartNode()
	s.c.restartNode()
}

func TestMachineSnapshotWithMemoryLosesNoAppend(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		disk, runtimeMemory := s.b.takeBackup(), s.b.runtimeMemory
		s.appendRecords(20)
		s.restoreDiskAndMark(disk, func() { s.b.runtimeMemory = runtimeMemory })
		s.expectLostAppends("old-disk-votes-beside-first-release")
	})
}

func TestDirectoryThatMovesBetweenMachinesOfOneIDAndHardwareAddressLosesNoAppend(t *testing.T) {
	runScript(t, func(s *script) {
		startOriginal := s.moveDirectoryToClone("address-1", "address-1")
		s.requestConfirmation(s.b, false).expectSuccess()
		s.appendRecords(20)
		startOriginal()
		s.expectLostAppends("moved-directory-original-votes")
	})
}

func TestImageFromBeforeTheFirstStartOfAOneNodeClusterDoesNotLeadAlone(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount = 1
	runBareScript(t, sizes, func(s *script) {
		s.a = s.machines[0]
		image := s.a.takeBackup()
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.a.seeds = []string{"node2.invalid:7400"}
		s.restartUntilReady(s.a)
		s.addNode("b")
		s.addNode("c")
		s.waitFor("the new nodes", func() bool { return len(s.machines) == 3 && s.machines[2].hasAnyMember() })
		s.waitForRest()
		s.appendRecords(3)
		s.a.seeds, s.a.isForeign = nil, true
		s.a.rollBackDisk(image, true)
		s.a.setIsolated(true)
		s.model.raft = newModel().raft // The image repeats the first terms.
		s.a.restartNode()
		s.advance(5 * time.Second)
		role := s.a.getReplicaReport().Role
		knownissue.ExpectFailure(t, "one-node-image-leads-alone", role == "leader", "role of the isolated image = %s, expected unconfirmed", role)
	})
}

func TestMembersThatARecoveryGaveUpAcknowledgeNoAppend(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		s.advance(5 * time.Second)
		s.a.isForeign, s.b.isForeign = true, true
		p, result := s.c.process, &answer{script: s}
		plan, failure := s.planRequest(s.c, &fairlogv1.RecoverNodeRequest{}, s.a, s.b)
		s.assertTrue(failure == nil, "failure of the plan = %v, expected none", failure)
		s.discardLostHistory(s.c, plan.Command)
		p.Post(func() { p.engine.RecoverGroups(context.Background(), plan.Command, result.setResult) })
		result.expectSuccess()
		s.advance(2 * time.Second)
		s.submitTo(s.c, s.newPayment()).expectSuccess()
		clear(s.model.raft.appliedHashes)
		s.expectViolation("recovered-members-keep-serving", checkOrder, "two appends at offset 3", func() {
			s.submitTo(s.a, s.newPayment())
			s.advance(time.Second)
		})
	})
}

func TestRecoveryKeepsEveryAcknowledgedAppend(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		s.appendRecords(5)
		expected := s.tenant.endOffset
		s.loseAllButC()
		actual := s.readLog(nodeapi.ReadRequest{}).EndOffset
		knownissue.ExpectFailure(t, "recovery-discards-archived-records", actual < expected, "end offset = %d, expected %d", actual, expected)
	})
}

func TestRecoveredGroupCommitsOnTwoDisks(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.advance(2 * time.Second)
		result := s.submitTo(s.c, s.newPayment())
		s.waitFor("an answer", func() bool { return result.isDone })
		knownissue.ExpectFailure(t, "recovery-discards-archived-records", result.failure == nil,
			"failure of an append with one running node = %v, expected a refusal", result.failure)
	})
}

func TestRestoreHasEveryAcknowledgedAppend(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.appendRecords(1)
		restored, _ := s.openBucketView().restoreTenant(s.tenant)
		knownissue.ExpectFailure(t, "archive-lag-loses-last-appends", restored.EndOffset < s.tenant.endOffset,
			"a restore ends at offset %d, expected %d", restored.EndOffset, s.tenant.endOffset)
	})
}

// expireKey returns a stored write whose key the tenant has forgotten.
func (s *script) expireKey() *write {
	s.useTenantWithRetention()
	expired := s.newPayment()
	s.store(expired)
	s.skipIdleTime(26 * time.Hour)
	s.expectOnlyOldKeyExpired(expired)
	return expired
}

// expectSecondCopy ends the test of a bug that stores the retry of expired.
func (s *script) expectSecondCopy(slug string, expired *write) {
	s.t.Helper()
	leader := s.getTenantLeader()
	s.expectViolation(slug, checkIdempotency, "is stored at offsets", func() {
		s.submitTo(leader, expired).expectReason(fairlogv1.Reason_KEY_EXPIRED)
	})
}

func TestExpiredKeyWithoutAFirstSentTimeIsNotStoredAgain(t *testing.T) {
	runScript(t, func(s *script) {
		expired := s.expireKey()
		expired.key.firstSentTime = 0
		s.expectSecondCopy("expired-uuid-key-stored-twice", expired)
	})
}

func TestClocksThatAreBehindForDaysReviveNoKey(t *testing.T) {
	runScript(t, func(s *script) {
		expired := s.expireKey()
		s.setAllClocks(-7 * dayDuration)
		s.skipWithWrongClocks(time.Hour)
		s.submitTo(s.getTenantLeader(), expired).expectReason(fairlogv1.Reason_KEY_EXPIRED)
		s.skipWithWrongClocks(25 * time.Hour)
		s.expectSecondCopy("slow-clocks-store-expired-key-again", expired)
	})
}

func TestCommitTimeThatAReaderHasSeenDoesNotDecrease(t *testing.T) {
	runScript(t, func(s *script) {
		s.setAllClocks(10 * yearDuration)
		s.restartAllNodes()
		readNewCommitTime := func() int64 {
			offset := s.tenant.endOffset
			s.appendRecords(1)
			result := s.readLog(nodeapi.ReadRequest{Offset: offset})
			return result.TimeCuts.FindDate(result.Appends[0].CommitTime)
		}
		first := readNewCommitTime()
		s.skipIdleTime(11 * time.Minute)
		s.advance(3 * time.Second)
		second := readNewCommitTime()
		knownissue.ExpectFailure(t, "corrected-commit-times-decrease", second < first,
			"commit time of the next record = %v, expected at least %v", time.Unix(0, second).UTC(), time.Unix(0, first).UTC())
	})
}

func TestRebootDuringAZoneOutageStopsNoGroup(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		s.appendRecords(1)
		s.b.process.crash(true)
		s.advance(time.Minute)
		s.assertTrue(s.a.process.isServing() && s.b.process.isServing(), "nodes A and B do not both run")
		hasLeader := s.findLeader(scriptGroupID) != nil
		knownissue.ExpectFailure(t, "reboot-during-zone-outage-waits", !hasLeader, "the group has a leader after a minute = %t, expected true", hasLeader)
	})
}

func TestDataGroupIsFoundedWithoutItsFirstZone(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runBareScript(t, sizes, func(s *script) {
		s.getMachine(4).stopNode(false)
		s.advance(10 * time.Second)
		s.assertTrue(s.findLeader(metadata.GroupID) != nil, "the metadata group has no leader")
		hasLeader := s.findLeader(2) != nil
		knownissue.ExpectFailure(t, "founding-needs-third-zone", !hasLeader, "group 2 has a leader = %t, expected true", hasLeader)
	})
}

func TestFullFollowerThatLacksMuchOfTheLogRejoinsTheQuorum(t *testing.T) {
	runScript(t, func(s *script) {
		s.keepFreeBytes(s.c, 0)
		s.assertTrue(s.c.process.store.GetSpace().Level == storage.SpaceFull, "space = %+v, expected a full disk", s.c.process.store.GetSpace())
		for range 6 {
			s.store(s.newWrite(s.tenant, 20, 60000))
			s.keepFreeBytes(s.c, 0)
		}
		s.moveLeader(s.a)
		s.b.stopNode(false)
		for range 10 {
			s.keepFreeBytes(s.c, 0)
		}
		result := s.trimAt(s.a, s.tenant.endOffset)
		s.waitFor("an answer", func() bool { return result.isDone })
		knownissue.ExpectFailure(t, "full-follower-never-rejoins-quorum", result.failure != nil, "failure of a trim = %v, expected none", result.failure)
	})
}

func TestAppendWithTheSameDamageOnEveryReplicaIsRepaired(t *testing.T) {
	runScript(t, func(s *script) {
		first, _ := s.storeColdAppends()
		for _, m := range s.machines {
			s.random = newRandom(1) // It chooses the bit.
			s.flipBodyBit(m, first, 0)
		}
		s.readAppend(s.a, first).expectReason(fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_REASON_UNSPECIFIED)
		s.advance(2 * time.Minute)
		result := s.readAppend(s.a, first)
		result.expectReason(fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_REASON_UNSPECIFIED)
		knownissue.ExpectFailure(t, "different-damage-on-every-replica", result.failure != nil, "failure of a read = %v, expected none", result.failure)
	})
}
