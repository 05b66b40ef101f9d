package replica

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// electionTicks is the number of ticks after which a follower suspects a silent leader. Rounded up
	// to whole heartbeat periods, it is also the period in which a leader must hear from a majority.
	electionTicks = 9
	// HeartbeatTicks is the heartbeat period. Heartbeats are most of an idle node's CPU time: see journal/scale.md.
	HeartbeatTicks = 2
	// maxFlushWaitTicks bounds the time that a slow disk adds to one election.
	maxFlushWaitTicks = 8 * electionTicks
)

// electionTimer replaces raft's timer, whose random source cannot be seeded.
type electionTimer struct {
	silentTicks  int
	campaignTick int
	// flushWaitTicks is added to campaignTick. While this replica's vote or vote request waits for its disk, the
	// election has not failed, and the other voters' disks may take as long.
	flushWaitTicks int
	failedCount    int  // Elections since the replica last heard from a leader, or led.
	hasYielded     bool // Since the last campaign, to the pre-vote of a replica with a lower ID.
}

func (t *electionTimer) restart(random *rand.Rand) {
	*t = electionTimer{campaignTick: electionTicks + 1 + random.IntN(electionTicks/2)}
}

// waitForElection leaves time for the two sequential fsyncs of an election, and more after each failure.
func (t *electionTimer) waitForElection(random *rand.Rand) {
	timeout := electionTicks << min(t.failedCount, 4)
	t.silentTicks, t.campaignTick, t.flushWaitTicks = 0, timeout+random.IntN(timeout), 0
	t.failedCount++
}

// Tick advances the timers. tickCount is the node's, so that all its leaders send their heartbeats in
// one frame. A replica with reluctant set gives the others time to campaign first.
func (r *Replica) Tick(tickCount int, reluctant bool) {
	if r.IsLeader() {
		if tickCount%HeartbeatTicks == 0 {
			r.catchUpRaft().Tick()
			r.processReady()
		}
		r.tickFollowers()
		r.stepDownWithoutQuorum()
		return
	}
	r.timer.silentTicks++
	if r.timer.silentTicks == electionTicks {
		r.ForgetLeader()
	}
	if r.leaderID == 0 && slices.ContainsFunc(r.held, r.isCurrentVote) {
		r.timer.flushWaitTicks = min(r.timer.flushWaitTicks+2, maxFlushWaitTicks)
	}
	campaignTick := r.timer.campaignTick + r.timer.flushWaitTicks
	if reluctant {
		campaignTick += electionTicks
	}
	if r.timer.silentTicks >= campaignTick {
		r.Campaign()
	}
}

func (r *Replica) isCurrentVote(held heldMessage) bool {
	message := &held.message
	return message.Term == r.log.term && (message.Type == raftpb.MsgVote || message.Type == raftpb.MsgVoteResp && !message.Reject)
}

// stepDownWithoutQuorum ends a leadership whose quorum has not answered for an election timeout, so that its clients
// look for the successor. Raft checks that only at the end of fixed periods, which takes up to twice as long.
func (r *Replica) stepDownWithoutQuorum() {
	hasAnswered := func(replicaID uint64) bool {
		follower := r.GetFollower(replicaID)
		return follower == nil || follower.unansweredTicks <= electionTicks
	}
	for tickCount := 0; tickCount < 2*electionTicks && r.IsLeader() && !r.log.configuration.HasQuorum(hasAnswered); tickCount++ {
		r.catchUpRaft().Tick()
		r.processReady()
	}
}

// ForgetLeader lets a follower vote at once for another replica.
func (r *Replica) ForgetLeader() {
	_ = r.catchUpRaft().ForgetLeader()
	r.processReady()
}

// Campaign starts a pre-vote, which has no effect while a majority hears from a leader.
func (r *Replica) Campaign() {
	r.timer.silentTicks, r.timer.campaignTick = 0, 2+r.random.IntN(electionTicks/2)
	r.timer.hasYielded, r.timer.flushWaitTicks = false, 0
	switch {
	case !r.IsStarted():
	case r.IsBelowFloor():
		r.announceCommit()
	default:
		_ = r.catchUpRaft().Campaign()
		r.processReady()
	}
}

// learnCommitFromCandidate lets a learner without a leader apply its own promotion. If it has the newest log, a candidate
// that counts it as a voter cannot win, and it would never campaign itself. Likewise, it lets a voter apply the exit from a
// joint configuration, whose outgoing half may never give it a majority.
func (r *Replica) learnCommitFromCandidate(message *Message) {
	isSettledVoter := r.log.configuration.IsVoter(r.id) && len(r.log.configuration.OutgoingVoters) == 0
	if message.Type != raftpb.MsgPreVote || r.leaderID != 0 || isSettledVoter || message.Commit <= r.log.appliedIndex {
		return
	}
	// An entry with the same index and term implies the same log up to there.
	if term, err := r.log.Term(message.Commit); err != nil || term != message.HintIndex {
		return
	}
	// Raft takes a commit index only from a leader.
	heartbeat := Message{Type: raftpb.MsgHeartbeat, From: message.From, To: r.id, Term: r.log.term, Commit: message.Commit}
	r.stepRaft(heartbeat.convertToRaft())
	r.ForgetLeader()
}

// TransferLeader tells a follower to campaign once it has the whole log. The leader's own ID cancels a transfer.
func (r *Replica) TransferLeader(replicaID uint64) {
	r.catchUpRaft().TransferLeader(replicaID)
	r.processReady()
}

// observeMessage restarts the timer if message, which raft has handled, shows a leader or an election.
func (r *Replica) observeMessage(message *Message) {
	switch {
	case message.Type == raftpb.MsgPreVote && message.Term > r.log.term && r.leaderID == 0:
		r.observePreVote(message)
	case message.Term != r.log.term:
	case message.From == r.leaderID:
		r.timer.restart(r.random)
		if message.Type == raftpb.MsgHeartbeat {
			r.neededIndex = message.HintIndex
		}
	case message.Type == raftpb.MsgVote && message.From == r.log.vote:
		r.timer.waitForElection(r.random)
	}
}

// GetVote returns the replica that this one has voted for in the current term, or 0.
func (r *Replica) GetVote() uint64 { return r.log.vote }

// observePreVote shortens an election in which this replica and the sender have both lost their leader.
func (r *Replica) observePreVote(message *Message) {
	last := r.GetLastPosition()
	hasLongerLog := cmp.Or(cmp.Compare(last.Term, message.LogTerm), cmp.Compare(last.Index, message.Index)) > 0
	switch {
	case hasLongerLog && !r.log.configuration.IsVoter(r.id) && message.Commit < r.log.appliedIndex:
		r.announceCommit() // The sender can still count this replica as an outgoing voter.
	case hasLongerLog && !r.IsCandidate() && !r.IsBelowFloor():
		r.Campaign() // The sender cannot have this vote, and would give its own.
	case !hasLongerLog && message.From < r.id:
		r.timer.hasYielded = true
	}
}

// isYieldedGrant reports whether message grants a pre-vote that has crossed that of a preferred replica. If both
// became candidates, they would split the vote and wait for an election timeout.
func (r *Replica) isYieldedGrant(message *Message) bool {
	return r.timer.hasYielded && message.Type == raftpb.MsgPreVoteResp && !message.Reject
}
