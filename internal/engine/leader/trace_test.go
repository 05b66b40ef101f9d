package leader_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestTraceDividesAnAppendsTimeIntoPhases(t *testing.T) {
	f := leadertest.New(t, "a")
	f.Loop.Advance(time.Second)
	f.Commit()
	f.Leadership.Hold()
	traced := submitAppend(f, "a", "key", func(request *nodeapi.Append) {
		request.InboxTime, request.Trace = 3*time.Millisecond, &fairlogv1.AppendTrace{DecodeUs: 1000}
	})
	f.Loop.Advance(4 * time.Millisecond)
	f.Leadership.Release()
	f.Set.RunRound(f.Loop.Now())
	index := f.GetLastIndex()
	f.Loop.Advance(11 * time.Millisecond)
	f.Leadership.TraceAcknowledgment(leader.Acknowledgment{
		NodeID: 2, PreviousIndex: index - 1, Index: index + 2, FirstFlushTime: 6 * time.Millisecond, LastFlushTime: time.Millisecond,
	})
	f.Leadership.TraceAcknowledgment(leader.Acknowledgment{NodeID: 3, Index: index - 1}) // It lacks the entry.
	f.Loop.Advance(7 * time.Millisecond)
	f.Leadership.TraceFlush(f.Loop.Now(), index-1, index)
	f.Loop.Advance(8 * time.Millisecond)
	f.Commit()
	expectOutcome(t, "stored", traced)
	expected := &fairlogv1.AppendTrace{
		LeaderNodeId: 1, FollowerNodeId: 2, DecodeUs: 1000, LoopWaitUs: 2000, AdmissionUs: 4000,
		ReplicationUs: 5000, FollowerFlushUs: 6000, LeaderFlushUs: 7000, ApplyUs: 8000,
	}
	if actual := traced.request.Trace; !proto.Equal(actual, expected) {
		t.Fatalf("trace = %v, expected %v", actual, expected)
	}
}
