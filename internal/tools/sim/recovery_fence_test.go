package sim

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

func TestFencedMembersThatWerePoweredOffDoNotServeTogether(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.c.setIsolated(true)
		s.a.restartNode()
		s.b.restartNode()
		s.advance(5 * time.Second)
		for _, m := range []*machine{s.a, s.b} {
			s.assertTrue(m.getReplicaReport().Role == "unconfirmed", "the fenced node %d has started its replica", m.id)
		}
	})
}

func TestRecoveryGivesUpNoNodeThatAnotherStillHears(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.stopNode(true)
		s.dropMessages(s.b, raftpb.MsgPreVote)
		s.dropMessages(s.c, raftpb.MsgPreVote)
		s.advance(2 * time.Second)
		reports := map[uint32]*fairlogv1.NodeReport{s.c.id: s.c.process.engine.GetReport()}
		_, failure := recovery.NewSurvey(s.metadata.GetNodes(), s.metadata.GetGroups(), reports).PlanRecovery(s.c.id)
		s.assertTrue(strings.Contains(failure.GetMessage(), "still hears it"), "failure = %v, expected a refusal", failure)
	})
}
