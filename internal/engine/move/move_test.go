package move

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/logcopy"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
)

// mockSource is the leader of a source log without records. Each copy takes copyTime.
type mockSource struct {
	fixture   *leadertest.Fixture
	log       groupstate.Log
	copyTime  time.Duration
	copyCount int
}

func (m *mockSource) CallLeader(request *peerpb.Request, _ time.Duration, done func(uint32, *peerpb.Response)) {
	if request.Seal {
		cancellation := &metadatapb.Command_CancelMove{CancelMove: &fairlogv1.CancelMoveRequest{Name: "a"}}
		state := m.fixture.Metadata
		if state.Apply(state.GetVersion()+1, &metadatapb.Command{Operation: cancellation}) == nil {
			panic("the move was canceled while its source was being sealed")
		}
		m.log.Phase = groupstate.Sealed
	}
	done(2, &peerpb.Response{Log: m.log.Encode(nil)})
}

func (m *mockSource) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	m.fixture.ChangeMetadata(command)
	done(nil)
}

func (m *mockSource) CopyLog(_ logcopy.Copy, _ logcopy.Sink, done func(bool)) {
	m.copyCount++
	m.fixture.Loop.After(m.copyTime, func() { done(true) })
}

func TestMoveSealsItsSourceOnlyAfterShortRounds(t *testing.T) {
	for _, test := range []struct {
		copyTime          time.Duration
		expectedCopyCount int // 0 if the move must not seal.
	}{{shortRoundTime / 2, 2}, {longRoundTime / 2, maxMoveRounds + 1}, {longRoundTime, 0}} {
		f := leadertest.New(t)
		f.ChangeMetadata(leadertest.MakeTenantCreation("a", leadertest.GroupID+1))
		request := &fairlogv1.MoveTenantRequest{Name: "a", GroupId: leadertest.GroupID}
		f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_MoveTenant{MoveTenant: request}})
		source := &mockSource{fixture: f, copyTime: test.copyTime}
		moves := NewSet(leadertest.GroupID, f.Term, f.Loop, f.Metadata, source)
		for f.Loop.Now() < time.Minute {
			moves.StartListed()
			f.Commit()
			f.Loop.Advance(50 * time.Millisecond)
		}
		hasMoved := f.Metadata.GetTenantByName("a").GroupId == leadertest.GroupID && moves.Count() == 0
		if test.expectedCopyCount == 0 && source.log.Phase == groupstate.Sealed {
			t.Errorf("copyTime=%v: the source is sealed, expected it to stay active", test.copyTime)
		}
		if test.expectedCopyCount > 0 && (!hasMoved || source.copyCount != test.expectedCopyCount) {
			t.Errorf("copyTime=%v: hasMoved=%t after %d copies, expected true after %d",
				test.copyTime, hasMoved, source.copyCount, test.expectedCopyCount)
		}
	}
}
