package shard

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// HandleMessage steps a Raft message, which it may modify. It drops one for an earlier replica of the group on this node.
func (s *Shard) HandleMessage(message *replica.Message) {
	s.loop.AssertOwner()
	if g := s.groupsByID[message.GroupID]; g != nil && !s.isStopped && g.Replica.GetID() == message.To && g.Replica.IsStarted() {
		g.stepMessage(message)
	}
}

// HandleDisconnect follows the closing of a connection by nodeID.
func (s *Shard) HandleDisconnect(nodeID uint32) {
	s.loop.AssertOwner()
	for _, g := range s.groups {
		if g.Replica.IsStarted() {
			g.handleNodeLoss(nodeID)
		}
	}
}

// HandleAdmittedBoot discards what the earlier boots of nodeID have acknowledged. It must precede the new boot's messages.
func (s *Shard) HandleAdmittedBoot(nodeID uint32) {
	s.loop.AssertOwner()
	for _, g := range s.groups {
		for _, follower := range g.Replica.GetFollowers() {
			if metadata.GetNodeID(follower.ID) == nodeID {
				g.Replica.DiscardProgress(follower)
				if g.leadership != nil {
					g.leadership.RequestClockEntry()
				}
			}
		}
	}
}

func (g *Group) stepMessage(message *replica.Message) {
	if !g.Replica.VerifyHistory(message) {
		if !g.Replica.IsStarted() {
			g.Copies.AbandonSnapshot()
			g.observeRole()
		}
		return
	}
	switch message.Type {
	case raftpb.MsgSnap:
		g.receiveSnapshot(message)
		return
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.forgetStalledLeader()
	case raftpb.MsgHeartbeat:
		// Later heartbeats can overtake the appends, which would make a current replica look behind.
		g.leaderCommit = cmp.Or(g.leaderCommit, message.Index)
	case raftpb.MsgApp:
		g.leaderCommit = message.Commit
		if len(message.Entries) > 0 && g.Shard.IsWriteBacklogged() {
			return // The leader's next probe finds the gap.
		}
		g.receipts.recordAppend(g.Shard.loop.Now(), message)
	case raftpb.MsgAppResp:
		g.traceAcknowledgment(message)
	}
	if err := g.Replica.Step(message); err != nil {
		g.Shard.host.Stop(err)
	}
	g.observeRole()
}

// handleNodeLoss reacts to a connection that a node has closed, which usually means that its process has ended.
func (g *Group) handleNodeLoss(nodeID uint32) {
	for _, follower := range g.Replica.GetFollowers() {
		if metadata.GetNodeID(follower.ID) == nodeID {
			g.Replica.MarkUnreachable(follower)
		}
	}
	if g.GetLeaderNodeID() != nodeID {
		return
	}
	// If the leader is alive, it and the other follower refuse the pre-vote, and its next heartbeat restores this one.
	g.Replica.ForgetLeader()
	delay := 40 * time.Millisecond
	if g.IsFirstChoice(nodeID) {
		delay = 3 * time.Millisecond
	}
	term := g.Replica.GetTerm()
	g.Shard.loop.After(delay, func() {
		if g.Shard.groupsByID[g.ID] == g && g.Replica.GetTerm() == term && g.Replica.GetLeaderID() == 0 {
			g.Replica.Campaign()
		}
	})
}
