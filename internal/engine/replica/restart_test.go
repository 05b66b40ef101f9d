package replica

import (
	"errors"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// rollBack restarts a member from its WAL up to position.
func (m *testMember) rollBack(position uint64) {
	m.durablePosition = position
	m.restart(m.replica.GetID(), testVoters)
}

func (c *testCluster) elect(id uint64) {
	c.t.Helper()
	for _, member := range c.members {
		member.replica.ForgetLeader()
	}
	for range 2 { // The first pre-vote can reveal a higher term.
		c.members[id].replica.Campaign()
		c.deliverAll()
	}
	if !c.members[id].replica.IsLeader() {
		c.t.Fatalf("replica %d did not become the leader", id)
	}
}

func TestFollowerThatLostAnAcknowledgedEntryReceivesItAgain(t *testing.T) {
	cluster := startLedCluster(t)
	follower := cluster.members[2]
	oldPosition := follower.durablePosition
	cluster.propose(1, "a")
	follower.rollBack(oldPosition)
	cluster.tickReplica(1, HeartbeatTicks)
	cluster.members[1].replica.DiscardProgress(cluster.members[1].replica.GetFollower(2))
	cluster.tickReplica(1, 2*probeTicks)
	if cluster.checkApplied(2, "a"); len(follower.errors) > 0 {
		t.Fatalf("errors = %v, expected none", follower.errors)
	}
}

func TestHeartbeatBeyondTheLogRevealsAnOldDisk(t *testing.T) {
	r := startLedCluster(t).members[2].replica
	heartbeat := &Message{Type: raftpb.MsgHeartbeat, From: 1, To: 2, Term: r.GetTerm(), Commit: r.GetLastIndex() + 1}
	if err := r.Step(heartbeat); !errors.Is(err, vfs.ErrCorrupt) {
		t.Fatalf("error = %v, expected vfs.ErrCorrupt", err)
	}
}

func TestHeartbeatDoesNotCommitTheReplacedEntryOfAnOldDisk(t *testing.T) {
	cluster := startLedCluster(t)
	m := cluster.members[1]
	m.isolated = true
	cluster.propose(1, "replaced")
	oldPosition := m.durablePosition
	cluster.elect(2)
	m.isolated = false
	cluster.tickReplica(2, 2*probeTicks)
	m.rollBack(oldPosition)
	cluster.tickReplica(2, HeartbeatTicks)
	cluster.checkApplied(1)
	cluster.propose(2, "a")
	cluster.tickReplica(2, 2*probeTicks)
	cluster.checkApplied(1, "a")
}

// startDivergedCluster returns a cluster in which the isolated replica 1 has committed lostCount entries with
// replica 2, which has lost them. Replica 3 leads, and has committed newCount other entries.
func startDivergedCluster(t *testing.T, lostCount, newCount int) *testCluster {
	cluster := startLedCluster(t)
	oldPosition := cluster.members[2].durablePosition
	cluster.members[3].isolated = true
	cluster.propose(1, slices.Repeat([]string{"lost"}, lostCount)...)
	cluster.members[1].isolated, cluster.members[3].isolated = true, false
	cluster.members[2].rollBack(oldPosition)
	cluster.elect(3)
	cluster.propose(3, slices.Repeat([]string{"new"}, newCount)...)
	return cluster
}

func TestDivergedReplicaStopsAndIsNotCounted(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount, newCount int
		isCompacted         bool
	}{
		"shorter log":            {2, 5, false},
		"log of the same length": {3, 2, false},
		"longer log":             {9, 1, false},
		"shorter compacted log":  {2, 5, true},
		"longer compacted log":   {9, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startDivergedCluster(t, test.lostCount, test.newCount)
			minority, leader := cluster.members[1], cluster.members[3].replica
			if test.isCompacted {
				minority.replica.Compact(minority.durablePosition)
				leader.Compact(cluster.members[3].durablePosition)
			}
			minority.isolated = false
			for range 4 {
				cluster.tickReplica(3, probeTicks)
				leader.OfferSnapshot(leader.CaptureSnapshot(nil))
			}
			cluster.checkApplied(1, slices.Repeat([]string{"lost"}, test.lostCount)...)
			if divergence := minority.replica.GetDivergence(); divergence == nil || divergence.LeaderID != 3 || minority.replica.IsStarted() {
				t.Fatalf("divergence = %+v, expected a stopped replica that names leader 3", divergence)
			}
			if actual := leader.GetFollower(1).GetDurableIndex(); actual != 0 || !leader.IsLeader() {
				t.Fatalf("durable index of the diverged replica = %d, expected 0 at a leader", actual)
			}
		})
	}
}

func TestLeaderCountsNoAcknowledgmentOfAnotherEntry(t *testing.T) {
	cluster := startLedCluster(t)
	cluster.members[1].isolated = true
	cluster.propose(1, "a")
	leader := cluster.members[1].replica
	last := leader.GetLastPosition()
	for _, position := range []Position{{last.Term - 1, last.Index}, {0, last.Index + 1}, last} {
		cluster.checkApplied(1)
		message := Message{Type: raftpb.MsgAppResp, From: 2, To: 1, Term: last.Term, Index: position.Index, LogTerm: position.Term}
		if err := leader.Step(&message); err != nil {
			t.Fatal(err)
		}
	}
	cluster.checkApplied(1, "a")
}

func TestCheckpointKeepsTheTermsOfCompactedEntries(t *testing.T) {
	m := startDivergedCluster(t, 1, 2).members[3]
	checkpoint, _ := m.replica.EncodeCheckpoint(nil, 0, m.durablePosition)
	restored := DecodeCheckpoint(Options{GroupID: 1, Host: m}, new(codec.NewReader(checkpoint)))
	for index := uint64(1); index <= m.replica.GetAppliedIndex(); index++ {
		if actual, expected := restored.log.findTerm(index), m.replica.log.getInfo(index).term; actual != expected {
			t.Errorf("term of index %d = %d, expected %d", index, actual, expected)
		}
	}
}

func TestOldDiskDoesNotVoteTwiceInOneTerm(t *testing.T) {
	cluster := startLedCluster(t)
	m, term := cluster.members[2], cluster.members[1].replica.GetTerm()
	m.rollBack(0)
	m.replica.AbstainThrough(term)
	m.rollBack(uint64(len(m.walBytes)))
	cluster.sent = nil
	cluster.deliverMessage(&Message{Type: raftpb.MsgVote, From: 3, To: 2, Term: term, LogTerm: 1, Index: 1})
	if cluster.deliverAll(); len(cluster.sent) != 1 || !cluster.sent[0].Reject {
		t.Fatalf("messages = %+v, expected one rejection", cluster.sent)
	}
}

func TestReplicaBelowItsFloorNeverCampaigns(t *testing.T) {
	cluster := startLedCluster(t)
	r := cluster.members[2].replica
	r.SetFloor(Position{Term: r.GetTerm(), Index: r.GetLastIndex() + 1})
	cluster.members[3].replica.ForgetLeader()
	cluster.sent = nil
	r.Campaign()
	cluster.deliverMessage(&Message{Type: raftpb.MsgTimeoutNow, From: 1, To: 2, Term: r.GetTerm()})
	if cluster.deliverAll(); slices.ContainsFunc(cluster.sent, func(message Message) bool { return message.Type == raftpb.MsgVote }) {
		t.Fatalf("messages = %+v, expected no vote request", cluster.sent)
	}
}

func TestVotersDuringAJointConfiguration(t *testing.T) {
	cluster := startLedCluster(t)
	leader, desired := cluster.members[1].replica, []uint64{1, 2, 4}
	cluster.addCurrentLearner(desired)
	leader.ProposeNextChange(desired, nil)
	if actual := leader.ListPendingVoters(); !slices.Equal(actual, []uint64{4}) {
		t.Errorf("pending voters = %v, expected 4", actual)
	}
	cluster.deliverAll()
	if actual, expected := leader.ListVoters(), slices.Concat(desired, testVoters); !slices.Equal(actual, expected) {
		t.Errorf("voters = %v, expected %v", actual, expected)
	}
}

func TestDivergenceIsDetectedAfterItsTermsAreForgotten(t *testing.T) {
	for name, lostCount := range map[string]int{"diverged replica": 3, "lagging replica": 0} {
		t.Run(name, func(t *testing.T) {
			cluster := startLedCluster(t)
			minority, oldPosition := cluster.members[1], cluster.members[2].durablePosition
			cluster.members[3].isolated = true
			cluster.propose(1, slices.Repeat([]string{"lost"}, lostCount)...)
			minority.isolated, cluster.members[3].isolated = true, false
			cluster.members[2].rollBack(oldPosition)
			cluster.members[2].replica.SkipTerms()
			cluster.members[2].rollBack(uint64(len(cluster.members[2].walBytes)))
			cluster.elect(3)
			for index := range uint64(2 * maxHistoryTerms) {
				leaderID := 3 - index%2
				cluster.deliverMessage(&Message{Type: raftpb.MsgTimeoutNow, From: leaderID, To: 2 + index%2, Term: cluster.members[leaderID].replica.GetTerm()})
				cluster.deliverAll()
			}
			leader := cluster.members[3].replica
			leader.Compact(cluster.members[3].durablePosition)
			minority.isolated = false
			for range 4 {
				cluster.tickReplica(3, probeTicks)
				leader.OfferSnapshot(leader.CaptureSnapshot(nil))
			}
			if divergence := minority.replica.GetDivergence(); (divergence != nil) != (lostCount > 0) {
				t.Fatalf("divergence = %+v after %d lost entries", divergence, lostCount)
			}
		})
	}
}

func TestTermHistoryStaysBoundedAndAcceptsEveryTrueTerm(t *testing.T) {
	var history termHistory
	var positions []Position
	for position := (Position{Term: 1, Index: 1}); len(positions) < 8*maxHistoryTerms; position.Index += 2 {
		if position.Term++; len(positions)%100 >= 98 {
			position.Term += skippedTermCount
		}
		history, positions = history.extendTo(position), append(positions, position)
	}
	history = decodeTermHistory(new(codec.NewReader(history.encode(nil))), positions[len(positions)-1])
	if len(history) != maxHistoryTerms {
		t.Fatalf("length = %d, expected %d", len(history), maxHistoryTerms)
	}
	for _, position := range positions {
		if history.contradicts(position) || !history.contradicts(Position{Term: position.Term + skippedTermCount, Index: position.Index}) {
			t.Fatalf("the history contradicts %+v, or accepts a term that is a jump above it", position)
		}
	}
}
