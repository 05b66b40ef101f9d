package move

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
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
		state := m.fixture.Metadata
		cancellation := &metadatapb.Command_CancelMove{CancelMove: &fairlogv1.CancelMoveRequest{Name: state.GetTenant(request.TenantId).Name}}
		if state.Apply(state.GetVersion()+1, &metadatapb.Command{Operation: cancellation}) == nil {
			panic("the move was canceled while its source was being sealed")
		}
		m.log.Phase = groupstate.Sealed
	}
	done(2, &peerpb.Response{Log: m.log.EncodeWithoutAges(groupstate.DescriptorFormatVersion)})
}

func (m *mockSource) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	m.fixture.ChangeMetadata(command)
	done(nil)
}

func (m *mockSource) ReserveMoveMemory() bool { return true }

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
		moves := NewSet(leadertest.GroupID, f.Leadership, f.Loop, f.Metadata, source)
		for f.Loop.Now() < time.Minute {
			moves.StartListed()
			f.Commit()
			f.Loop.Advance(50 * time.Millisecond)
		}
		hasMoved := f.Metadata.GetTenantByName("a").GroupId == leadertest.GroupID && moves.Count() == 0
		if test.expectedCopyCount == 0 && source.log.Phase == groupstate.Sealed {
			t.Errorf("copyTime=%v: the source is sealed, expected it to stay active", test.copyTime)
		}
		actual := moves.AwaitsShortRound(f.Metadata.GetTenantByName("a").TargetLogId)
		if expected := test.expectedCopyCount == 0; actual != expected {
			t.Errorf("copyTime=%v: AwaitsShortRound = %t, expected %t", test.copyTime, actual, expected)
		}
		if test.expectedCopyCount > 0 && (!hasMoved || source.copyCount != test.expectedCopyCount) {
			t.Errorf("copyTime=%v: hasMoved=%t after %d copies, expected true after %d",
				test.copyTime, hasMoved, source.copyCount, test.expectedCopyCount)
		}
	}
}

// pausedSource records the rounds, and ends none by itself.
type pausedSource struct {
	mockSource
	rounds      []logcopy.Copy
	finishRound func(ok bool)
}

func (p *pausedSource) CopyLog(round logcopy.Copy, _ logcopy.Sink, done func(bool)) {
	p.rounds, p.finishRound = append(p.rounds, round), done
}

func startMoves(t *testing.T, tenantNames ...string) (*leadertest.Fixture, *pausedSource) {
	f := leadertest.New(t)
	for _, name := range tenantNames {
		f.ChangeMetadata(leadertest.MakeTenantCreation(name, leadertest.GroupID+1))
		request := &fairlogv1.MoveTenantRequest{Name: name, GroupId: leadertest.GroupID}
		f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_MoveTenant{MoveTenant: request}})
	}
	return f, &pausedSource{mockSource: mockSource{fixture: f, log: groupstate.Log{EndOffset: 10, LastTime: 100}}}
}

func TestCommittedMoveStartsBesideTheLimitOfOtherMoves(t *testing.T) {
	f, source := startMoves(t, "a", "b", "c", "d")
	committed := f.Metadata.GetTenantByName("d")
	update := &metadatapb.UpdateMove{TargetLogId: committed.TargetLogId, Change: &metadatapb.UpdateMove_Commit{Commit: true}}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: update}})
	NewSet(leadertest.GroupID, f.Leadership, f.Loop, f.Metadata, source).StartListed()
	if len(source.rounds) != maxGroupMoves+1 || source.rounds[maxGroupMoves].LogID != committed.LogId {
		t.Fatalf("rounds = %+v, expected %d and one for log %d", source.rounds, maxGroupMoves, committed.LogId)
	}
}

// A recovery of the metadata group commits moves that have not started.
func TestCommittedMoveWaitsForSavedMetadataUnlessItsLogExists(t *testing.T) {
	f, source := startMoves(t, "a")
	targetLogID := f.Metadata.GetTenantByName("a").TargetLogId
	update := &metadatapb.UpdateMove{TargetLogId: targetLogID, Change: &metadatapb.UpdateMove_Commit{Commit: true}}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: update}})
	for expected, firstUnsavedID := range []uint64{targetLogID, targetLogID + 1, targetLogID} {
		f.FirstUnsavedID = firstUnsavedID
		NewSet(leadertest.GroupID, f.Leadership, f.Loop, f.Metadata, source).StartListed()
		if f.Commit(); len(source.rounds) != expected {
			t.Fatalf("round count = %d with firstUnsavedID=%d and targetLogID=%d, expected %d", len(source.rounds), firstUnsavedID, targetLogID, expected)
		}
	}
}

type hostWithoutMemory struct{ *pausedSource }

func (hostWithoutMemory) ReserveMoveMemory() bool { return false }

func TestMoveOfFormatVersion1WaitsForNoMemoryBecauseItCanBeSealed(t *testing.T) {
	f, source := startMoves(t, "a", "b")
	expected := f.Metadata.GetTenantByName("b")
	expected.Move = nil
	NewSet(leadertest.GroupID, f.Leadership, f.Loop, f.Metadata, hostWithoutMemory{source}).StartListed()
	if len(source.rounds) != 1 || source.rounds[0].LogID != expected.LogId {
		t.Fatalf("rounds = %+v, expected one for log %d", source.rounds, expected.LogId)
	}
}

func TestNextLeaderResumesTheKeysAndThenCopiesTheNewerOnes(t *testing.T) {
	f, source := startMoves(t, "a")
	NewSet(leadertest.GroupID, f.Leadership, f.Loop, f.Metadata, source).StartListed()
	f.Loop.Advance(keyProgressPeriod)
	source.rounds[0].OnKeyCursor([]byte("cursor"))
	source.log.EndOffset, source.log.LastTime = 20, 200
	NewSet(leadertest.GroupID, f.Leadership, f.Loop, f.Metadata, source).StartListed()
	if actual := source.rounds[1]; string(actual.KeyCursor) != "cursor" || actual.SinceTime != 0 || actual.Offset != 20 {
		t.Fatalf("resumed round = %+v, expected all keys from the cursor, and no record", actual)
	}
	source.finishRound(true)
	if actual := source.rounds[2]; actual.KeyCursor != nil || actual.SinceTime != 100 || actual.Offset != 0 {
		t.Fatalf("next round = %+v, expected the keys since the interrupted round, and all records", actual)
	}
}
