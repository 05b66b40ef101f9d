package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

// compactLogs restarts machines after a checkpoint, so that a follower that lags needs a snapshot from them.
func (s *script) compactLogs(machines ...*machine) {
	for _, m := range machines {
		s.advance(3 * time.Second)
		m.stopNode(false)
		m.restartNode()
	}
	s.advance(3 * time.Second)
}

// startSnapshotWithoutFetches lets receiver hear every group but droppedGroupIDs, and loses its fetches.
func (s *script) startSnapshotWithoutFetches(receiver *machine, droppedGroupIDs ...uint32) {
	for _, source := range s.machines {
		s.getLink(receiver.id, source.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
			envelope := &peerpb.Envelope{}
			return frame[0] != raftFrameKind && envelope.UnmarshalVT(frame[1:]) == nil &&
				(envelope.Request.GetLogId() != 0 || envelope.Request.GetMethod() == peerpb.Request_FETCH_KEY_BATCH)
		}
	}
	s.dropGroupMessages(receiver, droppedGroupIDs...)
	s.waitFor("the start of the copy", func() bool { return s.counts["log: copying a snapshot"] > 0 })
}

// c has an acknowledged append, and learns of its commit only from the snapshot of a later leader.
func TestRecoveryKeepsTheUnappliedEntriesOfASurvivorThatCopiesASnapshot(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.setIsolated(true)
		s.appendRecords(1)
		s.dropGroupMessages(s.c, scriptGroupID)
		expected, logID := s.tenant.endOffset, s.metadata.GetTenant(s.tenant.id).LogId
		s.b.setIsolated(false)
		s.appendRecords(2)
		s.compactLogs(s.a, s.b)
		s.assertTrue(s.c.process.getEndOffset(logID) < expected, "node C has applied the acknowledged append")
		s.startSnapshotWithoutFetches(s.c)
		s.loseAllButC()
		s.appendRecords(1)
		s.expectReadable(0, expected+1)
	})
}
