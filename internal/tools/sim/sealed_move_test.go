package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

const targetSyncDelay = 50 * time.Millisecond

// startLastRound moves the script's tenant to group 2, and returns just before its source is sealed.
func (s *script) startLastRound() {
	s.moveTenant(s.tenant, 2)
	s.waitFor("the last round", func() bool { move := s.getRecord(s.tenant).Move; return move != nil && !move.Cancelable })
}

func TestMoveEndsSoonAfterTheDeathOfItsSourceLeader(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 800*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(fmt.Sprint("start after ", delay), func(t *testing.T) {
			runTwoCellScript(t, func(s *script) {
				s.advance(delay) // This varies the random choices of a replica.
				s.startLastRound()
				s.waitForLeader().stopNode(true)
				stoppedAt := s.now
				s.waitFor("the end of the move", func() bool { return s.getRecord(s.tenant).GroupId == 2 })
				s.assertTrue(s.now-stoppedAt < 3*time.Second, "the move took %v more, expected less than 3s", s.now-stoppedAt)
			})
		})
	}
}

func TestStatusReportsALastRoundThatWaitsForItsTargetGroup(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		isReported := func() bool {
			return slices.ContainsFunc(s.waitForLeader().process.engine.GetReport().Problems,
				func(problem *fairlogv1.Problem) bool { return problem.Kind == "move_stalled" })
		}
		s.startLastRound()
		for _, m := range s.listMemberMachines(2) {
			m.disk.isSyncStalled = true
		}
		s.assertTrue(!isReported() && s.findLeader(metadata.GroupID) != nil, "move_stalled is reported at the start of the last round")
		s.waitFor("the problem move_stalled", isReported)
		s.healFaults()
		s.waitFor("the end of the problem", func() bool { return s.getRecord(s.tenant).GroupId == 2 && !isReported() })
	})
}

// storeKeys gives the script's tenant keyCount further keys.
func (s *script) storeKeys(keyCount int) {
	l := &load{}
	var sendNext func()
	sendNext = func() {
		if l.sentCount < keyCount {
			s.sendLoadWrite(l, s.newWrite(s.tenant, 1, 20), sendNext)
		}
	}
	for range 100 {
		sendNext()
	}
	s.waitFor("the keys", func() bool { return len(l.latencies) == keyCount })
}

func TestNewLeaderCopiesNoKeysAgainInTheLastRound(t *testing.T) {
	t.Parallel()
	for _, isTrimmed := range []bool{false, true} {
		t.Run(fmt.Sprint("trimmed ", isTrimmed), func(t *testing.T) {
			runTwoCellScript(t, func(s *script) {
				const keyCount = 20_000
				if s.storeKeys(keyCount); isTrimmed {
					s.trimAt(s.a, keyCount+3).expectSuccess()
				}
				s.startLastRound()
				leader := s.findLeader(2)
				followers := slices.DeleteFunc(s.listMemberMachines(2), func(m *machine) bool { return m == leader })
				for _, follower := range followers {
					s.cutLinks(leader, follower)
					follower.disk.syncDelay = targetSyncDelay
				}
				s.waitFor("a successor", func() bool { return slices.Contains(followers, s.findLeader(2)) })
				source := s.waitForLeader().findLog(scriptGroupID, s.getRecord(s.tenant).LogId)
				s.assertTrue(source != nil && source.Phase == groupstate.Sealed, "source = %+v, expected a sealed log", source)
				electedAt := s.now
				s.waitFor("the end of the move", func() bool { return s.getRecord(s.tenant).GroupId == 2 })
				// Each of about ten pages of keys takes one fsync.
				s.assertTrue(s.now-electedAt < 9*targetSyncDelay, "the successor took %v, expected less than %v", s.now-electedAt, 9*targetSyncDelay)
			})
		})
	}
}

func TestLastRoundScansNoCopiedKeysOfAnIdleTenant(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	sizes.storage.Keys.MemtableKeys, sizes.storage.CheckpointInterval = 1<<20, 30*time.Second
	runScriptWith(t, sizes, func(s *script) {
		s.storeKeys(50_000)
		s.advance(time.Minute)
		s.moveTenant(s.tenant, 2)
		s.waitFor("the target log", func() bool { return s.findLeader(2).findLog(2, s.getRecord(s.tenant).TargetLogId) != nil })
		countMetadataEntries := func() (count int) {
			for key := range s.model.raft.sentHashes {
				if key.groupID == metadata.GroupID {
					count++
				}
			}
			return count
		}
		setMetadataSyncDelay := func(delay time.Duration) {
			for _, m := range s.listMemberMachines(metadata.GroupID) {
				m.disk.syncDelay = delay
			}
		}
		count := countMetadataEntries()
		setMetadataSyncDelay(5 * time.Millisecond) // The append must arrive before the last round is committed.
		s.waitFor("the first round", func() bool {
			target := s.findLeader(2).findLog(2, s.getRecord(s.tenant).TargetLogId)
			return target != nil && target.EndOffset == s.tenant.endOffset
		})
		for _, m := range s.listMemberMachines(2) {
			m.disk.syncDelay = targetSyncDelay
		}
		for countMetadataEntries() == count { // Until the last round is proposed.
			s.advance(100 * time.Microsecond)
		}
		s.submitTo(s.a, s.newPayment()).expectSuccess()
		setMetadataSyncDelay(0)
		startedAt := s.now
		s.waitFor("the end of the move", func() bool { return s.getRecord(s.tenant).GroupId == 2 })
		s.assertTrue(s.now-startedAt < 9*targetSyncDelay, "the last round took %v, expected less than %v", s.now-startedAt, 9*targetSyncDelay)
	})
}

func TestFollowerReplaysInsteadOfCopyingTheKeysOfARunningMove(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		moving := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		for _, m := range s.listMemberMachines(2) {
			m.disk.isSyncStalled = true // The move cannot end.
		}
		s.moveTenant(moving, scriptGroupID)
		s.startPayments(2 * time.Millisecond)
		s.advance(time.Second)
		link := s.getLink(s.a.id, s.c.id)
		link.dropsFrame = func(class transport.Class, _ []byte) bool { return class != transport.Control }
		s.advance(15 * time.Second)
		link.dropsFrame = nil
		s.waitFor("the catch-up", func() bool { return s.c.getReplicaReport().AppliedIndex+10 > s.a.getReplicaReport().AppliedIndex })
		s.assertTrue(s.counts[scatteredReplayLog] == 0, "abandoned replay count = %d, expected 0", s.counts[scatteredReplayLog])
	})
}
