package replica

import (
	"math"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

func TestVoteRequestWaitsForTheCandidatesTerm(t *testing.T) {
	cluster := startCluster(t)
	candidate := cluster.members[1]
	candidate.stalled = true
	candidate.replica.Campaign()
	cluster.deliverAll()
	if !candidate.replica.IsCandidate() {
		t.Fatal("replica 1 did not pass the pre-vote")
	}
	if slices.ContainsFunc(cluster.sent, func(message Message) bool { return message.Type == raftpb.MsgVote }) {
		t.Fatal("MsgVote was sent before the candidate's term was durable")
	}
	candidate.stalled = false
	cluster.deliverAll()
	if !candidate.replica.IsLeader() {
		t.Fatal("replica 1 did not win once its disk had synced")
	}
}

func TestLeaderAppliesWhatTwoFollowersHaveSynced(t *testing.T) {
	cluster := startLedCluster(t)
	cluster.members[1].stalled = true
	cluster.propose(1, "a")
	cluster.checkApplied(1, "a")
}

func TestOneSyncedReplicaDoesNotCommit(t *testing.T) {
	for _, stalledIDs := range [][]uint64{{1, 2}, {2, 3}} {
		cluster := startLedCluster(t)
		for _, id := range stalledIDs {
			cluster.members[id].stalled = true
		}
		cluster.propose(1, "a")
		cluster.tickReplica(1, 2*probeTicks)
		cluster.checkApplied(1)
		cluster.members[2].stalled = false
		cluster.deliverAll()
		cluster.checkApplied(1, "a")
	}
}

func TestCommitIndexAloneWritesNothing(t *testing.T) {
	cluster := startLedCluster(t)
	cluster.propose(1, "a")
	expected := len(cluster.members[2].records)
	cluster.tickReplica(1, 3)
	cluster.checkApplied(2, "a")
	if actual := len(cluster.members[2].records); actual != expected {
		t.Fatalf("follower's record count = %d, expected %d", actual, expected)
	}
}

func TestCatchUpReadsTheDiskOutsideStep(t *testing.T) {
	cluster := startLedCluster(t)
	leader := cluster.members[1]
	cluster.members[3].isolated, leader.uncached = true, true
	cluster.propose(1, "a", "b")
	cluster.members[3].isolated = false
	cluster.tickReplica(1, 2*probeTicks)
	cluster.checkApplied(3)
	if actual := len(leader.pendingReads); actual != 1 {
		t.Fatalf("pending read count = %d, expected 1", actual)
	}
	leader.pendingReads[0]()
	cluster.deliverAll()
	cluster.checkApplied(3, "a", "b")
}

func TestNewLeaderReplacesAnUncommittedTail(t *testing.T) {
	cluster := startLedCluster(t)
	cluster.propose(1, "a")
	cluster.members[1].isolated = true
	cluster.propose(1, "lost", "lost too")
	cluster.members[3].replica.ForgetLeader()
	cluster.members[2].replica.Campaign()
	cluster.deliverAll()
	cluster.propose(2, "b")
	cluster.members[1].isolated = false
	cluster.tickReplica(2, 2*probeTicks)
	cluster.propose(2, "c")
	cluster.members[1].restart(1, testVoters)
	cluster.checkApplied(1, "a", "b")
	cluster.tickReplica(2, HeartbeatTicks)
	cluster.checkApplied(1, "a", "b", "c")
}

func TestCheckpointAfterAnInterruptedRewriteKeepsEveryEntry(t *testing.T) {
	cluster := startLedCluster(t)
	m := cluster.members[1]
	m.isolated = true
	cluster.propose(1, "a", "b")
	expectedIndex, recordCount, endPosition := m.replica.GetLastIndex(), len(m.records), uint64(len(m.walBytes))
	m.replica.EncodeCheckpoint(nil, endPosition, endPosition)
	m.durablePosition = m.records[recordCount].End() // Only the first rewritten entry survives.
	m.restart(1, testVoters)

	checkpoint, _ := m.replica.EncodeCheckpoint(nil, 0, uint64(len(m.walBytes)))
	reader := codec.NewReader(checkpoint)
	restored := DecodeCheckpoint(Options{GroupID: 1, Host: m}, &reader)
	for _, location := range m.records {
		if err := restored.Replay(m.readRange(location), location); err != nil {
			t.Fatal(err)
		}
	}
	if actual := restored.GetLastIndex(); actual != expectedIndex {
		t.Fatalf("last index after the second restart = %d, expected %d", actual, expectedIndex)
	}
}

func TestReadJoinsOnlyARoundThatHasNotStarted(t *testing.T) {
	cluster := startLedCluster(t)
	leader := cluster.members[1].replica
	firstRound := leader.RequestReadRound()
	leader.StartReadRound()
	secondRound := leader.RequestReadRound()
	cluster.deliverAll()
	if actual := leader.GetConfirmedReadRound(); actual != firstRound || actual >= secondRound {
		t.Fatalf("confirmed round = %d, expected %d and less than %d", actual, firstRound, secondRound)
	}
	cluster.members[1].isolated = true
	leader.StartReadRound()
	cluster.tickReplica(1, 2)
	if actual := leader.GetConfirmedReadRound(); actual >= secondRound {
		t.Fatalf("an isolated leader confirmed round %d", actual)
	}
}

func TestLearnerReplacesAVoterAfterASnapshot(t *testing.T) {
	cluster := startLedCluster(t)
	leader := cluster.members[1].replica
	cluster.members[4] = &testMember{cluster: cluster}
	cluster.members[4].restart(4, nil)
	desired := []uint64{1, 2, 4}
	for range 4 * probeTicks {
		leader.ProposeNextChange(desired, nil)
		cluster.tickReplica(1, 1)
	}
	if leader.GetConfiguration().IsVoter(4) || !leader.GetFollower(4).NeedsSnapshot() {
		t.Fatalf("configuration before the snapshot = %+v, expected learner 4 to need one", leader.GetConfiguration())
	}
	leader.OfferSnapshot(leader.CaptureSnapshot([]byte("state")))
	for range 4 * probeTicks {
		leader.ProposeNextChange(desired, nil)
		cluster.tickReplica(1, 1)
	}
	if actual := leader.GetConfiguration().ListMembers(); !slices.Equal(actual, desired) || !leader.GetConfiguration().IsVoter(4) {
		t.Fatalf("members = %v, expected the voters %v", actual, desired)
	}
	cluster.propose(1, "a", "b")
	cluster.propose(1, "c")
	cluster.members[4].restart(4, nil)
	cluster.checkApplied(4, "state", "a", "b")
}

func TestLearnerAppliesItsPromotionOnlyFromACandidateWithTheSameEntry(t *testing.T) {
	checkPromotionByCandidate(t, Position{})
}

func TestLearnerAppliesItsPromotionFromAReplicaBelowItsFloor(t *testing.T) {
	checkPromotionByCandidate(t, Position{Term: math.MaxUint64})
}

func checkPromotionByCandidate(t *testing.T, candidateFloor Position) {
	cluster := startLedCluster(t)
	desired := []uint64{1, 2, 4}
	leader, learner := cluster.members[1].replica, cluster.addCurrentLearner(desired)
	leader.ProposeNextChange(desired, nil)
	cluster.deliverAll()
	// Replica 2 learns that the joint configuration is committed, and the learner does not.
	learner.isolated = true
	cluster.tickReplica(1, HeartbeatTicks)
	learner.isolated, cluster.members[1].isolated = false, true
	preVote := Message{Type: raftpb.MsgPreVote, From: 2, To: 4, Term: leader.GetTerm() + 2, Commit: leader.GetLastIndex(), HintIndex: leader.GetTerm()}
	if cluster.deliverMessage(&preVote); learner.replica.GetLeaderID() != 1 {
		t.Fatalf("leader after a pre-vote = %d, expected 1", learner.replica.GetLeaderID())
	}
	learner.replica.ForgetLeader()
	for _, message := range []Message{
		{Commit: leader.GetLastIndex(), HintIndex: leader.GetTerm() + 1},
		{Commit: leader.GetLastIndex() + 1, HintIndex: leader.GetTerm()},
	} {
		message.Type, message.From, message.To, message.Term = raftpb.MsgPreVote, 2, 4, leader.GetTerm()+2
		if cluster.deliverMessage(&message); learner.replica.GetConfiguration().IsVoter(4) {
			t.Fatalf("the learner is a voter after %+v, expected a learner", message)
		}
	}
	cluster.members[2].replica.SetFloor(candidateFloor)
	cluster.members[2].replica.Campaign() // Replica 3 still follows the leader, so this pre-vote fails.
	cluster.deliverAll()
	if r := learner.replica; !r.GetConfiguration().IsVoter(4) || r.GetLeaderID() != 0 || r.GetTerm() != leader.GetTerm() {
		t.Fatalf("configuration = %+v with leader %d in term %d, expected voter 4, no leader and the same term", r.GetConfiguration(), r.GetLeaderID(), r.GetTerm())
	}
}

func TestReplayIsAbandonedOnlyIfItIsLongAndGrowing(t *testing.T) {
	leader := startLedCluster(t).members[1].replica
	follower := leader.GetFollower(2)
	for _, step := range []struct {
		name                               string
		proposedCount, sentBytes, maxBytes int
		expected                           bool
	}{
		{"long at the first call", 10, 0, 50, false},
		{"long and shrinking", 1, 20, 50, false},
		{"long and constant", 0, 0, 50, false},
		{"short and growing", 1, 0, 100, false},
		{"long and growing", 1, 0, 100, true},
	} {
		for range step.proposedCount {
			leader.Propose(make([]byte, 10), nil, nil)
		}
		leader.SendEntries(follower, step.sentBytes, true)
		if actual := leader.AbandonLongReplay(follower, step.maxBytes); actual != step.expected || follower.NeedsSnapshot() != step.expected {
			t.Fatalf("%s: AbandonLongReplay = %t and NeedsSnapshot = %t, expected %t", step.name, actual, follower.NeedsSnapshot(), step.expected)
		}
		if position := leader.GetPinnedPosition(follower, 0); (position == math.MaxUint64) != step.expected {
			t.Fatalf("%s: pinned position = %d, expected one only during the replay", step.name, position)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	seed := Message{Type: raftpb.MsgApp, Term: 2, Entries: []Entry{{Term: 2, Data: []byte("ab")}}}
	f.Add(append(seed.EncodeHeader(nil), "ab"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = DecodeSnapshot(data)
		reader := codec.NewReader(data)
		var message Message
		if message.Decode(&reader, nil) != nil {
			return
		}
		payloadBytes := 0
		for _, entry := range message.Entries {
			payloadBytes += len(entry.Data)
		}
		if actual, limit := len(message.EncodeHeader(nil))+payloadBytes, len(data)-reader.Len()+9*(2+len(message.Entries)); actual > limit {
			t.Fatalf("encoded size = %d, expected at most %d", actual, limit)
		}
	})
}
