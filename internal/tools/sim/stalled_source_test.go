package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

func TestMoveContinuesAtTheSuccessorOfAStalledSource(t *testing.T) {
	runLastRound(t, func(s *script) {
		source, logID := s.findLeader(moveSourceID), s.getRecord(s.tenant).LogId
		s.waitFor("the seal", func() bool { return source.findLog(moveSourceID, logID).Phase == groupstate.Sealed })
		source.disk.isSyncStalled = true
		stalledAt := s.now
		s.appendRecords(1)
		s.assertTrue(s.now-stalledAt < 4*time.Second, "the outage lasted %v, expected less than 4s", s.now-stalledAt)
	})
}

func TestSnapshotContinuesAtTheSuccessorOfAStalledSource(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.stopNode(false)
		for range 20 {
			s.store(s.newWrite(s.tenant, 16, 60000))
		}
		s.advance(10 * time.Second)
		s.restartUntilReady(s.a) // Neither node has the entries after its restart.
		s.restartUntilReady(s.b)
		s.advance(5 * time.Second)
		source := s.waitForLeader()
		s.c.restartNode()
		s.waitFor("the copy", func() bool { return s.c.process.isServing() && s.c.process.engine.Audit().CopyCount > 0 })
		s.advance(10 * time.Millisecond)
		source.disk.isStalled = true
		stalledAt := s.now
		s.appendRecords(1)
		s.assertTrue(s.now-stalledAt < 6*time.Second, "the outage lasted %v, expected less than 6s", s.now-stalledAt)
	})
}
