package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// c has caught up from the log of b, and restarts from a checkpoint that lists the copy. It then starts an election that does not end.
func TestRecoveryKeepsTheEntriesBetweenAnAbandonedSnapshotAndAnotherTerm(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.storage.CheckpointInterval = time.Minute
	runScriptWith(t, sizes, func(s *script) {
		requestCheckpoint := func(m *machine) {
			isDone := false
			m.process.Post(func() { m.process.store.RequestCheckpoint(func() { isDone = true }) })
			s.waitFor("the checkpoint", func() bool { return isDone })
		}
		s.dropGroupMessages(s.c, scriptGroupID)
		s.appendRecords(2)
		s.advance(time.Second)
		requestCheckpoint(s.a)
		requestCheckpoint(s.a)
		s.compactLogs(s.a)
		s.moveLeader(s.a)
		s.startSnapshotWithoutFetches(s.c)
		s.advance(100 * time.Millisecond)
		requestCheckpoint(s.c)
		s.a.stopNode(false)
		s.healNetwork()
		s.appendRecords(1)
		expected := s.tenant.endOffset
		s.b.stopForGood()
		s.c.process.crash(false)
		s.dropSelectedMessages(s.c, scriptGroupID, func(message *replica.Message) bool { return message.Type == raftpb.MsgVote })
		s.a.restartNode()
		s.waitFor("the election", func() bool {
			return s.c.process.isServing() && s.c.getReplicaReport().LastTerm != 0 && s.c.getReplicaReport().Term > s.c.getReplicaReport().LastTerm
		})
		s.a.stopForGood()
		s.advance(2 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		s.advance(2 * time.Second)
		actual := s.getAppliedLog().EndOffset
		s.assertTrue(actual == expected, "end offset = %d, expected %d", actual, expected)
	})
}
