package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// A seed stops reproducing its bug as soon as the code changes, so these scripts keep the bugs that seeds found.

func TestSnapshotCarriesChunksThatALaterEntryPublishes(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		w := s.newWrite(s.tenant, 2, 50000)
		s.submit(routeTo(s.a), w, attemptOptions{chunkInterval: 2 * time.Second})
		s.advance(1950 * time.Millisecond) // A checkpoint holds the first chunk, so the restarted leader lacks its entry.
		s.b.stopNode(true)
		s.advance(200 * time.Millisecond)
		s.a.process.crash(false)
		s.advance(time.Second)
		s.assertTrue(w.key.stored == nil, "the upload was committed without a quorum")
		s.c.restartNode()
		s.waitFor("the commit of the upload", func() bool { return w.key.stored != nil })
		s.assertTrue(s.counts["log: copying a snapshot"] > 0, "no snapshot was copied")
	})
}

func TestPowerLossRightAfterATopologyChangeLeavesAMetadataQuorum(t *testing.T) {
	runScript(t, func(s *script) {
		s.addGroup()
		for _, m := range s.machines {
			s.waitFor("the new replica", func() bool { return m.process.engine.GetGroupState(2) != nil })
		}
		s.advance(5 * time.Millisecond)
		for _, m := range s.machines {
			m.stopNode(true)
		}
	})
}

func TestSettledGroupSurvivesTheLossOfItsLeadersDisk(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.eraseDisk()
		s.b.restartNode()
		s.waitFor("the replacement of the replicas", func() bool { return !s.b.hasLostData() })
		s.waitForLeader().eraseDisk()
		for _, m := range s.machines {
			m.stopNode(true)
		}
	})
}

func TestReplacedLeaderDoesNotCallAStoredKeyFenced(t *testing.T) {
	runScript(t, func(s *script) {
		w := s.newWrite(s.tenant, 2, 50000)
		s.a.setIsolated(true)
		s.a.process.isPaused = true
		s.submitTo(s.waitForLeader(s.a), w).expectSuccess()
		retry := s.submit(routeTo(s.a), w, attemptOptions{stallAtBytes: 1})
		s.advance(time.Millisecond)
		s.sendKeyQuery(routeTo(s.a), s.tenant, w.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.advance(time.Millisecond)
		s.a.process.resumeLoop()
		retry.expectReason(fairlogv1.Reason_UNAVAILABLE)
	})
}

func TestLeaderWithAStalledDiskHandsOffDuringADrain(t *testing.T) {
	runScript(t, func(s *script) {
		added := s.addNode(s.b.zone)
		s.waitFor("the registration", func() bool { return s.metadata.GetNode(added.id).GetDiskId() != 0 })
		s.a.disk.isSyncStalled = true
		s.drainNode(s.b)
		s.waitFor("the end of the drain", func() bool { return !s.b.hasAnyMember() })
	})
}

func TestClusterStartsFromCopiesOfAllItsDirectories(t *testing.T) {
	runScript(t, func(s *script) {
		for _, m := range s.machines {
			m.stopNode(false)
			m.rollBackDisk(m.takeBackup(), true)
		}
	})
}

func TestLeaderWithAStalledDiskHandsOffWhenAFollowerNeedsASnapshot(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		s.appendRecords(5)
		s.advance(2 * time.Second)
		s.dropMessages(s.b, raftpb.MsgPreVote)
		s.a.process.crash(false) // After its restart it has no entry below its checkpoint.
		s.waitForLeader()
		s.healNetwork()
		s.a.disk.isSyncStalled = true
		s.c.restartNode()
		s.appendRecords(1)
	})
}

func TestAppendAfterAFailedTransferHasACurrentCommitTime(t *testing.T) {
	runScript(t, func(s *script) {
		s.advance(time.Second)
		s.b.process.isPaused = true
		s.transferLeader(s.a, scriptGroupID, s.b.id)
		s.advance(10 * time.Millisecond)
		s.sendKeyQuery(routeTo(s.a), s.tenant, s.newPayment().key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.advance(300 * time.Millisecond)
		w, sentTime := s.newPayment(), s.getWallTime()
		s.submitTo(s.a, w).expectSuccess()
		s.assertTrue(w.key.stored.CommitTime >= sentTime, "commit time = %d, expected at least the send time %d", w.key.stored.CommitTime, sentTime)
	})
}

func TestKeyOfALeaderWhoseClockIsBehindTheHorizonIsKept(t *testing.T) {
	runScript(t, func(s *script) {
		expired := s.newPayment()
		s.store(expired)
		s.trimAt(s.a, s.tenant.endOffset).expectSuccess()
		s.skipIdleTime(30 * dayDuration)
		s.advance(3 * time.Second)
		s.submitTo(s.a, expired).expectReason(fairlogv1.Reason_KEY_EXPIRED)
		s.a.clockOffset = -30 * dayDuration
		w := s.newPayment()
		s.submitTo(s.a, w).expectSuccess()
		s.submitTo(s.a, w).expectSuccess() // The idempotency check fails a second copy.
	})
}

func TestLeaderWhoseDiskStallsBeforeItsFirstCommitHandsOff(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		s.appendRecords(5)
		s.advance(2 * time.Second)
		s.getLink(s.b.id, s.a.id).dropsFrame = func(_ transport.Class, frame []byte) (isDropped bool) {
			visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) {
				isDropped = isDropped || message.Type == raftpb.MsgPreVote
				if message.Type == raftpb.MsgVoteResp && message.GroupID == scriptGroupID {
					s.a.disk.isSyncStalled = true
				}
			})
			return isDropped
		}
		s.a.process.crash(false) // After its restart it has no entry below its checkpoint.
		s.waitFor("the stall", func() bool { return s.a.disk.isSyncStalled })
		s.healNetwork()
		s.c.restartNode()
		s.appendRecords(1)
	})
}

func TestLeaderWithAStalledDiskHandsOffWhenAFollowerNeedsEntriesFromThatDisk(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.storage.CheckpointInterval = time.Minute
	runScriptWith(t, sizes, func(s *script) {
		s.stallLeaderWhileAFollowerNeedsItsDisk()
		s.appendRecords(1)
	})
}

func TestLeaderWithAStalledDiskHandsOffToADrainingNodeIfNoOtherIsCurrent(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.storage.CheckpointInterval = time.Minute
	runScriptWith(t, sizes, func(s *script) {
		added := s.addNode(s.b.zone)
		s.waitFor("the registration", func() bool { return s.metadata.GetNode(added.id).GetDiskId() != 0 })
		added.stopNode(false) // So the drain cannot end.
		s.drainNode(s.b)
		s.advance(time.Second)
		s.stallLeaderWhileAFollowerNeedsItsDisk()
		s.appendRecords(1)
	})
}

func (s *script) stallLeaderWhileAFollowerNeedsItsDisk() {
	s.c.stopNode(false)
	s.appendRecords(5)
	s.dropMessages(s.b, raftpb.MsgPreVote)
	s.a.process.crash(false) // After its restart it has the entries on disk only.
	s.waitForLeader()
	s.healNetwork()
	s.a.disk.isSyncStalled, s.a.disk.isStalled = true, true
	s.c.restartNode()
}
